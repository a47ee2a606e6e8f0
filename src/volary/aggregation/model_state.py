"""Merges the tensors that no gradient trains, such as the running statistics of BatchNorm (journal/state-tensors.md).

An update holds its trainer's values minus those of the version that it had at the submit.
"""

import numpy as np

from volary.aggregation.arithmetic import compute_weighted_mean
from volary.aggregation.coordinates import gather_coordinates
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.codec.layout import FloatArray

STALENESS_FACTOR = 3
"""A difference that is s versions old does not overshoot if it is divided by 1 + 3s."""


def merge_model_state(inputs: RuleInput, votes: Table, change: FloatArray) -> None:
    """Overwrite those tensors of `change` with the weighted mean.

    The f lowest and the f highest values of each coordinate are omitted, so honest values bound the result.
    """
    layout, byzantine_count = inputs.batch.layout, inputs.byzantine_count
    if not layout.is_state.any():
        return
    for index in np.flatnonzero(layout.is_state):
        change[layout.slices[index]] = 0
    for coordinates, values in gather_coordinates(inputs.batch, layout.is_state, byzantine_count):
        values /= 1 + STALENESS_FACTOR * inputs.staleness[:, None]
        rows = np.argsort(values, axis=0, kind="stable")[byzantine_count : len(values) - byzantine_count]
        change[coordinates] = compute_weighted_mean(np.take_along_axis(values, rows, axis=0).T, votes[rows].T)
