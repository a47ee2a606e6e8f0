"""A replica keeps space for its metadata, and can free space without a commit."""

import asyncio
import collections
import contextlib
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.files import TEMPORARY_SUFFIX
from volary.protocol.blobs import BlobKind
from volary.protocol.durability import Inventory
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import RefusalError
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.retention.archive import Archive
from volary.store.server.ballast import BALLAST_BYTES, Ballast
from volary.store.server.replica import Replica

pytestmark = pytest.mark.integration

MIN_FREE_BYTES = 100_000


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.05)


@pytest.fixture
def capacities(monkeypatch):
    """By blob directory: the size of a simulated volume, on which only chunks and deltas take space."""
    sizes, get_free_bytes = {}, BlobDirectory.get_free_bytes

    def get_simulated_free_bytes(self):
        return sizes[self.root] - measure_usage(self.root) if self.root in sizes else get_free_bytes(self)

    monkeypatch.setattr(BlobDirectory, "get_free_bytes", get_simulated_free_bytes)
    return sizes


def measure_usage(root):
    size = 0
    for path in (*(root / BlobKind.CHUNK).iterdir(), *(root / BlobKind.DELTA).iterdir()):
        with contextlib.suppress(FileNotFoundError):
            size += 0 if path.suffix == TEMPORARY_SUFFIX else path.stat().st_size
    return size


def create_cluster(directory, retention, replica_count):
    cluster = ModelCluster(directory, retention, replica_count)
    cluster.configs = [replace(config, min_free_disk_bytes=MIN_FREE_BYTES) for config in cluster.configs]
    return cluster


async def test_full_replica_keeps_half_of_its_reserve_and_recovers_with_a_lower_retention(tmp_path, capacities):
    async with create_cluster(tmp_path, create_retention(100, 1), 3) as cluster:
        await cluster.advance_head(6)
        await cluster.wait_for_retention()
        # Every version has a snapshot, so a delta may still be in transit.
        await cluster.replicas[0].archive.repair_deltas()
        directory = cluster.replicas[0].blobs.directory
        capacities[directory.root] = measure_usage(directory.root) + MIN_FREE_BYTES // 2
        await wait_until(lambda: cluster.replicas[1].peers.get_health(cluster.replica_ids[0]).state == "disk_full")
        await cluster.advance_head(6)
        await wait_until(lambda: 12 in cluster.replicas[1].snapshots.by_version)
        assert directory.get_free_bytes() == MIN_FREE_BYTES // 2
        await cluster.restart_replica(0, create_retention(1, 1))
        await cluster.wait_for_snapshots(0, [0, 11])
        assert directory.get_free_bytes() > MIN_FREE_BYTES // 2


async def test_lower_retention_frees_deltas_without_a_commit(tmp_path, capacities):
    async with create_cluster(tmp_path, create_retention(100, 4), 1) as cluster:
        await cluster.advance_head(10)
        await cluster.wait_for_retention()
        directory = cluster.replicas[0].blobs.directory
        capacities[directory.root] = measure_usage(directory.root)
        await cluster.restart_replica(0, create_retention(1, 4))
        expected_names = set(cluster.replicas[0].chain.list_delta_hashes(9, 10))
        await wait_until(lambda: directory.list_names(BlobKind.DELTA) == expected_names, 20)


async def test_raised_interval_frees_snapshots_although_no_new_one_fits(tmp_path, capacities):
    async with create_cluster(tmp_path, create_retention(100, 2), 1) as cluster:
        await cluster.advance_head(13)
        await cluster.wait_for_retention()
        directory = cluster.replicas[0].blobs.directory
        snapshot_bytes = 4 * cluster.layout.size
        # Deleting the snapshots 2, 4 and 12, whose planned bases exist, is not enough.
        min_free_bytes = 8 * snapshot_bytes
        cluster.configs[0] = replace(cluster.configs[0], min_free_disk_bytes=min_free_bytes)
        capacities[directory.root] = measure_usage(directory.root) + min_free_bytes - 7 * snapshot_bytes // 2
        await cluster.restart_replica(0, create_retention(100, 5))
        await cluster.wait_for_snapshots(0, [0, 5, 10])
        await cluster.check_versions(range(14))


