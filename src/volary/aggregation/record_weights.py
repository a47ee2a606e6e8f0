"""Weights trainers by the record counts in the signed roster (journal/server-optimizer.md)."""

import numpy as np

from volary.aggregation.arithmetic import compute_median
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table

MAX_RECORD_WEIGHT = 2.0
"""At 4, the largest tenth of the trainers would outweigh all other fast ones, and could poison the model."""


def compute_record_weights(inputs: RuleInput) -> Table:
    """Return one weight per update: record_count ** 0.75, capped, and scaled to a mean of 1 over the roster.

    A trainer without a count has the median count.
    """
    declared = inputs.record_counts
    default_count = compute_median(np.array([*declared.values()] or [1], np.float64))

    def compute_powers(trainers: list[str]) -> Table:
        roots = np.sqrt(np.array([max(1, declared.get(trainer, default_count)) for trainer in trainers], np.float64))
        return np.asarray(roots * np.sqrt(roots))

    ordered = np.sort(compute_powers([*inputs.roster_trainers]))
    capped_counts = np.arange(len(ordered))[::-1]
    factor = np.max((len(ordered) - MAX_RECORD_WEIGHT * capped_counts) / np.cumsum(ordered))
    return np.asarray(np.minimum(factor * compute_powers([*inputs.trainers]), MAX_RECORD_WEIGHT))
