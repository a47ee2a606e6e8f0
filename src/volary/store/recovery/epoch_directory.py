"""Writes the data with which every replica of a new epoch starts, in the layout of a backup. Every call blocks."""

from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from volary.files import write_file_atomically
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import Buffer, compute_hash, encode_object
from volary.store.blobs.packs import MAX_PACK_BYTES, encode_pack
from volary.store.recovery.history import History
from volary.store.recovery.sources import PACK_DIRECTORY, SNAPSHOT_DIRECTORY, get_blob_directory


def write_history(directory: Path, history: History, chain_blobs: Sequence[bytes]) -> None:
    """Write the chain, the deltas of the complete versions, and only those snapshots that nothing else replaces."""
    sources = history.sources
    first_hot_version, parent = 0, None
    for segment in history.segments:
        if segment.parent == parent:  # A replica uses only segments that continue from version 0.
            sources.segments.copy_segment(segment, directory, verifies_records=True)
            first_hot_version, parent = segment.last + 1, segment.hash
    for manifest in map(history.read_manifest, history.complete_versions):
        if manifest.seal and (delta := history.read_delta(manifest)) is not None:
            write_blob(directory, BlobKind.DELTA, delta)

    def iterate_chain() -> Iterator[bytes]:
        yield encode_object(history.genesis)
        for _, manifest, record in history.iterate_versions(first_hot_version):
            yield from (manifest, record)

    for blobs in _split_by_size(iterate_chain()):
        name, data = encode_pack(blobs)
        write_file_atomically(directory / PACK_DIRECTORY / name, data)
    for data in chain_blobs:
        write_blob(directory, BlobKind.CHAIN, data)
    for snapshot in history.root_snapshots:
        chunks = (sources.require_blob(BlobKind.CHUNK, name) for name in snapshot.chunk_hashes)
        write_snapshot(directory, history.hashes[snapshot.version], snapshot, chunks)


def _split_by_size(blobs: Iterable[bytes]) -> Iterator[list[bytes]]:
    batch: list[bytes] = []
    size = 0
    for data in blobs:
        if size >= MAX_PACK_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(data)
        size += len(data)
    yield batch


def write_blob(directory: Path, kind: BlobKind, data: Buffer) -> None:
    if not (path := get_blob_directory(directory, kind) / compute_hash(data)).exists():
        write_file_atomically(path, data)


def write_snapshot(directory: Path, manifest_hash: str, snapshot: Snapshot, chunks: Iterable[Buffer]) -> None:
    for chunk in chunks:
        write_blob(directory, BlobKind.CHUNK, chunk)
    data = encode_object(snapshot)
    write_file_atomically(
        directory / SNAPSHOT_DIRECTORY / f"{snapshot.version}.{manifest_hash}.{compute_hash(data)}", data
    )
