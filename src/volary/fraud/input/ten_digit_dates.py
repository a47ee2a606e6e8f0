"""Refusal of a column that may hold ten-digit dates, such as YYMMDDhhmm, in place of Unix seconds.

Without `timestamp_format`, ten digits are read as Unix seconds only if the column shows that they are no dates: every
value of a column of dates has the form of a date, but at most 60% of Unix seconds do. The same holds for packed dates
of 13 or 16 digits, and Unix milliseconds or microseconds. See journal/bugs/ten-digit-date-was-unix-time.md.
"""

import re
from collections.abc import Iterable

import pyarrow as pa
import pyarrow.compute as pc

from volary.fraud.input.columns import match_pattern

AMBIGUOUS_DIGITS = (
    "the digits may be a Unix time or a date and time; set `timestamp_format` to unix, or to a format such as"
    " %y%m%d%H%M"
)

_CONCLUSIVE_VALUE_COUNT = 100
"""Distinct values. Fewer Unix seconds, such as those of one minute, can all have the form of a date."""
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
_ANY_DATE_PATTERN = f"{_DATE_PATTERN}|{_PACKED_DATE_PATTERN}"


class DigitCounter:
    """Counts the distinct ten-digit values of one column, up to the first batch after which they are conclusive."""

    def __init__(self) -> None:
        self._texts = pa.array([], pa.string())
        self._date_count = 0

    @property
    def resembles_dates(self) -> bool:
        return self._date_count > 0 and self._date_count >= _MIN_DATE_SHARE * len(self._texts)

    def add_values(self, values: pa.Array) -> None:
        """`values` are valid timestamps."""
        if len(self._texts) >= _CONCLUSIVE_VALUE_COUNT or pa.types.is_temporal(values.type):
            return
        if pa.types.is_floating(values.type):  # Their text has an exponent from 11 digits. A fraction is never a date.
            is_integer = pc.and_(pc.is_finite(values), pc.equal(pc.floor(values), values))
            integers = pc.if_else(is_integer, values, None).cast(pa.int64(), safe=False)
            values = pc.coalesce(integers.cast(pa.string()), values.cast(pa.string()))
        texts = pc.utf8_trim_whitespace(values.cast(pa.string()))
        texts = texts.filter(match_pattern(texts, _TEN_DIGITS_PATTERN))
        self._texts = pc.unique(pa.concat_arrays([self._texts, texts]))
        self._date_count = int(match_pattern(self._texts, _ANY_DATE_PATTERN).sum())


class CallChecker:
    """The same rule for the calls of a `Scorer`. A small call also passes if an earlier one held Unix times."""

    def __init__(self) -> None:
        self._has_unix_times = False

    def accepts_values(self, values: Iterable[object]) -> bool:
        texts = {text for value in values if re.match(_TEN_DIGITS_PATTERN, text := str(value).strip())}
        date_count = sum(bool(re.match(_ANY_DATE_PATTERN, text)) for text in texts)
        if date_count < _MIN_DATE_SHARE * len(texts):
            self._has_unix_times = True
        return (
            not texts
            or date_count < _MIN_DATE_SHARE * len(texts)
            or (self._has_unix_times and len(texts) < _CONCLUSIVE_VALUE_COUNT)
        )
