"""The total or trailer that a spreadsheet, a report or a batch job writes below the records of a CSV file."""

import re
from collections.abc import Sequence
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.columns import RawBatch

RowKind: TypeAlias = Literal["record", "total", "ambiguous"]

_TOTAL_PATTERN = re.compile(r"(grand )?(total[es]?|totaal|sum|summe|gesamt(summe)?) ?:?", re.IGNORECASE)
_TRAILER_PATTERN = re.compile(
    r"(trlr?|trailer|footer|eof|end of (file|report)|(record|row)[ _]?count|total (records|rows)) ?:?", re.IGNORECASE
)
_MIN_COUNTED_ROW_COUNT = 10
_MAX_TRAILER_VALUE_COUNT = 3
"""A record type, the row count and a date."""
_MIN_TERM_COUNT = 2
_COINCIDENCE_TERM_COUNT = 10
"""A value can equal the sum of fewer terms by chance, as 30 does below 10 and 20."""
_ROUNDING_TOLERANCE = 0.005
_MIN_SUM = 1.0
"""Far above the tolerance, within which small values are equal by chance."""


def has_total_word(fields: Sequence[str]) -> bool:
    return any(map(_TOTAL_PATTERN.fullmatch, fields))


class SummaryDetector:
    """A row is a total only if arithmetic proves it: it holds a word such as Total, and a long sum or only sums.

    Any other row with a sum, or with such a word and an empty field, is ambiguous. Total is also a merchant.
    So is a row with the number of rows that is mostly empty, and emptier than the previous one.
    """

    def __init__(self, column_count: int) -> None:
        self._sums = np.zeros(column_count)
        self._term_counts = np.zeros(column_count, np.int64)
        self._row_count = 0
        self._last_fields: Sequence[str] = ()

    def _has_row_count(self, last_fields: Sequence[str], previous_fields: Sequence[str]) -> bool:
        """The count may include the header and the trailer. A running ID follows that of the previous row."""
        value_count, counts = sum(map(bool, last_fields)), range(self._row_count - 1, self._row_count + 2)
        if value_count > min(_MAX_TRAILER_VALUE_COUNT, len(last_fields) / 2) or counts.start < _MIN_COUNTED_ROW_COUNT:
            return False
        return value_count < sum(map(bool, previous_fields)) and any(
            text.lstrip("0") == str(count) and previous_text.lstrip("0") != str(count - 1)
            for text, previous_text in zip(last_fields, previous_fields, strict=True)
            for count in counts
        )

    def add_batch(self, columns: Sequence[NDArray[Any]], batch: RawBatch) -> RowKind:
        """Classify the last row of a batch, given its numeric `columns`."""
        last_fields, previous_fields = batch.last_fields, batch.previous_fields or self._last_fields
        self._row_count, self._last_fields = self._row_count + len(batch.row_numbers), last_fields
        sum_count = term_count = 0
        for index, values in enumerate(columns):
            terms = np.nan_to_num(values)
            with np.errstate(over="ignore", invalid="ignore"):
                self._sums[index] += terms[:-1].sum()
                self._term_counts[index] += np.count_nonzero(terms[:-1])
                if np.isclose(self._sums[index], values[-1], 1e-9, _ROUNDING_TOLERANCE):
                    sum_count += 1
                    term_count = max(term_count, self._term_counts[index] * (abs(terms[-1]) >= _MIN_SUM))
                self._sums[index] += terms[-1]
            self._term_counts[index] += bool(terms[-1])
        texts = list(filter(None, last_fields))
        has_sum, has_empty_field = term_count >= _MIN_TERM_COUNT, len(texts) < len(last_fields)
        has_word = has_total_word(texts)
        if has_sum and has_word and (len(texts) == 1 + sum_count or term_count >= _COINCIDENCE_TERM_COUNT):
            return "total"
        if (texts and _TRAILER_PATTERN.fullmatch(texts[0])) or self._has_row_count(last_fields, previous_fields):
            return "ambiguous"
        if has_sum and (has_word or (has_empty_field and len(texts) <= 1 + sum_count)):
            return "ambiguous"
        is_ambiguous = term_count >= _COINCIDENCE_TERM_COUNT and sum_count == len(columns)
        starts_with_total = bool(texts and _TOTAL_PATTERN.fullmatch(texts[0]))
        return "ambiguous" if is_ambiguous or (starts_with_total and has_empty_field) else "record"
