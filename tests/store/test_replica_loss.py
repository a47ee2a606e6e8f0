"""Readiness, deletion and deferral while replicas are down or lose their disks."""

import asyncio
import itertools
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from volary.client.download import download_version
from volary.operations.durability import find_durability_problems
from volary.protocol.blobs import BlobKind
from volary.protocol.durability import VersionCopies
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import UpdateState
from volary.store.config import RetentionConfig
from volary.store.peers.calls import Peers
from volary.store.retention.inventory import InventoryChecker
from volary.store.retention.snapshots import Snapshots
from volary.store.submit.payload_repair import PayloadRepair

pytestmark = pytest.mark.integration

RETENTION = RetentionConfig(update_versions=2, delta_versions=2, snapshot_interval=2)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL", "REPAIR_INTERVAL", "PACK_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.1)
    for name in ("REUPLOAD_GRACE_SECONDS", "DEFERRAL_GRACE_SECONDS"):
        monkeypatch.setattr(f"volary.store.submit.payload_repair.{name}", 0.3)


@pytest.fixture
def blocked_directories(monkeypatch):
    """The replicas with these data directories cannot create snapshots."""
    directories, create_snapshot = set(), Snapshots.create_snapshot

    async def create_unless_blocked(self, *arguments, **options):
        if self._directory.parent in directories:
            raise UnavailableError("the link is slow")
        await create_snapshot(self, *arguments, **options)

    monkeypatch.setattr(Snapshots, "create_snapshot", create_unless_blocked)
    return directories


async def wait_for_state(cluster, index, state):
    await wait_until(lambda: cluster.replicas[index].get_health().state == state)


async def wipe_replica(cluster, index, subdirectory=""):
    await cluster.stop_replica(index)
    shutil.rmtree(cluster.configs[index].data_directory / subdirectory)
    await cluster.start_replicas(index)


async def test_wiping_each_replica_once_the_previous_one_is_ready_loses_nothing(tmp_path, blocked_directories):
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        await cluster.commit_versions(3)
        await admin.pin_version(3)
        await cluster.commit_versions(10)
        models = {version: (await download_version(admin, version))[-1] for version in (3, 13)}
        blocked_directories.add(cluster.configs[0].data_directory)
        await wipe_replica(cluster, 0)
        replica = cluster.replicas[0]
        assert replica.get_health().state == "repairing"
        expected_copies = (VersionCopies(10, 13, 2),)
        await wait_until(lambda: replica.status_reporter.get_status().under_replicated_versions[-1:] == expected_copies)
        await wait_until(lambda: replica.peers.get_health(cluster.replica_ids[1]).state == "ready")
        members = {name: item for name, item in replica.membership.replicas.items() if name != cluster.replica_ids[1]}
        with pytest.raises(UnavailableError, match=cluster.replica_ids[0]):
            replica.roster_changes._check_remaining_replicas(replace(replica.membership.roster, members=members))
        blocked_directories.clear()
        await wait_for_state(cluster, 0, "ready")
        # The index survives these two wipes, and must not stand in for the blobs.
        for index in (1, 2):
            await wipe_replica(cluster, index, "blobs")
            await wait_for_state(cluster, index, "ready")
        for replica in cluster.replicas.values():
            directory, versions = replica.blobs.directory, replica.chain.get_recent_versions(14)
            assert len(versions) == 14
            assert all(directory.read_blob(BlobKind.CHAIN, manifest.record_hash) for manifest, _ in versions)
            assert len(directory.list_names(BlobKind.UPDATE)) == 2 * 3
        for version, model in models.items():
            assert np.array_equal((await download_version(admin, version))[-1], model)


async def test_snapshot_is_deleted_only_after_a_majority_holds_its_replacement(
    tmp_path, monkeypatch, blocked_directories
):
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        await cluster.commit_versions(2)
        await wait_until(lambda: all(2 in replica.snapshots.by_version for replica in cluster.replicas.values()))
        await cluster.stop_replica(2)
        blocked_directories.add(cluster.configs[1].data_directory)
        monkeypatch.setattr(cluster.replicas[1], "_get_state", lambda: "repairing")
        await wait_until(lambda: cluster.replicas[0].peers.get_health(cluster.replica_ids[1]).state == "repairing")
        await cluster.commit_versions(8)
        replica = cluster.replicas[0]
        await wait_until(lambda: 10 in replica.snapshots.by_version)
        await asyncio.sleep(0.3)
        assert 2 in await replica.snapshots.list_intact_versions()
        assert not await replica.blobs.select_missing(BlobKind.DELTA, replica.chain.list_delta_hashes(3, 10))
        blocked_directories.clear()
        await wait_until(lambda: sorted(replica.snapshots.by_version) == [0, 8, 10])


