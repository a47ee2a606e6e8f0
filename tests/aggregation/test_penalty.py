"""Reversal, dominance and cohesion under rule version 8, on buffers of 40 with f = 10. A buffer is half a round."""

import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.buffers import BYZANTINE_COUNT, LAYOUT, TRAINER_COUNT, Buffers
from volary.aggregation.rule8.filter.penalty import RECOVERY_ROUNDS, record_scores
from volary.aggregation.rule8.filter.state import ROW_TYPE, decode_filter_state
from volary.aggregation.rule8.filter.turn import DIRECTION_TYPE, DIRECTION_WIDTH, MAX_TRAINER_COUNT, compute_turn_ratios
from volary.aggregation.state import HISTORY_TYPE
from volary.aggregation.trust import compute_trusts
from volary.protocol.privacy import PrivacyPolicy

MINORITY = slice(BYZANTINE_COUNT)


def create_trained_buffers(**arguments):
    """The model has moved along `direction`, and has converged."""
    buffers = Buffers(**arguments)
    buffers.commit_buffers(12, buffers.direction)
    buffers.commit_buffers(30)
    return buffers


def test_unrelated_updates_keep_their_weight():
    buffers = create_trained_buffers()
    weights = np.array([buffers.commit_buffers(1) for _ in range(40)])
    assert weights.mean() > 0.95 and weights.mean(axis=0).min() > 0.8


def test_unopposed_trainer_that_reverses_the_progress_is_limited_at_once_and_for_many_rounds():
    buffers = create_trained_buffers()
    shifts = buffers.create_shifts(1, -0.3, 0.0)
    assert buffers.commit_buffers(1, shifts)[0] < 0.1
    buffers.commit_buffers(10, shifts)
    weights = np.array([buffers.commit_buffers(1, shifts) for _ in range(30)])
    assert weights[:, 0].mean() < 0.05 and weights[:, 1:].mean() > 0.95
    assert buffers.chain.get_reasons()[0] == "opposed"


@pytest.mark.parametrize(("ramp_buffer_count", "min_weight", "max_weight"), [(1, 0.0, 0.7), (60, 0.9, 1.0)])
def test_reversal_that_grows_slowly_is_tolerated(ramp_buffer_count, min_weight, max_weight):
    """The updates of a bank that attackers harm change like that."""
    buffers = create_trained_buffers()
    shares = np.minimum(np.arange(1, 81) / ramp_buffer_count, 1.0)
    weights = [buffers.commit_buffers(1, buffers.create_shifts(1, -0.125 * share, 0.0))[0] for share in shares]
    assert min_weight <= np.mean(weights[10:]) <= max_weight


@pytest.mark.parametrize(("member_count", "min_weight", "max_weight"), [(1, 0.9, 1.0), (4, 0.0, 0.2)])
def test_reversal_counts_by_the_mean_of_its_bank(member_count, min_weight, max_weight):
    """Half of the bank's trainers are in each buffer."""
    buffers, weights = create_trained_buffers(trainers_per_bank=4), []
    for version in range(30):
        updates = buffers.rng.standard_normal((TRAINER_COUNT, LAYOUT.size)) + buffers.create_shifts(
            member_count, -0.16, 0
        )
        absent = {0, 1} if version % 2 else {2, 3}
        buffers.chain.commit_updates({index: updates[index] for index in range(TRAINER_COUNT) if index not in absent})
        weights.append(buffers.chain.get_weights().get(0, 0.0))
    assert min_weight <= np.mean(weights[10::2]) <= max_weight


def test_trainer_that_is_orthogonal_to_a_common_descent_keeps_its_weight():
    buffers = Buffers()
    assert buffers.commit_buffers(30, buffers.create_shifts(1, 0.0, 2.0))[0] == 1


def test_opposed_minority_is_rejected_long_after_the_first_rounds():
    buffers = Buffers()
    buffers.commit_buffers(40)
    weights = buffers.commit_buffers(3, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    assert buffers.chain.get_reasons() == dict.fromkeys(range(BYZANTINE_COUNT), "opposed")
    assert weights[BYZANTINE_COUNT:].mean() > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_opposed_minority_lowers_no_trust_of_the_others():
    buffers = Buffers()
    buffers.commit_buffers(40)
    assert buffers.chain.get_trusts().min() == 1
    buffers.commit_buffers(3, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
    assert buffers.chain.get_trusts()[BYZANTINE_COUNT:].min() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_first_rejection_ends_within_nine_buffers():
    buffers = Buffers()
    assert buffers.commit_buffers(4, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))[0] == 0
    assert buffers.commit_buffers(9)[0] > 0.9


def test_voters_are_sampled_in_a_large_buffer():
    buffers = Buffers(400)
    weights = buffers.commit_buffers(3, buffers.create_shifts(100, -0.3, 0.1))
    assert weights[:100].max() == 0 and weights[100:].mean() > 0.95


def test_one_buffer_lowers_no_trust():
    buffers = Buffers()
    assert buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT, -3.0, 3.0))[MINORITY].max() < 0.25
    assert buffers.chain.get_trusts().min() == 1


