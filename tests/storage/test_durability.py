"""Updates on storage nodes that fail, lose their disks, join and leave."""

import asyncio
import shutil

import pytest

from tests.support.cluster import AGGREGATOR_ID, wait_until
from tests.support.storage import ShardedCluster
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import RefusalError, UnavailableError
from volary.store.config import RetentionConfig
from volary.store.shards import inventories
from volary.store.submit import payload_repair

pytestmark = pytest.mark.integration


async def test_an_acknowledged_update_survives_two_lost_disks_at_a_time(tmp_path):
    async with ShardedCluster(tmp_path, replica_count=3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        assert min(map(cluster.count_copies, update_ids)) >= 3
        for indices in ((0, 1), (2, 3), (4, 0)):
            await cluster.stop_nodes(*indices, wipe=True)
            await wait_until(lambda: min(map(cluster.count_copies, update_ids)) >= 3)
            await cluster.start_nodes(*indices)
        await cluster.stop_nodes(1, 2, wipe=True)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_a_node_with_an_old_disk_is_brought_up_to_date_and_drops_expired_updates(tmp_path):
    async with ShardedCluster(tmp_path, 3, retention=RetentionConfig(update_versions=1)) as cluster:
        expired_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
        await cluster.check_merged(expired_ids)
        shutil.copytree(cluster.get_slice_directory(0), tmp_path / "old")
        retained_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
        await cluster.check_merged(retained_ids)
        pending_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.stop_nodes(0, wipe=True)
        shutil.copytree(tmp_path / "old", cluster.get_slice_directory(0))
        await cluster.start_nodes(0)
        expected_ids = {*retained_ids, pending_id}
        await wait_until(
            lambda: all(node.log.list_changes(0).keys() == expected_ids for node in cluster.nodes.values())
        )
        await wait_until(lambda: min(map(cluster.count_copies, expected_ids)) == 3)


async def test_the_replicas_take_over_when_fewer_than_three_nodes_remain(tmp_path):
    async with ShardedCluster(tmp_path, 4) as cluster:
        first_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.stop_nodes(0, 1, wipe=True)
        await wait_until(lambda: cluster.is_on_replica(first_id))
        await cluster.stop_nodes(2, 3, wipe=True)
        await cluster.check_merged([first_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])
        status = await (await cluster.get_client(cluster.admin_id)).get_status()
        assert "storage_node_not_ready" in {problem.code for problem in status.health.problems}
        assert {node.state for node in status.storage.nodes} == {"unreachable"}


async def test_an_update_on_unreachable_nodes_is_deferred_and_not_rejected(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_repair, "REUPLOAD_GRACE_SECONDS", 0.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        deferred_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2)
        await cluster.start_replicas(0)
        await cluster.check_merged([await cluster.submit_update(key, False) for key in cluster.trainer_ids[1:]])
        assert deferred_id in cluster.replicas[0].ledger.view.pending
        await cluster.start_nodes(0, 1, 2)
        await cluster.check_merged([deferred_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_trainer_uploads_an_update_again_that_every_node_has_lost(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        trainer = cluster.trainer_ids[0]
        update_id, client = await cluster.submit_update(trainer), await cluster.get_client(trainer)
        await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2, wipe=True)
        await cluster.start_replicas(0)
        await cluster.start_nodes(0, 1, 2)

        async def is_reported_missing():
            return (await client.get_outcome(update_id)).is_payload_missing

        await wait_until(is_reported_missing)
        await client.submit_update(*cluster.create_sliced_update(trainer), is_retry=True)
        assert cluster.count_copies(update_id) == 3
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_nodes_join_and_leave_while_updates_are_pending(tmp_path):
    async with ShardedCluster(tmp_path, 0) as cluster:
        whole_id = await cluster.submit_update(cluster.trainer_ids[0], is_sliced=False)
        await cluster.add_nodes(3)
        sliced_id = await cluster.submit_update(cluster.trainer_ids[1])
        assert cluster.count_copies(sliced_id) == 3
        await cluster.add_nodes(3)
        for indices in (range(6), range(3, 6)):
            with pytest.raises(RefusalError, match="at most two"):
                await cluster.revoke_nodes(*indices)
        for indices in ((0, 1), (2,)):
            await cluster.revoke_nodes(*indices)
            await cluster.stop_nodes(*indices, wipe=True)
            await wait_until(lambda: cluster.count_copies(sliced_id) >= 3)
        await cluster.check_merged([whole_id, sliced_id, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_the_last_reachable_copy_of_a_pending_update_cannot_be_revoked(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id, replica = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0]

        async def fetch_nothing(*_):
            return None

        fetch_envelope, replica.storage.fetch_envelope = replica.storage.fetch_envelope, fetch_nothing
        await cluster.stop_nodes(0)

        async def is_refused_for_copies():
            """A call without retries can also fail because the replica is slow."""
            with pytest.raises(UnavailableError) as error:
                await cluster.revoke_nodes(1, 2, timeout=0)
            return "hold some slices" in str(error.value)

        await wait_until(is_refused_for_copies)
        replica.storage.fetch_envelope = fetch_envelope
        await cluster.revoke_nodes(1, 2)
        await cluster.stop_nodes(1, 2, wipe=True)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_restarted_replica_misses_no_payload_that_the_nodes_have_yet_to_report(tmp_path, monkeypatch):
    """It would copy every retained update through its own link."""
    monkeypatch.setattr(inventories, "_ANSWER_TIMEOUT_SECONDS", 3600.0)
    is_released, poll_node = asyncio.Event(), inventories.Inventories._poll_node

    async def poll_when_released(*arguments):
        await is_released.wait()
        return await poll_node(*arguments)

    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.wait_for_outcomes(await cluster.submit_updates(cluster.trainer_ids[:3]))
        await cluster.stop_replica(0)
        monkeypatch.setattr(inventories.Inventories, "_poll_node", poll_when_released)
        start = asyncio.create_task(cluster.start_replicas(0))
        await wait_until(lambda: 0 in cluster.replicas and cluster.replicas[0].chain.get_hash(1))
        search = asyncio.create_task(cluster.replicas[0].retained_payloads.find_missing_payloads(1))
        await asyncio.wait([search], timeout=0.5)
        is_released.set()
        await start
        assert await search == {}


async def restart_replica_without_nodes(cluster):
    """Return an update of version 1, which only the stopped nodes hold."""
    update_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
    await cluster.wait_for_outcomes(update_ids)
    await cluster.stop_replica(0)
    await cluster.stop_nodes(0, 1, 2)
    await cluster.start_replicas(0)
    await wait_until(lambda: cluster.replicas[0].inventory_checker.inventory)
    return update_ids[0]


async def test_an_update_on_unreachable_nodes_is_unavailable_and_not_expired(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await restart_replica_without_nodes(cluster)
        client = await cluster.connect(AGGREGATOR_ID, timeout=0)

        async def is_unavailable_for_nodes():
            with pytest.raises(UnavailableError) as error:
                await client.get_blob(BlobKind.UPDATE, update_id)
            return "storage nodes" in str(error.value)

        await wait_until(is_unavailable_for_nodes)
        await cluster.start_nodes(0, 1, 2)
        await cluster.check_merged([update_id])


async def test_a_replica_that_restarts_while_the_nodes_are_unreachable_misses_no_payload(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await restart_replica_without_nodes(cluster)
        await wait_until(lambda: cluster.replicas[0].get_health().state == "ready")
        assert await cluster.replicas[0].retained_payloads.find_missing_payloads(1) == {}


async def test_a_node_with_a_full_disk_is_replaced(tmp_path):
    async with ShardedCluster(tmp_path, 4) as cluster:
        await cluster.stop_nodes(0)
        await cluster.start_nodes(0, min_free_disk_bytes=2**53)
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
        assert (len(cluster.nodes[0].log), min(map(cluster.count_copies, update_ids))) == (0, 3)
        await cluster.check_merged(update_ids)
