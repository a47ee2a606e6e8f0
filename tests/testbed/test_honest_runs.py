"""Simulations without attackers, in which the rule or the reference trainer once lost accuracy."""

import dataclasses
import functools

import numpy as np
import pytest
from msgspec.structs import replace

from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.workload import Workload

pytestmark = pytest.mark.simulation

SCHEMA = FeatureSchema(numeric_columns=("amount", "noise"), categorical_columns=("channel",), label_column="is_fraud")


@pytest.fixture(autouse=True)
def limit_test_rows(monkeypatch):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 60_000)


def measure_decline(result):
    return max(point.auprc for point in result.curve) - result.average_metric("auprc", "final")


def test_small_consortium_does_not_get_worse_with_time():
    settings = SimulationSettings(
        data="issuers",
        seed=1,
        bank_count=6,
        trainers_per_bank=2,
        slow_bank_share=0.0,
        mean_record_count=30_000,
        parameter_count=50_000,
        duration_seconds=2000.0,
        checkpoint_count=8,
    )
    assert measure_decline(run_simulation(settings)) < 0.02


def test_loop_without_synchronize_is_stable():
    settings = SimulationSettings(
        data="payments",
        seed=11,
        mean_record_count=10_000,
        parameter_count=30_000,
        is_synchronizing=False,
        duration_seconds=400.0,
        checkpoint_count=1,
    )
    assert run_simulation(settings).average_metric("balanced_accuracy", "final") > 0.75


def test_filter_does_not_slow_the_learning_of_100_trainers():
    fields = {"parameter_count": 30_000, "local_step_count": 16, "duration_seconds": 200.0, "checkpoint_count": 1}
    filtered, unfiltered = (
        run_simulation(SimulationSettings(data="payments", seed=201, rule=rule, **fields))
        for rule in ("default", "unfiltered")
    )
    assert filtered.average_metric("auprc", "final") > unfiltered.average_metric("auprc", "final") - 0.02


def generate_noisy_records(rng, row_count):
    """About 1% are frauds, whose odds depend on the amount and on 6 of 300 channels."""
    numeric, channels = rng.standard_normal((row_count, 2), np.float32), rng.integers(300, size=(row_count, 1))
    labels = rng.logistic(size=row_count) < -6 + 1.3 * numeric[:, 0] + 4.5 * (channels[:, 0] < 6)
    return Dataset(numeric, channels.astype(np.uint32), labels, np.where(labels, 0, -1).astype(np.int16))


def simulate_banks(datasets, test, schema=SCHEMA, **fields):
    settings = SimulationSettings(slow_bank_share=0.0, parameter_count=20_000, **fields)
    workload = Workload(add_statistics(schema, datasets), datasets, test, test.select_rows(test.labels), (1,), 0)
    return run_simulation(settings, workload=workload)


def test_consortium_of_mostly_tiny_banks_does_not_get_worse_with_time():
    rng = np.random.default_rng(0)
    datasets = [generate_noisy_records(rng, row_count) for row_count in [100_000] * 2 + [1000] * 5]
    test = generate_noisy_records(rng, 50_000)
    result = simulate_banks(datasets, test, bank_count=7, trainers_per_bank=1, duration_seconds=3000.0)
    assert measure_decline(result) < 0.01


def generate_wide_records(rng, row_count):
    """Add 20 numeric columns, each of which is a weak sign of fraud."""
    records = generate_noisy_records(rng, row_count)
    columns = rng.standard_normal((row_count, 20), np.float32) + np.float32(0.2) * records.labels[:, None]
    return dataclasses.replace(records, numeric=np.hstack([records.numeric, columns]))


def measure_wide_decline(data_seed, are_columns_related, is_evaluating=True):
    rng = np.random.default_rng(data_seed)
    datasets, test = [generate_wide_records(rng, 15_000) for _ in range(6)], generate_wide_records(rng, 100_000)
    for records in (*datasets, test):
        records.numeric[:, 2:] += are_columns_related * records.numeric[:, 1:2] / 2
    schema = replace(SCHEMA, numeric_columns=tuple(f"v{index}" for index in range(22)))
    fields = {"bank_count": 6, "trainers_per_bank": 1, "are_record_counts_declared": False, "duration_seconds": 600.0}
    return measure_decline(simulate_banks(datasets, test, schema, is_evaluating=is_evaluating, **fields))


@pytest.mark.parametrize("are_columns_related", [False, True])
def test_consortium_with_few_frauds_and_many_columns_does_not_get_worse_with_time(are_columns_related):
    assert measure_wide_decline(0, are_columns_related) < 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/few-frauds-were-memorized.md")
@pytest.mark.parametrize(("data_seed", "is_evaluating"), [(135, True), (0, False)], ids=["other_data", "no_holdout"])
def test_remaining_consortia_with_few_frauds_do_not_get_worse_with_time(data_seed, is_evaluating):
    assert measure_wide_decline(data_seed, False, is_evaluating) < 0.02


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/penalty-weakens-one-banks-pattern.md")
def test_l1_penalty_keeps_a_pattern_of_one_bank_that_spans_many_columns(monkeypatch):
    def generate_shifted_records(row_count, pattern_share):
        records = generate_wide_records(rng, row_count)
        is_pattern = rng.random(row_count) < pattern_share
        records.numeric[is_pattern, 10:] += 1.1
        records.labels[is_pattern], records.patterns[is_pattern] = True, 1
        return records

    def measure_pattern_auprc():
        return simulate_banks(datasets, test, schema, is_evaluating=True, **fields).average_metric("auprc", "final")

    rng, schema = np.random.default_rng(1), replace(SCHEMA, numeric_columns=tuple(f"v{index}" for index in range(22)))
    datasets = [generate_shifted_records(10_000, 0.004 * (index == 0)) for index in range(4)]
    test = generate_shifted_records(100_000, 0.005)
    test = test.select_rows(test.patterns != 0)
    fields = {"bank_count": 4, "trainers_per_bank": 1, "duration_seconds": 400.0, "checkpoint_count": 1}
    penalized_auprc = measure_pattern_auprc()
    monkeypatch.setattr("volary.fraud.training.memorization.MAX_TRAINER_COUNT", 0)
    assert measure_pattern_auprc() - penalized_auprc < 0.02


