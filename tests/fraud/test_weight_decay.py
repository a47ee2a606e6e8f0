"""Which weights the reference trainer decays (journal/weight-decay.md)."""

import threading
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.operations.test_lineage import set_rule_version_6
from tests.operations.test_verification import alter_versions
from tests.support.cluster import run_cluster
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN, FeatureSchema
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.node import TrainConfig, run_node
from volary.fraud.training.optimizer import DEFAULT_STEP_COUNT, LocalOptimizer
from volary.fraud.training.update import UpdateBuilder
from volary.testbed.simulator import SimulationSettings, run_simulation

pytestmark = pytest.mark.integration

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("channel",), label_column="is_fraud")
HIDDEN_WIDTHS = [(64, 32), (896, 448)]


def measure_decay(hidden_widths, weight_factor, trainer_count=8, has_weight_decay=True):
    """Return by layer how much each weight's magnitude falls in one step of an update, beyond a plain step."""
    rng = np.random.default_rng(0)
    labels = np.arange(200) < 20
    numeric, channels = rng.standard_normal((200, 1), np.float32), rng.integers(9, size=(200, 1), dtype=np.uint32)
    dataset = Dataset(numeric, channels, labels, np.where(labels, 0, -1).astype(np.int16))
    specification = replace(design_model(SCHEMA, 20_000), hidden_widths=hidden_widths)
    results = []
    for is_update in (False, True):
        model = FraudModel(specification)
        for _, weight in model.layers:
            weight *= weight_factor
        optimizer = LocalOptimizer(model, dataset, np.random.default_rng(0))
        optimizer.update = UpdateBuilder(model, correction_share=0) if is_update else None
        optimizer.trainer_count, optimizer.has_weight_decay = trainer_count, has_weight_decay
        optimizer.run_steps(1)
        results.append([np.abs(weight) for _, weight in model.layers])
    return [plain - decayed for plain, decayed in zip(*results, strict=True)]


@pytest.mark.parametrize("hidden_widths", HIDDEN_WIDTHS)
def test_no_weight_decays_below_the_gain_limit(hidden_widths):
    assert not any(decay.any() for decay in measure_decay(hidden_widths, 1.05))


@pytest.mark.parametrize("hidden_widths", HIDDEN_WIDTHS)
def test_weights_of_numeric_features_do_not_decay_above_the_gain_limit(hidden_widths):
    first_decay, second_decay, _ = measure_decay(hidden_widths, 3)
    assert not first_decay[:FEATURES_PER_NUMERIC_COLUMN].any()
    assert (first_decay[FEATURES_PER_NUMERIC_COLUMN:].mean(axis=1) > 0).all()
    assert (second_decay.mean(axis=1) > 0).all()


def test_sum_of_all_decays_does_not_grow_with_a_large_consortium():
    sums = [count * measure_decay(HIDDEN_WIDTHS[0], 3, count)[1].sum() for count in (30, 1200)]
    assert sums[1] == pytest.approx(sums[0], rel=0.01)


def test_training_loop_passes_the_trainer_count_to_the_optimizer(monkeypatch):
    counts = set()
    monkeypatch.setattr(LocalOptimizer, "run_steps", lambda optimizer, _: counts.add(optimizer.trainer_count))
    run_simulation(SimulationSettings(bank_count=5, mean_record_count=2000, duration_seconds=10))
    assert counts == {20}


def generate_records(rng, has_own_pattern):
    """The labels are noisy, so long training raises the gain. With `has_own_pattern`, channel 300 is always fraud."""
    numeric, channels = rng.standard_normal((3000, 1), np.float32), rng.integers(300, size=(3000, 1), dtype=np.uint32)
    labels = rng.logistic(size=3000) < -4 + 1.3 * numeric[:, 0]
    if has_own_pattern:
        channels[:30], labels[:30] = 300, True
    return Dataset(numeric, channels, labels, np.where(labels, 0, -1).astype(np.int16))


def create_node_optimizer(cluster, monkeypatch):
    """Return the `LocalOptimizer` that `volary train` configures for `cluster`."""
    controller_class = mock.Mock(wraps=UpdateController)
    monkeypatch.setattr("volary.fraud.training.node.UpdateController", controller_class)
    path = cluster.directory / "records.csv"
    path.write_text("amount,channel,is_fraud\n" + "".join(f"{index},web,{index % 2}\n" for index in range(200)))
    client_config = cluster.get_client_config(cluster.trainer_ids[-1])
    config = TrainConfig(
        credentials=client_config.credentials,
        replica_urls=client_config.replica_urls,
        state_directory=cluster.directory / "state",
        data=DataConfig(path=path),
    )
    run_node(config, stop := threading.Event(), stop.set)
    return controller_class.call_args.args[0]


@pytest.fixture
def cluster(tmp_path):
    model = FraudModel(design_model(SCHEMA, 20_000))
    with run_cluster(tmp_path, tensors=model.tensors, application=encode_specification(model.specification)) as running:
        yield running


def test_new_consortium_has_weight_decay_before_and_after_version_1(cluster, monkeypatch):
    assert create_node_optimizer(cluster, monkeypatch).has_weight_decay
    cluster.call(cluster.commit_versions())
    assert create_node_optimizer(cluster, monkeypatch).has_weight_decay


def test_model_that_was_trained_without_decay_gets_none(cluster, monkeypatch):
    alter_versions(monkeypatch, {1}, set_rule_version_6)
    assert cluster.call(cluster.commit_versions(2)).manifest.seal.rule_version > 6
    has_weight_decay = create_node_optimizer(cluster, monkeypatch).has_weight_decay
    assert not any(decay.any() for decay in measure_decay(HIDDEN_WIDTHS[0], 3, has_weight_decay=has_weight_decay))


def test_model_that_was_trained_without_decay_keeps_a_category_of_one_bank(cluster, monkeypatch):
    alter_versions(monkeypatch, {1}, set_rule_version_6)
    assert cluster.call(cluster.commit_versions(2)).manifest.seal.rule_version > 6
    optimizer = create_node_optimizer(cluster, monkeypatch)
    rng, model = np.random.default_rng(0), optimizer.model
    model.flat[:] = FraudModel(model.specification).flat
    own_records, other_records = generate_records(rng, True), generate_records(rng, False)
    LocalOptimizer(model, concatenate_datasets([own_records, other_records]), rng).run_steps(10_000)
    monkeypatch.setattr(optimizer, "_rng", rng)
    optimizer.set_dataset(other_records)
    controller = UpdateController(optimizer)
    for _ in range(30):
        controller.start_update()
        optimizer.run_steps(DEFAULT_STEP_COUNT)
        controller.finish_update()
    assert (model.compute_scores(own_records)[:30] > 0).mean() > 0.8
