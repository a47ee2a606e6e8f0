"""Strict CSV quoting. pyarrow has no strict mode: it reads an unmatched quote as a field that spans later rows."""

import re
from collections.abc import Iterator
from typing import TextIO

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from volary.fraud.input.columns import match_pattern
from volary.fraud.input.options import ReadOptions

MAX_ROW_LENGTH = 4 << 20
"""In characters."""
QUOTING_ADVICE = (
    "repair the row, set `quote_character` to the empty string if no field is quoted,"
    " or set `escape_character` to a backslash if quotes are escaped with one"
)

_AMBIGUOUS_ESCAPE = (
    "a backslash outside quotation marks is ambiguous; set `escape_scope` to quoted if it is ordinary text there,"
    " as in Spark, or to all if it escapes the next character, as in MySQL"
)
_BLOCK_LENGTH = 4 << 20


class RowSyntaxError(Exception):
    """The row after the last yielded block is invalid."""


class CsvSyntax:
    def __init__(self, delimiter: str, options: ReadOptions) -> None:
        self._quote, self._escape = options.quote_character, options.escape_character
        self._delimiter = separator = rf"\x{ord(delimiter):02x}"
        quote, escape = self._quote or '"', re.escape(self._escape)
        self._escape_scope = options.escape_scope or (None if self._quote and escape else "all")
        escapable = rf"[\\{quote}{separator}\r\n]"
        escaped = rf"|{escape}." if escape else ""
        quoted = rf"{quote}(?:[^{quote}{escape}]++|{quote}{quote}{escaped})*+{quote} *+"
        excluded = rf"{separator}{escape}\r\n"
        if self._escape_scope == "quoted":
            excluded, escaped = rf"{separator}\r\n", ""
        elif self._escape_scope is None:  # Only a backslash that both scopes read alike, as in \N.
            escaped = rf"|{escape}[^{escapable[1:]}"
        field = rf"(?:{quoted}| *+(?:(?:[^ {quote}{excluded}]{escaped})(?:[^{excluded}]++{escaped})*+)?)"
        row = rf"{field}(?:{separator}{field})*+[\r\n]"
        self._row_pattern = re.compile(row, re.DOTALL)
        # RE2 is several times faster than `re`, but has no possessive quantifiers and reports no match length.
        self._block_pattern = f"(?s)^(?:{row})*$".replace("*+", "*").replace("++", "")
        self._literal_escape_pattern = re.compile(rf"(\\{escapable})|\\")
        self._quoted_field_pattern = re.compile(rf"(?<![^{separator}\r\n])({quoted})|\\", re.DOTALL)
        unquoted_start = rf"(?!{quote})(?:[^{separator}\r\n])*?"
        self._unquoted_escape_pattern = re.compile(rf"(?:{field}{separator})*{unquoted_start}\\{escapable}", re.DOTALL)

    def read_blocks(self, file: TextIO) -> Iterator[bytes]:
        """Yield the rest of `file` as UTF-8 blocks of whole rows, or raise RowSyntaxError."""
        text = ""
        while True:
            addition = file.read(_BLOCK_LENGTH) + file.readline(MAX_ROW_LENGTH)
            is_last = len(addition) < _BLOCK_LENGTH
            text += addition
            if is_last and text and not text.endswith("\n"):
                text += "\n"
            block = text.encode()
            if self._has_only_valid_rows(block):
                rows, text = text, ""
            else:
                end = self._find_end_of_rows(text)
                rows, text = text[:end], text[end:]
                block = rows.encode()
            if self._escape and b"\\" in block:
                block = self._double_literal_backslashes(rows).encode()
            if block:
                yield block
            if (is_last and text) or len(text) > MAX_ROW_LENGTH:
                if self._escape_scope is None and self._unquoted_escape_pattern.match(text):
                    raise RowSyntaxError(_AMBIGUOUS_ESCAPE)
                if self._quote and self._quote in text:
                    raise RowSyntaxError(f"a quotation mark is unmatched or not next to a delimiter; {QUOTING_ADVICE}")
                raise RowSyntaxError(f"the row is incomplete or longer than {MAX_ROW_LENGTH} characters")
            if is_last:
                return

    def _double_literal_backslashes(self, rows: str) -> str:
        """pyarrow would drop a backslash that escapes nothing, as in the null marker \\N."""

        def double_unless_escaping(text: str) -> str:
            return self._literal_escape_pattern.sub(lambda match: match[1] or r"\\", text)

        if self._escape_scope == "quoted":
            return self._quoted_field_pattern.sub(lambda match: double_unless_escaping(match[1] or "\\"), rows)
        return double_unless_escaping(rows)

    def _has_only_valid_rows(self, block: bytes) -> bool:
        if not block.endswith((b"\r", b"\n")) or block.endswith((b"\\\r", b"\\\n")):
            return False
        is_checked = self.has_quote(block) or (self._escape_scope is None and b"\\" in block)
        return not is_checked or bool(match_pattern(pa.array([block]), self._block_pattern)[0])

    def _find_end_of_rows(self, text: str) -> int:
        """Match row by row: Python 3.11.2 does not undo the failed last iteration of a possessive repeat."""
        text, end = text if self._quote else text.replace('"', "_"), 0
        while match := self._row_pattern.match(text, end):
            end = match.end()
        return end

    def has_quote(self, block: bytes) -> bool:
        return bool(self._quote) and self._quote.encode() in block

    def find_enclosed_rows(self, table: pa.Table) -> int | None:
        """Return the index of the first row with a field whose lines are each a complete row if read without quotes.

        Two unrelated quotation marks in one column are valid CSV, and enclose the rows between them.
        """
        last_index, field = table.num_columns - 1, rf"[^{self._delimiter}\r\n]*"
        indices: list[int] = []
        for index, column in enumerate(table.columns):
            content = b"".join(chunk.buffers()[2] for chunk in column.chunks)
            if b"\n" in content or b"\r" in content:
                first, row, last = (
                    f"{field}{self._delimiter}" * count + field for count in (last_index - index, last_index, index)
                )
                is_enclosing = pc.match_substring_regex(column, rf"^{first}[\r\n](({row}| *)[\r\n])*{last}$")
                indices.extend(np.flatnonzero(is_enclosing)[:1].tolist())
        return min(indices, default=None)
