"""The range check for a `Scorer` whose calls are too small to be judged alone."""

import logging
import threading
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.range_check import MIN_VALUE_COUNT, RangeCheck, summarize_columns
from volary.fraud.input.schema import FeatureSchema, compress_numbers
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

_WINDOW_VALUE_COUNT = 1000
_MIN_DISTINCT_COUNT = 10
"""Repeated values, as of a warm-up or a readiness probe, do not show a unit."""


@dataclass
class _ColumnState:
    values: NDArray[np.float32] = field(default_factory=lambda: np.empty(0, np.float32))
    """Compressed, and without missing values."""
    is_confirmed: bool = False
    has_recent_values: bool = False


class StreamRangeCheck:
    """Refuses a column's misfit until one full window of its values has fitted. Threads may share one instance.

    A later misfit is only logged, since a burst of frauds must not stop the authorizations that the scores protect.
    """

    def __init__(self, schema: FeatureSchema, range_check: RangeCheck) -> None:
        self._schema = schema
        self._range_check = range_check
        self._lock = threading.Lock()
        self._unchecked_calls: list[NDArray[np.float64]] = []
        self._unchecked_count = 0
        self._columns = [_ColumnState() for _ in schema.numeric_columns]
        self._problems: dict[int, str] = {}
        """By column index."""

    def check_numbers(self, numbers: NDArray[np.float64]) -> None:
        """Refused records count too, so the refusal ends once the caller sends the right unit or omits the values."""
        with self._lock:
            if len(numbers):
                self._unchecked_calls.append(numbers.copy())
                self._unchecked_count += len(numbers)
            if self._unchecked_count >= MIN_VALUE_COUNT:
                self._distribute_values()
                self._check_columns()
            for index, problem in self._problems.items():
                if self._columns[index].has_recent_values or not np.isnan(numbers[:, index]).all():
                    raise InputError(problem)

    def _distribute_values(self) -> None:
        numeric = compress_numbers(np.concatenate(self._unchecked_calls), *self._schema.list_scalings())
        self._unchecked_calls, self._unchecked_count = [], 0
        for column, values in zip(self._columns, numeric.T, strict=True):
            is_present = ~np.isnan(values)
            column.values, column.has_recent_values = np.append(column.values, values[is_present]), is_present.any()

    def _find_problems(self, values_by_index: Mapping[int, NDArray[np.float32]], min_count: int) -> dict[int, str]:
        if not values_by_index:
            return {}
        numeric = np.full((max(map(len, values_by_index.values())), len(self._columns)), np.nan, np.float32)
        for index, values in values_by_index.items():
            numeric[: len(values), index] = values
        return self._range_check.find_problems(summarize_columns(self._schema, numeric), min_count)

    def _check_columns(self) -> None:
        due_values = {
            index: column.values
            for index, column in enumerate(self._columns)
            if len(column.values) >= (_WINDOW_VALUE_COUNT if column.is_confirmed else MIN_VALUE_COUNT)
        }
        problems = self._find_problems(due_values, MIN_VALUE_COUNT)
        distinct_values = {index: np.unique(due_values[index]) for index in problems}
        distinct_problems = self._find_problems(distinct_values, _MIN_DISTINCT_COUNT)
        for index, values in due_values.items():
            column = self._columns[index]
            if index not in problems:
                self._problems.pop(index, None)
                if len(values) < _WINDOW_VALUE_COUNT:
                    continue
                column.is_confirmed = True
            elif column.is_confirmed or index not in distinct_problems:
                logger.error("in the last %d values, %s", len(values), problems[index])
            else:
                self._problems[index] = f"in the last {len(values)} values, {problems[index]}"
            column.values = values[:0]
