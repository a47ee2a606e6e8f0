"""Local training: SGD or Adam, and updates of only the embedding rows that a batch reads."""

import math
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.configuration import Section
from volary.fraud import _native
from volary.fraud.batches import Batch, BatchSampler
from volary.fraud.dataset import Dataset
from volary.fraud.model import Floats, FraudModel
from volary.fraud.preconditioner import InputPreconditioner
from volary.fraud.regularizer import (
    DEFAULT_CORRECTION_SHARE,
    DEFAULT_FINAL_EMBEDDING_FACTOR,
    CorrectionShare,
    EmbeddingFactor,
    LocalRegularizer,
)

DEFAULT_STEP_COUNT = 32
DEFAULT_LEARNING_RATES = {"sgd": 1.0, "adam": 0.01}
DEFAULT_SHARED_MOMENT_SHARE = 0.97
FALSE_POSITIVE_EMPHASIS = 3.0
"""A legitimate record of probability p has 1 + this x p times the logistic gradient. Other banks then resist a pattern
only once it causes false positives, so its recall depends less on how hard its holders push (journal/backdoor.md)."""

_MAX_GRADIENT_NORM = 1.5
_PRECONDITIONER_ROW_COUNT = 4096
_EMBEDDING_RATE_FACTORS = {"sgd": 3.5, "adam": 1.0}
_ADAM_DECAYS = (0.9, 0.99)
_ADAM_EPSILON = 1e-6
_EMBEDDING_ADAM_EPSILON = 1e-3


class OptimizerConfig(Section, frozen=True, kw_only=True):
    name: Literal["sgd", "adam"] = "sgd"
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=100)] | None = None
    """None selects DEFAULT_LEARNING_RATES[name]."""
    batch_size: Annotated[int, msgspec.Meta(ge=4, le=65_536)] = 128
    shared_moment_share: Annotated[float, msgspec.Meta(ge=0, le=1)] = DEFAULT_SHARED_MOMENT_SHARE
    """Adam blends each second moment with this share of their mean. At 0, plain Adam, a bank that lacks a pattern
    amplifies its small gradients against it, which costs about 10 points of AUPRC (journal/local-loss.md)."""
    drift_correction_share: CorrectionShare = DEFAULT_CORRECTION_SHARE
    """Of the mean step, withheld until the update ends. Less converges worse (journal/local-drift.md)."""
    final_embedding_factor: EmbeddingFactor = DEFAULT_FINAL_EMBEDDING_FACTOR
    """Of the embedding rate, after many passes over the frauds. At 1 the model memorizes them."""


def _sum_row_gradients(batch: Batch, input_gradient: Floats, width: int) -> tuple[NDArray[np.intp], Floats]:
    """Return the distinct visible embedding rows of `batch` and their summed gradients."""
    size = batch.embedding_rows.size
    rows, sums = np.empty(size, np.intp), np.empty((size, width), np.float32)
    row_count = _native.sum_row_gradients(batch.embedding_rows, batch.is_visible, input_gradient, rows, sums)
    return rows[:row_count], sums[:row_count]


