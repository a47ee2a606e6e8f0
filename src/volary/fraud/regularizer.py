"""Keeps the local work of an update from fitting one trainer's records alone (journal/local-drift.md)."""

from typing import Annotated

import msgspec
import numpy as np

from volary.fraud.model import Floats

CorrectionShare = Annotated[float, msgspec.Meta(ge=0, le=0.9)]
EmbeddingFactor = Annotated[float, msgspec.Meta(gt=0, le=1)]

DEFAULT_CORRECTION_SHARE = 0.8
MEAN_STEP_HORIZON = 160
FREE_STEP_COUNT = 32
"""Later steps of an update refine it, and do not extend it."""
PROXIMAL_RATE = 1 / 16
MAX_MEAN_STEP_WEIGHT = 1.5
"""At urgency 1, of the mean step's direction against the update's own, which is mostly noise."""

DEFAULT_FINAL_EMBEDDING_FACTOR = 0.17
EMBEDDING_HALVING_PASSES = 12.0
"""Passes over the fraud records. Rows of rare categories can only memorize a record that they have seen before."""


def _scale_to_norm(vector: Floats, norm: float) -> Floats:
    return vector * np.float32(norm / (float(np.linalg.norm(vector)) or 1.0))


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
        self.urgency = 0.0
        """From 0 to 1. Restores the embedding rate, and turns updates towards the mean step (journal/backdoor.md)."""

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

    def advance_embedding_factor(self, pass_share: float) -> float:
        """Return the embedding rate's factor for the last corrected step, which read `pass_share` of the frauds."""
        step_weight = (1 - 2 * PROXIMAL_RATE) ** max(0, self._step_count - FREE_STEP_COUNT)
        self._pass_count += step_weight * pass_share
        factor = 1 / (1 + self._pass_count / EMBEDDING_HALVING_PASSES)
        return step_weight * max(factor, self._final_embedding_factor, self.urgency)

    def release_steps(self, dense: Floats) -> None:
        """Apply what was withheld to `dense`, and begin the next update."""
        dense -= self._withheld_steps
        if self.urgency:
            update = self._applied_steps + self._withheld_steps
            direction = _scale_to_norm(update, 1.0) + _scale_to_norm(
                self._mean_step, MAX_MEAN_STEP_WEIGHT * self.urgency
            )
            dense += update - _scale_to_norm(direction, float(np.linalg.norm(update)))
        self._applied_steps.fill(0)
        self._withheld_steps.fill(0)
        self._step_count = 0
