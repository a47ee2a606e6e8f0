"""The duties towards one etcd process, from its start to its exit."""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable

from volary.concurrency import cancel_tasks
from volary.files import is_data_lost
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.store.etcd_proxy.permit import read_clock
from volary.store.metadata.gateway import EtcdGateway
from volary.store.supervisor import cluster_api
from volary.store.supervisor.cluster_api import EtcdStatus
from volary.store.supervisor.database import LogAnchor
from volary.store.supervisor.decisions import ExitCause, get_majority, should_defragment
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.fence import Fence
from volary.store.supervisor.gate import Rejoin
from volary.store.supervisor.ledger_check import LedgerCheck
from volary.store.supervisor.messages import (
    EtcdMember,
    ListMembers,
    PromoteLearner,
    Report,
)
from volary.store.supervisor.peer_port import send_permits
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.process import ChildProcess
from volary.store.supervisor.settings import SupervisorSettings
from volary.store.supervisor.voters import Voters

logger = logging.getLogger(__name__)

_STALL_CHECK_COUNT = 4
_MAX_STALL_DOUBLING_COUNT = 5
_MAX_READ_ERROR_COUNT = 4
"""Consecutive scrubs. By then every other member has had one, and reports an outage that they share."""
_SCRUB_INTERVAL_FACTORS = (3, 6)
"""Times `checkpoint_seconds`. The interval is random, so that the members do not read at once."""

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
        fence: Fence,
    ) -> None:
        self.is_voter = False
        """A barrier has been committed through this process, which etcd refuses on a learner."""
        self.has_voted = False
        """Like `is_voter`, but it stays set after the exit."""
        self.ledger_check = LedgerCheck(gateway, peers)
        self.voters = Voters(gateway, peers, create_report)
        self.log_damage: str | None = None
        """Describes a WAL segment that etcd could not read at its next start."""
        self.status: EtcdStatus | None = None
        """None while etcd does not answer."""
        self._gateway = gateway
        self._directory = directory
        self._peers = peers
        self._settings = settings
        self._fence = fence
        self._start_time = self._quorum_time = time.monotonic()
        self._next_gate_time = 0.0
        self._members_lock = asyncio.Lock()
        self._is_defragmenting = False
        self._had_other_quorum = False
        """A majority served without this member at the last reset of its connections."""
        self._read_error_count = 0
        self._next_comparison_time = 0.0
        self._log_anchor: LogAnchor | None = None
        self._leader_id = 0
        self._written_index = 0
        """etcd has written its log up to this index."""
        self._unanswered_count = self._stalled_check_count = self._reset_count = 0
        self._unlisted_since: dict[EtcdMember, float] = {}

    @property
    def is_serving(self) -> bool:
        return self.is_voter and self.status is not None and self.status.leader != 0

    @property
    def is_leader(self) -> bool:
        return self.is_voter and self.status is not None and self.status.leader == self.status.header.member_id

    @property
    def seconds_without_quorum(self) -> float:
        return time.monotonic() - self._quorum_time

    async def supervise(self, process: ChildProcess, proxy: ChildProcess, stall_count: int) -> ExitCause:
        """Return when etcd has exited or must be stopped. `stall_count` preceding processes were stopped as stalled."""
        stall_check_seconds = self._settings.stall_timeout / _STALL_CHECK_COUNT
        scrub_seconds = self._settings.checkpoint_seconds * random.uniform(*_SCRUB_INTERVAL_FACTORS)
        duties = (
            process.wait_for_exit(),
            send_permits(proxy, process.pid, self._fence.create_permit, self._settings.poll_seconds / 4),
            _repeat_duty(self._evaluate_gate, self._settings.poll_seconds),
            _repeat_duty(self.save_members, self._settings.poll_seconds),
            _repeat_duty(self._probe_quorum, min(stall_check_seconds, self._settings.fence_timeout / 10)),
            _repeat_duty(lambda: self._check_progress(stall_count), stall_check_seconds),
            _repeat_duty(self._poll_status, self._settings.poll_seconds),
            _repeat_duty(self._become_voter, self._settings.poll_seconds),
            _repeat_duty(self._compare_ledgers, self._settings.poll_seconds / 4),
            _repeat_duty(self._write_checkpoint, self._settings.checkpoint_seconds),
            _repeat_duty(self._stop_if_clone, self._settings.clone_check_seconds),
            _repeat_duty(self._scrub_log, scrub_seconds),
            _repeat_duty(self._remove_silent_member, self._settings.maintenance_seconds / 2),
            _repeat_duty(self._migrate_loopback_urls, self._settings.maintenance_seconds),
            _repeat_duty(self._remove_unlisted_members, self._settings.maintenance_seconds),
            _repeat_duty(self._reclaim_space, self._settings.maintenance_seconds),
        )
        tasks = [asyncio.create_task(duty) for duty in duties]
        try:
            return await next(asyncio.as_completed(tasks))
        finally:
            self.is_voter = False
            self._gateway.abort_requests()  # An open watch would delay etcd's exit.
            await cancel_tasks(tasks)

    async def _evaluate_gate(self) -> ExitCause | None:
        """Renew the permit of a fenced member. One that was removed, or joined with a broken log, may never exit."""
        if self.is_serving and not self._fence.is_fenced:
            self._next_gate_time = time.monotonic() + self._settings.maintenance_seconds
            return None
        if self._fence.is_open and time.monotonic() < self._next_gate_time:
            return None
        await asyncio.to_thread(self._directory.refresh_summary)
        decision = await self._fence.evaluate_gate(await self._fence.collect_reports())
        self._next_gate_time = time.monotonic() + self._settings.maintenance_seconds
        is_learner = self._directory.marker.is_learner or (self.status is not None and self.status.is_learner)
        is_overdue = is_learner and time.monotonic() - self._start_time > self._settings.learner_timeout
        return ExitCause.REPLACE if isinstance(decision, Rejoin) or is_overdue else None

    async def save_members(self) -> None:
        """Only after a barrier is the list at least as new as the saved one."""
        if not self.is_voter:
            return
        async with self._members_lock:
            members, saved_members = await cluster_api.list_members(self._gateway), self._directory.marker.members
            if members == saved_members:
                return
            direct_ids = {member.etcd_id for member in saved_members or () if not member.is_aliased}
            if any(member.is_aliased and member.etcd_id in direct_ids for member in members):
                self._fence.reset_connections()  # etcd keeps the connections that it opened without the proxy.
            await asyncio.to_thread(self._directory.write_checkpoint, members=members)

    async def _stop_if_clone(self) -> ExitCause | None:
        """Two processes with one etcd ID take each other's connections, and could vote twice."""
        return ExitCause.CLONED if self.has_voted and await self._peers.is_clone() else None

    async def _remove_silent_member(self) -> None:
        timeout = self._settings.silent_member_timeout
        await self.voters.remove_silent_member(self.is_leader, timeout, max(timeout, self._settings.fence_timeout))

    async def _migrate_loopback_urls(self) -> None:
        if self.is_leader:
            await self.voters.migrate_loopback_urls()

    async def _poll_status(self) -> ExitCause | None:
        try:
            self.status = await cluster_api.get_status(self._gateway)
        except UnavailableError:
            self.status = None
            self._unanswered_count += self.is_voter and not self._is_defragmenting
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
            if self._directory.marker.is_learner:
                # From here on a cold start must respect this log, so the flag is cleared as late as possible.
                membership = await self._peers.request_operation(reports, ListMembers())
                await self.voters.check_learner_saved(status.header.member_id, membership.members)
                await asyncio.to_thread(self._directory.write_checkpoint, is_learner=False)
            await self._peers.request_operation(reports, PromoteLearner(status.header.member_id))
        await self._probe_quorum()
        members = await cluster_api.list_members(self._gateway)
        await asyncio.to_thread(self._directory.write_checkpoint, members=members, is_learner=False)
        await asyncio.to_thread(self._directory.confirm_replacement)
        self.is_voter = self.has_voted = True
        logger.info("etcd is a voting member", extra={"etcd_id": f"{status.header.member_id:x}"})

    async def _compare_ledgers(self) -> ExitCause | None:
        if not self.is_serving or time.monotonic() < self._next_comparison_time:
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
        if (digest := self.ledger_check.confirmed_digest) is not None and digest is not previous_digest:
            anchor = LogAnchor(digest, commit_index)
            saved_anchor, self._log_anchor = self._log_anchor or anchor, anchor
            await asyncio.to_thread(self._directory.write_checkpoint, ledger_digest=digest, log_anchor=saved_anchor)
        return None

    async def _probe_quorum(self) -> None:
        applied_index, start_time = self.status.raft_applied_index if self.status else 0, read_clock()
        await self._gateway.commit_barrier()
        self._fence.record_own_barrier(start_time)
        # etcd can apply a batch of entries while it writes them, but it finishes that write before the next batch.
        self._written_index = max(self._written_index, applied_index)
        self._quorum_time = time.monotonic()
        self._stalled_check_count = self._reset_count = 0

    async def _check_progress(self, restart_count: int) -> ExitCause | None:
        """etcd 3.5 has no read timeout on its peer streams, and keeps a silently dropped connection for 165 s.

        A restart fences the member, so while the quorum needs it, only its connections are replaced.
        Checks are counted instead of seconds, so a pause of this process is no stall.
        """
        is_busy = self._is_defragmenting or (self.status is not None and self.status.is_learner)
        self._stalled_check_count = 0 if is_busy else self._stalled_check_count + 1
        # The member may be replaying its log or receiving a snapshot, so each further attempt gets twice as long.
        attempt_count = self._reset_count + (0 if self.is_voter else restart_count + 1)
        if self._stalled_check_count <= _STALL_CHECK_COUNT * 2 ** min(attempt_count, _MAX_STALL_DOUBLING_COUNT):
            return None
        serving_count = sum(report.is_serving for report in (await self._peers.collect_reports()).values())
        if not self._stalled_check_count:
            return None
        has_other_quorum = serving_count >= get_majority(len(self._peers.get_peer_urls()))
        if has_other_quorum and self._reset_count and self._had_other_quorum:
            return ExitCause.STALLED
        self._had_other_quorum = has_other_quorum
        self._fence.reset_connections()
        self._stalled_check_count = 0
        self._reset_count += 1
        return None

    async def _write_checkpoint(self) -> None:
        if self._written_index:
            await asyncio.to_thread(self._directory.check_running_log, self._written_index)
        await asyncio.to_thread(self._directory.write_checkpoint)

    async def _scrub_log(self) -> ExitCause | None:
        """Rejoin if the WAL is damaged or stays unreadable, but only while a majority with intact logs serves.

        `log_damage` is reported before the others are counted, so members that find damage together all stay.
        """
        try:
            await asyncio.to_thread(self._directory.read_marker)
            segment = await asyncio.to_thread(self._directory.find_damaged_segment)
        except OSError as error:
            if not is_data_lost(error):
                raise
            self._read_error_count += 1
            self.log_damage = f"its WAL is unreadable: {error}"
            if self._read_error_count < _MAX_READ_ERROR_COUNT:
                return None
        else:
            self._read_error_count = 0
            self.log_damage = None if segment is None else f"its WAL segment {segment} is damaged"
        if self.log_damage is None:
            return None
        message = "a WAL segment is damaged; this member will rejoin once a majority serves without it"
        logger.error(message, extra={"error": self.log_damage})
        reports = (await self._peers.collect_reports()).values()
        intact_count = sum(report.is_serving and not report.has_damaged_log for report in reports)
        if intact_count < get_majority(len(self._peers.get_peer_urls())):
            return None
        return ExitCause.UNREADABLE if self._read_error_count else ExitCause.LOG_LOST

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
            self._is_defragmenting = True
            try:
                await cluster_api.defragment_database(self._gateway)
            finally:
                self._is_defragmenting = False
        elif status.has_space_alarm and self.is_leader:
            await cluster_api.disarm_space_alarms(self._gateway)


async def _repeat_duty(duty: Duty, interval_seconds: float) -> ExitCause:
    while True:
        await asyncio.sleep(interval_seconds)
        try:
            with contextlib.suppress(UnavailableError):
                if cause := await duty():
                    return cause
        except RefusalError as error:
            logger.error("etcd refused a request of the supervisor", extra={"error": str(error)})
        except OSError as error:
            logger.warning("cannot access the etcd directory", extra={"error": str(error)})
        except IntegrityError as error:
            logger.error("the etcd directory changed while etcd was running", extra={"error": str(error)})
            return ExitCause.LOG_LOST
