"""HTTPS_PROXY and NO_PROXY."""

import asyncio
import base64
import contextlib

import numpy as np
import pytest

from tests.support.cluster import Cluster
from tests.support.proxy import Proxy
from volary.client import failover, race, transfer_meter, transport
from volary.client.proxies import list_proxies
from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig
from volary.identity.tls import create_server_context
from volary.protocol.errors import InputError, UnavailableError

pytestmark = pytest.mark.integration


class ConnectProxy(Proxy):
    """Tunnels every CONNECT request with the password "secret" to its target."""

    async def _forward_connection(self, reader, writer):
        is_authorized = base64.b64encode(b"user:secret") in await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n" if is_authorized else b"HTTP/1.1 407 Unauthorized\r\n\r\n")
        await (super()._forward_connection(reader, writer) if is_authorized else asyncio.sleep(0))
        writer.close()


@pytest.fixture(autouse=True)
def clear_environment(monkeypatch):
    for name in ("https_proxy", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)


async def test_store_is_reached_through_the_proxy_and_errors_omit_the_password(tmp_path, monkeypatch):
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 60)  # A stall on busy cores would open a second tunnel.
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 60)
    async with Cluster(tmp_path) as cluster, ConnectProxy(cluster.urls[0]) as proxy:
        trainer_id = cluster.trainer_ids[0]
        credentials = cluster.consortium.credentials[trainer_id]
        config = ClientConfig(credentials=credentials, replica_urls=(cluster.reserve_url(),))
        monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("https://", "http://user:secret@"))
        async with StoreClient(config, timeout=0) as client:
            await client.follow_roster((await client.poll_head()).response.roster_hash)
            (header, payload), byte_count = cluster.create_update(trainer_id), proxy.byte_counts["up"]
            assert (await client.submit_update(header, payload)).trainer == trainer_id
        assert proxy.byte_counts["up"] - byte_count > len(payload)
        assert proxy.connection_count == 1
        monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("https://", "http://user:outdated@"))
        async with StoreClient(config, timeout=0) as client:
            with pytest.raises(UnavailableError, match="status 407") as error:
                await client.poll_head()
        assert "outdated" not in str(error.value)


@pytest.mark.parametrize(
    ("host", "expected_hosts"),
    [("store.example", ["proxy", None]), ("store.internal", [None]), ("[::1]", [None, "proxy"])],
)
def test_routes_follow_the_environment(monkeypatch, host, expected_hosts):
    monkeypatch.setenv("HTTPS_PROXY", "proxy:3128")
    monkeypatch.setenv("NO_PROXY", ".internal")
    assert [proxy and proxy.host for proxy in list_proxies(f"https://{host}:7443")] == expected_hosts


def test_malformed_proxy_is_an_input_error(monkeypatch):
    monkeypatch.setenv("HTTPS_PROXY", "http://proxy:port")
    with pytest.raises(InputError, match="HTTPS_PROXY"):
        list_proxies("https://store.example:7443")


@contextlib.asynccontextmanager
async def serve_proxy(monkeypatch, answer_request, credentials=""):
    """Make `answer_request(reader, writer)` the first route to every host."""

    async def handle_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readuntil(b"\r\n\r\n")
            await answer_request(reader, writer)

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        monkeypatch.setenv("HTTPS_PROXY", f"http://{credentials}127.0.0.1:{server.sockets[0].getsockname()[1]}")
        monkeypatch.setattr("volary.client.proxies._LOOPBACK_HOSTS", ())
        yield


async def test_proxy_that_terminates_tls_is_bypassed(tmp_path, monkeypatch):
    async def terminate_tls(_, writer):
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        writers.append(writer)
        await writer.start_tls(create_server_context(cluster.consortium.credentials[cluster.trainer_ids[0]]))

    writers = []
    async with Cluster(tmp_path) as cluster, serve_proxy(monkeypatch, terminate_tls):
        client = await cluster.connect(cluster.admin_id, timeout=0)
        assert (await client.poll_head()).head.version == 0
        assert len(writers) == 1
        await cluster.stop_replica(0)
        for outage_client in (client, await cluster.connect(cluster.admin_id, timeout=0)):
            with pytest.raises(UnavailableError, match="is not accepted"):
                await outage_client.poll_head()


