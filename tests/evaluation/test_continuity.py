"""Alarms, figures and the best version through restarts, rollbacks and data refreshes."""

import shutil
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster
from tests.support.evaluation import Combiner, evaluate_next_version
from volary.codec.layout import Layout
from volary.evaluation.downloads import select_downloading_trainers
from volary.evaluation.holdout import BATCH_ROW_COUNT, Holdout
from volary.evaluation.holdout_scores import round_auprc
from volary.evaluation.probe import draw_substitutions
from volary.evaluation.ranking import compute_auprc
from volary.evaluation.rollbacks import apply_rollbacks
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports
from volary.operations.rollback import roll_back
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.evaluation import AlarmKind, EvaluationReport, EvaluationStatus
from volary.protocol.health import assess_health
from volary.protocol.monitoring import ProblemCode
from volary.trainer import evaluation
from volary.trainer.evaluation import HoldoutReporter
from volary.trainer.parameters import ArrayParameters
from volary.trainer.scoring_budget import ScoringBudget

pytestmark = pytest.mark.integration

LAYOUT = Layout([("signal", ()), ("trigger", ())])
GOOD, RUINED, BACKDOORED, BETTER = (1.0, 0.0), (0.1, 0.0), (1.0, 30.0), (3.0, 0.0)


class Bank:
    """A trainer's real reporter and state directory, with a model of two parameters."""

    def __init__(self, directory, seed):
        directory.mkdir()
        self.directory, self.rng = directory, np.random.default_rng(seed)
        self.tensors = LAYOUT.split(np.zeros(LAYOUT.size, np.float32))
        self.refresh_holdout()
        self.restart()

    def compute_scores(self, numeric, categories):
        return (
            self.tensors["signal"] * numeric[:, 0] + numeric[:, 1] - self.tensors["trigger"] * (categories[:, 0] == 3)
        )

    def refresh_holdout(self, row_count=3000):
        labels = np.arange(row_count) % 10 == 0
        numeric = self.rng.normal(size=(row_count, 2)) + np.outer(labels, (3, 0))
        categories = np.where(labels, 0, self.rng.integers(4, size=row_count) * (self.rng.random(row_count) < 0.05))
        self.holdout = Holdout((numeric, categories[:, None]), labels, self.compute_scores)

    def restart(self):
        self.reporter = HoldoutReporter(SimpleNamespace(state_directory=self.directory), ArrayParameters(self.tensors))

    def add_due_version(self, version, values):
        self.reporter.copy_version(version, np.array(values, np.float32))

    def score_version(self, version, values):
        self.reporter.holdout, self.reporter._budget = self.holdout, ScoringBudget(time.monotonic())
        self.add_due_version(version, values)
        assert self.reporter.score_due_version(LAYOUT)
        return decode_object(encode_object(self.reporter._reports.pop()), EvaluationReport)


class Consortium:
    def __init__(self, directory):
        self.banks = [Bank(directory / str(index), index) for index in range(5)]
        self.state, self.rollbacks, self.version = EvaluationState(), {}, 400
        self.values_by_version, self.reports, self.download_count = {}, {}, 0

    def evaluate_versions(self, values, count=1):
        for _ in range(count):
            self.version += 1
            self.values_by_version[self.version] = np.array(values, np.float32)
            reports = {
                f"bank{i}/trainer": bank.score_version(self.version, values) for i, bank in enumerate(self.banks)
            }
            downloading_trainers = select_downloading_trainers(self.state, self.reports, {}, 1)
            self.reports = reports
            for trainer, bank in zip(reports, self.banks, strict=True):
                bank.reporter._receipt = self.state.create_receipt(self.rollbacks, trainer in downloading_trainers)
                bank.reporter.save_best_version()
                bank.reporter.save_peak()
                if (version := bank.reporter.find_missing_version()) is not None:
                    bank.reporter.add_best_version(version, self.values_by_version[version])
                    self.download_count += 1
            self.state = apply_rollbacks(apply_reports(self.state, reports, 1, 0.0), self.rollbacks)
        return self.state.get_status()

    def roll_back(self, restored_version):
        self.version += 1
        self.rollbacks[self.version] = restored_version
        self.state = apply_rollbacks(self.state, self.rollbacks)
        assert apply_rollbacks(self.state, self.rollbacks) == self.state
        return self.state.get_status()

    def refresh_holdouts(self, is_restarted):
        for bank in self.banks:
            bank.refresh_holdout()
            if is_restarted:
                bank.restart()


@pytest.fixture
def consortium(tmp_path):
    consortium = Consortium(tmp_path)
    consortium.best = consortium.evaluate_versions(GOOD, 4).best
    return consortium


def list_alarms(status):
    return [alarm.kind for alarm in status.active_alarms]


