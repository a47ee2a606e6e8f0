"""Requests to the other replicas' supervisors."""

import asyncio
import random
import secrets
from collections.abc import Awaitable, Callable, Collection, Mapping

from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError, VolaryError
from volary.protocol.roster import Member
from volary.store.supervisor.decisions import get_majority
from volary.store.supervisor.downgrades import DowngradeDelays
from volary.store.supervisor.messages import (
    CompareLog,
    EntryDigest,
    EtcdMember,
    GetEntryDigest,
    GetLedgerState,
    GetReport,
    LedgerState,
    ListMembers,
    Membership,
    MembershipOperation,
    Operation,
    Reply,
    Report,
    Request,
)
from volary.store.supervisor.settings import SupervisorSettings

CallPeer = Callable[[str, bytes], Awaitable[bytes]]

_OPERATION_TIMEOUT = 10.0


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
        self.downgrades = DowngradeDelays(settings.downgrade_delay)
        self._call_peer = call_peer
        self._settings = settings

    def get_peer_urls(self) -> dict[str, str]:
        """Return the etcd peer URL of each replica in the local roster, by member ID."""
        return {key: member.peer_url for key, member in self.get_replicas().items() if member.peer_url is not None}

    async def collect_reports(self) -> dict[str, Report]:
        """Return the reports of the other replicas that answer in time, by member ID."""
        peer_ids = [peer_id for peer_id in self.get_peer_urls() if peer_id != self.member_id]
        reports = await asyncio.gather(*map(self.fetch_report, peer_ids))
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

    async def find_member(self, etcd_id: int, excluded_ids: Collection[str] = ()) -> EtcdMember | None:
        """Return None if no serving replica lists `etcd_id`. They may be of two clusters, after two forced starts."""
        reports = await self.collect_reports()
        reports = {key: report for key, report in reports.items() if report.is_serving and key not in excluded_ids}
        if not reports:
            raise UnavailableError("no other replica has a quorum")
        for peer_id, report in reports.items():
            for member in (await self.request_operation({peer_id: report}, ListMembers())).members:
                if member.etcd_id == etcd_id:
                    return member
        return None

    async def fetch_ledger_state(self, peer_id: str, revision: int) -> LedgerState:
        reply = await self._send_request(peer_id, GetLedgerState(revision), _OPERATION_TIMEOUT)
        if reply.ledger_state is None:
            raise UnavailableError(f"{peer_id}: {reply.error}")
        return reply.ledger_state

    async def compare_log(self, reports: Mapping[str, Report], request: CompareLog) -> bool:
        """Return whether a serving majority lacks the entries in `request`. A replica of release 0.6.0 cannot tell.

        One peer's answer is not enough to discard a log: that peer may be the one that has another history.
        Raise UnavailableError if the result depends on a peer that fails: a follower of another history's leader
        reports `is_serving`, but commits nothing.
        """
        serving_ids = [key for key, report in reports.items() if report.is_serving]
        peer_ids = [key for key in serving_ids if reports[key].instance_id]
        random.shuffle(peer_ids)
        if not peer_ids or not await self._compare_log_at(peer_ids[0], request):
            return False
        holder_count, errors = 0, []
        for peer_id in peer_ids[1:]:
            try:
                holder_count += not await self._compare_log_at(peer_id, request)
            except UnavailableError as error:
                errors.append(error)
        max_lacking_count, majority = len(serving_ids) - holder_count, get_majority(len(self.get_peer_urls()))
        if max_lacking_count - len(errors) < majority <= max_lacking_count:
            raise errors[0]
        return max_lacking_count >= majority

    async def _compare_log_at(self, peer_id: str, request: CompareLog) -> bool:
        reply = await self._send_request(peer_id, request, _OPERATION_TIMEOUT)
        if reply.is_log_lost is None:
            raise UnavailableError(f"{peer_id}: {reply.error}")
        return reply.is_log_lost

    async def fetch_entry_digest(self, peer_id: str, log_index: int) -> EntryDigest | None:
        reply = await self._send_request(peer_id, GetEntryDigest(log_index), 2 * self._settings.report_timeout)
        return reply.entry_digest

    async def fetch_report(self, peer_id: str) -> Report | None:
        try:
            report = (await self._send_request(peer_id, GetReport(), self._settings.report_timeout)).report
        except UnavailableError:
            return None
        if report is not None:
            self.downgrades.record_report(peer_id, report.instance_id)
        return report

    async def _send_request(self, peer_id: str, operation: Operation, timeout: float) -> Reply:
        try:
            async with asyncio.timeout(timeout):
                body = await self._call_peer(
                    peer_id, encode_object(Request(self.member_id, operation, self.instance_id))
                )
            return decode_object(body, Reply)
        except (TimeoutError, VolaryError) as error:
            raise UnavailableError(f"{peer_id}: {error!r}") from error
