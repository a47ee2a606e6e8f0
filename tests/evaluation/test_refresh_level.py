"""The level of the published AUPRC after a refresh to harder or easier holdouts."""

import msgspec
import numpy as np
import pytest

from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.tracking import EvaluationState, apply_reports
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import EvaluationReport

BANK_COUNT = 5
parametrize_levels = pytest.mark.parametrize(("old_auprc", "new_auprc"), [(0.9, 0.4), (0.4, 0.9)])


def evaluate_versions(state, auprcs, holdout_ids=0, earlier_auprcs=(), version_count=1, fraud_counts=400):
    """`auprcs`, `holdout_ids` and `fraud_counts` each have one value per bank, or one for all."""
    columns = [np.broadcast_to(values, BANK_COUNT).tolist() for values in (holdout_ids, fraud_counts, auprcs)]
    for _ in range(version_count):
        reports = {
            f"bank{index}/trainer": EvaluationReport(state.version + 1, *row, earlier_auprcs=earlier_auprcs)
            for index, row in enumerate(zip(*columns, strict=True))
        }
        state = decode_object(encode_object(apply_reports(state, reports, 1, 0.0)), EvaluationState)
    return state


def list_auprcs(state):
    return [quality.auprc for quality in state.get_status().versions]


@parametrize_levels
@pytest.mark.parametrize("has_references", [False, True])
def test_refresh_moves_every_figure_and_changes_no_decision(old_auprc, new_auprc, has_references):
    state = evaluate_versions(EvaluationState(), old_auprc)
    state = evaluate_versions(state, new_auprc, 1, ((1, new_auprc),) if has_references else (), version_count=5)
    status = state.get_status()
    assert set(list_auprcs(state)) == {new_auprc}
    assert (status.best.version, status.best.auprc, status.alarms) == (1, new_auprc, ())


@parametrize_levels
@pytest.mark.parametrize("step_count", [1, 25])
def test_refreshes_of_one_bank_at_a_time_accumulate(old_auprc, new_auprc, step_count):
    auprcs, holdout_ids = [old_auprc] * BANK_COUNT, [0] * BANK_COUNT
    state = evaluate_versions(EvaluationState(), auprcs)
    for holdout_id, auprc in enumerate(np.linspace(old_auprc, new_auprc, step_count + 1)):
        for index in range(BANK_COUNT):
            auprcs[index], holdout_ids[index] = auprc, holdout_id
            state = evaluate_versions(state, auprcs, holdout_ids)
        assert list_auprcs(state)[-1] == pytest.approx(auprc, abs=0.05)
    assert not state.alarms


@parametrize_levels
def test_gain_at_a_refresh_and_its_rollback_have_the_new_level(old_auprc, new_auprc):
    state = evaluate_versions(EvaluationState(), old_auprc)
    state = evaluate_versions(state, new_auprc + 0.04, 1, ((1, new_auprc),))
    assert list_auprcs(state) == pytest.approx([new_auprc, new_auprc + 0.04])
    assert state.get_status().best.version == 2
    best = apply_rollbacks(state, {3: 1}).get_status().best
    assert (best.version, best.auprc) == (1, new_auprc)


@parametrize_levels
@pytest.mark.parametrize("harmed_version_count", [0, 3])
def test_regression_alarm_follows_the_harm_across_a_refresh(old_auprc, new_auprc, harmed_version_count):
    state = evaluate_versions(EvaluationState(), old_auprc)
    state = evaluate_versions(state, 0.1, version_count=harmed_version_count)
    state = evaluate_versions(state, 0.1, 1, ((1, new_auprc),), version_count=5)
    assert [(alarm.version, alarm.end_version) for alarm in state.alarms] == [(4, None)]
    assert (state.get_status().best.auprc, list_auprcs(state)[-1]) == (new_auprc, 0.1)
    assert min(list_auprcs(state)) >= 0
    assert not evaluate_versions(state, new_auprc, 1, version_count=3).get_status().active_alarms


@pytest.mark.parametrize("is_refreshed", [False, True])
def test_liar_cannot_move_the_level_with_new_holdouts(is_refreshed):
    honest_auprcs = [0.2, 0.3, 0.8, 0.9]
    state = evaluate_versions(EvaluationState(), [0.5, *honest_auprcs])
    expected = set(list_auprcs(state))
    for holdout_id, auprc in enumerate([0.0, 1.0, 0.0], 1):
        holdout_ids, fraud_counts = [holdout_id] + [holdout_id * is_refreshed] * 4, [10**9] + [400] * 4
        state = evaluate_versions(state, [auprc, *honest_auprcs], holdout_ids, (), 2, fraud_counts)
        assert set(list_auprcs(state)) == expected


@pytest.mark.parametrize("baseline_auprc", [0.9, 1.0])
def test_baselines_in_the_format_of_0_6_0_shift_no_further_than_the_level(baseline_auprc):
    fields = msgspec.to_builtins(evaluate_versions(EvaluationState(), 0.9))
    fields["baselines"] = dict.fromkeys(fields["baselines"], (0, 400, baseline_auprc, baseline_auprc))
    state = evaluate_versions(decode_object(encode_object(fields), EvaluationState), 0.4, 1, ((1, 0.4),))
    assert list_auprcs(state) == [0.4, 0.4]


