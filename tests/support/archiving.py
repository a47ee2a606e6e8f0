"""Segments of 4 versions, so that a short chain has an archive."""

from tests.support.cluster import wait_until
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object

SEGMENT_VERSION_COUNT = 4


def shorten_segments(monkeypatch):
    monkeypatch.setattr("volary.store.segments.catalog.SEGMENT_VERSION_COUNT", SEGMENT_VERSION_COUNT)
    for module in ("segments.encoding", "segments.store", "recovery.segment_sources"):
        monkeypatch.setattr(f"volary.store.{module}.BLOCK_VERSION_COUNT", 2)
    monkeypatch.setattr("volary.store.segments.repair.LISTING_INTERVAL_SECONDS", 0.2)
    monkeypatch.setattr("volary.store.segments.repair.DAMAGE_PAUSE_SECONDS", 0.1)
    monkeypatch.setattr("volary.store.chain.index.MANIFEST_CACHE_SECONDS", 2.0)
    monkeypatch.setattr("volary.store.chain.index._CHECKPOINT_POLL_SECONDS", 0.5)
    monkeypatch.setattr("volary.store.segments.directory.READ_TIMEOUT_SECONDS", 30.0)  # A busy core delays any thread.
    # With shorter intervals, the idle tasks of three replicas starve the commits on a busy core.
    monkeypatch.setattr("volary.store.server.tasks.ARCHIVE_INTERVAL", 0.25)
    monkeypatch.setattr("volary.store.server.tasks.RETENTION_INTERVAL", 1.0)


async def read_history(client, last_version, first_version=0):
    """Return by version the manifest, the record and the certified outcomes, through the public API."""
    history = {}
    for data in await client.get_manifests(first_version, last_version):
        manifest = decode_object(data, Manifest)
        assert await client.get_blob(BlobKind.CHAIN, compute_hash(data)) == data
        updates = await client.get_version_updates(manifest.version)
        outcomes = [await client.get_outcome(name) for name in updates.merged_ids + updates.rejected_ids]
        assert all(outcome.version == manifest.version for outcome in outcomes)
        history[manifest.version] = data, await client.get_blob(BlobKind.CHAIN, manifest.record_hash), outcomes
    return history


def is_hot(replica, manifest):
    names = compute_hash(manifest), decode_object(manifest, Manifest).record_hash
    return len(replica.blobs.directory.select_missing(BlobKind.CHAIN, names)) < len(names)


async def wait_until_archived(cluster, manifest):
    """Wait until every replica is ready, and has the version of `manifest` only in a segment."""
    version = decode_object(manifest, Manifest).version

    def is_archived(replica):
        is_covered = replica.segments.catalog.last_version >= version
        return is_covered and not is_hot(replica, manifest) and replica.get_health().state == "ready"

    await wait_until(lambda: all(map(is_archived, cluster.replicas.values())))
