"""Compares the keys of a running member with their last hash, and with those of the other replicas.

Invariant: a replica uses its etcd only after a majority of the roster's replicas had equal keys at one revision of one
cluster. Raft alone does not ensure that: it assumes that no member's files change, and that only one cluster exists.
"""

import asyncio
import contextlib
import logging
from collections.abc import Mapping

from volary.protocol.errors import IntegrityError, UnavailableError
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.database import LedgerDigest
from volary.store.supervisor.decisions import get_majority, is_outvoted, select_differing_states
from volary.store.supervisor.messages import LedgerState, Report
from volary.store.supervisor.peers import SupervisorPeers

logger = logging.getLogger(__name__)


class LedgerCheck:
    def __init__(self, gateway: EtcdGateway, peers: SupervisorPeers) -> None:
        self.is_confirmed = False
        self.is_sole_survivor = False
        """The only voter, while the second of two replicas has not yet joined. It may be read, but not written."""
        self.confirmed_digest: LedgerDigest | None = None
        """The last one that a majority had."""
        self.has_conflicting_peer = False
        """A peer has another ledger, which a majority of its own roster has confirmed."""
        self.wait_reason: str | None = None
        self._gateway = gateway
        self._peers = peers

    async def read_state(self, revision: int | None = None) -> LedgerState:
        """Return the state after a barrier, with the hash at `revision`, by default the current one."""
        header = await self._gateway.commit_barrier_with_header()
        ledger_hash = await cluster_api.read_ledger_hash(self._gateway, revision or header.revision, header.revision)
        etcd_ids = frozenset(member.etcd_id for member in await cluster_api.list_members(self._gateway))
        return LedgerState(header.revision, ledger_hash, header.member_id, etcd_ids, self.confirmed_digest is not None)

    async def compare_ledgers(self) -> None:
        """Update `is_confirmed`. Raise IntegrityError if this member's keys are wrong."""
        own_state = await self.read_state()
        await self._check_confirmed_digest(own_state.revision)
        if not own_state.hash:
            return
        digest = LedgerDigest(own_state.revision, own_state.hash)
        reports = await self._peers.collect_reports()
        states = await self._collect_states(reports, digest.revision)
        later_state = await self.read_state(digest.revision)
        if later_state.etcd_ids != own_state.etcd_ids:
            return  # A peer that was removed meanwhile would count as another cluster.
        differing = select_differing_states(digest, later_state, states)
        self.has_conflicting_peer = any(state.was_confirmed for state in differing.values())
        replica_ids = self._peers.get_peer_urls().keys()
        majority = get_majority(len(replica_ids))
        names = ", ".join(sorted(differing))
        if is_outvoted(differing.values(), majority):
            raise self._report_damage(f"its ledger or cluster at revision {digest.revision} differs from {names}")
        equal_ids = {key for key, state in states.items() if key not in differing and state.hash == digest.hash}
        equal_ids |= {self._peers.member_id} & replica_ids
        self.is_sole_survivor = not differing and len(replica_ids) == 2 and await self._lacks_other_voters(reports)
        if len(equal_ids) >= majority:
            self.is_confirmed, self.confirmed_digest, self.wait_reason = True, digest, None
        elif not self.is_confirmed or self.has_conflicting_peer:
            self._set_wait_reason(f"{len(equal_ids)} replicas have this etcd's ledger, {majority} must", names)

    async def _lacks_other_voters(self, reports: Mapping[str, Report]) -> bool:
        """The second of two replicas may never get past being a learner, and its revocation needs the ledger."""
        if any(report.is_serving for report in reports.values()):
            return False
        return sum(not member.is_learner for member in await cluster_api.list_members(self._gateway)) == 1

    async def _check_confirmed_digest(self, current_revision: int) -> None:
        if (digest := self.confirmed_digest) is None:
            return
        own_hash = await cluster_api.read_ledger_hash(self._gateway, digest.revision, current_revision)
        if own_hash not in (None, digest.hash):
            raise self._report_damage(f"its values at revision {digest.revision} differ from their recorded hash")

    async def _collect_states(self, reports: Mapping[str, Report], revision: int) -> dict[str, LedgerState]:
        states: dict[str, LedgerState] = {}

        async def fetch_state(peer_id: str) -> None:
            with contextlib.suppress(UnavailableError):
                states[peer_id] = await self._peers.fetch_ledger_state(peer_id, revision)

        await asyncio.gather(*(fetch_state(key) for key, item in reports.items() if item.is_serving))
        return states

    def _report_damage(self, message: str) -> IntegrityError:
        self.is_confirmed = self.is_sole_survivor = False
        return IntegrityError(message)

    def _set_wait_reason(self, reason: str, differing_names: str) -> None:
        if differing_names:
            reason += f"; another ledger or etcd cluster is at {differing_names}, and the absent replicas decide"
            if reason != self.wait_reason:
                logger.error("the replicas' ledgers differ", extra={"reason": reason})
        self.is_confirmed, self.wait_reason = False, reason
