"""Deals with the replicas that a restore has omitted, and that still run in an earlier epoch.

Invariant: such a replica delays the start of the later epoch only while it has a quorum. It leaves its own epoch on
proof that the later one has started: the authority's signature alone may be that of a cancelled restore.
"""

import asyncio
import contextlib
import logging
from dataclasses import dataclass, field

import msgspec

from volary.identity.roster import validate_roster_change
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import Head
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Roster, Signed, decode_roster
from volary.store.commit.publisher import Publisher
from volary.store.ledger.membership import Membership
from volary.store.peers.calls import Peers
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.quorum.certifier import Certifier

logger = logging.getLogger(__name__)


class EpochProof(msgspec.Struct, frozen=True):
    roster: Signed
    """The epoch's first."""
    head: Signed
    """Of that epoch, certified by the replicas of `roster`."""


@dataclass(kw_only=True)
class OmittedReplicas:
    membership: Membership
    peers: Peers
    blobs: ReplicatedBlobs
    publisher: Publisher
    certifier: Certifier
    verifier: Verifier
    _proof: EpochProof | None = field(default=None, init=False)
    _later_roster_data: bytes | None = field(default=None, init=False)

    def receive_proof(self, proof: EpochProof) -> None:
        """Raise IntegrityError or RefusalError unless `proof` is valid. The next `check_epochs` leaves the epoch."""
        roster = validate_roster_change(None, None, proof.roster, self.verifier)
        head = self.verifier.verify_quorum(proof.head, Head, Quorum.from_roster(roster))
        if not self.membership.roster.epoch_number < roster.epoch_number == head.epoch:
            raise IntegrityError(f"the head of epoch {head.epoch} proves no start of a later epoch")
        self._later_roster_data = encode_object(proof.roster)

    async def check_epochs(self) -> None:
        """Raise EpochEndedError after `receive_proof`. Otherwise handle each caller of an earlier epoch."""
        if (data := self._later_roster_data) is not None:
            logger.critical("a restore that omitted this replica has started a later epoch")
            self._later_roster_data = None
            with contextlib.suppress(IntegrityError):
                self.membership.leave_epoch(data)
        callers = self.membership.earlier_callers
        if self.publisher.is_ready:
            self.membership.earlier_callers = {}
            await asyncio.gather(*(self._send_proof(member_id, epoch) for member_id, (_, epoch) in callers.items()))
        else:
            await asyncio.gather(*(self._check_quorum(member_id, *caller) for member_id, caller in callers.items()))

    async def _check_quorum(self, member_id: str, url: str, epoch: int) -> None:
        if await self.peers.has_quorum_at(url, epoch):
            self.membership.announced_urls[member_id] = url
        else:
            self.membership.announced_urls.pop(member_id, None)

    async def _send_proof(self, member_id: str, epoch: int) -> None:
        """The proof names every member, so a replica that was revoked before the restore receives none."""
        with contextlib.suppress(UnavailableError):
            proof = self._proof = self._proof or await self._create_proof()
            roster = decode_object(proof.roster.body, Roster)
            while roster.epoch_number > epoch and roster.parent is not None:
                roster = decode_roster(await self.blobs.read_blob(BlobKind.CHAIN, roster.parent))
            if member := roster.select_members(Role.REPLICA).get(member_id):
                await self.peers.send_epoch_proof(member, epoch, encode_object(proof))

    async def _create_proof(self) -> EpochProof:
        data, publication = self.membership.data, self.publisher.publication
        while not (roster := decode_roster(data)).is_epoch_start and roster.parent is not None:
            data = await self.blobs.read_blob(BlobKind.CHAIN, roster.parent)
        assert publication is not None
        head = await self.certifier.certify(publication.statement, quorum=Quorum.from_roster(roster))
        return EpochProof(decode_object(data, Signed), head)