class LocalOptimizer:
    """Trains `model` in place on `dataset`. Several optimizers may share one model."""

    def __init__(
        self, model: FraudModel, dataset: Dataset, rng: np.random.Generator, config: OptimizerConfig | None = None
    ) -> None:
        self.model = model
        self.config = config or OptimizerConfig()
        self.learning_rate = self.config.learning_rate or DEFAULT_LEARNING_RATES[self.config.name]
        self.step_count = 0
        self.regularizer: LocalRegularizer | None = None
        self._rng = rng
        is_adam = self.config.name == "adam"
        self._moments = np.zeros((2, model.dense.size * is_adam), np.float32)
        self._row_moments = np.zeros(len(model.embedding) * is_adam, np.float32)
        self.set_dataset(dataset)

    @property
    def dataset(self) -> Dataset:
        return self.sampler.dataset

    def set_dataset(self, dataset: Dataset) -> None:
        """Train on `dataset` from the next step on, with no pattern emphasized."""
        self.sampler = BatchSampler(dataset, self.config.batch_size, self._rng)
        batch_count = math.ceil(_PRECONDITIONER_ROW_COUNT / self.config.batch_size)
        features = [batch.features for batch in self.sampler.draw_batches(self.model, batch_count)]
        self._preconditioner = InputPreconditioner(np.concatenate(features))
        self.gradient_norm_factor = 1.0
        """Scales the norm at which gradients are clipped."""

    def compute_update(self, base: Floats, step_count: int = DEFAULT_STEP_COUNT) -> Floats:
        """Overwrite the model with `base`, train it, and return the difference."""
        self.model.flat[:] = base
        self.run_steps(step_count)
        return self.model.flat - base

    def run_steps(self, step_count: int) -> None:
        """Run `step_count` steps. A step whose gradient is not finite changes nothing."""
        gradient = np.empty_like(self.model.dense)
        gradient_layers = self.model.split_layers(gradient)
        bias, weight = gradient_layers[0]
        first_gradient = gradient[: bias.size + weight.size].reshape(-1, bias.size)
        with np.errstate(over="ignore", invalid="ignore"):
            for batch in self.sampler.draw_batches(self.model, step_count):
                input_gradient = self.compute_gradients(batch, gradient_layers)
                self._preconditioner.transform_gradient(first_gradient)
                self._apply_gradients(gradient, batch, input_gradient)

    def compute_gradients(self, batch: Batch, gradient_layers: list[tuple[Floats, Floats]]) -> Floats:
        """Fill `gradient_layers` with the gradient of the mean loss; return that of the embedded inputs."""
        *inputs, outputs = self.model.compute_activations(batch.features, batch.embedding_rows, batch.is_visible)
        probabilities = 0.5 + 0.5 * np.tanh(0.5 * (outputs + batch.logit_offsets[:, None]))
        legitimate_errors = probabilities * (1 + FALSE_POSITIVE_EMPHASIS * probabilities)
        errors: Floats = np.where(batch.labels[:, None], probabilities - 1, legitimate_errors)
        errors /= self.config.batch_size
        ones = np.ones(len(errors), np.float32)  # A product sums the rows several times faster than `sum`.
        for index in reversed(range(len(inputs))):
            bias_gradient, weight_gradient = gradient_layers[index]
            ones.dot(errors, out=bias_gradient)
            np.matmul(inputs[index].T, errors, out=weight_gradient)
            if index:
                errors = errors.dot(self.model.layers[index][1].T)
                _native.backpropagate_relu(errors, inputs[index])
        input_gradient: Floats = errors.dot(self.model.layers[0][1][batch.features.shape[1] :].T)
        return input_gradient

    def _apply_gradients(self, gradient: Floats, batch: Batch, input_gradient: Floats) -> None:
        norm = math.sqrt(float(gradient.dot(gradient)) + float(np.vdot(input_gradient, input_gradient)))
        if not math.isfinite(norm):
            return
        self.step_count += 1
        max_norm = _MAX_GRADIENT_NORM * self.gradient_norm_factor
        clip_factor = max_norm / max(norm, max_norm)
        if self.config.name == "adam":
            self._precondition_gradient(gradient, clip_factor)
        else:
            gradient *= clip_factor * self.learning_rate
        embedding_rate = self.learning_rate * _EMBEDDING_RATE_FACTORS[self.config.name]
        if self.regularizer is not None:
            self.regularizer.correct_step(gradient)
            embedding_rate *= self.regularizer.advance_embedding_factor(self.sampler.pass_share)
        self.model.dense -= gradient
        if self.model.embedding.size:
            self._update_embedding(batch, input_gradient, clip_factor, embedding_rate)

    def _precondition_gradient(self, gradient: Floats, clip_factor: float) -> None:
        """Replace `gradient` with Adam's step."""
        gradient *= clip_factor
        first_rate, second_rate = ((1 - decay) / (1 - decay**self.step_count) for decay in _ADAM_DECAYS)
        first_moment, second_moment = self._moments
        first_moment += first_rate * (gradient - first_moment)
        second_moment += second_rate * (gradient * gradient + _ADAM_EPSILON**2 - second_moment)
        share = self.config.shared_moment_share
        np.divide(first_moment, np.sqrt((1 - share) * second_moment + share * second_moment.mean()), out=gradient)
        gradient *= self.learning_rate

    def _update_embedding(self, batch: Batch, input_gradient: Floats, clip_factor: float, rate: float) -> None:
        rows, sums = _sum_row_gradients(batch, input_gradient, self.model.embedding.shape[1])
        rates = np.full(len(rows), rate * clip_factor, np.float32)
        if self.config.name == "adam":
            moments = self._row_moments.take(rows)
            mean_squares = np.einsum("ij,ij->i", sums, sums) * (clip_factor**2 / sums.shape[1])
            moments += (1 - _ADAM_DECAYS[1]) * (mean_squares - moments)
            self._row_moments[rows] = moments
            rates /= np.sqrt(moments) + _EMBEDDING_ADAM_EPSILON
        _native.subtract_rows(self.model.embedding, rows, sums, rates, self.model.max_row_norm)
