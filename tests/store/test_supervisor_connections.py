"""The peer port's admission, dropped peer connections, and what operators see when etcd cannot run."""

import contextlib
import socket
import tarfile
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.cluster import find_etcd, wait_until
from tests.support.etcd import DelayProxies, EtcdCluster
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context
from volary.protocol.errors import InputError
from volary.retry import retry_operation
from volary.store.etcd_proxy.peer_proxy import MAX_HANDSHAKE_COUNT
from volary.store.supervisor.directory import Marker, MemberDirectory

pytestmark = pytest.mark.integration


def change_etcd_config(replica, **changes):
    replica.config = replace(replica.config, etcd=replace(replica.config.etcd, **changes))


def request_version(connection):
    """Return whether etcd answers on `connection`."""
    with contextlib.suppress(OSError):
        connection.sendall(b"GET /version HTTP/1.1\r\nHost: peer\r\n\r\n")
        return b"etcdserver" in connection.recv(4096)
    return False


def connect_to_peer_port(server, client):
    connection = socket.create_connection(parse_url(server.config.etcd.listen_peer_url), timeout=30)
    return create_client_context(client.config.credentials).wrap_socket(connection, server_hostname="localhost")


async def test_revoked_replica_loses_its_peer_connections_and_the_last_replica_continues(tmp_path):
    async with EtcdCluster(tmp_path, 2) as cluster:
        remaining, revoked = await cluster.start()
        with connect_to_peer_port(remaining, revoked) as connection:
            assert request_version(connection)
            replicas = {remaining.member_id: cluster.roster[remaining.member_id]}
            await retry_operation(lambda: remaining.supervisor.prepare_roster_change(replicas, AsyncMock()), 60)
            del cluster.roster[revoked.member_id]
            await wait_until(lambda: not request_version(connection), 10)
        with connect_to_peer_port(remaining, revoked) as connection:
            assert not request_version(connection)
        await wait_until(lambda: "roster does not list" in (revoked.supervisor.wait_reason or ""))
        await remaining.put("saved")


async def test_idle_connections_do_not_block_the_peer_port(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        address = parse_url(replica.config.etcd.listen_peer_url)
        connections = [cluster.enter_context(socket.create_connection(address)) for _ in range(MAX_HANDSHAKE_COUNT)]
        with connect_to_peer_port(replica, replica) as connection:
            assert request_version(connection)
        assert connections[0].recv(1, socket.MSG_DONTWAIT) == b""


async def test_writes_resume_after_all_peer_connections_are_silently_dropped(tmp_path):
    async with (
        DelayProxies(0) as proxies,
        EtcdCluster(tmp_path, 2, get_advertised_port=proxies.add_proxy, stall_timeout=2.0) as cluster,
    ):
        first, second = await cluster.start()
        proxies.drop_connections()
        await first.put("saved", timeout=30)
        assert await second.read_keys() == {"saved"}
        assert first.supervisor.rejoin_count == second.supervisor.rejoin_count == 0


@pytest.mark.parametrize(
    ("key", "url", "expected_text"),
    [
        ("listen_client_url", "https://localhost:{occupied_port}", "address already in use"),
        ("listen_client_url", "https://127.0.0.1:{occupied_port}", "address already in use"),
        ("listen_peer_url", "https://127.0.0.1:{occupied_port}", "etcd.listen_peer_url"),
    ],
)
async def test_wrong_option_is_reported_with_its_cause(tmp_path, key, url, expected_text):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = cluster
        occupied_port = cluster.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        change_etcd_config(replica, **{key: url.format(occupied_port=occupied_port)})
        extract_old_directory(replica)
        replica.start()
        await wait_until(lambda: expected_text in (replica.supervisor.wait_reason or ""), 20)
        await wait_until(lambda: key == "listen_peer_url" or replica.supervisor._is_inspected)
        assert replica.supervisor._failure_count == 0


@pytest.mark.parametrize(
    "url",
    [
        "https://LOCALHOST:2379",
        "https://store.example:2379",
        "https://127.0.0.1:2379/v3",
        "https://127.0.0.1:99999",
        "https://127.0.0.1",
        "http://127.0.0.1:2379",
        "127.0.0.1:2379",
    ],
)
async def test_invalid_client_url_is_refused(tmp_path, url):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = cluster
        change_etcd_config(replica, listen_client_url=url)
        with pytest.raises(InputError, match=f"etcd.listen_client_url '{url}'"):
            replica.start()


async def test_older_minor_version_does_not_start_a_rejoin(tmp_path):
    wrapper = tmp_path / "etcd"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" != --version ] && exec "{find_etcd()}" "$@"\necho "etcd Version: 3.6.9"\n')
    older_wrapper = tmp_path / "older-etcd"
    older_wrapper.write_text(wrapper.read_text().replace("3.6.9", "3.5.28"))
    for path in (wrapper, older_wrapper):
        path.chmod(0o755)
    async with EtcdCluster(tmp_path, 1) as cluster:
        (founder,) = cluster
        change_etcd_config(founder, binary=wrapper)
        await cluster.start()
        replica = cluster.add_replica()
        change_etcd_config(replica, binary=older_wrapper)
        replica.start()
        await wait_until(lambda: "etcd 3.6" in (replica.supervisor.wait_reason or ""))
        assert (replica.supervisor.rejoin_count, len(await founder.list_members())) == (0, 1)


def extract_old_directory(replica):
    """Release 0.5.0 wrote it with etcd 3.4.23: 50 keys, in snapshots and in the log, followed by a SIGKILL."""
    with tarfile.open(Path(__file__).with_name("data") / "etcd_3_4_23.tar.xz") as archive:
        archive.extractall(replica.directory, filter="data")
    MemberDirectory(replica.directory).write_marker(Marker())


async def test_data_of_etcd_3_4_opens_and_a_host_name_is_a_valid_listen_address(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = cluster
        url = replica.config.etcd.listen_peer_url.replace("127.0.0.1", "LOCALHOST")
        change_etcd_config(replica, listen_peer_url=url)
        extract_old_directory(replica)
        replica.start()
        await replica.put("key50")
        assert await replica.read_keys() == {f"key{index}" for index in range(51)}
