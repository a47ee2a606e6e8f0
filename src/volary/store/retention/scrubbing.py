"""Reads every stored blob at a bounded rate, and replaces the corrupt and the missing ones."""

import asyncio
import contextlib

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.roster import decode_roster
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex

SCRUB_BYTES_PER_SECOND = 20e6
_MIN_SECONDS_PER_BLOB = 0.005


async def scrub_blobs(chain: ChainIndex, blobs: ReplicatedBlobs, head_version: int, roster_hash: str) -> None:
    """A corrupt blob is deleted when it is read. Chain blobs are fetched again here, the others by their repair."""
    await repair_rosters(blobs, roster_hash)
    for kind in (BlobKind.UPDATE, BlobKind.DELTA, BlobKind.CHUNK):
        for name in await blobs.list_local_names(kind):
            await _limit_rate(await blobs.read_locally(kind, name))
    for version in range(head_version, -1, -1):
        for data in chain.get_manifests(version, version):
            for name in (compute_hash(data), decode_object(data, Manifest).record_hash):
                with contextlib.suppress(UnavailableError):
                    await _limit_rate(await blobs.read_blob(BlobKind.CHAIN, name))


async def repair_rosters(blobs: ReplicatedBlobs, roster_hash: str | None) -> None:
    while roster_hash is not None:
        roster_hash = decode_roster(await blobs.read_blob(BlobKind.CHAIN, roster_hash)).parent


async def _limit_rate(data: bytes | None) -> None:
    await asyncio.sleep(max(_MIN_SECONDS_PER_BLOB, len(data or b"") / SCRUB_BYTES_PER_SECOND))
