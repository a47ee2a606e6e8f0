"""Refuses the members that a lost roster has revoked, as soon as any client presents that roster.

Invariant: a certificate is added to `LostRevocations` only if a roster of an earlier epoch drops it, and a current
admin has signed that roster. The set only grows. An admin's `store restore merge` moves it into the roster.
"""

import asyncio
import logging
from dataclasses import dataclass

from volary.identity.certificates import read_fingerprint
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Role, Roster, Signed, check_roster_fields, decode_roster
from volary.store.blobs.directory import Blob
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.recovery.epochs import RosterTree

logger = logging.getLogger(__name__)


@dataclass
class LostRosterReceiver:
    ledger: Ledger
    blobs: ReplicatedBlobs
    membership: Membership
    verifier: Verifier

    def __post_init__(self) -> None:
        self._checked_hashes: set[str] = set()
        self._lock = asyncio.Lock()

    async def receive_roster(self, signed: Signed) -> None:
        """Do nothing unless `signed` is lost, and revokes a certificate that the current roster lists."""
        name = compute_hash(data := encode_object(signed))
        async with self._lock:
            if name in self._checked_hashes:
                return
            roster = self._verify_roster(signed)
            while fingerprints := await self._find_revoked_fingerprints(name, roster):
                await self.blobs.store_on_majority(Blob(BlobKind.CHAIN, name, memoryview(data)))
                if await self.ledger.add_lost_revocations(name, fingerprints):
                    logger.error("a client holds revocations that a restore has lost", extra={"roster": roster.number})
            self.apply_revocations()
            self._checked_hashes.add(name)

    def apply_revocations(self) -> None:
        self.membership.deny_certificates(self.ledger.view.lost_revocations.fingerprints)

    def _verify_roster(self, signed: Signed) -> Roster:
        try:
            roster, admin = self.verifier.verify(signed, Roster, Role.ADMIN)
            check_roster_fields(signed)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        if not self.membership.has_certificate(admin.member_id, Role.ADMIN, read_fingerprint(signed.certificate)):
            raise RefusalError(
                Reason.SIGNATURE_INVALID, f"the roster does not list this certificate of {admin.member_id}"
            )
        if not all(member.fingerprints for member in roster.members.values()):
            raise RefusalError(Reason.ROSTER_INVALID, "each member needs a certificate fingerprint")
        return roster

    async def _find_revoked_fingerprints(self, name: str, lost: Roster) -> set[str]:
        """The epoch's replicas are exempt: the admin has selected each with its certificate."""
        view = await self.ledger.refresh()
        rosters = {view.roster_hash: (roster := view.roster)}
        if lost.epoch_number >= roster.epoch_number:
            return set()
        while roster.epoch_number > lost.epoch_number and roster.parent is not None:
            parent_name, roster = (
                roster.parent,
                decode_roster(await self.blobs.read_blob(BlobKind.CHAIN, roster.parent)),
            )
            rosters[parent_name] = roster
        if roster.epoch != lost.epoch or roster.number >= lost.number:
            return set()
        tree = await asyncio.to_thread(RosterTree, rosters | {name: lost})
        members = [member for member in view.roster.members.values() if member.role is not Role.REPLICA]
        revoked = {item for member in members for item in member.fingerprints if tree.is_revoked(item)}
        return revoked - view.lost_revocations.fingerprints
