"""Follows the ledger and answers head polls.

Invariant: the published head is committed and indexed, and within an epoch it only increases. A poll without
`after` returns a head at least as new as any that was committed before the poll began.
"""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from volary.concurrency import RETRYABLE_ERRORS, Notifier, PacedNotifier
from volary.identity.signatures import Signer
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import Head, HeadQuery, HeadStatement
from volary.protocol.outcome_tree import OutcomeTree
from volary.protocol.roster import Signed
from volary.store.chain.index import ChainIndex
from volary.store.chain.outcome_trees import OutcomeTrees
from volary.store.commit.commit_times import CommitTimes
from volary.store.commit.pacing import Pacing
from volary.store.ledger.transactions import Ledger

MAX_VIEW_AGE_SECONDS = 2.0
"""A replica that has not reached a quorum for this long sends its clients elsewhere."""
MAX_PUBLICATION_LAG_SECONDS = 5.0
"""So does one that cannot index a new head, for example on a full disk: its polls would hide every later version."""
_RETRY_INTERVAL = 0.1
_POLLS_PER_WAKE = 8
_WAKE_INTERVAL = 0.003
"""Answering all polls at once would delay every submit after a commit (journal/control-path.md)."""


@dataclass(frozen=True)
class Publication:
    head: Head
    statement: HeadStatement
    signed_head: Signed
    """With this replica's signature only."""
    manifest: bytes
    outcomes: OutcomeTree


class Publisher:
    def __init__(
        self,
        signer: Signer,
        ledger: Ledger,
        chain: ChainIndex,
        pacing: Pacing,
        start_certification: Callable[[HeadStatement], object] = lambda _: None,
    ) -> None:
        self._start_certification = start_certification
        self._quorum_poll_count = 0
        """Of the waiting polls that will need the next head's certificate."""
        self._signer = signer
        self._ledger = ledger
        self._chain = chain
        self._pacing = pacing
        self._changed = PacedNotifier(_POLLS_PER_WAKE, _WAKE_INTERVAL)
        self._changed_at_once = Notifier()
        self.outcome_trees = OutcomeTrees(chain)
        self._lock = asyncio.Lock()
        self._announced_state: object = None
        self.commit_times = CommitTimes(chain)
        self._lag_start_time = math.inf
        self._publication_time = -math.inf
        """Monotonic time at which the publication was last known to be the head."""
        self.publication: Publication | None = None
        self.is_caught_up = False

    @property
    def is_ready(self) -> bool:
        return self.is_caught_up and time.monotonic() - self._ledger.refresh_time < MAX_VIEW_AGE_SECONDS

    @property
    def is_lagging(self) -> bool:
        return time.monotonic() - self._lag_start_time > MAX_PUBLICATION_LAG_SECONDS

    def check_ready(self) -> None:
        if not self.is_ready:
            cause = "has no contact with a quorum" if self.is_caught_up else "is catching up"
            raise UnavailableError(f"{self._signer.identity.member_id} {cause}")

    async def publish_head(self) -> None:
        """Index and sign the head of the ledger's view."""
        async with self._lock:
            await self._update_publication()
        self._pacing.observe_view()
        self.wake_polls()

    async def _update_publication(self) -> None:
        head, view_time = self._ledger.view.get_head(), self._ledger.view_time
        rollback_version = self._ledger.view.control.get_rollback_version(head.version)
        if (old := self.publication) is None or (old.head, old.statement.rollback_version) != (head, rollback_version):
            self._lag_start_time = min(self._lag_start_time, time.monotonic())
            await self._chain.catch_up()
            outcomes = self.outcome_trees.get_tree(head.version)
            statement = HeadStatement(head.epoch, head.version, head.hash, rollback_version, outcome_root=outcomes.root)
            [manifest] = self._chain.get_manifests(head.version, head.version)
            self._observe_merges(self.publication.head.version if self.publication else 0)
            self.publication = Publication(head, statement, self._signer.sign(statement), manifest, outcomes)
            self._lag_start_time = math.inf
            if self._quorum_poll_count:  # A woken poll first waits for its turn among the members' requests.
                self._start_certification(statement)
        self._publication_time = view_time

    def _observe_merges(self, previous_version: int) -> None:
        """Tell the pacing about the last merge after `previous_version`."""
        versions = self._chain.get_recent_versions(max(1, self._ledger.view.head.version - previous_version))
        seals = [(item.seal, record) for item, record in versions if item.seal and item.version > previous_version]
        max_age_seconds = time.monotonic() - self._publication_time
        self.commit_times.observe_commits([seal for seal, _ in seals], max_age_seconds)
        seal_times = [seal.time for seal, record in seals if record.merged]
        if not seal_times and seals and self.publication is None:
            # No recent version has merged, so the last merge is at least as old as the first of them.
            seal_times = [seals[0][0].time]
        if seal_times:
            self._pacing.observe_merge(seal_times[-1], max_age_seconds)

    def wake_polls(self) -> None:
        """Wake the polls if anything that they wait for has changed."""
        state = (self.publication, self.is_ready, self.is_lagging, self._pacing.is_starving, self._ledger.view.control)
        if state != self._announced_state:
            self._announced_state = state
            self._changed_at_once.notify_all()
            self._changed.notify_all()

    async def _publish_newest_head(self, barrier: bool) -> None:
        await self._ledger.refresh(barrier=barrier)
        if self.publication is None or self.publication.head != self._ledger.view.get_head():
            # In a task of its own, since a request may wait behind others while it holds the lock.
            await asyncio.create_task(self.publish_head())

    async def refresh_publication(self) -> None:
        """Return once the publication is current, or the replica is not ready or is lagging.

        It reads from a quorum but writes no barrier, so it also works while etcd refuses writes.
        """
        while self.is_ready and not self.is_lagging:
            try:
                await asyncio.wait_for(self._publish_newest_head(barrier=False), MAX_PUBLICATION_LAG_SECONDS)
                return
            except RETRYABLE_ERRORS:
                await asyncio.sleep(_RETRY_INTERVAL)

    async def wait_for_head(self, query: HeadQuery) -> Publication:
        """The polls of trainers are woken a few at a time. The others, such as a storage node's, come first."""
        changed = self._changed_at_once if query.is_starving is None else self._changed
        deadline = asyncio.get_running_loop().time() + query.timeout
        if query.after > self._get_publication().head.version or query.after < 0:
            await self._publish_newest_head(barrier=True)
        while True:
            publication = self._get_publication()
            is_news = publication.head.version > query.after or query.is_starving == (not self._pacing.is_starving)
            timeout = deadline - asyncio.get_running_loop().time()
            if is_news or timeout <= 0:
                return publication
            self._quorum_poll_count += query.needs_quorum
            try:
                await changed.wait(timeout)
            finally:
                self._quorum_poll_count -= query.needs_quorum

    def _get_publication(self) -> Publication:
        self.check_ready()
        view = self._ledger.view
        view.check_writable()
        if self.is_lagging:
            raise UnavailableError(f"{self._signer.identity.member_id} cannot index version {view.head.version}")
        assert self.publication is not None
        return self.publication
