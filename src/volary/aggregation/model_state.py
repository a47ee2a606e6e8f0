"""Merges the tensors that no gradient trains, such as the running statistics of BatchNorm."""

import numpy as np

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.codec.layout import FloatArray


def merge_model_state(inputs: RuleInput, votes: Table, change: FloatArray) -> None:
    """Overwrite those tensors of `change`."""
    layout = inputs.batch.layout
    if layout.is_state.any():
        merged = inputs.batch.merge(votes / sum_in_order(votes), layout.is_state)
        for index in np.flatnonzero(layout.is_state):
            change[layout.slices[index]] = merged[layout.slices[index]]
