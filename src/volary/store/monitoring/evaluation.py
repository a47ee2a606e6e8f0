"""Collects the trainers' reports, and writes their combination to the ledger.

Reports stay in the memory of the replica that received them; losing some only leaves fewer to combine. One replica
fetches the others' reports and combines them. The transaction compares the state, so a second one does no harm.
"""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict, deque
from collections.abc import Callable, Sequence

from volary.evaluation.pairing import ReportPairing
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports, has_quorum
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReport
from volary.protocol.messages import ReplicaHealth
from volary.store.ledger.transactions import Ledger
from volary.store.peers.calls import Peers
from volary.store.retention.archive import Archive

PEER_PATH = "/v1/peer/evaluation-reports"
LATE_REPORT_TIMEOUT = 20.0
"""After a version has a quorum, how long it waits for the other trainers that have ever reported."""
MAX_REPORTS_PER_TRAINER = 64

logger = logging.getLogger(__name__)


class Evaluations:
    def __init__(
        self, ledger: Ledger, archive: Archive, peers: Peers, list_health: Callable[[], Sequence[ReplicaHealth]]
    ) -> None:
        """`list_health` returns this replica first."""
        self._ledger = ledger
        self._archive = archive
        self._peers = peers
        self._list_health = list_health
        self._reports: dict[str, deque[EvaluationReport]] = {}
        self._quorum_times: dict[int, float] = {}
        self._pairing = ReportPairing()

    def add_report(self, trainer: str, report: EvaluationReport) -> EvaluationReceipt:
        """A late report is kept until the trainer's next one, so that later versions wait for that trainer."""
        state = self._ledger.view.evaluation
        unused = [item for item in self._reports.get(trainer, ()) if item.version > state.version]
        self._reports[trainer] = deque([*unused, report], MAX_REPORTS_PER_TRAINER)
        return state.create_receipt(self._ledger.view.control.rollbacks)

    def encode_reports(self) -> bytes:
        return encode_object([(trainer, report) for trainer, reports in self._reports.items() for report in reports])

    async def reset_state(self) -> None:
        """Forget every comparison, alarm and best version."""
        view = await self._ledger.refresh()
        version, recent_times = view.head.version, view.evaluation.recent_times
        state = EvaluationState(reset_version=version, version=version, recent_times=recent_times)
        while not await self._ledger.replace_evaluation(state):
            pass

    async def combine_reports(self) -> None:
        # The reports of a revoked trainer must not count for a later member with its ID.
        members = self._ledger.view.roster.members
        self._reports = {trainer: reports for trainer, reports in self._reports.items() if trainer in members}
        replicas = self._list_health()
        if min(replicas, key=lambda health: (health.state != "ready", health.member_id)) is not replicas[0]:
            return
        by_version = await self._collect_reports()
        view, now = self._ledger.view, time.monotonic()
        newest_versions = {trainer: version for version in sorted(by_version) for trainer in by_version[version]}
        self._quorum_times = {
            version: self._quorum_times.get(version, now)
            for version, reports in sorted(by_version.items())
            if view.evaluation.version < version <= view.head.version
            and has_quorum(reports, view.parameters.max_byzantine_count)
        }
        for version, quorum_time in self._quorum_times.items():
            if min(newest_versions.values()) < version and now - quorum_time < LATE_REPORT_TIMEOUT:
                return
            if version > self._ledger.view.evaluation.version:
                await self._write_combination(version, by_version[version])

    async def _collect_reports(self) -> dict[int, dict[str, EvaluationReport]]:
        """Return the reports of current members at all reachable replicas, by version and trainer."""
        bodies = await asyncio.gather(*map(self._fetch_reports, self._peers.list_reachable_peers()))
        by_version: dict[int, dict[str, EvaluationReport]] = defaultdict(dict)
        for body in filter(None, [self.encode_reports(), *bodies]):
            for trainer, report in decode_object(body, list[tuple[str, EvaluationReport]]):
                if trainer in self._ledger.view.roster.members and not self._ledger.view.is_version_lost(
                    report.version
                ):
                    by_version[report.version][trainer] = report
        return by_version

    async def _fetch_reports(self, peer: str) -> bytes | None:
        with contextlib.suppress(UnavailableError):
            return await self._peers.fetch_resource(peer, PEER_PATH)
        return None

    async def _write_combination(self, version: int, reports: dict[str, EvaluationReport]) -> None:
        view, plan = self._ledger.view, self._archive.get_plan()
        reports = self._pairing.complete_reports(view.evaluation, reports)
        is_retained = version >= plan.oldest_version
        state = apply_reports(view.evaluation, reports, view.parameters.max_byzantine_count, time.time(), is_retained)
        if await self._ledger.replace_evaluation(state, plan.get_last_retaining_head(version) if is_retained else None):
            for alarm in state.alarms:
                if alarm.version == version:
                    logger.error("holdout alarm: %s", alarm.kind, extra={"version": version})
