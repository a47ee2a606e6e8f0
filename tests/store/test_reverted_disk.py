"""A minority of the disks returns to an earlier state, unnoticed, while the only other holder of a write is away."""

import asyncio
import dataclasses
import shutil

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import EtcdCluster, block_peer_connections, revert_directory
from volary.protocol.errors import UnavailableError
from volary.retry import retry_operation
from volary.store.supervisor import initialize_member

pytestmark = pytest.mark.integration

CATCH_UP_ENTRY_COUNT = 5000
"""etcd keeps this many entries before its last snapshot, and sends the snapshot to a follower that needs older ones."""
SNAPSHOT_ENTRY_COUNT = 500


async def revert_after_write(cluster):
    """Stop all members. Only `holder` has the key "saved", although a majority acknowledged it."""
    replicas = await cluster.start()
    minority_size = len(replicas) // 2
    reverted, holder, outdated = replicas[:minority_size], replicas[minority_size], replicas[minority_size + 1 :]
    backups = [replica.copy_directory() for replica in reverted]
    await asyncio.gather(*(replica.kill() for replica in outdated))
    await holder.put("saved")
    await asyncio.gather(*(replica.kill() for replica in (*reverted, holder)))
    for replica, backup in zip(reverted, backups, strict=True):
        revert_directory(replica.directory, backup)
    return reverted, holder, outdated


async def assert_all_read(replicas, expected_keys):
    for replica in replicas:
        assert await replica.read_keys() == expected_keys


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_cold_start_waits_for_the_holder_beyond_every_timeout(tmp_path, replica_count):
    async with EtcdCluster(tmp_path, replica_count) as cluster:
        reverted, holder, outdated = await revert_after_write(cluster)
        settings = cluster.settings
        timeouts = ("fence_timeout", "silent_member_timeout", "stall_timeout", "learner_timeout", "rejoin_delay")
        cluster.settings = dataclasses.replace(settings, **dict.fromkeys(timeouts, 0.1))
        for replica in reverted + outdated:
            replica.start()
            await replica.wait_for_reason("which may hold the newest log")
        with pytest.raises(UnavailableError):
            await reverted[0].read_keys(timeout=3)
        for replica in reverted + outdated:
            await replica.wait_for_reason(f"waiting for {holder.member_id}, which")
            assert replica.supervisor.pid is None
        await asyncio.gather(*(replica.kill() for replica in cluster))
        cluster.settings = settings
        for replica in cluster:
            replica.start()
        await assert_all_read(cluster, {"saved"})


