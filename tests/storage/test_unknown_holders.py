"""A storage node that cannot be read or reached may hold any slice, so no update is given up because of it."""

import builtins
import errno
import io
import os

import pytest

from tests.storage.test_slice_log import BUNDLE, REPLICAS, UPDATE_ID, create_log
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.identity.roster import revoke_members
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.storage import INVENTORY_PATH
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.blobs.payload_log import PayloadLog
from volary.store.commit.node_removal import check_node_removal
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError
from volary.store.shards.bundles import encode_bundle_envelope
from volary.store.submit import payload_repair


def raise_read_error(*_):
    raise OSError(errno.EIO, os.strerror(errno.EIO))


def fail_segment_reads(patch):
    """Opening a segment of a storage node or of a bare `SliceLog` for reading raises EIO."""
    open_file = builtins.open

    def open_unless_segment(file, mode="r", *arguments, **options):
        if mode == "rb" and str(file).endswith(".log") and "/blobs/" not in str(file):
            raise_read_error()
        return open_file(file, mode, *arguments, **options)

    for module in (builtins, io):
        patch.setattr(module, "open", open_unless_segment)


async def check_recovery(log):
    assert (log.get_mask(UPDATE_ID), log.has_unreadable_records) == (0, True)
    cursor = log.cursor
    await log.retry_unreadable_records()
    assert (log.list_changes(cursor), log.has_unreadable_records) == ({UPDATE_ID: 0b1111}, False)
    assert await log.read_bundles([(UPDATE_ID, 0b1111)]) == [BUNDLE]


@pytest.mark.parametrize("site", ["read", "scrub", "scan", "key"])
async def test_a_read_error_deletes_no_record(tmp_path, monkeypatch, site):
    await create_log(tmp_path, 0b0011, 0b1100)
    log = await create_log(tmp_path)
    with monkeypatch.context() as patch:
        if site == "key":
            patch.setattr(PayloadLog, "read_prefix", raise_read_error)
        else:
            fail_segment_reads(patch)
        if site in ("scan", "key"):
            log = await create_log(tmp_path)
        await (log.read_bundles([(UPDATE_ID, 0b1111)]) if site == "read" else log.scrub_records())
        await log.retry_unreadable_records()
        log._records.delete_records({})  # Any release deletes the segments without records.
    await check_recovery(log)


async def test_an_unmounted_volume_deletes_no_record(tmp_path):
    (directory := tmp_path / "slices").mkdir()
    await create_log(directory, 0b1111)
    log = await create_log(directory)
    directory.rename(tmp_path / "unmounted")
    await log.scrub_records()
    (tmp_path / "unmounted").rename(directory)
    log._records.delete_records({})
    await check_recovery(log)


@pytest.mark.parametrize("remedy", ["copy", "release", "deleted_file"])
async def test_a_permanently_unreadable_record_is_replaced_or_released(tmp_path, monkeypatch, remedy):
    await create_log(tmp_path, 0b1111)
    log, (path,) = await create_log(tmp_path), tmp_path.glob("*.log")
    with monkeypatch.context() as patch:
        fail_segment_reads(patch)
        await log.scrub_records()
    if remedy == "copy":
        await log.store_bundles([(UPDATE_ID, BUNDLE)])
    elif remedy == "release":
        for replica_id in REPLICAS:
            await log.release_updates([(UPDATE_ID, log.cursor)], replica_id, REPLICAS)
        assert not path.exists()
    else:
        path.unlink()
        await log.retry_unreadable_records()
    assert (log.get_mask(UPDATE_ID), log.has_unreadable_records) == (0b1111 if remedy == "copy" else 0, False)


@pytest.mark.parametrize("kind", [BlobKind.UPDATE, BlobKind.DELTA, BlobKind.CHAIN])
def test_a_blob_on_an_unmounted_volume_of_a_replica_is_not_absent(tmp_path, kind):
    directory = BlobDirectory(root := tmp_path / "blobs")
    data = encode_bundle_envelope(BUNDLE) if kind is BlobKind.UPDATE else b"data"
    name = UPDATE_ID if kind is BlobKind.UPDATE else compute_hash(data)
    if kind is BlobKind.CHAIN:
        directory.packs.write_pack([data])
    else:
        directory.write_blobs([Blob(kind, name, memoryview(data))])
    root.rename(tmp_path / "unmounted")
    assert (directory.read_blob(kind, name), directory.is_absent(kind, name)) == (None, False)
    (tmp_path / "unmounted").rename(root)
    directory.retry_unreadable_blobs()
    assert directory.read_blob(kind, name) == data
    directory.packs.close()


def test_a_failed_stat_is_no_evidence_of_absence(tmp_path, monkeypatch):
    directory, name = BlobDirectory(tmp_path), compute_hash(b"data")
    assert directory.is_absent(BlobKind.DELTA, name)
    with monkeypatch.context() as patch:
        patch.setattr(os, "stat", raise_read_error)
        is_absent = directory.is_absent(BlobKind.DELTA, name)
    assert not is_absent


