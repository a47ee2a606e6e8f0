"""Parquet and CSV files as batches of raw columns.

pyarrow's error messages quote the file's content, so they are never passed on or chained.
"""

import codecs
import csv
import lzma
import os
import stat
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from volary.fraud.input.columns import RawBatch
from volary.fraud.input.compression import CODECS, open_native_file
from volary.fraud.input.csv_files import CsvFile, EmptyRows
from volary.fraud.input.discovery import describe_path, parse_partitions
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import normalize_column_name
from volary.protocol.errors import InputError

_PARQUET_MAGIC = b"PAR1"
_UNSUPPORTED_FORMATS = {
    b"PK\x03\x04": "a workbook or a ZIP archive",
    b"\xd0\xcf\x11\xe0": "a workbook",
    b"7z\xbc\xaf": "a 7-Zip archive",
    b"ARROW1\0": "an Arrow or Feather file",
    b"\xff\xff\xff\xff": "an Arrow stream",
    b"Obj\x01": "an Avro file",
    b"SQLite format 3\0": "an SQLite database",
    b"\x89HDF": "an HDF5 file",
}
_UNSUPPORTED_SUFFIXES = (
    ".orc",
    ".json",
    ".jsonl",
    ".ndjson",
    ".xml",
    ".pkl",
    ".sas7bdat",
    ".snappy",
    ".deflate",
    ".tar",
)
_COMPRESSION_MAGICS = {b"\x1f\x8b": ".gz", b"BZh9": ".bz2", b"\xfd7zXZ": ".xz", b"\x28\xb5\x2f\xfd": ".zst"}
_COMMON_ENCODINGS = ("utf-8", "cp1252", "utf-16")
_BATCH_ROW_COUNT = 65_536
_BUFFER_SIZE = 256 << 10


class ParquetFile:
    def __init__(self, path: Path) -> None:
        self._path = path
        with open_native_file(path) as source:
            self.column_names: list[str] = pyarrow.parquet.read_schema(source).names

    def read_batches(self, indices: dict[str, int]) -> Iterator[RawBatch]:
        names = {column: self.column_names[index] for column, index in indices.items()}
        row_count = 0
        with (
            open_native_file(self._path) as source,
            pyarrow.parquet.ParquetFile(
                source,
                buffer_size=_BUFFER_SIZE,
                pre_buffer=False,
                page_checksum_verification=True,
                coerce_int96_timestamp_unit="ms",  # Nanoseconds overflow outside the years 1677 to 2262.
            ) as file,
        ):
            for batch in file.iter_batches(_BATCH_ROW_COUNT, columns=list(names.values()), use_threads=False):
                columns = {column: self._decode_column(name, batch[name]) for column, name in names.items()}
                yield RawBatch(columns, row_count + 1 + np.arange(len(batch)))
                row_count += len(batch)
            if row_count != (expected_count := file.metadata.num_rows):
                problem = f"the file is damaged: {row_count} of {expected_count} rows were read"
                raise InputError(f"{describe_path(self._path)}: {problem}")

    def _decode_column(self, name: str, values: pa.Array) -> pa.Array:
        try:
            values.validate(full=True)
        except pa.ArrowException:
            problem = f"column {name!r} has a value that is no valid {values.type}"
            raise InputError(f"{describe_path(self._path)}: {problem}") from None
        return values.dictionary_decode() if pa.types.is_dictionary(values.type) else values


