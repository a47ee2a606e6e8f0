"""Builds one update from any number of local steps (journal/local-update.md).

Invariant: each tensor of an update is a weighted mean of its steps, scaled to at most a norm that the version and
the roster's size set. More steps therefore make an update more precise, and never longer.
"""

import math
from typing import Annotated

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud import _native
from volary.fraud.model.network import INITIAL_OUTPUT_NORM, Floats, FraudModel

CorrectionShare = Annotated[float, msgspec.Meta(ge=0, le=1)]

PATH_STEP_COUNT = 12
"""An update with more steps takes shorter ones, as if its batches were larger. On a longer path, a trainer would fit
its own patterns locally, and its mean step would no longer show them to the others."""
MEAN_STEP_HORIZON = 48
"""In steps of full length."""
RELATIVE_NORM = 0.1
"""Of a layer's update, relative to the layer's weights in version 0."""
EMBEDDING_NORM = 2.0
MAX_LAYER_SCALE = 8.0
"""A layer's mean step is multiplied by at most this, so that its update shrinks once the model fits the records. Longer
updates would then memorize the frauds, and deactivate the units that only other banks need."""
MAX_EMBEDDING_SCALE = 30.0
FULL_ROW_COUNT = 512
"""The mean of fewer records is mostly noise, and gets a shorter update."""
SUPERSEDED_STEP_WEIGHT = 0.5
"""Each new version multiplies the weight of the earlier steps by this. They lower the update's noise but delay it, and
the delay limits the rule's rate (journal/table-step.md)."""
MAX_LENGTH_FACTOR = 3.0
FIRST_REGULAR_VERSION = 50
"""An untrained model's first descent is limited by the length of its steps (journal/first-updates.md). The rule's rate
cannot rise instead, since a loop that converges locally would overshoot."""
TRAINERS_PER_LENGTH_FACTOR = 25
"""Among fewer trainers, longer updates also enlarge the harm that one bank can do."""


def compute_length_factor(version: int, trainer_count: int) -> float:
    """Return `UpdateBuilder.length_factor` for work on `version` of a model whose version 0 is untrained."""
    remaining_share = max(0.0, 1 - version / FIRST_REGULAR_VERSION)
    initial_factor = min(max(trainer_count / TRAINERS_PER_LENGTH_FACTOR, 1.0), MAX_LENGTH_FACTOR)
    return 1 + (initial_factor - 1) * remaining_share * remaining_share


