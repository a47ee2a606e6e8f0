"""Elementwise passes over large tensors on several threads. One core reaches a fraction of the memory's bandwidth."""

import os
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from itertools import pairwise
from typing import TypeVar

import numpy as np

from volary.codec import _native
from volary.codec.layout import FloatArray

T = TypeVar("T")

MAX_THREAD_COUNT = 4
MIN_PARALLEL_SIZE = 2**19
"""Fewer consecutive elements take less time than waking the threads."""


class PassRunner:
    """The loop's cores are idle while it waits for a call of the SDK. The threads start with the first large array."""

    def __init__(self, is_parallel: bool) -> None:
        core_count = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1
        self._part_count = min(MAX_THREAD_COUNT, core_count) if is_parallel else 1
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT - 1, "volary-pass")

    def map_parts(self, function: Callable[[slice], T], size: int, element_cost: int = 1) -> list[T]:
        """Call `function` on equal slices of `range(size)`. No call outlasts this one, even if it raises."""
        is_small = self._part_count == 1 or size * element_cost < MIN_PARALLEL_SIZE
        if is_small or not threading.main_thread().is_alive():  # A pool takes no work in an `atexit` function.
            return [function(slice(0, size))]
        bounds = (size * index // self._part_count for index in range(self._part_count + 1))
        first, *others = (slice(*pair) for pair in pairwise(bounds))
        futures: list[Future[T]] = []
        try:
            futures.extend(self._pool.submit(function, part) for part in others)
            return [function(first), *(future.result() for future in futures)]
        finally:
            wait(futures)

    def compute_checksum(self, values: FloatArray) -> int:
        flat = np.ravel(values)
        return add_checksums(self.map_parts(lambda part: _native.compute_checksum(flat[part], part.start), flat.size))

    def close(self) -> None:
        self._pool.shutdown()


def add_checksums(checksums: Iterable[int]) -> int:
    """Combine the checksums of a tensor's parts, or a checksum and its changes."""
    return sum(checksums) % 2**64
