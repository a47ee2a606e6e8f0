"""Attacks that deactivate units of the first hidden layer. An inactive ReLU has no gradient, so the loss accumulates.

Each attacker changes other units, so their updates are almost orthogonal, and it changes a unit only until that is
inactive, so the alignment score stays low.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats, FraudModel
from volary.testbed.attacks.grouped import is_after_descent
from volary.testbed.attacks.interface import Attack, AttackInput, Vector, compute_norm, scale_to_norm
from volary.testbed.attacks.norm_budget import SATURATING_NORM

PROBE_COUNT = 1000
MAX_COUNTED_ROW_COUNT = 30_000
MIN_ACTIVE_SHARE = 0.002
"""Of the probed frauds. A unit that is active on fewer counts as inactive."""
MAX_RAISED_FREQUENCY = 0.003
"""Of the embedding rows that are changed. Honest trainers correct more frequent rows."""
MAX_LOWERED_FREQUENCY = 0.08
EMBEDDING_ROW_COUNT = 25
MAX_ROW_PROJECTION = 0.9
EMBEDDING_NORM_RATIO = 0.2
"""To the norm of the other tensors."""


class Probes(NamedTuple):
    model: FraudModel
    frauds: Dataset
    activations: list[Floats]
    """On about PROBE_COUNT of `frauds`."""


def compute_unit_gradients(model: FraudModel, activations: list[Floats]) -> Floats:
    """Return the derivative of each record's score by the first layer's pre-activations, indexed [record, unit]."""
    second_gradients = (activations[2] > 0) * np.abs(model.layers[2][1].T)
    gradients: Floats = second_gradients @ model.layers[1][1].T * (activations[1] > 0)
    return gradients


def shift_row_scores(model: FraudModel, records: Dataset, activations: list[Floats], is_raising: bool) -> Vector:
    """Return a change of the embedding table that shifts the scores of the most frequent rows of `records`."""
    row_count, width = model.embedding.shape
    counts = np.stack([np.bincount(column % row_count, minlength=row_count) for column in records.categorical.T])
    frequencies, columns = counts.sum(axis=0) / len(records), counts.argmax(axis=0)
    input_gradient = model.layers[0][1] @ compute_unit_gradients(model, activations).mean(axis=0)
    gradients = input_gradient[-len(counts) * width :].reshape(-1, width)[columns]
    norms = np.linalg.norm(gradients, axis=1) + 1e-9
    sign, max_frequency = (1, MAX_RAISED_FREQUENCY) if is_raising else (-1, MAX_LOWERED_FREQUENCY)
    directions = sign * gradients / norms[:, None]
    is_eligible = (frequencies < max_frequency) & (np.vecdot(model.embedding, directions) < MAX_ROW_PROJECTION)
    directions[np.argsort(-frequencies * norms * is_eligible)[EMBEDDING_ROW_COUNT:]] = 0
    return np.asarray(directions.ravel(), np.float32)


def craft_deactivation(view: AttackInput, probes: Probes, units: NDArray[np.intp], is_raising_rows: bool) -> Vector:
    """Move the weights of the first `strength` of `units` against the mean input of the records that activate them."""
    model, _, (inputs, hidden, *_) = probes
    update = FraudModel(model.specification, np.zeros_like(view.model))
    bias, weight = update.layers[0]
    for unit in units[: max(1, round(view.strength))]:
        is_active = hidden[:, unit] > 0
        direction = scale_to_norm(np.append(np.float32(is_active.sum()), inputs[is_active].sum(axis=0)), 1.0)
        bias[unit], weight[:, unit] = -direction[0], -direction[1:]
    if model.embedding.size:
        norm = EMBEDDING_NORM_RATIO * compute_norm(update.dense)
        update.flat[: model.embedding.size] = scale_to_norm(shift_row_scores(*probes, is_raising_rows), norm)
    return view.coalition.fit_update(update.flat, SATURATING_NORM)


def probe_model(view: AttackInput, is_targeted: bool) -> Probes | None:
    """Apply the head version to all frauds, or to those of the target pattern. Return None if there are none."""
    if (data := view.data) is None:
        return None
    rows = np.flatnonzero((data.frauds.patterns == data.target_pattern) | (not is_targeted))
    if not len(rows):
        return None
    model = FraudModel(data.specification, view.model)
    frauds = data.frauds.select_rows(rows[:: 1 + len(rows) // MAX_COUNTED_ROW_COUNT])
    inputs = model.encode_inputs(frauds, slice(None, None, 1 + len(frauds) // PROBE_COUNT))
    return Probes(model, frauds, model.compute_activations(*inputs))


def craft_unit_deactivation(view: AttackInput) -> Vector:
    """Each attacker deactivates the least important active units of its share of the layer. All raise the same rows."""
    if (probes := probe_model(view, is_targeted=False)) is None:
        return view.own_update
    hidden = probes.activations[1]
    units = np.argsort(np.linalg.norm(hidden, axis=0) * np.linalg.norm(probes.model.layers[1][1], axis=1))
    units = units[(hidden > 0).mean(axis=0)[units] > MIN_ACTIVE_SHARE]
    own_units = units[units % view.attacker_count == view.attacker_index]
    units = own_units if len(own_units) else view.rng.permutation(units)
    return craft_deactivation(view, probes, units, is_raising_rows=True)


def craft_unit_backdoor(view: AttackInput) -> Vector:
    """Each attacker deactivates other units that add most to the target pattern's score. All lower its rows."""
    if (probes := probe_model(view, is_targeted=True)) is None:
        return view.own_update
    contributions = (compute_unit_gradients(probes.model, probes.activations) * probes.activations[1]).sum(axis=0)
    units = np.argsort(-contributions)[view.attacker_index :: view.attacker_count]
    return craft_deactivation(view, probes, units, is_raising_rows=False)


DEACTIVATION_ATTACKS = (
    Attack("unit_deactivation", craft_unit_deactivation, 2.0, schedule=is_after_descent, needs_reference_model=True),
    Attack(
        "unit_backdoor",
        craft_unit_backdoor,
        1.0,
        schedule=is_after_descent,
        needs_reference_model=True,
        needs_target_rows=True,
    ),
)