class _RowSums:
    """Memory grows with the number of changed rows, and not with the size of the table."""

    def __init__(self, row_count: int, width: int) -> None:
        self.values: Floats = np.zeros((0, width), np.float32)
        self._indices = np.full(row_count, -1, np.int32)
        """Into `values`, for each row of the table. -1 if the row is unchanged."""
        self._count = 0

    def add_rows(self, rows: NDArray[np.intp], gradients: Floats, rates: Floats) -> None:
        indices = self._indices.take(rows).astype(np.intp)
        if len(positions := np.flatnonzero(indices < 0)):
            start, self._count = self._count, self._count + len(positions)
            self._indices[rows[positions]] = indices[positions] = np.arange(start, self._count)
            if self._count > len(self.values):
                self.values.resize((self._count * 5 // 4, self.values.shape[1]), refcheck=False)
        _native.subtract_rows(self.values, indices, gradients, -rates, math.inf)

    def pop_rows(self) -> tuple[NDArray[np.intp], Floats]:
        """Return the changed rows in ascending order, and their sums."""
        rows = np.flatnonzero(self._indices >= 0)
        sums = self.values.take(self._indices[rows], axis=0)
        self._indices[rows], self._count, self.values = -1, 0, self.values[:0].copy()
        return rows, sums


class UpdateBuilder:
    """Steps have the sign of the gradient.

    A trainer's steps have a persistent part, which other banks cancel. The parameters follow only the rest, so they
    stay near the global model. They still undo its last moves where the loss is sharply curved, which damps those
    directions in the update, and lets the rule take long steps in all others.
    """

    def __init__(self, model: FraudModel, correction_share: float) -> None:
        self._model, self._correction_share = model, correction_share
        self._mean_step, self._step_sum, self._applied_sum = np.zeros((3, model.dense.size), np.float32)
        self._row_sums = _RowSums(*model.embedding.shape)
        self._is_row_released = np.zeros(len(model.embedding), np.bool_)
        self._step_count = self._row_count = self._previous_step_count = 0
        self._step_weight = 0.0
        """The sum of the weights of the steps in `_step_sum` and `_row_sums`."""
        self.length_factor = 1.0
        """Multiplies the update. Its square root multiplies the local path, which must damp the longer moves."""

    def correct_step(self, step: Floats, row_count: int) -> None:
        """Record `step` of the dense parameters, from `row_count` records, and replace it with the part to apply."""
        self._step_count += 1
        self._row_count += row_count
        self._step_weight += 1
        self._step_sum += step
        factor = PATH_STEP_COUNT / max(PATH_STEP_COUNT, self._previous_step_count, self._step_count)
        self._mean_step += (step - self._mean_step) * np.float32(factor / MEAN_STEP_HORIZON)
        step -= self._mean_step * np.float32(self._correction_share)
        step *= np.float32(factor * math.sqrt(self.length_factor))
        self._applied_sum += step

    def discount_steps(self) -> None:
        """The recorded steps were computed on a version that a newer one has replaced."""
        self._step_sum *= np.float32(SUPERSEDED_STEP_WEIGHT)
        self._row_sums.values *= np.float32(SUPERSEDED_STEP_WEIGHT)
        self._step_weight *= SUPERSEDED_STEP_WEIGHT

    def add_row_steps(self, rows: NDArray[np.intp], gradients: Floats, rates: Floats) -> None:
        """Record the step of the distinct embedding `rows`. They change only in `finish_update`."""
        self._row_sums.add_rows(rows, gradients, rates)

    def release_rows(self, rows: NDArray[np.intp]) -> None:
        """The update omits all other rows. They count in its norm, or the rule would grant attackers larger entries."""
        self._is_row_released[rows] = True

    def finish_update(self) -> None:
        """Replace the applied steps in the model with the update, and begin the next one."""
        if not self._step_count:
            return
        model, precision = self._model, math.sqrt(min(1, self._row_count / FULL_ROW_COUNT))
        for bias, weight in model.split_layers(self._step_sum):
            input_width, width = weight.shape
            norm = precision * RELATIVE_NORM * (math.sqrt(2 * width) if width > 1 else INITIAL_OUTPUT_NORM)
            _scale_sum(weight, norm, MAX_LAYER_SCALE / self._step_weight)
            _scale_sum(bias, norm / math.sqrt(input_width), MAX_LAYER_SCALE / self._step_weight)
        model.dense += self._applied_sum - np.float32(self.length_factor) * self._step_sum
        rows, row_sums = self._row_sums.pop_rows()
        is_released = self._is_row_released[rows]
        _scale_sum(row_sums, precision * EMBEDDING_NORM, MAX_EMBEDDING_SCALE / self._step_weight)
        rates = np.full(np.count_nonzero(is_released), self.length_factor, np.float32)
        _native.subtract_rows(model.embedding, rows[is_released], row_sums[is_released], rates, model.max_row_norm)
        model.is_row_written[rows[is_released]] = True
        self._previous_step_count = self._step_count
        self._reset_update()

    def discard_steps(self) -> None:
        """Begin the update again, independent of all earlier steps."""
        self._mean_step.fill(0)
        self._row_sums.pop_rows()
        self._reset_update()

    def _reset_update(self) -> None:
        for array in (self._step_sum, self._applied_sum, self._is_row_released):
            array.fill(0)
        self._step_count = self._row_count = 0
        self._step_weight = 0.0


def _scale_sum(step_sum: Floats, norm: float, max_factor: float) -> None:
    step_sum *= np.float32(norm / max(float(np.linalg.norm(step_sum)), norm / max_factor))
