"""The updates' values by coordinate, for order statistics."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.kernels import Table, UpdateBatch

_MAX_DENSE_VALUE_COUNT = 2**25


def gather_coordinates(
    batch: UpdateBatch, is_selected: NDArray[np.bool_], byzantine_count: int
) -> Iterator[tuple[NDArray[np.intp], Table]]:
    """Yield flat indices and their values as [update, coordinate], in parts. An absent entry is 0.

    `is_selected` is by tensor. A coordinate with at most `byzantine_count` contributors is left out.
    """
    contributor_counts = np.zeros(batch.layout.size, np.int32)
    for update in range(batch.update_count):
        contributor_counts[batch.decode_tensors(update, is_selected)[0]] += 1
    candidates = np.flatnonzero(contributor_counts > byzantine_count)
    stride = max(1, _MAX_DENSE_VALUE_COUNT // batch.update_count)
    for coordinates in (candidates[start : start + stride] for start in range(0, len(candidates), stride)):
        table = np.zeros((batch.update_count, len(coordinates)))
        for update, row in enumerate(table):
            indices, values = batch.decode_tensors(update, is_selected)
            in_range = slice(*np.searchsorted(indices, [coordinates[0], coordinates[-1] + 1]))
            columns = np.searchsorted(coordinates, indices[in_range])
            is_candidate = coordinates[columns] == indices[in_range]
            row[columns[is_candidate]] = values[in_range][is_candidate]
        yield coordinates, table
