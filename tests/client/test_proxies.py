"""HTTPS_PROXY and NO_PROXY."""

import asyncio
import base64

import pytest

from tests.support.cluster import Cluster
from tests.support.proxy import Proxy
from volary.client.proxies import list_proxies
from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig
from volary.protocol.errors import InputError, UnavailableError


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
    async with Cluster(tmp_path) as cluster, ConnectProxy(cluster.urls[0]) as proxy:
        trainer_id = cluster.trainer_ids[0]
        credentials = cluster.consortium.credentials[trainer_id]
        config = ClientConfig(credentials=credentials, replica_urls=(cluster.reserve_url(),))
        monkeypatch.setenv("HTTPS_PROXY", proxy.url.replace("https://", "http://user:secret@"))
        async with StoreClient(config, timeout=0) as client:
            await client.follow_roster((await client.poll_head()).response.roster_hash)
            assert (await client.submit_update(*cluster.create_update(trainer_id))).trainer == trainer_id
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
