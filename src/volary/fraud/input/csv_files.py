"""CSV files as batches of text columns."""

import codecs
import csv
import io
import re
from collections.abc import Collection, Iterator
from itertools import islice
from pathlib import Path
from typing import Any, Literal, NoReturn, TextIO, TypeAlias

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
from numpy.typing import NDArray

from volary.fraud.input.columns import RawBatch
from volary.fraud.input.compression import open_decompressed
from volary.fraud.input.csv_syntax import QUOTING_ADVICE, CsvSyntax, RowSyntaxError
from volary.fraud.input.discovery import describe_path
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import normalize_column_name
from volary.protocol.errors import InputError

EmptyRows: TypeAlias = Literal["skip", "skip_trailing", "keep"]
"""Whether a row that has every field, all of them empty, is a record."""

_DELIMITERS = ",;\t|"
_MAX_HEADER_ROW = 50
_HEADER_CHARACTER_COUNT = 100_000
_EMPTY_LINE_PATTERN = re.compile(rb"(?:^|(?<=\n)|(?<=\r)(?!\n))(?=[\r\n])")
_OTHER_LINE_END_PATTERN = re.compile("[\v\f\x1c-\x1e\x85\u2028\u2029]")


class CsvFile:
    """The header is the first row that holds the most of `expected_columns`."""

    def __init__(self, path: Path, expected_columns: Collection[str], options: ReadOptions) -> None:
        self.delimiter = ""
        self.column_names: list[str] = []
        self.padded_titles: dict[int, list[str]] = {}
        """By row number, the rows above the header that have a value and its field count, give or take one."""
        self._path = path
        self._options = options
        self._header_row = 0
        self._header_end = 0
        """In characters."""
        self._check_byte_order_mark()
        self._find_header(expected_columns)

    def _check_byte_order_mark(self) -> None:
        if not codecs.lookup(encoding := self._options.encoding).name.startswith("utf-8"):
            with open_decompressed(self._path) as file:
                if file.read(len(codecs.BOM_UTF8)) == codecs.BOM_UTF8:
                    raise InputError(
                        f"{describe_path(self._path)}: the file starts with the byte order mark of UTF-8, but"
                        f" `encoding` is {encoding}; save all files in one encoding"
                    )

    def _open_text(self) -> TextIO:
        return io.TextIOWrapper(open_decompressed(self._path), self._options.encoding, newline="")

    def _find_header(self, expected_columns: Collection[str]) -> None:
        with self._open_text() as file:
            text = file.read(_HEADER_CHARACTER_COUNT)
        lines = io.StringIO(text, newline="")
        expected_names = set(map(normalize_column_name, expected_columns))
        quote, escape = self._options.quote_character or None, self._options.escape_character or None
        best_count = 0
        title_rows: list[list[str]] = []
        for delimiter in _DELIMITERS:
            lines.seek(text.startswith("\ufeff"))
            rows = csv.reader(lines, delimiter=delimiter, quotechar=quote, escapechar=escape, skipinitialspace=True)
            earlier_rows: list[list[str]] = []
            for row in islice(rows, _MAX_HEADER_ROW):
                if (count := _count_names(row, expected_names)) > best_count:
                    best_count, self.column_names, self.delimiter, title_rows = count, row, delimiter, earlier_rows[:]
                    self._header_row, self._header_end = len(earlier_rows) + 1, lines.tell()
                if best_count == len(expected_names):
                    break
                earlier_rows.append(row)
            if best_count == len(expected_names):
                break
        if not text[self._header_end :].strip() and any(map(_OTHER_LINE_END_PATTERN.search, self.column_names)):
            raise InputError(
                f"{describe_path(self._path)}: the lines seem to end in another character than CR or LF, such as the"
                " NEL of a mainframe; convert the line ends"
            )
        for number, row in enumerate(title_rows, 1):
            if _count_names(row, expected_names) > best_count / 2:
                self.reject_title(number)
            is_padded = len(row) > 1 and abs(len(row) - len(self.column_names)) <= 1
            if (is_padded or len(row) == len(self.column_names)) and any(map(str.strip, row)):
                self.padded_titles[number] = row
        if not best_count:
            raise InputError(
                f"{describe_path(self._path)}: none of the first {_MAX_HEADER_ROW} rows,"
                f" read with `encoding` {self._options.encoding} and `quote_character` {quote},"
                f" is a header with the columns {list(expected_columns)}"
            )

    def reject_title(self, row_number: int) -> NoReturn:
        raise InputError(
            f"{describe_path(self._path)}: row {row_number} seems to be a record or another header, but the header"
            f" is row {self._header_row}; move the row below the header if it is a record, or else delete it"
        )

    def read_batches(self, indices: dict[str, int], empty_rows: EmptyRows) -> Iterator[RawBatch]:
        syntax = CsvSyntax(self.delimiter, self._options)
        first_row = self._header_row + 1
        deferred_batches: list[RawBatch] = []
        with self._open_text() as file:
            file.read(self._header_end)
            try:
                for block in syntax.read_blocks(file):
                    table, skipped_indices = self._parse_block(block, first_row)
                    row_count = len(table) + len(skipped_indices)
                    row_numbers = first_row + np.delete(np.arange(row_count), skipped_indices)
                    is_checked = syntax.has_quote(block) and not self._options.allow_multiline_fields
                    if is_checked and (index := syntax.find_enclosed_rows(table)) is not None:
                        raise InputError(
                            f"{describe_path(self._path)}: row {row_numbers[index]}: a quoted field seems to enclose"
                            f" other rows; set `allow_multiline_fields` if it is one value. Otherwise {QUOTING_ADVICE}"
                        )
                    is_record = has_value = _find_records(table)
                    if empty_rows != "skip" and not has_value.all():
                        is_record = ~np.isin(row_numbers - first_row, self._find_blank_rows(block))
                    if has_value.any():
                        yield from deferred_batches
                        deferred_batches.clear()
                    if empty_rows == "skip_trailing":
                        is_deferred = is_record & (row_numbers > row_numbers[has_value].max(initial=0))
                        deferred_batches.append(_select_rows(table, indices, row_numbers, is_deferred))
                        is_record = is_record & ~is_deferred
                    yield _select_rows(table, indices, row_numbers, is_record)
                    first_row += row_count
            except RowSyntaxError as error:
                raise InputError(f"{describe_path(self._path)}: row {first_row}: {error}") from None

    def _find_blank_rows(self, block: bytes) -> list[int]:
        """pyarrow reads an empty line as a row of empty fields, but reports a line of one space as too short."""
        return self._parse_block(_EMPTY_LINE_PATTERN.sub(b" ", block), 0)[1]

    def _parse_block(self, block: bytes, first_row: int) -> tuple[pa.Table, list[int]]:
        """Return the rows of `block`, and the indices of the blank rows that were left out."""
        names = [str(index) for index in range(len(self.column_names))]
        skipped_indices: list[int] = []
        problems: list[str] = []

        def handle_invalid_row(row: Any) -> str:
            if not row.text.strip(f" \t{self.delimiter}"):
                skipped_indices.append(row.number - 1)
                return "skip"
            number = first_row + row.number - 1
            problems.append(f"row {number} has {row.actual_columns} fields, the header has {len(names)}")
            if "\\" in row.text and not self._options.escape_character:
                problems.append("set `escape_character` if its backslash escapes the next character")
            return "error"

        try:
            table = pyarrow.csv.read_csv(
                pa.BufferReader(block),
                pyarrow.csv.ReadOptions(column_names=names, block_size=len(block) + 1, use_threads=False),
                pyarrow.csv.ParseOptions(
                    delimiter=self.delimiter,
                    quote_char=self._options.quote_character or False,
                    escape_char=self._options.escape_character or False,
                    newlines_in_values=True,
                    ignore_empty_lines=False,
                    invalid_row_handler=handle_invalid_row,
                ),
                pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string()), check_utf8=False),
            )
        except pa.ArrowInvalid:
            if problems:
                raise InputError(f"{describe_path(self._path)}: {'; '.join(problems)}") from None
            raise
        return table, skipped_indices


def _select_rows(
    table: pa.Table, indices: dict[str, int], row_numbers: NDArray[np.int64], is_selected: NDArray[np.bool_]
) -> RawBatch:
    if not is_selected.all():
        table, row_numbers = table.filter(is_selected), row_numbers[is_selected]
    last_fields, previous_fields = (
        tuple(text.strip() for column in table.columns for text in column[rows].to_pylist())
        for rows in (slice(-1, None), slice(-2, -1))
    )
    columns = {column: table[index].combine_chunks() for column, index in indices.items()}
    return RawBatch(columns, row_numbers, last_fields, previous_fields)


def _count_names(row: list[str], expected_names: set[str]) -> int:
    return len(expected_names.intersection(map(normalize_column_name, row)))


def _find_records(table: pa.Table) -> NDArray[np.bool_]:
    """Return which rows have a field that is not empty."""
    is_record = np.zeros(len(table), np.bool_)
    for column in table.columns:
        is_record |= pc.not_equal(column, "").to_numpy()
        if is_record.all():
            break
    return is_record
