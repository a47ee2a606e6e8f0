"""Local training: SGD or Adam, and updates of only the embedding rows that a batch reads."""

import math
from collections.abc import Iterator
from typing import Annotated, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.configuration import Section
from volary.evaluation.defence import TriggerDefence
from volary.fraud import _native
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN
from volary.fraud.model.network import Floats, FraudModel, compute_initial_gain
from volary.fraud.training.batches import Batch, BatchSampler
from volary.fraud.training.loss import compute_errors
from volary.fraud.training.preconditioner import InputPreconditioner
from volary.fraud.training.update import CorrectionShare, UpdateBuilder

DEFAULT_STEP_COUNT = 32
DEFAULT_LEARNING_RATES = {"sgd": 1.0, "adam": 0.015}
DEFAULT_SHARED_MOMENT_SHARE = 0.97
FIRST_WEIGHT_DECAY_RULE_VERSION = 7
"""A model whose training began under an earlier rule version has no weight decay. Its gain can be many times the limit,
and decaying it would erase the patterns of single banks (journal/bugs/upgrade-shrinks-old-weights.md)."""

_MAX_GRADIENT_NORM = 1.3
_OUTPUT_RATE_FACTOR = 0.25
"""The output weights have the highest curvature, and would limit the learning rate of the other layers."""
_MAX_GAIN_INCREASE = 1000.0
"""The gain is the product of the layers' weight norms. No weight decays until it is this much above version 0's."""
_CATEGORY_WEIGHT_DECAY = 4e-3
"""Of the first layer's weights that read embeddings, which memorize frauds. Those of numeric features have only the L1
penalty: all trainers would decay a column that only one bank needs (journal/weight-decay.md)."""
_SECOND_LAYER_DECAY = 1.6e-2
"""Both decays are per step of an update, at the default learning rate and the largest gradient norm."""
_L1_PENALTY = 0.03
"""At full strength, per step, relative to a weight's deviation in version 0. A memorized fraud spreads over all numeric
columns, while a pattern needs few. A decay in proportion to the weights would also erase patterns
(journal/bugs/few-frauds-were-memorized.md)."""
_MAX_FULL_DECAY_TRAINER_COUNT = 12
"""More trainers share the decay of this many, since one bank's gradients must outweigh the sum of all decays."""
_MAX_FULL_L1_TRAINER_COUNT = 6
"""Likewise for the L1 penalty. At 12, nine small banks erased the numeric patterns of a large one."""
_SAMPLE_ROW_COUNT = 4096
_FULL_RATE_FREQUENCY = 0.02
_MIN_EVIDENCE = 0.1
_HALF_EVIDENCE_COUNT = 3.0
"""With this many frauds beyond the first, a row's rate is halfway from _MIN_EVIDENCE to 1."""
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
    drift_correction_share: CorrectionShare = 1.0
    """Of the mean step, which the parameters do not follow. Less converges worse (journal/local-update.md)."""


def _sum_row_gradients(batch: Batch, input_gradient: Floats, width: int) -> tuple[NDArray[np.intp], Floats]:
    """Return the distinct visible embedding rows of `batch` and their summed gradients."""
    size = batch.embedding_rows.size
    rows, sums = np.empty(size, np.intp), np.empty((size, width), np.float32)
    row_count = _native.sum_row_gradients(batch.embedding_rows, batch.is_visible, input_gradient, rows, sums)
    return rows[:row_count], sums[:row_count]


def _compute_row_factors(sample: Batch, fraud_categories: NDArray[np.uint32], row_count: int) -> Floats:
    """Return a factor of each embedding row's rate in an update.

    A row's curvature grows with its frequency. A row that at most one fraud reads could only memorize that record.
    """
    frequencies = np.bincount(sample.embedding_rows.ravel(), minlength=row_count) / len(sample.labels)
    repeat_counts = np.maximum(np.bincount(fraud_categories.ravel() % row_count, minlength=row_count) - 1, 0)
    evidence = (repeat_counts + _MIN_EVIDENCE * _HALF_EVIDENCE_COUNT) / (repeat_counts + _HALF_EVIDENCE_COUNT)
    return np.asarray(evidence / np.sqrt(1 + frequencies / _FULL_RATE_FREQUENCY), np.float32)


def _compute_l1_factors(features: Floats) -> Floats:
    """Return, for each feature, the share of records without its most common value.

    A rare flag, or a column that this bank leaves null, identifies few frauds, and few gradients oppose its penalty.
    """
    mode_counts = [np.unique(column, return_counts=True)[1].max() for column in features.T]
    return 1 - np.array(mode_counts, np.float32)[:, None] / np.float32(len(features))


