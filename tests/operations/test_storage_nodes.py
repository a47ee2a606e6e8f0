"""Storage nodes as operators add, run and inspect them."""

import contextlib
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.trainers import poll_until
from volary.protocol.errors import InputError

pytestmark = pytest.mark.integration

ADMIN = "consortium/admin.toml"


def test_banks_add_storage_nodes_to_a_running_store(run_volary, create_consortium, start_store, network):
    create_consortium()
    start_store("consortium/store.toml")
    with contextlib.ExitStack() as stack:
        for bank in ("a", "b", "c"):
            run_volary(f"consortium request {bank}/storage")
            command = f"consortium add {ADMIN} {bank}/storage.csr --role storage"
            with pytest.raises(InputError, match="needs a url"):
                run_volary(command)
            run_volary(f"{command} --url https://127.0.0.1:{network.reserve_port()}")
            arguments = [sys.executable, "-m", "volary", "storage", "run", f"{bank}/storage.toml"]
            stack.callback(stack.enter_context(subprocess.Popen(arguments)).terminate)

        def count_ready_nodes():
            lines = run_volary("status a/storage.toml").splitlines()
            return sum("/storage" in line and "https://" in line and " ready " in line for line in lines)

        poll_until(lambda: count_ready_nodes() == 3)
        assert Path("a/storage-slices/slices").is_dir()
        with pytest.raises(InputError, match=r"slice_directory .* in use"):
            run_volary("storage run a/storage.toml")
        run_volary(f"consortium revoke {ADMIN} c/storage")
        poll_until(lambda: count_ready_nodes() == 2)
        assert "the replicas do the work of the storage nodes" in run_volary(f"status {ADMIN}")
