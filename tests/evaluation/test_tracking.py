import numpy as np
import pytest

from tests.support.evaluation import Combiner
from volary.evaluation.combination import RobustMean, average_without_outliers, compute_weights
from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports, has_quorum
from volary.protocol.evaluation import AlarmKind, EvaluationReport

TRAINER_COUNT = 100
ATTACKER_COUNT = 10


class Consortium(Combiner):
    """Banks whose holdouts differ in size and difficulty."""

    def __init__(self):
        self.rng = np.random.default_rng(0)
        self.fraud_counts = np.ceil(self.rng.lognormal(3, 1.2, TRAINER_COUNT))
        self.offsets = self.rng.uniform(-0.15, 0.15, TRAINER_COUNT)
        self.holdout_id = 0
        super().__init__(ATTACKER_COUNT)

    def evaluate_versions(
        self, auprc, count=1, trigger_loss=0.0, false_figures=None, trainers=range(TRAINER_COUNT), claimed_count=10**9
    ):
        for _ in range(count):
            version = self.state.version + 1
            values = (auprc + self.offsets + self.rng.normal(0, 0.08 / np.sqrt(self.fraud_counts))).clip(0, 1)
            figures = [(int(n), float(value), trigger_loss) for n, value in zip(self.fraud_counts, values, strict=True)]
            if false_figures is not None:
                figures[:ATTACKER_COUNT] = [(claimed_count, *false_figures)] * ATTACKER_COUNT
            reports = {f"bank{i}/trainer": EvaluationReport(version, self.holdout_id, *figures[i]) for i in trainers}
            self.apply_reports(reports)
        return self.state.get_status()

    def draw_falls(self, mean_fall):
        """Return a fall for each bank. Small holdouts vary more, and the honest banks' pooled fall is `mean_fall`."""
        falls = self.rng.normal(0, 0.4 / np.sqrt(self.fraud_counts))
        return falls + mean_fall - np.average(falls[ATTACKER_COUNT:], weights=self.fraud_counts[ATTACKER_COUNT:])


@pytest.mark.parametrize("compute_mean", [RobustMean, average_without_outliers])
@pytest.mark.parametrize("seed", range(40))
def test_attackers_stay_within_the_stated_bound(seed, compute_mean):
    rng = np.random.default_rng(seed)
    attacker_count = int(rng.integers(1, 12))
    count = 2 * attacker_count + int(rng.choice([1, 2, 10, 80]))
    honest = (
        rng.choice([-0.01, 0.02], count - attacker_count) if seed % 2 else rng.normal(0, 0.02, count - attacker_count)
    )
    slack = max(0.25, attacker_count / count) * np.ptp(honest) + 1e-12
    honest_counts = np.ceil(rng.lognormal(2, 2, len(honest)))
    for false_value in (-1, 1, honest.max(), honest.min()):
        for claimed_count in (1, 50, 2**53):
            mean = compute_mean(
                [*honest, *[false_value] * attacker_count],
                [*honest_counts, *[claimed_count] * attacker_count],
                attacker_count,
            )
            assert honest.min() - slack <= mean.value <= honest.max() + slack


def test_weights_follow_fraud_counts_up_to_the_cap():
    weights = compute_weights(np.array([1.0, 2, 2, 2, 3, 1000]), 1)
    assert weights == pytest.approx([0.075, 0.15, 0.15, 0.15, 0.225, 0.25])


def test_quorum_needs_an_honest_majority_and_three_banks():
    assert has_quorum(["a/1", "b/1", "c/1"], 1)
    assert not has_quorum(["a/1", "b/1", "c/1", "d/1"], 2)
    assert not has_quorum(["a/1", "a/2", "b/1", "b/2"], 0)


def test_fall_raises_an_alarm_although_attackers_conceal_it_and_recovery_ends_it():
    consortium = Consortium()
    consortium.evaluate_versions(0.5, false_figures=(0.0, 0.0))
    best = consortium.evaluate_versions(0.63, 5, false_figures=(0.0, 0.0)).best.version
    status = consortium.evaluate_versions(0.59, 3, false_figures=(1.0, 0.0))
    assert [alarm.kind for alarm in status.active_alarms] == [AlarmKind.REGRESSION]
    assert consortium.evaluate_versions(0.29, 200, false_figures=(1.0, 0.0)).best.version == best
    assert not consortium.evaluate_versions(0.63, 3).active_alarms


