"""Decides when this replica seals or steps. The ranking only saves work: racing replicas produce the same version."""

import asyncio
import time
from collections.abc import Callable, Coroutine, Sequence

from volary.concurrency import cancel_tasks, retrieve_exception
from volary.protocol.chain import rank_candidates
from volary.protocol.messages import ReplicaHealth
from volary.store.commit.committer import Committer
from volary.store.commit.rule_adoption import select_rule_version
from volary.store.ledger.transactions import Ledger
from volary.store.peers.latency import select_slow_replicas

SEAL_STAGGER_SECONDS = 0.02
STEP_STAGGER_SECONDS = 3.0
"""Per rank among the ready replicas that are not slow. A failed one leaves the ranking after one missed heartbeat.
If the roster requires certificates, all of them compute each step at once (journal/first-signers.md)."""
COMMIT_STAGGER_SECONDS = 0.02
"""Per rank, from the end of the replica's own step."""
TAKEOVER_STAGGER_SECONDS = 0.5
"""Replaces it, from rank 0 on, once another replica has asked for a signature on that step."""
SPARE_SIGNER_DELAY_SECONDS = 3.0
"""For a replica outside the ranking."""
FOREIGN_RULE_TIMEOUT = 20.0
"""During an upgrade, how long a step of a later rule version is left to the replicas that run it."""

_RACE_POLL_SECONDS = 0.1
_TIMER_RESOLUTION = 0.001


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
        self._writes: set[asyncio.Task[object]] = set()
        self._opportunities: dict[str, tuple[tuple[int, int], float]] = {}
        """By action: the version and the sealed rule version for which it last became possible, and when."""

    async def advance_chain(self) -> None:
        view = self._ledger.view
        if not (view.is_sealed or view.can_seal()) or select_rule_version(view, self._list_health()) is None:
            return
        if view.can_seal() and await self._wait_for_turn("seal", SEAL_STAGGER_SECONDS):
            await self._run_until(self._committer.seal_buffer(), lambda: not view.can_seal())
        rule_version = select_rule_version(view, self._list_health())  # Another replica may have sealed meanwhile.
        if rule_version is None or not view.is_sealed or view.control.is_halted:
            return
        seal, is_due = view.seal, self._is_due("step", STEP_STAGGER_SECONDS)
        if view.has_unsigned_rollback:
            # The delay lets the admin's retry at this release replace the seal with a signed one.
            if self._is_due("step", STEP_STAGGER_SECONDS, 1):
                await self._committer.withdraw_rollback()
        elif seal.rule_version != rule_version:
            if is_due and (seal.rule_version < rule_version or self._get_age("step") >= FOREIGN_RULE_TIMEOUT):
                await self._ledger.replace_rule_version(seal, rule_version)
        elif not view.roster.requires_certificates:
            if is_due:
                await self._committer.commit_sealed_buffer(seal)
        elif is_due or self._is_ranked() or self._get_age("step") >= SPARE_SIGNER_DELAY_SECONDS:
            await self._committer.compute_sealed_buffer(seal)
            if view.is_sealed and view.seal == seal and await self._wait_for_commit_turn(seal.version):
                await self._run_until(
                    self._committer.commit_sealed_buffer(seal), lambda: view.head.version >= seal.version
                )

    async def close(self) -> None:
        await cancel_tasks(self._writes)

    async def _run_until(self, write: Coroutine[object, object, object], is_obsolete: Callable[[], bool]) -> None:
        """A write that has lost a race takes several round trips to fail, for which the next action need not wait."""
        self._writes.add(task := asyncio.create_task(write))
        task.add_done_callback(self._writes.discard)
        task.add_done_callback(retrieve_exception)
        while not is_obsolete():
            change = asyncio.create_task(self._ledger.changed.wait(_RACE_POLL_SECONDS))
            try:
                await asyncio.wait([task, change], return_when=asyncio.FIRST_COMPLETED)
            finally:
                change.cancel()
            if task.done():
                task.result()
                return

    async def _wait_for_commit_turn(self, version: int) -> bool:
        """The first replica to finish the step commits it."""

        def is_requested() -> bool:
            return self._committer.requested_version == version

        if not is_requested() and not await self._wait_for_turn("commit", COMMIT_STAGGER_SECONDS):
            return False
        return not is_requested() or self._is_due("commit", TAKEOVER_STAGGER_SECONDS, 1)

    async def _wait_for_turn(self, action: str, stagger_seconds: float) -> bool:
        """Return whether `action` is due. A change of the ledger ends the wait."""
        if (delay := self._get_rank() * stagger_seconds - self._get_age(action)) > 0:
            await self._ledger.changed.wait(delay + _TIMER_RESOLUTION)
        return self._is_due(action, stagger_seconds)

    def _is_due(self, action: str, stagger_seconds: float, rank_offset: int = 0) -> bool:
        return self._get_age(action) >= (self._get_rank() + rank_offset) * stagger_seconds

    def _get_age(self, action: str) -> float:
        """Return the seconds since the first call for the next version."""
        view = self._ledger.view
        key = view.head.version + 1, view.seal.rule_version
        if action not in self._opportunities or self._opportunities[action][0] != key:
            self._opportunities[action] = key, time.monotonic()
        return time.monotonic() - self._opportunities[action][1]

    def _is_ranked(self) -> bool:
        return self._get_rank() < len(self._list_ranking())

    def _get_rank(self) -> int:
        ranking = self._list_ranking()
        return ranking.index(own_id) if (own_id := self._list_health()[0].member_id) in ranking else len(ranking)

    def _list_ranking(self) -> list[str]:
        replicas = self._list_health()
        late_ids = {health.member_id for health in replicas[1:] if health.is_fetching_payloads}
        return [name for name in rank_replicas(replicas, self._ledger.view.head.version + 1) if name not in late_ids]
