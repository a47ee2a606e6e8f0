"""A read error deletes no intact data, and a file that stays unreadable at a minority is replaced and deleted."""

import asyncio
import builtins
import contextlib
import errno
import functools
import io
import os
from pathlib import Path
from unittest.mock import AsyncMock

import numpy as np
import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.lost_blobs import list_blob_paths, list_unrecoverable_versions
from tests.support.restore import prepare_replicas, restore_store, sign_epoch, stop_replicas
from volary.client.download import download_version
from volary.operations.pins import pin_recoverable_version
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError, UnavailableError
from volary.protocol.messages import UpdateState
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.commit.committer import Committer
from volary.store.commit.step_process import StepProcess, StepResponse
from volary.store.config import RetentionConfig
from volary.store.peers.replication import BlobDestroyedError
from volary.store.retention.thinning import delete_redundant_snapshots

pytestmark = pytest.mark.integration

RETENTION = RetentionConfig(snapshot_interval=2, delta_versions=2, update_versions=2)
BLOB_PATTERNS = [*(f"blobs/{kind}/*" for kind in BlobKind), "blobs/packs/*.pack"]


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    for name in ("RETENTION_INTERVAL", "INVENTORY_INTERVAL", "REPAIR_INTERVAL"):
        monkeypatch.setattr(f"volary.store.server.tasks.{name}", 0.1)
    monkeypatch.setattr("volary.store.server.tasks.PACK_INTERVAL", 3600)


class ReadFault(contextlib.ExitStack):
    """Opening an added file for reading raises EIO, until the file is replaced or `close` is called."""

    def __init__(self):
        super().__init__()
        self._open = builtins.open
        self._streams = {}

    def add_files(self, directory, *patterns):
        for pattern in patterns:
            paths = list(directory.glob(pattern))
            assert paths, pattern
            for path in paths:
                # The open stream keeps the inode number from being reused.
                with contextlib.suppress(FileNotFoundError):
                    self._streams[str(path)] = self.enter_context(self._open(path, "rb")), path.stat()
        self.callback(self._streams.clear)

    def count_existing_files(self):
        return sum(os.fstat(stream.fileno()).st_nlink for stream, _ in self._streams.values())

    def open_file(self, file, mode="r", *arguments, **options):
        if mode == "rb" and (entry := self._streams.get(str(file))) and os.path.samestat(entry[1], Path(file).stat()):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return self._open(file, mode, *arguments, **options)


@pytest.fixture
def read_fault(monkeypatch):
    with ReadFault() as fault:
        for module in (builtins, io):
            monkeypatch.setattr(module, "open", fault.open_file)
        yield fault


def pack_chain_blobs(directory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 1)
        directory.pack_chain_blobs()


async def wait_until_ready(cluster):
    await wait_until(lambda: all(replica.get_health().state == "ready" for replica in cluster.replicas.values()), 30)


async def populate_store(cluster):
    """Return the models of the pinned version 3 and the head 8, and the ID of a pending update."""
    admin = await cluster.connect(cluster.admin_id)
    await cluster.commit_versions(3)
    await admin.pin_version(3)
    await cluster.commit_versions(5)
    trainer = await cluster.connect(cluster.trainer_ids[3])
    update_id = (await trainer.submit_update(*cluster.create_update(cluster.trainer_ids[3], 1, 8))).update_id
    for replica in cluster.replicas.values():
        await wait_until(lambda replica=replica: sorted(replica.snapshots.by_version) == [0, 2, 6, 8])
        await replica.blobs.read_blob(BlobKind.UPDATE, update_id)
        pack_chain_blobs(replica.blobs.directory)
    await wait_until_ready(cluster)
    return {version: (await download_version(admin, version))[-1] for version in (3, 8)}, update_id


