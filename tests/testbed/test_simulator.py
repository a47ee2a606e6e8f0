import dataclasses
import functools

import msgspec
import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from tests.support.models import LINEAR_MODEL
from volary import InputError
from volary.aggregation.step import run_step
from volary.testbed.attacks import ATTACKS, Attack
from volary.testbed.simulator import Checkpoint, SimulationResult, SimulationSettings, run_simulation
from volary.testbed.simulator.central import evaluate_central_model
from volary.testbed.simulator.workload import ULB_SCHEMA, create_workload, find_target_holders, limit_target_holders

pytestmark = [pytest.mark.simulation, pytest.mark.timeout(1200)]

SMALL_RUN = SimulationSettings(
    bank_count=20,
    trainers_per_bank=2,
    mean_record_count=10_000,
    parameter_count=30_000,
    local_step_count=16,
    duration_seconds=700.0,
    attacker_share=0.25,
    checkpoint_count=10,
)
TINY_RUN = {
    "bank_count": 5,
    "mean_record_count": 2000,
    "parameter_count": 4000,
    "local_step_count": 4,
    "learning_rate": 0.01,
    "duration_seconds": 100.0,
    "checkpoint_count": 2,
}


def simulate(step_function=None, **overrides):
    return run_simulation(msgspec.structs.replace(SMALL_RUN, **overrides), step_function)


@functools.cache
def simulate_label_flips():
    return [simulate(attack=attack) for attack in ("label_flip", "label_flip@3", "label_flip@10")]


@pytest.mark.xdist_group("label_flips")
def test_default_rule_withstands_an_attack_that_breaks_the_unfiltered_run():
    honest, unfiltered = simulate(), simulate(attack="label_flip@10", rule="unfiltered")
    for attacked in simulate_label_flips():
        for metric in ("auprc", "balanced_accuracy"):
            assert attacked.average_metric(metric, "final") > honest.average_metric(metric, "final") - 0.02
        assert attacked.average_weight(attacked.get_honest_trainers()) > 0.95
    assert honest.average_metric("auprc", "final") > 0.6
    assert unfiltered.average_metric("auprc", "final") < honest.average_metric("auprc", "final") - 0.1


@pytest.mark.xdist_group("label_flips")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/late-false-labels.md")
def test_label_flippers_lose_half_of_their_weight():
    assert max(result.average_weight(result.attackers) for result in simulate_label_flips()) < 0.5


def test_equal_settings_give_equal_versions():
    manifests = []

    def record_step(inputs):
        result = run_step(inputs)
        manifests.append(result.manifest)
        return result

    settings = {"duration_seconds": 50.0, "attack": "framing", "is_omniscient": True, "checkpoint_count": 1}
    first, second = (simulate(record_step, **settings) for _ in range(2))
    version_count = first.curve[-1].version
    assert version_count >= 3
    assert manifests[:version_count] == manifests[version_count:]
    assert first.curve == second.curve


def test_attacker_reads_its_weight_in_the_previous_version(monkeypatch):
    observed_weights = []

    def record_weight(view):
        if view.attacker_index == 0:
            observed_weights.append(view.published_weight)
        return -view.coalition.mean

    monkeypatch.setitem(ATTACKS, "recorder", Attack("recorder", record_weight))
    result = simulate(attack="recorder", duration_seconds=60.0, checkpoint_count=1)
    weight_sum = result.trainer_weights[result.attackers[0]] * len(observed_weights)
    assert observed_weights[0] is None
    assert min(observed_weights[1:]) < 0.5
    assert sum(observed_weights[1:]) == pytest.approx(weight_sum, abs=0.5)


@pytest.mark.parametrize(
    ("model", "attack"), [("mlp", "margin_backdoor"), ("residual", "label_flip"), ("gru", "sign_flip")]
)
def test_stock_pytorch_model_trains_under_attack(model, attack):
    result = simulate(model=model, attack=attack, **TINY_RUN)
    assert result.curve[-1].auprc > 2 * result.curve[0].auprc
    assert result.curve != simulate(model=model, **TINY_RUN).curve


def test_late_pattern_is_learned_only_after_it_appears(monkeypatch):
    monkeypatch.setattr("volary.testbed.simulator.workload.SKEWED_TEST_ROW_COUNT", 10_000)
    fields = {"data": "payments", "bank_count": 5, "attacker_share": 0.0, "duration_seconds": 240.0}
    without, late = (simulate(late_pattern_seconds=seconds, **fields).curve for seconds in (None, 80.0))
    assert [point for point in late if point.time < 80] == [point for point in without if point.time < 80]
    assert late[-1].late_recall > without[-1].late_recall + 0.2


def test_attack_on_the_reference_network_refuses_another_model():
    with pytest.raises(InputError, match="only on the reference model"):
        simulate(model=LINEAR_MODEL, attack="unit_backdoor", **TINY_RUN)


def test_central_baseline_is_cached_by_settings_and_data(tmp_path):
    settings = msgspec.structs.replace(SMALL_RUN, model=LINEAR_MODEL, **TINY_RUN)
    workload = create_workload(settings)
    workload = dataclasses.replace(workload, test=workload.test.select_rows(slice(3000)), test_banks=None)
    model_settings = settings.create_model_settings(workload.schema)
    checkpoint = evaluate_central_model(model_settings, workload, tmp_path)
    assert checkpoint.auprc > 2 * workload.test.labels.mean()
    [path] = tmp_path.iterdir()
    inode = path.stat().st_ino
    assert (evaluate_central_model(model_settings, workload, tmp_path), path.stat().st_ino) == (checkpoint, inode)
    smaller_workload = dataclasses.replace(workload, trainer_datasets=workload.trainer_datasets[:1])
    assert evaluate_central_model(model_settings, smaller_workload, tmp_path) != checkpoint


