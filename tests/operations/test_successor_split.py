"""A successor's trainer that starts without its predecessor's split holds out no record that may have trained."""

import shutil
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import asdict

from tests.fraud.test_refused_start import start_and_stop
from tests.operations.test_lineage import copy_credentials, reserve_successor_ports
from volary.configuration import load_config
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.records.loader import DataConfig
from volary.fraud.records.split_state import load_state
from volary.fraud.training.node import TrainConfig
from volary.trainer.config import TrainerConfig

MODEL = FraudModel(design_model(FeatureSchema(numeric_columns=("amount", "age"), category_format=3), 2000))
CLUSTER_OPTIONS = {"tensors": MODEL.tensors, "application": encode_specification(MODEL.specification)}
ROOT_DIRECTORY = Path("banks")

pytestmark = [pytest.mark.integration, pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)]


@pytest.fixture
def start_successor(cluster, run_volary, start_store, network):
    copy_credentials(cluster, ROOT_DIRECTORY)
    admin_config, previous_offset = "admin.toml", 0

    def start_next_model(name, columns, settings=""):
        """Start a successor of the last model, and return the paths of its admin's and a trainer's configuration."""
        nonlocal admin_config, previous_offset
        Path("schema.toml").write_text(f"numeric_columns = {columns.split()}\n{settings}")
        run_volary(f"export {admin_config} head.safetensors")
        port_offset = reserve_successor_ports(cluster, network)
        command = f"consortium create-successor {admin_config} {name} head.safetensors --schema schema.toml"
        run_volary(f"{command} --port-offset {port_offset - previous_offset}")
        shutil.copytree(name, ROOT_DIRECTORY, dirs_exist_ok=True)
        start_store(ROOT_DIRECTORY / f"{cluster.replica_ids[0]}-{name}.toml")
        admin_config, previous_offset = next(ROOT_DIRECTORY.rglob(f"admin-{name}.toml")), port_offset
        return admin_config, ROOT_DIRECTORY / f"{cluster.trainer_ids[0]}-{name}.toml"

    return start_next_model


def count_reserved_records(config_path, row_count=2000):
    indices = np.arange(row_count)
    columns = {"amount": indices * 0.5, "age": indices % 70, "distance": indices % 9, "is_fraud": indices % 20 == 0}
    columns["time"] = 1_700_000_000 + indices * 20_000
    pq.write_table(pa.table(columns), path := Path("records.parquet").absolute())
    config = TrainConfig(**asdict(load_config(config_path, TrainerConfig)), data=DataConfig(path=path))
    start_and_stop(config)
    return len(load_state(config.state_directory).held_out_fingerprints) // 8


def test_successor_without_a_column_holds_out_only_new_records_of_its_first_banks(cluster, run_volary, start_successor):
    cluster.call(cluster.commit_versions())
    admin_path, trainer_path = start_successor("v2", "amount")
    shutil.copy(cluster.consortium.directory / "authority.key", admin_path.parent)
    run_volary("consortium request lab/trainer")
    run_volary(f"consortium add {admin_path} --bank lab lab/trainer.csr")
    assert count_reserved_records(Path("lab/trainer-v2.toml")) > 100
    assert count_reserved_records(trainer_path) == 0
    assert count_reserved_records(trainer_path, 4000) > 50


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bank outside the first roster counts as new")
def test_bank_that_rejoins_a_successor_holds_out_no_present_record(cluster, run_volary, start_successor):
    cluster.call(cluster.commit_versions())
    bank = (trainer_id := cluster.trainer_ids[1]).partition("/")[0]
    run_volary(f"consortium revoke admin.toml {trainer_id}")
    admin_path, _ = start_successor("v2", "amount")
    shutil.copy(cluster.consortium.directory / "authority.key", admin_path.parent)
    run_volary(f"consortium request {bank}/returned")
    run_volary(f"consortium add {admin_path} --bank {bank} {bank}/returned.csr")
    assert count_reserved_records(Path(f"{bank}/returned-v2.toml")) == 0


def test_second_successor_holds_out_no_record_that_the_first_model_trained_on(cluster, start_successor):
    cluster.call(cluster.commit_versions())
    start_successor("v2", "amount")
    assert count_reserved_records(start_successor("v3", "amount distance")[1]) == 0


def test_successor_that_adds_the_time_column_holds_out_no_trained_record(cluster, start_successor):
    cluster.call(cluster.commit_versions())
    assert count_reserved_records(start_successor("v2", "amount age time", 'timestamp_columns = ["time"]')[1]) == 0


def test_version_zero_of_a_successor_counts_as_trained(cluster, start_successor):
    cluster.call(cluster.commit_versions())
    start_successor("v2", "amount age distance")
    assert count_reserved_records(start_successor("v3", "amount distance")[1]) == 0


@pytest.mark.parametrize(("is_trained", "columns"), [(True, "distance age amount"), (False, "amount")])
def test_successor_with_the_same_split_or_no_training_has_a_holdout(cluster, start_successor, is_trained, columns):
    if is_trained:
        cluster.call(cluster.commit_versions())
    assert count_reserved_records(start_successor("v2", columns)[1]) > 100