def test_unopposed_group_keeps_one_weight():
    buffers = Buffers()
    weights = buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0))
    assert weights[MINORITY].sum() == pytest.approx(1, abs=0.11)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_unopposed_group_keeps_its_trust():
    buffers = Buffers()
    weights = buffers.commit_buffers(30, buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0))
    assert weights[MINORITY].sum() == pytest.approx(1, abs=0.11)
    assert buffers.chain.get_trusts().min() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_lone_trainer_with_a_mild_opposition_keeps_its_trust():
    buffers = Buffers()
    buffers.commit_buffers(12, buffers.create_shifts(1, -0.3, 0.035))
    assert buffers.chain.get_trusts()[0] == 1


def test_group_with_a_mild_opposition_loses_its_trust():
    buffers = Buffers()
    buffers.commit_buffers(12, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.035))
    assert buffers.chain.get_trusts()[MINORITY].mean() < 0.3


@pytest.mark.parametrize(
    ("mean_norm", "turned_count", "spread", "is_exceeded"),
    [(0.6, 1, 0.05, True), (0.3, 1, 0.05, False), (0.6, 8, 0.05, False), (0.6, 1, 0.4, False)],
    ids=["turn", "mean_of_noise", "common_oscillation", "few_dimensions"],
)
def test_turn_counts_only_against_a_long_mean_and_unlike_the_others(mean_norm, turned_count, spread, is_exceeded):
    rows, directions, ones = np.zeros(8, DIRECTION_TYPE), np.eye(8, DIRECTION_WIDTH), np.ones(8)
    rows["mean"] = mean_norm * directions
    directions[:turned_count] *= -1
    ratios = compute_turn_ratios(rows, directions, ones, ones, spread)
    assert (ratios > 1).tolist() == [is_exceeded] + [False] * 7


@pytest.mark.parametrize("trainer_count", [MAX_TRAINER_COUNT, MAX_TRAINER_COUNT + 1])
def test_only_a_small_roster_stores_directions(trainer_count):
    buffers = Buffers(trainer_count)
    buffers.commit_buffers(2)
    expected_count = trainer_count * (trainer_count <= MAX_TRAINER_COUNT)
    assert len(decode_state(buffers).direction_rows) == expected_count * DIRECTION_TYPE.itemsize


def test_privacy_policy_discards_the_directions():
    buffers = Buffers()
    buffers.commit_buffers(2)
    assert decode_state(buffers).direction_rows
    policy = PrivacyPolicy(start_time=datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC))
    buffers.chain.roster = replace(buffers.chain.roster, privacy=policy)
    buffers.commit_buffers(2)
    assert not decode_state(buffers).direction_rows


@pytest.mark.parametrize(("other_norm", "is_limited"), [(0.0, False), (0.7, True)], ids=["private", "not_private"])
def test_turn_counts_only_if_most_updates_are_more_than_noise(monkeypatch, other_norm, is_limited):
    """The first trainer reverses its own direction. The tests that would also notice that are off."""
    for name in ("record_reversals", "compute_dominance_ratios"):
        monkeypatch.setattr(f"volary.aggregation.rule8.filter.decision.{name}", lambda *_: np.zeros(8))
    buffers = Buffers(8)
    shifts = buffers.rng.standard_normal((8, LAYOUT.size)) * np.array([0.7] + [other_norm] * 7)[:, None]
    buffers.commit_buffers(24, shifts)
    shifts[0] *= -1
    assert (buffers.commit_buffers(1, shifts)[0] < 0.1) == is_limited


def test_one_trainer_per_bank_that_negates_the_first_descent_is_rejected():
    buffers = Buffers(trainers_per_bank=4)
    signs = np.where(np.arange(TRAINER_COUNT) % 4, 1, -1)
    buffers.commit_buffers(3, 0.15 * np.outer(signs, buffers.direction))
    trusts = buffers.chain.get_trusts()
    assert trusts[signs < 0].mean() < 0.1 and trusts[signs > 0].min() == 1


def test_direction_that_over_f_trainers_share_is_not_limited():
    buffers = Buffers()
    assert buffers.commit_buffers(1, buffers.create_shifts(BYZANTINE_COUNT + 2, 1.0, 0.0)).min() == 1


def test_tensor_with_a_small_norm_does_not_hide_a_group():
    buffers, is_second = Buffers(), np.arange(LAYOUT.size) >= LAYOUT.offsets[1]
    shifts = buffers.create_shifts(BYZANTINE_COUNT, 1.0, 0.0) * is_second
    assert buffers.commit_buffers(1, shifts, np.where(is_second, 0.05, 1.0))[MINORITY].max() < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/repayment.md")
def test_steady_push_of_one_trainer_is_never_rejected():
    buffers = Buffers()
    assert min(buffers.commit_buffers(1, buffers.create_shifts(1, 10.0, 0.0))[0] for _ in range(60)) >= 0.1


