"""One private step of the reference model (journal/differential-privacy.md).

Invariant: a record adds a vector of norm at most 1 to the gradient sum, and that vector depends only on the record,
the model and constants. Everything after the noise reads no record.
"""

import math
from typing import Annotated

import msgspec
import numpy as np

from volary.configuration import Section
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import INITIAL_OUTPUT_NORM, Floats, FraudModel
from volary.fraud.training.batches import FRAUD_MARGIN, LEGITIMATE_MARGIN, REFERENCE_FRAUD_ODDS
from volary.fraud.training.loss import compute_errors

DEFAULT_LEGITIMATE_RATE = 0.015
EMBEDDING_WEIGHT = 1.5
"""The embeddings get this much more of a record's norm than their gradient has."""
RELATIVE_NORM = 0.2
"""Of a layer's step, relative to the layer's weights in version 0."""
EMBEDDING_NORM = 2.0

_CHUNK_ROW_COUNT = 1024
_MAX_NORM = 0.999
"""Leaves room for rounding errors."""


class PrivateSampling(Section, frozen=True, kw_only=True):
    """The rates must not be computed from the trainer's records."""

    legitimate_rate: Annotated[float, msgspec.Meta(gt=0, le=1)] = DEFAULT_LEGITIMATE_RATE
    """The share of the legitimate records that trains: about three times the consortium's fraud rate."""
    step_rate: Annotated[float, msgspec.Meta(ge=0.001, le=1)] = 1.0
    """The share of those and of the frauds in one step. Lower it if a step takes over 20 s; the noise falls with it."""


def sum_clipped_gradients(model: FraudModel, dataset: Dataset, legitimate_rate: float) -> Floats:
    """Return a vector like `model.flat`. `dataset` has every fraud, and legitimate records at `legitimate_rate`."""
    total = FraudModel(model.specification, np.zeros_like(model.flat))
    offset = math.log(REFERENCE_FRAUD_ODDS / legitimate_rate)
    with np.errstate(all="ignore"):
        for start in range(0, len(dataset), _CHUNK_ROW_COUNT):
            _add_gradients(total, model, dataset.select_rows(slice(start, start + _CHUNK_ROW_COUNT)), offset)
    return total.flat


def _sum_squares(matrix: Floats) -> Floats:
    squares: Floats = np.einsum("...i,...i->...", matrix, matrix)
    return squares


def _add_gradients(total: FraudModel, model: FraudModel, records: Dataset, logit_offset: float) -> None:
    """A record's gradient of a layer is an outer product, whose norm is the product of two vectors' norms."""
    features, rows = model.encode_inputs(records)
    *inputs, outputs = model.compute_activations(features, rows)
    output_signs = np.sign(model.layers[-1][1]) if model.is_output_non_negative else np.float32(1)
    weights = [*(weight for _, weight in model.layers[:-1]), model.layers[-1][1] * output_signs]
    derivatives = [np.ones_like(outputs)]
    for weight, values in zip(weights[:0:-1], inputs[:0:-1], strict=True):
        derivatives.insert(0, derivatives[0].dot(weight.T) * (values > 0))
    row_derivatives = derivatives[0].dot(EMBEDDING_WEIGHT * weights[0][features.shape[1] :].T)
    row_derivatives = row_derivatives.reshape(*rows.shape, model.embedding.shape[1])
    # Columns whose categories share a row add up there.
    squares = (_sum_squares(row_derivatives) * (rows[:, :, None] == rows[:, None]).sum(axis=2)).sum(axis=1)
    for values, derivative in zip(inputs, derivatives, strict=True):
        squares += (1 + _sum_squares(values)) * _sum_squares(derivative)
    logits = outputs[:, 0] + np.float32(logit_offset) + np.where(records.labels, -FRAUD_MARGIN, LEGITIMATE_MARGIN)
    errors = compute_errors(logits, records.labels).clip(-_MAX_NORM, _MAX_NORM)
    factors = (errors / np.sqrt(squares)).astype(np.float32)
    # A model that overflows on one record must not turn the whole sum into NaN, which noise would not hide.
    if not (is_finite := np.isfinite(squares) & np.isfinite(factors)).all():
        for array in (factors, row_derivatives, *inputs, *derivatives):
            array[~is_finite] = 0
    for index, (bias_sum, weight_sum) in enumerate(total.layers):
        bias_sum += factors.dot(derivatives[index])
        gradient = inputs[index].T.dot(derivatives[index] * factors[:, None])
        weight_sum += gradient * output_signs if index == len(inputs) - 1 else gradient
    indices = rows[:, :, None] * model.embedding.shape[1] + np.arange(model.embedding.shape[1])
    np.add.at(total.flat, indices.ravel(), (row_derivatives * factors[:, None, None]).ravel())


def apply_noisy_sum(model: FraudModel, noisy_sum: Floats, step_factor: float) -> None:
    """Move `model` against `noisy_sum`, which is overwritten."""
    step = FraudModel(model.specification, noisy_sum)
    norms = [(step.embedding, EMBEDDING_NORM)]
    for bias, weight in step.layers:
        input_width, width = weight.shape
        norm = RELATIVE_NORM * (math.sqrt(2 * width) if width > 1 else INITIAL_OUTPUT_NORM)
        norms += [(weight, norm), (bias, norm / math.sqrt(input_width))]
    for tensor, norm in norms:
        tensor *= np.float32(step_factor * norm / (float(np.linalg.norm(tensor)) or 1))
    model.flat -= noisy_sum
