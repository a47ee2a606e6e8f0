"""Refusal of a column that may hold ten-digit dates, such as YYMMDDhhmm, in place of Unix seconds.

Without `timestamp_format`, ten digits always mean Unix seconds. The other rows decide only whether the input is
refused: every value of a column of dates has the form of a date, but only about 60% of Unix seconds end in 00 to 59.
The same holds for packed dates of 13 or 16 digits, and Unix milliseconds or microseconds.
See journal/bugs/ten-digit-date-was-unix-time.md.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from volary.fraud.input.columns import match_pattern
from volary.fraud.input.discovery import describe_path
from volary.protocol.errors import InputError

CONCLUSIVE_VALUE_COUNT = 100
"""Distinct values. Fewer Unix seconds, such as those of one minute, can all have the form of a date."""
AMBIGUOUS_DIGITS = (
    "the digits may be a Unix time or a date and time; set `timestamp_format` to unix, or to a format such as"
    " %y%m%d%H%M"
)

_MIN_DATE_SHARE = 0.9
"""Below 1, so that a few invalid dates do not turn a column into Unix seconds."""
_TEN_DIGITS_PATTERN = r"^1\d{9}(?:\d{3}){0,2}(?:\.\d+)?$"
_DATE_PATTERN = (
    r"^1[3-9](?:0[1-9]|1[0-2])(?:(?:[0-2]\d|3[0-2])(?:[01]\d|2[0-4])|(?:[01]\d|2[0-4])[0-5]\d)[0-5]\d(?:\.0+)?$"
)
"""The Unix seconds of 2010 to 2033 that are also YYMMDDhhmm, DDMMYYhhmm up to 2032, or DDMMhhmmss."""
_TIME_PATTERN = r"(?:[01]\d|2[0-4])[0-5]\d[0-5]\d"
_PACKED_DATE_PATTERN = (
    rf"^1(?:[23]\d(?:0[1-9]|1[0-2])(?:[0-2]\d|3[01]){_TIME_PATTERN}(?:\d{{3}})?"
    rf"|[3-9](?:0[1-9]|1[0-2])20[0-3]\d{_TIME_PATTERN}\d\d)(?:\.0+)?$"
)
"""IBM's CYYMMDDhhmmss up to 2039, also with milliseconds, and DDMMYYYYhhmmss with hundredths."""


class DigitCounts(NamedTuple):
    """The distinct ten-digit values of a column, and those of them that have the form of a date."""

    value_count: int
    date_count: int

    @property
    def resembles_dates(self) -> bool:
        return self.date_count > 0 and self.date_count >= _MIN_DATE_SHARE * self.value_count


FileDigitCounts: TypeAlias = dict[Path, dict[str, DigitCounts]]
"""By file and timestamp column."""


class DigitCounter:
    """Counts the values of one column, up to the first batch after which they are conclusive."""

    def __init__(self) -> None:
        self.counts = DigitCounts(0, 0)
        self._texts = pa.array([], pa.string())

    @property
    def has_found_dates(self) -> bool:
        return self.counts.value_count >= CONCLUSIVE_VALUE_COUNT and self.counts.resembles_dates

    def add_values(self, values: pa.Array) -> None:
        """`values` are valid timestamps."""
        if self.counts.value_count >= CONCLUSIVE_VALUE_COUNT or pa.types.is_temporal(values.type):
            return
        if pa.types.is_floating(values.type):  # Their text has an exponent from 11 digits. A fraction is never a date.
            is_integer = pc.and_(pc.is_finite(values), pc.equal(pc.floor(values), values))
            integers = pc.if_else(is_integer, values, None).cast(pa.int64(), safe=False)
            values = pc.coalesce(integers.cast(pa.string()), values.cast(pa.string()))
        texts = pc.utf8_trim_whitespace(values.cast(pa.string()))
        texts = texts.filter(match_pattern(texts, _TEN_DIGITS_PATTERN))
        self._texts = pc.unique(pa.concat_arrays([self._texts, texts]))
        is_date = match_pattern(self._texts, f"{_DATE_PATTERN}|{_PACKED_DATE_PATTERN}")
        self.counts = DigitCounts(len(self._texts), int(is_date.sum()))


def check_digit_counts(file_counts: FileDigitCounts, columns: Iterable[str]) -> None:
    """Raise InputError if a column resembles dates in all files together, so that a small file follows the others."""
    for column in columns:
        counts = {path: column_counts[column] for path, column_counts in file_counts.items()}
        total = DigitCounts(
            sum(count.value_count for count in counts.values()), sum(count.date_count for count in counts.values())
        )
        if total.resembles_dates:
            path = next(path for path, count in counts.items() if count.date_count)
            raise InputError(f"{describe_path(path)}: column {column!r}: {AMBIGUOUS_DIGITS}")