async def assert_store_intact(cluster, expected_models, update_id):
    await wait_until_ready(cluster)
    admin = await cluster.connect(cluster.admin_id, 0)
    for version, model in expected_models.items():
        assert np.array_equal((await download_version(admin, version))[-1], model)
    await cluster.commit_versions()
    assert (await admin.get_outcome(update_id)).state is UpdateState.MERGED


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_read_errors_at_every_running_replica_lose_nothing(tmp_path, read_fault, replica_count):
    async with Cluster(tmp_path, replica_count=replica_count, retention=RETENTION) as cluster:
        models, update_id = await populate_store(cluster)
        replica = cluster.replicas[0]
        blobs = [
            (BlobKind.UPDATE, update_id),
            (BlobKind.CHUNK, replica.snapshots.by_version[2].chunk_hashes[0]),
            (BlobKind.DELTA, replica.chain.list_delta_hashes(3, 3)[0]),
            *((BlobKind.CHAIN, replica.chain.get_hash(version)) for version in (3, 8)),
        ]
        for config in cluster.configs:
            read_fault.add_files(config.data_directory, *BLOB_PATTERNS, "snapshots/*")
        for blob in blobs:
            with pytest.raises(UnavailableError) as error:
                await replica.blobs.read_without_storing(*blob)
            assert error.type is not BlobDestroyedError
        await replica.collector.collect_payloads()
        with pytest.raises(UnavailableError):
            await replica.archive.apply_retention()
        assert replica.get_health().state != "ready"
        read_fault.close()
        await assert_store_intact(cluster, models, update_id)


@pytest.mark.parametrize("patterns", [["blobs/update/*"], ["snapshots/2.*"], ["snapshots/*", "expiry"]], ids=str)
async def test_read_errors_at_start_lose_nothing(tmp_path, read_fault, patterns):
    async with Cluster(tmp_path, retention=RETENTION) as cluster:
        expected = await populate_store(cluster)
        await cluster.stop_replica(0)
        read_fault.add_files(cluster.configs[0].data_directory, *patterns)
        await cluster.start_replicas(0)
        await cluster.replicas[0].collector.collect_payloads()
        with contextlib.suppress(UnavailableError):
            await cluster.replicas[0].archive.apply_retention()
        read_fault.close()
        await assert_store_intact(cluster, *expected)


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_permanently_unreadable_files_of_a_minority_are_replaced(tmp_path, read_fault, monkeypatch, is_restarted):
    monkeypatch.setattr("volary.store.retention.scrubbing.MIN_PAUSE_SECONDS", 0.1)
    async with Cluster(tmp_path, replica_count=3, retention=RETENTION) as cluster:
        expected = await populate_store(cluster)
        if is_restarted:
            await cluster.stop_replica(0)
        read_fault.add_files(cluster.configs[0].data_directory, *BLOB_PATTERNS, "snapshots/*")
        if is_restarted:
            await cluster.start_replicas(0)
        await assert_store_intact(cluster, *expected)

        async def are_files_deleted():
            await cluster.commit_versions()
            return read_fault.count_existing_files() == 0

        await wait_until(are_files_deleted)
        await wait_until_ready(cluster)


async def test_unreadable_copy_at_a_peer_is_not_destroyed(tmp_path, read_fault):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        name = compute_hash(b"record")
        await cluster.replicas[1].blobs.store_locally(Blob(BlobKind.CHAIN, name, memoryview(b"record")))
        read_fault.add_files(cluster.configs[1].data_directory, f"blobs/chain/{name}")
        await wait_until(lambda: len(cluster.replicas[0].peers.list_reachable_peers()) == 2)
        with pytest.raises(UnavailableError) as error:
            await cluster.replicas[0].blobs.read_blob(BlobKind.CHAIN, name)
        assert error.type is not BlobDestroyedError
        read_fault.close()
        assert await cluster.replicas[0].blobs.read_blob(BlobKind.CHAIN, name) == b"record"


async def test_embedded_store_defers_an_unreadable_update(tmp_path, read_fault, monkeypatch):
    for name in ("REUPLOAD_GRACE_SECONDS", "DEFERRAL_GRACE_SECONDS"):
        monkeypatch.setattr(f"volary.store.submit.payload_repair.{name}", 0.1)
    async with Cluster(tmp_path, retention=RETENTION) as cluster:
        _, update_id = await populate_store(cluster)
        admin = await cluster.connect(cluster.admin_id)
        read_fault.add_files(cluster.configs[0].data_directory, "blobs/update/*")
        assert await cluster.replicas[0].blobs.read_locally(BlobKind.UPDATE, update_id) is None
        await cluster.commit_versions()
        assert (await admin.get_outcome(update_id)).state is UpdateState.PENDING
        read_fault.close()
        await wait_until(lambda: not cluster.replicas[0].ledger.unreachable_ids)
        await assert_store_intact(cluster, {}, update_id)


