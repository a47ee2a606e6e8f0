"""The total or trailer that a spreadsheet, a report or a batch job writes below the records of a CSV file."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.columns import RawBatch

_LABEL_PATTERN = re.compile(r"(grand )?(total[es]?|totaal|sum|summe|gesamt(summe)?) ?:?", re.IGNORECASE)
_TRAILER_PATTERN = re.compile(
    r"(trlr?|trailer|footer|eof|end of (file|report)|(record|row)[ _]?count|total (records|rows)) ?:?", re.IGNORECASE
)
_IDENTIFIER_PATTERN = re.compile(r"[a-z]+[-_]?\d", re.IGNORECASE)
_MIN_TERM_COUNT = 2
_ROUNDING_TOLERANCE = 0.005
_MIN_SUM = 1.0
"""Far above the tolerance, within which small values are equal by chance."""


class TotalDetector:
    """A label alone proves nothing, since Total is also a merchant. Every other value must be a sum or the count."""

    def __init__(self, column_count: int) -> None:
        self._sums = np.zeros(column_count)
        self._term_counts = np.zeros(column_count, np.int64)
        self._row_count = 0
        self._last_rows: tuple[tuple[str, ...], ...] = ()

    def add_batch(self, columns: Sequence[NDArray[Any]], batch: RawBatch) -> bool:
        """Return whether the last row holds only a label, sums of the numeric `columns`, and the record count."""
        self._row_count += len(batch.row_numbers)
        self._last_rows = (*self._last_rows, *batch.last_rows)[-2:]
        sums, has_significant_sum = list[float](), False
        for index, values in enumerate(columns):
            terms = np.nan_to_num(values)
            self._sums[index] += terms[:-1].sum()
            self._term_counts[index] += np.count_nonzero(terms[:-1])
            if np.isclose(self._sums[index], values[-1], 1e-9, _ROUNDING_TOLERANCE):
                sums.append(float(values[-1]))
                has_significant_sum |= bool(self._term_counts[index] >= _MIN_TERM_COUNT and abs(terms[-1]) >= _MIN_SUM)
            self._sums[index] += terms[-1]
            self._term_counts[index] += bool(terms[-1])
        return bool(batch.last_rows) and self._row_count > 1 and self._is_summary_row(batch, sums, has_significant_sum)

    def _is_summary_row(self, batch: RawBatch, sums: list[float], has_significant_sum: bool) -> bool:
        """A count or a trailer's label can match by chance, so one of them must also be below an identifier."""
        fields = [(previous, value) for previous, value in zip(*self._last_rows, strict=True) if value]
        if not fields:
            return False
        (previous_label, label), other_count = fields[0], len(fields) - 1 - len(sums)
        is_total = has_significant_sum and bool(_LABEL_PATTERN.fullmatch(label))
        if not is_total and not _TRAILER_PATTERN.fullmatch(label):
            return False
        is_feature = any(str(values[-1].as_py()).strip() == label for values in batch.columns.values())
        replaces_identifier = not is_feature and any(map(str.isdecimal, previous_label))
        if other_count == 0:
            return is_total or replaces_identifier
        # The count of a trailer may include the header and the trailer.
        counts = range(self._row_count - 1, self._row_count + (0 if is_total else 2))
        count_texts = {str(count) for count in counts if count not in sums}
        return other_count == 1 and any(
            value.lstrip("0") in count_texts and (replaces_identifier or _IDENTIFIER_PATTERN.match(previous))
            for previous, value in fields[1:]
        )
