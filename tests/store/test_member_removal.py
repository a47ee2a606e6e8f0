"""A member leaves etcd, or gives up its log, only on a majority's evidence. A removal costs no fault tolerance."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster, block_peer_connections, revert_directory
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.retry import retry_operation
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.messages import (
    AddLearner,
    DirectoryState,
    EtcdMember,
    GetReport,
    Membership,
    ProbeReplica,
    Reply,
    Report,
    Request,
)

pytestmark = pytest.mark.integration


@pytest.fixture
async def cluster(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        yield cluster


async def count_members_after_removal(cluster, unreachable_timeout):
    async def attempt_removal():
        leader = await cluster.find_leader()
        await leader.supervisor._member.voters.remove_silent_member(True, 0, unreachable_timeout)
        return len(await leader.list_members())

    return await retry_operation(attempt_removal, 60)


async def test_leader_keeps_a_member_that_another_replica_reaches(cluster):
    await cluster.start()
    leader = await cluster.find_leader()
    leader.unreachable_ids = [next(key for key in cluster.replicas if key != leader.member_id)]
    assert await count_members_after_removal(cluster, unreachable_timeout=0) == 3


async def test_member_that_only_the_leader_cannot_reach_stays_admitted(tmp_path):
    async with EtcdCluster(tmp_path, fence_timeout=10, stall_timeout=600) as cluster:
        await cluster.start()
        leader = await cluster.find_leader()
        follower, other = (replica for replica in cluster if replica is not leader)
        block_peer_connections(follower, leader)
        fence = follower.supervisor._fence

        async def check_under_leader(condition):
            """On busy cores, `other` can win an election. The follower would then commit barriers."""
            if other.supervisor.is_leader:
                with contextlib.suppress(UnavailableError):
                    await other.supervisor.transfer_leadership(leader.member_id)
            return condition()

        await wait_until(
            lambda: check_under_leader(lambda: fence._deadline > fence._barrier_deadline + 1 or fence.is_fenced)
        )
        assert not fence.is_fenced
        await wait_until(lambda: check_under_leader(lambda: fence.is_fenced))
        await leader.kill()
        await other.put("saved")


async def test_member_that_may_be_unfenced_is_removed_later_than_a_stopped_one(cluster):
    await cluster.start()
    leader = await cluster.find_leader()
    follower = next(replica for replica in cluster if replica is not leader)
    follower.is_silent = True
    assert await count_members_after_removal(cluster, unreachable_timeout=600) == 3
    follower.is_silent = False
    await follower.kill()

    async def is_removed():
        return await count_members_after_removal(cluster, unreachable_timeout=600) == 2

    await wait_until(is_removed)


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_leader_removes_a_stopped_member_beside_peers_of_release_0_8_0(tmp_path, replica_count):
    async with EtcdCluster(tmp_path, replica_count) as cluster:
        stopped, *others = await cluster.start()
        await stopped.kill()
        for replica in others:  # Each acts as the new release when it leads.
            replica.dropped_operations = (ProbeReplica,)
            create_report = replica.supervisor._create_report
            replica.supervisor._create_report = lambda create=create_report: replace(create(), clock_time=None)

        async def is_removed():
            return await count_members_after_removal(cluster, unreachable_timeout=600) == replica_count - 1

        await wait_until(is_removed)


@pytest.mark.parametrize(("replica_count", "is_wiped"), [(3, True), (3, False), (5, True)])
async def test_store_survives_the_loss_of_a_minority_of_the_disks_after_a_removal(tmp_path, replica_count, is_wiped):
    async with EtcdCluster(tmp_path, replica_count, rejoin_delay=0) as cluster:
        holder, removed, *others = await cluster.start()
        await cluster.kill_and_remove(removed)
        await holder.put("saved")
        lost = others[: replica_count // 2]
        await asyncio.gather(*(replica.kill() for replica in lost))
        for replica in lost:
            replica.wipe() if is_wiped else MemberDirectory(replica.directory).distrust()
        for replica in (*lost, removed):
            replica.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}
        assert sum(not member.is_learner for member in await holder.list_members()) == replica_count
        assert holder.supervisor.rejoin_count == 0


async def test_store_survives_a_revert_to_an_earlier_id_after_a_removal(tmp_path):
    async with EtcdCluster(tmp_path, rejoin_delay=0) as cluster:
        holder, reverted, removed = await cluster.start()
        backup = reverted.copy_directory()
        await cluster.kill_and_remove(reverted)
        reverted.start()
        await reverted.read_keys()
        await cluster.kill_and_remove(removed)
        await holder.put("saved")
        await reverted.kill()
        revert_directory(reverted.directory, backup)
        reverted.start()
        removed.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


class FalseSupervisor:
    """Claims to serve in a cluster that has removed the caller."""

    pid = None

    def __init__(self, roster):
        self.urls = {key: member.peer_url for key, member in roster.items()}

    async def handle_peer_request(self, caller_id, body):
        operation, caller_url = decode_object(body, Request).operation, self.urls[caller_id]
        if isinstance(operation, GetReport):
            urls = frozenset(self.urls.values())
            report = Report(directory_state=DirectoryState.TRUSTED, is_running=True, is_serving=True, peer_urls=urls)
            return encode_object(Reply(report=report))
        members = [EtcdMember(index + 1, url) for index, url in enumerate(self.urls.values()) if url != caller_url]
        members += [EtcdMember(9, caller_url, is_learner=True)] * isinstance(operation, AddLearner)
        return encode_object(Reply(membership=Membership(tuple(members), caller_url)))


@pytest.mark.parametrize("failure_count", [0, 3])
async def test_one_false_member_list_replaces_no_log(cluster, failure_count):
    first, second, liar = await cluster.start()
    await cluster.kill_and_remove(liar)
    await first.put("saved")
    await asyncio.gather(first.kill(), second.kill())
    liar.supervisor, liar._task = FalseSupervisor(cluster.roster), asyncio.create_task(asyncio.Event().wait())
    for replica in (first, second):
        replica.start()
        replica.supervisor._failure_count = failure_count
    await wait_until(lambda: all(item.supervisor.is_voter or item.supervisor.rejoin_count for item in (first, second)))
    assert first.supervisor.rejoin_count == second.supervisor.rejoin_count == 0
    assert await first.read_keys() == {"saved"}


async def test_request_in_another_replicas_name_is_refused(cluster):
    first, second, third = await cluster.start()
    body = encode_object(Request(second.member_id, GetReport()))
    assert decode_object(await first.supervisor.handle_peer_request(second.member_id, body), Reply).report
    assert decode_object(await first.supervisor.handle_peer_request(third.member_id, body), Reply).error


@pytest.mark.parametrize("added_count", [1, 2])
async def test_added_replicas_join_although_a_founder_has_crashed(cluster, added_count):
    crashed, first, _ = await cluster.start()
    await first.put("saved")
    added = [cluster.add_replica() for _ in range(added_count)]
    await crashed.kill()
    for replica in added:
        replica.start()
    for replica in added:
        assert await replica.read_keys() == {"saved"}