@pytest.mark.integration
@pytest.mark.parametrize("is_restarted", [False, True])
async def test_an_update_that_no_holder_can_read_is_deferred_and_then_merged(tmp_path, monkeypatch, is_restarted):
    monkeypatch.setattr(payload_repair, "REUPLOAD_GRACE_SECONDS", 0.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        with monkeypatch.context() as patch:
            fail_segment_reads(patch)
            if is_restarted:
                await cluster.stop_nodes(0, 1, 2)
                await cluster.start_nodes(0, 1, 2, states=("ready", "read_errors"))
            for node in cluster.nodes.values():
                await node.log.scrub_records()
            inventories = cluster.replicas[0].storage.inventories
            await wait_until(lambda: {node.state for node in inventories.list_health()} == {"read_errors"})
            await cluster.check_merged([await cluster.submit_update(key, False) for key in cluster.trainer_ids[1:]])
            assert update_id in cluster.replicas[0].ledger.view.pending
        await wait_until(lambda: update_id not in cluster.replicas[0].outcomes.missing_since)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


@pytest.mark.integration
async def test_an_inventory_above_the_limit_is_no_evidence_of_absence(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id, replica = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0]
        holdings, replica.storage.holdings._max_update_count = replica.storage.holdings, 0
        for index, node in cluster.nodes.items():
            holdings.remove_node(cluster.get_node_id(index))
            holdings.apply_changes(cluster.get_node_id(index), node.log.list_changes(0), 0.0)
        with pytest.raises(BlobMissingError) as error:
            await replica.blobs.read_blob(BlobKind.UPDATE, update_id)
        assert not isinstance(error.value, BlobDestroyedError)


async def check_removal_is_refused(cluster, indices):
    replica, node_ids = cluster.replicas[0], set(map(cluster.get_node_id, indices))
    with pytest.raises(UnavailableError, match="may hold some slices of 1 pending"):
        await check_node_removal(replica.blobs, node_ids, list(replica.ledger.view.pending), [replica.get_health()])


@pytest.mark.integration
@pytest.mark.parametrize("is_replica_restarted", [False, True])
async def test_stopped_holders_of_a_pending_update_cannot_be_revoked(tmp_path, is_replica_restarted):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])

        async def fetch_nothing(*_):
            return None

        storage = cluster.replicas[0].storage
        storage.fetch_envelope = fetch_nothing  # The nodes stop at the same time.
        if is_replica_restarted:
            await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2)
        del storage.fetch_envelope
        if is_replica_restarted:
            await cluster.start_replicas(0)
        for indices in ((0,), (0, 1), (0, 1, 2)):
            await check_removal_is_refused(cluster, indices)
        with pytest.raises(UnavailableError):
            await cluster.revoke_nodes(0, 1, 2, timeout=0)
        await cluster.start_nodes(0, 1, 2)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


@pytest.mark.integration
async def test_a_holder_with_read_errors_cannot_be_revoked(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.submit_update(cluster.trainer_ids[0])
        fail_segment_reads(monkeypatch)
        for node in cluster.nodes.values():
            await node.log.scrub_records()
        await check_removal_is_refused(cluster, (0, 1))


@pytest.mark.integration
async def test_an_admin_can_give_up_the_updates_of_lost_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_repair, "REUPLOAD_GRACE_SECONDS", 0.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2, wipe=True)
        await cluster.start_replicas(0)
        admin, node_ids = await cluster.connect(cluster.admin_id), list(map(cluster.get_node_id, range(3)))
        admin.allows_update_loss = True
        signer = Signer(cluster.consortium.credentials[cluster.admin_id])
        await change_roster(admin, signer, lambda roster: revoke_members(roster, node_ids))
        await cluster.submit_updates(cluster.trainer_ids[1:3])
        (outcome,) = await cluster.wait_for_outcomes([update_id])
        assert outcome.reason == "payload_unavailable"


@pytest.mark.integration
async def test_three_nodes_that_only_this_replica_cannot_reach_count_as_running(tmp_path):
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        replica, node_ids = cluster.replicas[0], set(map(cluster.get_node_id, range(3)))

        async def fail_call(*_):
            raise UnavailableError(f"no route for {INVENTORY_PATH}")

        # The peers' last heartbeats may be from before the nodes started.
        await wait_until(lambda: not any(item.unreachable_storage_ids for item in replica.list_replica_health()))
        replica.storage.calls.call_node = fail_call
        await wait_until(lambda: not replica.storage.reachable_ids)
        with pytest.raises(RefusalError, match="at most two"):
            await check_node_removal(replica.blobs, node_ids, [], replica.list_replica_health())
        await cluster.stop_nodes(0, 1, 2)
        await wait_until(lambda: all(len(item.unreachable_storage_ids) == 3 for item in replica.list_replica_health()))
        await cluster.revoke_nodes(0, 1, 2)
