import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.steps import StepChain, name_trainers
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
    np.testing.assert_allclose(chain.commit_updates(dict(enumerate(updates)))[IS_STATE], 2, rtol=0.05)