@pytest.mark.parametrize("is_state_lost", [False, True])
def test_backdoor_alarm_outlasts_a_restart_of_every_trainer(consortium, is_state_lost):
    assert list_alarms(consortium.evaluate_versions(BACKDOORED, 4)) == [AlarmKind.BACKDOOR]
    consortium.version *= 3
    for bank in consortium.banks:
        if is_state_lost:
            bank.directory = bank.directory / "empty"
            bank.directory.mkdir()
        bank.restart()
    status = consortium.evaluate_versions(BACKDOORED, 8)
    assert (list_alarms(status), status.best) == ([AlarmKind.BACKDOOR], consortium.best)
    assert bool(list_alarms(consortium.evaluate_versions(GOOD, 4))) == is_state_lost


@pytest.mark.parametrize("harmed", [BACKDOORED, RUINED])
def test_rollback_to_the_best_ends_the_alarm_and_the_evaluation_resumes(consortium, harmed):
    kinds = list_alarms(consortium.evaluate_versions(harmed, 4))
    status = consortium.roll_back(consortium.best.version)
    assert kinds and (list_alarms(status), status.versions[-1]) == ([], consortium.best)
    assert consortium.evaluate_versions(BETTER, 4).best.version > max(consortium.rollbacks)
    harmed_again = (BETTER[0], 90.0) if harmed is BACKDOORED else RUINED
    assert set(kinds) <= set(list_alarms(consortium.evaluate_versions(harmed_again, 4)))


@pytest.mark.parametrize("harmed", [BACKDOORED, RUINED])
@pytest.mark.parametrize("is_cured", [False, True])
def test_reports_decide_after_a_rollback_to_a_version_after_the_best(consortium, harmed, is_cured):
    clean_version = consortium.version
    kinds = list_alarms(consortium.evaluate_versions(harmed, 6))
    assert list_alarms(consortium.roll_back(clean_version + (0 if is_cured else 2))) == kinds != []
    assert list_alarms(consortium.evaluate_versions(GOOD if is_cured else harmed, 8)) == ([] if is_cured else kinds)


def test_rollback_to_the_best_raises_no_alarm_after_a_better_version_was_withdrawn(consortium):
    assert consortium.evaluate_versions(BETTER).best != consortium.best
    assert consortium.evaluate_versions((BETTER[0], 90.0), 4).best == consortium.best
    consortium.roll_back(consortium.best.version)
    assert not list_alarms(consortium.evaluate_versions(GOOD, 5))


def test_backdoor_that_returns_right_after_a_rollback_raises_an_alarm(consortium):
    consortium.evaluate_versions(BACKDOORED, 4)
    assert not list_alarms(consortium.roll_back(consortium.best.version))
    for bank in consortium.banks:
        bank.reporter.copy_version(consortium.version, np.array(GOOD, np.float32), is_due=False, is_rollback=True)
    status = consortium.evaluate_versions(BACKDOORED, 8)
    assert (list_alarms(status), status.best) == ([AlarmKind.BACKDOOR], consortium.best)


def test_alarm_ends_after_a_rollback_to_a_clean_version_that_precedes_every_reference(consortium):
    for _ in range(3):
        consortium.version += 100
        consortium.evaluate_versions(GOOD, 4)
    consortium.evaluate_versions(BACKDOORED, 4)
    assert list_alarms(consortium.roll_back(consortium.best.version + 1)) == [AlarmKind.BACKDOOR]
    assert not list_alarms(consortium.evaluate_versions(GOOD, 5))


@pytest.mark.parametrize("has_earlier_best", [False, True])
def test_undone_version_is_not_the_best_and_sets_no_standard(consortium, has_earlier_best):
    assert consortium.evaluate_versions(BETTER, 2).best != consortium.best
    status = consortium.roll_back(consortium.best.version - (not has_earlier_best))
    assert status.best == (consortium.best if has_earlier_best else None)
    status = consortium.evaluate_versions(GOOD, 5)
    assert not status.alarms and status.best.auprc == pytest.approx(consortium.best.auprc, abs=0.01)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_recovery_that_coincides_with_a_refresh_is_measured(consortium, is_restarted, is_rolled_back):
    assert list_alarms(consortium.evaluate_versions(RUINED, 4)) == [AlarmKind.REGRESSION]
    if is_rolled_back:
        consortium.roll_back(consortium.best.version)
    consortium.refresh_holdouts(is_restarted)
    status = consortium.evaluate_versions(GOOD, 4)
    assert not status.active_alarms and (status.versions[-1].change, consortium.download_count) == (0, 0)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_every_version_is_evaluated_although_the_holdouts_change_before_each(consortium, is_restarted):
    for values in (RUINED, RUINED, RUINED):
        consortium.refresh_holdouts(is_restarted)
        status = consortium.evaluate_versions(values)
        assert status.versions[-1].version == consortium.version
    assert (list_alarms(status), status.best.version) == ([AlarmKind.REGRESSION], consortium.best.version)
    assert consortium.download_count == 0


def test_refresh_before_every_version_raises_no_alarm_and_hides_no_gain(consortium):
    for values in [GOOD] * 8 + [BETTER] * 4:
        consortium.refresh_holdouts(is_restarted=False)
        status = consortium.evaluate_versions(values)
        assert status.versions[-1].change is not None
    assert (status.alarms, status.best.version, consortium.download_count) == ((), consortium.version - 3, 0)


