"""The optimizer of rule version 8. In the first version, the iterate is (1 + lookahead) * delta."""

import datetime

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.rule8.optimizer import (
    FINAL_LEARNING_RATE,
    INITIAL_LEARNING_RATE,
    MAX_MEDIAN_AGE,
    MAX_ROW_SHARE,
    Schedule,
    compute_initial_flattening,
    compute_learning_rate,
)
from volary.aggregation.rule8.rule import MAX_UNDISCOUNTED_AGE
from volary.codec.layout import Layout
from volary.protocol.privacy import PrivacyPolicy

LAYOUT = Layout([("bias", (64,)), ("weight", (32, 24))])
PRIVACY_POLICY = PrivacyPolicy(start_time=datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC))
RATE = compute_learning_rate(0.5, np.zeros(1), Schedule(100, 100 / 15)) * 0.5


def compute_first_step(updates, rule="unfiltered", byzantine_count=1):
    chain = StepChain(LAYOUT, name_trainers(max(len(updates), 2 * byzantine_count + 1)), byzantine_count, rule)
    delta = chain.commit_updates(dict(enumerate(updates)))
    return LAYOUT.split(delta * (1 + (chain.manifest.lookahead or 0)))


def draw_updates(update_count):
    return np.random.default_rng(0).standard_normal((update_count, LAYOUT.size), np.float32)


@pytest.mark.parametrize("update_count", [4, 100])
def test_step_is_as_long_as_the_mean_update_however_many_updates_cancel(update_count):
    updates = draw_updates(update_count)
    updates[:, LAYOUT.slices[0]] *= 0.01
    for step, part in zip(compute_first_step(updates).values(), LAYOUT.slices, strict=True):
        assert np.linalg.norm(step) == pytest.approx(RATE * np.linalg.norm(updates[:, part], axis=1).mean(), rel=0.03)


def test_vector_moves_along_the_mean_update():
    updates = draw_updates(8)
    assert np.corrcoef(compute_first_step(updates)["bias"], updates.mean(axis=0)[LAYOUT.slices[0]])[0, 1] > 0.99


def test_small_singular_values_are_raised_more_in_a_larger_buffer():
    update = np.zeros(LAYOUT.size, np.float32)
    LAYOUT.split(update)["weight"][[0, 1], [0, 1]] = 1, 2**-6
    steps = [compute_first_step([update] * update_count)["weight"] for update_count in (4, 100)]
    assert [64 * step[1, 1] / step[0, 0] for step in steps] == pytest.approx([3, 15], rel=0.1)


@pytest.mark.parametrize(
    ("rule_version", "byzantine_count", "expected_factor"), [(8, 60, 1.0), (9, 19, 1.0), (9, 40, 2.0), (9, 70, 2.95)]
)
def test_large_buffer_starts_with_more_flattening(rule_version, byzantine_count, expected_factor):
    update, buffer_size = np.zeros(LAYOUT.size, np.float32), 2 * byzantine_count + 1
    LAYOUT.split(update)["weight"][[0, 1], [0, 1]] = 1, 2**-9
    chain = StepChain(LAYOUT, name_trainers(buffer_size), byzantine_count, "unfiltered", rule_version=rule_version)
    step = LAYOUT.split(chain.commit_updates(dict.fromkeys(range(buffer_size), update)))["weight"]
    assert 512 * step[1, 1] / step[0, 0] == pytest.approx(expected_factor * 1.5 * buffer_size**0.5, rel=0.1)


def test_initial_flattening_ends_after_20_rounds():
    seal = StepChain(LAYOUT, name_trainers(481), 240).create_input({}).seal
    assert [compute_initial_flattening(seal, rounds) for rounds in (0, 10, 20, 1e6)] == [3, 2, 1, 1]


def test_updates_that_cancel_exactly_give_no_step():
    updates = draw_updates(1)
    assert not any(step.any() for step in compute_first_step([updates[0], -updates[0]] * 2).values())


def test_one_update_cannot_lengthen_the_step():
    updates = draw_updates(12)
    honest_step = compute_first_step(updates, "default")
    updates[0] *= 1e6
    for name, step in compute_first_step(updates, "default").items():
        assert np.linalg.norm(step) < 1.05 * np.linalg.norm(honest_step[name])


def test_tensor_that_one_update_changes_is_not_amplified():
    updates = draw_updates(20)
    updates[1:, LAYOUT.slices[0]] = 0
    expected_step = RATE * updates[0, LAYOUT.slices[0]] / 20
    assert np.linalg.norm(compute_first_step(updates)["bias"]) == pytest.approx(np.linalg.norm(expected_step), rel=0.03)


@pytest.mark.parametrize("update_count", [4, 100])
def test_row_that_dominates_the_updates_takes_a_bounded_share_of_the_table_step(update_count):
    """Row 0 has 90% of each update's squared norm, and the updates cancel in all other rows."""
    layout = Layout([("table", (2500, 4))])
    updates = np.random.default_rng(0).normal(0, 0.01, (update_count, layout.size)).astype(np.float32)
    updates[:, :4] = 1.5
    chain = StepChain(layout, name_trainers(update_count), 1, "unfiltered")
    delta = chain.commit_updates(dict(enumerate(updates)))
    step = layout.split(delta * (1 + chain.manifest.lookahead))["table"]
    expected_norm = 0.5 * compute_learning_rate(0.5, np.zeros(1)) * np.linalg.norm(updates, axis=1).mean()
    assert np.linalg.norm(step[0]) == pytest.approx(MAX_ROW_SHARE * (1 + 0.5 / 15) ** 2 * expected_norm, rel=0.03)
    assert 0.9 * expected_norm < np.linalg.norm(step) < 1.01 * expected_norm


