"""Reads every stored blob at a bounded rate. A read deletes a corrupt blob, which repair then fetches again."""

import asyncio

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.store.blobs.replication import ReplicatedBlobs
from volary.store.chain.index import ChainIndex
from volary.store.retention.chain_repair import ChainRepair

SCRUB_BYTES_PER_SECOND = 20e6
_MIN_SECONDS_PER_BLOB = 0.005


async def scrub_retained_blobs(blobs: ReplicatedBlobs) -> None:
    for kind in BlobKind:
        for name in await blobs.list_local_names(kind):
            await _limit_rate(await blobs.read_locally(kind, name))


async def scrub_history(chain: ChainIndex, blobs: ReplicatedBlobs, repair: ChainRepair, head_version: int) -> None:
    """Covers the packs. A pass over a long chain takes hours, so it is separate from the other blobs' pass."""
    for version in range(head_version, -1, -1):
        for data in chain.get_manifests(version, version):
            record_hash = decode_object(data, Manifest).record_hash
            for name in (compute_hash(data), record_hash):
                if (blob := await blobs.read_locally(BlobKind.CHAIN, name)) is None:
                    repair.missing_versions.add(version)
                elif name == record_hash:
                    chain.verify_outcomes(version, blob)
                await _limit_rate(blob)
    repair.checked_rosters.clear()


async def _limit_rate(data: bytes | None) -> None:
    await asyncio.sleep(max(_MIN_SECONDS_PER_BLOB, len(data or b"") / SCRUB_BYTES_PER_SECOND))
