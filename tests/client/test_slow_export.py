"""A download of the head ends although every snapshot expires before all of its chunks have arrived."""

import asyncio

import numpy as np
import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE, download_model
from volary.client.download import download_version
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import CHUNK_VALUE_COUNT
from volary.protocol.errors import Reason, RefusalError
from volary.store.config import RetentionConfig

pytestmark = pytest.mark.integration

CHUNK_COUNT = 5
INTERVAL = 2
RETAINED_COUNT = 2 * INTERVAL


@pytest.mark.parametrize("versions_per_chunk", [INTERVAL, 2 * RETAINED_COUNT])
async def test_download_of_the_head_outlasts_retention_or_fails(tmp_path, monkeypatch, versions_per_chunk):
    async def get_blob_slowly(kind, name):
        async with link:
            if kind is not BlobKind.CHUNK:
                return await get_blob(kind, name)
            snapshots = replica.snapshots.by_version.items()
            if not any(version >= get_oldest_version() and name in item.chunk_hashes for version, item in snapshots):
                raise RefusalError(Reason.NOT_FOUND, "the chunk has expired")
            data = await get_blob(kind, name)
            version = (await cluster.commit_versions(versions_per_chunk)).head.version
            await wait_until(lambda: replica.snapshots.get_newest_version(version) > version - INTERVAL)
            return data

    def get_oldest_version():
        return replica.archive.get_plan().oldest_version

    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 0.1)
    tensors = {"weight": np.random.default_rng(0).standard_normal(CHUNK_COUNT * CHUNK_VALUE_COUNT, np.float32)}
    retention = RetentionConfig(delta_versions=RETAINED_COUNT, snapshot_interval=INTERVAL)
    options = {"tensors": tensors, "retention": retention, "bank_submits_per_second": 1000}
    async with Cluster(tmp_path, parameters=SINGLE_UPDATE, **options) as cluster:
        client, link, replica = await cluster.connect(cluster.admin_id), asyncio.Lock(), cluster.replicas[0]
        get_blob, client.get_blob = client.get_blob, get_blob_slowly
        if versions_per_chunk > RETAINED_COUNT:
            with pytest.raises(RefusalError, match="pin a version"):
                await download_version(client)
        else:
            manifest, _, values = await download_version(client)
            assert manifest.version > RETAINED_COUNT
            assert np.array_equal(values, await download_model(cluster, manifest.version))
