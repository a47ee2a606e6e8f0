"""Parquet and CSV files as batches of raw columns.

pyarrow's error messages quote the file's content, so they are never passed on or chained.
"""

import codecs
import csv
import io
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import reduce
from itertools import islice
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
from numpy.typing import NDArray

from volary.configuration import Section
from volary.fraud.input.schema import normalize_column_name
from volary.protocol.errors import InputError

_PARQUET_MAGIC = b"PAR1"
_WORKBOOK_MAGICS = (b"PK\x03\x04", b"\xd0\xcf\x11\xe0")
_DELIMITERS = ",;\t|"
_MAX_HEADER_ROW = 50
_HEADER_CHARACTER_COUNT = 100_000
_BATCH_ROW_COUNT = 65_536
_BLOCK_SIZE = 4 << 20


class CsvOptions(Section, frozen=True, kw_only=True):
    encoding: str = "utf-8"
    decimal_mark: Literal[".", ","] | None = None
    """None takes the mark that the numbers show, and refuses a file in which they are ambiguous."""

    def __post_init__(self) -> None:
        try:
            io.TextIOWrapper(io.BytesIO(), self.encoding)
        except LookupError:
            raise InputError(f"encoding is {self.encoding!r}, which is not a known text encoding") from None


@dataclass(frozen=True)
class RawBatch:
    columns: dict[str, pa.Array]
    row_numbers: NDArray[np.int64]
    """From 1. In a CSV file, the numbers that a spreadsheet shows: they count the header and empty rows."""


class TableFile:
    """A CSV file's header is the first row that holds the most of `expected_columns`; its values are all text."""

    def __init__(self, path: Path, expected_columns: Collection[str], options: CsvOptions) -> None:
        self.path = path
        self.options = options
        self.delimiter: str | None = None
        """None for a Parquet file."""
        self._header_row = 0
        self._invalid_row_message: str | None = None
        self._skipped_rows: list[int] = []
        """For each skipped row, the number that the next row would have if skipped rows were not counted."""
        with self._translate_errors():
            with path.open("rb") as file:
                magic = file.read(len(_PARQUET_MAGIC))
            if magic in _WORKBOOK_MAGICS:
                raise InputError(f"{path}: this is a workbook or an archive; save the table as CSV or Parquet")
            is_parquet = magic == _PARQUET_MAGIC or path.suffix == ".parquet"
            self.column_names: list[str] = (
                pyarrow.parquet.read_schema(path).names if is_parquet else self._find_header(expected_columns)
            )

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, pa.ArrowException, csv.Error, UnicodeError) as error:
            if isinstance(error, UnicodeError) or "invalid UTF8" in str(error):
                cause = f"the text is not {self.options.encoding}; set `encoding`, for example to cp1252 or utf-16"
            elif isinstance(error, OSError) and error.errno:
                cause = str(error.strerror)
            else:
                cause = self._invalid_row_message or "not a complete Parquet or CSV file"
            raise InputError(f"{self.path}: {cause}") from None

    def _find_header(self, expected_columns: Collection[str]) -> list[str]:
        with io.TextIOWrapper(pa.input_stream(self.path), self.options.encoding, newline="") as file:
            text = file.read(_HEADER_CHARACTER_COUNT).removeprefix(codecs.BOM_UTF8.decode())
        expected_names = set(map(normalize_column_name, expected_columns))
        header: list[str] = []
        best_count = 0
        for delimiter in _DELIMITERS:
            rows = csv.reader(io.StringIO(text, newline=""), delimiter=delimiter)
            for number, row in enumerate(islice(rows, _MAX_HEADER_ROW), 1):
                if (count := len(expected_names.intersection(map(normalize_column_name, row)))) > best_count:
                    best_count, header, self.delimiter, self._header_row = count, row, delimiter, number
        if not header:
            raise InputError(
                f"{self.path}: none of the first {_MAX_HEADER_ROW} rows, read as {self.options.encoding},"
                f" is a header with the columns {list(expected_columns)}"
            )
        return header

    def _locate_columns(self, columns: Sequence[str]) -> dict[str, int]:
        names = list(map(normalize_column_name, self.column_names))
        counts = {column: names.count(normalize_column_name(column)) for column in columns}
        if missing := [column for column, count in counts.items() if count == 0]:
            raise InputError(f"{self.path}: columns {missing} are missing")
        if repeated := [column for column, count in counts.items() if count > 1]:
            raise InputError(f"{self.path}: columns {repeated} occur more than once")
        return {column: names.index(normalize_column_name(column)) for column in columns}

    def read_batches(self, columns: Sequence[str]) -> Iterator[RawBatch]:
        """Yield non-empty batches of `columns` in file order. Memory use does not depend on the file's size."""
        indices = self._locate_columns(columns)
        with self._translate_errors():
            batches = self._read_csv(indices) if self.delimiter else self._read_parquet(indices)
            yield from (batch for batch in batches if len(batch.row_numbers))

    def _read_parquet(self, indices: dict[str, int]) -> Iterator[RawBatch]:
        names = {column: self.column_names[index] for column, index in indices.items()}
        first_row = 1
        with pyarrow.parquet.ParquetFile(self.path, buffer_size=_BLOCK_SIZE // 16, pre_buffer=False) as file:
            for batch in file.iter_batches(_BATCH_ROW_COUNT, columns=list(names.values()), use_threads=False):
                yield RawBatch(
                    {column: batch[name] for column, name in names.items()}, first_row + np.arange(len(batch))
                )
                first_row += len(batch)

    def _read_csv(self, indices: dict[str, int]) -> Iterator[RawBatch]:
        names = [str(index) for index in range(len(self.column_names))]
        self._skipped_rows.clear()
        reader = pyarrow.csv.open_csv(
            self.path,
            pyarrow.csv.ReadOptions(
                column_names=names,
                skip_rows_after_names=self._header_row,
                encoding=self.options.encoding,
                block_size=_BLOCK_SIZE,
                use_threads=False,
            ),
            pyarrow.csv.ParseOptions(
                delimiter=self.delimiter,
                newlines_in_values=True,
                ignore_empty_lines=False,
                invalid_row_handler=self._record_invalid_row,
            ),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        )
        first_row = self._header_row + 1
        with reader:
            for batch in reader:
                is_record = reduce(pc.or_, (pc.not_equal(column, "") for column in batch.columns))
                rows = np.flatnonzero(is_record.to_numpy(zero_copy_only=False))
                records = batch if len(rows) == len(batch) else batch.take(rows)
                row_numbers = first_row + rows + np.searchsorted(self._skipped_rows, first_row + rows, "right")
                yield RawBatch({column: records[index] for column, index in indices.items()}, row_numbers)
                first_row += len(batch)

    def _record_invalid_row(self, row: Any) -> str:
        if not row.text.strip(f" \t{self.delimiter}"):
            self._skipped_rows.append(row.number - len(self._skipped_rows))
            return "skip"
        self._invalid_row_message = (
            f"row {row.number} has {row.actual_columns} fields, the header has {row.expected_columns}"
        )
        return "error"