@pytest.mark.parametrize("password", ["secret", "secret\N{EURO SIGN}"])
async def test_answer_that_is_not_http_does_not_reveal_the_password(tmp_path, monkeypatch, password):
    async def send_alert(_, writer):
        writer.write(b"\x15\x03\x03\x00\x02\x02\x46\r\n\r\n")

    async with Cluster(tmp_path) as cluster, serve_proxy(monkeypatch, send_alert, f"user:{password}@"):
        client = await cluster.connect(cluster.admin_id, timeout=0)
        await cluster.stop_replica(0)
        with pytest.raises(UnavailableError, match="through HTTPS_PROXY: HttpProtocolError") as error:
            await client.poll_head()
    assert "secret" not in str(error.value)


class BufferingProxy(ConnectProxy):
    """Accepts all bytes of a client at once, and forwards them at `bytes_per_second`."""

    async def _forward_connection(self, reader, writer):
        reader._limit = 2**30
        await super()._forward_connection(reader, writer)


async def test_upload_that_the_proxy_buffers_is_not_restarted(tmp_path, monkeypatch):
    tensors = {"weight": np.zeros(5_000_000, np.float32)}
    async with Cluster(tmp_path, tensors=tensors) as cluster, BufferingProxy(cluster.urls[0]) as proxy:
        header, payload = cluster.create_update(trainer_id := cluster.trainer_ids[0])
        assert len(payload) >= transport.MIN_RESUMABLE_SIZE
        proxy.bytes_per_second = len(payload) / (3.5 * failover.STALL_TIMEOUT_SECONDS)
        monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("https://", "http://user:secret@"))
        monkeypatch.setattr("volary.client.proxies._LOOPBACK_HOSTS", ())
        client = await cluster.connect(trainer_id)
        assert (await client.submit_update(header, payload)).trainer == trainer_id
        assert client.replicas.failure_count == 0


@pytest.mark.parametrize("slow_count", [1, 2, 3])
async def test_upload_through_the_proxy_moves_only_to_a_faster_replica(tmp_path, monkeypatch, slow_count):
    async def open_tunnel(reader, writer):
        address = (await reader.readuntil(b"\r\n\r\n")).split()[1].decode()
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        reader._limit = 2**30
        await paths[f"https://{address}"]._forward_connection(reader, writer)

    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(transfer_meter, "SILENCE_SECONDS", 20)
    monkeypatch.setattr(transport, "_PROGRESS_POLL_SECONDS", 0.1)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 1)
    monkeypatch.setattr(race, "MAX_BUFFERED_SECONDS", 0)
    monkeypatch.setattr("volary.client.proxies._LOOPBACK_HOSTS", ())
    async with Cluster(tmp_path, tensors={"weight": np.zeros(16_000_000, np.float32)}) as cluster:
        proxies = [await cluster.enter_async_context(Proxy(cluster.urls[0])) for _ in range(3)]
        paths = {proxy.url: proxy for proxy in proxies}
        server = await cluster.enter_async_context(await asyncio.start_server(open_tunnel, "127.0.0.1", 0))
        monkeypatch.setenv("HTTPS_PROXY", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}")
        credentials = cluster.consortium.credentials[trainer_id := cluster.trainer_ids[0]]
        async with StoreClient(ClientConfig(credentials=credentials, replica_urls=tuple(paths))) as client:
            urls = [endpoint.url for endpoint in client.replicas.rank_endpoints()]
            for url in urls[:slow_count]:
                paths[url].bytes_per_second = 25_000 if slow_count == len(urls) else 10_000
            paths[urls[0]].bytes_per_second *= 1.5
            assert (await client.submit_update(*cluster.create_update(trainer_id))).trainer == trainer_id
            demoted_urls = {endpoint.url for endpoint in client.replicas.rank_endpoints() if endpoint.slowness_end}
            assert demoted_urls >= set(urls[:slow_count]) if slow_count < len(urls) else not demoted_urls
            assert client.replicas.rank_endpoints()[0].url not in demoted_urls
        for proxy in proxies:
            await proxy.kill()


async def test_slow_tunnel_beside_a_refused_direct_route_lengthens_the_timeout(tmp_path, monkeypatch):
    async def open_tunnel_slowly(reader, writer):
        for _ in range(10):  # Like the stall timeout, this 1 s counts a pause of the process as one sample.
            await asyncio.sleep(0.1)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await path._forward_connection(reader, writer)

    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 0.4)
    async with Cluster(tmp_path) as cluster, Proxy(cluster.urls[0]) as path:
        credentials = cluster.consortium.credentials[cluster.admin_id]
        config = ClientConfig(credentials=credentials, replica_urls=(cluster.reserve_url(),))
        async with serve_proxy(monkeypatch, open_tunnel_slowly), StoreClient(config, timeout=30) as client:
            assert (await client.poll_head()).head.version == 0
            assert client.replicas.failure_count > 0