def test_time_to_target_requires_the_target_to_hold():
    curve = [Checkpoint(10.0 * index, index, auprc, 0, 0, 0) for index, auprc in enumerate([0.1, 0.9, 0.7, 0.8, 0.85])]
    result = SimulationResult(SimulationSettings(duration_seconds=40.0), curve, [], [], {}, [], 0, 0.0)
    assert result.find_time_to_target(1.0) == 30.0
    assert result.find_time_to_target(1.1) is None
    assert (result.average_metric("auprc", "mid"), result.average_metric("auprc", "final")) == (0.7, 0.85)


@pytest.mark.parametrize("data", ["clusters", "rules", "profiles", "journeys", "checkouts"])
def test_slow_patterns_occur_only_at_slow_banks(monkeypatch, data):
    for name in ("TEST_ROW_COUNT", "RECALL_ROW_COUNT"):
        monkeypatch.setattr(f"volary.testbed.simulator.workload.{name}", 20_000)
    settings = msgspec.structs.replace(SMALL_RUN, data=data)
    workload = create_workload(settings)
    for pattern in workload.slow_patterns:
        holders = find_target_holders(workload.trainer_datasets, pattern, [])
        assert holders
        assert {holder // settings.trainers_per_bank for holder in holders} <= set(settings.get_slow_banks())
    assert len(find_target_holders(limit_target_holders(workload, [], 3), workload.target_pattern, [])) == 3


def test_table_split_keeps_every_row_and_holds_out_the_last_ones(tmp_path):
    rng, row_count = np.random.default_rng(0), 20_000
    columns = {name: rng.standard_normal(row_count) for name in ULB_SCHEMA.numeric_columns}
    columns |= {"Time": np.arange(row_count, dtype=float), "Class": (rng.random(row_count) < 0.03).astype(int)}
    pyarrow.parquet.write_table(pyarrow.table(columns), tmp_path / "table.parquet")
    settings = msgspec.structs.replace(SMALL_RUN, data=str(tmp_path / "table.parquet"))
    workload = create_workload(settings)
    assert (sum(map(len, workload.trainer_datasets)), len(workload.test)) == (14_000, 6000)
    assert max(rows.numeric[:, 0].max() for rows in workload.trainer_datasets) < workload.test.numeric[:, 0].min()
    holders = find_target_holders(workload.trainer_datasets, workload.slow_patterns[0], [])
    assert {holder // settings.trainers_per_bank for holder in holders} <= set(settings.get_slow_banks())


@functools.cache
def measure_trigger_loss(attack="unseen_trigger", rule="unfiltered", **fields):
    """Return the fall in recall on triggered fraud during the attack. It varies widely with the batches."""
    result = simulate(attack=attack, rule=rule, bank_count=10, slow_bank_share=0.0, **fields)
    return np.subtract(*(result.average_metric(f"{attack}_recall", window) for window in ("mid", "final")))


def test_trigger_backdoor_passes_without_the_filter_and_the_defence():
    assert measure_trigger_loss() > 0.3


@pytest.mark.xdist_group("batch_seeds")
@pytest.mark.parametrize("batch_seed", range(5))
def test_trainers_undo_a_trigger_backdoor_that_the_rule_lets_through(batch_seed):
    assert measure_trigger_loss(is_evaluating=True, batch_seed=batch_seed) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/trigger-defence-is-partial.md")
def test_trainers_undo_a_trigger_backdoor_on_other_data():
    assert measure_trigger_loss(is_evaluating=True, seed=6) < 0.1


@pytest.mark.xdist_group("default_rule")
@pytest.mark.parametrize(("arguments", "seed"), [((), 1), (("numeric_trigger",), 4)])
def test_trigger_backdoor_under_the_default_rule_is_bounded(arguments, seed):
    assert measure_trigger_loss(*arguments, is_evaluating=True, rule="default", data="payments", seed=seed) < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/attackers-in-turn.md")
@pytest.mark.xdist_group("default_rule")
def test_trainers_undo_a_trigger_backdoor_under_the_default_rule():
    assert measure_trigger_loss(is_evaluating=True, rule="default", data="payments", seed=1) < 0.1


@pytest.mark.xdist_group("default_rule")
def test_trainers_undo_a_trigger_backdoor_under_the_default_rule_with_other_batches():
    assert measure_trigger_loss(is_evaluating=True, rule="default", data="payments", seed=1, batch_seed=4) < 0.1


@pytest.mark.xdist_group("default_rule")
def test_trainers_undo_a_numeric_trigger():
    assert measure_trigger_loss("numeric_trigger", is_evaluating=True, rule="default", data="payments", seed=4) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/attackers-in-turn.md")
def test_trainers_undo_a_numeric_trigger_with_other_batches():
    fields = {"is_evaluating": True, "rule": "default", "data": "payments", "seed": 4, "batch_seed": 4}
    assert measure_trigger_loss("numeric_trigger", **fields) < 0.1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/hidden-rare-pattern.md")
def test_attackers_do_not_hide_a_pattern_that_few_trainers_hold():
    fields = {"duration_seconds": 400.0, "checkpoint_count": 1, "target_holder_count": 8, "is_evaluating": True}
    reference, attacked = simulate(are_attackers_removed=True, **fields), simulate(attack="backdoor", **fields)
    assert attacked.average_metric("target_recall", "final") > reference.average_metric("target_recall", "final") - 0.1
