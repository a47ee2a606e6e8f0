"""Successors inherit the first rule version, which selects the reference trainer's weight decay."""

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.operations.test_verification import alter_versions
from tests.support.ports import reserve_port_offset
from tests.support.trainers import create_trainer_config
from volary.configuration import load_config
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.files import load_model_with_metadata, save_model_with_metadata
from volary.fraud.model.network import FraudModel, design_model, encode_specification
from volary.fraud.training.node import fetch_specification
from volary.operations.node_files import list_replica_addresses
from volary.trainer.config import TrainerConfig

pytestmark = pytest.mark.integration

MODEL = FraudModel(design_model(FeatureSchema(numeric_columns=("amount",), category_format=2), 2000))
CLUSTER_OPTIONS = {"tensors": MODEL.tensors, "application": encode_specification(MODEL.specification)}


def set_rule_version_6(manifest, delta):
    return replace(manifest, seal=replace(manifest.seal, rule_version=6)), delta


def reserve_successor_ports(cluster, network):
    """Reserve a successor's API, etcd peer and etcd client ports. Return their offset from those of `cluster`."""
    return reserve_port_offset(network, {port for _, port in list_replica_addresses(cluster.consortium.roster)})


def copy_credentials(cluster, root_directory):
    """Copy each member's credentials to the paths that a successor's configuration files name."""
    for member_id, credentials in cluster.consortium.credentials.items():
        (stem := root_directory / member_id).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(credentials.authority_certificate, stem.parent)
        shutil.copy(credentials.certificate, f"{stem}.crt")
        shutil.copy(credentials.private_key, f"{stem}.key")


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
@pytest.mark.parametrize("is_upgraded", [False, True])
def test_successors_inherit_the_weight_decay(cluster, run_volary, start_store, network, monkeypatch, is_upgraded):
    if is_upgraded:
        alter_versions(monkeypatch, {1}, set_rule_version_6)
    cluster.call(cluster.commit_versions(2))
    Path("schema.toml").write_text('numeric_columns = ["amount", "distance"]\ncategory_format = 3')
    root_directory, admin_config, previous_offset = Path("banks"), "admin.toml", 0
    copy_credentials(cluster, root_directory)
    for name, options in [("v2", ""), ("v3", "--schema schema.toml")]:
        run_volary(f"export {admin_config} head.safetensors")
        port_offset = reserve_successor_ports(cluster, network)
        command = f"consortium create-successor {admin_config} {name} head.safetensors"
        run_volary(f"{command} --port-offset {port_offset - previous_offset} {options}")
        shutil.copytree(name, root_directory, dirs_exist_ok=True)
        start_store(root_directory / f"{cluster.replica_ids[0]}-{name}.toml")
        admin_config, previous_offset = next(root_directory.rglob(f"admin-{name}.toml")), port_offset
        config = load_config(root_directory / f"{cluster.trainer_ids[0]}-{name}.toml", TrainerConfig)
        assert asyncio.run(fetch_specification(config)).has_weight_decay is not is_upgraded


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
def test_new_consortium_from_an_old_export_has_no_weight_decay(cluster, run_volary, start_store, network, monkeypatch):
    alter_versions(monkeypatch, {1}, set_rule_version_6)
    cluster.call(cluster.commit_versions())
    run_volary("export admin.toml old.safetensors")
    url = f"https://127.0.0.1:{network.reserve_port()}"
    run_volary(f"consortium create second --model old.safetensors --embedded-url {url}")
    start_store("second/store.toml")
    run_volary("consortium request lab/trainer")
    run_volary("consortium add second/admin.toml --bank lab lab/trainer.csr")
    origin = asyncio.run(fetch_specification(load_config(Path("lab/trainer.toml"), TrainerConfig)))
    assert not origin.has_weight_decay
    assert origin.is_warm_start


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
def test_untrained_model_is_no_warm_start(cluster):
    cluster.call(cluster.commit_versions())
    assert not asyncio.run(fetch_specification(create_trainer_config(cluster))).is_warm_start


@pytest.fixture
def fetch_successor_decay(cluster, run_volary, start_store, network):
    def fetch_decay(options=""):
        """Start a successor of `cluster` from head.safetensors, and return its `has_weight_decay`."""
        copy_credentials(cluster, root_directory := Path("banks"))
        port_offset = reserve_successor_ports(cluster, network)
        run_volary(f"consortium create-successor admin.toml v2 head.safetensors --port-offset {port_offset} {options}")
        shutil.copytree("v2", root_directory, dirs_exist_ok=True)
        start_store(root_directory / f"{cluster.replica_ids[0]}-v2.toml")
        config = load_config(root_directory / f"{cluster.trainer_ids[0]}-v2.toml", TrainerConfig)
        return asyncio.run(fetch_specification(config)).has_weight_decay

    return fetch_decay


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
@pytest.mark.parametrize("foreign_metadata", [{"hash": "0" * 64}, {"version": "1000"}, {"version": ""}])
def test_successor_from_an_export_of_another_chain_has_no_weight_decay(
    cluster, run_volary, fetch_successor_decay, foreign_metadata
):
    cluster.call(cluster.commit_versions())
    run_volary("export admin.toml head.safetensors")
    model, metadata = load_model_with_metadata(path := Path("head.safetensors"))
    del metadata["origin"]  # With it, the file is refused.
    save_model_with_metadata(path, model, metadata | foreign_metadata)
    assert not fetch_successor_decay()


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
def test_successor_with_a_chain_id_of_release_0_6_has_no_weight_decay(
    cluster, run_volary, fetch_successor_decay, monkeypatch
):
    monkeypatch.setattr("volary.operations.successor.append_rule_version", lambda chain_id, _: chain_id)
    cluster.call(cluster.commit_versions())
    run_volary("export admin.toml head.safetensors")
    assert not fetch_successor_decay()


@pytest.mark.parametrize("cluster", [CLUSTER_OPTIONS], indirect=True)
def test_successor_of_an_untrained_model_has_weight_decay(cluster, run_volary, fetch_successor_decay):
    Path("schema.toml").write_text('numeric_columns = ["amount", "distance"]')
    run_volary("export admin.toml head.safetensors")
    assert fetch_successor_decay("--schema schema.toml")