def evaluate_slow_fall(consortium, fall):
    """Lower the AUPRC from 0.6 by a twentieth of a point per evaluation, then keep it for 40 evaluations."""
    for auprc in np.arange(0.6, 0.6 - fall, -0.0005):
        consortium.evaluate_versions(auprc)
    return consortium.evaluate_versions(0.6 - fall, 40)


def test_slow_fall_of_two_points_raises_no_alarm_and_gives_no_best_version():
    consortium = Consortium()
    status = evaluate_slow_fall(consortium, 0.02)
    assert not status.alarms and status.best.version < 10


def test_slow_fall_of_four_points_raises_an_alarm_that_lasts():
    assert evaluate_slow_fall(Consortium(), 0.04).active_alarms


@pytest.mark.parametrize("slow_fall", [0, 0.01])
def test_sudden_fall_of_two_points_raises_an_alarm_that_lasts(slow_fall):
    consortium = Consortium()
    assert not evaluate_slow_fall(consortium, slow_fall).alarms
    assert consortium.evaluate_versions(0.58 - slow_fall, 4).active_alarms
    assert consortium.evaluate_versions(0.58 - slow_fall, 100).active_alarms


def test_rollback_to_the_best_version_resets_the_drift():
    consortium = Consortium()
    best = evaluate_slow_fall(consortium, 0.02).best
    consortium.state = apply_rollbacks(consortium.state, {consortium.state.version + 1: best.version})
    assert consortium.evaluate_versions(0.58, 4).active_alarms


@pytest.mark.parametrize("false_gain", [0.0, 0.05, 0.4])
def test_attackers_do_not_conceal_a_fall_that_varies_between_banks(false_gain):
    consortium = Consortium()
    consortium.evaluate_versions(0.6, false_figures=(0.6, 0.0))
    assert consortium.evaluate_versions(
        0.6 - consortium.draw_falls(0.03), 8, false_figures=(0.6 + false_gain, 0.0)
    ).alarms


def test_attackers_with_ordinary_holdouts_do_not_conceal_a_fall_of_three_points():
    consortium = Consortium()
    consortium.evaluate_versions(0.6, false_figures=(0.6, 0.0))
    assert consortium.evaluate_versions(
        0.6 - consortium.draw_falls(0.03), 8, false_figures=(0.62, 0.0), claimed_count=50
    ).alarms


def test_attackers_cannot_raise_an_alarm():
    consortium = Consortium()
    consortium.evaluate_versions(0.6, 20, false_figures=(1.0, 0.0))
    assert not consortium.evaluate_versions(0.6, 100, false_figures=(0.0, 1.0)).alarms


def test_attackers_cannot_accumulate_their_bias_to_hide_a_slow_fall():
    consortium = Consortium()
    for progress in np.linspace(0, 1, 50).tolist():
        status = consortium.evaluate_versions(0.6 - 0.05 * progress, false_figures=(progress, 0.0))
    assert status.active_alarms
    assert status.best.version <= 10


def evaluate_fluctuating_model_with_rising_lies():
    consortium = Consortium()
    for progress in np.linspace(0, 1, 100).tolist():
        status = consortium.evaluate_versions(
            consortium.rng.normal(0.5, 0.03, TRAINER_COUNT), false_figures=(progress, 0.0)
        )
    return consortium, status, [quality.auprc for quality in status.versions]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="false holdout reports move the published AUPRC")
def test_attackers_cannot_raise_the_quality_of_a_fluctuating_model_step_by_step():
    _, status, auprcs = evaluate_fluctuating_model_with_rising_lies()
    assert np.mean(auprcs[80:]) < np.mean(auprcs[20:40]) + 0.01
    assert status.best.auprc < status.versions[0].auprc + 0.03


def test_bias_of_attackers_is_bounded_and_does_not_accumulate():
    consortium, _, auprcs = evaluate_fluctuating_model_with_rising_lies()
    # Within the honest range a lie biases each figure, but the bias does not carry over to the next one.
    assert np.mean(auprcs[80:]) == pytest.approx(np.mean(auprcs[70:80]), abs=0.01)
    assert np.abs(np.array(auprcs) - 0.5).max() < 0.25 * np.ptp(consortium.offsets)


