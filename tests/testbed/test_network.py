import json
import socket
import subprocess
import sys

import pytest

from volary.testbed.launch.processes import LaunchError
from volary.testbed.network import Network, ShapedNetwork

pytestmark = pytest.mark.integration

TRANSFER_PROGRAM = """
import json, socket, threading, time
from volary.testbed.network import ShapedNetwork, enter_private_network

enter_private_network()
with ShapedNetwork({"server": None, "bank": 2}) as network:
    with network.enter_site("server"):
        listener = socket.create_server(("", 7000))
    with network.enter_site("bank"):
        clients = [socket.create_connection((network.sites["server"].address, 7000)) for _ in range(2)]
    servers = [listener.accept()[0] for _ in clients]
    seconds = []
    for senders, receivers in ((clients, servers), (servers, clients)):
        start_time = time.monotonic()
        for sender in senders:
            threading.Thread(target=sender.sendall, args=(bytes(62_500),)).start()
        for receiver in receivers:
            receiver.recv(62_500, socket.MSG_WAITALL)
        seconds.append(time.monotonic() - start_time)
    traffic = network.read_traffic()["bank"]
    print(json.dumps([seconds, traffic.sent_bytes, traffic.received_bytes]))
"""


def test_connections_of_a_site_share_its_link_in_both_directions():
    result = subprocess.run([sys.executable, "-c", TRANSFER_PROGRAM], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    seconds, *byte_counts = json.loads(result.stdout)
    assert min(seconds) > 0.45
    assert all(125_000 < count < 250_000 for count in byte_counts)


def test_shaping_never_changes_the_callers_network():
    with pytest.raises(LaunchError, match="enter_private_network"), ShapedNetwork({"bank": 2}):
        pass


def test_unavailable_shaping_fails_with_the_reason(tmp_path):
    program = tmp_path / "unshare"
    program.write_text("#!/bin/sh\necho 'Operation not permitted' >&2\nexit 1\n")
    program.chmod(0o755)
    command = [sys.executable, "-c", TRANSFER_PROGRAM]
    result = subprocess.run(command, env={"PATH": str(tmp_path)}, capture_output=True, text=True)
    assert result.returncode == 1
    assert "traffic shaping is unavailable" in result.stderr and "Operation not permitted" in result.stderr


def test_reserved_port_stays_bound_while_its_server_restarts():
    with Network(()) as network:
        address = ("127.0.0.1", network.reserve_port())
        for _ in range(2):
            socket.create_server(address).close()
            with socket.socket() as other, pytest.raises(OSError, match="in use"):
                other.bind(address)
