"""What a file does not state about itself."""

import io
from typing import Literal, TypeAlias

from volary.configuration import Section
from volary.fraud.input.timestamps import check_timestamp_format

DecimalCategories: TypeAlias = Literal["text", "number"]


class ReadOptions(Section, frozen=True, kw_only=True):
    encoding: str = "utf-8"
    decimal_mark: Literal[".", ","] | None = None
    """None takes the mark that the numbers show, and refuses 12,500 or 12.500 unless its mark is that decimal mark."""
    decimal_categories: DecimalCategories | None = None
    """Category formats 1 and 2 give the text 2.10 and the number 2.10 different keys. None refuses such a spelling in a
    CSV field or a Hive directory, where it may be either."""
    quote_character: Literal['"', "'", ""] = '"'
    """Empty: no field is quoted, and a quotation mark is ordinary text."""
    escape_character: Literal["\\", ""] = ""
    escape_scope: Literal["quoted", "all"] | None = None
    """The fields in which `escape_character` applies. None refuses a row that the two scopes read differently, unless
    `quote_character` is empty."""
    allow_multiline_fields: bool = False
    """Accept a quoted field whose lines all have the field count of a row. Off because two unrelated quotation marks
    would silently merge the rows between them (journal/strict-input.md). Other multiline fields are always read."""
    timestamp_format: str | None = None
    """See `check_timestamp_format`. None reads the formats in which the time of day is unambiguous."""

    def __post_init__(self) -> None:
        try:
            io.TextIOWrapper(io.BytesIO(), self.encoding)
        except LookupError:
            raise ValueError(f"`encoding` is {self.encoding!r}, which is not a known text encoding") from None
        if self.escape_scope and not self.escape_character:
            raise ValueError("`escape_scope` needs `escape_character`")
        if self.escape_scope == "quoted" and not self.quote_character:
            raise ValueError("`escape_scope` is quoted, but `quote_character` is empty")
        if self.timestamp_format is not None:
            check_timestamp_format(self.timestamp_format)
