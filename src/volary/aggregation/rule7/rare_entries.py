"""Bounds the entries of matrices that few updates change (journal/bugs/attackers-outvote-one-bank.md).

Attackers can be the majority of those updates: in the table rows of their banks' categories, and in the weights of an
input that only their banks have. Such an entry is therefore its largest increase minus its largest decrease: f
attackers change it no more than one, and one trainer that reads it can push back as hard as all of them.
"""

import math

import numpy as np

from volary.aggregation.arithmetic import compute_median, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.codec.layout import FloatArray
from volary.codec.slicing import is_lookup_table

GROUP_SIZE = 40.0
"""In updates. Only two values of a rare entry count, so a larger divisor would stop its training in large buffers.
A table's divisor is capped at this. Other matrices, whose entries have more contributors, are bounded per group."""
MIN_MATRIX_DENSITY = 0.25
"""A matrix other than a table is bounded only if the median update changes this share of its entries. In sparser
updates, even an entry that all trainers train has few contributors (journal/bugs/sparse-updates-slow-matrices.md)."""

_MAX_MAGNITUDE = 2.0**64
"""Keeps the product of a value and its coefficient finite in float32."""


def bound_rare_entries(inputs: RuleInput, bounds: Bounds, votes: Table, masses: Table, change: FloatArray) -> None:
    """Overwrite those entries of the merged `change` that at most 2f updates, and at most half of them, change."""
    batch, byzantine_count = inputs.batch, inputs.seal.max_byzantine_count
    if byzantine_count <= 1:  # A single attacker cannot outvote a trainer, so the bound would only slow training.
        return
    total_mass = float(sum_in_order(masses)) + inputs.missing_count
    limits = np.minimum(bounds.limits, _MAX_MAGNITUDE)
    merged_count = int(np.count_nonzero(votes)) + inputs.missing_count
    max_contributor_count = min(2 * byzantine_count, merged_count // 2)

    def bound_tensors(is_selected: list[bool], divisor: float, group_count: int) -> None:
        coefficients = np.where(is_selected, bounds.scales * (votes / masses / divisor)[:, None], 0)
        batch.clip_rare_entries(coefficients, limits, max_contributor_count, change, group_count)

    shapes = [shape for _, shape in batch.layout.tensor_shapes]
    bound_tensors([_is_embedding_table(shape) for shape in shapes], min(total_mass, GROUP_SIZE), 1)
    is_dense = [_is_dense_matrix(inputs, tensor_index) for tensor_index in range(len(shapes))]
    bound_tensors(is_dense, total_mass, max(1, round(batch.update_count / GROUP_SIZE)))


def _is_embedding_table(shape: tuple[int, ...]) -> bool:
    """An embedding table has one row per category. A wide matrix is a linear layer with few outputs."""
    return is_lookup_table(shape) and shape[0] > shape[1]


def _is_dense_matrix(inputs: RuleInput, tensor_index: int) -> bool:
    """Missing updates count as dense, so f sparse updates cannot disable the bound in a buffer of any size."""
    _, shape = inputs.batch.layout.tensor_shapes[tensor_index]
    if len(shape) != 2 or min(shape) <= 1 or _is_embedding_table(shape):
        return False
    densities = inputs.batch.statistics.entry_counts[:, tensor_index] / math.prod(shape)
    return compute_median(np.append(densities, np.ones(inputs.missing_count))) >= MIN_MATRIX_DENSITY
