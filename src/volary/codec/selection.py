"""Exact selection of the largest magnitudes of a vector that is never materialized."""

import math
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from volary.codec import _native
from volary.codec.layout import FloatArray
from volary.protocol.errors import InputError

_EMPTY = np.empty(0, np.float32)
_SAMPLE_SIZE = 16_384
_MIN_SAMPLE_STRIDE = 17
_CAPACITY_SLACK = 4096


class Segment(NamedTuple):
    """A slice of the vector decay * residual + (parameters - base). `parameters` and `base` may both be empty."""

    residual: FloatArray
    parameters: FloatArray = _EMPTY
    base: FloatArray = _EMPTY
    decay: float = 1.0


class Selection(NamedTuple):
    """Entries in index order."""

    indices: NDArray[np.uint32]
    values: FloatArray

    def retain_largest(self, limit: int) -> Self:
        """Return the `limit` largest entries. This overwrites the arrays of `self`."""
        count = _native.retain_largest(self.indices, self.values, limit)
        return self._replace(indices=self.indices[:count], values=self.values[:count])


def select_largest(segments: Sequence[Segment], limit: int) -> Selection:
    """Return up to `limit` nonzero entries of the concatenated `segments`. Ties go to the lower index."""
    threshold = _estimate_threshold(segments, limit)
    candidates = _collect_candidates(segments, limit, threshold)
    if threshold and len(candidates.indices) < limit:
        candidates = _collect_candidates(segments, limit, 0)
    return candidates.retain_largest(limit)


def _estimate_threshold(segments: Sequence[Segment], limit: int) -> int:
    """Return magnitude bits that probably admit `limit` entries. The estimate affects only the speed."""
    stride = max(_MIN_SAMPLE_STRIDE, sum(len(segment.residual) for segment in segments) // _SAMPLE_SIZE | 1)
    with np.errstate(all="ignore"):
        parts = [
            decay * residual[::stride] + (parameters[::stride] - base[::stride] if len(base) else 0)
            for residual, parameters, base, decay in segments
        ]
    sample = np.abs(np.concatenate(parts, dtype=np.float32)).view(np.uint32)
    expected_count = limit / stride
    rank = int(expected_count + 4 * math.sqrt(expected_count)) + len(segments) + 4
    return int(np.partition(sample, -rank)[-rank]) if rank < len(sample) else 0


def _collect_candidates(segments: Sequence[Segment], limit: int, threshold: int) -> Selection:
    capacity = 2 * limit + _CAPACITY_SLACK
    indices, values = np.empty(capacity, np.uint32), np.empty(capacity, np.float32)
    count = first_index = 0
    for segment in segments:
        status, count, threshold = _native.select_entries(
            *segment, first_index, indices, values, count, limit, threshold
        )
        if status:
            raise InputError("the update contains a NaN or an infinite value; check the learning rate and the inputs")
        first_index += len(segment.residual)
    return Selection(indices[:count], values[:count])
