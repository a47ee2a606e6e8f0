"""The total that a spreadsheet or a report writes below the records of a CSV file."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

_LABEL_PATTERN = re.compile(r"(grand )?(total[es]?|totaal|sum|summe|gesamt(summe)?) ?:?", re.IGNORECASE)
_MIN_TERM_COUNT = 2
_ROUNDING_TOLERANCE = 0.005


class TotalDetector:
    """A label alone proves nothing, since Total is also a merchant. A number must equal the sum of its column too."""

    def __init__(self, column_count: int) -> None:
        self._sums = np.zeros(column_count)
        self._term_counts = np.zeros(column_count, np.int64)

    def add_batch(self, columns: Sequence[NDArray[Any]], last_row_start: str) -> bool:
        """Return whether the last row of the numeric `columns` is the total of all rows before it."""
        has_sum = False
        for index, values in enumerate(map(np.nan_to_num, columns)):
            self._sums[index] += values[:-1].sum()
            self._term_counts[index] += np.count_nonzero(values[:-1])
            if self._term_counts[index] >= _MIN_TERM_COUNT and values[-1]:
                has_sum |= bool(np.isclose(self._sums[index], values[-1], 1e-9, _ROUNDING_TOLERANCE))
            self._sums[index] += values[-1]
            self._term_counts[index] += bool(values[-1])
        return has_sum and bool(_LABEL_PATTERN.fullmatch(last_row_start))
