"""The persistence limit of rule version 8, on buffers of 40 with f = 10."""

import numpy as np
import pytest

from tests.support.buffers import Buffers
from volary.aggregation.rule8.filter.persistence import (
    RECOVERY_ROUNDS,
    compute_persistence_factors,
    record_persistence,
)


def create_lone_opposition(buffers):
    """The conflict penalty tolerates this."""
    return buffers.create_shifts(1, -0.3, 0.035)


def test_lone_trainer_that_stays_opposed_loses_its_weight_and_recovers_slowly():
    buffers = Buffers()
    assert buffers.commit_buffers(2, create_lone_opposition(buffers))[0] == 1
    weights = buffers.commit_buffers(20, create_lone_opposition(buffers))
    assert weights[0] == pytest.approx(0.1, abs=0.01) and buffers.chain.get_trusts()[0] == 1
    assert weights[1:].mean() > 0.98
    assert buffers.commit_buffers(30)[0] < 0.2
    assert buffers.commit_buffers(160)[0] > 0.99


def test_evidence_follows_the_trainer_across_roster_changes():
    buffers = Buffers()
    buffers.commit_buffers(20, np.roll(create_lone_opposition(buffers), 7, axis=0))
    for trainer in buffers.chain.trainers[-5:]:
        buffers.chain.roster.members[f"{trainer}-new"] = buffers.chain.roster.members.pop(trainer)
    buffers.trainer_count -= 5
    assert np.flatnonzero(np.max([buffers.commit_buffers(1) for _ in range(3)], axis=0) < 0.2).tolist() == [7]


def test_rule_version_7_continues_from_the_state():
    buffers = Buffers()
    buffers.commit_buffers(3)
    clock, buffers.chain.rule_version = buffers.chain.get_state().clock, 7
    buffers.commit_buffers(1)
    assert buffers.chain.get_state().clock == clock + buffers.trainer_count


def record_rounds(rows, round_count, opposition=0.0, alignment_ratio=0.0, updates_per_round=1, norm=1.0):
    """Return the factor after each update."""
    values = [
        np.full(1, value) for value in (opposition, alignment_ratio, norm / updates_per_round, 1 / updates_per_round)
    ]
    return [
        record_persistence(rows, *values) or compute_persistence_factors(rows)[0]
        for _ in range(round_count * updates_per_round)
    ]


@pytest.mark.parametrize("updates_per_round", [1, 8])
def test_alignment_is_free_for_a_while(updates_per_round):
    rows = np.zeros((1, 3), np.uint16)
    assert min(record_rounds(rows, 13, alignment_ratio=100.0, updates_per_round=updates_per_round)) == 1
    assert record_rounds(rows, 7, alignment_ratio=100.0, updates_per_round=updates_per_round)[-1] == pytest.approx(0.1)


def test_pauses_lower_the_mean_weight_of_an_opposed_trainer():
    for attack_rounds, pause_rounds in [(10, 10), (10, round(RECOVERY_ROUNDS)), (30, 100)]:
        rows, spent_weight = np.zeros((1, 3), np.uint16), 0.0
        for _ in range(10):
            spent_weight += sum(record_rounds(rows, attack_rounds, opposition=1.5))
            record_rounds(rows, pause_rounds)
        assert spent_weight / (10 * (attack_rounds + pause_rounds)) < 0.1


def test_negligible_updates_do_not_erase_the_evidence():
    rows = np.zeros((1, 3), np.uint16)
    record_rounds(rows, 2, opposition=1.5)
    record_rounds(rows, 20, opposition=-2.0, norm=1e-4)
    assert record_rounds(rows, 1, opposition=1.5) == [pytest.approx(0.5)]