@pytest.mark.parametrize(("value", "version_count"), [(0.02, 1), (1.0, 120)], ids=["short", "late"])
def test_short_or_late_table_step_may_lie_in_one_row(value, version_count):
    layout = Layout([("table", (2500, 4))])
    update = np.zeros(layout.size, np.float32)
    update[:4] = value
    chain, iterates = StepChain(layout, name_trainers(4), 1, "unfiltered"), [0]
    for _ in range(version_count):
        change = chain.commit_updates(dict.fromkeys(range(4), update))
        iterates.append(chain.model + chain.manifest.lookahead * change)
    expected_step = 0.5 * compute_learning_rate(version_count / 2, np.zeros(1)) * update
    np.testing.assert_allclose(iterates[-1] - iterates[-2], expected_step, rtol=0.05)


def test_learning_rate_falls_with_time_and_with_the_median_age():
    fresh_ages = np.array([0, MAX_MEDIAN_AGE, 100])
    assert compute_learning_rate(0, fresh_ages) == pytest.approx(INITIAL_LEARNING_RATE)
    assert compute_learning_rate(1e9, fresh_ages) == pytest.approx(FINAL_LEARNING_RATE)
    assert compute_learning_rate(0, 4 * fresh_ages) == pytest.approx(INITIAL_LEARNING_RATE / 4)


def measure_rates(record_counts, version_count, **roster_fields):
    """Return the rates of a vector and of a lookup table. Four trainers' buffer is half a round."""
    layout = Layout([("bias", (64,)), ("table", (256, 2))])
    chain = StepChain(layout, name_trainers(4), 1, "unfiltered")
    chain.roster = replace(chain.roster, **roster_fields)
    for trainer, count in zip(chain.trainers, record_counts, strict=False):
        chain.roster.members[trainer] = replace(chain.roster.members[trainer], record_count=count)
    iterates = []
    for _ in range(version_count):
        change = chain.commit_updates(dict.fromkeys(range(4), np.ones(layout.size)))
        iterates.append(chain.model + chain.manifest.lookahead * change)
    step = layout.split(iterates[-1] - iterates[-2])
    return 2 * step["bias"].mean(), 2 * step["table"].mean()


@pytest.mark.parametrize(
    ("record_counts", "expected_ratio"),
    [([], 1.7), ([10_000] * 4, 1), ([10**7], 1.7), ([10**9] * 4, 2.6)],
    ids=["undeclared", "small", "partly_declared", "large"],
)
def test_rate_outside_lookup_tables_stays_high_for_longer_with_more_records(record_counts, expected_ratio):
    vector_rate, table_rate = measure_rates(record_counts, 60)
    assert vector_rate / table_rate == pytest.approx(expected_ratio, rel=0.1)


@pytest.mark.parametrize(
    ("record_count", "roster_fields", "expected_rate"),
    [
        (10_000, {}, 0.1),
        (15_000_000, {}, 0.4),
        (10**9, {}, 1.0),
        (10**9, {"privacy": PRIVACY_POLICY}, 0.1),
        (10**9, {"requires_certificates": UNSET}, 0.1),
    ],
    ids=["small", "medium", "large", "private", "upgrading"],
)
def test_final_rate_outside_lookup_tables_follows_the_records(record_count, roster_fields, expected_rate, monkeypatch):
    monkeypatch.setattr(
        "volary.aggregation.rule8.rule.compute_learning_rate", lambda _, *others: compute_learning_rate(1e9, *others)
    )
    assert measure_rates([record_count] * 4, 40, **roster_fields) == pytest.approx((expected_rate, 0.1), rel=0.05)


def test_update_is_discounted_only_beyond_the_age_of_a_slow_link():
    chain = StepChain(LAYOUT, name_trainers(10), 2, "unfiltered")
    chain.roster = replace(chain.roster, parameters=replace(chain.roster.parameters, max_staleness=16))
    updates = dict(enumerate(draw_updates(10)))
    for _ in range(16):
        chain.commit_updates(updates)
    chain.commit_updates(updates, {0: 16, 1: 5})
    assert [chain.get_weights()[index] for index in range(3)] == [MAX_UNDISCOUNTED_AGE / 8, 1, 1]


def test_iterate_takes_whole_steps_and_versions_average_its_noise():
    layout, rng = Layout([("weight", (10,))]), np.random.default_rng(0)
    chain, iterate, errors = StepChain(layout, name_trainers(10), 2, "unfiltered"), np.zeros(10), []
    for version in range(1, 121):
        update = 1 - iterate + rng.normal(0, 0.1, 10)
        change = chain.commit_updates(dict.fromkeys(range(10), update))
        expected = iterate + 0.5 * compute_learning_rate(version / 2, np.zeros(1), Schedule(100, 100 / 15)) * update
        iterate = chain.model + chain.manifest.lookahead * change
        np.testing.assert_allclose(iterate, expected, atol=0.02)
        errors.append((iterate - 1, chain.model - 1))
    iterate_error, version_error = np.linalg.norm(errors[60:], axis=(0, 2))
    assert version_error < 0.6 * iterate_error