async def test_returning_replica_without_space_for_a_second_snapshot_catches_up(tmp_path, capacities):
    async with create_cluster(tmp_path, create_retention(1, 8), 3) as cluster:
        await cluster.advance_head(10)
        await cluster.wait_for_retention()
        directory = cluster.replicas[0].blobs.directory
        await cluster.stop_replica(0)
        await cluster.advance_head(16)
        capacities[directory.root] = measure_usage(directory.root) + MIN_FREE_BYTES // 2
        await cluster.start_replicas(0)
        await cluster.wait_for_snapshots(0, [0, 24])
        archive = cluster.replicas[0].archive

        async def can_rebuild_head():
            return (await archive.list_local_versions()).can_rebuild(26)

        await wait_until(can_rebuild_head)


@contextlib.asynccontextmanager
async def start_nearly_full_cluster(directory, capacities, monkeypatch):
    """Yield three `ready` replicas that need snapshot 16 and have no space for it beside snapshot 8, and a function
    that runs one retention pass. Their retention loops are suspended, and the health of their peers is stale."""
    apply_retention, locks = Archive.apply_retention, collections.defaultdict(asyncio.Lock)

    async def apply_retention_with_lock(archive):
        async with locks[archive]:
            await apply_retention(archive)

    async def run_retention_pass(index):
        with contextlib.suppress(RefusalError):
            await apply_retention(cluster.replicas[index].archive)

    monkeypatch.setattr(Archive, "apply_retention", apply_retention_with_lock)
    cluster = ModelCluster(directory, create_retention(1, 8), 3)
    cluster.configs = [replace(config, min_free_disk_bytes=2) for config in cluster.configs]
    async with cluster:
        await cluster.advance_head(10)
        await cluster.wait_for_retention()
        replicas = cluster.replicas.values()
        for replica in replicas:
            await locks[replica.archive].acquire()
        await cluster.advance_head(7)
        health = {}
        for replica in replicas:
            await replica.ledger.refresh()
            await replica.chain.catch_up()
            await replica.blobs.repair_blobs(BlobKind.DELTA, replica.chain.list_delta_hashes(9, 17))
            await replica.blobs.delete_locally(BlobKind.DELTA, replica.chain.list_delta_hashes(1, 8))
            root = replica.blobs.directory.root
            capacities[root] = measure_usage(root) + 2 * cluster.layout.size
            health[replica.member_id] = replace(
                replica.get_health(), state="ready", head_version=17, inventory=Inventory(16, (), 0)
            )
        for replica in replicas:
            monkeypatch.setattr(replica.peers, "get_health", health.__getitem__)
        yield cluster, run_retention_pass


async def list_holders(cluster, version):
    return [
        index
        for index, replica in sorted(cluster.replicas.items())
        if (await replica.archive.list_local_versions()).can_rebuild(version)
    ]


async def test_nearly_full_replicas_replace_their_snapshots_one_at_a_time(tmp_path, capacities, monkeypatch):
    async with start_nearly_full_cluster(tmp_path, capacities, monkeypatch) as (cluster, run_retention_pass):
        for index in [0, 1, 2] * 6:
            await run_retention_pass(index)
            assert len(await list_holders(cluster, 17)) >= 2
        assert [sorted(replica.snapshots.by_version) for replica in cluster.replicas.values()] == [[0, 16]] * 3
        for replica in cluster.replicas.values():
            assert np.array_equal(await replica.archive.build_model(17), cluster.models[17])


async def test_replica_does_not_rely_on_a_peer_with_a_deletion_in_progress(tmp_path, capacities, monkeypatch):
    async with start_nearly_full_cluster(tmp_path, capacities, monkeypatch) as (cluster, run_retention_pass):
        snapshots, is_deleting, may_delete = cluster.replicas[2].snapshots, asyncio.Event(), asyncio.Event()
        delete_snapshots = snapshots.delete_snapshots

        async def delete_snapshots_after_event(versions):
            is_deleting.set()
            await may_delete.wait()
            await delete_snapshots(versions)

        monkeypatch.setattr(snapshots, "delete_snapshots", delete_snapshots_after_event)
        for index in (0, 1):
            await run_retention_pass(index)
        deletion = asyncio.create_task(run_retention_pass(2))
        await is_deleting.wait()
        for index in (0, 1):
            await run_retention_pass(index)
        may_delete.set()
        await deletion
        assert await list_holders(cluster, 17) == [0, 1]


