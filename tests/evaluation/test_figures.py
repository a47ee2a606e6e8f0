"""Figures are measurements of the version that they name, whatever happens to the holdouts or to other versions."""

from pathlib import Path

import numpy as np
import pytest

from tests.support.evaluation import Combiner
from volary.evaluation.combination import compute_trimmed_mean
from volary.evaluation.downloads import select_downloading_trainers
from volary.evaluation.rollbacks import add_surviving_candidate, apply_rollbacks
from volary.evaluation.state import decode_state
from volary.evaluation.tracking import MAX_UNCONFIRMED_FALL
from volary.protocol.encoding import encode_object
from volary.protocol.evaluation import AlarmKind, EvaluationReport

BANK_COUNT = 5
parametrize_levels = pytest.mark.parametrize(("old_auprc", "new_auprc"), [(0.9, 0.4), (0.4, 0.9)])


class Consortium(Combiner):
    def __init__(self, bank_count=BANK_COUNT, max_byzantine_count=1):
        super().__init__(max_byzantine_count)
        self.bank_count = bank_count

    def evaluate_versions(self, auprcs, best_auprcs=None, count=1, splits="random"):
        """Every report has a new holdout. Each argument has one value per bank, or one for all."""
        columns = [np.broadcast_to(values, self.bank_count).tolist() for values in (auprcs, best_auprcs, splits)]
        for _ in range(count):
            version, best, reports = self.state.version + 1, self.state.get_status().best, {}
            for index, (auprc, best_auprc, split) in enumerate(zip(*columns, strict=True)):
                earlier = () if best_auprc is None else ((best.version, best_auprc),)
                reports[f"bank{index}/trainer"] = EvaluationReport(version, version, 400, auprc, None, earlier, split)
            status, self.reports = self.apply_reports(reports), reports
        return status

    def improve_versions(self, count):
        self.evaluate_versions(0.1)
        for index in range(1, count):
            self.evaluate_versions(0.1 + index / 400, 0.1 + (index - 1) / 400)


@parametrize_levels
@pytest.mark.parametrize("has_pairs", [False, True])
def test_refresh_changes_no_earlier_figure_and_no_decision(old_auprc, new_auprc, has_pairs):
    (consortium := Consortium()).evaluate_versions(old_auprc)
    status = consortium.evaluate_versions(new_auprc, new_auprc if has_pairs else None, 5)
    assert [item.auprc for item in status.versions] == [old_auprc] + [new_auprc] * 5
    assert (status.best.version, status.best.auprc, status.alarms) == (1, new_auprc if has_pairs else old_auprc, ())
    downloading_trainers = select_downloading_trainers(consortium.state, consortium.reports, {}, 1)
    assert len(downloading_trainers) == (0 if has_pairs else BANK_COUNT)


@parametrize_levels
@pytest.mark.parametrize(("change", "best_version", "alarm_count"), [(0.01, 2, 0), (-0.01, 1, 0), (-0.05, 1, 1)])
def test_change_at_a_refresh_is_measured(old_auprc, new_auprc, change, best_version, alarm_count):
    (consortium := Consortium()).evaluate_versions(old_auprc)
    assert consortium.evaluate_versions(new_auprc + change, new_auprc).versions[-1].change == change
    status = consortium.evaluate_versions(new_auprc + change, new_auprc + max(0, change), 3)
    assert (status.best.version, len(status.alarms)) == (best_version, alarm_count)


@pytest.mark.parametrize("seed", range(10))
def test_uneven_refreshes_and_an_attacker_raise_no_alarm_and_every_figure_is_within_the_honest_range(seed):
    rng, consortium = np.random.default_rng(seed), Consortium()
    consortium.evaluate_versions(0.5)
    for _ in range(50):
        levels = rng.uniform(0.1, 0.9, BANK_COUNT - 1).round(2)
        status = consortium.evaluate_versions([rng.integers(2), *levels], [rng.integers(2), *levels])
        assert levels.min() <= status.versions[-1].auprc <= levels.max()
    assert (status.alarms, status.best.version) == ((), 1)


def test_figure_follows_a_refresh_at_two_of_five_banks():
    assert compute_trimmed_mean([0.4, 0.4, 0.9, 0.9, 0.9], 1) == pytest.approx((2.2 / 3, 2.2 / 3 - 0.65))


@pytest.mark.parametrize(("bank_count", "max_attacker_count"), [(3, 0), (3, 1), (12, 1), (21, 10), (100, 10)])
def test_mean_of_the_honest_reports_is_within_the_margin_of_the_figure(bank_count, max_attacker_count):
    """Also without the margin's term for the sampling error."""
    rng = np.random.default_rng(0)
    for _ in range(50):
        auprcs, attacker_count = rng.beta(2, 1, bank_count), rng.integers(max_attacker_count + 1)
        auprcs[:attacker_count] = rng.choice([0, 1, rng.random()])
        figure = Consortium(bank_count, max_attacker_count).evaluate_versions(auprcs).best
        report_margin = figure.auprc_margin - np.sqrt(bank_count / 400) / (bank_count - max_attacker_count)
        covered_error = 1 if figure.auprc_margin == 1 else report_margin  # The published margin is at most 1.
        assert abs(figure.auprc - auprcs[attacker_count:].mean()) <= covered_error + 1e-4
        assert report_margin <= max_attacker_count / (bank_count - max_attacker_count) * np.ptp(auprcs) + 0.01


