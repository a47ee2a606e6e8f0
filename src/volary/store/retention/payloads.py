"""Keeps on this replica the payloads from which an audit recomputes the recent versions.

It needs no copy of those that are safe on the storage nodes.
"""

import itertools
import sys

from volary.protocol.admission import UNREAD_PAYLOAD_REASONS
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.placement import COPY_COUNT
from volary.store.chain.index import ChainIndex
from volary.store.peers.replication import BlobDestroyedError, BlobOnNodesError, ReplicatedBlobs
from volary.store.peers.scarce_updates import ScarceUpdates


class RetainedPayloads:
    def __init__(self, retained_version_count: int, chain: ChainIndex, blobs: ReplicatedBlobs) -> None:
        self._retained_version_count = retained_version_count
        self._chain = chain
        self._blobs = blobs
        self._scarce_updates = ScarceUpdates(blobs)
        self._ids_by_manifest: dict[bytes, list[str]] = {}
        self._missing_ids: set[str] = set()
        self.absent_ids: set[str] = set()
        """No replica holds them, so the loss of a replica's disk loses none."""

    async def find_missing_payloads(self, head_version: int) -> dict[str, int]:
        """Return the version of each payload that this replica lacks and another may hold, by update ID."""
        manifests = self._chain.get_manifests(head_version + 1 - self._retained_version_count, head_version)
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
        self._missing_ids = set(versions)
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
        """Fetch those that the last call of `find_missing_payloads` found."""
        errors = await self._blobs.fetch_missing(BlobKind.UPDATE, self._missing_ids)
        self.absent_ids = {
            name for name, error in errors.items() if isinstance(error, BlobDestroyedError | BlobOnNodesError)
        }
