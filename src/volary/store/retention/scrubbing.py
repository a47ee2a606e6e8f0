"""Reads every stored blob at a bounded rate. A read deletes a corrupt blob, which repair then fetches again."""

import asyncio
import time
from collections.abc import Sequence

from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.store.chain.index import ChainIndex
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.retention.chain_repair import ChainRepair

SCRUB_BYTES_PER_SECOND = 20e6
MIN_PAUSE_SECONDS = 10.0
MAX_PAUSE_SECONDS = 600.0
_POLL_SECONDS = 0.5
_MIN_SECONDS_PER_BLOB = 0.005
"""Limits the CPU time of a routine pass over small blobs."""
_BATCH_SIZE = 64
"""Blobs per call of a worker thread. On a busy replica, each call waits for the event loop."""


class Scrubber:
    """Each method makes one pass and then pauses for twice its duration, within the limits."""

    def __init__(self, chain: ChainIndex, blobs: ReplicatedBlobs, repair: ChainRepair) -> None:
        self._chain = chain
        self._blobs = blobs
        self._repair = repair
        self._covered_corruption_count = 0

    @property
    def is_clean(self) -> bool:
        """Damage seldom affects one blob only, so a finding makes this False until a whole pass finds none."""
        return self._blobs.directory.count_corrupt_blobs() == self._covered_corruption_count

    async def scrub_retained_blobs(self) -> None:
        """While readiness waits for a pass, it uses half of the time instead of the routine rate."""
        start_time, corruption_count = time.monotonic(), self._blobs.directory.count_corrupt_blobs()
        is_routine = self.is_clean
        for kind in BlobKind:
            names = list(await self._blobs.list_local_names(kind))
            while names:
                batch, seconds = await asyncio.to_thread(self._read_batch, kind, names[:_BATCH_SIZE])
                del names[: len(batch)]
                if is_routine and not self.is_clean:
                    return  # The blobs that were read before the finding may have been damaged with it.
                await (_limit_rate(batch) if is_routine else asyncio.sleep(seconds))
        self._covered_corruption_count = corruption_count
        end_time = time.monotonic() + _get_pause_seconds(start_time)
        while self.is_clean and time.monotonic() < end_time:
            await asyncio.sleep(_POLL_SECONDS)

    def _read_batch(self, kind: BlobKind, names: Sequence[str]) -> tuple[list[bytes | None], float]:
        """Also return the duration, which omits the wait for the event loop."""
        start_time = time.monotonic()
        return self._blobs.directory.read_blobs(kind, names), time.monotonic() - start_time

    async def scrub_history(self, head_version: int) -> None:
        """Covers the packs and the index of the hot versions. A pass is slow, so it is separate from the other."""
        start_time = time.monotonic()
        version = min(head_version + 1, self._chain.count_versions())
        while manifests := self._chain.get_enclosing_manifests(version - 1, version - 1):
            if manifests[0][0] >= version:  # A restore has skipped the numbers down to the checkpoint.
                break
            version, data = manifests[0]
            record_hash = decode_object(data, Manifest).record_hash
            for name in (compute_hash(data), record_hash):
                if (blob := await self._blobs.read_locally(BlobKind.CHAIN, name)) is None:
                    self._repair.report_missing_blob(version, name)
                elif name == record_hash:
                    self._chain.verify_outcomes(version, blob)
                await _limit_rate([blob])
        self._repair.checked_rosters.clear()
        await asyncio.sleep(_get_pause_seconds(start_time))


def _get_pause_seconds(start_time: float) -> float:
    return min(max(MIN_PAUSE_SECONDS, 2 * (time.monotonic() - start_time)), MAX_PAUSE_SECONDS)


async def _limit_rate(blobs: Sequence[bytes | None]) -> None:
    size = sum(len(blob or b"") for blob in blobs)
    await asyncio.sleep(max(len(blobs) * _MIN_SECONDS_PER_BLOB, size / SCRUB_BYTES_PER_SECOND))
