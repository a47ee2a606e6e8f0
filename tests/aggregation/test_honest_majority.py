"""Every typical value of the filter has an honest majority, whatever was rejected or suspended before."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.support.network_training import NetworkTraining
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.state import HISTORY_TYPE
from volary.aggregation.trust import SUSPENSION_ROUNDS, compute_trusts, compute_votes, record_scores
from volary.codec.layout import Layout

pytestmark = pytest.mark.simulation

SEEDED = settings(max_examples=40, deadline=None, derandomize=True, database=None)
LAYOUT = Layout([("bias", (20,)), ("weight", (1000,)), ("norm.running_mean", (10,))])
IS_STATE = np.repeat(LAYOUT.is_state, np.diff(LAYOUT.offsets))
HONEST_STEP = 1e-4


@pytest.mark.parametrize("optimizer", ["sgd", "adamw"])
@pytest.mark.parametrize("is_uniform", [True, False], ids=["uniform", "skewed"])
@pytest.mark.parametrize(("trainer_count", "round_count"), [(6, 150), (30, 150), (100, 70)])
def test_long_run_without_attackers_keeps_the_weights(trainer_count, round_count, is_uniform, optimizer):
    weights = NetworkTraining(trainer_count, optimizer, is_uniform).run_rounds(round_count)
    mean_weights = np.array([np.mean(values) for values in weights])
    assert mean_weights.mean() > (0.97 if is_uniform else 0.8)
    assert mean_weights.min() > (0.6 if is_uniform else 0.1)


@SEEDED
@given(st.integers(0, 2**32), st.integers(1, 10), st.integers(0, 20))
def test_at_most_f_updates_lose_their_vote_and_any_f_are_a_minority(seed, byzantine_count, extra_count):
    rng, update_count = np.random.default_rng(seed), 2 * byzantine_count + 1 + extra_count
    trusts = rng.random(update_count) * (rng.random(update_count) < rng.random())
    votes = np.sort(compute_votes(trusts, rng.random(update_count) ** 8, byzantine_count))
    assert votes[byzantine_count] > 0
    assert votes[-byzantine_count:].sum() < votes.sum() / 2


def test_scores_do_not_extend_a_suspension():
    histories = np.zeros(1, HISTORY_TYPE)
    for elapsed_rounds in range(round(SUSPENSION_ROUNDS)):
        record_scores(histories, np.full(1, 100), np.zeros(1), elapsed_rounds)
    assert compute_trusts(histories, SUSPENSION_ROUNDS - 1) == 0
    assert compute_trusts(histories, SUSPENSION_ROUNDS) == 1


def draw_updates(rng, indices, factor=HONEST_STEP):
    return {index: factor * rng.standard_normal(LAYOUT.size) for index in indices}


@SEEDED
@given(st.integers(0, 2**32), st.integers(1, 4), st.booleans(), st.sampled_from([b"", b"malformed", None]))
def test_rejected_honest_updates_do_not_remove_the_bounds(seed, byzantine_count, has_history, rejected_payload):
    """`rejected_payload` None is a valid payload without entries."""
    rng, trainer_count = np.random.default_rng(seed), 4 * byzantine_count
    chain = StepChain(LAYOUT, name_trainers(trainer_count), byzantine_count)
    if has_history:
        chain.commit_updates(draw_updates(rng, range(trainer_count)))
    update_count = int(rng.integers(byzantine_count, 2 * byzantine_count + 1))
    updates = draw_updates(rng, range(update_count)) | draw_updates(rng, range(byzantine_count), 1e9)
    payloads = chain.encode_updates(updates | draw_updates(rng, range(update_count, trainer_count), 0))
    if rejected_payload is not None:
        payloads |= dict.fromkeys(range(update_count, trainer_count), rejected_payload)
    change = chain.commit_input(chain.create_input(payloads))
    assert 0 < np.abs(change).max() < (10 * HONEST_STEP if has_history else 0.1)
    assert np.abs(change[IS_STATE]).max() < 5 * HONEST_STEP


def test_updates_without_an_honest_majority_cannot_raise_later_bounds():
    chain, rng = StepChain(LAYOUT, name_trainers(8), 2), np.random.default_rng(0)
    chain.commit_updates(draw_updates(rng, range(8)))
    for _ in range(20):
        change = chain.commit_updates(draw_updates(rng, range(2), 1e9) | draw_updates(rng, range(2, 8), 0))
        assert np.abs(change).max() < 10 * HONEST_STEP


def test_negligible_update_does_not_cancel_the_only_real_one():
    chain, rng = StepChain(LAYOUT, name_trainers(4), 1), np.random.default_rng(0)
    chain.commit_updates(draw_updates(rng, range(4)))
    chain.commit_updates(draw_updates(rng, [0]) | draw_updates(rng, [1], 1e-12) | draw_updates(rng, [2, 3], 0))
    assert chain.get_reasons() == {2: "empty", 3: "empty"}
    assert chain.get_weights()[0] * chain.record.scales[0] > 0.3


@pytest.mark.parametrize("honest_pair_count", range(5))
def test_equal_updates_of_one_bank_share_one_norm_budget(honest_pair_count):
    banks = [0, 0, 0, *np.repeat(range(1, honest_pair_count + 1), 2), *range(10, 19 - 2 * honest_pair_count)]
    chain = StepChain(LAYOUT, [f"bank{bank:02}/trainer{index:02}" for index, bank in enumerate(banks)], 3)
    updates = draw_updates(np.random.default_rng(0), range(12))
    chain.commit_updates(updates | dict.fromkeys(range(3), updates[0]))
    weights = chain.get_weights()
    assert sum(weights[index] * chain.record.scales[index] for index in range(3)) == pytest.approx(1, abs=0.05)
    assert min(weights[index] for index in range(3, 12)) > 0.99


@pytest.mark.parametrize(
    ("optimizer", "is_uniform", "seed"), [("sgd", True, 9), ("sgd", False, 9), ("adamw", False, 1), ("adamw", False, 2)]
)
def test_no_honest_trainer_has_a_tenth_of_its_updates_rejected(optimizer, is_uniform, seed):
    """In each skewed run, one trainer opposes the others for several rounds after the initial descent."""
    weights = NetworkTraining(30, optimizer, is_uniform, seed).run_rounds(100)
    assert max(values.count(0) / len(values) for values in weights) < 0.1