async def test_version_that_no_replica_can_rebuild_is_reported_until_it_is_unpinned(tmp_path):
    async with Cluster(tmp_path, retention=RETENTION) as cluster:
        admin, replica = await cluster.connect(cluster.admin_id), cluster.replicas[0]
        await cluster.commit_versions(3)
        await admin.pin_version(3)
        await cluster.commit_versions(5)
        await wait_until(lambda: sorted(replica.snapshots.by_version) == [0, 2, 6, 8])
        assert await find_durability_problems(admin) == []
        await replica.blobs.delete_locally(BlobKind.DELTA, replica.chain.list_delta_hashes(3, 3))
        await wait_for_state(cluster, 0, "repairing")
        assert (await admin.get_status()).unrecoverable_versions == ((3, 3),)
        [problem] = await find_durability_problems(admin)
        assert (problem.code, problem.version, problem.is_failure) == ("unrecoverable", 3, True)
        await admin.unpin_version(3)
        await wait_for_state(cluster, 0, "ready")


async def test_audit_waits_for_the_first_inventory_until_its_timeout(tmp_path, monkeypatch):
    async def skip_inventory(_):
        pass

    update_inventory = InventoryChecker.update_inventory
    monkeypatch.setattr(InventoryChecker, "update_inventory", skip_inventory)
    async with Cluster(tmp_path) as cluster:
        admin = await cluster.connect(cluster.admin_id)
        with monkeypatch.context() as patch:
            patch.setattr("volary.operations.durability.INVENTORY_TIMEOUT_SECONDS", 0.0)
            [problem] = await find_durability_problems(admin)
        assert (problem.code, problem.is_failure) == ("under_replicated", True)
        list_statuses = admin.list_statuses

        async def list_statuses_and_update_inventory(timeout):
            statuses = await list_statuses(timeout)
            await update_inventory(cluster.replicas[0].inventory_checker)
            return statuses

        monkeypatch.setattr(admin, "list_statuses", list_statuses_and_update_inventory)
        assert await find_durability_problems(admin) == []


async def test_replica_becomes_ready_while_only_new_payloads_are_in_transit(tmp_path, monkeypatch):
    update_numbers = itertools.count()

    async def list_new_update(_):
        return {f"update-{next(update_numbers)}"}

    monkeypatch.setattr(PayloadRepair, "list_unfetched", list_new_update)
    async with Cluster(tmp_path) as cluster:
        checker = cluster.replicas[0].inventory_checker
        for _ in range(3):
            await checker.update_inventory()
        assert checker.inventory.missing_payload_count == 0


async def test_update_whose_only_copy_is_on_a_stopped_replica_is_merged_after_it_returns(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.stop_replica(2)
        trainer = cluster.trainer_ids[3]
        update_id = (await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))).update_id
        await cluster.stop_replica(0)
        for path in (cluster.configs[1].data_directory / "blobs/update").iterdir():
            path.write_bytes(path.read_bytes()[:-1] + b"?")
        # The start gate waits for the holder, which therefore runs once without its payloads.
        payload_directory = cluster.configs[0].data_directory / "blobs/update"
        hidden_directory = payload_directory.rename(tmp_path / "hidden")
        await cluster.start_replicas(0, 2)
        await cluster.stop_replica(0)
        shutil.rmtree(payload_directory)
        hidden_directory.rename(payload_directory)
        observer = await cluster.connect(OBSERVER_ID)
        for sequence in (1, 2):
            for name in cluster.trainer_ids[:3]:
                acknowledgement = await (await cluster.connect(name)).submit_update(
                    *cluster.create_update(name, sequence)
                )
            await wait_until(lambda: cluster.replicas[1].chain.get_outcome(acknowledgement.update_id))  # noqa: B023
            [(manifest, record)] = await wait_until(
                lambda: [item for item in cluster.replicas[1].chain.get_recent_versions(1) if item[1].merged]
            )
            assert manifest.seal.deferred_ids == (update_id,)
            assert len(record.merged) + len(record.rejected) == 3
        assert (await observer.get_outcome(update_id)).state is UpdateState.PENDING
        await cluster.start_replicas(0)
        await wait_until(lambda: not any(replica.ledger.unreachable_ids for replica in cluster.replicas.values()))
        await cluster.commit_versions(1)
        assert (await observer.get_outcome(update_id)).state is UpdateState.MERGED


async def test_rejoin_fetches_the_chain_in_pages_and_steps_on_a_packed_parent(tmp_path, monkeypatch):
    paths, fetch_resource = [], Peers.fetch_resource

    async def record_path(self, peer, path, *arguments):
        paths.append(path)
        return await fetch_resource(self, peer, path, *arguments)

    monkeypatch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 8)
    monkeypatch.setattr("volary.store.chain.history.MAX_VERSIONS_PER_PAGE", 10)
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        await cluster.commit_versions(29)
        await wait_until(lambda: len(cluster.replicas[1].blobs.directory.list_names(BlobKind.CHAIN)) < 16)
        monkeypatch.setattr(Peers, "fetch_resource", record_path)
        await wipe_replica(cluster, 0)
        assert sum("/history/" in path or "/chain" in path for path in paths) < 10
        update_id = cluster.replicas[1].chain.get_recent_versions(29)[0][1].merged[0].update_id
        assert cluster.replicas[0].chain.get_outcome(update_id).version == 1
        for index in (1, 2):
            monkeypatch.setattr(cluster.replicas[index].scheduler, "_is_due", lambda *_: False)
        await wait_for_state(cluster, 0, "ready")
        monkeypatch.setattr(cluster.replicas[0].scheduler, "_is_due", lambda *_: True)
        assert (await cluster.commit_versions(1)).head.version == 30
