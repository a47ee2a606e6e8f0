"""Losses of over 2 points that docs/known-issues.md lists, with and without attackers."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from tests.testbed.test_open_attacks import LARGEST_BANK, MAX_LOSS, SIX_BANKS, limit_test_rows, measure_loss  # noqa: F401
from volary.testbed.attacks import Placement
from volary.testbed.data.streams import Streams
from volary.testbed.simulator import SimulationSettings, run_simulation
from volary.testbed.simulator.central import evaluate_central_model
from volary.testbed.simulator.workload import create_workload

pytestmark = [
    pytest.mark.simulation,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md"),
]

HONEST = SimulationSettings(
    data="issuers",
    seed=2,
    bank_count=12,
    trainers_per_bank=2,
    parameter_count=30_000,
    duration_seconds=400.0,
    checkpoint_count=1,
)


def measure_final_metric(settings, metric="auprc"):
    return run_simulation(settings).average_metric(metric, "final")


def test_camouflage_of_the_largest_bank_costs_at_most_two_points():
    assert measure_loss(LARGEST_BANK, "camouflage", 0.1) < MAX_LOSS


@pytest.mark.parametrize(
    ("settings", "attack"),
    [
        pytest.param(LARGEST_BANK, "fraud_denial", marks=pytest.mark.xdist_group("largest_bank")),
        (replace(LARGEST_BANK, seed=911, duration_seconds=250.0), "broad_backdoor"),
        (replace(SIX_BANKS, trainers_per_bank=1, duration_seconds=400.0), "sign_flip"),
    ],
    ids=["fraud_denial", "broad_backdoor", "sign_flip"],
)
def test_plain_attack_from_the_first_version_costs_at_most_two_points(settings, attack):
    assert measure_loss(settings, attack, 0.0) < MAX_LOSS


def test_negated_updates_in_turns_cost_no_bank_without_attackers_over_two_points(monkeypatch):
    """Only banks with at least 100 frauds in the test set count."""
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 400_000)
    settings = replace(LARGEST_BANK, placement=Placement.BURSTS, burst_period_seconds=10.0, duration_seconds=300.0)
    workload = create_workload(settings)
    tests = [workload.test.select_rows(workload.test_banks == bank) for bank in range(settings.bank_count)]
    class_counts = np.array([np.bincount(dataset.labels, minlength=2) for dataset in workload.trainer_datasets])
    streams = Streams(class_counts, workload.trainer_datasets, workload.test, workload.test_banks, tests, None)
    workload = dataclasses.replace(workload, test=tests[0], test_banks=None, streams=streams)
    reference = run_simulation(replace(settings, are_attackers_removed=True), workload=workload)
    attacked = run_simulation(replace(settings, attack="orthogonal_flip", attack_start=0.1), workload=workload)
    is_counted = np.array([test.labels.sum() >= 100 for test in tests])
    is_counted[np.array(attacked.attackers) // settings.trainers_per_bank] = False
    losses = np.subtract(reference.curve[-1].bank_auprcs, attacked.curve[-1].bank_auprcs)
    assert losses[is_counted].max() < MAX_LOSS


def test_pytorch_loop_is_within_two_points_of_the_central_model(tmp_path):
    settings = replace(HONEST, model="mlp", mean_record_count=8000, local_step_count=8)
    workload = create_workload(settings)
    central = evaluate_central_model(settings.create_model_settings(workload.schema), workload, tmp_path)
    assert run_simulation(settings, workload=workload).average_metric("auprc", "final") > central.auprc - MAX_LOSS


def test_loop_without_synchronize_loses_at_most_two_points():
    settings = replace(HONEST, data="payments")
    assert measure_final_metric(replace(settings, is_synchronizing=False)) > measure_final_metric(settings) - MAX_LOSS


def test_patterns_of_banks_that_submit_rarely_lose_at_most_two_points(monkeypatch):
    settings = replace(HONEST, slow_transfer_seconds=0.5, min_submit_interval_seconds=60.0, duration_seconds=1200.0)
    slow_recall = measure_final_metric(settings, "slow_recall")
    monkeypatch.setattr("volary.testbed.simulator.schedule.SLOW_PERIOD_SECONDS", (20.0, 30.0))
    assert slow_recall > measure_final_metric(settings, "slow_recall") - MAX_LOSS
