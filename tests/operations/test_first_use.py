"""Common mistakes in a first set-up give an error that names the cause."""

import importlib.metadata
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
from typer.main import get_command
from typer.testing import CliRunner

import volary
from volary.cli.main import COMMAND_MODULES, create_app
from volary.configuration import load_config, save_config
from volary.fraud.records.loader import DataConfig
from volary.identity.roster import parse_url
from volary.operations.creation import create_consortium
from volary.protocol.errors import InputError
from volary.store.config import StoreConfig

pytestmark = pytest.mark.integration

BANKS = ("north", "south", "west")


@pytest.fixture
def create_replicas(run_volary):
    def create_consortium(ports):
        safetensors.numpy.save_file({"weight": np.zeros(3)}, "model.safetensors")
        options = ""
        for bank, (api_port, peer_port) in zip(BANKS, ports, strict=True):
            run_volary(f"consortium request {bank}/store")
            options += f" --replica {bank}/store.csr,https://127.0.0.1:{api_port},https://127.0.0.1:{peer_port}"
        run_volary(f"consortium create payments --model model.safetensors{options}")

    return create_consortium


def test_every_command_imports_only_its_own_module():
    assert get_command(create_app()).commands.keys() == COMMAND_MODULES.keys()


def test_create_refuses_a_mount_point(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "is_mount", lambda path: path == tmp_path)
    with pytest.raises(InputError, match="mount point"):
        create_consortium(tmp_path, None, [], None)


def test_version_option_prints_the_release(run_volary):
    assert run_volary("--version") == f"volary {importlib.metadata.version('volary')}\n"


@pytest.mark.parametrize(
    ("command_line", "expected_role"),
    [
        ("store init observer.toml", "replica"),
        ("store run observer.toml", "replica"),
        ("train observer.toml", "trainer"),
        ("aggregate observer.toml", "aggregator"),
        ("store restore merge observer.toml", "admin"),
        ("pin observer.toml 0", "admin"),
        ("consortium add observer.toml --bank west west/1.csr", "admin"),
    ],
)
def test_file_of_another_role_is_refused_with_both_roles(cluster, run_volary, command_line, expected_role):
    with pytest.raises(InputError, match=f"operator/observer has role observer; this needs role {expected_role}"):
        run_volary(command_line)


def test_sdk_refuses_the_file_of_another_role(cluster, tmp_path):
    with pytest.raises(InputError, match="has role admin; this needs role trainer"):
        volary.Trainer(tmp_path / "admin.toml", {})


def test_commented_data_table_is_valid_and_train_explains_a_custom_model(cluster, run_volary):
    run_volary("consortium request west/1")
    run_volary("consortium add admin.toml --bank west west/1.csr")
    path = Path("west/1.toml")
    path.write_text(path.read_text().replace("# [data]", "[data]").replace("# path =", "path ="))
    with pytest.raises(InputError, match="created with --model"):
        run_volary("train west/1.toml")


def test_home_directory_is_expanded_in_paths(tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    save_config(tmp_path / "data.toml", DataConfig(path=Path("~/records.csv")))
    assert load_config(tmp_path / "data.toml", DataConfig).path == tmp_path / "home/records.csv"


@pytest.mark.parametrize(
    "ports", [[(7443, 2380), (7444, 2381), (7445, 2382)], [(7443, 7444), (7445, 7446), (7447, 7448)]]
)
def test_replicas_on_one_host_get_distinct_ports(create_replicas, ports):
    create_replicas(ports)
    configs = [load_config(Path(bank, "store.toml"), StoreConfig) for bank in BANKS]
    client_ports = [parse_url(config.etcd.listen_client_url)[1] for config in configs]
    assert len({*client_ports, *(port for pair in ports for port in pair)}) == 9


def test_missing_etcd_is_one_error_line(create_replicas):
    create_replicas([(7443, 7480), (7444, 7482), (7445, 7484)])
    command = [sys.executable, "-m", "volary", "store", "run", "north/store.toml"]
    result = subprocess.run(command, env=os.environ | {"PATH": ""}, capture_output=True, text=True, timeout=60)
    (line,) = result.stderr.splitlines()
    assert "etcd is not on PATH" in line


def test_state_dict_with_batch_normalization_gives_a_warning(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    safetensors.numpy.save_file({"norm.running_var": np.ones(3)}, "model.safetensors")
    result = CliRunner().invoke(create_app(), ["consortium", "create", "trial", "--model", "model.safetensors"])
    assert result.exit_code == 0 and "save_initial_model" in result.stderr
