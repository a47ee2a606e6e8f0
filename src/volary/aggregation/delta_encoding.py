"""Encodes a delta from the values of several slices.

The slices agree on how many of their largest entries can be in the delta, and send only those. The byte budget is
then applied to all of them together, as for one slice.
"""

from collections.abc import Sequence

import numpy as np

from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.shard import Shard
from volary.codec.layout import FloatArray
from volary.codec.selection import Segment, Selection, count_magnitudes, select_largest
from volary.codec.slicing import Slice, join_pieces
from volary.codec.sparse import (
    decode_sparse,
    encode_candidates,
    encode_selected_delta,
    get_max_delta_entry_count,
)


def encode_shard_delta(shard: Shard, values: FloatArray, byte_budget: int) -> bytes:
    """Like `encode_delta`, for the shard's `values`."""
    layout, slice_values = shard.layout, shard.split_values(values)
    max_count = get_max_delta_entry_count(layout, byte_budget)
    if shard.slice_count == 1:
        selections = (_select_entries(*held, max_count) for held in zip(shard.slices, slice_values, strict=True))
        deltas = [_wrap_bytes(encode_selected_delta(layout, selection, byte_budget)) for selection in selections]
        (delta,) = shard.collective.run_reduction(Reduction(deltas, lambda partials: partials[0]), is_last=True)
        return delta.tobytes()

    histograms = [[histogram] for histogram in shard.map_in_threads(count_magnitudes, slice_values)]
    (counts,) = shard.collective.run_reduction(
        Reduction(histograms, lambda partials: _divide_entries(partials, max_count))
    )

    def encode_slice(model_slice: Slice, values: FloatArray, count: int) -> Arrays:
        return _wrap_bytes(encode_candidates(layout, _select_entries(model_slice, values, count)))

    def combine(partials: Sequence[Arrays]) -> Arrays:
        candidates = Selection(*decode_sparse(layout, join_pieces(layout, [piece.data for (piece,) in partials])))
        return _wrap_bytes(encode_selected_delta(layout, candidates, byte_budget))

    pieces = shard.map_in_threads(
        encode_slice, shard.slices, slice_values, counts[shard.collective.held_slices].tolist()
    )
    return shard.collective.run_reduction(Reduction(pieces, combine), is_last=True)[0].tobytes()


def _select_entries(model_slice: Slice, values: FloatArray, count: int) -> Selection:
    indices, selected = select_largest([Segment(values)], count)
    return Selection(model_slice.convert_to_flat(indices), selected)


def _divide_entries(partials: Sequence[Arrays], max_count: int) -> Arrays:
    """Return each slice's number of the `max_count` largest entries. The last bin is divided in proportion."""
    histograms = np.array([histogram[::-1] for (histogram,) in partials], np.int64)
    totals = histograms.sum(axis=0)
    retained_counts = np.diff(np.minimum(np.cumsum(totals), max_count), prepend=0)
    return [(-(-histograms * retained_counts // np.maximum(totals, 1))).sum(axis=1)]


def _wrap_bytes(data: bytes) -> Arrays:
    return [np.frombuffer(data, np.uint8)]
