"""Connections to a relay port cannot use up the trainer's descriptors."""

import contextlib
import socket

import psutil
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import RecordedTrainer, poll_until
from volary.client.relay_listener import MAX_CONNECTIONS_PER_ACCOUNT
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, Transport
from volary.identity.certificates import get_relay_dns_name
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context
from volary.trainer.config import RelayConfig

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("member_id", [None, "beta/one", "alpha/two"], ids=["anonymous", "other_bank", "same_bank"])
def test_idle_connections_are_bounded_and_lock_no_peer_out(tmp_path, member_id):
    async def request_lease():
        context = create_client_context(cluster.consortium.credentials["alpha/three"])
        async with contextlib.aclosing(Transport(context, get_relay_dns_name("alpha"))) as transport:
            return await transport.send_request(url, Request("PUT", "/v1/upload-lease", max_size=MAX_MESSAGE_SIZE), 30)

    def count_accepted_connections():
        connections = psutil.Process().net_connections()
        return sum(bool(entry.raddr) and entry.laddr.port == parse_url(url)[1] for entry in connections)

    trainer_ids = ("alpha/one", "alpha/two", "alpha/three", "beta/one")
    with run_cluster(tmp_path, trainer_ids=trainer_ids) as cluster, contextlib.ExitStack() as stack:
        url = cluster.reserve_url()
        stack.enter_context(RecordedTrainer(cluster, relay=RelayConfig(url=url, peer_urls=(url,))))
        context = member_id and create_client_context(cluster.consortium.credentials[member_id])
        for _ in range(2 * MAX_CONNECTIONS_PER_ACCOUNT):
            connection = stack.enter_context(socket.create_connection(parse_url(url)))
            if context:
                stack.enter_context(context.wrap_socket(connection, server_hostname=get_relay_dns_name("alpha")))
        assert cluster.call(request_lease()) == b""
        poll_until(lambda: count_accepted_connections() <= MAX_CONNECTIONS_PER_ACCOUNT, 20)


LEASE_REQUEST = b"DELETE /v1/upload-lease HTTP/1.1\r\nHost: relay\r\n"


@pytest.fixture
def relay_stream(tmp_path):
    with run_cluster(tmp_path, trainer_ids=("alpha/one", "alpha/two")) as cluster:
        url, context = cluster.reserve_url(), create_client_context(cluster.consortium.credentials["alpha/two"])
        with (
            RecordedTrainer(cluster, relay=RelayConfig(url=url, peer_urls=(url,))),
            socket.create_connection(parse_url(url), timeout=8) as connection,  # aiohttp drops an idle body after 10 s.
            context.wrap_socket(connection, server_hostname=get_relay_dns_name("alpha")) as stream,
        ):
            yield stream


@pytest.mark.parametrize(
    "data",
    [
        LEASE_REQUEST + b"Name: " + b"x" * 8000 + b"\r\n\r\n",
        LEASE_REQUEST + b"Transfer-Encoding: chunked\r\n\r\n" + b"1\r\nx\r\n" * 1500,
        (LEASE_REQUEST + b"\r\n") * 200,
    ],
    ids=["header", "body", "pipelined"],
)
def test_connection_with_many_unanswered_bytes_is_aborted(relay_stream, data):
    relay_stream.sendall(data)
    with contextlib.suppress(ConnectionResetError):
        assert relay_stream.recv(4096) == b""


def test_connection_serves_any_number_of_consecutive_requests(relay_stream):
    for _ in range(200):
        relay_stream.sendall(LEASE_REQUEST + b"\r\n")
        assert relay_stream.recv(4096).startswith(b"HTTP/1.1 200")
