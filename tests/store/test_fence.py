"""The peer proxy's deadline, the removal of silent members, and promotions, with real etcd members."""

import asyncio
from unittest.mock import AsyncMock

import psutil
import pytest
from msgspec.structs import replace

from tests.support.cluster import find_etcd, wait_until
from tests.support.etcd import EtcdCluster, block_peer_connections
from volary.protocol.errors import UnavailableError
from volary.retry import retry_operation
from volary.store.etcd_proxy.loopback import decode_peer_url, encode_peer_url
from volary.store.supervisor import supervisor
from volary.store.supervisor.fence import Fence
from volary.store.supervisor.messages import PromoteLearner
from volary.store.supervisor.voters import Voters
from volary.store.supervisor.wal import LogPosition

pytestmark = pytest.mark.integration


def find_proxy(replica):
    socket_directory = psutil.Process(replica.supervisor.pid).cwd()
    children = [child for child in psutil.Process().children() if child.pid != replica.supervisor.pid]
    return next(child for child in children if child.status() != "zombie" and child.cwd() == socket_directory)


async def test_proxy_forwards_nothing_after_its_deadline_although_it_gets_no_new_permit(tmp_path, monkeypatch):
    frozen_permits, create_permit = {}, Fence.create_permit
    monkeypatch.setattr(Fence, "create_permit", lambda fence: frozen_permits.get(fence) or create_permit(fence))
    async with EtcdCluster(tmp_path, 2, fence_timeout=6, stall_timeout=2, max_unanswered_polls=1000) as cluster:
        other, paused = await cluster.start()
        other.supervisor._fence._timeout = 600
        await wait_until(lambda: other.supervisor._fence._deadline > paused.supervisor._fence._deadline + 300)
        other.supervisor._fence.reset_connections = lambda: None
        permit = frozen_permits[paused.supervisor._fence] = paused.supervisor._fence.create_permit()
        processes = [find_proxy(paused), psutil.Process(paused.supervisor.pid)]
        for process in processes:
            process.suspend()
        await wait_until(permit.is_expired)
        for process in processes:
            process.resume()
        with pytest.raises(UnavailableError):
            await retry_operation(other.supervisor._gateway.commit_barrier, 5, max_delay=0.1)
        frozen_permits.clear()
        await other.put("after")


async def test_fenced_members_serve_again_after_a_long_partition_without_a_restart(tmp_path):
    async with EtcdCluster(tmp_path, 2, fence_timeout=6, stall_timeout=2) as cluster:
        first, second = await cluster.start()
        process_ids = [replica.supervisor.pid for replica in cluster]
        block_peer_connections(first, second)
        first.unreachable_ids = second.unreachable_ids = set(cluster.roster)
        await first.wait_for_reason(f"waiting for {second.member_id}")
        await second.wait_for_reason(f"waiting for {first.member_id}")
        first.roster, first.unreachable_ids, second.unreachable_ids = cluster.roster, (), ()
        await first.put("saved")
        assert [replica.supervisor.pid for replica in cluster] == process_ids