async def test_outdated_logs_elect_no_leader_while_the_holder_answers_but_is_unreachable(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        [reverted], holder, [outdated] = await revert_after_write(cluster)
        for peer in (reverted, outdated):
            block_peer_connections(holder, peer)
        for replica in cluster:
            replica.start()
        await wait_until(lambda: all(replica.supervisor.pid for replica in cluster))
        with pytest.raises(UnavailableError):
            await reverted.read_keys(timeout=5)
        holder.roster = cluster.roster
        block_peer_connections(holder, outdated)
        assert await reverted.read_keys() == {"saved"}
        holder.roster = cluster.roster
        await assert_all_read(cluster, {"saved"})


@pytest.mark.parametrize("is_reverted_with_memory", [False, True])
async def test_member_that_ran_in_isolation_does_not_complete_an_outdated_quorum(tmp_path, is_reverted_with_memory):
    async with EtcdCluster(tmp_path, fence_timeout=6, stall_timeout=2) as cluster:
        reverted, holder, isolated = await cluster.start()
        backup = reverted.copy_directory()
        for peer in (reverted, holder):
            block_peer_connections(isolated, peer)
        isolated.unreachable_ids = set(cluster.roster)
        await wait_until(lambda: not isolated.supervisor._member.is_serving)
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        await wait_until(lambda: isolated.supervisor._fence.is_fenced)
        isolated.roster, isolated.unreachable_ids = cluster.roster, ()
        revert_directory(reverted.directory, backup)
        reverted.start(skips_gate=is_reverted_with_memory)
        await isolated.wait_for_reason(f"waiting for {holder.member_id}")
        await wait_until(lambda: reverted.supervisor.pid or not is_reverted_with_memory)
        with pytest.raises(UnavailableError):
            await reverted.read_keys(timeout=5)
        holder.start()
        await assert_all_read(cluster, {"saved"})


async def test_fenced_member_installs_a_snapshot_without_a_restart(tmp_path):
    settings = {"fence_timeout": 6, "stall_timeout": 600, "snapshot_entry_count": SNAPSHOT_ENTRY_COUNT}
    async with EtcdCluster(tmp_path, **settings) as cluster:
        await cluster.start()
        leader = await cluster.find_leader()
        lagging = next(replica for replica in cluster if replica is not leader)
        process_id = lagging.supervisor.pid
        for replica in cluster:
            block_peer_connections(lagging, replica)
        await wait_until(lambda: lagging.supervisor._fence.is_fenced)
        for _ in range(0, CATCH_UP_ENTRY_COUNT + 3 * SNAPSHOT_ENTRY_COUNT, 50):
            await asyncio.gather(*(leader.put("earlier") for _ in range(50)))
        await leader.put("saved")
        lagging.roster = cluster.roster
        assert await lagging.read_keys() == {"earlier", "saved"}
        assert (lagging.supervisor.pid, lagging.supervisor.rejoin_count) == (process_id, 0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the revert looks like a short partition")
async def test_write_survives_a_revert_with_memory_before_the_isolated_member_is_fenced(tmp_path):
    """To both replicas this is a short partition, in which they must serve (test_gate_model.py)."""
    async with EtcdCluster(tmp_path, fence_timeout=600) as cluster:
        reverted, holder, isolated = await cluster.start()
        backup = reverted.copy_directory()
        for peer in (reverted, holder):
            block_peer_connections(isolated, peer)
        await wait_until(lambda: not isolated.supervisor._member.is_serving)
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        isolated.roster = cluster.roster
        revert_directory(reverted.directory, backup)
        reverted.start(skips_gate=True)
        if "saved" not in await isolated.read_keys():
            pytest.fail("a quorum serves without the acknowledged write")


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_disk_that_is_reverted_to_before_the_first_start_does_not_vote(tmp_path, keeps_memory):
    async with EtcdCluster(tmp_path) as cluster:
        cluster.keeps_memory = keeps_memory
        reverted, holder, outdated = cluster
        initialize_member(reverted.config)
        backup = reverted.copy_directory()
        await cluster.start()
        await outdated.kill()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        for replica in (reverted, outdated):
            replica.start()
        await reverted.wait_for_reason(f"waiting for {holder.member_id}")
        holder.start()
        await assert_all_read(cluster, {"saved"})


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_list_that_is_reverted_to_a_removal_still_leads_to_the_holder(tmp_path, keeps_memory):
    async with EtcdCluster(tmp_path) as cluster:
        cluster.keeps_memory = keeps_memory
        reverted, outdated, holder = await cluster.start()
        await cluster.kill_and_remove(holder)
        backup = reverted.copy_directory()
        holder.start()
        await holder.wait_until_voter()
        await outdated.kill()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        for replica in (reverted, outdated):
            replica.start()
        await reverted.wait_for_reason(f"waiting for {holder.member_id}")
        holder.start()
        await assert_all_read(cluster, {"saved"})


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_reverted_and_revoked_replica_form_no_second_store(tmp_path, keeps_memory):
    async with EtcdCluster(tmp_path, rejoin_delay=0) as cluster:
        cluster.keeps_memory = keeps_memory
        reverted, intact, revoked = await cluster.start()
        await revoked.kill()
        backup, old_roster = reverted.copy_directory(), dict(cluster.roster)
        del cluster.roster[revoked.member_id]
        (replacement := cluster.add_replica()).start()
        await replacement.wait_until_voter()
        await reverted.kill()
        await intact.put("saved")
        rejoin_counts = [replica.supervisor.rejoin_count for replica in (intact, replacement)]
        revert_directory(reverted.directory, backup)
        for replica in (reverted, revoked):
            replica.roster, replica.unreachable_ids = old_roster, {intact.member_id}
            replica.start()
        for replica in (reverted, revoked):
            await replica.wait_for_reason(f"waiting for {intact.member_id}, which")
            # An intact log may restart, but has no quorum without the reverted one.
            assert replica.supervisor.pid is None or (keeps_memory and replica is revoked)
        reverted.roster, reverted.unreachable_ids = cluster.roster, ()
        await assert_all_read((reverted, intact, replacement), {"saved"})
        assert [replica.supervisor.rejoin_count for replica in (intact, replacement)] == rejoin_counts
        await replacement.kill()
        await intact.put("later")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a later replica can reveal the revert")
async def test_founder_that_is_reverted_to_before_the_store_grew_forms_no_second_store(tmp_path):
    """Only the last check is expected to fail. The later replicas keep their store, and the founder rejoins it."""
    async with EtcdCluster(tmp_path, 1, rejoin_delay=0) as cluster:
        (founder,) = await cluster.start()
        backup, old_roster = founder.copy_directory(), dict(cluster.roster)
        for _ in range(2):
            (added := cluster.add_replica()).start()
            await added.wait_until_voter()
        await added.put("saved")
        await asyncio.gather(*(replica.kill() for replica in cluster))
        revert_directory(founder.directory, backup)
        founder.roster = old_roster
        founder.start()
        await founder.wait_until_voter()
        founder_keys = await founder.read_keys()
        for replica in list(cluster)[1:]:
            replica.start()
        assert await added.read_keys() == {"saved"}
        founder.roster = cluster.roster
        await wait_until(lambda: founder.supervisor.rejoin_count)
        await assert_all_read(cluster, {"saved"})
        if "saved" not in founder_keys:
            pytest.fail("the founder served without the acknowledged write")


async def test_founder_reverted_to_before_the_store_grew_listens_for_the_later_replicas(tmp_path):
    async with EtcdCluster(tmp_path, 1, sole_start_seconds=600, rejoin_delay=0) as cluster:
        (founder,) = await cluster.start()
        backup, old_roster = founder.copy_directory(), dict(cluster.roster)
        for _ in range(2):
            (added := cluster.add_replica()).start()
            await added.wait_until_voter()
        await founder.kill()
        revert_directory(founder.directory, backup)
        founder.roster = old_roster
        founder.start()
        await founder.wait_for_reason("listens for replicas")
        await added.put("saved")
        assert founder.supervisor.pid is None
        founder.roster = cluster.roster  # As after a later replica's heartbeat.
        await founder.put("later")
        await assert_all_read(cluster, {"saved", "later"})


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_status_names_the_holder_and_the_acknowledged_update_survives(tmp_path, keeps_memory):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        path = cluster.configs[0].data_directory / "etcd"
        await cluster.stop_replica(0, keeps_memory)
        backup = shutil.copytree(path, tmp_path / "backup")
        await cluster.start_replicas(0)
        await cluster.stop_replica(2, keeps_memory)
        trainer = await cluster.connect(cluster.trainer_ids[0])
        update_id = (await trainer.submit_update(*cluster.create_update(cluster.trainer_ids[0]))).update_id
        await asyncio.gather(cluster.stop_replica(0, keeps_memory), cluster.stop_replica(1, keeps_memory))
        revert_directory(path, backup)
        await cluster.start_replicas(0, 2, wait=False)
        admin = await cluster.connect(cluster.admin_id, 0)

        async def names_holder():
            explanation = (await admin.get_status()).explanation
            return f"waiting for {cluster.replica_ids[1]}" in explanation and "empty data_directory" in explanation

        await wait_until(names_holder)
        await cluster.start_replicas(1)
        for replica in cluster.replicas.values():
            view = await retry_operation(replica.ledger.refresh, 60)
            assert update_id in view.pending
