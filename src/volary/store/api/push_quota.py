"""Limits the disk space of pushed blobs that no version names. A step's blobs arrive before their commit.

Invariant: each peer's charges stay within MAX_CHARGED_BYTES. Beyond that, it can push only rosters and blobs that this
replica holds, as it does those of every step that it signs. So an exhausted quota delays a commit, but cannot stop it.
"""

import contextlib
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from volary.identity.roster_descent import TrustedRoster
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.roster import Role, Roster, Signed
from volary.store.blobs.directory import Blob
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.peers.limits import BLOB_LIMITS
from volary.store.peers.replication import ReplicatedBlobs

MAX_CHARGED_BYTES = {BlobKind.CHAIN: 64 * 2**20, BlobKind.DELTA: BLOB_LIMITS.max_size, BlobKind.CHUNK: 0}
"""Retention deletes a delta that no version names, but no chain blob."""
CHARGE_SECONDS = 24 * 3600.0
"""An honest peer is charged for each step that it abandons, so a charge must expire."""

_MIN_CHARGE_BYTES = 2**14
_REFUND_INTERVAL = 32
"""In versions. As many are read again, since a push can arrive after its commit."""
_MAX_REFUND_COUNT = 1024


@dataclass(kw_only=True)
class PushQuota:
    ledger: Ledger
    chain: ChainIndex
    blobs: ReplicatedBlobs
    verifier: Verifier
    is_disk_full: Callable[[], bool]
    _charges: defaultdict[tuple[str, BlobKind], dict[str, tuple[int, float]]] = field(
        default_factory=lambda: defaultdict(dict), init=False
    )
    """By peer, kind and name: the size and the monotonic time."""
    _refunded_version: int = field(default=0, init=False)

    async def charge_blobs(self, peer: str, blobs: Sequence[Blob]) -> None:
        """Raise RefusalError unless `peer` may store `blobs`. Updates are signed, and have their own collector."""
        if self.ledger.view.head.version >= self._refunded_version + _REFUND_INTERVAL:
            self._refund_charges()
        for blob in blobs:
            limit = 0 if blob.kind is BlobKind.CHAIN and self.is_disk_full() else MAX_CHARGED_BYTES.get(blob.kind)
            if limit is None or self._add_charge(peer, blob, limit):
                continue
            if await self.blobs.select_missing(blob.kind, [blob.name]) and not self._is_roster(blob):
                self._refund_charges()
                if not self._add_charge(peer, blob, limit):
                    message = f"{peer} may push only {limit} bytes of {blob.kind} blobs that no version names"
                    raise RefusalError(Reason.DISK_FULL, message)

    def _add_charge(self, peer: str, blob: Blob, limit: int) -> bool:
        charges, size = self._charges[peer, blob.kind], max(len(blob.data), _MIN_CHARGE_BYTES)
        if is_allowed := size + sum(size for size, _ in charges.values()) <= limit:
            charges[blob.name] = size, time.monotonic()
        return is_allowed

    def _refund_charges(self) -> None:
        last, names = self.ledger.view.head.version, set[str | None]()
        first = max(self._refunded_version - _REFUND_INTERVAL, last - _MAX_REFUND_COUNT, 1)
        with contextlib.suppress(UnavailableError):
            for data in self.chain.get_manifests(max(first, self.chain.first_hot_version), last):
                manifest = decode_object(data, Manifest)
                names |= {compute_hash(data), manifest.record_hash, manifest.delta_hash}
                names.add(manifest.seal.roster_hash if manifest.seal else None)
                self._refunded_version = manifest.version
        min_time = time.monotonic() - CHARGE_SECONDS
        for key, charges in self._charges.items():
            self._charges[key] = {
                name: item for name, item in charges.items() if name not in names and item[1] > min_time
            }

    def _is_roster(self, blob: Blob) -> bool:
        """A revocation must be possible on a full disk. The blob has no bytes besides those that an admin signed."""
        with contextlib.suppress(IntegrityError):
            signed, view = decode_object(blob.data, Signed), self.ledger.view
            self.verifier.verify(signed, Roster, Role.ADMIN)
            is_listed = view.is_initialized and TrustedRoster.from_roster(view.roster).has_signer(signed)
            return is_listed and not signed.cosignatures and encode_object(signed) == blob.data
        return False
