"""Requests to the other replicas' supervisors."""

import asyncio
import contextlib
import random
import secrets
from collections.abc import Awaitable, Callable, Iterable, Mapping

from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import RefusalError, UnavailableError, VolaryError
from volary.protocol.roster import Member
from volary.store.etcd_proxy.permit import read_clock
from volary.store.supervisor.messages import (
    Absence,
    ClockOffset,
    EtcdMember,
    GetLedgerState,
    GetReport,
    LedgerState,
    ListMembers,
    Membership,
    MembershipOperation,
    Operation,
    ProbeReplica,
    Reply,
    Report,
    Request,
)
from volary.store.supervisor.settings import SupervisorSettings

CallPeer = Callable[[str, bytes], Awaitable[bytes]]

_OPERATION_TIMEOUT = 10.0


def _describe_clone(member_id: str) -> str:
    return f"another process answers at the url of {member_id}; stop the copy or the old one"


def _is_connection_refused(error: BaseException | None) -> bool:
    return error is not None and (isinstance(error, ConnectionRefusedError) or _is_connection_refused(error.__cause__))


class SupervisorPeers:
    def __init__(
        self,
        member_id: str,
        get_replicas: Callable[[], Mapping[str, Member]],
        call_peer: CallPeer,
        settings: SupervisorSettings,
    ) -> None:
        self.member_id = member_id
        self.instance_id = secrets.token_hex(16)
        self.get_replicas = get_replicas
        self.refusals: dict[str, str] = {}
        """By peer: its answer to the last report request with `checks_requester`, if that was an error."""
        self.clock_offsets: dict[str, ClockOffset] = {}
        """By peer, from its last report."""
        self.start_times = dict.fromkeys(get_replicas(), read_clock())
        """For the own `Report`. What an earlier process has seen is unknown without its run record."""
        self._call_peer = call_peer
        self._settings = settings

    def get_peer_urls(self) -> dict[str, str]:
        """Return the etcd peer URL of each replica in the local roster, by member ID."""
        return {key: member.peer_url for key, member in self.get_replicas().items() if member.peer_url is not None}

    async def collect_reports(self, checks_requester: bool = False, has_run_record: bool = False) -> dict[str, Report]:
        """Return the reports of the other replicas that answer in time, by member ID."""
        peer_ids = [peer_id for peer_id in self.get_peer_urls() if peer_id != self.member_id]
        reports = await asyncio.gather(*(self.fetch_report(key, checks_requester, has_run_record) for key in peer_ids))
        return {peer_id: report for peer_id, report in zip(peer_ids, reports, strict=True) if report is not None}

    async def request_operation(self, reports: Mapping[str, Report], operation: MembershipOperation) -> Membership:
        """Have one of the serving replicas in `reports` apply `operation`, or raise UnavailableError."""
        serving_ids = [key for key, report in reports.items() if report.is_serving and key != self.member_id]
        if not serving_ids:
            raise UnavailableError("no other replica has a quorum")
        peer_id = random.choice(serving_ids)
        reply = await self._send_request(peer_id, operation, _OPERATION_TIMEOUT)
        if reply.membership is None:
            raise UnavailableError(f"{peer_id}: {reply.error}")
        return reply.membership

    async def collect_barriers(self, reports: Mapping[str, Report]) -> dict[str, tuple[EtcdMember, ...]]:
        """Return the members that each other serving replica in `reports` reads after a barrier, by member ID."""
        barriers: dict[str, tuple[EtcdMember, ...]] = {}

        async def request_barrier(peer_id: str) -> None:
            with contextlib.suppress(UnavailableError):
                barriers[peer_id] = (await self.request_operation({peer_id: reports[peer_id]}, ListMembers())).members

        await asyncio.gather(*map(request_barrier, reports))
        return barriers

    async def probe_replica(self, peer_id: str) -> Report | Absence:
        try:
            report = (await self._send_request(peer_id, GetReport(), self._settings.report_timeout)).report
        except UnavailableError as error:
            return Absence.STOPPED if _is_connection_refused(error) else Absence.UNREACHABLE
        if report is None:
            return Absence.UNREACHABLE
        return Absence.STOPPED if report.has_io_error and not report.is_running else report

    async def collect_absences(self, absent_id: str, peer_ids: Iterable[str]) -> list[Absence]:
        """Return the findings of those of `peer_ids` for which the replica `absent_id` is absent too."""

        async def fetch_absence(peer_id: str) -> Absence | None:
            with contextlib.suppress(UnavailableError):
                timeout = 2 * self._settings.report_timeout
                return (await self._send_request(peer_id, ProbeReplica(absent_id), timeout)).absence
            return None

        return list(filter(None, await asyncio.gather(*map(fetch_absence, peer_ids))))

    async def fetch_ledger_state(self, peer_id: str, revision: int) -> LedgerState:
        reply = await self._send_request(peer_id, GetLedgerState(revision), _OPERATION_TIMEOUT)
        if reply.ledger_state is None:
            raise UnavailableError(f"{peer_id}: {reply.error}")
        return reply.ledger_state

    async def fetch_report(
        self, peer_id: str, checks_requester: bool = False, has_run_record: bool = False
    ) -> Report | None:
        # The peer may itself wait for a report, from the requester.
        timeout = self._settings.report_timeout * (1.5 if checks_requester else 1)
        request_time = read_clock()
        try:
            reply = await self._send_request(peer_id, GetReport(checks_requester, has_run_record), timeout)
        except UnavailableError:
            reply = Reply()
        if reply.report is not None and (peer_time := reply.report.clock_time) is not None:
            self.clock_offsets[peer_id] = ClockOffset(peer_time - read_clock(), peer_time - request_time)
        elif reply.report is not None:
            self.clock_offsets.pop(peer_id, None)
        if checks_requester:
            self.refusals.pop(peer_id, None)
            if reply.error is not None:
                self.refusals[peer_id] = reply.error
        return reply.report

    async def check_instance(self, member_id: str, instance_id: str, is_answer_required: bool) -> None:
        """Raise UnavailableError if the process at the `url` of `member_id` is not `instance_id`, as for a clone."""
        if (report := await self.fetch_report(member_id)) is None:
            if is_answer_required:
                raise UnavailableError(f"no process answers at the url of {member_id}")
        elif report.instance_id != instance_id:
            raise UnavailableError(_describe_clone(member_id))

    async def is_clone(self) -> bool:
        """Return whether the peers reach another process at this replica's `url`. One peer alone cannot claim that.

        A clone of the memory has the same `instance_id`, so a new one is drawn.
        """
        self.instance_id = secrets.token_hex(16)
        operation, timeout = GetReport(checks_requester=True, has_run_record=True), 1.5 * self._settings.report_timeout

        async def is_other_process_found(peer_id: str) -> bool:
            with contextlib.suppress(UnavailableError):
                return (await self._send_request(peer_id, operation, timeout)).error == _describe_clone(self.member_id)
            return False

        peer_ids = self.get_peer_urls().keys() - {self.member_id}
        return sum(await asyncio.gather(*map(is_other_process_found, peer_ids))) >= 2

    def describe_peers(self, reports: Mapping[str, Report]) -> str:
        def describe_peer(peer_id: str) -> str:
            if (report := reports.get(peer_id)) is None:
                return "no answer"
            if report.has_io_error:
                return "read error"
            return "running" if report.is_running else report.directory_state

        states = ", ".join(f"{key}: {describe_peer(key)}" for key in self.get_peer_urls() if key != self.member_id)
        return "; ".join([f"no quorum ({states})", *(f"{key}: {text}" for key, text in self.refusals.items())])

    async def _send_request(self, peer_id: str, operation: Operation, timeout: float) -> Reply:
        try:
            async with asyncio.timeout(timeout):
                body = await self._call_peer(
                    peer_id, encode_object(Request(self.member_id, operation, self.instance_id))
                )
            return decode_object(body, Reply)
        except RefusalError as error:
            return Reply(error=error.message)
        except (TimeoutError, VolaryError) as error:
            raise UnavailableError(f"{peer_id}: {error!r}") from error
