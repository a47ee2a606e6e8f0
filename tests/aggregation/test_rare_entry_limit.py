"""The limit on the entries of a lookup table that few updates change."""

import numpy as np
import pytest

from tests.support.steps import StepChain, name_trainers
from volary.aggregation.rule8.filter.rare_entries import FADE_ROUNDS
from volary.codec.layout import BLOCK_SIZE, Layout

LAYOUT = Layout([("table", (BLOCK_SIZE, 2)), ("weight", (2000,))])
WIDE_LAYOUT = Layout([("table", (2, BLOCK_SIZE)), ("weight", (2000,))])
TARGET, ENTRIES_PER_UPDATE = 0, 100
PEAK = 2**-7
"""Keeps every row's step below the optimizer's MIN_ROW_LIMIT."""


def measure_target_change(update_count, target_values, layout=LAYOUT, rule="default", elapsed_rounds=0.0):
    """Return the change at TARGET in peaks. Each update also changes table entries of its own by one peak."""
    updates = np.zeros((update_count, layout.size), np.float32)
    updates[:, layout.slices[1]] = np.random.default_rng(0).normal(0, 0.1, (update_count, 2000))
    own_entries = 1 + np.arange(update_count * ENTRIES_PER_UPDATE).reshape(update_count, -1)
    np.put_along_axis(updates, own_entries, 1, axis=1)
    updates[: len(target_values), TARGET] = target_values
    chain = StepChain(layout, name_trainers(update_count), update_count // 4, rule)
    chain.reset_state(elapsed_rounds)
    change = chain.commit_updates(dict(enumerate(PEAK * updates)))
    return change[TARGET] / change[own_entries[-1, 0]]


@pytest.mark.parametrize("layout", [LAYOUT, WIDE_LAYOUT], ids=["rows", "columns"])
@pytest.mark.parametrize(("update_count", "expected"), [(8, 1.5), (40, 1.5), (160, 3)])
def test_f_updates_add_half_a_peak_per_40_updates_to_the_largest(layout, update_count, expected):
    assert measure_target_change(update_count, [1] * (update_count // 4), layout) == pytest.approx(expected, rel=0.1)


@pytest.mark.parametrize("update_count", [40, 160, 480])
def test_f_updates_add_half_a_peak_in_any_buffer_after_the_first_rounds(update_count):
    change = measure_target_change(update_count, [1] * (update_count // 4), elapsed_rounds=2 * FADE_ROUNDS)
    assert change == pytest.approx(1.5, rel=0.1)


def test_one_opposed_update_cancels_the_largest():
    assert measure_target_change(40, [1] * 10 + [-1]) == pytest.approx(0.5, abs=0.1)


@pytest.mark.parametrize(("update_count", "contributor_count"), [(40, 4), (160, 14)])
def test_small_values_add_up(update_count, contributor_count):
    change = measure_target_change(update_count, [0.125] * contributor_count)
    assert change == pytest.approx(0.125 * contributor_count, rel=0.1)


def test_entry_that_over_2f_updates_change_is_their_sum():
    assert measure_target_change(40, [1] * 21) == pytest.approx(21, rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/wide-table-has-no-bound.md")
def test_f_updates_change_an_entry_of_a_dense_matrix_like_two():
    assert measure_target_change(40, [1] * 10, Layout([("matrix", (128, 64)), ("weight", (2000,))])) < 2


def test_unfiltered_rule_has_no_limit():
    assert measure_target_change(40, [1] * 10, rule="unfiltered") == pytest.approx(10, rel=0.1)


def measure_shared_entry_change(rule, byzantine_count):
    """Return the total change of 8f table entries. Each of 8f trainers increases one per round, and all in turn."""
    count = 8 * byzantine_count
    chain, rng = StepChain(LAYOUT, name_trainers(count), byzantine_count, rule), np.random.default_rng(0)
    for round_index in range(24):
        updates = np.zeros((count, LAYOUT.size), np.float32)
        updates[:, LAYOUT.slices[1]] = rng.normal(0, 0.1, (count, 2000))
        updates[np.arange(count), (np.arange(count) + round_index) % count] = 1
        for buffer in (range(count // 2), range(count // 2, count)):
            chain.commit_updates({index: updates[index] for index in buffer})
    return chain.model[:count].sum()


@pytest.mark.parametrize("byzantine_count", [1, 2])
def test_entry_that_all_trainers_change_in_turn_keeps_its_rate(byzantine_count):
    change, unfiltered_change = (
        measure_shared_entry_change(rule, byzantine_count) for rule in ("default", "unfiltered")
    )
    assert change / unfiltered_change > 0.6