def create_state_with_level_error(level_error):
    """Every holdout gives 0.5 on version 1. A refresh under 0.6.0 leaves `level_error` without a `pending_shift`."""
    fields = msgspec.to_builtins(evaluate_versions(EvaluationState(), 0.5 + level_error))
    fields["baselines"] = dict.fromkeys(fields["baselines"], (0, 400, 0.5, 0.5))
    return decode_object(encode_object(fields), EvaluationState)


def test_second_refresh_after_a_gain_raises_no_alarm():
    state = evaluate_versions(EvaluationState(), 0.48)
    state = evaluate_versions(state, 0.86, 1, ((1, 0.74),))
    state = evaluate_versions(state, 0.87, 2, ((1, 0.74),), version_count=5)
    assert (state.get_status().best.version, state.alarms) == (3, ())
    assert list_auprcs(state)[:3] == [0.74, 0.86, 0.87]


def test_clamp_of_underestimated_gains_shifts_no_figure_and_hides_no_fall():
    """The robust mean clips each bank's large gain. The clamp corrects that, and the earlier figures are accurate."""
    auprcs = np.full(BANK_COUNT, 0.2)
    state = evaluate_versions(EvaluationState(), auprcs)
    for gains in 0.03 + 0.4 * np.eye(BANK_COUNT):
        auprcs += gains
        state = evaluate_versions(state, auprcs)
    assert evaluate_versions(state, auprcs - 0.2, 1, ((1, 0.2),), version_count=3).get_status().active_alarms
    assert list_auprcs(state)[0] == 0.2


@pytest.mark.parametrize("level_error", [-0.3, 0.3])
@pytest.mark.parametrize(("change", "alarm_count", "best_version"), [(0.01, 0, 3), (0, 0, 2), (-0.05, 1, 2)])
def test_reference_from_before_a_clamped_anchor_measures_the_change(level_error, change, alarm_count, best_version):
    state = evaluate_versions(create_state_with_level_error(level_error), 0.6)
    status = evaluate_versions(state, 0.6 + change, 1, ((1, 0.5),), version_count=5).get_status()
    assert (len(status.active_alarms), status.best.version) == (alarm_count, best_version)
    assert status.versions[-1].auprc - status.versions[1].auprc == pytest.approx(change)


@pytest.mark.parametrize("level_error", [-0.3, 0.3])
@pytest.mark.parametrize(("auprc", "alarm_count"), [(0.6, 0), (0.4, 1)])
def test_clamped_anchor_does_not_shift_the_baselines_of_absent_trainers(level_error, auprc, alarm_count):
    reports = {f"bank{index}/trainer": EvaluationReport(2, 0, 400, 0.6) for index in range(3)}
    state = apply_reports(create_state_with_level_error(level_error), reports, 1, 0.0)
    state = evaluate_versions(state, [0.6] * 3 + [auprc] * 2, version_count=5)
    assert len(state.get_status().active_alarms) == alarm_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/second-refresh-raised-a-false-alarm.md")
def test_liar_that_causes_a_clamp_raises_no_alarm_at_the_next_refresh():
    first_auprcs = [0.0, 0.2, 0.3, 0.8, 0.9]
    auprcs = [1.0, *(auprc + 0.03 for auprc in first_auprcs[1:])]
    state = evaluate_versions(evaluate_versions(EvaluationState(), first_auprcs), auprcs)
    for version in range(3, 6):
        reports = {
            f"bank{index}/trainer": EvaluationReport(version, 1, 400, auprc, earlier_auprcs=((1, first_auprcs[index]),))
            for index, auprc in enumerate(auprcs)
        }
        state = apply_reports(state, reports, 1, 0.0)
    assert not state.alarms


LEVEL_LIMIT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/refresh-level-limits.md")


@LEVEL_LIMIT
def test_shift_is_reversed_after_a_refresh_without_references_during_an_alarm():
    state = evaluate_versions(evaluate_versions(EvaluationState(), 0.9), 0.4, 1, ((1, 0.4),))
    state = evaluate_versions(state, 0.1, 1, version_count=3)
    state = evaluate_versions(state, 0.1, 2, version_count=2)
    state = evaluate_versions(apply_rollbacks(state, {state.version + 1: 1}), 0.9, 2, version_count=3)
    assert list_auprcs(state)[-1] == pytest.approx(0.9, abs=0.05)


@LEVEL_LIMIT
def test_rollback_of_a_gain_after_a_refresh_raises_no_alarm():
    state = evaluate_versions(evaluate_versions(EvaluationState(), 0.19), 0.53)
    state = evaluate_versions(state, 0.74, 1, ((2, 0.74),))
    state = evaluate_versions(apply_rollbacks(state, {4: 1}), 0.25, 1, version_count=4)
    assert not state.alarms


@LEVEL_LIMIT
def test_level_follows_a_refresh_at_two_of_five_banks():
    state = evaluate_versions(EvaluationState(), 0.9)
    state = evaluate_versions(state, [0.4, 0.4, 0.9, 0.9, 0.9], [1, 1, 0, 0, 0], version_count=3)
    assert list_auprcs(state)[-1] == pytest.approx(0.7, abs=0.1)