@pytest.mark.parametrize(("replica_count", "voter_count"), [(3, 2), (4, 4), (5, 4)])
async def test_quorum_stays_a_majority_of_the_roster_when_silent_voters_are_removed(
    tmp_path, replica_count, voter_count
):
    async with EtcdCluster(tmp_path, replica_count, silent_member_timeout=600) as cluster:
        replicas = await cluster.start()
        running, silent = replicas[: replica_count // 2 + 1], replicas[replica_count // 2 + 1 :]
        await asyncio.gather(*(replica.kill() for replica in silent))
        await running[0].put("saved")
        for _ in range(3):
            leader = await cluster.find_leader()
            voters = leader.supervisor._member.voters
            await retry_operation(lambda voters=voters: voters.remove_silent_member(True, timeout=0), 60)
        assert len(await running[0].list_members()) == voter_count
        for replica in silent:
            replica.start()
            assert await replica.read_keys() == {"saved"}
        assert sum(not member.is_learner for member in await running[0].list_members()) == replica_count


async def test_partitioned_member_that_was_removed_rejoins_without_the_delay_of_a_revocation(tmp_path):
    async with EtcdCluster(tmp_path, silent_member_timeout=3, rejoin_delay=600) as cluster:
        first, second, partitioned = await cluster.start()
        for peer in (first, second):
            block_peer_connections(partitioned, peer)
        partitioned.unreachable_ids = set(cluster.roster)
        await wait_until(lambda: not partitioned.supervisor._member.is_serving)
        partitioned.is_silent = True

        async def has_two_members():
            return len(await first.list_members()) == 2

        await wait_until(has_two_members)
        await first.put("saved")
        partitioned.roster, partitioned.unreachable_ids, partitioned.is_silent = cluster.roster, (), False
        assert await partitioned.read_keys() == {"saved"}


async def test_learner_is_promoted_only_after_a_majority_has_saved_it(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        first, unsaved, learner = await cluster.start()
        await cluster.kill_and_remove(learner)
        directory = unsaved.supervisor._directory
        directory.write_checkpoint = lambda **_: None
        learner.start()
        status = await wait_until(lambda: learner.supervisor._member and learner.supervisor._member.status)
        with pytest.raises(UnavailableError, match="has not yet saved"):
            await first.supervisor._member.voters.apply_request(
                learner.member_id, learner.supervisor._peers.instance_id, PromoteLearner(status.header.member_id)
            )
        assert learner.supervisor._create_report().is_learner
        del directory.write_checkpoint
        await learner.wait_until_voter()


@pytest.mark.parametrize("error", ["panic: snap: crc mismatch", "no space left on device"])
async def test_cold_start_skips_a_newest_log_only_if_it_is_damaged(tmp_path, error):
    wrapper = tmp_path / "etcd"
    wrapper.write_text(f'#!/bin/sh\n[ "$1" = --version ] && exec "{find_etcd()}" "$@"\necho "{error}" >&2\nexit 1\n')
    wrapper.chmod(0o755)
    async with EtcdCluster(tmp_path) as cluster:
        first, _, newest = await cluster.start()
        await first.put("saved")
        await asyncio.gather(*(replica.kill() for replica in cluster))
        newest.config = replace(newest.config, etcd=replace(newest.config.etcd, binary=wrapper))
        for replica in cluster:
            replica.start()
        create_report = newest.supervisor._create_report
        newest.supervisor._create_report = lambda: replace(create_report(), position=LogPosition(999, 999))
        if error.startswith("panic"):
            assert await first.read_keys() == {"saved"}
        else:
            await first.wait_for_reason(f"needs the newest log from {newest.member_id}")
            with pytest.raises(UnavailableError):
                await first.read_keys(timeout=5)


async def test_cluster_with_plain_loopback_urls_is_migrated_and_then_obeys_the_proxy(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, 2) as cluster:
        with monkeypatch.context() as patch:
            patch.setattr(supervisor, "encode_peer_url", lambda url: url)
            patch.setattr(Voters, "migrate_loopback_urls", AsyncMock())
            first, second = await cluster.start()
            assert not any(member.is_aliased for member in await first.list_members())
        await wait_until(
            lambda: all(item.is_aliased for replica in cluster for item in replica.supervisor._create_report().members)
        )
        await first.put("saved")
        block_peer_connections(first, second)
        await wait_until(lambda: not any(replica.supervisor._member.is_serving for replica in cluster))


@pytest.mark.parametrize("host", ["127.0.0.1", "127.8.0.255", "localhost", "[::1]"])
def test_loopback_alias_is_reversible_and_no_loopback_address(host):
    alias = encode_peer_url(url := f"https://{host}:2380")
    assert alias.startswith("https://0.") and decode_peer_url(alias) == url


@pytest.mark.parametrize("host", ["0.0.0.0", "10.127.0.1", "127.example.org", "localhost.example", "[2001:db8::1]"])
def test_other_hosts_have_no_alias(host):
    assert encode_peer_url(url := f"https://{host}:2380") == decode_peer_url(url) == url
