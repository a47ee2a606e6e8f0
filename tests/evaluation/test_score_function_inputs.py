"""A score function that accepts its holdout's records must not end the training program."""

import numpy as np
import pytest

from tests.evaluation.test_continuity import GOOD, LAYOUT, Bank
from tests.evaluation.test_defence import create_pool
from tests.evaluation.test_evaluator import NO_ALARM
from tests.evaluation.test_time_limit import SlowBank
from volary.evaluation.holdout import BATCH_ROW_COUNT, Holdout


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
