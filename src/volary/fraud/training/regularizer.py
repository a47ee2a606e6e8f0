"""Keeps the local work of an update from fitting one trainer's records alone (journal/local-drift.md)."""

from typing import Annotated

import msgspec
import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats

CorrectionShare = Annotated[float, msgspec.Meta(ge=0, le=0.9)]
EmbeddingFactor = Annotated[float, msgspec.Meta(gt=0, le=1)]

DEFAULT_CORRECTION_SHARE = 0.9
MEAN_STEP_HORIZON = 96
FREE_STEP_COUNT = 32
"""Later steps of an update refine it, and do not extend it."""
PROXIMAL_RATE = 1 / 16

DEFAULT_FINAL_EMBEDDING_FACTOR = 0.02
EMBEDDING_HALVING_PASSES = 2.0
"""Passes over the fraud records. Rows of rare categories can only memorize a record that they have seen before."""
FRAUD_SHARE_FACTOR = 1.5
"""A row keeps this times its category's fraud share of the embedding rate. The other rows' steps are mostly noise,
which would set the norm that the rule lets attackers spend on the table (journal/backdoor.md)."""


def compute_min_row_factors(dataset: Dataset, row_count: int) -> Floats:
    """Return the least factor of each embedding row's rate. A row's first fraud is not counted: it may be chance."""
    rows = dataset.categorical % row_count
    counts, fraud_counts = (np.bincount(part.ravel(), minlength=row_count) for part in (rows, rows[dataset.labels]))
    return np.asarray(FRAUD_SHARE_FACTOR * np.maximum(fraud_counts - 1, 0) / np.maximum(counts, 1), np.float32)


class LocalRegularizer:
    """Tracks the steps of the dense parameters, in the sign of the gradient.

    A trainer's steps have a persistent part that other banks cancel. Following it moves the parameters to where local
    gradients say little about the global model. A share of it is therefore withheld until `release_steps`.
    """

    def __init__(
        self,
        dense_size: int,
        correction_share: float = DEFAULT_CORRECTION_SHARE,
        final_embedding_factor: float = DEFAULT_FINAL_EMBEDDING_FACTOR,
    ) -> None:
        self._correction_share, self._final_embedding_factor = correction_share, final_embedding_factor
        self._mean_step, self._applied_steps, self._withheld_steps = np.zeros((3, dense_size), np.float32)
        self._step_count = 0
        self._pass_count = 0.0

    def correct_step(self, step: Floats) -> None:
        """Replace `step` with the part to apply now."""
        self._step_count += 1
        self._mean_step += (step - self._mean_step) * np.float32(1 / MEAN_STEP_HORIZON)
        withheld_step = self._mean_step * np.float32(self._correction_share)
        step -= withheld_step
        if self._step_count > FREE_STEP_COUNT:
            step -= self._applied_steps * np.float32(PROXIMAL_RATE)
            self._withheld_steps *= np.float32(1 - PROXIMAL_RATE)
        self._applied_steps += step
        self._withheld_steps += withheld_step

    def advance_row_factors(self, pass_share: float, min_factors: Floats) -> Floats:
        """Return factors of the embedding rate for the last corrected step, which read `pass_share` of the frauds."""
        step_weight = (1 - 2 * PROXIMAL_RATE) ** max(0, self._step_count - FREE_STEP_COUNT)
        self._pass_count += step_weight * pass_share
        factor = 1 / (1 + self._pass_count / EMBEDDING_HALVING_PASSES)
        return np.float32(step_weight) * np.maximum(min_factors, np.float32(max(factor, self._final_embedding_factor)))

    def release_steps(self, dense: Floats) -> None:
        """Apply what was withheld to `dense`, and begin the next update."""
        dense -= self._withheld_steps
        self._reset_update()

    def discard_steps(self) -> None:
        """Begin the update again, independent of all earlier steps."""
        self._mean_step.fill(0)
        self._reset_update()

    def _reset_update(self) -> None:
        self._applied_steps.fill(0)
        self._withheld_steps.fill(0)
        self._step_count = 0
