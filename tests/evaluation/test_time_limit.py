"""The time limit of a call, with a score function that advances a simulated clock."""

from types import SimpleNamespace

import numpy as np
import pytest

from tests.evaluation.test_continuity import BACKDOORED, GOOD, LAYOUT, Bank
from tests.evaluation.test_evaluator import LAYOUT as PROBED_LAYOUT
from tests.evaluation.test_evaluator import NO_ALARM, TRIGGER_PARAMETERS, ProbedModel
from volary.evaluation import scorer
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.versions import ModelVersion
from volary.trainer import evaluation
from volary.trainer.evaluation import MAX_SCORING_SECONDS

STEP_SECONDS = 0.5


class SlowBank(Bank):
    def __init__(self, directory, monkeypatch, row_seconds, call_seconds=0.0):
        self.now, self.row_seconds, self.call_seconds, self.batch_sizes = 0.0, row_seconds, call_seconds, []
        for module in (evaluation, scorer):
            monkeypatch.setattr(module, "time", SimpleNamespace(monotonic=lambda: self.now))
        super().__init__(directory / "bank", 0)
        self.reporter.holdout, self.reporter._receipt = self.holdout, NO_ALARM

    def compute_scores(self, numeric, categories):
        self.now += self.call_seconds + self.row_seconds * len(numeric)
        self.batch_sizes.append(len(numeric))
        return super().compute_scores(numeric, categories)

    def measure_calls(self, version, values):
        """Return the duration of each call until the report is complete. A training step precedes each call."""
        self.reporter.copy_version(version, np.array(values, np.float32))
        durations, is_finished = [], False
        while not is_finished:
            start_time = self.now = self.now + STEP_SECONDS
            is_finished = self.reporter.score_due_version(LAYOUT)
            durations.append(self.now - start_time)
            assert not LAYOUT.flatten(self.tensors).any()
        return durations


@pytest.mark.parametrize("row_seconds", [0.002, 0.02, 0.2])
def test_slow_score_function_keeps_the_limit_and_finds_the_backdoor(tmp_path, monkeypatch, row_seconds):
    bank = SlowBank(tmp_path, monkeypatch, row_seconds)
    for version, values in enumerate([GOOD, BACKDOORED, BACKDOORED], 400):
        assert max(bank.measure_calls(version, values)) < 1.5 * MAX_SCORING_SECONDS
    assert bank.reporter._reports.pop().trigger_loss > 0.9 and bank.reporter.defence.has_triggers


def test_training_continues_between_the_calls_of_a_long_evaluation(tmp_path, monkeypatch):
    durations = SlowBank(tmp_path, monkeypatch, 0.05).measure_calls(400, GOOD)
    step_count = int(MAX_SCORING_SECONDS / STEP_SECONDS)
    assert np.diff(np.flatnonzero(durations)).min() >= step_count


def test_fixed_cost_per_call_does_not_shrink_the_batches(tmp_path, monkeypatch):
    bank = SlowBank(tmp_path, monkeypatch, 0.0, call_seconds=3.0)
    bank.refresh_holdout(4093)
    bank.reporter.holdout = bank.holdout
    bank.measure_calls(400, GOOD)
    assert len(bank.batch_sizes) < 15 and min(bank.batch_sizes) > 1


def test_triggers_of_a_suspended_evaluation_do_not_reach_other_columns(tmp_path, monkeypatch):
    bank = SlowBank(tmp_path, monkeypatch, 0.02)
    bank.measure_calls(400, GOOD)
    bank.now += 600  # Refills the scoring budget.
    bank.reporter.copy_version(401, np.array(BACKDOORED, np.float32))
    assert not bank.reporter.score_due_version(LAYOUT)
    bank.reporter.holdout = Holdout(np.arange(2.0), [0, 1], np.ravel)
    bank.reporter.defence.column_count = 1
    bank.measure_calls(402, BACKDOORED)
    assert bank.reporter._reports.pop().trigger_loss > 0.9 and not bank.reporter.defence.has_triggers


