"""Keeps one version of a changing model readable without a copy (journal/evaluation-cost.md)."""

import threading

import numpy as np
from numpy.typing import NDArray

from volary.codec import _native
from volary.codec.layout import FloatArray

_LINE_LENGTH = 16
_MAX_SAVED_SHARE = 0.25


class UndoLog:
    """Saves each cache line of `values` before its first change. The writer holds `lock`, and any thread may read.

    If over a quarter of the lines change, the log stops recording, and holds a copy of the version instead.
    """

    def __init__(self, values: FloatArray, lock: threading.Lock) -> None:
        self._values: FloatArray | None = values
        self._lock = lock
        self._slots = np.zeros(-(-len(values) // _LINE_LENGTH), np.uint32)
        self._saved = np.empty((int(_MAX_SAVED_SHARE * len(self._slots)), _LINE_LENGTH), np.float32)
        self._line_count = 0
        self.is_recording = True

    def save_entries(self, indices: NDArray[np.uint32] | None) -> None:
        """Call it with the lock, before the entries change. None: all are replaced, which closes the log.

        A rollback would otherwise turn every log into a copy at once, although it makes most of them useless.
        """
        if not self.is_recording or self._values is None:
            return
        if indices is None:
            self._end_recording(None)
            return
        arrays = self._values, self._slots, self._saved
        if (count := _native.save_lines(*arrays, indices, self._line_count)) is not None:
            self._line_count = count
            return
        _native.read_ranges(*arrays, np.zeros(1, np.intp), copy := np.empty_like(self._values))
        self._end_recording(copy)

    def get_copy(self) -> FloatArray | None:
        return None if self.is_recording else self._values

    def read_ranges(self, starts: NDArray[np.intp], output: FloatArray) -> bool:
        """Fill equal parts of the contiguous `output` from the flat `starts`. Return False after `close`."""
        with self._lock:
            if self._values is not None:
                _native.read_ranges(self._values, self._slots, self._saved, starts, output)
            return self._values is not None

    def close(self) -> None:
        with self._lock:
            self._end_recording(None)

    def _end_recording(self, copy: FloatArray | None) -> None:
        self._values, self.is_recording = copy, False
        self._slots = np.zeros(0 if copy is None else len(self._slots), np.uint32)
        self._saved = np.empty((0, _LINE_LENGTH), np.float32)
