"""Elementwise passes over large tensors on several threads. One core reaches a fraction of the memory's bandwidth."""

import os
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from typing import Any, TypeVar

import google_crc32c
import numpy as np
from numpy.typing import NDArray

T = TypeVar("T")

MAX_THREAD_COUNT = 4
MIN_PARALLEL_SIZE = 2**19
"""Fewer consecutive elements take less time than waking the threads."""

_MULTIPLIERS = np.random.default_rng(0).integers(2**64, size=1024, dtype=np.uint64) | np.uint64(1)


class PassRunner:
    """The loop's cores are idle while it waits for a call of the SDK. The threads start with the first large array."""

    def __init__(self, is_parallel: bool) -> None:
        core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
        self._part_count = min(MAX_THREAD_COUNT, core_count) if is_parallel else 1
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT - 1, "volary-pass")

    def map_parts(self, function: Callable[..., T], *arrays: NDArray[Any], element_cost: int = 1) -> list[T]:
        """Call `function` on equal slices of the arrays' first axis. No call outlasts this one, even if it raises."""
        is_exiting = not threading.main_thread().is_alive()  # A pool takes no work in an `atexit` function.
        if self._part_count == 1 or arrays[0].size * element_cost < MIN_PARALLEL_SIZE or is_exiting:
            return [_call_function(function, *arrays)]
        first, *others = zip(*(np.array_split(array, self._part_count) for array in arrays), strict=True)
        futures: list[Future[T]] = []
        try:
            futures.extend(self._pool.submit(_call_function, function, *parts) for parts in others)
            return [_call_function(function, *first), *(future.result() for future in futures)]
        finally:
            wait(futures)

    def compute_checksum(self, values: NDArray[Any]) -> int:
        """The CRC holds the GIL, so it receives each block of a large array as a sum of words times odd numbers."""
        data = values.ravel().view(np.uint8)
        if self._part_count == 1 or values.size < MIN_PARALLEL_SIZE:
            return int(google_crc32c.value(data))
        end = len(data) - len(data) % _MULTIPLIERS.nbytes
        blocks = data[:end].view(np.uint64).reshape(-1, len(_MULTIPLIERS))
        sums = self.map_parts(lambda part: np.einsum("ij,j->i", part, _MULTIPLIERS), blocks)
        return int(google_crc32c.value(np.concatenate([*(part.view(np.uint8) for part in sums), data[end:]])))

    def close(self) -> None:
        self._pool.shutdown()


def _call_function(function: Callable[..., T], *arrays: NDArray[Any]) -> T:
    with np.errstate(all="ignore"):
        return function(*arrays)
