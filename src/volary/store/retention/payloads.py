"""Keeps on this replica the payloads from which an audit recomputes the recent versions.

It needs no copy of those that are safe on the storage nodes.
"""

import itertools
import sys
from collections.abc import Callable

from volary.codec.sparse import get_max_payload_size
from volary.protocol.admission import UNREAD_PAYLOAD_REASONS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import COPY_COUNT
from volary.store.chain.index import ChainIndex
from volary.store.peers.replication import BlobDestroyedError, BlobOnNodesError, ReplicatedBlobs
from volary.store.peers.scarce_updates import ScarceUpdates

_MIN_FETCH_COUNT = 16


class RetainedPayloads:
    def __init__(
        self,
        retained_version_count: int,
        chain: ChainIndex,
        blobs: ReplicatedBlobs,
        get_evicted_version: Callable[[], int],
    ) -> None:
        self._get_evicted_version = get_evicted_version
        self._retained_version_count = retained_version_count
        self._chain = chain
        self._blobs = blobs
        self._scarce_updates = ScarceUpdates(blobs)
        self._ids_by_manifest: dict[bytes, list[str]] = {}
        self._missing_versions: dict[str, int] = {}
        self.absent_ids: set[str] = set()
        """No replica holds them, so the loss of a replica's disk loses none."""

    async def find_missing_payloads(self, head_version: int) -> dict[str, int]:
        """Return the version of each payload that this replica lacks and another may hold, by update ID."""
        last_expired_version = max(head_version - self._retained_version_count, self._get_evicted_version())
        manifests = self._chain.get_manifests(last_expired_version + 1, head_version)
        ids_by_manifest = self._ids_by_manifest = {data: await self._list_update_ids(data) for data in manifests}
        await self._blobs.storage.inventories.wait_for_first_polls()
        local_ids = await self._blobs.list_local_names(BlobKind.UPDATE)
        versions: dict[str, int] = {}
        for version, update_ids in enumerate(ids_by_manifest.values(), head_version + 1 - len(manifests)):
            if remote_ids := list(itertools.filterfalse(local_ids.__contains__, update_ids)):
                scarce_ids = self._blobs.storage.holdings.find_scarce_slices(remote_ids, COPY_COUNT)
                versions.update(dict.fromkeys(scarce_ids, version))
        sliced_ids = set(filter(self._blobs.storage.is_retained, versions))
        for update_id in sliced_ids - await self._scarce_updates.select_held_by_peers(sliced_ids):
            del versions[update_id]
        self._missing_versions = versions
        return {update_id: version for update_id, version in versions.items() if update_id not in self.absent_ids}

    async def _list_update_ids(self, manifest: bytes) -> list[str]:
        if manifest in self._ids_by_manifest:
            return self._ids_by_manifest[manifest]
        data = await self._blobs.read_blob(BlobKind.CHAIN, decode_object(manifest, Manifest).record_hash)
        record = decode_object(data, VersionRecord)
        rejected_ids = [update.update_id for update in record.rejected if update.reason not in UNREAD_PAYLOAD_REASONS]
        # The holdings intern their IDs too, so a lookup compares no characters.
        return list(map(sys.intern, [update.update_id for update in record.merged] + rejected_ids))

    async def repair_payloads(self) -> None:
        """Fetch those that the last call of `find_missing_payloads` found, the newest first, until the disk is full."""
        versions, errors = self._missing_versions, dict[str, UnavailableError]()
        update_ids = sorted(versions, key=versions.__getitem__, reverse=True)
        directory, max_size = self._blobs.directory, get_max_payload_size(self._blobs.storage.layout)
        while update_ids and not directory.is_full() and versions[update_ids[0]] > self._get_evicted_version():
            count = max(_MIN_FETCH_COUNT, directory.get_free_bytes() // (2 * max_size))
            errors |= await self._blobs.fetch_missing(BlobKind.UPDATE, update_ids[:count])
            del update_ids[:count]
        self.absent_ids = {
            name for name, error in errors.items() if isinstance(error, BlobDestroyedError | BlobOnNodesError)
        }
