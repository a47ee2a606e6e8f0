"""A node with a failing disk keeps reporting its slices. They are a source, but count as no copy."""

import asyncio
import contextlib
import errno
import os
from unittest.mock import AsyncMock

import pytest

from tests.storage.test_partial_failures import get_node_state
from tests.storage.test_unknown_holders import check_removal_is_refused, fail_segment_reads, raise_read_error
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.protocol.errors import VolaryError
from volary.storage import disk
from volary.store.shards.holdings import Holdings


@pytest.fixture(autouse=True)
def keep_disk_failures(monkeypatch):
    monkeypatch.setattr(disk, "FAILURE_SECONDS", 3600.0)


async def fail_disks(cluster, *indices):
    for index in indices:
        cluster.nodes[index].log.disk._write_probe = raise_read_error
    await wait_until(lambda: {get_node_state(cluster, index) for index in indices} == {"disk_failing"})


def test_slices_on_a_failing_disk_are_sources_and_no_copies():
    holdings = Holdings(0b11, 8)
    for node_id in "abc":
        holdings.apply_changes(node_id, {"update": 0b11}, 0.0)
    assert holdings.is_durable("update")
    assert not holdings.find_scarce_slices(["update"], 3)
    holdings.failing_ids.add("a")
    assert not holdings.is_durable("update")
    assert holdings.get_counted_masks("update") == {"b": 0b11, "c": 0b11}
    for copy_count, node_ids in ((3, None), (2, {"a", "b"}), (1, {"a"})):
        assert holdings.find_scarce_slices(["update"], copy_count, node_ids) == {"update": 0b11}
    assert not holdings.find_sourceless_slices(["update"], {"a"})


@pytest.mark.parametrize("is_full", [False, True])
@pytest.mark.parametrize("error_number", [errno.EIO, errno.ENOENT, errno.ENOSPC])
async def test_a_full_disk_excuses_only_enospc(tmp_path, is_full, error_number):
    def fail_write():
        raise OSError(error_number, os.strerror(error_number))

    monitor = disk.DiskMonitor(tmp_path, 2**62 if is_full else 0)
    with pytest.raises(OSError, match=os.strerror(error_number)):
        await monitor.run_write(fail_write)
    assert not monitor.is_writable
    assert monitor.is_failing == (not is_full or error_number != errno.ENOSPC)


@pytest.mark.integration
async def test_pending_and_retained_slices_on_a_failing_disk_get_another_copy(tmp_path):
    async with ShardedCluster(tmp_path, 4) as cluster:
        await cluster.wait_for_outcomes(update_ids := await cluster.submit_updates(cluster.trainer_ids[:3]))
        update_ids.append(await cluster.submit_update(cluster.trainer_ids[0]))
        await fail_disks(cluster, 0)
        logs = [cluster.nodes[index].log for index in (1, 2, 3)]
        await wait_until(lambda: all(log.get_mask(name) == 0b1111 for log in logs for name in update_ids))


@pytest.mark.integration
async def test_a_failing_holder_is_reported_as_under_replication_and_prevents_rejections(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.wait_for_outcomes(await cluster.submit_updates(cluster.trainer_ids[:3]))
        replica, unknown_id = cluster.replicas[0], "0" * 64
        await wait_until(lambda: replica.storage.select_absent([unknown_id]))
        await fail_disks(cluster, 0)
        await wait_until(lambda: replica.slice_maintenance.get_status().under_replicated_count == 3)
        assert not await replica.storage.select_absent([unknown_id])


@pytest.mark.integration
async def test_the_replicas_copy_a_pending_update_from_read_only_disks(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        await fail_disks(cluster, 0, 1, 2)
        assert not await cluster.replicas[0].blobs.find_missing_updates([update_id])
        await wait_until(lambda: cluster.is_on_replica(update_id))


@pytest.mark.integration
@pytest.mark.parametrize("failing_index", [0, 1], ids=["remaining", "revoked"])
async def test_a_revocation_does_not_rely_on_a_failing_disk(tmp_path, failing_index):
    async def fetch_nothing(*_):
        return None

    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.submit_update(cluster.trainer_ids[0])
        cluster.replicas[0].storage.fetch_envelope = fetch_nothing
        await fail_disks(cluster, failing_index)
        await check_removal_is_refused(cluster, (1, 2))
        await check_removal_is_refused(cluster, (2,))


@pytest.mark.integration
async def test_a_revocation_does_not_rely_on_one_copy_whose_loss_is_undetected(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.add_nodes(2)
        log = cluster.nodes[0].log
        log.verify_updates = lambda _: asyncio.sleep(0, 0)  # No scrub detects the loss.
        for path in log.directory.glob("*.log"):
            path.unlink()
        await cluster.revoke_nodes(1, 2)
        del log.verify_updates
        await cluster.stop_nodes(1, 2, wipe=True)
        assert cluster.is_on_replica(update_id)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_disk_that_accepts_writes_but_fails_reads_is_failing(tmp_path, monkeypatch):
    monitor = disk.DiskMonitor(tmp_path, 0)
    await monitor.probe_disk()
    assert monitor.is_writable
    with monkeypatch.context() as patch, pytest.raises(OSError, match=os.strerror(errno.EIO)):
        patch.setattr(os, "pread", raise_read_error)
        await monitor.probe_disk()
    assert monitor.is_failing


@pytest.mark.integration
async def test_an_update_that_the_nodes_cannot_read_is_uploaded_again_to_the_replicas(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(trainer := cluster.trainer_ids[0])
        fail_segment_reads(monkeypatch)
        for node in cluster.nodes.values():
            await node.log.verify_updates([update_id])
        await wait_until(lambda: update_id in cluster.replicas[0].outcomes.missing_since)
        client = await cluster.get_client(trainer)

        async def upload_again():
            await client.submit_update(*cluster.create_sliced_update(trainer), is_retry=True)
            return cluster.is_on_replica(update_id)

        await wait_until(upload_again)


@pytest.mark.integration
async def test_a_lost_update_is_uploaded_again_to_the_nodes_while_the_replicas_are_full(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.submit.payload_repair.REUPLOAD_GRACE_SECONDS", 3600.0)
    monkeypatch.setattr("volary.storage.submission._AdmissionCredits.take_credit", lambda *_: False)  # As if large.
    async with ShardedCluster(tmp_path, 3) as cluster:
        replica = cluster.replicas[0]
        monkeypatch.setattr(replica.storage, "fetch_envelope", AsyncMock(return_value=None))
        update_id = await cluster.submit_update(trainer := cluster.trainer_ids[0])
        monkeypatch.setattr(type(replica), "is_disk_full", True)
        await cluster.stop_nodes(0, 1, 2, wipe=True)
        await cluster.start_nodes(0, 1, 2)
        await wait_until(lambda: update_id in replica.outcomes.missing_since)
        client = await cluster.connect(trainer, timeout=5)

        async def upload_again():
            with contextlib.suppress(VolaryError):
                await client.follow_roster((await client.poll_head()).response.roster_hash)
                await client.submit_update(*cluster.create_sliced_update(trainer), is_retry=True)
            return cluster.count_copies(update_id) == 3

        await wait_until(upload_again)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])
