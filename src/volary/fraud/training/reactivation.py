"""Keeps hidden units from becoming inactive on all records (journal/backdoor.md).

An inactive ReLU has no gradient, and other units compensate while it weakens. The loss therefore hardly resists
attackers who deactivate one unit after another. Every trainer can, whichever patterns it holds.
"""

import numpy as np

from volary.fraud.model.network import FraudModel
from volary.fraud.training.batches import Batch

PROBE_ROW_COUNT = 256
MAX_DEVIATIONS = (1.8, 3.0)
"""By hidden layer: how many standard deviations a unit's mean pre-activation may lie below 0."""
REACTIVATION_RATE = 0.45
"""Share of the excess that one update removes."""


def reactivate_units(model: FraudModel, batch: Batch) -> None:
    """Raise the units that are rarely active on `batch`, by the shortest change of their weights."""
    with np.errstate(over="ignore", invalid="ignore"):
        activations = model.compute_activations(batch.features, batch.embedding_rows, batch.is_visible)
        for inputs, (bias, weight), max_deviations in zip(activations, model.layers, MAX_DEVIATIONS, strict=False):
            outputs, mean_input = inputs.dot(weight) + bias, inputs.mean(axis=0)
            excesses = np.maximum(-outputs.mean(axis=0) - max_deviations * outputs.std(axis=0), 0)
            if np.isfinite(steps := REACTIVATION_RATE * excesses / (1 + mean_input.dot(mean_input))).all():
                bias += steps
                weight += np.outer(mean_input, steps)