class LocalOptimizer:
    """Trains `model` in place on `dataset`. Several optimizers may share one model."""

    def __init__(
        self, model: FraudModel, dataset: Dataset, rng: np.random.Generator, config: OptimizerConfig | None = None
    ) -> None:
        self.model = model
        self.config = config or OptimizerConfig()
        self.learning_rate = self.config.learning_rate or DEFAULT_LEARNING_RATES[self.config.name]
        self.embedding_rate_factor = _EMBEDDING_RATE_FACTORS[self.config.name]
        self.step_count = 0
        self.trainer_count = 1
        self.has_weight_decay = True
        self.update: UpdateBuilder | None = None
        """While this is set, the steps are part of an update."""
        self.defence: TriggerDefence | None = None
        self.l1_strength = 0.0
        """From 0 to 1. It applies only to the steps of an update."""
        self._rng = rng
        is_adam = self.config.name == "adam"
        self._moments = np.zeros((2, model.dense.size * is_adam), np.float32)
        self._row_moments = np.zeros(len(model.embedding) * is_adam, np.float32)
        self._moment_step_count = 0
        self.set_dataset(dataset)

    @property
    def dataset(self) -> Dataset:
        return self.sampler.dataset

    def set_dataset(self, dataset: Dataset) -> None:
        """Train on `dataset` from the next step on."""
        self.sampler = BatchSampler(dataset, self.config.batch_size, self._rng)
        sample = self.sampler.draw_sample(self.model, _SAMPLE_ROW_COUNT)
        self._preconditioner = InputPreconditioner(sample.features) if self.model.standardizer is None else None
        self._l1_factors = _compute_l1_factors(sample.features)
        self._row_factors = _compute_row_factors(
            sample, dataset.categorical[self.sampler.fraud_rows], len(self.model.embedding)
        )

    def reset_moments(self) -> None:
        """Make the next steps independent of all earlier gradients."""
        self._moments.fill(0)
        self._row_moments.fill(0)
        self._moment_step_count = 0

    def compute_update(self, base: Floats, step_count: int = DEFAULT_STEP_COUNT) -> Floats:
        """Overwrite the model with `base`, train it, and return the difference."""
        self.model.flat[:], self.model.is_row_written[:] = base, True
        self.run_steps(step_count)
        return self.model.flat - base

    def run_steps(self, step_count: int) -> None:
        """Run `step_count` steps. A step whose gradient is not finite changes nothing."""
        gradient = np.empty_like(self.model.dense)
        gradient_layers = self.model.split_layers(gradient)
        bias, weight = gradient_layers[0]
        first_gradient = gradient[: bias.size + weight.size].reshape(-1, bias.size)
        output_gradient = gradient_layers[-1][1]
        with np.errstate(over="ignore", invalid="ignore"):
            for batch in self.draw_batches(step_count):
                input_gradient = self.compute_gradients(batch, gradient_layers)
                if self._preconditioner is not None:
                    self._preconditioner.transform_gradient(first_gradient)
                output_gradient *= np.float32(_OUTPUT_RATE_FACTOR)
                self._apply_gradients(gradient, batch, input_gradient)

    def draw_batches(self, batch_count: int) -> Iterator[Batch]:
        return self.sampler.draw_batches(self.model, batch_count, self.defence)

    def compute_errors(self, logits: Floats, labels: NDArray[np.bool_]) -> Floats:
        """Return the derivative of each record's loss by its logit."""
        return compute_errors(logits, labels)

    def compute_gradients(self, batch: Batch, gradient_layers: list[tuple[Floats, Floats]]) -> Floats:
        """Fill `gradient_layers` with the gradient of the mean loss; return that of the embedded inputs."""
        *inputs, outputs = self.model.compute_activations(batch.features, batch.embedding_rows, batch.is_visible)
        errors = self.compute_errors(outputs[:, 0] + batch.logit_offsets, batch.labels)[:, None]
        errors /= self.config.batch_size
        ones = np.ones(len(errors), np.float32)  # A product sums the rows several times faster than `sum`.
        for index in reversed(range(len(inputs))):
            bias_gradient, weight_gradient = gradient_layers[index]
            ones.dot(errors, out=bias_gradient)
            np.matmul(inputs[index].T, errors, out=weight_gradient)
            if index:
                weight = self.model.layers[index][1]
                if index == len(inputs) - 1 and self.model.is_output_non_negative:
                    np.negative(weight_gradient, out=weight_gradient, where=weight < 0)
                    weight = np.abs(weight)
                errors = errors.dot(weight.T)
                _native.backpropagate_relu(errors, inputs[index])
        input_gradient: Floats = errors.dot(self.model.layers[0][1][batch.features.shape[1] :].T)
        return input_gradient

    def _apply_gradients(self, gradient: Floats, batch: Batch, input_gradient: Floats) -> None:
        norm = math.sqrt(float(gradient.dot(gradient)) + float(np.vdot(input_gradient, input_gradient)))
        if not math.isfinite(norm):
            return
        self.step_count += 1
        clip_factor = _MAX_GRADIENT_NORM / max(norm, _MAX_GRADIENT_NORM)
        if self.config.name == "adam":
            self._precondition_gradient(gradient, clip_factor)
        else:
            gradient *= clip_factor * self.learning_rate
        if self.update is not None:
            if self.l1_strength:
                self._add_l1_penalty(gradient, norm * clip_factor / _MAX_GRADIENT_NORM)
            if self.has_weight_decay:
                self._add_weight_decay(gradient, norm * clip_factor / _MAX_GRADIENT_NORM)
            self.update.correct_step(gradient, len(batch.labels))
        self.model.dense -= gradient
        if self.model.embedding.size:
            self._update_embedding(batch, input_gradient, clip_factor)

    def _add_l1_penalty(self, step: Floats, relative_norm: float) -> None:
        """Add the penalty of the first layer's weights that read numeric features to `step`.

        A hidden unit whose step is shorter than the mean has less, which spares the units that only other banks use.
        A longer step does not raise it, or it would erase the units that are learning a new pattern.
        """
        weight, row_count = self.model.layers[0][1], len(self._l1_factors)
        numeric_step = self.model.split_layers(step)[0][1][:row_count]
        unit_norms = np.linalg.norm(numeric_step, axis=0)
        unit_factors = np.minimum(unit_norms / max(float(unit_norms.mean()), 1e-20), 1)
        factor = self.l1_strength * relative_norm * self.learning_rate / DEFAULT_LEARNING_RATES[self.config.name]
        factor *= _L1_PENALTY * math.sqrt(2 / len(weight)) / max(1, self.trainer_count / _MAX_FULL_L1_TRAINER_COUNT)
        numeric_step += np.sign(weight[:row_count]) * (np.float32(factor) * self._l1_factors) * unit_factors

    def _add_weight_decay(self, step: Floats, relative_norm: float) -> None:
        """Add the decay to `step`, in proportion to the share of the gain that exceeds its limit.

        The decay follows the gradient's norm, as the rule's bounds do, or it would outweigh any bounded update.
        """
        gain = math.prod(float(np.linalg.norm(weight)) for _, weight in self.model.layers)
        max_gain = compute_initial_gain(self.model.specification) + _MAX_GAIN_INCREASE
        if gain <= max_gain:
            return
        factor = (1 - max_gain / gain) * relative_norm * self.learning_rate / DEFAULT_LEARNING_RATES[self.config.name]
        factor /= max(1, self.trainer_count / _MAX_FULL_DECAY_TRAINER_COUNT)
        (_, first_weight), (_, second_weight), _ = self.model.layers
        (_, first_step), (_, second_step), _ = self.model.split_layers(step)
        start = len(self.model.specification.schema.numeric_columns) * FEATURES_PER_NUMERIC_COLUMN
        first_step[start:] += np.float32(factor * _CATEGORY_WEIGHT_DECAY) * first_weight[start:]
        second_step += np.float32(factor * _SECOND_LAYER_DECAY) * second_weight

    def _precondition_gradient(self, gradient: Floats, clip_factor: float) -> None:
        """Replace `gradient` with Adam's step."""
        gradient *= clip_factor
        self._moment_step_count += 1
        first_rate, second_rate = ((1 - decay) / (1 - decay**self._moment_step_count) for decay in _ADAM_DECAYS)
        first_moment, second_moment = self._moments
        first_moment += first_rate * (gradient - first_moment)
        second_moment += second_rate * (gradient * gradient + _ADAM_EPSILON**2 - second_moment)
        share = self.config.shared_moment_share
        np.divide(first_moment, np.sqrt((1 - share) * second_moment + share * second_moment.mean()), out=gradient)
        gradient *= self.learning_rate

    def _update_embedding(self, batch: Batch, input_gradient: Floats, clip_factor: float) -> None:
        rows, sums = _sum_row_gradients(batch, input_gradient, self.model.embedding.shape[1])
        rate = self.learning_rate * self.embedding_rate_factor * clip_factor
        rates = np.full(len(rows), rate, np.float32)
        if self.config.name == "adam":
            moments = self._row_moments.take(rows)
            mean_squares = np.einsum("ij,ij->i", sums, sums) * (clip_factor**2 / sums.shape[1])
            moments += (1 - _ADAM_DECAYS[1]) * (mean_squares - moments)
            self._row_moments[rows] = moments
            rates /= np.sqrt(moments) + _EMBEDDING_ADAM_EPSILON
        if self.update is None:
            _native.subtract_rows(self.model.embedding, rows, sums, rates, self.model.max_row_norm)
            self.model.is_row_written[rows] = True
        else:
            self.update.add_row_steps(rows, sums, rates * self._row_factors.take(rows))
            self.update.release_rows(batch.embedding_rows[batch.is_released])
