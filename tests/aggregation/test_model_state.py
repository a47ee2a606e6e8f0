import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.registry import RULE_NAMES
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_update, validate_payload

LAYOUT = Layout([("a.running_mean", (30,)), ("weight", (40_000,)), ("b:state", (2, 5)), ("bias", (100,))])
IS_STATE = np.repeat(LAYOUT.is_state, np.diff(LAYOUT.offsets))


def test_small_state_tensors_are_sent_whole():
    values = np.random.default_rng(0).uniform(1, 2, LAYOUT.size) * np.where(IS_STATE, 1e-4, 1)
    values[-100:] = 3
    validate_payload(LAYOUT, payload := encode_update(LAYOUT, values))
    apply_delta(LAYOUT, sent := np.zeros(LAYOUT.size, np.float32), payload)
    assert sent[IS_STATE].all() and sent[-100:].all()
    np.testing.assert_allclose(sent[sent != 0], values[sent != 0], rtol=0.2)


@settings(max_examples=15, derandomize=True, deadline=None, database=None)
@given(st.lists(st.sampled_from([-(2.0**32), -3.0, 0.0, 50.0, 2.0**32]), min_size=3, max_size=3))
def test_attackers_cannot_move_state_outside_the_honest_range(attack_values):
    chain, rng = StepChain(LAYOUT, name_trainers(8), 3), np.random.default_rng(0)
    for _ in range(2):
        updates = rng.normal(1, 1, (8, LAYOUT.size))
        updates[:, IS_STATE] = np.array([*attack_values, 1, 1.5, 1.5, 2, 2])[:, None]
        targets = chain.commit_updates(dict(enumerate(updates)))[IS_STATE]
        assert ((targets > 0.99) & (targets < 2.01)).all()


def test_stale_state_converges_without_overshoot():
    chain, rng = StepChain(LAYOUT, name_trainers(1), 0), np.random.default_rng(0)
    values = [0.0, 0.0, 0.0]
    for _ in range(2):
        chain.commit_updates({})
    for _ in range(15):
        update = np.where(IS_STATE, 1 - values[-3], rng.normal(1, 1, LAYOUT.size))
        chain.commit_updates({0: update}, {0: 2})
        values.append(chain.model[0])
    assert 0.9 < values[-1] == max(values) <= 1


def test_extreme_values_do_not_add_weight_to_the_largest_honest_one():
    chain, updates = StepChain(LAYOUT, name_trainers(8), 2, "unfiltered"), np.ones((8, LAYOUT.size))
    updates[:, IS_STATE] = np.array([1, 1, 1, 1, 1, 5, 100, 100])[:, None]
    np.testing.assert_allclose(chain.commit_updates(dict(enumerate(updates)))[IS_STATE], 1, rtol=0.05)


def test_frequent_attackers_shift_state_by_less_than_their_share_of_the_buffer():
    """Four attackers are in every buffer of 16, with a tenth of the votes. Honest values have a deviation of 1."""
    chain, rng = StepChain(LAYOUT, name_trainers(40), 4, "unfiltered"), np.random.default_rng(0)
    for version in range(12):
        updates = np.zeros((16, LAYOUT.size))
        updates[:, IS_STATE] = rng.standard_normal((16, IS_STATE.sum())) - chain.model[IS_STATE]
        updates[:4, IS_STATE] = 100
        first_index = 4 + 12 * (version % 3)
        chain.commit_updates(dict(zip([*range(4), *range(first_index, first_index + 12)], updates, strict=True)))
    assert chain.model[IS_STATE].mean() < 0.3


@pytest.mark.parametrize("rule", RULE_NAMES)
def test_updates_that_change_only_state_are_recorded_as_merged(rule):
    chain, rng = StepChain(LAYOUT, name_trainers(4), 1, rule), np.random.default_rng(0)
    change = chain.commit_updates({index: IS_STATE * rng.normal(5, 1, LAYOUT.size) for index in range(4)})
    assert change[IS_STATE].min() > 1 and not change[~IS_STATE].any()
    assert set(chain.get_reasons().values()) <= {"distant"}
    assert len(chain.record.merged) >= 3 and min(chain.record.scales) > 0


def test_version_that_merges_no_update_changes_no_parameter():
    """One update cannot change state if f is 1. The parent's delta would otherwise continue."""
    chain, rng = StepChain(LAYOUT, name_trainers(4), 1), np.random.default_rng(0)
    for _ in range(3):
        chain.commit_updates(dict(enumerate(rng.normal(1, 1, (4, LAYOUT.size)))))
    assert chain.manifest.lookahead
    assert not chain.commit_updates({0: 1.0 * IS_STATE}).any()
    assert (chain.record.merged, chain.get_reasons()) == ((), {0: "zero_scale"})


@pytest.mark.parametrize("direction_count", [0, 1, 2])
def test_f_attackers_shift_state_by_less_than_a_tenth_of_the_honest_deviation(direction_count):
    """Four attackers among 16 trainers form `direction_count` groups, each with its own part of the tensor."""
    layout = Layout([("weight", (1000,)), ("norm.running_mean", (200,))])
    is_state = np.repeat(layout.is_state, np.diff(layout.offsets))
    chain, rng, shifts = StepChain(layout, name_trainers(16), 4), np.random.default_rng(0), []
    for _ in range(30):
        updates = rng.standard_normal((16, layout.size)) - np.where(is_state, 1, 0.5) * chain.model
        for index in range(4 if direction_count else 0):
            updates[index, np.flatnonzero(is_state)[index % direction_count :: direction_count]] += 100
        chain.commit_updates(dict(enumerate(updates)))
        shifts.append(chain.model[is_state].mean())
    assert abs(np.mean(shifts)) < 0.1
