"""The duties towards one etcd process, from its start to its exit."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections.abc import Awaitable, Callable, Collection, Mapping

from volary.concurrency import cancel_tasks
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.roster import Member
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.cluster_api import EtcdStatus
from volary.store.supervisor.database import LogAnchor
from volary.store.supervisor.decisions import ExitCause, PeerRestriction, get_majority, should_defragment
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.ledger_check import LedgerCheck
from volary.store.supervisor.log_check import LogCheck
from volary.store.supervisor.messages import (
    EtcdMember,
    PromoteLearner,
    Report,
)
from volary.store.supervisor.peer_port import follow_replicas
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.process import ChildProcess
from volary.store.supervisor.settings import SupervisorSettings
from volary.store.supervisor.voters import Voters

logger = logging.getLogger(__name__)

_STALL_CHECK_COUNT = 4
_SNAPSHOT_DELAY_FACTOR = 3
"""Times `stall_timeout`. A stalled member is stopped before that, even if every check waits for a silent replica."""
_SCRUB_INTERVAL_FACTORS = (3, 6)
"""Times `checkpoint_seconds`. The interval is random, so that two damaged members do not leave at once."""

Duty = Callable[[], Awaitable[ExitCause | None]]
"""Returns a cause if etcd must be stopped."""


class RunningMember:
    def __init__(
        self,
        gateway: EtcdGateway,
        directory: MemberDirectory,
        peers: SupervisorPeers,
        settings: SupervisorSettings,
        create_report: Callable[[], Report],
        log_check: LogCheck,
        restriction: PeerRestriction | None,
        conflicting_ids: Collection[str] = (),
    ) -> None:
        self.is_voter = False
        """A barrier has been committed through this process, which etcd refuses on a learner."""
        self.has_voted = False
        """Like `is_voter`, but it stays set after the exit."""
        self.ledger_check = LedgerCheck(gateway, peers)
        self.voters = Voters(gateway, peers, create_report)
        self.status: EtcdStatus | None = None
        """None while etcd does not answer."""
        self._gateway = gateway
        self._directory = directory
        self._peers = peers
        self._settings = settings
        self._log_check = log_check
        self._restriction = restriction
        self._conflicting_ids = set(conflicting_ids)
        """The peers with other committed entries. etcd would follow one with a higher term, and append nothing."""
        self._start_time = self._quorum_time = time.monotonic()
        self._next_comparison_time = 0.0
        self._history_check_time = -math.inf
        self._log_anchor: LogAnchor | None = None
        self._leader_id = 0
        self._written_index = 0
        """etcd has written its log up to this index."""
        self._unanswered_count = self._stalled_check_count = 0
        self._unlisted_since: dict[EtcdMember, float] = {}

    @property
    def is_serving(self) -> bool:
        return self.is_voter and self.status is not None and self.status.leader != 0

    @property
    def is_leader(self) -> bool:
        return self.is_voter and self.status is not None and self.status.leader == self.status.header.member_id

    async def supervise(self, process: ChildProcess, proxy: ChildProcess, stall_count: int) -> ExitCause:
        """Return when etcd has exited or must be stopped. `stall_count` preceding processes were stopped as stalled."""
        stall_check_seconds = self._settings.stall_timeout / _STALL_CHECK_COUNT
        scrub_seconds = self._settings.checkpoint_seconds * random.uniform(*_SCRUB_INTERVAL_FACTORS)
        duties = (
            process.wait_for_exit(),
            follow_replicas(proxy, self._select_peers, self._may_install_snapshot, self._settings.poll_seconds),
            _repeat_duty(self._probe_quorum, stall_check_seconds),
            _repeat_duty(lambda: self._check_progress(stall_count), stall_check_seconds),
            _repeat_duty(self._poll_status, self._settings.poll_seconds),
            _repeat_duty(self._become_voter, self._settings.poll_seconds),
            _repeat_duty(self._compare_ledgers, self._settings.poll_seconds / 4),
            _repeat_duty(self._expire_confirmation, self._settings.poll_seconds),
            _repeat_duty(self._write_checkpoint, self._settings.checkpoint_seconds),
            _repeat_duty(self._scrub_log, scrub_seconds),
            _repeat_duty(self._check_majority_history, self._settings.poll_seconds),
            _repeat_duty(self._readmit_peers, self._settings.maintenance_seconds),
            _repeat_duty(self._check_own_membership, self._settings.maintenance_seconds),
            _repeat_duty(self._remove_unlisted_members, self._settings.maintenance_seconds),
            _repeat_duty(self._reclaim_space, self._settings.maintenance_seconds),
        )
        tasks = [asyncio.create_task(duty) for duty in duties]
        try:
            return await next(asyncio.as_completed(tasks))
        finally:
            self.is_voter = False
            await cancel_tasks(tasks)

    def _get_restriction(self) -> PeerRestriction | None:
        if self._restriction is None or self.has_voted:
            return None
        return self._restriction if time.monotonic() - self._start_time < self._restriction.timeout else None

    def _select_peers(self) -> Mapping[str, Member]:
        excluded_ids = self._conflicting_ids | self._peers.downgrades.list_delayed_peers()
        replicas = {key: item for key, item in self._peers.get_replicas().items() if key not in excluded_ids}
        if (restriction := self._get_restriction()) is None:
            return replicas
        return {key: member for key, member in replicas.items() if key in restriction.member_ids}

    def _may_install_snapshot(self) -> bool:
        """A member that has just committed needs no Raft snapshot. One from another history would replace its keys."""
        if not self.has_voted or self._history_check_time > self._quorum_time:
            return True
        return time.monotonic() - self._quorum_time > _SNAPSHOT_DELAY_FACTOR * self._settings.stall_timeout

    async def _check_majority_history(self) -> None:
        """Permit a snapshot early if this member only lags behind a serving majority."""
        start_time = time.monotonic()
        if self._may_install_snapshot() or start_time - self._quorum_time < self._settings.stall_timeout / 2:
            return
        reports = {key: report for key, report in (await self._peers.collect_reports()).items() if report.is_serving}
        has_majority = len(reports) >= get_majority(len(self._peers.get_peer_urls()))
        if has_majority and not await self._log_check.list_conflicting_peers(reports):
            self._history_check_time = start_time

    async def _readmit_peers(self) -> None:
        for peer_id in self._conflicting_ids & self._peers.get_peer_urls().keys():
            if await self._log_check.is_conflict_resolved(peer_id):
                self._conflicting_ids.remove(peer_id)

    async def _poll_status(self) -> ExitCause | None:
        try:
            self.status = await cluster_api.get_status(self._gateway)
        except UnavailableError:
            self.status = None
            self._unanswered_count += self.is_voter
            return ExitCause.EXTERNAL if self._unanswered_count >= self._settings.max_unanswered_polls else None
        self._unanswered_count = 0
        if self._leader_id not in (0, self.status.leader):
            self._gateway.abort_requests()
        self._leader_id = self.status.leader
        return None

    async def _become_voter(self) -> None:
        if self.is_voter or (status := self.status) is None:
            return
        if status.is_learner:
            reports = await self._peers.collect_reports()
            await self._peers.request_operation(reports, PromoteLearner(status.header.member_id))
        await self._probe_quorum()
        await asyncio.to_thread(self._directory.write_checkpoint)
        await asyncio.to_thread(self._directory.confirm_replacement)
        self.is_voter = self.has_voted = True
        logger.info("etcd is a voting member", extra={"etcd_id": f"{status.header.member_id:x}"})

    async def _compare_ledgers(self) -> ExitCause | None:
        start_time = time.monotonic()
        if not self.is_serving or start_time < self._next_comparison_time:
            return None
        previous_digest, commit_index = self.ledger_check.confirmed_digest, self._directory.summary.commit_index
        try:
            await self.ledger_check.compare_ledgers()
        except IntegrityError as error:
            logger.error("this etcd member is damaged, and will rejoin", extra={"error": str(error)})
            return ExitCause.LEDGER_DIFFERS
        finally:
            settings = self._settings
            delay = settings.checkpoint_seconds if self.ledger_check.is_confirmed else settings.poll_seconds
            self._next_comparison_time = time.monotonic() + delay
        if self.ledger_check.is_confirmed:
            self._quorum_time = max(self._quorum_time, start_time)
            self._log_check.discard_own_entries()
        if (digest := self.ledger_check.confirmed_digest) is not None and digest is not previous_digest:
            anchor = LogAnchor(digest, commit_index)
            saved_anchor, self._log_anchor = self._log_anchor or anchor, anchor
            await asyncio.to_thread(self._directory.write_checkpoint, ledger_digest=digest, log_anchor=saved_anchor)
        return None

    async def _expire_confirmation(self) -> None:
        """While this member was isolated or paused, the others may have elected a leader without its entries."""
        if self.ledger_check.is_confirmed and time.monotonic() - self._quorum_time > self._settings.stall_timeout:
            self.ledger_check.is_confirmed, self._next_comparison_time = False, 0.0
            await asyncio.to_thread(self._log_check.read_own_entries, was_confirmed=True)

    async def _probe_quorum(self) -> None:
        applied_index = self.status.raft_applied_index if self.status else 0
        await self._gateway.commit_barrier()
        self._peers.downgrades.record_quorum()
        # etcd can apply a batch of entries while it writes them, but it finishes that write before the next batch.
        self._written_index = max(self._written_index, applied_index)
        await self._expire_confirmation()
        self._quorum_time = time.monotonic()
        self._stalled_check_count = 0

    async def _check_progress(self, restart_count: int) -> ExitCause | None:
        """etcd 3.5 has no read timeout on its peer streams, and keeps a silently dropped connection for 165 s.

        Checks are counted instead of seconds, so a pause of this process is no stall. Nor is a wait for a peer.
        """
        if self._get_restriction() is not None or self._peers.downgrades.list_delayed_peers():
            return None
        self._stalled_check_count += 1
        if self._stalled_check_count <= _STALL_CHECK_COUNT // 2:
            return None
        running_count = 1 + sum(report.is_running for report in (await self._peers.collect_reports()).values())
        if running_count < get_majority(len(self._peers.get_peer_urls())) or (self.status and self.status.is_learner):
            self._stalled_check_count = 0
        # A process that has not yet committed may be replaying its log or receiving a snapshot.
        max_count = _STALL_CHECK_COUNT * (1 if self.is_voter else 2 ** min(restart_count + 1, 5))
        return ExitCause.STALLED if self._stalled_check_count > max_count else None

    async def _write_checkpoint(self) -> None:
        if self._written_index:
            await asyncio.to_thread(self._directory.check_running_log, self._written_index)
        await asyncio.to_thread(self._directory.write_checkpoint)

    async def _scrub_log(self) -> ExitCause | None:
        """Rejoin if earlier WAL records are damaged. etcd runs without them, so it stays while the quorum needs it."""
        if (segment := await asyncio.to_thread(self._directory.find_damaged_segment)) is None:
            return None
        message = "a WAL segment is damaged; this member will rejoin once a majority serves without it"
        logger.error(message, extra={"path": str(segment)})
        serving_count = sum(report.is_serving for report in (await self._peers.collect_reports()).values())
        if serving_count < get_majority(len(self._peers.get_peer_urls())):
            return None
        # Before the exit, so that the damaged log is not presented as proof of a loss.
        await asyncio.to_thread(self._directory.distrust)
        return ExitCause.LOG_LOST

    async def _check_own_membership(self) -> ExitCause | None:
        """A member that was removed while it was down, or that joined with a broken log, may never exit."""
        if self.is_serving:
            return None
        await asyncio.to_thread(self._directory.refresh_summary)
        if not (etcd_id := self._directory.summary.etcd_id):
            return None
        own_member = await self._peers.find_member(etcd_id, self._conflicting_ids)
        is_overdue = time.monotonic() - self._start_time > self._settings.learner_timeout
        return ExitCause.REPLACE if own_member is None or (own_member.is_learner and is_overdue) else None

    async def _remove_unlisted_members(self) -> None:
        """The leader removes the members that the roster does not list. An unlisted leader is removed by the others."""
        unlisted_since, self._unlisted_since = self._unlisted_since, {}
        if not self.is_serving:
            return
        members = await self.voters.list_unlisted_members()
        now = time.monotonic()
        for member in members:
            if self.is_leader or member.etcd_id == self._leader_id:
                self._unlisted_since[member] = unlisted_since.get(member, now)
        overdue = [item for item, since in self._unlisted_since.items() if now - since >= self._settings.removal_delay]
        for member in overdue:
            await self.voters.remove_if_confirmed(member)

    async def _reclaim_space(self) -> None:
        if not self.is_voter or (status := self.status) is None:
            return
        if should_defragment(status.db_size, status.db_size_in_use, status.has_space_alarm, self._settings):
            logger.info("defragmenting etcd", extra={"size": status.db_size, "used_size": status.db_size_in_use})
            await cluster_api.defragment_database(self._gateway)
        elif status.has_space_alarm and self.is_leader:
            await cluster_api.disarm_space_alarms(self._gateway)


async def _repeat_duty(duty: Duty, interval_seconds: float) -> ExitCause:
    while True:
        await asyncio.sleep(interval_seconds)
        try:
            with contextlib.suppress(UnavailableError):
                if cause := await duty():
                    return cause
        except OSError as error:
            logger.warning("cannot write to the etcd directory", extra={"error": str(error)})
        except IntegrityError as error:
            logger.error("the etcd directory changed while etcd was running", extra={"error": str(error)})
            return ExitCause.LOG_LOST
