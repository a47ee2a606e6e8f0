"""Deltas as changes of single tensors. Rebases apply a delta and then remove its lookahead, so a few are kept."""

import functools
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.codec.sparse import decode_sparse

SparseChange: TypeAlias = tuple[NDArray[np.uint32], FloatArray]
"""Flat indices within one tensor, and the values to add."""

_MIN_PARAMETERS_PER_BYTE = 24
"""A decoded delta has about 8 times its size, so the three in the cache take at most a quarter of a model."""


def split_delta(layout: Layout, delta: bytes) -> dict[str, SparseChange]:
    """Return the changes of the trained tensors, which must not be modified. Raises IntegrityError."""
    return _decode_cached(layout, delta) if _is_cacheable(layout, delta) else _decode_delta(layout, delta)


def prepare_delta(layout: Layout, delta: bytes) -> None:
    """For the background thread: spare the next `split_delta` the decoding."""
    if _is_cacheable(layout, delta):
        _decode_cached(layout, delta)


def release_deltas() -> None:
    _decode_cached.cache_clear()


def _is_cacheable(layout: Layout, delta: bytes) -> bool:
    return len(delta) * _MIN_PARAMETERS_PER_BYTE <= layout.size


def _decode_delta(layout: Layout, delta: bytes) -> dict[str, SparseChange]:
    indices, values = decode_sparse(layout, delta)
    bounds, changes = np.searchsorted(indices, np.array(layout.offsets, indices.dtype)), {}
    for index in np.flatnonzero((np.diff(bounds) > 0) & ~layout.is_state):
        part = slice(bounds[index], bounds[index + 1])
        indices[part] -= layout.offsets[index]
        changes[layout.names[index]] = indices[part], values[part]
    return changes


_decode_cached = functools.lru_cache(maxsize=3)(_decode_delta)
