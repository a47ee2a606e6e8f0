"""The range check for a `Scorer` whose calls are too small to be judged alone."""

import logging
import threading

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.range_check import MIN_VALUE_COUNT, RangeCheck, summarize_columns
from volary.fraud.input.schema import FeatureSchema, compress_numbers
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

_WINDOW_RECORD_COUNT = 1000


class StreamRangeCheck:
    """Refuses a misfit until one full window has fitted. Threads may share one instance.

    A later misfit is only logged, since a burst of frauds must not stop the authorizations that the scores protect.
    """

    def __init__(self, schema: FeatureSchema, range_check: RangeCheck) -> None:
        self._schema = schema
        self._range_check = range_check
        self._lock = threading.Lock()
        self._window: list[NDArray[np.float64]] = []
        self._record_count = 0
        self._is_confirmed = False
        self._problem: str | None = None

    def check_numbers(self, numbers: NDArray[np.float64]) -> None:
        """Refused records count too, so the refusal ends once the caller sends the right unit."""
        with self._lock:
            interval = _WINDOW_RECORD_COUNT if self._is_confirmed else MIN_VALUE_COUNT
            is_due = self._record_count % interval + len(numbers) >= interval
            if len(numbers):
                self._window.append(numbers.copy())
                self._record_count += len(numbers)
            if is_due:
                self._check_window()
            if self._problem is not None and not self._is_confirmed:
                raise InputError(self._problem)

    def _check_window(self) -> None:
        numeric = compress_numbers(np.concatenate(self._window), *self._schema.list_scalings())
        try:
            prefix = f"in the last {len(numeric)} records, "
            self._range_check.check_sums(summarize_columns(self._schema, numeric), prefix)
        except InputError as error:
            self._problem = str(error)
            if self._is_confirmed:
                logger.error("%s", error)
        else:
            self._problem = None
            if len(numeric) < _WINDOW_RECORD_COUNT:
                return
            self._is_confirmed = True
        self._window, self._record_count = [], 0
