"""The optimizer of rule version 7, without its filter."""

import msgspec
import numpy as np
import pytest

from tests.support.steps import Version7Chain, name_trainers
from volary.aggregation.record_weights import MAX_RECORD_WEIGHT
from volary.aggregation.rule7.lookahead import compute_lookahead
from volary.aggregation.rule7.merging import MIN_CONTRIBUTOR_SHARE
from volary.aggregation.step_size import FINAL_LEARNING_RATE, INITIAL_LEARNING_RATE, compute_learning_rate
from volary.codec.layout import Layout

TRAINER_COUNT = 10
VECTOR = Layout([("weight", (TRAINER_COUNT,))])
UNIT_UPDATES = dict(enumerate(np.eye(TRAINER_COUNT, dtype=np.float32)))


def create_chain(layout=VECTOR, record_counts=()):
    chain = Version7Chain(layout, name_trainers(TRAINER_COUNT), 2, "unfiltered")
    for trainer, count in zip(chain.trainers, record_counts, strict=False):
        chain.roster.members[trainer] = msgspec.structs.replace(chain.roster.members[trainer], record_count=count)
    return chain


def measure_record_weights(record_counts):
    weighted, equal = (
        create_chain(record_counts=counts).commit_updates(UNIT_UPDATES) for counts in (record_counts, ())
    )
    return weighted / equal


def test_weights_follow_the_record_counts_and_average_one():
    weights = measure_record_weights([1000, 16_000, 16_000])
    assert weights[1] / weights[0] == pytest.approx(8, rel=0.02)
    np.testing.assert_allclose(weights[2:], weights[1])
    assert weights.mean() == pytest.approx(1, rel=0.02)


def test_no_record_count_exceeds_the_cap_or_silences_the_others():
    weights = measure_record_weights([10**15, *[1000] * 9])
    np.testing.assert_allclose(weights, [MAX_RECORD_WEIGHT, *[(10 - MAX_RECORD_WEIGHT) / 9] * 9], rtol=0.02)


def test_only_a_lookup_table_is_divided_by_its_contributors():
    layout = Layout([("bias", (2,)), ("table", (1000, 2))])
    updates = np.zeros((TRAINER_COUNT, layout.size), np.float32)
    updates[:, [0, 2]] = updates[0, [1, 3]] = 1
    change = create_chain(layout).commit_updates(dict(enumerate(updates)))
    np.testing.assert_allclose(change[:4] / change[0], [1, 0.1, 1, 0.1 / MIN_CONTRIBUTOR_SHARE], rtol=0.02)


def test_iterate_takes_whole_steps_and_versions_average_its_noise():
    chain, rng, iterate = create_chain(), np.random.default_rng(0), np.zeros(VECTOR.size)
    iterate_errors, version_errors = [], []
    for _ in range(120):
        update = 0.5 * (1 - iterate) + rng.normal(0, 0.1, VECTOR.size)
        change = chain.commit_updates(dict.fromkeys(range(TRAINER_COUNT), update))
        rate = compute_learning_rate(chain.get_state().elapsed_rounds, np.zeros(1))
        expected = iterate + 0.5 * rate * update
        iterate = chain.model + chain.manifest.lookahead * change
        np.testing.assert_allclose(iterate, expected, atol=0.02)
        iterate_errors.append(iterate - 1)
        version_errors.append(chain.model - 1)
    assert np.linalg.norm(version_errors[60:]) < 0.6 * np.linalg.norm(iterate_errors[60:])


def test_small_budget_shortens_the_average():
    dense, sparse = np.ones(100_000, np.float32), (np.arange(100_000) < 500).astype(np.float32)
    full_lookahead = compute_lookahead(dense, 10**6, 0.4, 100)
    assert compute_lookahead(dense, 1000, 0.4, 100) == pytest.approx(full_lookahead / 100)
    assert compute_lookahead(sparse, 1000, 0.4, 100) == full_lookahead
    assert compute_lookahead(0 * dense, 0, 0.4, 100) == 0


def test_rate_anneals_and_only_a_stale_majority_lowers_it():
    assert compute_learning_rate(0, np.array([0, 0, 0, 50, 50])) == pytest.approx(INITIAL_LEARNING_RATE)
    assert compute_learning_rate(1e12, np.zeros(5)) == pytest.approx(FINAL_LEARNING_RATE)
    assert compute_learning_rate(0, np.full(5, 2.0)) == pytest.approx(compute_learning_rate(0, np.ones(5)) / 2)


def test_step_per_round_does_not_depend_on_the_trainer_count():
    def measure_last_change(trainer_count):
        chain = Version7Chain(VECTOR, name_trainers(trainer_count), 1, "unfiltered")
        updates = dict.fromkeys(range(trainer_count), np.ones(VECTOR.size))
        return [chain.commit_updates(updates) for _ in range(60)][-1]

    np.testing.assert_allclose(measure_last_change(8), measure_last_change(100), rtol=0.02)


def test_stale_update_is_discounted_in_the_record_and_the_delta():
    chain = create_chain()
    for _ in range(8):
        chain.commit_updates({index: 1e-6 * update for index, update in UNIT_UPDATES.items()})
    change = chain.commit_updates(UNIT_UPDATES, {0: 6, 1: 2})
    assert [chain.get_weights()[index] for index in range(3)] == [0.5, 1, 1]
    np.testing.assert_allclose(change[:3] / change[2], [0.5, 1, 1], rtol=0.02)
