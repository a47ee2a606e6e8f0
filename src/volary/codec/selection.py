"""Exact selection of the largest magnitudes of a vector that is never materialized."""

import math
from collections.abc import Sequence
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from volary.codec import _native
from volary.codec.layout import FloatArray, Layout
from volary.protocol.errors import InputError

STATE_ENTRY_SHARE = 0.25
"""Of an update's entries, at most. State tensors have other units than weights, so the two do not compete."""

_EMPTY = np.empty(0, np.float32)
_SAMPLE_SIZE = 16_384
_MIN_SAMPLE_STRIDE = 17
_CAPACITY_SLACK = 4096
_BIN_COUNT = 1024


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


def count_magnitudes(values: FloatArray) -> NDArray[np.uint32]:
    """Return a histogram of the magnitudes that a payload can carry, in increasing bins of a quarter octave."""
    histogram = np.zeros(_BIN_COUNT, np.uint32)
    _native.count_magnitudes(values, histogram)
    return histogram


def select_update_entries(layout: Layout, segments: Sequence[Segment], limit: int) -> Selection:
    """Like `select_largest`, but state tensors go first. There is one segment per tensor, or one in all."""
    if limit == layout.size or layout.is_state.all() or not layout.is_state.any():
        return select_largest(segments, limit)
    if len(segments) == 1:
        residual, parameters, base, decay = segments[0]
        segments = [Segment(residual[part], parameters[part], base[part], decay) for part in layout.slices]
    state = _select_in_tensors(layout, segments, np.flatnonzero(layout.is_state), int(STATE_ENTRY_SHARE * limit))
    trained = _select_in_tensors(layout, segments, np.flatnonzero(~layout.is_state), limit - len(state.indices))
    positions = np.searchsorted(trained.indices, state.indices)
    return Selection(
        np.insert(trained.indices, positions, state.indices), np.insert(trained.values, positions, state.values)
    )


def _select_in_tensors(layout: Layout, segments: Sequence[Segment], tensors: NDArray[np.intp], limit: int) -> Selection:
    indices, values = select_largest([segments[tensor] for tensor in tensors], limit)
    ends = np.cumsum(np.diff(layout.offsets)[tensors]).astype(np.uint32)
    skipped_counts = np.array(layout.offsets, np.uint32)[tensors + 1] - ends
    return Selection(indices + np.repeat(skipped_counts, np.diff(np.searchsorted(indices, ends), prepend=0)), values)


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