def test_claimed_fraud_count_does_not_move_the_figure():
    def measure_figure(claimed_count):
        counts = [claimed_count] * 2 + [20] * 18
        reports = {f"bank{i}/trainer": EvaluationReport(1, 0, count, i * 7 % 20 / 20) for i, count in enumerate(counts)}
        return Combiner(2).apply_reports(reports).best.auprc

    assert measure_figure(1) == measure_figure(10**9) == 0.475


def test_missing_pairs_neither_start_nor_end_an_alarm():
    (consortium := Consortium()).evaluate_versions(0.8)
    assert not consortium.evaluate_versions(0.1, [0.8, 0.8, None, None, None], 5).alarms
    assert consortium.evaluate_versions(0.1, 0.8, 3).active_alarms
    status = consortium.evaluate_versions(0.9, None, 5)
    assert status.active_alarms and status.best.version == 1


def test_attackers_cannot_lower_the_best_version_step_by_step():
    rng, consortium = np.random.default_rng(0), Consortium(40, 4)
    auprcs_by_version = {1: np.full(40, 0.6)}
    status = consortium.evaluate_versions(0.6)
    for version in range(2, 100):
        auprcs_by_version[version] = auprcs = 0.6 - 0.0005 * version + rng.normal(0, 0.01, 40)
        best_auprcs = auprcs_by_version[status.best.version]
        status = consortium.evaluate_versions(np.where(np.arange(40) < 4, best_auprcs + 0.015, auprcs), best_auprcs)
    assert auprcs_by_version[status.best.version][4:].mean() >= 0.6 - MAX_UNCONFIRMED_FALL
    assert [alarm.kind for alarm in status.active_alarms] == [AlarmKind.REGRESSION]


@pytest.mark.parametrize(("oldest_version", "expected_version"), [(0, 55), (56, None)])
def test_rollback_past_every_candidate_keeps_the_surviving_figures_and_a_best_version(oldest_version, expected_version):
    (consortium := Consortium()).improve_versions(164)
    state = add_surviving_candidate(consortium.state, 55, lambda version: version >= oldest_version)
    status = apply_rollbacks(state, {165: 55}).get_status()
    assert status.versions == tuple(item for item in consortium.state.versions if item.version <= 55) != ()
    assert (status.best and status.best.version) == expected_version


def test_rollback_to_a_worse_version_makes_the_best_of_its_time_the_best_again():
    (consortium := Consortium()).improve_versions(3)
    consortium.evaluate_versions(0.9, 0.91)  # Easier holdouts give this version the highest figure.
    for _ in range(20):
        consortium.evaluate_versions(0.5, 0.45)
    state = add_surviving_candidate(consortium.state, 4, lambda version: True)
    assert apply_rollbacks(state, {25: 4}).get_status().best == consortium.state.versions[2]


def test_long_alarm_does_not_displace_the_figures_that_a_rollback_would_keep():
    (consortium := Consortium()).improve_versions(20)
    consortium.evaluate_versions(0.0, 0.5, 200)
    assert [item.version for item in apply_rollbacks(consortium.state, {221: 20}).versions] == list(range(1, 21))


def test_size_of_the_state_does_not_depend_on_the_roster():
    sizes = []
    for bank_count in (300, 3000):
        (consortium := Consortium(bank_count)).improve_versions(3)
        sizes.append(len(encode_object(consortium.state)))
    (consortium := Consortium()).improve_versions(300)
    assert sizes[0] == sizes[1] and len(encode_object(consortium.state)) < 32_000


@pytest.mark.parametrize(
    ("splits", "expected"),
    [("time", "split by time"), ("random", "random split"), (["time"] * 4 + ["random"], "by time at 4 of 5 trainers")],
)
def test_figure_states_its_split(splits, expected):
    assert expected in Consortium().evaluate_versions(0.5, splits=splits).best.describe_split()


def test_state_of_release_0_7_0_keeps_its_best_version_figures_and_alarm():
    consortium = Consortium()
    consortium.state = decode_state((Path(__file__).parent / "state-0.7.0.bin").read_bytes())
    status = consortium.state.get_status()
    assert [item.auprc for item in status.versions] == [0.4, 0, 0, 0, 0.1]
    assert (status.best.version, [alarm.version for alarm in status.active_alarms]) == (1, [4])
    assert not consortium.evaluate_versions(0.5, 0.5, 3).active_alarms