def test_steady_push_of_one_trainer_loses_its_weight_and_recovers_slowly():
    buffers = Buffers()
    weights = [buffers.commit_buffers(1, buffers.create_shifts(1, 10.0, 0.0))[0] for _ in range(60)]
    assert np.mean(weights[10:]) < 0.2
    assert buffers.commit_buffers(20)[0] < 0.7
    assert buffers.commit_buffers(round(2 * RECOVERY_ROUNDS))[0] > 0.9


@pytest.mark.parametrize(
    ("member_factor", "other_factor"),
    [(-0.3, 0.0), (-0.3, 0.035), (0.5, 0.0)],
    ids=["changed_labels", "opposed", "new_pattern"],
)
def test_no_steady_request_keeps_a_trainer_excluded(member_factor, other_factor):
    buffers = create_trained_buffers()
    shifts = buffers.create_shifts(1, member_factor, other_factor)
    weights = [buffers.commit_buffers(1, shifts)[0] for _ in range(450)]
    assert min(weights[:40]) < 0.1
    assert np.mean(weights[-50:]) > 0.1


def test_rejected_trainers_cannot_frame_a_trainer_by_copying_it():
    buffers = Buffers()
    buffers.commit_buffers(4, buffers.create_shifts(BYZANTINE_COUNT, -0.3, 0.1))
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


def test_rule_version_7_continues_from_the_state():
    buffers = Buffers()
    buffers.commit_buffers(3)
    clock, buffers.chain.rule_version = buffers.chain.get_state().clock, 7
    buffers.commit_buffers(1)
    assert buffers.chain.get_state().clock == clock + buffers.trainer_count


def decode_state(buffers):
    return decode_filter_state(buffers.chain.record.rule_state, TRAINER_COUNT, BYZANTINE_COUNT)


def test_evidence_follows_the_trainer_across_roster_changes():
    buffers = create_trained_buffers()
    buffers.commit_buffers(4, np.roll(buffers.create_shifts(1, -0.3, 0.0), 7, axis=0))
    keys = np.frombuffer(decode_state(buffers).trainer_rows, HISTORY_TYPE)["key"]
    (expected_key,) = keys[np.frombuffer(decode_state(buffers).evidence_rows, ROW_TYPE)["reversal_ratio"] > 2]
    for trainer in buffers.chain.trainers[-5:]:
        buffers.chain.roster.members[f"{trainer}-new"] = buffers.chain.roster.members.pop(trainer)
    buffers.chain.commit_updates({index: buffers.rng.standard_normal(LAYOUT.size) for index in range(8, 35)})
    keys = np.frombuffer(decode_state(buffers).trainer_rows, HISTORY_TYPE)["key"]
    assert len(keys) == TRAINER_COUNT - 5
    assert keys[np.frombuffer(decode_state(buffers).evidence_rows, ROW_TYPE)["reversal_ratio"] > 2] == [expected_key]


def test_buffer_with_tiny_norm_bounds_does_not_replace_the_progress():
    buffers = create_trained_buffers()
    before = decode_state(buffers).progress.decode_sketch(LAYOUT.size)
    buffers.commit_buffers(1, factors=1e-9)
    after = decode_state(buffers).progress.decode_sketch(LAYOUT.size)
    assert np.linalg.norm(after - before) < 0.5 * np.linalg.norm(before)


class ScoredTrainer:
    def __init__(self):
        self.histories, self.rows = np.zeros(1, HISTORY_TYPE), np.zeros(1, ROW_TYPE)

    def record_rounds(self, round_count, ratio, updates_per_round=1, norm=1.0):
        """Return the trust after each update, whose dominance has `ratio`."""
        values = [np.full(1, value) for value in (0.0, ratio, norm / updates_per_round, 1 / updates_per_round)]
        trusts = []
        for _ in range(round_count * updates_per_round):
            record_scores(self.histories, self.rows, *values)
            trusts.append(compute_trusts(self.histories, 0.0)[0])
        return trusts


@pytest.mark.parametrize("updates_per_round", [1, 8])
@pytest.mark.parametrize(("attack_rounds", "pause_rounds"), [(5, 1), (5, 5), (10, 20)])
def test_pauses_keep_little_of_a_dominant_trainers_weight(attack_rounds, pause_rounds, updates_per_round):
    trainer, trusts = ScoredTrainer(), []
    for _ in range(20):
        trusts += trainer.record_rounds(attack_rounds, 100.0, updates_per_round)
        trainer.record_rounds(pause_rounds, -100.0, updates_per_round)
    assert np.mean(trusts) < 0.1


def test_negligible_updates_do_not_erase_the_evidence():
    trainer = ScoredTrainer()
    trainer.record_rounds(3, 100.0)
    trainer.record_rounds(round(RECOVERY_ROUNDS), -100.0, norm=1e-5)
    assert trainer.record_rounds(1, 100.0)[-1] < 0.05
