"""The first download ends although every snapshot expires before all of its chunks have arrived."""

import asyncio

import numpy as np
import pytest

from tests.support.cluster import run_cluster, wait_until
from tests.support.live_copies import copy_live_directory
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model, roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT
from volary.protocol.errors import Reason, RefusalError, VolaryError
from volary.store.config import RetentionConfig
from volary.trainer.follower import ModelFollower

pytestmark = pytest.mark.integration

CHUNK_COUNT = 5
CRASH_CHUNK_COUNT = 6
"""The first attempt loses its snapshot after three chunks or fewer."""
INTERVAL = 2


@pytest.mark.parametrize(("has_rollback", "has_crash"), [(False, False), (True, False), (False, True)])
def test_download_outlasts_retention(tmp_path, monkeypatch, has_rollback, has_crash):
    """Each chunk takes as long as one snapshot interval, and a snapshot is retained for two."""
    tensors = {"weight": np.random.default_rng(0).standard_normal(CHUNK_COUNT * CHUNK_VALUE_COUNT, np.float32)}
    retention = RetentionConfig(delta_versions=2 * INTERVAL, snapshot_interval=INTERVAL)
    download_blob, link, chunk_names = ModelFollower._download_blob, asyncio.Lock(), []
    crashed = tmp_path / "crashed"

    async def advance_head():
        version = (await cluster.commit_versions(INTERVAL)).head.version
        if has_rollback and len(chunk_names) == CHUNK_COUNT:
            version = await roll_back(cluster, version - 1)
        snapshots = cluster.replicas[0].snapshots
        await wait_until(lambda: snapshots.get_newest_version(version) > version - INTERVAL)
        return version

    def is_retained(name):
        replica = cluster.replicas[0]
        oldest_version = replica.archive.get_plan().oldest_version
        snapshots = dict(replica.snapshots.by_version)
        return any(
            version >= oldest_version and name in snapshot.chunk_hashes for version, snapshot in snapshots.items()
        )

    async def download_slowly(follower, kind, name, size):
        async with link:
            if kind is BlobKind.CHUNK and not is_retained(name):
                raise RefusalError(Reason.NOT_FOUND, "the chunk has expired")
            if has_crash and kind is BlobKind.CHUNK and len(chunk_names) == CRASH_CHUNK_COUNT and not crashed.exists():
                copy_live_directory(follower._shared.directory.path, crashed)
                raise VolaryError("crash")
            data = await download_blob(follower, kind, name, size)
            if kind is BlobKind.CHUNK:
                chunk_names.append(name)
                assert len(chunk_names) <= 3 * CHUNK_COUNT
                version = await asyncio.to_thread(cluster.call, advance_head())
                await follower._shared.wait_until(lambda: follower._shared.head.head.version >= version)
            return data

    monkeypatch.setattr(ModelFollower, "_download_blob", download_slowly)
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.1)
    monkeypatch.setattr("volary.trainer.follower._MAX_POLL_INTERVAL_SECONDS", 0.01)
    options = {"tensors": tensors, "retention": retention, "bank_submits_per_second": 1000}
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, **options) as cluster:
        if has_crash:
            trainer = RecordedTrainer(cluster, 1, checkpoint_interval_seconds=0)
            with pytest.raises(VolaryError, match="crash"), trainer:
                trainer.synchronize()
            link = asyncio.Lock()
        with RecordedTrainer(cluster, 1, state_directory=crashed) as trainer:
            version = trainer.synchronize(discard_work=True)
        assert len(chunk_names) > CHUNK_COUNT
        assert not has_crash or len(chunk_names) < CRASH_CHUNK_COUNT + CHUNK_COUNT
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster, version)))
