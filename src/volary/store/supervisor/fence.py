"""Asks the peers for the inputs of the start gate, and turns its decisions into the peer proxy's permit."""

from collections.abc import Callable, Mapping

from volary.store.etcd_proxy.permit import Permit, read_clock
from volary.store.supervisor.decisions import get_majority
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.gate import (
    Admit,
    GateDecision,
    LastBarrier,
    Wait,
    decide_gate,
    select_continuous_peers,
    select_known_urls,
)
from volary.store.supervisor.messages import Report
from volary.store.supervisor.peers import SupervisorPeers
from volary.store.supervisor.run_record import RunRecord

RESTORE_ADVICE = 'if too few of the voters have kept their disks, see "Restore" in the manual'


class Fence:
    """For one etcd process. It permits nothing at first, and again `timeout` seconds after its last renewal."""

    def __init__(
        self, peers: SupervisorPeers, directory: MemberDirectory, create_report: Callable[[], Report], timeout: float
    ) -> None:
        self.wait_reason: str | None = None
        """Of the last decision: whom the member waits for, and what an operator can do."""
        self.previous_barrier: LastBarrier | None = None
        """Of the previous process, if the log is proven to lack nothing since."""
        self.run_record: RunRecord | None = None
        self._peers = peers
        self._directory = directory
        self._create_report = create_report
        self._timeout = timeout
        self._admitted_urls: frozenset[str] | None = frozenset()
        self._deadline = self._barrier_deadline = self._request_time = 0.0
        self._reset_count = 0

    @property
    def is_fenced(self) -> bool:
        """The member has committed no barrier within the timeout."""
        return read_clock() >= self._barrier_deadline

    @property
    def is_open(self) -> bool:
        return self._admitted_urls is None and read_clock() < self._deadline

    def create_permit(self) -> Permit:
        urls = self._admitted_urls
        if not self.is_fenced:
            urls = select_known_urls(self._directory.summary.etcd_id, self._directory.marker.members or ())
        fingerprints_by_url = {
            member.peer_url or "": member.fingerprints
            for member in self._peers.get_replicas().values()
            if urls is None or member.peer_url in urls
        }
        return Permit(fingerprints_by_url, self._deadline, self._reset_count)

    def reset_connections(self) -> None:
        self._reset_count += 1

    def record_own_barrier(self, start_time: float) -> None:
        """The member has applied a barrier that it proposed after `start_time`, a value of `read_clock`."""
        self._barrier_deadline = max(self._barrier_deadline, start_time + self._timeout)
        if not self.is_fenced:
            self._admitted_urls, self.wait_reason = None, None
            self._deadline = max(self._deadline, self._barrier_deadline)
            self.previous_barrier = None
            if self.run_record is not None:
                self.run_record.save_barrier(
                    LastBarrier(start_time, self._peers.clock_offsets, self._peers.start_times)
                )

    def admit_learner(self) -> None:
        """A new etcd ID has acknowledged nothing."""
        self._admitted_urls, self.wait_reason = None, None
        self._deadline = read_clock() + self._timeout

    async def collect_reports(self) -> dict[str, Report]:
        """Return the reports for `evaluate_gate`, with the own."""
        self._request_time = read_clock()
        has_run_record = self.run_record is not None or self.previous_barrier is not None
        reports = await self._peers.collect_reports(checks_requester=True, has_run_record=has_run_record)
        return reports | {self._peers.member_id: self._create_report()}

    async def evaluate_gate(self, reports: Mapping[str, Report]) -> GateDecision:
        """An admission lasts from the time at which `collect_reports` requested `reports`."""
        barriers = await self._peers.collect_barriers(reports)
        # A replica that its own roster does not list is named by its member ID.
        urls = {key: key for key in reports} | self._peers.get_peer_urls()
        decision = decide_gate(
            urls[self._peers.member_id],
            self._directory.summary.etcd_id,
            {urls[key]: report for key, report in reports.items()},
            {urls[key]: members for key, members in barriers.items()},
        )
        if self.is_fenced:
            self.wait_reason = self._describe_wait(decision, reports, urls)
        # A member that reaches a quorum's follower, but not its leader, must stay admitted without a gap.
        if isinstance(decision, Admit) and (self.is_fenced or decision.peer_urls is None):
            self._admitted_urls = decision.peer_urls
            self._deadline = max(self._barrier_deadline, self._request_time + self._timeout)
        elif isinstance(decision, Wait) and (barrier := self.previous_barrier) and not self._peers.refusals:
            peer_ids = select_continuous_peers(self._peers.member_id, barrier, self._peers.clock_offsets, reports)
            deadline = barrier.start_time + self._timeout
            if max(read_clock(), self._deadline) <= deadline and len(peer_ids) + 1 >= get_majority(len(urls)):
                self._admitted_urls, self._deadline = frozenset(urls[key] for key in peer_ids), deadline
                return Admit(self._admitted_urls)
        return decision

    def _describe_wait(self, decision: GateDecision, reports: Mapping[str, Report], urls: Mapping[str, str]) -> str:
        member_ids = {url: key for key, url in urls.items()}
        if isinstance(decision, Wait):
            names = sorted(member_ids.get(url, url) for url in decision.peer_urls)
            refusals = [f"{key} refuses: {text}" for key, text in self._peers.refusals.items() if key in names]
            unreadable_names = [name for name in names if name in reports and reports[name].has_io_error]
            refusals += [
                f"{name} cannot read its log, which may be the newest: repair its volume, or start it with an empty "
                "data_directory if the volume is lost"
                for name in unreadable_names
            ]
            explained_names = {*self._peers.refusals, *unreadable_names}
            if not (silent_names := ", ".join(name for name in names if name not in explained_names)):
                return "; ".join(refusals)
            reason = (
                f"waiting for {silent_names}, which may hold the newest log: start or reconnect it. If its disk "
                'is lost, start it with an empty data_directory; if it cannot return, see "Restore" in the manual'
            )
            return "; ".join([*refusals, reason])
        if any(report.is_serving for report in reports.values()):
            return "it is catching up with the others"
        reason = self._peers.describe_peers(reports)
        if isinstance(decision, Admit) and decision.peer_urls:
            holders = " or ".join(sorted(member_ids[url] for url in decision.peer_urls))
            reason += f"; it needs the newest log from {holders}, whose etcd must run and be reachable at its peer_url"
        return f"{reason}; {RESTORE_ADVICE}"