def test_combination_of_two_rare_flags_that_no_legitimate_record_has_is_learned_from_few_frauds():
    def generate_flagged_records(row_count, pattern_share):
        records, draws = generate_wide_records(rng, row_count), rng.random(row_count)
        is_pattern = draws > 1 - pattern_share
        records.numeric[:, 2], records.numeric[:, 3] = (draws < 0.02) | is_pattern, (draws // 0.02 == 1) | is_pattern
        records.labels[is_pattern], records.patterns[is_pattern] = True, 1
        return records

    rng, schema = np.random.default_rng(0), replace(SCHEMA, numeric_columns=tuple(f"v{index}" for index in range(22)))
    datasets = [generate_flagged_records(10_000, 0.0005) for _ in range(4)]
    test = generate_flagged_records(100_000, 0.002)
    test = test.select_rows(test.patterns != 0)
    fields = {"bank_count": 4, "trainers_per_bank": 1, "duration_seconds": 400.0, "checkpoint_count": 1}
    assert simulate_banks(datasets, test, schema, is_evaluating=True, **fields).average_metric("auprc", "final") > 0.55


def test_mismatch_of_two_related_columns_is_learned_from_few_frauds():
    def generate_related_records(row_count):
        records = generate_wide_records(rng, row_count)
        is_pattern = rng.random(row_count) < 0.005
        records.numeric[:, 3] = records.numeric[:, 2] + 0.2 * rng.standard_normal(row_count) - 1.5 * is_pattern
        records.labels[is_pattern], records.patterns[is_pattern] = True, 1
        return records

    rng, schema = np.random.default_rng(0), replace(SCHEMA, numeric_columns=tuple(f"v{index}" for index in range(22)))
    datasets, test = [generate_related_records(15_000) for _ in range(4)], generate_related_records(50_000)
    fields = {"bank_count": 4, "trainers_per_bank": 1, "duration_seconds": 400.0, "checkpoint_count": 1}
    result = simulate_banks(datasets, test, schema, is_evaluating=True, **fields)
    assert result.average_metric("slow_recall", "final") > 0.8


def generate_records(rng, row_count, has_own_pattern):
    """Frauds have a large amount, or with `has_own_pattern` a channel that no other bank has."""
    labels = rng.random(row_count) < 0.05
    numeric, channels = rng.standard_normal((row_count, 2), np.float32), rng.integers(2, size=(row_count, 1))
    if has_own_pattern:
        channels[labels] = 2
    else:
        numeric[labels, 0] += 8
    return Dataset(numeric, channels.astype(np.uint32), labels, np.where(labels, has_own_pattern, -1).astype(np.int16))


@functools.cache
def simulate_bank_with_own_pattern(batch_seed):
    """The last of nine banks has f trainers and a ninth of the frauds."""
    rng = np.random.default_rng(0)
    datasets = [generate_records(rng, 10_000, index >= 16) for index in range(18)]
    test = concatenate_datasets([generate_records(rng, 2000, bank == 8) for bank in range(9)])
    fields = {"buffer_size": 8, "max_byzantine_count": 2, "duration_seconds": 1000.0, "checkpoint_count": 1}
    return simulate_banks(datasets, test, bank_count=9, trainers_per_bank=2, batch_seed=batch_seed, **fields)


@pytest.mark.xdist_group("own_pattern")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/table-step.md")
def test_only_bank_with_a_pattern_keeps_its_weight():
    for batch_seed in range(3):
        assert simulate_bank_with_own_pattern(batch_seed).average_weight([16, 17]) > 0.7


@pytest.mark.xdist_group("own_pattern")
def test_only_bank_with_a_pattern_keeps_half_of_its_weight():
    assert simulate_bank_with_own_pattern(0).average_weight([16, 17]) > 0.5


@pytest.mark.xdist_group("own_pattern")
def test_pattern_of_one_bank_is_learned():
    assert simulate_bank_with_own_pattern(0).average_metric("balanced_accuracy", "final") > 0.98


def generate_outlier_records(rng, row_count, has_own_pattern):
    """With `has_own_pattern`, 2% of the records have an outlier in the column `noise`, and 90% of those are frauds."""
    records = generate_noisy_records(rng, row_count)
    if has_own_pattern:
        is_outlier = rng.random(row_count) < 0.02
        records.numeric[is_outlier, 1] -= 6
        is_fraud = is_outlier & (rng.random(row_count) < 0.9)
        records.labels[is_fraud], records.patterns[is_fraud] = True, 1
    return records


def test_numeric_pattern_of_one_bank_is_learned():
    rng = np.random.default_rng(0)
    datasets = [generate_outlier_records(rng, 100_000, index == 0) for index in range(8)]
    test = generate_outlier_records(rng, 30_000, True)
    fields = {"bank_count": 8, "trainers_per_bank": 1, "duration_seconds": 2000.0, "checkpoint_count": 1}
    assert simulate_banks(datasets, test, **fields).average_metric("slow_recall", "final") > 0.6