class TableFile:
    """The columns of the file, and those of its Hive partition directories that the file lacks."""

    def __init__(self, path: Path, expected_columns: Collection[str], options: ReadOptions) -> None:
        self._path = path
        self._options = options
        self._partitions = {normalize_column_name(name): value for name, value in parse_partitions(path).items()}
        self._is_parquet = False
        with self._translate_errors():
            self._is_parquet = _detect_parquet(path)
            self._file = ParquetFile(path) if self._is_parquet else CsvFile(path, expected_columns, options)
        self.column_names = self._file.column_names
        self.delimiter = self._file.delimiter if isinstance(self._file, CsvFile) else None

    def has_column(self, column: str) -> bool:
        """Return whether the file itself holds `column`, which otherwise comes from a Hive directory."""
        return normalize_column_name(column) in map(normalize_column_name, self.column_names)

    def check_titles(self, is_usable: Callable[[dict[str, str]], bool]) -> list[int]:
        """Return the numbers of the rows above the header that have a value and about its field count.

        Raise InputError if `is_usable` accepts the values of one, by normalized column name: it may be a record.
        """
        if not isinstance(self._file, CsvFile):
            return []
        for number, row in self._file.padded_titles.items():
            names = map(normalize_column_name, self.column_names)
            values = {name: text for name, text in zip(names, row, strict=False) if text.strip()}
            if is_usable(values):
                self._file.reject_title(number)
        return list(self._file.padded_titles)

    @contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except (OSError, EOFError, lzma.LZMAError, pa.ArrowException, csv.Error, UnicodeError) as error:
            raise InputError(f"{describe_path(self._path)}: {self._describe_error(error)}") from None

    def _describe_error(self, error: Exception) -> str:
        if isinstance(error, OSError) and error.errno:
            return os.strerror(error.errno)
        if self._is_parquet:
            if "checksum" in str(error):
                return "the file is damaged: a Parquet page does not match its checksum"
            if "crypt" in str(error):
                return "the Parquet file is encrypted; decrypt it first"
            return "the Parquet file is truncated or damaged"
        if isinstance(error, UnicodeError):
            encoding = self._options.encoding
            examples = [name for name in _COMMON_ENCODINGS if not codecs.lookup(encoding).name.startswith(name)]
            return f"the text is not {encoding}; set `encoding`, for example to {' or '.join(examples)}"
        if isinstance(error, OSError | EOFError | lzma.LZMAError):
            return f"the file is truncated, damaged or not compressed as its suffix {self._path.suffix} states"
        return "the file is not valid CSV"

    def read_batches(self, columns: Sequence[str], empty_rows: EmptyRows = "skip") -> Iterator[RawBatch]:
        """Yield non-empty batches of `columns` in file order. Memory use does not depend on the file's size."""
        names = list(map(normalize_column_name, self.column_names))
        keys = {column: normalize_column_name(column) for column in columns}
        if missing := [column for column, key in keys.items() if key not in names and key not in self._partitions]:
            raise InputError(f"{describe_path(self._path)}: columns {missing} are missing")
        if repeated := [column for column, key in keys.items() if names.count(key) > 1]:
            raise InputError(f"{describe_path(self._path)}: columns {repeated} occur more than once")
        indices = {column: names.index(key) for column, key in keys.items() if key in names}
        with self._translate_errors():
            if isinstance(self._file, CsvFile):
                batches = self._file.read_batches(indices, empty_rows)
            else:
                batches = self._file.read_batches(indices)
            for batch in batches:
                if row_count := len(batch.row_numbers):
                    for column in keys.keys() - indices.keys():
                        value = pa.scalar(self._partitions[keys[column]], pa.string())
                        batch.columns[column] = pa.repeat(value, row_count)
                    yield batch


def _detect_parquet(path: Path) -> bool:
    """Return False for what may be CSV, and raise InputError for other formats."""
    if not stat.S_ISREG(path.stat().st_mode):
        raise InputError(
            f"{describe_path(path)}: this is not a regular file; write the content of a pipe to a file first"
        )
    with path.open("rb") as file:
        start, suffix = file.read(16), path.suffix.lower()
    if not start:
        raise InputError(f"{describe_path(path)}: the file is empty")
    if start.startswith(_PARQUET_MAGIC):
        return True
    formats = [name for magic, name in _UNSUPPORTED_FORMATS.items() if start.startswith(magic)]
    if (format_suffix := Path(path.stem).suffix.lower() if suffix in CODECS else suffix) in _UNSUPPORTED_SUFFIXES:
        formats.append(f"a {format_suffix} file")
    if suffix == ".lz4" and start.startswith(b"\0"):  # A block's length in place of the frame format's magic number.
        formats.append("Hadoop's variant of LZ4")
    if formats and suffix != ".parquet":
        raise InputError(f"{describe_path(path)}: this is {formats[0]}; save the table as CSV or Parquet")
    for magic, expected_suffix in _COMPRESSION_MAGICS.items():
        if start.startswith(magic) and (".parquet" in path.suffixes or not suffix.startswith(expected_suffix)):
            raise InputError(
                f"{describe_path(path)}: the file is compressed;"
                f" decompress it or, if it is CSV, name it *{expected_suffix}"
            )
    if suffix == ".parquet" and not start.startswith(b"PAR"):
        raise InputError(f"{describe_path(path)}: the name ends in .parquet, but the content is not Parquet")
    return suffix == ".parquet"
