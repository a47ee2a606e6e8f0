"""Reads manifests and records in pages, backwards from a trusted hash, from the local disk or from a peer."""

import asyncio
from collections.abc import Callable, Container
from typing import Annotated, TypeAlias

import msgspec

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.store.blobs.directory import BlobDirectory
from volary.store.blobs.packs import MAX_PACK_BYTES
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobMissingError, ReplicatedBlobs

MAX_VERSIONS_PER_PAGE = 2048
_MIN_PACKED_VERSION_COUNT = 8

Page: TypeAlias = list[tuple[bytes, bytes]]
"""The manifests and records of consecutive versions, newest first."""
_PeerPage = Annotated[Page, msgspec.Meta(max_length=MAX_VERSIONS_PER_PAGE)]


def _collect_page(read_blob: Callable[[str], bytes | None], manifest_hash: str | None, max_count: int) -> Page:
    """Follow parent hashes until a blob is missing or the page is full."""
    page: Page = []
    size = 0
    while manifest_hash and len(page) < min(max_count, MAX_VERSIONS_PER_PAGE) and size < MAX_PACK_BYTES:
        if (data := read_blob(manifest_hash)) is None:
            break
        manifest = decode_object(data, Manifest)
        if (record := read_blob(manifest.record_hash)) is None:
            break
        page.append((data, record))
        manifest_hash, size = manifest.parent, size + len(data) + len(record)
    return page


def _read_page(directory: BlobDirectory, manifest_hash: str, max_count: int) -> Page:
    """Consecutive versions share a pack, so whole packs are read, up to twice the size of a page."""
    packed: dict[str, memoryview] = {}
    packed_size = 0

    def read_blob(name: str) -> bytes | None:
        nonlocal packed_size
        if name not in packed and max_count >= _MIN_PACKED_VERSION_COUNT and packed_size < 2 * MAX_PACK_BYTES:
            packed.update(pack := directory.packs.read_containing_pack(name))
            packed_size += sum(map(len, pack.values()))
        return bytes(packed[name]) if name in packed else directory.read_blob(BlobKind.CHAIN, name)

    return _collect_page(read_blob, manifest_hash, max_count)


async def read_local_page(blobs: ReplicatedBlobs, manifest_hash: str, max_count: int) -> Page:
    return await asyncio.to_thread(_read_page, blobs.directory, manifest_hash, max_count)


async def load_page(
    blobs: ReplicatedBlobs, peers: Peers, manifest_hash: str, max_count: int, lost_records: Container[str]
) -> tuple[Page, bool]:
    """Return 1 to `max_count` versions that end at `manifest_hash`, and whether the caller must still store them.

    An empty record replaces one of `lost_records` that no reachable replica holds.
    """
    if page := await read_local_page(blobs, manifest_hash, max_count):
        return page, False
    if max_count >= _MIN_PACKED_VERSION_COUNT:
        path = f"/v1/peer/history/{manifest_hash}/{max_count}"
        if peer_page := await peers.fetch_from_any(
            path, lambda body: asyncio.to_thread(_verify_page, manifest_hash, max_count, body)
        ):
            return peer_page, True
    data = await blobs.read_blob(BlobKind.CHAIN, manifest_hash)
    record_hash = decode_object(data, Manifest).record_hash
    try:
        return [(data, await blobs.read_blob(BlobKind.CHAIN, record_hash))], False
    except BlobMissingError:
        if record_hash not in lost_records:
            raise
        return [(data, encode_object(VersionRecord()))], False


def _verify_page(manifest_hash: str, max_count: int, body: bytes) -> Page | None:
    page: Page = decode_object(body, _PeerPage)
    received = {compute_hash(data): data for version in page for data in version}
    return _collect_page(received.get, manifest_hash, max_count) or None