async def test_unreadable_description_prevents_thinning(tmp_path, read_fault):
    async with Cluster(tmp_path, retention=RETENTION) as cluster:
        await populate_store(cluster)
    root = cluster.configs[0].data_directory
    read_fault.add_files(root, "snapshots/2.*")
    directory = BlobDirectory(root / "blobs", min_free_bytes=2**62)
    with contextlib.closing(directory.packs):
        delete_redundant_snapshots(root / "snapshots", directory, RETENTION)
    assert sorted(int(path.name.split(".")[0]) for path in (root / "snapshots").iterdir()) == [0, 2, 6, 8]


def test_chain_blobs_survive_read_errors_during_packing_and_indexing(tmp_path, read_fault):
    blobs = {compute_hash(data): data for data in (b"first", b"second", b"third")}
    directory = BlobDirectory(tmp_path)
    with contextlib.closing(directory.packs):
        directory.write_blobs([Blob(BlobKind.CHAIN, name, memoryview(data)) for name, data in blobs.items()])
        read_fault.add_files(tmp_path, "chain/*")
        pack_chain_blobs(directory)
        read_fault.close()
        pack_chain_blobs(directory)
    (tmp_path / "packs/locations.sqlite").unlink()
    read_fault.add_files(tmp_path, "packs/*.pack")
    directory = BlobDirectory(tmp_path)
    with contextlib.closing(directory.packs):
        assert len(directory.select_missing(BlobKind.CHAIN, blobs)) == 2
        assert not any(directory.is_absent(BlobKind.CHAIN, name) for name in blobs)
        read_fault.close()
        directory.retry_unreadable_blobs()
        assert directory.read_blobs(BlobKind.CHAIN, blobs) == list(blobs.values())


def test_unreadable_pack_is_not_replaced_when_some_of_its_blobs_are_archived(tmp_path, read_fault):
    directory = BlobDirectory(tmp_path)
    with contextlib.closing(packs := directory.packs):
        packs.write_pack([b"archived", b"hot"])
        read_fault.add_files(tmp_path, "packs/*.pack")
        packs.delete_blobs(*packs.list_files(), {compute_hash(b"archived")})
        read_fault.close()
        directory.retry_unreadable_blobs()
        assert packs.read_blob(compute_hash(b"hot")) == b"hot"


