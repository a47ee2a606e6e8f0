"""Comparisons after the best version is withdrawn or undone, where its gain was limited to two of seven banks."""

import pytest

from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import AlarmKind, EvaluationReport

INITIAL_AUPRCS = [0.8] * 5 + [0.4] * 2
IMPROVED_AUPRCS = [0.799] * 5 + [0.8] * 2
RUINED_AUPRCS = [0.8] * 5 + [0.1] * 2


def evaluate_versions(state, auprcs, count, trigger_loss=0.0, holdout_id=0):
    """Each trainer reports the best version's AUPRC too. Versions before 24 have INITIAL_AUPRCS."""
    for _ in range(count):
        best_version = state.candidates[-1].version if state.candidates else 1
        best_auprcs = INITIAL_AUPRCS if best_version < 24 else IMPROVED_AUPRCS
        reports = {
            f"bank{index}/trainer": EvaluationReport(
                state.version + 2, holdout_id, 200, auprc, trigger_loss, ((best_version, best_auprcs[index]),)
            )
            for index, auprc in enumerate(auprcs)
        }
        state = decode_object(encode_object(apply_reports(state, reports, 1, 0.0)), EvaluationState)
    return state


def list_alarms(state):
    return [alarm.kind for alarm in state.get_status().active_alarms]


def roll_back(state, restored_version):
    rollbacks = {state.version + 1: restored_version}
    state = apply_rollbacks(state, rollbacks)
    assert apply_rollbacks(state, rollbacks) == state
    return state


def improve_two_banks(initial_bank_count=7):
    state = evaluate_versions(EvaluationState(), INITIAL_AUPRCS[:initial_bank_count], 10)
    initial_best = state.get_status().best
    state = evaluate_versions(evaluate_versions(state, INITIAL_AUPRCS, 1), IMPROVED_AUPRCS, 1)
    assert state.get_status().best.version == state.version
    return state, initial_best


@pytest.mark.parametrize("initial_bank_count", [5, 7])
def test_gain_of_a_withdrawn_version_counts_again_after_the_alarm(initial_bank_count):
    state, initial_best = improve_two_banks(initial_bank_count)
    state = evaluate_versions(state, IMPROVED_AUPRCS, 3, trigger_loss=0.9)
    assert state.get_status().best.version == initial_best.version
    state = evaluate_versions(state, [auprc - 0.001 for auprc in IMPROVED_AUPRCS], 3)
    assert state.get_status().best.version == state.version


@pytest.mark.parametrize("holdout_id", [0, 1])
@pytest.mark.parametrize("trigger_loss", [0.0, 0.9])
def test_rollback_to_an_earlier_best_version_raises_an_alarm_only_for_later_harm(trigger_loss, holdout_id):
    state, initial_best = improve_two_banks()
    state = evaluate_versions(state, IMPROVED_AUPRCS, 4, trigger_loss, holdout_id)
    state = roll_back(state, initial_best.version)
    assert not list_alarms(evaluate_versions(state, INITIAL_AUPRCS, 4, holdout_id=holdout_id))
    assert list_alarms(evaluate_versions(state, RUINED_AUPRCS, 4, holdout_id=holdout_id)) == [AlarmKind.REGRESSION]


def test_rollback_raises_no_alarm_for_trainers_that_joined_after_the_restored_version():
    state = evaluate_versions(EvaluationState(), INITIAL_AUPRCS[:5], 10)
    state = evaluate_versions(state, IMPROVED_AUPRCS, 4, trigger_loss=0.9)
    state = evaluate_versions(roll_back(state, state.get_status().best.version), INITIAL_AUPRCS, 4)
    assert not list_alarms(state)
    assert list_alarms(evaluate_versions(state, RUINED_AUPRCS, 4)) == [AlarmKind.REGRESSION]
