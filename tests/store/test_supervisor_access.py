"""Whom etcd's connections reach, which TLS versions its ports accept, and who may change its directory."""

import os
import re
import socket
import ssl
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster
from volary.files import write_file_atomically
from volary.identity.certificates import Identity, issue_certificate
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.roster import Role
from volary.store.supervisor import initialize_member

pytestmark = pytest.mark.integration


async def can_write(replica):
    try:
        await replica.put("key", timeout=0)
    except UnavailableError:
        return False
    return True


@pytest.mark.parametrize("fault", ["revoked certificate", "certificate of another replica"])
async def test_server_without_the_listed_certificate_is_no_part_of_a_quorum(tmp_path, fault):
    """Raft needs one connection for each direction, and etcd opens both itself if its peer opens none."""
    async with EtcdCluster(tmp_path) as cluster:
        first, second, third = await cluster.start()
        await third.kill()
        await first.put("saved")
        second_member = cluster.roster[second.member_id]
        third_member = replace(cluster.roster[third.member_id], peer_url="https://malformed..example:2380")
        if fault == "certificate of another replica":
            third_member = replace(third_member, fingerprints=second_member.fingerprints)
            second.roster = cluster.roster | {first.member_id: replace(cluster.roster[first.member_id], peer_url=None)}
        second_member = replace(second_member, fingerprints=("0" * 64,))
        first.roster = cluster.roster | {second.member_id: second_member, third.member_id: third_member}

        async def has_no_quorum():
            return not await can_write(first) and not first.supervisor._create_report().is_serving

        await wait_until(has_no_quorum, 30)
        with pytest.raises(UnavailableError):
            await first.put("unsaved", timeout=2)
        first.roster = second.roster = cluster.roster
        assert "saved" in await second.read_keys()


async def test_revoked_certificate_at_a_loopback_address_is_no_part_of_a_quorum(tmp_path):
    async with EtcdCluster(tmp_path, 2) as cluster:
        first, second = await cluster.start()
        revoked_member = replace(cluster.roster[second.member_id], fingerprints=("0" * 64,))
        first.roster = cluster.roster | {second.member_id: revoked_member}
        await wait_until(lambda: not first.supervisor._create_report().is_serving)
        with pytest.raises(UnavailableError):
            await first.put("unsaved", timeout=5)


async def test_wiped_member_rejoins_through_the_proxy(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        first, second, _ = await cluster.start()
        await first.put("saved", bytes(2**19))
        await second.kill()
        second.wipe()
        second.start()
        assert await second.read_keys() == {"saved"}


async def test_etcd_connects_to_its_peers_after_a_renewed_certificate_is_installed(tmp_path):
    async with EtcdCluster(tmp_path, 2, stall_timeout=600) as cluster:
        first, second = await cluster.start()
        authority = load_authority(cluster.consortium.directory)
        for replica in cluster:
            path = replica.config.credentials.certificate
            identity = Identity(*replica.member_id.split("/"), Role.REPLICA)
            public_key = load_certificate(path).public_key()
            certificate = issue_certificate(authority, identity, public_key, [cluster.peer_host], 30)
            write_file_atomically(path, encode_pem(certificate))
        # This closes the open connections.
        unlisted_member = replace(cluster.roster[second.member_id], fingerprints=("0" * 64,))
        first.roster = cluster.roster | {second.member_id: unlisted_member}
        await wait_until(lambda: not any(replica.supervisor._create_report().is_serving for replica in cluster))
        first.roster = cluster.roster
        await first.put("saved")
        assert await second.read_keys() == {"saved"}


async def test_both_ports_require_tls_1_3(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        context = create_client_context(replica.config.credentials)
        context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
        for url in (replica.config.etcd.listen_peer_url, replica.config.etcd.listen_client_url):
            with (
                socket.create_connection(parse_url(url), 30) as connection,
                pytest.raises(OSError, match=r"SSL|EOF|reset"),
            ):
                context.wrap_socket(connection, server_hostname="localhost").close()


async def test_init_by_another_user_leaves_no_file_that_the_replica_cannot_read(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = cluster
        await cluster.start()
        await replica.kill()
        paths = set(replica.directory.rglob("*"))
        monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
        with pytest.raises(InputError, match="runuser"):
            initialize_member(replica.config)
        assert set(replica.directory.rglob("*")) == paths


def test_documented_state_directory_has_the_owner_and_group_that_systemd_expects():
    """Otherwise systemd changes each file's owner at the first start, and on btrfs with it the token's ctime."""
    root = Path(__file__).parents[2]
    [user] = re.findall(r"^User=(\w+)$", (root / "deploy/volary-store.service").read_text(), re.MULTILINE)
    [command] = re.findall(r"^install -d .*/var/lib/volary$", (root / "docs/deployment.md").read_text(), re.MULTILINE)
    assert f"-o {user} -g {user} " in command