def test_large_fall_at_more_than_f_trainers_raises_an_alarm():
    consortium = Consortium()
    consortium.evaluate_versions(0.8)
    is_affected = consortium.fraud_counts >= np.sort(consortium.fraud_counts)[-ATTACKER_COUNT - 1]
    assert consortium.evaluate_versions(0.8 - 0.4 * is_affected, 3).active_alarms


def test_change_does_not_depend_on_which_trainers_report():
    consortium = Consortium()
    consortium.evaluate_versions(0.6)
    status = consortium.evaluate_versions(0.6, 3, trainers=np.flatnonzero(consortium.offsets < 0))
    assert status.versions[-1].change == pytest.approx(0, abs=0.01) and not status.alarms


@pytest.mark.parametrize(("auprc", "offset"), [(0.6, -0.2), (0.5, 0.2)])
def test_new_holdouts_neither_start_nor_end_an_alarm(auprc, offset):
    consortium = Consortium()
    consortium.evaluate_versions(0.6)
    alarms = consortium.evaluate_versions(auprc, 3).alarms
    assert bool(alarms) == (auprc < 0.6)
    consortium.holdout_id = 1
    status = consortium.evaluate_versions(auprc + offset, 10)
    assert (status.alarms, status.versions[-1].version) == (alarms, 14)


def test_backdoor_alarm_withdraws_recent_best_versions():
    consortium = Consortium()
    for version in range(1, 31):
        status = consortium.evaluate_versions(0.3 + version / 100, trigger_loss=min(1.0, max(0, version - 20) / 8))
    assert [alarm.kind for alarm in status.active_alarms] == [AlarmKind.BACKDOOR]
    assert 15 < status.best.version <= 20


def test_attackers_and_a_few_noisy_searches_raise_no_backdoor_alarm():
    state, losses = EvaluationState(), [1.0] * 10 + [0.33] * 11 + [0.0] * 19
    for version in range(1, 6):
        reports = {f"bank{index}/a": EvaluationReport(version, 0, 6, 0.5, loss) for index, loss in enumerate(losses)}
        state = apply_reports(state, reports, 10, 0.0)
    assert not state.alarms


@pytest.mark.parametrize(
    ("changes", "expected_version"),
    [([0.1, 0.1, 0.1], 2), ([0.4, 0.4, 0.0], 1), ([0.4, 0.4, 0.05, -0.1], 1), ([-0.1, -0.1, -0.1], 1)],
)
def test_best_version_follows_the_few_holdouts_that_change_but_not_two_attackers(changes, expected_version):
    """Holdouts with one or two easy frauds have an AUPRC of 1 under every version."""
    combiner = Combiner(2)
    for version, factor in [(1, 0), (2, 1)]:
        figures = [0.5 + factor * change for change in changes] + [1.0] * 10
        reports = {f"bank{i}/trainer": EvaluationReport(version, 0, 2, auprc) for i, auprc in enumerate(figures)}
        status = combiner.apply_reports(reports)
    assert status.best.version == expected_version


@pytest.mark.parametrize(("high_count", "expected_version"), [(ATTACKER_COUNT + 1, 15), (ATTACKER_COUNT, 23)])
def test_late_backdoor_alarm_also_withdraws_versions_that_more_than_f_trainers_suspected(high_count, expected_version):
    combiner = Combiner(ATTACKER_COUNT)
    for version, count in enumerate([0] * 20 + [high_count] * 8 + [30] * 3, 1):
        reports = {
            f"bank{index}/a": EvaluationReport(version, 0, 50, 0.3 + version / 100, 0.5 * (index < count))
            for index in range(30)
        }
        status = combiner.apply_reports(reports)
    assert status.alarms and status.best.version == expected_version


def test_lasting_suspicion_of_a_minority_retains_a_bounded_number_of_versions():
    combiner = Combiner(1)
    for version in range(1, 61):
        reports = {
            f"bank{index}/a": EvaluationReport(version, 0, 50, version / 100, 0.5 * (index < 2)) for index in range(9)
        }
        combiner.apply_reports(reports)
    assert [item.version for item in combiner.state.candidates] == list(range(44, 61))