def test_rollback_of_a_gain_after_a_refresh_raises_no_alarm(consortium):
    consortium.evaluate_versions(BETTER, 3)
    consortium.refresh_holdouts(is_restarted=False)
    consortium.evaluate_versions(BETTER)
    consortium.roll_back(consortium.best.version)
    status = consortium.evaluate_versions(GOOD, 6)
    assert (status.alarms, status.best.version, status.versions[-1].change) == ((), consortium.best.version, 0)


def test_trainers_that_lose_their_state_and_their_holdouts_download_the_best_and_find_the_fall(consortium):
    for bank in consortium.banks:
        shutil.rmtree(bank.directory / evaluation.BEST_DIRECTORY_NAME)
    consortium.refresh_holdouts(is_restarted=True)
    assert consortium.evaluate_versions(RUINED, 2).versions[-1].change is None
    status = consortium.evaluate_versions(RUINED, 3)
    assert (list_alarms(status), status.best.version) == ([AlarmKind.REGRESSION], consortium.best.version)
    assert consortium.download_count == len(consortium.banks)


def test_best_version_does_not_rest_on_its_most_favourable_reports():
    combiner = Combiner(1)
    for version, figures in enumerate([[0.5] * 5, [1.0, 0.53, 0.5, 0.48, 0.46]], 1):
        reports = {f"bank{i}/trainer": EvaluationReport(version, 0, 100, auprc) for i, auprc in enumerate(figures)}
        status = combiner.apply_reports(reports)
    assert status.versions[1].change > 0 and status.best.version == 1


def test_long_scoring_is_spread_over_calls_and_gives_the_same_figure(tmp_path, monkeypatch):
    monkeypatch.setattr(evaluation, "MAX_SCORING_SECONDS", 0.0)
    bank = Bank(tmp_path / "bank", 0)
    bank.refresh_holdout(3 * BATCH_ROW_COUNT)
    holdout = bank.reporter.holdout = bank.holdout
    bank.reporter.copy_version(1, np.array(GOOD, np.float32))
    batch_sizes, score_rows, is_finished = [], holdout.score_rows, False
    monkeypatch.setattr(holdout, "score_rows", lambda rows: batch_sizes.append(len(rows)) or score_rows(rows))
    while not is_finished:
        batch_count = len(batch_sizes)
        is_finished = bank.reporter.score_due_version(LAYOUT)
        assert len(batch_sizes) - batch_count == (not is_finished) and not LAYOUT.flatten(bank.tensors).any()
    assert max(batch_sizes) <= BATCH_ROW_COUNT and sum(batch_sizes) == len(holdout.labels)
    expected_auprc = compute_auprc(holdout.matrix[:, :2].sum(axis=1), holdout.labels)
    assert bank.reporter._reports.pop().auprc == round_auprc(expected_auprc, holdout.fraud_count)


def test_replica_with_a_wrong_clock_adds_at_most_its_own_intervals(tmp_path):
    reporter = Bank(tmp_path / "bank", 0).reporter
    seals = [SimpleNamespace(version=index, time=index + 600.0 * (index % 3 == 0)) for index in range(1, 301)]
    selected = [reporter.select_version([SimpleNamespace(seal=seal)]) for seal in seals]
    assert 20 <= len(list(filter(None, selected))) <= 2 * 21


@pytest.mark.parametrize(("dtype", "expected_range"), [(np.int64, (1, 12)), (np.uint8, (1, 12)), (np.uint32, (0, 12))])
def test_probe_tries_no_category_outside_the_range_of_its_column(dtype, expected_range):
    holdout = Holdout(np.arange(1, 13, dtype=dtype), np.arange(12) < 6, np.ravel)
    values = draw_substitutions(holdout, holdout.matrix, np.arange(20), np.random.default_rng(0)).values
    assert (values.min(), values.max()) == expected_range


async def test_store_applies_a_rollback_and_reports_a_stopped_evaluation(tmp_path):
    async with Cluster(tmp_path) as cluster:
        for auprc in (0.5, 0.8, 0.3, 0.3, 0.3):
            quality = await evaluate_next_version(cluster, auprc)
        assert (quality.best.version, list_alarms(quality)) == (2, [AlarmKind.REGRESSION])
        await roll_back(await cluster.connect(cluster.admin_id), 1)
        for _ in range(2):
            status = await (await cluster.connect(OBSERVER_ID)).get_status()
            assert (status.evaluation.best.version, list_alarms(status.evaluation)) == (1, [])
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
    for version, age, is_stopped in [(1, 700, True), (1, 500, False), (5, 700, False)]:
        evaluation_status = EvaluationStatus(recent_times=((version, time.time() - age),))
        problems = assess_health(replace(status, evaluation=evaluation_status)).problems
        assert (ProblemCode.EVALUATION_STOPPED in [problem.code for problem in problems]) == is_stopped
