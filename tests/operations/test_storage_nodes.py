"""Storage nodes as operators add, run and inspect them."""

import asyncio
import contextlib
import json
import sys
from pathlib import Path

import psutil
import pytest

from tests.support.trainers import poll_until
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, Transport
from volary.identity.certificates import STORAGE_DNS_NAME
from volary.identity.node_config import load_node_config
from volary.identity.tls import create_client_context
from volary.protocol.errors import InputError, VolaryError
from volary.protocol.roster import Role
from volary.storage.config import StorageConfig

pytestmark = pytest.mark.integration

ADMIN = "consortium/admin.toml"


def terminate_process(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        process.terminate()


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


async def read_state(bank, url):
    """The node's gateway process answers."""
    credentials = load_node_config(Path(f"{bank}/storage.toml"), StorageConfig, Role.STORAGE).credentials
    async with contextlib.aclosing(Transport(create_client_context(credentials), STORAGE_DNS_NAME)) as transport:
        with contextlib.suppress(VolaryError):
            return json.loads(
                await transport.send_request(url, Request("GET", "/v1/status", max_size=MAX_MESSAGE_SIZE))
            )["state"]
    return None


def test_banks_add_storage_nodes_to_a_running_store(run_volary, create_consortium, start_store, network):
    create_consortium()
    start_store("consortium/store.toml")
    with contextlib.ExitStack() as stack:
        processes, urls = [], {}
        for bank in ("a", "b", "c"):
            run_volary(f"consortium request {bank}/storage")
            command = f"consortium add {ADMIN} {bank}/storage.csr --role storage"
            with pytest.raises(InputError, match="needs a url"):
                run_volary(command)
            urls[bank] = f"https://127.0.0.1:{network.reserve_port()}"
            run_volary(f"{command} --url {urls[bank]}")
            arguments = [sys.executable, "-m", "volary", "storage", "run", f"{bank}/storage.toml"]
            processes.append(stack.enter_context(psutil.Popen(arguments)))
            stack.callback(terminate_process, processes[-1])

        def count_ready_nodes():
            lines = run_volary("status a/storage.toml").splitlines()
            return sum("/storage" in line and "https://" in line and " ready " in line for line in lines)

        poll_until(lambda: count_ready_nodes() == 3)
        for bank in ("a", "b"):
            poll_until(lambda bank=bank: asyncio.run(read_state(bank, urls[bank])) == "ready")
        assert Path("a/storage-slices/slices").is_dir()
        with pytest.raises(InputError, match=r"slice_directory .* in use"):
            run_volary("storage run a/storage.toml")
        run_volary(f"consortium revoke {ADMIN} c/storage")
        poll_until(lambda: count_ready_nodes() == 2)
        assert "the replicas do the work of the storage nodes" in run_volary(f"status {ADMIN}")

        # Neither of a node's two processes outlives the other.
        (first_gateway,), (second_gateway,) = (process.children() for process in processes[:2])
        processes[0].kill()
        second_gateway.kill()
        poll_until(lambda: has_exited(first_gateway))
        assert processes[1].wait() > 0
