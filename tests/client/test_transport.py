import asyncio
import contextlib
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from tests.support.cluster import Cluster
from volary.client import transport as transport_module
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transfer_meter import TransferMeter, current_meter
from volary.client.transport import Request, StallError, Transport
from volary.concurrency import cancel_tasks
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.tls import create_client_context, create_server_context
from volary.protocol.errors import UnavailableError

pytestmark = pytest.mark.integration


def test_socket_is_closed_although_the_server_never_ends_the_tls_shutdown(tmp_path):
    def answer_request():
        connection = create_server_context(cluster.configs[0].credentials).wrap_socket(listener.accept()[0], True)
        connection.recv(4096)
        client_address = connection.getpeername()
        connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok")
        return connection, client_address

    async def send_request():
        transport = Transport(create_client_context(cluster.consortium.credentials[cluster.admin_id]), REPLICA_DNS_NAME)
        body = await transport.send_request(
            f"https://127.0.0.1:{listener.getsockname()[1]}", Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60
        )
        await transport.aclose()
        await cluster.aclose()
        return body

    cluster = Cluster(tmp_path)
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        server = executor.submit(answer_request)
        assert asyncio.run(send_request()) == b"ok"
        connection, client_address = server.result()
        with connection:
            assert client_address not in [entry.laddr for entry in psutil.Process().net_connections()]


@pytest.mark.parametrize("drops_packets", [False, True])
async def test_only_a_host_that_drops_packets_is_silent(drops_packets):
    """A server that delays the TLS handshake is not. A full accept queue drops SYN packets."""
    transport, meter = Transport(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), REPLICA_DNS_NAME), TransferMeter()
    current_meter.set(meter)
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener, socket.socket() as other_client:
        if drops_packets:
            other_client.connect(listener.getsockname())
        url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        request = asyncio.create_task(
            transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), stall_timeout=0.4)
        )
        while not request.done():
            was_silent = meter.is_silent()
            await asyncio.sleep(0)
    await transport.aclose()
    assert isinstance(request.exception(), StallError)
    assert was_silent == drops_packets


async def test_unsolicited_response_closes_the_connection(tmp_path):
    async def answer_twice(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(response := b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
            await is_idle.wait()
            writer.write(response)
            await reader.read()
        is_closed.set()

    is_idle, is_closed = asyncio.Event(), asyncio.Event()
    async with Cluster(tmp_path) as cluster:
        context = create_server_context(cluster.configs[0].credentials)
        transport = Transport(create_client_context(cluster.consortium.credentials[cluster.admin_id]), REPLICA_DNS_NAME)
        server = await asyncio.start_server(answer_twice, "127.0.0.1", 0, ssl=context)
        async with server, contextlib.aclosing(transport):
            url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
            assert await transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60) == b"ok"
            is_idle.set()
            await asyncio.wait_for(is_closed.wait(), 30)


@contextlib.asynccontextmanager
async def serve_one_request_per_connection(tmp_path):
    """Yield a transport, the port and the requests. The server closes a connection at its second request."""

    async def answer_first_request(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            requests.append(await reader.readuntil(b"\r\n\r\n"))
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
            requests.append(await reader.readuntil(b"\r\n\r\n"))

    requests = []
    async with contextlib.aclosing(Cluster(tmp_path)) as cluster:
        context = create_server_context(cluster.configs[0].credentials)
        transport = Transport(create_client_context(cluster.consortium.credentials[cluster.admin_id]), REPLICA_DNS_NAME)
        server = await asyncio.start_server(answer_first_request, "127.0.0.1", 0, ssl=context)
        async with server, contextlib.aclosing(transport):
            yield transport, server.sockets[0].getsockname()[1], requests


async def test_only_an_idempotent_request_is_repeated_after_an_idle_connection_was_closed(tmp_path):
    async with serve_one_request_per_connection(tmp_path) as (transport, port, requests):
        url = f"https://127.0.0.1:{port}"
        for _ in range(2):
            assert await transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60) == b"ok"
        with pytest.raises(UnavailableError):
            await transport.send_request(url, Request("POST", "/", max_size=MAX_MESSAGE_SIZE), 60)
        with pytest.raises(UnavailableError, match="not percent-encoded"):
            await transport.send_request(url, Request("GET", "/ HTTP/1.1\r\n\r\nGET /", max_size=MAX_MESSAGE_SIZE), 60)
    assert [request.split()[0] for request in requests] == [b"GET", b"GET", b"GET", b"POST"]


async def test_address_that_drops_packets_does_not_hide_the_next(tmp_path, monkeypatch):
    async def resolve_host(*arguments, **options):
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", item) for item in (full.getsockname(), ("127.0.0.1", port))]

    async with serve_one_request_per_connection(tmp_path) as (transport, port, _):
        with socket.create_server(("127.0.0.1", 0), backlog=0) as full, socket.create_connection(full.getsockname()):
            monkeypatch.setattr("volary.client.resolver.get_addresses", resolve_host)
            assert (
                await transport.send_request(
                    "https://replica.invalid", Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60
                )
                == b"ok"
            )


async def test_lookup_that_outlasts_a_request_is_shared_and_serves_the_next(tmp_path, monkeypatch):
    async def resolve_host(host, port, **options):
        hosts.append(host)
        await may_answer.wait()
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port))]

    hosts, may_answer = [], asyncio.Event()
    async with serve_one_request_per_connection(tmp_path) as (transport, port, _):
        monkeypatch.setattr("volary.client.resolver.get_addresses", resolve_host)
        url = f"https://replica.invalid:{port}"
        for _ in range(3):
            with pytest.raises(StallError):
                await transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 0.01)
        assert (
            await transport.send_request(
                f"https://127.0.0.1:{port}", Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60
            )
            == b"ok"
        )
        may_answer.set()
        assert await transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 60) == b"ok"
    assert hosts == ["replica.invalid"]


@pytest.mark.parametrize("fault", ["interim responses", "flood of interim responses", "trickled body"])
async def test_endless_response_ends_at_its_deadline(tmp_path, monkeypatch, fault):
    """Only the flood has the real deadline: it stops counting as progress."""
    if not fault.startswith("flood"):
        monkeypatch.setattr(transport_module, "MAX_IDLE_SECONDS", 0.1)
    handlers = []

    async def answer_forever(reader, writer):
        handlers.append(asyncio.current_task())
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await reader.read(4096)
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n" * (fault == "trickled body"))
            while True:
                interim = b"HTTP/1.1 100 Continue\r\n\r\n" * (100 if fault.startswith("flood") else 1)
                writer.write(b"x" if fault == "trickled body" else interim)
                await writer.drain()
                await asyncio.sleep(0.02)

    cluster = Cluster(tmp_path)
    context = create_server_context(cluster.configs[0].credentials)
    transport = Transport(create_client_context(cluster.consortium.credentials[cluster.admin_id]), REPLICA_DNS_NAME)
    async with await asyncio.start_server(answer_forever, "127.0.0.1", 0, ssl=context) as server:
        url = f"https://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        try:
            with pytest.raises(StallError):
                await asyncio.wait_for(
                    transport.send_request(url, Request("GET", "/", max_size=MAX_MESSAGE_SIZE), 0.3), 10
                )
        finally:
            await transport.aclose()
            await cancel_tasks(handlers)
            await cluster.aclose()
