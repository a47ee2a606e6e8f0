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

_BLOCK_LENGTH = 4 << 20


class RowSyntaxError(Exception):
    """The row after the last yielded block is invalid."""


class CsvSyntax:
    def __init__(self, delimiter: str, options: ReadOptions) -> None:
        self._quote, self._escape = options.quote_character, options.escape_character
        self._delimiter = separator = rf"\x{ord(delimiter):02x}"
        quote, escape = self._quote or '"', re.escape(self._escape)
        escaped = rf"|{escape}." if escape else ""
        quoted = rf"{quote}(?:[^{quote}{escape}]++|{quote}{quote}{escaped})*+{quote} *+"
        excluded = rf"{separator}{escape}\r\n"
        field = rf"(?:{quoted}| *+(?:(?:[^ {quote}{excluded}]{escaped})(?:[^{excluded}]++{escaped})*+)?)"
        rows = rf"(?s)(?:{field}(?:{separator}{field})*+[\r\n])*+"
        self._rows_pattern = re.compile(rows)
        # RE2 is several times faster than `re`, but has no possessive quantifiers and reports no match length.
        self._block_pattern = "^" + rows.replace("*+", "*").replace("++", "") + "$"
        self._literal_escape_pattern = re.compile(rf"(\\[\\{quote}{separator}\r\n])|\\")

    def read_blocks(self, file: TextIO) -> Iterator[bytes]:
        """Yield the rest of `file` as UTF-8 blocks of whole rows, or raise RowSyntaxError."""
        text = ""
        while True:
            addition = file.read(_BLOCK_LENGTH) + file.readline(MAX_ROW_LENGTH)
            is_last = len(addition) < _BLOCK_LENGTH
            text += addition
            if is_last and not text.endswith("\n"):
                text += "\n"
            block = text.encode()
            if self._has_only_valid_rows(block):
                rows, text = text, ""
            else:
                end = self._find_end_of_rows(text)
                rows, text = text[:end], text[end:]
                block = rows.encode()
            if self._escape:  # pyarrow would drop a backslash that escapes nothing, as in the null marker \N.
                block = self._literal_escape_pattern.sub(lambda match: match[1] or r"\\", rows).encode()
            if block:
                yield block
            if (is_last and text) or len(text) > MAX_ROW_LENGTH:
                if self._quote and self._quote in text:
                    raise RowSyntaxError(f"a quotation mark is unmatched or not next to a delimiter; {QUOTING_ADVICE}")
                raise RowSyntaxError(f"the row is incomplete or longer than {MAX_ROW_LENGTH} characters")
            if is_last:
                return

    def _has_only_valid_rows(self, block: bytes) -> bool:
        if not block.endswith((b"\r", b"\n")) or block.endswith((b"\\\r", b"\\\n")):
            return False
        return not self.has_quote(block) or bool(match_pattern(pa.array([block]), self._block_pattern)[0])

    def _find_end_of_rows(self, text: str) -> int:
        match = self._rows_pattern.match(text if self._quote else text.replace('"', "_"))
        return match.end() if match else 0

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
