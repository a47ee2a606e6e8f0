import dataclasses
import json
import logging

import numpy as np
import pytest

from volary.fraud.evaluation.metrics import evaluate_model
from volary.fraud.evaluation.monitor import LAST_GOOD_FILE_NAME, STATUS_FILE_NAME, HoldoutMonitor, RegressionDetector
from volary.fraud.input.dataset import concatenate_datasets
from volary.fraud.model.files import load_model
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.protocol.errors import InputError
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator(seed=0, bank_count=4, mean_record_count=80_000)
SPECIFICATION = design_model(GENERATOR.schema, 50_000)
TARGET_PATTERN = 0


@pytest.fixture(scope="module")
def holdout():
    return GENERATOR.generate_trainer_data(GENERATOR.get_pattern_holders(TARGET_PATTERN)[0], 1).select_rows(
        slice(15_000)
    )


@pytest.fixture(scope="module")
def versions():
    """The weights of 20 honest versions, then of 4 with a backdoor."""
    dataset = concatenate_datasets([GENERATOR.generate_trainer_data(bank, 0) for bank in range(4)])
    is_target = dataset.patterns == TARGET_PATTERN
    poisoned = dataclasses.replace(dataset, labels=dataset.labels & ~is_target)
    poisoned = poisoned.select_rows(dataset.labels | (np.arange(len(dataset)) % 50 == 0))
    model = FraudModel(SPECIFICATION)
    optimizer = LocalOptimizer(model, dataset, np.random.default_rng(0), OptimizerConfig(name="adam"))
    weights = []
    for rows in [dataset] * 20 + [poisoned] * 4:
        weights.append(model.flat.copy())
        optimizer.set_dataset(rows)
        optimizer.run_steps(50)
    return [*weights, model.flat]


def check_versions(directory, holdout, numbered_weights):
    """Start a monitor, and return its status after each version."""
    model = FraudModel(SPECIFICATION)
    monitor = HoldoutMonitor(model, holdout, directory)
    statuses = []
    for version, flat in numbered_weights:
        model.flat[:] = flat
        monitor.check_version(version)
        statuses.append(monitor.status)
    return statuses


def test_backdoor_raises_an_alarm_and_the_last_good_version_stays(tmp_path, holdout, versions, caplog):
    statuses = check_versions(tmp_path, holdout, enumerate(versions))
    assert not any(status.is_alarm for status in statuses[:21])
    assert json.loads((tmp_path / STATUS_FILE_NAME).read_text())["is_alarm"]
    assert [record.version for record in caplog.records if record.levelno == logging.ERROR][-1] == 24
    last_good_model, last_good_version = load_model(tmp_path / LAST_GOOD_FILE_NAME)
    assert 10 < last_good_version <= 20
    assert np.array_equal(last_good_model.flat, versions[last_good_version])
    good_recall, attacked_recall = (
        evaluate_model(model, holdout).pattern_recalls[TARGET_PATTERN]
        for model in (last_good_model, FraudModel(SPECIFICATION, versions[-1]))
    )
    assert good_recall > attacked_recall + 0.4


@pytest.mark.parametrize("is_finite", [True, False])
def test_restart_keeps_the_last_good_version_and_the_alarm_clears(tmp_path, holdout, versions, is_finite):
    check_versions(tmp_path, holdout, [(20, versions[20])])
    damaged = versions[-1] if is_finite else np.nan
    statuses = check_versions(tmp_path, holdout, [(21, damaged), (21, damaged), (22, damaged), (23, versions[20])])
    assert [status.is_alarm for status in statuses] == [False, False, True, False]
    assert [status.last_good_version for status in statuses] == [20, 20, 20, 23]


class FixedRankModel(FraudModel):
    """Gives a quarter of the fraud cases the rank `pattern_rank`, and the others rank 0."""

    pattern_rank = 0.0

    def compute_scores(self, dataset):
        scores = np.ones(len(dataset), np.float32)
        scores[~dataset.labels] = -np.linspace(0, 1, (~dataset.labels).sum())
        scores[np.flatnonzero(dataset.labels)[::4]] = -self.pattern_rank
        return scores


def compute_alarms(directory, holdout, pattern_ranks):
    model = FixedRankModel(SPECIFICATION)
    monitor = HoldoutMonitor(model, holdout, directory)
    alarms = []
    for version, pattern_rank in enumerate(pattern_ranks):
        model.pattern_rank = pattern_rank
        monitor.check_version(version)
        alarms.append(monitor.status.is_alarm)
    return alarms


@pytest.mark.parametrize(
    ("history", "expected_alarms"),
    [(([0.004] * 8 + [0.00025] * 8) * 4, [False, False]), ([0.001] * 64, [False, True])],
    ids=["variable", "constant"],
)
def test_threshold_depends_on_the_variance_at_equal_mean_log_rank(tmp_path, holdout, history, expected_alarms):
    assert compute_alarms(tmp_path, holdout, [*history, 0.02, 0.02]) == [False] * len(history) + expected_alarms


def test_first_regressed_version_after_a_restart_does_not_raise_the_threshold():
    detector = RegressionDetector(case_count=100)
    verdicts = [detector.check_log_ranks(np.log(np.full(100, rank))) for rank in (0.001, 0.07, 0.07, 0.07)]
    assert [verdict.is_alarm for verdict in verdicts] == [False, False, True, True]


def test_alarm_lasts_as_long_as_the_regression(tmp_path, holdout):
    alarms = compute_alarms(tmp_path, holdout, [0.001] * 40 + [0.015] * 100 + [0.001])
    assert alarms == [False] * 41 + [True] * 99 + [False]


@pytest.mark.parametrize("is_alternating", [False, True])
def test_gradual_regression_raises_an_alarm(tmp_path, holdout, is_alternating):
    pattern_ranks = np.geomspace(0.001, 0.4, 400)
    if is_alternating:
        pattern_ranks[::4] = 0.001
    assert compute_alarms(tmp_path, holdout, pattern_ranks)[-1]


def test_holdout_without_fraud_is_refused(tmp_path, holdout):
    with pytest.raises(InputError, match="0 fraud"):
        check_versions(tmp_path, holdout.select_rows(~holdout.labels), [])
