"""What became of an update, and the check that nothing a client was told has been lost."""

import logging

from volary.identity.certificates import read_fingerprint
from volary.identity.signatures import Verifier
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement, Head, Outcome, UpdateState, Witness
from volary.protocol.roster import Role, Signed
from volary.store.chain.index import ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import Control, InboxEntry

logger = logging.getLogger(__name__)


class Outcomes:
    def __init__(self, ledger: Ledger, chain: ChainIndex) -> None:
        self._ledger = ledger
        self._chain = chain
        self.missing_since: dict[str, float] = {}
        """Pending updates whose payload no reachable replica holds, with the monotonic time of the finding."""

    def get_cached_outcome(self, update_id: str) -> Outcome:
        """Answer from what this replica has seen. `unknown` and `pending` may be out of date."""
        return self._describe(update_id, self._ledger.view.pending.get(update_id))

    async def find_outcome(self, update_id: str) -> Outcome:
        """Answer as of a moment during the call."""
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        await self._ledger.refresh()
        return await self._find_in_view(update_id)

    async def is_saved(self, update_id: str) -> bool:
        """Answer as of the ledger's current view."""
        return (await self._find_in_view(update_id)).state is not UpdateState.UNKNOWN

    async def _find_in_view(self, update_id: str) -> Outcome:
        # The inbox is read first: an entry that leaves it during the catch-up must not be missed in both.
        entry = self._ledger.view.pending.get(update_id)
        await self._chain.catch_up()
        return self._describe(update_id, entry)

    def _describe(self, update_id: str, entry: InboxEntry | None) -> Outcome:
        if outcome := self._chain.get_outcome(update_id):
            return outcome
        if entry is None:
            return Outcome(update_id, UpdateState.UNKNOWN)
        is_missing = update_id in self.missing_since
        return Outcome(update_id, UpdateState.PENDING, entry.update.trainer, is_payload_missing=is_missing)


class WitnessChecker:
    """Halts the store when a client proves that a head or acknowledgement is gone, and lets an admin resume it."""

    def __init__(self, ledger: Ledger, chain: ChainIndex, outcomes: Outcomes, verifier: Verifier) -> None:
        self._ledger = ledger
        self._chain = chain
        self._outcomes = outcomes
        self._verifier = verifier
        self._roster_hash = ""
        self._replica_fingerprints: set[str] = set()

    async def check_witness(self, witness: Witness) -> None:
        try:
            if (signed := witness.head) is not None:
                head, _ = self._verifier.verify(signed, Head, Role.REPLICA)
                if self._is_current_signer(signed):
                    await self._check_head(head)
            if (signed := witness.acknowledgement) is not None:
                acknowledgement, _ = self._verifier.verify(signed, Acknowledgement, Role.REPLICA)
                if self._is_current_signer(signed):
                    await self._check_acknowledgement(acknowledgement)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        self._ledger.view.check_writable()

    def _is_current_signer(self, signed: Signed) -> bool:
        """The key of a revoked replica must not be able to halt the store."""
        if (view := self._ledger.view).roster_hash != self._roster_hash:
            replicas = view.roster.select_members(Role.REPLICA).values()
            self._replica_fingerprints = {fingerprint for member in replicas for fingerprint in member.fingerprints}
            self._roster_hash = view.roster_hash
        return read_fingerprint(signed.certificate) in self._replica_fingerprints

    async def _check_head(self, head: Head) -> None:
        if self._is_accepted_loss(head.epoch) or self._chain.get_hash(head.version) == head.hash:
            return
        await self._ledger.refresh()
        await self._chain.catch_up()
        if self._chain.get_hash(head.version) != head.hash:
            await self._chain.verify_entries(head.version)
            await self._halt(head.epoch, head.version, f"version {head.version} with hash {head.hash}")

    async def _check_acknowledgement(self, acknowledgement: Acknowledgement) -> None:
        update_id, epoch, base_version = acknowledgement.update_id, acknowledgement.epoch, acknowledgement.base_version
        outcome = self._outcomes.get_cached_outcome(update_id)
        if self._is_accepted_loss(epoch) or outcome.state is not UpdateState.UNKNOWN:
            return
        if (await self._outcomes.find_outcome(update_id)).state is UpdateState.UNKNOWN:
            await self._chain.verify_entries(base_version + 1, update_id)
            await self._halt(epoch, base_version, f"update {update_id}")

    def _is_accepted_loss(self, epoch: int) -> bool:
        """A loss in an earlier epoch is one that an admin has already accepted."""
        return epoch < self._ledger.view.control.epoch

    async def _halt(self, epoch: int, version: int, lost_object: str) -> None:
        """The caller has verified the index: damage at one replica must not halt the store."""
        while not self._is_accepted_loss(epoch):
            control = self._ledger.view.control
            halted = Control(epoch, True, max(control.min_version, version + 1), control.rollback_pairs)
            if halted == control or await self._ledger.replace_control(halted):
                logger.critical("halted: a client holds proof of lost data", extra={"lost": lost_object})
                return

    async def recover_store(self) -> None:
        """Start a new epoch whose first published version is above every witnessed one. No effect unless halted."""
        await self._ledger.refresh()
        while (control := self._ledger.view.control).is_halted:
            await self._ledger.replace_control(
                Control(control.epoch + 1, False, control.min_version, control.rollback_pairs)
            )
