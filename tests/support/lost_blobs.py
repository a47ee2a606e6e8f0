"""Deletes the blobs of a `ModelCluster`, and checks what a restore keeps."""

import numpy as np

from tests.support.cluster import OBSERVER_ID, wait_until
from tests.support.restore import lose_disks, stop_replicas
from tests.support.retention import create_retention
from volary.client.download import download_version
from volary.protocol.blobs import BlobKind

RETENTION = create_retention(100, 100)


def list_blob_paths(cluster, version):
    replica = cluster.replicas[0]
    [manifest] = [item for item, _ in replica.chain.get_recent_versions(64) if item.version == version]
    root = replica.blobs.directory.root
    return {
        "manifest": root / BlobKind.CHAIN / replica.chain.get_hash(version),
        "record": root / BlobKind.CHAIN / manifest.record_hash,
        "delta": root / BlobKind.DELTA / manifest.delta_hash,
    }


async def lose_files(cluster, paths):
    """Stop all replicas. Only replica 0 keeps its disk, without `paths`."""
    await (lose_disks(cluster, *range(1, len(cluster.configs))) if cluster.configs[1:] else stop_replicas(cluster))
    for path in paths:
        path.unlink()


async def list_unrecoverable_versions(client):
    return (await client.get_status()).unrecoverable_versions


async def wait_until_unrecoverable(client, head_version):
    async def is_head_unrecoverable():
        return any(last == head_version for _, last in await list_unrecoverable_versions(client))

    await wait_until(is_head_unrecoverable)


async def assert_head_has_parameters(cluster, version):
    client = await cluster.connect(OBSERVER_ID)
    manifest, _, model = await download_version(client)
    assert np.array_equal(model, cluster.models[version])
    assert (await cluster.commit_versions()).head.version == manifest.version + 1
    return manifest.version
