"""Evens out the curvature of the first layer, whose inputs are neither centred nor scaled (journal/local-loss.md)."""

import numpy as np

from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN
from volary.fraud.model.network import Floats

MAX_MEAN_ENERGY = 4.0
LINEAR_INPUT_ENERGY = 0.25
"""The rate of a column's linear input is this over its variance, within the next."""
RATE_RANGE = (1.0, 3.0)
"""Narrow, because banks whose rates differ converge to a worse model."""


class InputPreconditioner:
    """Speeds up the linear inputs of narrow columns, and damps the direction of the mean input.

    The curvature in that direction grows with the mean's squared norm. Undamped, it limits the learning rate of all
    other directions, and a step beyond the limit leaves hidden units inactive for good.
    """

    def __init__(self, features: Floats) -> None:
        """`features` are a sample of the numeric inputs, drawn like the batches."""
        column_count = features.shape[1] // FEATURES_PER_NUMERIC_COLUMN
        variances = features[:, :column_count].var(axis=0)
        rates = np.ones(1 + features.shape[1], np.float32)
        rates[1 : 1 + column_count] = LINEAR_INPUT_ENERGY / variances.clip(
            *(LINEAR_INPUT_ENERGY / rate for rate in reversed(RATE_RANGE))
        )
        mean_input = np.append(np.float32(1), features.mean(axis=0))
        energy = float(rates.dot(mean_input * mean_input))
        self._rates, self._mean_input = rates[:, None], mean_input[None]
        self._excess_direction = self._rates * mean_input[:, None] * (max(1 - MAX_MEAN_ENERGY / energy, 0.0) / energy)

    def transform_gradient(self, gradient: Floats) -> None:
        """Change `gradient` in place. Its row 0 is the first layer's bias, and the others are its weights."""
        rows = gradient[: len(self._rates)]
        rows *= self._rates
        rows -= self._excess_direction.dot(self._mean_input.dot(rows))
