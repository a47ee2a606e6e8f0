"""Open faults of the default rule, at the level of the step. Each test passes without its trigger."""

import numpy as np
import pytest

from tests.support.steps import StepChain, name_trainers
from volary.codec.layout import Layout

LAYOUT = Layout([("weight", (1000,)), ("norm.running_mean", (200,))])
IS_STATE = np.repeat(LAYOUT.is_state, np.diff(LAYOUT.offsets))
TRAINER_COUNT, BYZANTINE_COUNT = 16, 4


def parametrize_trigger(parameter_name, journal_name):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{journal_name}.md")
    return pytest.mark.parametrize(parameter_name, [False, pytest.param(True, marks=mark)])


def draw_honest_updates(rng, model):
    """Return a step towards 0 for each trainer, with noise of standard deviation 1."""
    return rng.standard_normal((TRAINER_COUNT, LAYOUT.size)) - np.where(IS_STATE, 1, 0.5) * model


@parametrize_trigger("are_honest_updates_empty", "empty-updates-remove-bounds")
def test_f_attackers_do_not_steer_the_model(are_honest_updates_empty):
    chain, rng = StepChain(LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT), np.random.default_rng(0)
    direction = rng.choice([-1.0, 1.0], LAYOUT.size) * ~IS_STATE
    for version in range(100):
        updates = draw_honest_updates(rng, chain.model)
        if version >= 5:
            updates[:BYZANTINE_COUNT] = direction + rng.standard_normal((BYZANTINE_COUNT, LAYOUT.size))
            updates[BYZANTINE_COUNT:] *= not are_honest_updates_empty
        chain.commit_updates(dict(enumerate(updates)))
    displacement = (chain.model * direction)[~IS_STATE].mean()
    assert displacement < 2


def measure_model_bias(is_selected, update_bias):
    """Return the model's mean offset along a direction in `is_selected`, to which f updates add `update_bias`."""
    chain, rng = StepChain(LAYOUT, name_trainers(TRAINER_COUNT), BYZANTINE_COUNT), np.random.default_rng(0)
    direction, biases = rng.choice([-1.0, 1.0], LAYOUT.size) * is_selected, []
    for _ in range(100):
        updates = draw_honest_updates(rng, chain.model)
        updates[:BYZANTINE_COUNT] += update_bias * direction
        chain.commit_updates(dict(enumerate(updates)))
        biases.append(chain.model @ direction / np.linalg.norm(direction))
    return np.mean(biases)


@parametrize_trigger("is_state_shifted", "shifted-state-tensors")
def test_f_attackers_do_not_bias_the_model_state(is_state_shifted):
    assert abs(measure_model_bias(IS_STATE, 1.0 * is_state_shifted)) < 0.3


@parametrize_trigger("are_updates_biased", "late-false-labels")
def test_f_attackers_do_not_bias_the_trained_parameters(are_updates_biased):
    assert abs(measure_model_bias(~IS_STATE, 0.3 * are_updates_biased)) < 0.3


@pytest.mark.parametrize("is_opposed_at_first", [False, True])
def test_honest_trainer_regains_its_weight_within_ten_rounds(is_opposed_at_first):
    """Trainer 0 is in every buffer. In the first two rounds, its records may contradict the other trainers'."""
    chain, rng = StepChain(LAYOUT, name_trainers(37), BYZANTINE_COUNT), np.random.default_rng(0)
    direction = rng.standard_normal(LAYOUT.size)
    for version in range(36):
        updates = draw_honest_updates(rng, 0.1 * chain.model)[:13] + direction * (version < 6)
        if is_opposed_at_first and version < 6:
            updates[0] -= 2 * direction
        chain.commit_updates(dict(zip([0, *range(1 + version % 3, 37, 3)], updates, strict=True)))
    assert chain.get_weights().get(0, 0.0) > 0.5


@parametrize_trigger("are_updates_similar", "honest-trainer-of-a-skewed-bank-rejected")
def test_honest_trainers_with_similar_data_keep_their_weight(are_updates_similar):
    """With `are_updates_similar`, 8 of 40 trainers share half of their noise's variance."""
    chain, rng, weights = StepChain(LAYOUT, name_trainers(40), 10), np.random.default_rng(0), []
    for _ in range(20):
        updates = rng.standard_normal((40, LAYOUT.size)) - 0.5 * chain.model
        updates[:8] += are_updates_similar * rng.standard_normal(LAYOUT.size)
        chain.commit_updates(dict(enumerate(updates)))
        weights += [chain.get_weights().get(index, 0.0) for index in range(8)]
    assert np.mean(weights) > 0.9
