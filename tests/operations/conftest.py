import contextlib
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from typer.testing import CliRunner

from tests.support.cluster import run_cluster
from tests.support.trainers import poll_until
from volary.cli.main import create_app
from volary.configuration import save_config
from volary.identity.roster import parse_url
from volary.operations.node_files import load_client_config
from volary.testbed.network import Network


@pytest.fixture
def run_volary(tmp_path, monkeypatch):
    """Return a function that runs a command line in `tmp_path` and returns its output. Errors propagate."""
    monkeypatch.chdir(tmp_path)

    def run_command(command_line, exit_code=0):
        arguments = command_line.split()
        result = CliRunner().invoke(create_app(arguments[0]), arguments, catch_exceptions=False)
        assert result.exit_code == exit_code, result.output
        return result.stdout

    return run_command


@pytest.fixture
def cluster(tmp_path, request):
    """A running store. `admin.toml`, `aggregator.toml` and `observer.toml` in `tmp_path` connect to it."""
    with run_cluster(tmp_path / "cluster", **getattr(request, "param", {})) as running:
        for member_id in (running.admin_id, "operator/aggregator", "operator/observer"):
            save_config(tmp_path / f"{member_id.partition('/')[2]}.toml", running.get_client_config(member_id))
        yield running


@pytest.fixture
def network():
    with Network(()) as loopback:
        yield loopback


@pytest.fixture
def create_consortium(run_volary, network):
    """Return a function that creates `consortium/`, with the reference model, and returns its replica's port."""

    def run_command():
        Path("schema.toml").write_text('numeric_columns = ["amount"]')
        options = f"--parameter-count 2000 --embedded-url https://127.0.0.1:{(port := network.reserve_port())}"
        run_volary(f"consortium create consortium --schema schema.toml {options}")
        return port

    return run_command


def is_listening(url):
    with contextlib.suppress(ConnectionRefusedError), socket.create_connection(parse_url(url)):
        return True
    return False


@pytest.fixture
def start_store(run_volary):
    """Return a function that starts a replica process, which runs until the test ends."""

    def start_process(config_path):
        run_volary(f"store init {config_path}")
        process = stack.enter_context(subprocess.Popen([sys.executable, "-m", "volary", "store", "run", config_path]))
        stack.callback(process.terminate)
        # On a loaded machine, the process's imports can outlast the next command's default timeout.
        url = load_client_config(Path(config_path)).replica_urls[0]
        poll_until(lambda: is_listening(url))

    with contextlib.ExitStack() as stack:
        yield start_process