async def test_nearly_full_replica_deletes_the_chunks_of_an_incomplete_snapshot(tmp_path, capacities, monkeypatch):
    async with start_nearly_full_cluster(tmp_path, capacities, monkeypatch) as (cluster, run_retention_pass):
        blobs = cluster.replicas[0].blobs
        expected_names = await blobs.list_local_names(BlobKind.CHUNK)
        await blobs.store_locally(Blob(BlobKind.CHUNK, compute_hash(b"data"), memoryview(b"data")))
        await run_retention_pass(0)
        assert await blobs.list_local_names(BlobKind.CHUNK) == expected_names


async def test_replica_is_full_while_the_snapshot_of_a_rollback_does_not_fit(tmp_path, capacities):
    cluster = ModelCluster(tmp_path, create_retention(100, 100))
    cluster.configs = [replace(config, min_free_disk_bytes=2) for config in cluster.configs]
    async with cluster:
        await cluster.advance_head(3)
        replica = cluster.replicas[0]
        root = replica.blobs.directory.root
        capacities[root] = measure_usage(root) + 2 * cluster.layout.size
        await cluster.restore_version(cluster.admin, 2)
        await wait_until(lambda: replica.get_health().state == "disk_full")
        assert (await cluster.admin.get_status()).waiting_for == "disk_space"
        capacities.clear()
        await cluster.advance_head(1)
        await cluster.check_versions([4, 5])


async def test_commits_continue_if_a_peer_has_the_snapshot_of_a_rollback(tmp_path, capacities):
    cluster = create_cluster(tmp_path, create_retention(100, 100), 3)
    cluster.configs = [replace(config, min_free_disk_bytes=2) for config in cluster.configs]
    async with cluster:
        await cluster.advance_head(3)
        for replica in (cluster.replicas[1], cluster.replicas[2]):
            root = replica.blobs.directory.root
            capacities[root] = measure_usage(root) + 3 * cluster.layout.size
        await cluster.restore_version(cluster.admin, 2)
        await wait_until(lambda: 4 in cluster.replicas[0].snapshots.by_version)
        for replica in (cluster.replicas[1], cluster.replicas[2]):
            with pytest.raises(RefusalError, match="snapshot of version 4 does not fit"):
                await replica.archive.apply_retention()
        await wait_until(lambda: not any(replica.is_disk_full for replica in cluster.replicas.values()))
        await cluster.advance_head(1)
        assert np.array_equal((await download_version(cluster.admin, 5))[-1], cluster.models[5])


async def test_start_on_a_full_volume_deletes_only_redundant_snapshots_and_needs_no_ledger(tmp_path, capacities):
    async with create_cluster(tmp_path, create_retention(8, 2), 1) as cluster:
        await cluster.advance_head(5)
        await cluster.admin.pin_version(5)
        await cluster.advance_head(12)
        await cluster.restore_version(cluster.admin, 5)
        await cluster.advance_head(2)
        await cluster.wait_for_snapshots(0, [0, 4, 12, 14, 16, 18, 20])
        directory, chain = cluster.replicas[0].blobs.directory, cluster.replicas[0].chain
        expired_names = chain.collect_delta_hashes([(1, 4), (6, 12)])
        await cluster.stop_replica(0)
        directory.delete_blobs(BlobKind.DELTA, expired_names)
        capacities[directory.root] = measure_usage(directory.root)
        await Replica(cluster.configs[0]).close()
        paths = cluster.configs[0].data_directory.glob("snapshots/*")
        assert sorted(int(path.name.partition(".")[0]) for path in paths) == [0, 4, 12, 18]
        assert directory.get_free_bytes() == 3 * 4 * cluster.layout.size
        capacities.clear()
        await cluster.start_replicas(0)
        await cluster.check_versions([5, *range(12, 21)])


def test_ballast_is_released_only_by_a_start_on_a_full_volume(tmp_path, monkeypatch):
    path = tmp_path / "ballast"
    Ballast(path).allocate_space(shutil.disk_usage(tmp_path).free)
    Ballast(path)
    assert path.stat().st_size == BALLAST_BYTES
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=0))
    Ballast(path).allocate_space(BALLAST_BYTES)
    assert not path.exists()


