"""What one client can make a replica read, hold and send. Replicas run on uvloop, so these tests do too."""

import asyncio
import contextlib
import functools
import ssl
import threading
import tracemalloc

import numpy as np
import pytest
import uvloop

from tests.support.cluster import AGGREGATOR_ID, OBSERVER_ID, Cluster, wait_until
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import HandshakeRefusedError, Request, Transport
from volary.concurrency import cancel_tasks
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context
from volary.store.api import connections, downloads, messages
from volary.testbed.faults.misuse import format_request, read_response

pytestmark = pytest.mark.integration

STATUS_REQUEST = format_request("GET", "/v1/status")
LONG_POLL = ("GET", "/v1/head?after=1000&timeout=60")
BODY_SIZE = 2**20


def on_uvloop(test):
    return functools.wraps(test)(lambda **arguments: uvloop.run(asyncio.wait_for(test(**arguments), 120)))


async def open_connection(cluster, member_id):
    context = ssl.create_default_context(cafile=cluster.consortium.credentials[OBSERVER_ID].authority_certificate)
    if member_id is not None:
        context = create_client_context(cluster.consortium.credentials[member_id])
    address = parse_url(cluster.urls[0])
    reader, writer = await asyncio.open_connection(*address, ssl=context, server_hostname=REPLICA_DNS_NAME)
    cluster.callback(lambda: writer.transport.abort())
    return reader, writer


async def exchange(connection, request):
    connection[1].write(request)
    return await read_response(connection[0])


@pytest.mark.parametrize(("member_id", "reason"), [(None, b"certificate_required"), (OBSERVER_ID, b"Content-Length")])
@on_uvloop
async def test_chunked_request_is_refused_and_its_connection_closed(tmp_path, member_id, reason):
    async with Cluster(tmp_path) as cluster:
        connection = await open_connection(cluster, member_id)
        request = format_request("POST", "/v1/witness", "Transfer-Encoding: chunked") + b"2\r\n{}\r\n0\r\n\r\n"
        assert reason in await exchange(connection, request)
        await wait_until(connection[1].is_closing, timeout=20)


