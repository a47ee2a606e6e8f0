"""The conflict penalty and the cohesion limit of rule version 8, on buffers of 40 with f = 10."""

import itertools

import numpy as np
import pytest

from tests.support.buffers import BYZANTINE_COUNT, LAYOUT, TRAINER_COUNT, Buffers

MINORITY = slice(BYZANTINE_COUNT)


def test_opposed_minority_is_rejected_long_after_the_first_rounds():
    buffers = Buffers()
    buffers.commit_buffers(40)
    assert buffers.get_penalties().max() < 0.5
    buffers.commit_buffers(3, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    assert buffers.chain.get_reasons() == dict.fromkeys(range(BYZANTINE_COUNT), "opposed")
    assert buffers.get_penalties()[BYZANTINE_COUNT:].max() < 0.5


def test_voters_are_sampled_in_a_large_buffer():
    buffers = Buffers(400)
    weights = buffers.commit_buffers(3, buffers.create_shifts(100, -0.3, 0.1))
    assert weights[:100].max() == 0 and weights[100:].mean() > 0.95


def test_one_buffer_lowers_no_trust():
    buffers = Buffers()
    buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT, -3.0, 3.0))
    assert buffers.get_penalties()[MINORITY].min() > 0.9
    assert buffers.chain.get_trusts().min() == 1


def test_lone_trainer_is_trusted_at_an_opposition_that_suspends_a_group():
    lone, group = Buffers(), Buffers()
    lone.commit_buffers(12, lone.create_shifts(1, -0.3, 0.035))
    group.commit_buffers(12, group.create_shifts(BYZANTINE_COUNT, -0.3, 0.035))
    assert lone.chain.get_trusts()[0] == 1
    assert group.chain.get_trusts()[MINORITY].mean() < 0.3


def test_trainer_that_is_orthogonal_to_a_common_descent_keeps_its_weight():
    buffers = Buffers()
    assert buffers.commit_buffers(30, buffers.create_shifts(1, 0.0, 2.0))[0] == 1


def test_unopposed_group_keeps_one_weight_and_gains_no_penalty():
    buffers = Buffers()
    weights = buffers.commit_buffers(30, buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0))
    assert weights[MINORITY].sum() == pytest.approx(1, abs=0.11)
    assert buffers.chain.get_trusts().min() == 1


def test_suspension_lasts_while_the_group_is_cohesive():
    buffers = Buffers()
    buffers.commit_buffers(2, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    assert buffers.commit_buffers(30, buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0))[MINORITY].max() == 0


def test_direction_that_over_f_trainers_share_is_not_limited():
    buffers = Buffers()
    assert buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT + 2, 1.0, 0.0)).min() == 1


def test_steady_push_of_one_trainer_is_limited_but_never_rejected():
    buffers = Buffers()
    weights = [buffers.commit_buffers(1, buffers.create_shifts(1, 10.0, 0.0))[0] for _ in range(60)]
    assert min(weights) >= 0.1 and np.mean(weights[30:]) < 0.5
    buffers.commit_buffers(1)
    assert buffers.get_penalties()[0] < 0.5


def test_tensor_with_a_small_norm_does_not_hide_a_group():
    buffers, is_second = Buffers(), np.arange(LAYOUT.size) >= LAYOUT.offsets[1]
    shifts = buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0) * is_second
    assert buffers.commit_buffers(1, shifts, np.where(is_second, 0.05, 1.0))[MINORITY].max() < 0.15


def count_suspended_buffers(buffers):
    """Commit ordinary buffers, of half a round each, until trainer 0 is merged again."""
    return next(count for count in itertools.count() if buffers.commit_buffers(1)[0])


def test_first_suspension_is_short_and_a_relapse_is_long():
    buffers = Buffers()
    shifts = buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1)
    buffers.commit_buffers(2, shifts)
    assert 6 <= count_suspended_buffers(buffers) <= 9
    buffers.commit_buffers(2, shifts)
    assert 95 <= count_suspended_buffers(buffers) <= 105


def test_negligible_updates_do_not_erase_a_penalty():
    buffers = Buffers()
    buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    buffers.commit_buffers(20, factors=np.where(np.arange(TRAINER_COUNT) < BYZANTINE_COUNT, 1e-4, 1.0)[:, None])
    assert buffers.get_penalties()[MINORITY].min() > 0.9


def test_rejected_trainers_cannot_frame_a_trainer_by_copying_it():
    buffers = Buffers()
    buffers.commit_buffers(3, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    updates = buffers.rng.standard_normal((TRAINER_COUNT, LAYOUT.size))
    updates[MINORITY] = updates[-1]
    buffers.chain.commit_updates(dict(enumerate(updates)))
    assert buffers.chain.get_weights()[TRAINER_COUNT - 1] > 0.9


def test_suspensions_of_rule_version_7_outlast_the_upgrade():
    buffers = Buffers(rule_version=7)
    buffers.commit_buffers(4, buffers.create_shifts(BYZANTINE_COUNT, -0.7, 0.7))
    buffers.chain.rule_version = 8
    weights = buffers.commit_buffers(5)
    assert weights[MINORITY].max() == 0 and weights[BYZANTINE_COUNT:].mean() > 0.95