async def test_committed_updates_do_not_keep_a_full_replica_from_accepting_new_ones(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(3)
        replica = cluster.replicas[0]
        payloads = replica.blobs.directory.payloads
        update_count, min_free_bytes = len(payloads.list_locations()), replica.config.min_free_disk_bytes
        free_bytes = min_free_bytes + update_count - 1
        monkeypatch.setattr(BlobDirectory, "get_free_bytes", lambda _: free_bytes - len(payloads.list_locations()))
        await replica.collector.collect_payloads()
        assert not replica.blobs.directory.is_full()


def measure_segments(directory):
    size = 0
    for path in directory.payloads.directory.iterdir():
        with contextlib.suppress(FileNotFoundError):
            size += path.stat().st_size
    return size


@pytest.fixture
def update_capacities(monkeypatch):
    """By blob directory: the bytes of payload segments above which its volume is full."""
    sizes, get_free_bytes = {}, BlobDirectory.get_free_bytes

    def get_simulated_free_bytes(self):
        if self.root not in sizes:
            return get_free_bytes(self)
        return self._min_free_bytes + sizes[self.root] - measure_segments(self)

    monkeypatch.setattr(BlobDirectory, "get_free_bytes", get_simulated_free_bytes)
    return sizes


async def test_commits_continue_on_disks_that_hold_only_a_few_versions_of_updates(tmp_path, update_capacities):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        directories = [replica.blobs.directory for replica in cluster.replicas.values()]
        capacity = int(3.5 * max(map(measure_segments, directories)))
        update_capacities.update({directory.root: capacity for directory in directories})
        assert (await cluster.commit_versions(8)).head.version == 9
        assert any(replica.collector.last_evicted_version for replica in cluster.replicas.values())
        await wait_until(lambda: sum(item.get_health().state == "ready" for item in cluster.replicas.values()) >= 2)


@pytest.mark.parametrize(("segment_size", "evicted_version"), [(1, 1), (2**24, 3)])
async def test_early_deletion_frees_the_oldest_segment_and_keeps_a_pending_update(
    tmp_path, update_capacities, segment_size, evicted_version
):
    async with Cluster(tmp_path) as cluster:
        replica, directory = cluster.replicas[0], cluster.replicas[0].blobs.directory
        directory.payloads._segment_size = segment_size
        await cluster.commit_versions(3)
        trainer = await cluster.connect(trainer_id := cluster.trainer_ids[0])
        update_id = (await trainer.submit_update(*cluster.create_update(trainer_id, 4, 3))).update_id
        update_capacities[directory.root] = measure_segments(directory) - 1
        await wait_until(lambda: not directory.is_full())
        assert replica.collector.last_evicted_version == evicted_version
        assert directory.payloads.read_envelope(update_id)


async def test_early_deletion_does_not_rely_on_freed_space_being_reported_at_once(tmp_path, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        replica, directory = cluster.replicas[0], cluster.replicas[0].blobs.directory
        directory.payloads._segment_size = 1
        await cluster.commit_versions(3)
        await replica.collector.collect_payloads()
        with monkeypatch.context() as patch:
            patch.setattr(replica.collector, "_is_store_full", bool)
            patch.setattr(directory, "get_free_bytes", lambda: directory._min_free_bytes - 1)
            replica.collector._evict_oldest_versions()
        assert replica.collector.last_evicted_version == 1


@pytest.mark.parametrize(("full_count", "capacity"), [(1, 1), (3, -(10**7))], ids=["minority", "other_files"])
async def test_updates_stay_if_their_deletion_is_needless_or_useless(tmp_path, update_capacities, full_count, capacity):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions(2)
        replica, payloads = cluster.replicas[0], cluster.replicas[0].blobs.directory.payloads
        await wait_until(lambda: len(replica.peers.list_reachable_peers()) == 2 and payloads.list_update_ids())
        update_ids = payloads.list_update_ids()
        update_capacities.update(
            {cluster.replicas[index].blobs.directory.root: capacity for index in range(full_count)}
        )
        await wait_until(
            lambda: [item.state for item in replica.list_replica_health()].count("disk_full") == full_count
        )
        await replica.collector.collect_payloads()
        assert update_ids <= payloads.list_update_ids()
