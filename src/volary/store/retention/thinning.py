"""Frees space on a full volume before etcd starts, since retention needs the ledger and etcd needs space.

Invariant: a snapshot is deleted only if an earlier one and the deltas in between were read, and give the same version.
That is safe whatever the ledger retains. Every call blocks.
"""

import itertools
import logging
from pathlib import Path

from volary.files import list_files, read_file_if_readable
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Snapshot
from volary.protocol.encoding import decode_object
from volary.store.blobs.directory import BlobDirectory
from volary.store.config import RetentionConfig
from volary.store.retention.plan import RetentionPlan
from volary.store.retention.snapshots import has_description_hash

logger = logging.getLogger(__name__)


def delete_redundant_snapshots(snapshot_directory: Path, blobs: BlobDirectory, config: RetentionConfig) -> None:
    """Delete the oldest ones until the volume is no longer full.

    The one that starts the retained range stays: the deltas before it can be deleted only while it exists.
    """
    head_version = max((manifest.version for manifest in blobs.read_recent_manifests().values()), default=0)
    oldest_version = RetentionPlan(config, head_version, ()).oldest_version
    snapshots = {}
    for path in list_files(snapshot_directory, "*"):
        if (data := read_file_if_readable(path)) is None:
            logger.warning("a file is unreadable", extra={"path": path})
            return  # Its snapshot may share chunks with any other.
        if has_description_hash(path, data):
            snapshots[path] = decode_object(data, Snapshot)
    ordered = sorted(snapshots.items(), key=lambda item: item[1].version)
    start_version = max((item.version for _, item in ordered if item.version <= oldest_version), default=0)
    for (base_path, base), (path, snapshot) in itertools.pairwise(ordered):
        if not blobs.is_full():
            return
        if snapshot.version == start_version or not _has_deltas(
            blobs, _get_manifest_hash(base_path), _get_manifest_hash(path), snapshot.version - base.version
        ):
            continue
        # A deleted base can itself be rebuilt.
        if base_path not in snapshots or all(blobs.read_blob(BlobKind.CHUNK, name) for name in base.chunk_hashes):
            del snapshots[path]
            path.unlink()
            used_names = (other.chunk_hashes for other in snapshots.values())
            blobs.delete_blobs(BlobKind.CHUNK, set(snapshot.chunk_hashes).difference(*used_names))
            logger.warning("deleted a redundant snapshot on a full disk", extra={"version": snapshot.version})


def _get_manifest_hash(path: Path) -> str:
    return path.name.split(".")[1]


def _has_deltas(blobs: BlobDirectory, base_hash: str, manifest_hash: str, version_count: int) -> bool:
    for _ in range(version_count):
        if (data := blobs.read_blob(BlobKind.CHAIN, manifest_hash)) is None:
            return False
        manifest = decode_object(data, Manifest)
        if manifest.rollback or blobs.read_blob(BlobKind.DELTA, manifest.delta_hash or "") is None:
            return False
        manifest_hash = manifest.parent or ""
    return manifest_hash == base_hash
