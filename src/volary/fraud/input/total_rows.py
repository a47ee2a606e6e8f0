"""The total that a spreadsheet or a report writes below the records of a CSV file."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

_LABEL_PATTERN = re.compile(r"(grand )?(total[es]?|totaal|sum|summe|gesamt(summe)?) ?:?", re.IGNORECASE)
_MIN_TERM_COUNT = 2
_ROUNDING_TOLERANCE = 0.005
_MIN_SUM = 1.0
"""Far above the tolerance, within which small values are equal by chance."""


class TotalDetector:
    """A label alone proves nothing, since Total is also a merchant. Every other value must be its column's sum."""

    def __init__(self, column_count: int) -> None:
        self._sums = np.zeros(column_count)
        self._term_counts = np.zeros(column_count, np.int64)

    def add_batch(self, columns: Sequence[NDArray[Any]], last_row_values: Sequence[str]) -> bool:
        """Return whether the last row holds only a label, and sums of the numeric `columns` over all earlier rows."""
        sum_count, has_significant_sum = 0, False
        for index, values in enumerate(columns):
            terms = np.nan_to_num(values)
            self._sums[index] += terms[:-1].sum()
            self._term_counts[index] += np.count_nonzero(terms[:-1])
            if np.isclose(self._sums[index], values[-1], 1e-9, _ROUNDING_TOLERANCE):
                sum_count += 1
                has_significant_sum |= bool(self._term_counts[index] >= _MIN_TERM_COUNT and abs(terms[-1]) >= _MIN_SUM)
            self._sums[index] += terms[-1]
            self._term_counts[index] += bool(terms[-1])
        has_only_sums = has_significant_sum and len(last_row_values) == 1 + sum_count
        return has_only_sums and bool(_LABEL_PATTERN.fullmatch(last_row_values[0]))
