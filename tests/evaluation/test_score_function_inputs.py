"""A score function that accepts its holdout's records must not end the training program."""

import signal

import numpy as np
import pytest

from tests.evaluation.test_continuity import GOOD, LAYOUT, Bank
from tests.evaluation.test_defence import create_defended_model, create_pool
from tests.evaluation.test_evaluator import NO_ALARM
from tests.evaluation.test_time_limit import SlowBank
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.defence_probe import DefenceProbe
from volary.evaluation.holdout import BATCH_ROW_COUNT, Holdout
from volary.evaluation.probe import VersionPair
from volary.evaluation.scorer import VersionScorer
from volary.evaluation.trigger_pool import PoolEntry
from volary.evaluation.versions import ModelVersion


@pytest.fixture
def bank(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.trainer.evaluation.MAX_SCORING_SECONDS", float("inf"))
    bank = Bank(tmp_path / "bank", 0)
    bank.reporter._receipt = NO_ALARM
    return bank


def record_batches(bank, features, labels, versions):
    """Evaluate `versions` on a new holdout, and return the arguments of each call of its score function."""
    batches = []
    bank.holdout = Holdout(features, labels, lambda *arrays: batches.append(arrays) or bank.compute_scores(*arrays))
    for version in versions:
        bank.score_version(version, GOOD)
    return batches


@pytest.mark.parametrize("row_count", [2, 3, BATCH_ROW_COUNT + 1])
def test_padding_changes_no_score(row_count):
    features = np.arange(float(row_count))[:, None]
    holdout = Holdout(features, np.arange(row_count) < 1, np.squeeze)
    assert holdout.score_rows(holdout.matrix).tolist() == list(range(row_count))
    assert holdout.score_rows(holdout.matrix[-1:]).tolist() == [row_count - 1]


@pytest.mark.parametrize("fraud_count", [2, 3, 4])
def test_search_with_few_frauds_passes_at_least_three_records(bank, fraud_count):
    labels = np.arange(253) < fraud_count
    features = bank.rng.random((253, 2)) + np.outer(labels, (9, 0)), np.zeros((253, 1), np.int64)
    batches = record_batches(bank, features, labels, range(400, 404))
    assert min(len(numeric) for numeric, _ in batches) == 3


@pytest.mark.parametrize(("column", "value"), [(2, 3.0), (2, 0.0), (1, np.nan)])
def test_new_holdout_gets_no_trigger_value_that_only_the_previous_one_had(bank, column, value):
    bank.score_version(400, GOOD)
    bank.reporter._evaluator._defence_probe.pool = [*create_pool(column, value, 1.0), *create_pool(column, 1, 1.0)]
    labels = np.arange(200) < 20
    features = bank.rng.random((200, 2)) + np.outer(labels, (9, 0)), bank.rng.integers(1, 3, (200, 1))
    batches = record_batches(bank, features, labels, range(401, 425))
    numeric, categories = map(np.concatenate, zip(*batches, strict=True))
    assert np.isfinite(numeric).all() and np.unique(categories).tolist() == [1, 2]
    assert bank.reporter.defence.has_triggers


@pytest.mark.parametrize("is_replaced", [False, True])
def test_only_the_current_score_function_can_raise(tmp_path, monkeypatch, caplog, is_replaced):
    bank = SlowBank(tmp_path, monkeypatch, 0.02)
    functions = [bank.compute_scores]
    features = bank.holdout.matrix[:, :2], bank.holdout.matrix[:, 2:]
    bank.reporter.holdout = Holdout(features, bank.holdout.labels, lambda *arrays: functions[0](*arrays))
    bank.reporter.copy_version(400, np.array(GOOD, np.float32))
    assert not bank.reporter.score_due_version(LAYOUT)
    functions.clear()
    if is_replaced:
        bank.reporter.holdout = bank.holdout
        bank.measure_calls(401, GOOD)
        assert [report.version for report in bank.reporter._reports] == [401] and "IndexError" in caplog.text
    else:
        with pytest.raises(IndexError):
            bank.measure_calls(401, GOOD)


def test_replaced_holdout_does_not_swallow_the_exception_of_a_signal_handler(tmp_path, monkeypatch):
    def raise_error(*_):
        raise TimeoutError

    bank = SlowBank(tmp_path, monkeypatch, 0.02)
    bank.reporter.copy_version(400, np.array(GOOD, np.float32))
    assert not bank.reporter.score_due_version(LAYOUT)
    score_rows = bank.holdout.score_rows
    monkeypatch.setattr(bank.holdout, "score_rows", lambda rows: signal.raise_signal(signal.SIGHUP) or score_rows(rows))
    bank.refresh_holdout()
    bank.reporter.holdout, previous_handler = bank.holdout, signal.signal(signal.SIGHUP, raise_error)
    try:
        with pytest.raises(TimeoutError):
            bank.measure_calls(401, GOOD)
    finally:
        signal.signal(signal.SIGHUP, previous_handler)


def find_training_triggers(convert_scores):
    """Return the triggers after a backdoor in columns 5 to 7. `convert_scores` gets the scores and the numbers."""
    model, defence = create_defended_model()
    numeric, categories = model.holdout.matrix[:, :8], model.holdout.matrix[:, 8:].astype(np.int64)
    numeric[:, 4] = numeric[:, 5] + 1
    model.holdout = Holdout(
        (numeric, categories),
        model.holdout.labels,
        lambda *arrays: convert_scores(model.compute_scores(*arrays), arrays[0]),
    )
    for version in range(200, 212):
        model.measure_loss(version, "numeric" if version > 201 else None)
    return [trigger for trigger, _ in defence._fraud_triggers]


def test_trigger_that_makes_a_few_scores_nan_is_not_trained_on():
    def convert_scores(scores, numeric):
        return np.where((numeric[:, 5] > numeric[:, 4]) & (numeric[:, 4] < -1), np.nan, scores)

    triggers = find_training_triggers(convert_scores)
    assert all(4 in trigger.columns or 5 not in trigger.columns for trigger in triggers)


def test_trigger_that_saturates_the_score_is_trained_on():
    triggers = find_training_triggers(lambda scores, _: np.where(scores < -4, -np.inf, scores))
    assert any({5, 6, 7} <= set(trigger.columns) for trigger in triggers)


@pytest.mark.parametrize(("column", "is_alarm_trigger", "expected_count"), [(0, False, 0), (0, True, 1), (2, False, 1)])
def test_only_an_alarm_trigger_may_set_one_of_two_dependent_columns(
    monkeypatch, column, is_alarm_trigger, expected_count
):
    """The value 200 in column 0 is valid for each held-out record, but not for a training record with a larger one."""

    def find_triggers(*_):
        yield
        return [] if is_alarm_trigger else entries

    features, entries = np.arange(100.0)[:, None] + (1, 0, 0), create_pool(column, 200, 0.5)
    holdout = Holdout(features, np.arange(100) < 10, lambda rows: np.log(rows[:, 0] - rows[:, 1]))
    models = (ModelVersion(1, np.zeros(1, np.float32)),) * 2
    pair = VersionPair(VersionScorer(lambda _: None, holdout, is_timed=False), models, np.zeros((2, 100)))
    probe = DefenceProbe(np.random.default_rng(0))
    monkeypatch.setattr(probe, "_find_triggers", find_triggers)
    with np.errstate(all="ignore"):
        for _ in range(2):
            list(probe.update_triggers(pair, holdout, np.empty(0, np.intp), entries if is_alarm_trigger else []))
    assert len(probe.pool) == expected_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/trigger-made-training-diverge.md")
def test_trigger_is_not_written_into_a_training_record_for_which_it_is_invalid():
    def convert_scores(scores, numeric):
        return np.where(numeric[:, 5] > numeric[:, 4] + 100, np.nan, scores)

    defence, numeric = TriggerDefence(np.random.default_rng(0)), np.full((1000, 8), -200.0)
    defence.replace_triggers(PoolEntry(trigger, 1.0) for trigger in find_training_triggers(convert_scores))
    altered, _ = defence.augment_arrays([numeric, np.zeros((1000, 3), np.int64)], np.ones(1000))
    assert not np.isnan(convert_scores(np.zeros(1000), altered)).any()
