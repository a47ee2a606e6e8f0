"""Remembers how far deletion has gone, since a larger retention setting cannot bring versions back.

Below the boundary, a majority of the replicas no longer keeps the versions. One that this replica lacks there has
expired. One that it lacks from the boundary on is lost, and is repaired and reported.
"""

import asyncio
import contextlib
from pathlib import Path

from volary.files import read_file_if_readable, write_file_atomically
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.store.peers.calls import Peers
from volary.store.retention.local_versions import LocalVersions
from volary.store.retention.plan import RetentionPlan


def _encode_boundary(version: int) -> bytes:
    return encode_object((version, compute_hash(encode_object(version))))


def _read_boundary(path: Path) -> int | None:
    data = read_file_if_readable(path) or b""
    with contextlib.suppress(IntegrityError):
        if data == _encode_boundary(version := decode_object(data, tuple[int, str])[0]):
            return version
    return None


class ExpiryBoundary:
    def __init__(self, path: Path, peers: Peers) -> None:
        self._path = path
        self._peers = peers
        self._boundary = self._saved_boundary = _read_boundary(path)
        self.min_version = self._boundary or 0
        """The recent range of the retention plan starts no earlier."""

    async def update_boundary(self, plan: RetentionPlan, local: LocalVersions) -> None:
        oldest_version = plan.configured_oldest_version
        if self._boundary is None or self._boundary > plan.head_version:
            # The file is missing or damaged, or a recovery has moved the head back.
            newest_version = max((other for other in local.snapshot_versions if other <= plan.head_version), default=0)
            self._boundary = local.extend_range(newest_version, oldest_version)
        boundary = self._boundary = min(self._count_votes(self._boundary, oldest_version), plan.head_version)
        self.min_version = local.extend_range(boundary, oldest_version)
        if boundary != self._saved_boundary:
            # A full disk must not keep retention from deleting.
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_file_atomically, self._path, _encode_boundary(boundary))
                self._saved_boundary = boundary

    def _count_votes(self, boundary: int, oldest_version: int) -> int:
        """The boundary moves back only if every peer is ready, and so holds what it reports."""
        peers = list(map(self._peers.get_health, self._peers.list_peers()))
        votes = [max(boundary, oldest_version), *(peer.inventory.oldest_version for peer in peers if peer.inventory)]
        majority_size = (len(peers) + 1) // 2 + 1
        if len(votes) < majority_size:
            return boundary
        version = sorted(votes)[-majority_size]
        return version if all(peer.state == "ready" and peer.inventory for peer in peers) else max(version, boundary)
