"""What became of an update, and the check that nothing a client was told has been lost."""

import asyncio
import contextlib
import logging

from msgspec.structs import replace

from volary.identity.signatures import MissingQuorumError, Verifier
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import (
    Acknowledgement,
    Head,
    Loss,
    Outcome,
    TracedHead,
    UpdateState,
    VersionHashes,
    Witness,
)
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Signed
from volary.protocol.version_ranges import format_ranges, merge_ranges
from volary.store.chain.index import ChainIndex
from volary.store.chain.version_hashes import DivergenceBounds, compute_divergence_bounds, sample_replica_hashes
from volary.store.ledger.branch_points import find_divergent_version
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import InboxEntry, LedgerView
from volary.store.peers.replication import ReplicatedBlobs

_CATCH_UP_TIMEOUT = 2.0
"""A peer presents its log for only a few seconds. An incomplete index must not prevent the halt."""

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

    def __init__(
        self, ledger: Ledger, chain: ChainIndex, blobs: ReplicatedBlobs, outcomes: Outcomes, verifier: Verifier
    ) -> None:
        self._ledger = ledger
        self._blobs = blobs
        self._chain = chain
        self._outcomes = outcomes
        self._verifier = verifier

    async def check_witness(self, witness: Witness) -> None:
        """Only a quorum certificate under the current roster is evidence of a loss."""
        try:
            if (signed := witness.head) is not None:
                head, _ = self._verifier.verify(signed, TracedHead, Role.REPLICA)
                if not self._is_known_head(head) and self._has_quorum(signed, Head):
                    await self._check_head(head, max(head.roster_number, witness.roster_number))
            if (signed := witness.acknowledgement) is not None:
                acknowledgement, _ = self._verifier.verify(signed, Acknowledgement, Role.REPLICA)
                if not self._is_known_update(acknowledgement) and self._has_quorum(signed, Acknowledgement):
                    await self._check_acknowledgement(acknowledgement, witness.roster_number)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        self._ledger.view.check_writable()

    def _has_quorum(self, signed: Signed, body_type: type[Head | Acknowledgement]) -> bool:
        with contextlib.suppress(MissingQuorumError):
            self._verifier.verify_quorum(signed, body_type, Quorum.from_roster(self._ledger.view.roster))
            return True
        return False

    def _is_known_head(self, head: Head) -> bool:
        view = self._ledger.view
        if head.epoch < view.control.epoch and view.is_version_lost(head.version):
            return True
        return head.epoch <= view.control.epoch and self._chain.get_hash(head.version) == head.hash

    def _is_known_update(self, acknowledgement: Acknowledgement) -> bool:
        """An admin has already accepted the loss of the updates of an earlier epoch."""
        if acknowledgement.epoch < self._ledger.view.control.epoch:
            return True
        return self._outcomes.get_cached_outcome(acknowledgement.update_id).state is not UpdateState.UNKNOWN

    async def _check_head(self, head: TracedHead, roster_number: int, first_lost_version: int | None = None) -> None:
        await self._ledger.refresh()
        await self._chain.catch_up()
        if self._is_known_head(head):
            return
        await self._chain.verify_entries(head.version)
        lost_version, common_version = first_lost_version, -1
        if self._chain.get_hash(head.version) == head.hash:
            lost_version = None
        elif not first_lost_version:
            bounds = compute_divergence_bounds(self._chain, head.version, head.version_hashes)
            branch_version = find_divergent_version(self._ledger.view.branch_points, head) or head.version
            lost_version = self._find_first_lost_version(head.epoch, min(head.version, branch_version), bounds)
            common_version = bounds.last_common_version
        if await self._record_loss(head.epoch, head.version, lost_version, roster_number, common_version):
            logger.critical(
                "a client holds proof of a lost version", extra={"version": head.version, "hash": head.hash}
            )

    def _find_first_lost_version(self, epoch: int, max_version: int, bounds: DivergenceBounds) -> int:
        """Return the lowest version within `bounds` at which the ledger indicates a divergence."""
        version = min(max_version, self._ledger.view.head.version + 1, bounds.first_divergent_version)
        if (reconnection_version := self._get_loss(epoch).reconnection_version) is not None:
            version = min(version, reconnection_version + 1)
        return max(version, bounds.last_common_version + 1)

    async def _check_acknowledgement(self, acknowledgement: Acknowledgement, roster_number: int) -> None:
        update_id, epoch, base_version = acknowledgement.update_id, acknowledgement.epoch, acknowledgement.base_version
        if (await self._outcomes.find_outcome(update_id)).state is not UpdateState.UNKNOWN:
            return
        await self._chain.verify_entries(base_version + 1, update_id)
        lost_version = base_version if base_version > self._ledger.view.head.version else None
        if await self._record_loss(epoch, base_version, lost_version, roster_number):
            logger.critical("a client holds proof of a lost update", extra={"update_id": update_id})

    def get_indexed_version(self) -> int:
        """Return the newest version that this replica has seen, without the ledger. A damaged index gives 0."""
        try:
            return max(0, self._chain.count_versions() - 1)
        except UnavailableError:
            return 0

    def sample_version_hashes(self, head_version: int) -> VersionHashes:
        """Raise UnavailableError if this finds the index damaged. `get_indexed_version` then returns 0."""
        return sample_replica_hashes(self._chain, head_version)

    async def report_lost_write(self, head_version: int, version_hashes: VersionHashes) -> None:
        """Halt, since a replica with `head_version` has a lost write, unless a recovery has passed that version."""
        view = await self._ledger.refresh()
        if view.control.min_version > head_version:
            return
        epoch = view.control.epoch
        with contextlib.suppress(UnavailableError, TimeoutError):
            await asyncio.wait_for(self._chain.catch_up(), _CATCH_UP_TIMEOUT)
        bounds = compute_divergence_bounds(self._chain, head_version, version_hashes)
        first_version = self._find_first_lost_version(epoch, head_version + 1, bounds)
        lost_version = first_version if first_version <= head_version else None
        if await self._record_loss(epoch, head_version, lost_version, 0, bounds.last_common_version):
            logger.critical("a replica holds proof of a lost write", extra={"version": head_version})

    async def _record_loss(
        self, epoch: int, seen_version: int, lost_version: int | None, roster_number: int, common_version: int = -1
    ) -> bool:
        """Reserve the numbers up to `seen_version`, and halt unless an admin has already ended `epoch`.

        The numbers from `lost_version` to `seen_version` are lost. Both histories have `common_version`.
        Return whether the ledger changed. The caller has verified the index: damage at one replica must not halt.
        """
        while True:
            view, loss = self._ledger.view, self._get_loss(epoch)
            control = replace(view.control, min_version=max(view.control.min_version, seen_version + 1))
            if epoch >= control.epoch:
                control = replace(control, epoch=epoch, is_halted=True)
            loss = replace(loss, roster_number=max(loss.roster_number, roster_number))
            if lost_version is not None:
                if loss.last_version < common_version:
                    loss = replace(
                        loss,
                        first_version=common_version + 1,
                        last_version=common_version,
                        earlier_ranges=loss.version_ranges,
                    )
                loss = _extend_loss(loss, lost_version, seen_version)
            if control == view.control and loss in view.losses:
                return False
            if await self._ledger.replace_control(control, loss):
                return True

    def _get_loss(self, epoch: int) -> Loss:
        """Return the loss that ended `epoch`, or a new one without versions.

        A witness may not tell where the histories diverged. Versions that were committed between the loss and the
        halt reuse numbers too, so a new loss starts after the head with which this replica regained its quorum.
        """
        view = self._ledger.view
        last_version = self._ledger.reconnection_version
        if epoch < view.control.epoch:  # Release 0.6.0 recorded only `min_version`.
            last_version = view.control.min_version - 1
        new_loss = Loss(epoch, last_version + 1, last_version, reconnection_version=last_version)
        return next((loss for loss in view.losses if loss.epoch >= epoch), new_loss)

    async def recover_store(self, request_id: str = "") -> Loss:
        """Start a new epoch whose first published version is above every witnessed one, and return what is lost."""
        view = await self._ledger.refresh()
        while True:
            for loss in view.losses:
                if request_id and loss.recovery_request_id == request_id:
                    return loss
            if not (control := view.control).is_halted:
                raise RefusalError(Reason.BAD_REQUEST, _describe_running_store(view))
            loss = replace(self._get_loss(control.epoch), recovery_request_id=request_id)
            if view.head.version + 1 < control.min_version:  # A replica of release 0.6.0 may have halted the store.
                loss = _extend_loss(loss, view.head.version + 1, control.min_version - 1)
            loss = replace(loss, recovery_roster_hash=view.roster_hash, recovery_version=loss.last_version + 1)
            if await self._ledger.replace_control(replace(control, epoch=control.epoch + 1, is_halted=False), loss):
                return loss
            view = self._ledger.view


def _extend_loss(loss: Loss, first_version: int, last_version: int) -> Loss:
    if last_version + 1 < loss.first_version:
        return replace(loss, earlier_ranges=merge_ranges([*loss.earlier_ranges, (first_version, last_version)]))
    is_empty = loss.last_version < loss.first_version
    return replace(
        loss,
        first_version=min(loss.first_version, first_version),
        last_version=last_version if is_empty else max(loss.last_version, last_version),
    )


def _describe_running_store(view: LedgerView) -> str:
    history = f"; earlier recoveries lost {format_ranges(view.get_lost_versions())}" if view.losses else ""
    if (roster_number := max((loss.roster_number for loss in view.losses), default=-1)) > view.roster.number:
        history += (
            f"; a trainer has seen roster {roster_number}, but the store has roster {view.roster.number}, "
            "so later revocations and other roster changes are lost"
        )
    return f"the store is not halted: no client has presented proof of lost data in epoch {view.control.epoch}{history}"
