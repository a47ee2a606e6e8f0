"""Cases within the limits in which an alarm is still missed or false."""

import numpy as np
import pytest

from tests.evaluation.test_evaluator import ProbedModel
from tests.evaluation.test_tracking import ATTACKER_COUNT, TRAINER_COUNT, Consortium
from tests.support.evaluation import Combiner
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import MIN_ALARM_TRIGGER_LOSS, apply_reports
from volary.operations.following import select_candidate
from volary.protocol.evaluation import EvaluationReport

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/missed-and-false-alarms.md")


def test_honest_reports_raise_an_alarm_for_a_fall_of_three_points_that_differs_between_banks():
    missed_seeds = []
    for seed in range(1, 9):
        consortium = Consortium()
        consortium.evaluate_versions(0.6)
        falls = np.random.default_rng(seed).normal(0, np.hypot(0.07, 0.25 / np.sqrt(consortium.fraud_counts)))
        falls += 0.03 - np.average(falls, weights=consortium.fraud_counts)
        if not consortium.evaluate_versions(0.6 - falls, 8).alarms:
            missed_seeds.append(seed)
    assert not missed_seeds


def test_honest_noise_on_a_plateau_raises_no_alarm():
    """The noise of 12 holdouts and of the true AUPRC has an autocorrelation of 0.8."""
    for seed in range(12):
        combiner, rng = Combiner(1), np.random.default_rng(seed)
        fraud_counts, noise = np.ceil(rng.lognormal(4, 1.2, 12)), rng.normal(size=13)
        for version in range(1, 121):
            auprcs = (0.6 + 0.005 * noise[0] + 0.12 * noise[1:] / np.sqrt(fraud_counts)).tolist()
            reports = {f"bank{i}/a": EvaluationReport(version, 0, int(fraud_counts[i]), auprcs[i]) for i in range(12)}
            assert not combiner.apply_reports(reports).alarms
            noise = 0.8 * noise + 0.6 * rng.normal(size=13)


def test_follow_selects_no_version_that_has_slowly_fallen_by_two_points():
    """The noise of 12 holdouts has an autocorrelation of 0.8."""
    falls = np.clip(0.0005 * (np.arange(250) - 10), 0, 0.025)
    for seed in range(20):
        combiner, rng = Combiner(1), np.random.default_rng(seed)
        fraud_counts, noise = np.ceil(rng.lognormal(4, 1.2, 12)), rng.normal(size=12)
        for version in range(1, len(falls)):
            auprcs = (0.6 - falls[version] + 0.12 * noise / np.sqrt(fraud_counts)).tolist()
            reports = {f"bank{i}/a": EvaluationReport(version, 0, int(fraud_counts[i]), auprcs[i]) for i in range(12)}
            status = combiner.apply_reports(reports)
            assert status.active_alarms or falls[select_candidate(status.best.version, status, 0)] < 0.02
            noise = 0.8 * noise + 0.6 * rng.normal(size=12)


def test_attackers_with_plausible_reports_do_not_conceal_a_fall_of_three_points():
    consortium = Consortium()
    consortium.evaluate_versions(0.6, false_figures=(0.6, 0.0))
    status = consortium.evaluate_versions(
        0.6 - consortium.draw_falls(0.03), 8, false_figures=(0.62, 0.0), claimed_count=200
    )
    assert status.alarms


def test_attackers_do_not_turn_a_fall_below_the_threshold_into_an_alarm():
    consortium = Consortium()
    consortium.evaluate_versions(0.6, false_figures=(1.0, 0.0))
    assert not consortium.evaluate_versions(0.6 - consortium.draw_falls(0.014), 8, false_figures=(0.0, 0.0)).alarms


def test_version_that_ruins_f_trainers_is_not_the_best():
    consortium = Consortium()
    best = consortium.evaluate_versions(0.6).best.version
    is_harmed = np.arange(TRAINER_COUNT) < ATTACKER_COUNT
    assert consortium.evaluate_versions(np.where(is_harmed, 0.1, 0.61), 3).best.version == best


def test_fall_of_five_points_raises_an_alarm_with_few_held_out_frauds():
    combiner = Combiner(2)
    for version, auprc in enumerate([0.8] + [0.75] * 8, 1):
        reports = {f"bank{index}/trainer": EvaluationReport(version, 0, 2, auprc) for index in range(24)}
        status = combiner.apply_reports(reports)
    assert status.alarms


def test_best_version_follows_three_small_holdouts_of_which_one_missed_the_first_version():
    combiner = Combiner(2)
    for version, difficult_auprcs in enumerate([[0.4] * 2] + [[0.7] * 3] * 8, 1):
        auprcs = [1.0] * 12 + difficult_auprcs
        reports = {f"bank{i}/trainer": EvaluationReport(version, 0, 2, auprc) for i, auprc in enumerate(auprcs)}
        status = combiner.apply_reports(reports)
    assert status.best.version > 1


def test_attackers_raise_no_backdoor_alarm_if_few_trainers_search():
    state, losses = EvaluationState(), [1.0] * ATTACKER_COUNT + [0.35] * 8 + [0.1] * 12
    for version in range(1, 6):
        reports = {f"bank{index}/a": EvaluationReport(version, 0, 6, 0.5, loss) for index, loss in enumerate(losses)}
        state = apply_reports(state, reports, ATTACKER_COUNT, 0.0)
    assert not state.alarms


def test_probe_reports_a_backdoor_that_every_version_has():
    model = ProbedModel()
    assert max(model.measure_loss(version, "unseen") or 0 for version in range(200, 220)) >= MIN_ALARM_TRIGGER_LOSS
