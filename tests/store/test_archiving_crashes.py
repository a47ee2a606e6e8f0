"""A replica that crashes at any step of archiving loses nothing, and finishes the work after its restart."""

import asyncio
import os
import shutil
import threading

import pytest

from tests.support.archiving import is_hot, read_history, shorten_segments, wait_until_archived
from tests.support.cluster import wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.store.chain.index_database import IndexDatabase
from volary.store.retention.archiving import Archiver
from volary.store.segments.repair import SegmentRepair

pytestmark = pytest.mark.integration

HEAD_VERSION = 11
DATABASE_WRITES = ("set_archived_version", "delete_archived_outcomes", "delete_manifests", "insert_manifests")
FILE_PATTERNS = ("archive", "checkpoint", "blobs/chain", "blobs/packs", "index.sqlite")


async def skip_task(_):
    pass


class DiskRecorder:
    """Copies the files that archiving changes, before each operation that changes them."""

    def __init__(self, directory, target):
        self._directory, self._target = directory, target
        self._lock = threading.RLock()
        self.copies = []

    def copy_files(self):
        self.copies.append(copy := self._target / str(len(self.copies)))
        copy_files(self._directory, copy)

    def wrap(self, function, is_relevant=lambda *_: True):
        def copy_and_call(*arguments, **options):
            with self._lock:
                if is_relevant(*arguments):
                    self.copy_files()
                return function(*arguments, **options)

        return copy_and_call

    def is_archiving_path(self, path, *_):
        return any(str(path).startswith(str(self._directory / pattern)) for pattern in FILE_PATTERNS)


def copy_files(source, target):
    (target / "blobs").mkdir(parents=True, exist_ok=True)
    for pattern in FILE_PATTERNS:
        for path in target.glob(f"{pattern}*"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in source.glob(f"{pattern}*"):
            if not path.name.endswith("-shm"):
                (shutil.copytree if path.is_dir() else shutil.copy)(path, target / path.relative_to(source))


async def test_every_intermediate_disk_state_recovers(tmp_path, monkeypatch):
    """The store has one replica, so no peer can supply what a step would lose."""
    shorten_segments(monkeypatch)
    monkeypatch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 6)
    monkeypatch.setattr("volary.store.chain.index.MANIFEST_CACHE_SECONDS", 0.0)
    monkeypatch.setattr("volary.store.segments.runs.FANOUT", 2)
    monkeypatch.setattr("volary.store.segments.runs.RUN_SIZES", (4096, *(2**power for power in range(11, -1, -1))))
    archive_versions, repair_segments = Archiver.archive_versions, SegmentRepair.repair_segments
    monkeypatch.setattr(Archiver, "archive_versions", skip_task)
    monkeypatch.setattr(SegmentRepair, "repair_segments", skip_task)
    async with ModelCluster(tmp_path, create_retention(1, 1)) as cluster:
        await cluster.advance_head(HEAD_VERSION)
        await cluster.wait_for_retention()
        history, replica = await read_history(cluster.admin, HEAD_VERSION), cluster.replicas[0]
        replica.blobs.directory.pack_chain_blobs()
        recorder = DiskRecorder(directory := cluster.configs[0].data_directory, tmp_path / "copies")
        with monkeypatch.context() as patch:
            for name in ("replace", "unlink"):
                patch.setattr(os, name, recorder.wrap(getattr(os, name), recorder.is_archiving_path))
            for name in DATABASE_WRITES:
                patch.setattr(IndexDatabase, name, recorder.wrap(getattr(IndexDatabase, name)))
            await archive_versions(replica.archiver)
            await repair_segments(replica.segment_repair)
        assert not is_hot(replica, history[7][0])
        assert len(recorder.copies) > 15
        monkeypatch.setattr(Archiver, "archive_versions", archive_versions)
        monkeypatch.setattr(SegmentRepair, "repair_segments", repair_segments)
        for copy in recorder.copies:
            await cluster.stop_replica(0)
            await asyncio.to_thread(copy_files, copy, directory)
            await cluster.start_replicas(0)
            assert await read_history(cluster.admin, HEAD_VERSION) == history
            await wait_until(
                lambda: not any(is_hot(cluster.replicas[0], history[version][0]) for version in range(1, 8))
            )
            await wait_until_archived(cluster, history[7][0])
            await wait_until(lambda: len(list((directory / "archive").iterdir())) == 3)
            assert await read_history(cluster.admin, HEAD_VERSION) == history
