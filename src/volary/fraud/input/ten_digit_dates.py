"""Refusal of a column that may hold ten-digit dates, such as YYMMDDhhmm, in place of Unix seconds.

Without `timestamp_format`, ten digits always mean Unix seconds. The other values decide only on a refusal: every
value of a column of dates has the form of a date, but at most 60% of Unix seconds do. The same holds for packed dates
of 13 or 16 digits, and Unix milliseconds or microseconds. See journal/bugs/ten-digit-date-was-unix-time.md.
"""

import operator
import re
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from volary.fraud.input.columns import match_pattern
from volary.fraud.input.discovery import describe_path
from volary.protocol.errors import InputError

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
_IBM_DATE_PATTERN = rf"^1[23]\d(?:0[1-9]|1[0-2])(?:[0-2]\d|3[01]){_TIME_PATTERN}(?:\d{{3}})?(?:\.0+)?$"
"""CYYMMDDhhmmss up to 2039, also with milliseconds."""
_LONG_DATE_PATTERN = rf"^1[3-9](?:0[1-9]|1[0-2])20[0-3]\d{_TIME_PATTERN}\d\d(?:\.0+)?$"
"""DDMMYYYYhhmmss with hundredths."""
_ANY_DATE_PATTERN = f"{_DATE_PATTERN}|{_IBM_DATE_PATTERN}|{_LONG_DATE_PATTERN}"


class DigitCounts(NamedTuple):
    """The distinct ten-digit values of a column, and those of them that have the form of a date."""

    value_count: int
    date_count: int

    @property
    def resembles_dates(self) -> bool:
        return self.date_count > 0 and self.date_count >= _MIN_DATE_SHARE * self.value_count

    @property
    def proves_dates(self) -> bool:
        return self.value_count >= _CONCLUSIVE_VALUE_COUNT and self.resembles_dates


class DigitCounter:
    """Counts the distinct ten-digit values of one column, up to the first batch after which they are conclusive."""

    def __init__(self) -> None:
        self.counts = DigitCounts(0, 0)
        self._texts = pa.array([], pa.string())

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
        self.counts = DigitCounts(len(self._texts), int(match_pattern(self._texts, _ANY_DATE_PATTERN).sum()))


def find_ambiguous_files(file_counts: Mapping[Path, Mapping[str, DigitCounts]]) -> dict[Path, InputError]:
    """Judge the files of a path together, so that a small partition of Unix seconds follows the others."""
    totals: dict[str, DigitCounts] = {}
    for column_counts in file_counts.values():
        for name, counts in column_counts.items():
            totals[name] = DigitCounts(*map(operator.add, counts, totals.get(name, (0, 0))))
    return {
        path: create_ambiguity_error(path, name)
        for path, column_counts in file_counts.items()
        for name, counts in column_counts.items()
        if counts.resembles_dates and totals[name].resembles_dates
    }


def create_ambiguity_error(path: Path, column: str) -> InputError:
    return InputError(f"{describe_path(path)}: column {column!r}: {AMBIGUOUS_DIGITS}")


class CallChecker:
    """The rule for a `Scorer`, which must not fail on a Unix time of the present. Threads may share one instance.

    A call that resembles dates is refused if it is conclusive, if the first distinct values of all calls are, or if
    its values are IBM dates, which as Unix times would be before 2015.
    """

    def __init__(self) -> None:
        self._first_texts: frozenset[str] = frozenset()

    def accepts_values(self, values: Iterable[object]) -> bool:
        texts = {text for value in values if re.match(_TEN_DIGITS_PATTERN, text := str(value).strip())}
        if len(self._first_texts) < _CONCLUSIVE_VALUE_COUNT and len(texts) < _CONCLUSIVE_VALUE_COUNT:
            self._first_texts |= texts
        if not (counts := _count_dates(texts)).resembles_dates:
            return True
        is_ibm_date = all(re.match(_IBM_DATE_PATTERN, text) for text in texts)
        return not (is_ibm_date or counts.proves_dates or _count_dates(self._first_texts).proves_dates)


def _count_dates(texts: Collection[str]) -> DigitCounts:
    return DigitCounts(len(texts), sum(bool(re.match(_ANY_DATE_PATTERN, text)) for text in texts))
