"""The procedure that replaces the roster."""

import contextlib
import functools
import logging
from collections.abc import Callable, Mapping, Sequence

from volary.aggregation.registry import RULE_NAMES
from volary.identity.roster import check_member_count, check_new_urls, validate_roster_change
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Member, Role, Roster, Signed, check_roster_fields
from volary.store.blobs.directory import Blob
from volary.store.commit.node_removal import check_node_removal
from volary.store.ledger.transactions import Ledger
from volary.store.peers.replication import ReplicatedBlobs
from volary.store.supervisor import EtcdSupervisor

_SIGNING_RULE = 8
"""A replica with an earlier rule version would commit a version without a certificate, which no other then signs."""

logger = logging.getLogger(__name__)


class RosterChanges:
    def __init__(
        self,
        ledger: Ledger,
        blobs: ReplicatedBlobs,
        verifier: Verifier,
        embedded_replica_id: str | None,
        list_health: Callable[[], Sequence[ReplicaHealth]],
        supervisor: EtcdSupervisor | None = None,
    ) -> None:
        """`embedded_replica_id` is this replica's member ID if the store runs on SQLite."""
        self._ledger = ledger
        self._blobs = blobs
        self._verifier = verifier
        self._list_health = list_health
        self._supervisor = supervisor
        self._embedded_replica_id = embedded_replica_id

    async def change_roster(self, signed: Signed, allows_update_loss: bool = False) -> None:
        """Return when the roster is replaced, and a replica that it revokes can be stopped.

        With `allows_update_loss`, it may revoke storage nodes that hold the last copy of a pending update.
        """
        data = encode_object(signed)
        roster_hash = compute_hash(data)
        view = await self._ledger.refresh()
        supervisor = self._supervisor
        while view.roster_hash != roster_hash:
            view.check_writable()
            parent_hash = view.roster_hash
            roster = validate_roster_change(view.roster, parent_hash, signed, self._verifier)
            self._check_support(roster, signed)
            self._check_remaining_replicas(roster)
            node_ids = view.roster.select_members(Role.STORAGE).keys() - roster.select_members(Role.STORAGE).keys()
            if node_ids and not allows_update_loss:
                await check_node_removal(self._blobs, node_ids, list(view.pending), self._list_health())
            replicas = roster.select_members(Role.REPLICA)
            supervisor = None if replicas == view.roster.select_members(Role.REPLICA) else self._supervisor
            blob = Blob(BlobKind.CHAIN, roster_hash, memoryview(data))
            claim_removal = functools.partial(self._ledger.claim_voter_removal, parent_hash)
            with contextlib.ExitStack() as stack:
                if supervisor is not None and await self._is_undoing_growth(supervisor, replicas):
                    await self._blobs.store_locally(blob)
                    await supervisor.prepare_roster_change(replicas, claim_removal)
                    stack.enter_context(supervisor.allow_sole_writes())
                else:
                    await self._blobs.store_on_majority(blob)
                    if supervisor is not None:
                        await supervisor.prepare_roster_change(replicas, claim_removal)
                is_replaced = await self._ledger.replace_roster(parent_hash, roster_hash)
            if is_replaced:
                logger.info("roster changed", extra={"number": roster.number, "hash": roster_hash})
                break
            view = self._ledger.view
        if supervisor is not None:
            await supervisor.remove_unlisted_members()

    async def _is_undoing_growth(self, supervisor: EtcdSupervisor, replicas: Mapping[str, Member]) -> bool:
        """Return whether the change leaves one of two replicas, and the other has no vote in etcd.

        The remaining replica then has the whole log and, as part of every majority, each blob. It needs no second copy.
        """
        current_replicas = self._ledger.view.roster.select_members(Role.REPLICA)
        return (len(current_replicas), len(replicas)) == (2, 1) and await supervisor.is_only_voter()

    def _check_remaining_replicas(self, roster: Roster) -> None:
        """Removing a ready replica discards its copies, so a majority of the others must hold theirs."""
        ready_ids = {health.member_id for health in self._list_health() if health.state == "ready"}
        remaining_ids = roster.select_members(Role.REPLICA).keys()
        if (removed_ids := ready_ids - remaining_ids) and 2 * len(ready_ids & remaining_ids) <= len(remaining_ids):
            raise UnavailableError(
                f"{', '.join(removed_ids)} can be removed once a majority of the other replicas is ready;"
                f" not ready: {', '.join(sorted(remaining_ids - ready_ids))}"
            )

    def _check_support(self, roster: Roster, signed: Signed) -> None:
        try:
            check_roster_fields(signed)
            check_member_count(roster, self._ledger.view.roster)
            check_new_urls(roster, self._ledger.view.roster)
        except (InputError, IntegrityError) as error:
            raise RefusalError(Reason.ROSTER_INVALID, str(error)) from error
        if roster.is_epoch_start:
            raise RefusalError(Reason.ROSTER_INVALID, "only `volary store restore` can start an epoch")
        if roster.requires_certificates and not self._ledger.view.roster.requires_certificates:
            replicas = self._list_health()
            if names := ", ".join(item.member_id for item in replicas if (item.rule_version or 0) < _SIGNING_RULE):
                message = f"requires_certificates needs release 0.8.0 at every replica; upgrade or start {names}"
                raise RefusalError(Reason.ROSTER_INVALID, message)
        if roster.parameters.rule not in RULE_NAMES:
            raise RefusalError(Reason.ROSTER_INVALID, f"rule {roster.parameters.rule!r} is not in {RULE_NAMES}")
        if self._embedded_replica_id and list(roster.select_members(Role.REPLICA)) != [self._embedded_replica_id]:
            raise RefusalError(Reason.ROSTER_INVALID, "an embedded store has exactly one replica")