async def test_early_deletion_keeps_the_segment_of_an_unreadable_pending_update(tmp_path, read_fault, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(3)
        trainer = await cluster.connect(trainer_id := cluster.trainer_ids[3])
        update_id = (await trainer.submit_update(*cluster.create_update(trainer_id, 1, 3))).update_id
        replica = cluster.replicas[0]
        read_fault.add_files(cluster.configs[0].data_directory, "blobs/update/*")
        with monkeypatch.context() as patch:
            patch.setattr(replica.blobs.directory, "get_missing_bytes", lambda: 1)
            await replica.collector.collect_payloads()
            assert not replica.collector.last_evicted_version
            read_fault.close()
            await wait_until(lambda: replica.collector.last_evicted_version == 3)
        await assert_store_intact(cluster, {}, update_id)


async def test_embedded_store_starts_with_an_unreadable_earlier_record(tmp_path, read_fault):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(3)
        await cluster.replicas[0].chain.catch_up()
        manifest, _ = cluster.replicas[0].chain.get_recent_versions(64)[1]
        await cluster.stop_replica(0)
        read_fault.add_files(cluster.configs[0].data_directory, f"blobs/chain/{manifest.record_hash}")
        await cluster.start_replicas(0)
        assert (await cluster.commit_versions()).head.version == 4
        read_fault.close()
        await wait_until_ready(cluster)


async def test_sealed_buffer_whose_step_needs_an_unreadable_delta_waits_for_it(tmp_path, read_fault, monkeypatch):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(3)
        with monkeypatch.context() as patch:
            patch.setattr(Committer, "commit_sealed_buffer", AsyncMock())
            for trainer in cluster.trainer_ids[:3]:
                client = await cluster.connect(trainer)
                await client.submit_update(*cluster.create_update(trainer, 4, 3))
            await wait_until(lambda: cluster.replicas[0].ledger.view.is_sealed)
            await cluster.stop_replica(0)
            await cluster.start_replicas(0)
        replica, delta_path = cluster.replicas[0], list_blob_paths(cluster, 3)["delta"]
        update_ids, blobs = set(replica.ledger.view.pending), replica.blobs
        await blobs.delete_locally(BlobKind.UPDATE, await blobs.list_local_names(BlobKind.UPDATE) - update_ids)
        read_fault.add_files(delta_path.parent, delta_path.name)
        blobs._cached_deltas.clear()
        run_step = StepProcess.run_step

        async def run_step_without_delta(process, buffer):
            """`read_fault` does not affect the step's process."""
            if buffer.seal.version == 4 and not buffer.seal.is_discarded:
                return StepResponse(missing_blobs=((BlobKind.DELTA, delta_path.name),))
            return await run_step(process, buffer)

        with monkeypatch.context() as patch:
            patch.setattr(StepProcess, "run_step", run_step_without_delta)
            with pytest.raises(UnavailableError, match="could not read"):
                await replica.committer.commit_sealed_buffer(replica.ledger.view.seal)
        read_fault.close()
        admin = await cluster.connect(cluster.admin_id)
        assert (await admin.poll_head(3, 30)).head.version == 4
        assert {(await admin.get_outcome(name)).state for name in update_ids} == {UpdateState.MERGED}


@pytest.mark.parametrize(
    ("replica_count", "part"),
    [(1, "delta"), (1, "record"), (1, "manifest"), (1, "snapshot"), (1, "only snapshot"), (3, "delta")],
)
async def test_restore_gives_up_no_version_or_pin_because_of_a_read_error(
    tmp_path, monkeypatch, read_fault, replica_count, part
):
    retention = RetentionConfig(snapshot_interval=4, delta_versions=8)
    async with Cluster(tmp_path, replica_count=replica_count, retention=retention) as cluster:
        await cluster.commit_versions(3)
        await (await cluster.connect(cluster.admin_id)).pin_version(2)
        await cluster.replicas[0].ledger.refresh()
        expected, root = await cluster.replicas[0].archive.build_model(3), cluster.configs[0].data_directory
        path = next(root.glob("snapshots/0.*")) if "snapshot" in part else list_blob_paths(cluster, 2)[part]
        if part == "snapshot":  # Only the pin depends on it. Retention would delete the second, unplanned one.
            monkeypatch.setattr(cluster.replicas[0].snapshots, "delete_unused_chunks", lambda _: asyncio.sleep(0))
            monkeypatch.setattr(cluster.replicas[0].snapshots, "delete_snapshots", lambda _: asyncio.sleep(0))
            await cluster.replicas[0].snapshots.store_model(3, expected)
        await stop_replicas(cluster)
        for config in cluster.configs[1:]:
            (config.data_directory / path.relative_to(root)).unlink(missing_ok=True)
        read_fault.add_files(path.parent, path.name)
        prepared = prepare_replicas(cluster, range(replica_count))
        with pytest.raises(InputError, match=f"unreadable, such as .*{path.name}"):
            await asyncio.to_thread(sign_epoch, cluster, prepared, max_version=3)
        read_fault.close()
        report = await restore_store(cluster)
        assert (report.restored_version, report.pins, report.losses) == (3, [2], [])
        assert np.array_equal((await download_version(await cluster.connect(cluster.admin_id)))[-1], expected)


async def test_pin_of_a_version_with_an_unreadable_file_is_not_refused_as_lost(tmp_path, read_fault):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(2)
        path = list_blob_paths(cluster, 2)["delta"]
        await cluster.stop_replica(0)
        read_fault.add_files(path.parent, path.name)
        await cluster.start_replicas(0)
        await cluster.replicas[0].blobs.read_locally(BlobKind.DELTA, path.name)
        admin = await cluster.connect(cluster.admin_id)
        await wait_until(functools.partial(list_unrecoverable_versions, admin))
        with pytest.raises(UnavailableError, match="could not read"):
            await pin_recoverable_version(await cluster.connect(cluster.admin_id, timeout=2), 2)
        read_fault.close()
        await wait_until_ready(cluster)
        await pin_recoverable_version(admin, 2)