@pytest.mark.parametrize(
    ("first_request", "repeated_headers"),
    [
        (format_request(*LONG_POLL), format_request("POST", "/v1/witness", f"Content-Length: {BODY_SIZE}")),
        (format_request(*LONG_POLL, f"Content-Length: {2**40}"), b""),
        (format_request(*LONG_POLL, "Connection: upgrade", "Upgrade: websocket"), b""),
    ],
    ids=["pipelined", "unread", "upgrade"],
)
@on_uvloop
async def test_bytes_that_no_handler_reads_stay_in_the_socket(tmp_path, first_request, repeated_headers):
    async with Cluster(tmp_path) as cluster:
        _, writer = await open_connection(cluster, OBSERVER_ID)
        writer.write(first_request)
        tracemalloc.start()
        try:
            with contextlib.suppress(OSError):
                for part in 40 * [repeated_headers, *[bytes(BODY_SIZE // 16)] * 16]:
                    writer.write(part)
                    await asyncio.wait_for(writer.drain(), 0.3)
            _, peak_size = tracemalloc.get_traced_memory()
        finally:
            tracemalloc.stop()
        assert peak_size < 2 * BODY_SIZE


@on_uvloop
async def test_connection_serves_more_bytes_than_may_be_unadmitted(tmp_path):
    async with Cluster(tmp_path) as cluster:
        connection = await open_connection(cluster, OBSERVER_ID)
        for body in [b"{}", b"{}".ljust(60_000)] * 20:
            request = format_request("POST", "/v1/witness", f"Content-Length: {len(body)}", f"Padding: {'x' * 4000}")
            assert await exchange(connection, request + body) == b""


@on_uvloop
async def test_connection_above_the_limit_replaces_the_least_recently_used(tmp_path, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS_PER_MEMBER", 3)
    async with Cluster(tmp_path) as cluster:
        opened = [await open_connection(cluster, member_id) for member_id in (AGGREGATOR_ID, *[OBSERVER_ID] * 4)]
        for index in (0, 1, 2, 3, 1, 4):
            await exchange(opened[index], STATUS_REQUEST)
        await wait_until(opened[2][1].is_closing, timeout=20)
        assert [writer.is_closing() for _, writer in opened] == [False, False, True, False, False]


@on_uvloop
async def test_connections_of_a_replica_are_limited(tmp_path, monkeypatch):
    monkeypatch.setattr(connections, "MAX_CONNECTIONS_PER_SERVER", 2)
    async with Cluster(tmp_path) as cluster:
        opened = [await open_connection(cluster, cluster.replica_ids[0]) for _ in range(3)]
        for connection in opened:
            await exchange(connection, STATUS_REQUEST)
        await wait_until(lambda: sum(writer.is_closing() for _, writer in opened) == 1)


@pytest.mark.parametrize(
    ("member_id", "method", "path", "max_size"),
    [
        (OBSERVER_ID, "PUT", "/v1/lost-rosters", 2**24),
        ("store0/replica", "POST", "/v1/peer/blobs?chain_id=", 2**28),
    ],
)
@on_uvloop
async def test_unfinished_bodies_of_a_member_are_bounded(tmp_path, monkeypatch, member_id, method, path, max_size):
    monkeypatch.setattr(messages, "BODY_STALL_SECONDS", 600)

    async def start_request(size):
        connection = await open_connection(cluster, member_id)
        return await exchange(connection, format_request(method, path, f"Content-Length: {size}") + b"{")

    async with Cluster(tmp_path) as cluster:
        assert f"the limit is {max_size}".encode() in await start_request(max_size + 1)
        tasks = [asyncio.create_task(start_request(max_size)) for _ in range(4)]
        await wait_until(lambda: sum(task.done() for task in tasks) == 3)
        assert all(b"rate_limited" in task.result() for task in tasks if task.done())
        assert (await cluster.commit_versions()).head.version == 1
        await cancel_tasks(tasks)


@pytest.mark.parametrize("limit", ["BODY_STALL_SECONDS", "BODY_TIMEOUT_SECONDS"])
@on_uvloop
async def test_unfinished_body_times_out(tmp_path, monkeypatch, limit):
    monkeypatch.setattr(messages, "BODY_STALL_SECONDS", 600)
    monkeypatch.setattr(messages, limit, 0.1)
    async with Cluster(tmp_path) as cluster:
        request = format_request("POST", "/v1/witness", "Content-Length: 2") + b"{"
        assert b"upload_interrupted" in await exchange(await open_connection(cluster, OBSERVER_ID), request)


@pytest.mark.parametrize("idle_host", ["127.0.0.1", "127.0.0.2"])
@on_uvloop
async def test_idle_anonymous_connections_are_bounded_and_exclude_no_member(tmp_path, monkeypatch, idle_host):
    monkeypatch.setattr(connections, "MAX_ANONYMOUS_CONNECTIONS", 8)
    monkeypatch.setattr(connections, "AUTHENTICATION_TIMEOUT", 600)
    async with Cluster(tmp_path) as cluster:
        readers = []
        for _ in range(20):
            reader, writer = await asyncio.open_connection(*parse_url(cluster.urls[0]), local_addr=(idle_host, 0))
            cluster.callback(writer.close)
            readers.append(reader)
        await wait_until(lambda: sum(not reader.at_eof() for reader in readers) == 8, timeout=20)
        assert (await cluster.commit_versions(1)).head.version == 1


@on_uvloop
async def test_only_handshakes_of_non_members_use_up_the_anonymous_share(tmp_path, monkeypatch):
    monkeypatch.setattr(connections, "_ANONYMOUS_CPU_SHARE", 1e-6)
    monkeypatch.setattr(connections, "_HANDSHAKE_BURST_SECONDS", 0)
    async with Cluster(tmp_path) as cluster:
        for member_id in [OBSERVER_ID] * 3 + [None]:
            await exchange(await open_connection(cluster, member_id), STATUS_REQUEST)
            await asyncio.sleep(0.1)
        with pytest.raises(ConnectionError):
            await open_connection(cluster, None)


@pytest.mark.parametrize("max_download_count", [4, 256])
@on_uvloop
async def test_members_share_the_download_rate_equally(tmp_path, monkeypatch, max_download_count):
    monkeypatch.setattr(downloads, "MAX_DOWNLOAD_COUNT", max_download_count)
    tensors = {"weight": np.ones(2**14, np.float32)}
    async with Cluster(tmp_path, tensors=tensors, download_bytes_per_second=2_000_000) as cluster:
        [name] = (await (await cluster.connect(cluster.admin_id)).get_snapshot(0)).chunk_hashes
        request = format_request("GET", f"/v1/blobs/chunk/{name}")
        honest, *others = [await open_connection(cluster, name) for name in (AGGREGATOR_ID, *[OBSERVER_ID] * 30)]
        tasks = [asyncio.create_task(exchange(connection, request)) for connection in others]
        cluster.push_async_callback(cancel_tasks, tasks)
        await wait_until(lambda: sum(task.done() for task in tasks) >= 3)
        assert len(await exchange(honest, request)) == 2**16
        if max_download_count < len(tasks):
            assert any(b"rate_limited" in body for body in await asyncio.gather(*tasks))
        else:
            assert not all(task.done() for task in tasks)


@on_uvloop
async def test_replica_serves_during_a_handshake_and_after_its_connection_is_aborted(tmp_path, monkeypatch):
    step_started, step_released, run_step = threading.Event(), threading.Event(), ssl.SSLObject.do_handshake

    def block_step(ssl_object):
        if threading.current_thread() is not threading.main_thread():
            step_started.set()
            step_released.wait(60)
        run_step(ssl_object)

    async with Cluster(tmp_path) as cluster:
        connection = await open_connection(cluster, OBSERVER_ID)
        await exchange(connection, STATUS_REQUEST)
        with monkeypatch.context() as patch:
            patch.setattr(ssl.SSLObject, "do_handshake", block_step)
            patch.setattr(connections, "AUTHENTICATION_TIMEOUT", 1.0)
            handshake = asyncio.create_task(open_connection(cluster, AGGREGATOR_ID))
            await wait_until(step_started.is_set, timeout=20)
            assert b"replicas" in await exchange(connection, STATUS_REQUEST)
            with pytest.raises(ConnectionError):
                await handshake
        step_released.set()
        assert b"replicas" in await exchange(await open_connection(cluster, OBSERVER_ID), STATUS_REQUEST)


@on_uvloop
async def test_client_learns_that_its_handshake_was_queued_for_too_long(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        monkeypatch.setattr(connections.Connection, "_process_read", lambda connection: None)
        transport = Transport(create_client_context(cluster.consortium.credentials[OBSERVER_ID]), REPLICA_DNS_NAME)
        async with contextlib.aclosing(transport):
            with pytest.raises(HandshakeRefusedError):
                await transport.send_request(
                    cluster.urls[0], Request("GET", "/v1/status", max_size=MAX_MESSAGE_SIZE), stall_timeout=5
                )


@pytest.mark.parametrize(
    ("headers", "is_accepted"),
    [
        ([f"Padding: {'x' * 15_000}"], True),
        ([f"Padding-{index}: {'x' * 5_500}" for index in range(3)], False),
        (["Expect: x"], False),
        (["Content-Length: -1"], False),
    ],
    ids=["long_header", "long_headers", "expect", "parser_error"],
)
@on_uvloop
async def test_header_limit_and_protocol_errors_follow_the_documentation(tmp_path, headers, is_accepted):
    async with Cluster(tmp_path) as cluster:
        connection = await open_connection(cluster, OBSERVER_ID)
        await exchange(connection, STATUS_REQUEST)
        try:
            response = await exchange(connection, format_request("GET", "/v1/roster", *headers))
        except (ConnectionError, asyncio.IncompleteReadError):
            assert len(headers) == 3, "only headers that end after the last admitted read get no answer"
        else:
            assert (b'"signature"' if is_accepted else b'"reason":"bad_request"') in response


@on_uvloop
async def test_range_at_the_end_of_a_blob_is_ignored(tmp_path):
    async with Cluster(tmp_path) as cluster:
        manifest = (await cluster.commit_versions()).manifest
        path, connection = f"/v1/blobs/delta/{manifest.delta_hash}", await open_connection(cluster, OBSERVER_ID)
        connection[1].write(format_request("GET", path, f"Range: bytes={manifest.delta_size}-"))
        headers = await connection[0].readuntil(b"\r\n\r\n")
        assert headers.startswith(b"HTTP/1.1 200") and b"Content-Length: %d\r\n" % manifest.delta_size in headers