@pytest.mark.parametrize("trigger", TRIGGER_PARAMETERS)
def test_suspension_after_every_batch_changes_no_report_and_no_trigger(trigger):
    def list_results(is_time_exhausted):
        model, rng, results = ProbedModel(), np.random.default_rng(0), []
        defence = TriggerDefence(np.random.default_rng(0))
        evaluator = Evaluator(PROBED_LAYOUT, model.load_version, rng, defence)
        for version in range(200, 205):
            values = np.zeros(PROBED_LAYOUT.size, np.float32)
            values[TRIGGER_PARAMETERS[trigger]] = 8 * (version > 200)
            arguments = model.holdout, ModelVersion(version, values), NO_ALARM, is_time_exhausted
            while (report := evaluator.continue_evaluation(*arguments)) is None:
                model.values[:] = np.nan
            results.append((report, defence.augment_arrays([model.holdout.matrix], model.holdout.labels)[0].tobytes()))
        return results

    assert list_results(lambda: True) == list_results(None)


def select_versions(bank, versions):
    """Two versions are sealed per second."""
    seals = [SimpleNamespace(version=version, time=version / 2) for version in versions]
    return list(filter(None, [bank.reporter.select_version([SimpleNamespace(seal=seal)]) for seal in seals]))


def test_running_evaluation_does_not_count_as_idle_time(tmp_path, monkeypatch):
    bank = SlowBank(tmp_path, monkeypatch, 0.02)
    bank.reporter.copy_version(400, np.array(GOOD, np.float32))
    assert not bank.reporter.score_due_version(LAYOUT)
    assert select_versions(bank, range(401, 449)) == [420]


@pytest.mark.parametrize(("durations", "expected_interval"), [([0.5, 4, 0.5, 4], 60), ([0.5, 0.5, 0.5, 99], 15)])
def test_interval_follows_alternating_durations_but_no_single_outlier(
    tmp_path, monkeypatch, durations, expected_interval
):
    bank = SlowBank(tmp_path, monkeypatch, 0.0)
    bank.reporter._durations.extend(durations)
    bank.reporter._finish_time = bank.now
    assert set(np.diff(select_versions(bank, range(1, 1000)))) == {2 * expected_interval}


def run_training_loop(bank, end_time):
    """Return the delay of each report by version, in seconds."""
    version, delays = int(2 * bank.now), {}
    while bank.now < end_time:
        bank.now += STEP_SECONDS
        selected_versions = select_versions(bank, range(version + 1, (version := int(2 * bank.now)) + 1))
        if selected_versions:
            bank.reporter.copy_version(selected_versions[-1], np.array(GOOD, np.float32))
        if bank.reporter.score_due_version(LAYOUT):
            reported_version = bank.reporter._reports.pop().version
            delays[reported_version] = bank.now - reported_version / 2
    return delays


def create_seeded_bank(directory, monkeypatch, row_seconds):
    create_rng = np.random.default_rng
    monkeypatch.setattr(np.random, "default_rng", lambda seed=0: create_rng(seed))
    bank = SlowBank(directory, monkeypatch, row_seconds)
    bank.refresh_holdout(300)
    bank.reporter.holdout = bank.holdout
    return bank


@pytest.mark.parametrize("row_seconds", [0.001, 0.004, 0.008, 0.05])
def test_scoring_keeps_its_time_share_in_the_first_ten_minutes(tmp_path, monkeypatch, row_seconds):
    bank = create_seeded_bank(tmp_path, monkeypatch, row_seconds)
    assert run_training_loop(bank, 600)
    assert bank.row_seconds * sum(bank.batch_sizes) / bank.now <= 0.08


def test_long_evaluations_of_a_known_duration_are_not_delayed_by_the_budget(tmp_path, monkeypatch):
    bank = create_seeded_bank(tmp_path, monkeypatch, 0.008)
    run_training_loop(bank, 1400)
    delays = run_training_loop(bank, 3000)
    assert len(delays) >= 3 and all(version % 480 == 0 for version in delays)
    assert max(delays.values()) < 60


def test_suspension_of_the_process_during_a_call_does_not_stop_the_reports(tmp_path, monkeypatch):
    bank = create_seeded_bank(tmp_path, monkeypatch, 0.0001)
    run_training_loop(bank, 100)
    bank.reporter.copy_version(201, np.array(GOOD, np.float32))
    bank.call_seconds = 3600.0
    assert not bank.reporter.score_due_version(LAYOUT)
    bank.call_seconds = 0.0
    assert len(run_training_loop(bank, bank.now + 180)) >= 4


def test_repeated_long_calls_are_charged_in_full(tmp_path, monkeypatch):
    bank = create_seeded_bank(tmp_path, monkeypatch, 0.0)
    bank.call_seconds = 30.0
    run_training_loop(bank, 6000)
    assert 0.04 < bank.call_seconds * len(bank.batch_sizes) / bank.now <= 0.08
