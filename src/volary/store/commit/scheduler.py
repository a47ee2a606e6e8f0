"""Decides when this replica seals or steps. The ranking only saves work: racing replicas produce the same version."""

import time
from collections.abc import Callable, Sequence

from volary.protocol.chain import rank_candidates
from volary.protocol.messages import ReplicaHealth
from volary.store.commit.committer import Committer
from volary.store.commit.rule_adoption import select_rule_version
from volary.store.ledger.transactions import Ledger
from volary.store.peers.latency import select_slow_replicas

SEAL_STAGGER_SECONDS = 0.3
STEP_STAGGER_SECONDS = 3.0
"""Per rank among the ready replicas that are not slow. A failed one leaves the ranking after one missed heartbeat."""
SPARE_SIGNER_DELAY_SECONDS = 3.0
LONG_STEP_SECONDS = 1.5
"""After a longer step, a spare signer starts the next one at once. It would otherwise join too late to help."""
FOREIGN_RULE_TIMEOUT = 20.0
"""During an upgrade, how long a step of a later rule version is left to the replicas that run it."""


def rank_replicas(replicas: Sequence[ReplicaHealth], version: int) -> list[str]:
    """Return the IDs of the ready replicas that are not slow, in the order in which they attempt `version`."""
    ready_ids = {health.member_id for health in replicas if health.state == "ready"}
    return rank_candidates(ready_ids - select_slow_replicas(replicas), str(version))


class CommitScheduler:
    def __init__(
        self, ledger: Ledger, committer: Committer, list_health: Callable[[], Sequence[ReplicaHealth]]
    ) -> None:
        """`list_health` returns this replica first."""
        self._ledger = ledger
        self._committer = committer
        self._list_health = list_health
        self._opportunity: tuple[str, int, int] | None = None
        self._opportunity_time = 0.0

    async def advance_chain(self) -> None:
        view = self._ledger.view
        if not (view.is_sealed or view.can_seal()) or select_rule_version(view, self._list_health()) is None:
            return
        if view.can_seal() and self._is_due("seal", SEAL_STAGGER_SECONDS):
            await self._committer.seal_buffer()
        rule_version = select_rule_version(view, self._list_health())  # Another replica may have sealed meanwhile.
        if rule_version is None or not view.is_sealed or view.control.is_halted:
            return
        is_due = self._is_due("step", STEP_STAGGER_SECONDS)
        if not is_due and view.seal.rule_version == rule_version and self._is_needed_as_signer():
            await self._committer.compute_sealed_buffer(view.seal)
        if is_due:
            if view.seal.rule_version == rule_version:
                await self._committer.commit_sealed_buffer(view.seal)
            elif view.seal.rule_version < rule_version or self._is_overdue():
                await self._ledger.replace_rule_version(view.seal, rule_version)

    def _is_needed_as_signer(self) -> bool:
        """The first ranks of a quorum start together. The others join if the commit is late, or steps are long."""
        is_late = time.monotonic() - self._opportunity_time >= SPARE_SIGNER_DELAY_SECONDS
        is_in_quorum = self._get_rank() <= len(self._list_health()) // 2
        is_long = self._committer.last_step_seconds > LONG_STEP_SECONDS
        return bool(self._ledger.view.roster.requires_certificates) and (is_in_quorum or is_late or is_long)

    def _is_overdue(self) -> bool:
        return time.monotonic() - self._opportunity_time >= FOREIGN_RULE_TIMEOUT

    def _is_due(self, action: str, stagger_seconds: float) -> bool:
        view = self._ledger.view
        version = view.head.version + 1
        if self._opportunity != (opportunity := (action, version, view.seal.rule_version)):
            self._opportunity, self._opportunity_time = opportunity, time.monotonic()
        return time.monotonic() - self._opportunity_time >= self._get_rank() * stagger_seconds

    def _get_rank(self) -> int:
        replicas = self._list_health()
        late_ids = {health.member_id for health in replicas[1:] if health.is_fetching_payloads}
        ranking = [name for name in rank_replicas(replicas, self._ledger.view.head.version + 1) if name not in late_ids]
        return ranking.index(own_id) if (own_id := replicas[0].member_id) in ranking else len(ranking)
