"""Local training: class-balanced batches, SGD or Adam, and updates of only the embedding rows that a batch reads."""

import math
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.configuration import Section
from volary.fraud.dataset import Dataset
from volary.fraud.model import Floats, FraudModel
from volary.protocol.errors import InputError

DEFAULT_STEP_COUNT = 32
DEFAULT_LEARNING_RATES = {"sgd": 0.8, "adam": 0.002}
FRAUD_FRACTION = 0.25
"""Share of fraud in every batch, whatever the local fraud rate."""

_MAX_GRADIENT_NORM = 2.0
_EMBEDDING_RATE_FACTORS = {"sgd": 4.0, "adam": 2.0}
_ADAM_DECAYS = (0.9, 0.99)
_ADAM_EPSILON = 1e-6
_EMBEDDING_ADAM_EPSILON = 1e-3
_PREFETCHED_ROW_COUNT = 2048


class OptimizerConfig(Section, frozen=True, kw_only=True):
    name: Literal["sgd", "adam"] = "sgd"
    learning_rate: Annotated[float, msgspec.Meta(gt=0, le=100)] | None = None
    """None selects DEFAULT_LEARNING_RATES[name]."""
    batch_size: Annotated[int, msgspec.Meta(ge=4, le=65_536)] = 128


class LocalOptimizer:
    """Trains `model` in place on `dataset`. Several optimizers may share one model."""

    def __init__(
        self, model: FraudModel, dataset: Dataset, rng: np.random.Generator, config: OptimizerConfig | None = None
    ) -> None:
        self.model = model
        self.config = config or OptimizerConfig()
        self.learning_rate = self.config.learning_rate or DEFAULT_LEARNING_RATES[self.config.name]
        self.step_count = 0
        self._rng = rng
        is_adam = self.config.name == "adam"
        self._moments = np.zeros((2, model.dense.size * is_adam), np.float32)
        self._row_moments = np.zeros(len(model.embedding) * is_adam, np.float32)
        self.set_dataset(dataset)

    def set_dataset(self, dataset: Dataset) -> None:
        """Train on `dataset` from the next step on. An absent class contributes no rows to a batch."""
        if not len(dataset):
            raise InputError("the training data has no rows")
        self.dataset = dataset
        fraud_count = round(self.config.batch_size * FRAUD_FRACTION)
        self._prior_log_odds = math.log(fraud_count / (self.config.batch_size - fraud_count))
        strata = (dataset.labels, fraud_count), (~dataset.labels, self.config.batch_size - fraud_count)
        self._strata = [(np.flatnonzero(mask).astype(np.uint32), count) for mask, count in strata if mask.any()]

    def compute_update(self, base: Floats, step_count: int = DEFAULT_STEP_COUNT) -> Floats:
        """Overwrite the model with `base`, train it, and return the difference."""
        self.model.flat[:] = base
        self.run_steps(step_count)
        return self.model.flat - base

    def run_steps(self, step_count: int) -> None:
        """Run `step_count` steps. A step whose gradient is not finite changes nothing."""
        gradient = np.empty_like(self.model.dense)
        gradient_layers = self.model.split_layers(gradient)
        prefetch_count = max(1, _PREFETCHED_ROW_COUNT // self.config.batch_size)
        for start in range(0, step_count, prefetch_count):
            batch_count = min(prefetch_count, step_count - start)
            draws = [rows[self._rng.integers(len(rows), size=(batch_count, count))] for rows, count in self._strata]
            sample = self.dataset.select_rows(np.hstack(draws).ravel())
            features, embedding_rows = self.model.encode_inputs(sample)
            batch_size = len(sample) // batch_count
            with np.errstate(over="ignore", invalid="ignore"):
                for offset in range(0, len(sample), batch_size):
                    batch = slice(offset, offset + batch_size)
                    input_gradient = self.compute_gradients(
                        features[batch], embedding_rows[batch], sample.labels[batch], gradient_layers
                    )
                    self._apply_gradients(gradient, embedding_rows[batch], input_gradient)

    def compute_gradients(
        self,
        features: Floats,
        embedding_rows: NDArray[np.intp],
        labels: NDArray[np.bool_],
        gradient_layers: list[tuple[Floats, Floats]],
    ) -> Floats:
        """Fill `gradient_layers` with the gradient of the mean logistic loss; return that of the embedded inputs.

        The loss adds the batch's prior log odds to the output, so the output itself carries no class prior.
        """
        *inputs, outputs = self.model.compute_activations(features, embedding_rows)
        probabilities = 0.5 + 0.5 * np.tanh(0.5 * (outputs + self._prior_log_odds))
        errors: Floats = np.subtract(probabilities, labels[:, None], dtype=np.float32)
        errors /= self.config.batch_size
        for index in reversed(range(len(inputs))):
            bias_gradient, weight_gradient = gradient_layers[index]
            errors.sum(axis=0, out=bias_gradient)
            np.matmul(inputs[index].T, errors, out=weight_gradient)
            if index:
                errors = np.dot(errors, self.model.layers[index][1].T)
                errors *= inputs[index] > 0
        input_gradient: Floats = errors @ self.model.layers[0][1][features.shape[1] :].T
        return input_gradient

    def _apply_gradients(self, gradient: Floats, embedding_rows: NDArray[np.intp], input_gradient: Floats) -> None:
        norm = math.sqrt(float(gradient @ gradient) + float(np.vdot(input_gradient, input_gradient)))
        if not math.isfinite(norm):
            return
        self.step_count += 1
        clip_factor = _MAX_GRADIENT_NORM / max(norm, _MAX_GRADIENT_NORM)
        if self.config.name == "adam":
            self._precondition_gradient(gradient, clip_factor)
        else:
            gradient *= clip_factor * self.learning_rate
        self.model.dense -= gradient
        if embedding_rows.size:
            self._update_embedding(embedding_rows.ravel(), input_gradient * clip_factor)

    def _precondition_gradient(self, gradient: Floats, clip_factor: float) -> None:
        """Replace `gradient` with Adam's step."""
        gradient *= clip_factor
        first_rate, second_rate = ((1 - decay) / (1 - decay**self.step_count) for decay in _ADAM_DECAYS)
        first_moment, second_moment = self._moments
        first_moment += first_rate * (gradient - first_moment)
        second_moment += second_rate * (gradient * gradient + _ADAM_EPSILON**2 - second_moment)
        np.divide(first_moment, np.sqrt(second_moment), out=gradient)
        gradient *= self.learning_rate

    def _update_embedding(self, embedding_rows: NDArray[np.intp], input_gradient: Floats) -> None:
        """A row read n times gets its summed gradient over sqrt(n): frequent rows stay stable and rare ones move."""
        width = self.model.embedding.shape[1]
        rows, inverse, counts = np.unique(embedding_rows, return_inverse=True, return_counts=True)
        steps = np.zeros((len(rows), width), np.float32)
        np.add.at(steps.ravel(), (inverse[:, None] * width + np.arange(width)).ravel(), input_gradient.ravel())
        if self.config.name == "adam":
            moments = self._row_moments[rows]
            moments += (1 - _ADAM_DECAYS[1]) * (np.square(steps).mean(axis=1) - moments)
            self._row_moments[rows] = moments
            divisors = np.sqrt(moments) + _EMBEDDING_ADAM_EPSILON
        else:
            divisors = np.sqrt(counts, dtype=np.float32)
        steps *= (self.learning_rate * _EMBEDDING_RATE_FACTORS[self.config.name] / divisors)[:, None]
        self.model.embedding[rows] = self.model.embedding.take(rows, axis=0) - steps
