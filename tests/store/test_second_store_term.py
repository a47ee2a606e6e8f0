"""A reverted replica leads a second store with the higher Raft term, and reconnects to the intact majority."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from tests.store.test_reverted_disk_partition import block_peer_connections, start_reverted_and_revoked_replica
from tests.store.test_supervisor_access import TunnelledCluster
from tests.support.cluster import wait_until
from tests.support.etcd import FAST_SETTINGS, TIMEOUT
from volary.protocol.encoding import encode_object
from volary.protocol.errors import UnavailableError
from volary.retry import retry_operation
from volary.store.supervisor import cluster_api
from volary.store.supervisor.messages import CompareLog, DirectoryState, EntryDigest, Reply, Report
from volary.store.supervisor.peers import SupervisorPeers

pytestmark = pytest.mark.integration

CATCH_UP_ENTRY_COUNT = 5000
"""etcd keeps this many entries before its last snapshot, and sends the snapshot to a follower that needs older ones."""
SNAPSHOT_ENTRY_COUNT = 500
SETTINGS = {"rejoin_delay": 0, "election_timeout": 1, "snapshot_entry_count": SNAPSHOT_ENTRY_COUNT}
TERM_MARGIN = 10
"""Exceeds the number of elections that the intact store can have during the reconnection."""


async def read_etcd_status(replica):
    return await retry_operation(lambda: cluster_api.get_status(replica.supervisor._gateway), TIMEOUT)


async def read_raft_term(replica):
    directory = replica.supervisor._directory
    await asyncio.to_thread(directory.refresh_summary)
    return directory.summary.position.term


async def compact_log(writer, follower, key):
    """Write `key` until the etcd of `writer` can update that of `follower` only with a snapshot."""
    while (await read_etcd_status(writer)).raft_applied_index < (
        (await read_etcd_status(follower)).raft_applied_index + CATCH_UP_ENTRY_COUNT + 3 * SNAPSHOT_ENTRY_COUNT
    ):
        await asyncio.gather(*(writer.put(key) for _ in range(50)))


async def start_second_store(cluster, has_compacted_log):
    """Return the reverted replica, which leads the second store with the higher term, and an intact replica."""
    reverted, intact, revoked = await start_reverted_and_revoked_replica(cluster)
    await intact.put("saved")
    await reverted.put("lost")
    if has_compacted_log:
        await compact_log(reverted, intact, "lost")

    async def advance_term():
        while await read_raft_term(reverted) < await read_raft_term(intact) + TERM_MARGIN:
            leader, follower = (reverted, revoked) if await is_etcd_leader(reverted) else (revoked, reverted)
            await leader.supervisor.transfer_leadership(follower.member_id)
        if not await is_etcd_leader(reverted):
            await revoked.supervisor.transfer_leadership(reverted.member_id)

    await retry_operation(advance_term, TIMEOUT, max_delay=0.1)
    return reverted, intact


async def is_etcd_leader(replica):
    status = await read_etcd_status(replica)
    return status.leader == status.header.member_id


async def reconnect_second_store(cluster, reverted, intact):
    """Connect the etcd members first, so that `intact` follows `reverted` before any supervisor compares ledgers."""
    leader_id = (await read_etcd_status(reverted)).header.member_id
    reverted.roster = reverted.roster | {intact.member_id: cluster.roster[intact.member_id]}

    async def is_following_reverted():
        return (await read_etcd_status(intact)).leader == leader_id

    await wait_until(is_following_reverted)
    for replica in cluster:
        if replica.member_id in cluster.roster:
            replica.unreachable_ids = ()


@pytest.mark.parametrize("has_compacted_log", [False, True])
async def test_intact_majority_keeps_its_log_and_receives_the_loss_report(tmp_path, has_compacted_log):
    async with TunnelledCluster(tmp_path, **SETTINGS) as cluster:
        reverted, intact = await start_second_store(cluster, has_compacted_log)
        majority = [cluster.replicas[key] for key in cluster.roster if key != reverted.member_id]
        rejoin_counts = [replica.supervisor.rejoin_count for replica in majority]
        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        for replica in majority:
            replica.supervisor.set_loss_reporter(loss_reporter)
        await reconnect_second_store(cluster, reverted, intact)
        assert await intact.read_keys() == {"saved"}
        reverted.roster = cluster.roster
        await wait_until(lambda: reverted.supervisor.rejoin_count)
        assert await reverted.read_keys() == {"saved"}
        loss_reporter.report_lost_write.assert_awaited()
        assert [replica.supervisor.rejoin_count for replica in majority] == rejoin_counts
        # A quorum now needs the connection between `intact` and `reverted`.
        await next(replica for replica in majority if replica is not intact).kill()
        await intact.put("later")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="etcd installs the snapshot before any log comparison")
async def test_intact_member_without_a_quorum_keeps_its_log(tmp_path):
    async with TunnelledCluster(tmp_path, stall_timeout=600, **SETTINGS) as cluster:
        reverted, intact = await start_second_store(cluster, has_compacted_log=True)
        for member_id in cluster.roster.keys() - {reverted.member_id, intact.member_id}:
            await cluster.replicas[member_id].kill()
        member = intact.supervisor._member
        await wait_until(lambda: not member.is_serving)
        member._quorum_time -= 3600
        await reconnect_second_store(cluster, reverted, intact)
        assert await intact.read_keys() != {"lost"}


async def test_lagging_member_installs_a_snapshot_without_a_restart(tmp_path):
    async with TunnelledCluster(tmp_path, stall_timeout=600, **SETTINGS) as cluster:
        await cluster.start()
        leader = await cluster.find_leader()
        lagging = next(replica for replica in cluster if replica is not leader)
        member = lagging.supervisor._member
        lagging.unreachable_ids = set(cluster.replicas)
        for replica in cluster:
            block_peer_connections(lagging, replica)
        await wait_until(lambda: not member.is_serving)
        await compact_log(leader, lagging, "saved")
        assert not member._may_install_snapshot()
        # Past half of `stall_timeout`, when the logs are compared, and far from the end of the snapshot delay.
        member._quorum_time -= 301
        lagging.roster, lagging.unreachable_ids = cluster.roster, ()
        assert await lagging.read_keys() == {"saved"}
        assert lagging.supervisor._member is member


async def test_peer_that_cannot_compare_does_not_count_towards_discarding_a_log():
    replies = {"reverted": Reply(is_log_lost=True), "follower": Reply(error="no barrier committed")}
    replicas = dict.fromkeys(("own", *replies), Mock())
    call_peer = AsyncMock(side_effect=lambda peer_id, _: encode_object(replies[peer_id]))
    peers = SupervisorPeers("own", lambda: replicas, call_peer, FAST_SETTINGS)
    serving = Report(directory_state=DirectoryState.TRUSTED, is_serving=True, instance_id="instance")
    for _ in range(30):  # `compare_log` shuffles the peers.
        with pytest.raises(UnavailableError, match="no barrier committed"):
            await peers.compare_log(dict.fromkeys(replies, serving), CompareLog(EntryDigest(1, ""), None, 0))
