"""Changes the evaluation's state, with a quorum's certificate.

Invariant: a replica signs a new state only if it has computed it from its verified state and from inputs that trainers
or an admin have signed. A combination must be of the first version that is due at the signer, and must include every
trainer whose report the signer held at that time. So a replica can neither invent nor select reports, except by
withholding those that were sent to it. If the first replica proposes nothing, the next one does.
"""

import asyncio
import contextlib
import functools
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Sequence
from typing import Annotated, NamedTuple, TypeAlias

import msgspec

from volary.concurrency import RETRYABLE_ERRORS, cancel_tasks
from volary.evaluation.downloads import select_downloading_trainers
from volary.evaluation.pairing import pair_reports
from volary.evaluation.rollbacks import add_surviving_candidate
from volary.evaluation.state import EvaluationState
from volary.evaluation.tracking import apply_reports, has_quorum
from volary.identity.certificates import read_fingerprint
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.encoding import Count, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.evaluation import EvaluationReceipt, EvaluationReset
from volary.protocol.messages import ReplicaHealth
from volary.protocol.participation import is_trainer_waiting, select_participation
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Role, Signed
from volary.protocol.statements import EvaluationStatement
from volary.store.ledger.evaluation_verifier import EvaluationCertificate, EvaluationVerifier
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.report_pool import (
    ReportCursor,
    ReportPage,
    ReportPool,
    VerifiedReport,
    index_reports,
    verify_report,
)
from volary.store.peers.calls import Peers
from volary.store.peers.limits import CallLimits
from volary.store.quorum.certifier import Certifier, RefutedError, retry_if_refuted
from volary.store.quorum.verdicts import Verdict
from volary.store.retention.archive import Archive

REPORTS_PATH = "/v1/peer/signed-reports"
PROPOSAL_PATH = "/v1/peer/evaluation-proposal"
LATE_REPORT_TIMEOUT = 20.0
"""After a version has a quorum, how long it waits for the other trainers that have ever reported."""
TAKEOVER_SECONDS = 3.0
"""A due version waits this long for each replica that precedes this one."""
_FETCH_TIMEOUT_SECONDS = 4.0
_FETCH_LIMITS = CallLimits(128 * 2**20, _FETCH_TIMEOUT_SECONDS)
_CERTIFICATION_TIMEOUT_SECONDS = 4 * _FETCH_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)


class Combination(msgspec.Struct, frozen=True, tag=True):
    version: Count
    time: Annotated[float, msgspec.Meta(ge=0, le=1e11)]
    reports: list[Signed]
    """On `version` and on the best version."""


class Reset(msgspec.Struct, frozen=True, tag=True):
    request: Signed
    """An admin's `EvaluationReset`."""


class RollbackPreparation(msgspec.Struct, frozen=True, tag=True):
    restored_version: Count


Proposal: TypeAlias = Combination | Reset | RollbackPreparation


class _DueVersion(NamedTuple):
    time: float
    trainers: frozenset[str]


class Evaluations:
    def __init__(
        self,
        ledger: Ledger,
        evaluation_verifier: EvaluationVerifier,
        verifier: Verifier,
        certifier: Certifier,
        archive: Archive,
        peers: Peers,
        list_health: Callable[[], Sequence[ReplicaHealth]],
    ) -> None:
        """`list_health` returns this replica first."""
        self._ledger = ledger
        self._evaluation_verifier = evaluation_verifier
        self._verifier = verifier
        self._certifier = certifier
        self._archive = archive
        self._peers = peers
        self._list_health = list_health
        self.pool = ReportPool()
        self.proposal_data = b""
        """The `Proposal` for which this replica is collecting signatures."""
        self._own_statement: EvaluationStatement | None = None
        self._proposal_lock = asyncio.Lock()
        self._copy_lock = asyncio.Lock()
        """The peers' pages repeat each other's reports, which are then verified once."""
        self._cursors: dict[tuple[str, str], ReportCursor] = {}
        """By peer and roster hash, since a report of an unlisted trainer is skipped."""
        self._quorum_times: dict[int, float] = {}
        self._due_versions: dict[int, _DueVersion] = {}
        self._downloading_trainers: frozenset[str] = frozenset()
        self._missing_version: int | None = None
        """The best version for which `_downloading_trainers` were selected."""
        self._checks: dict[str, tuple[EvaluationStatement, asyncio.Task[Verdict]]] = {}
        """By proposer."""

    async def close(self) -> None:
        await cancel_tasks([task for _, task in self._checks.values()])

    def add_report(self, report: VerifiedReport) -> EvaluationReceipt:
        self.pool.add_report(report)
        needs_pairs = report.trainer in self._downloading_trainers and self._missing_version == self._get_best_version()
        return self._ledger.view.evaluation.create_receipt(self._ledger.view.control.rollbacks, needs_pairs)

    async def apply_change(self, proposal: Reset | RollbackPreparation) -> None:
        """Return once the ledger's state includes `proposal`. Raise IntegrityError if that is invalid."""
        await self._ledger.refresh()
        while not await retry_if_refuted(functools.partial(self._commit_proposal, proposal)):
            pass

    async def prepare_rollback(self, restored_version: int) -> None:
        await self.apply_change(RollbackPreparation(restored_version))

    async def combine_reports(self) -> None:
        await self._maintain_verified_value()
        await self._update_pool()
        self._select_downloads()
        replicas = self._list_health()
        rank = sorted(replicas, key=lambda health: (health.state != "ready", health.member_id)).index(replicas[0])
        for version, due in self._due_versions.items():
            if time.monotonic() - due.time < rank * TAKEOVER_SECONDS:
                return
            versions = version, self._get_best_version()
            reports = [item.signed for item in self.pool.list_reports() if item.report.version in versions]
            try:
                if not await self._commit_proposal(Combination(version, time.time(), reports)):
                    return
            except (RefutedError, IntegrityError) as error:
                logger.info("the combination of the reports is repeated: %s", error, extra={"version": version})
                return
            for alarm in self._ledger.view.evaluation.alarms:
                if alarm.version == version:
                    logger.error("holdout alarm: %s", alarm.kind, extra={"version": version})

    async def check_statement(self, statement: EvaluationStatement) -> Verdict:
        """The check outlives a cancelled caller, and the next call with the same statement gets its result."""
        if statement.proposer not in self._peers.list_peers():
            return Verdict.CONFIRMED if statement == self._own_statement else Verdict.REFUTED
        checked, task = self._checks.get(statement.proposer, (None, None))
        if task is None or (checked != statement and task.done()):
            checked, task = statement, asyncio.create_task(self._check_proposal(statement))
            self._checks[statement.proposer] = checked, task
        verdict = await asyncio.shield(task)
        if self._checks.get(statement.proposer) == (checked, task):
            del self._checks[statement.proposer]
        return verdict if checked == statement else Verdict.PENDING

    async def _maintain_verified_value(self) -> None:
        verified = self._evaluation_verifier.verified
        if self._evaluation_verifier.is_ledger_invalid and verified.certificate:
            await self._ledger.replace_evaluation(verified.value, verified.certificate)
        try:
            await self._evaluation_verifier.save_if_changed()
        except OSError as error:
            logger.warning("cannot save the verified evaluation: %s", error)

    def _get_best_version(self) -> int | None:
        candidates = self._ledger.view.evaluation.candidates
        return candidates[-1].version if candidates else None

    def _select_downloads(self) -> None:
        state, self._missing_version = self._ledger.view.evaluation, self._get_best_version()
        trainers, byzantine_count = self._select_reporters(reports := self.pool.select_newest_reports())
        reports, best_reports = {key: reports[key] for key in trainers}, self.pool.select_reports(self._missing_version)
        self._downloading_trainers = select_downloading_trainers(state, reports, best_reports, byzantine_count)

    def _select_reporters(self, trainers: Collection[str]) -> tuple[list[str], int]:
        """Return those of `trainers` whose reports count, and an f that covers them.

        A report starts a trainer as an update does: its enrolment then raises f, or else waits.
        """
        view = self._ledger.view
        participation = select_participation(view.roster, {*view.inbox, *trainers}, view.parameters.max_byzantine_count)
        waiting_indices = participation.waiting_indices
        counted = [trainer for trainer in trainers if not is_trainer_waiting(trainer, view.roster, waiting_indices)]
        return counted, participation.parameters.max_byzantine_count

    async def _update_pool(self) -> None:
        await asyncio.gather(*map(self._copy_reports, self._peers.list_reachable_peers()))
        view, now = self._ledger.view, time.monotonic()
        candidate_versions = {item.version for item in view.evaluation.candidates}
        self.pool.delete_reports(view.roster, lambda key: key > view.evaluation.version or key in candidate_versions)
        trainers: dict[int, set[str]] = defaultdict(set)
        for item in self.pool.list_reports():
            trainers[item.report.version].add(item.trainer)
        self._quorum_times = {
            version: self._quorum_times.get(version, now)
            for version in sorted(trainers)
            if view.evaluation.version < version <= view.head.version
            and not view.is_version_lost(version)
            and has_quorum(*self._select_reporters(trainers[version]))
        }
        previous, self._due_versions = self._due_versions, {}
        for version, quorum_time in self._quorum_times.items():
            is_late = now - quorum_time >= LATE_REPORT_TIMEOUT
            if not (version in previous or is_late or self.pool.have_all_reported(version)):
                break
            self._due_versions[version] = previous.get(version) or _DueVersion(now, frozenset(trainers[version]))

    async def _copy_reports(self, peer: str) -> None:
        roster, key = self._ledger.view.roster, (peer, self._ledger.view.roster_hash)
        with contextlib.suppress(UnavailableError, IntegrityError):
            data = await self._fetch_resource(peer, REPORTS_PATH, encode_object(self._cursors.get(key, ReportCursor())))
            page = decode_object(data, ReportPage)
            async with self._copy_lock:
                for item in await self._verify_reports(page.reports):
                    if item.is_listed(roster):
                        self.pool.add_report(item)
            self._cursors = {item: cursor for item, cursor in self._cursors.items() if item[1] == key[1]}
            self._cursors[key] = page.cursor

    async def _fetch_resource(self, peer: str, path: str, body: bytes | None = None) -> bytes:
        return await self._peers.fetch_resource(peer, path, _FETCH_LIMITS, body) or b""

    async def _verify_reports(self, reports: Sequence[Signed]) -> list[VerifiedReport]:
        known = list(map(self.pool.find_report, reports))
        if unknown := [signed for signed, item in zip(reports, known, strict=True) if item is None]:
            known += await asyncio.to_thread(lambda: [verify_report(self._verifier, signed) for signed in unknown])
        return [item for item in known if item is not None]

    async def _commit_proposal(self, proposal: Proposal) -> bool:
        """Return False if the ledger has changed meanwhile."""
        async with self._proposal_lock:
            reports = await self._verify_reports(proposal.reports) if isinstance(proposal, Combination) else []
            view = self._ledger.view
            parent, roster_hash, state = view.evaluation, view.roster_hash, self._compute_state(proposal, reports)
            if state == parent:
                return True
            view.check_writable()
            self.proposal_data, value = encode_object(proposal), encode_object(state)
            statement = self._own_statement = self._describe_value(value, self._list_health()[0].member_id)
            signed = await self._certifier.certify(
                statement, _CERTIFICATION_TIMEOUT_SECONDS, Quorum.from_roster(view.roster)
            )
            if (self._ledger.view.evaluation, self._ledger.view.roster_hash) != (parent, roster_hash):
                return False
            plan = self._archive.get_plan()
            new_versions = {item.version for item in state.candidates} - {item.version for item in parent.candidates}
            get_limit = plan.get_last_retaining_head if reports else plan.get_last_pinning_head
            limits = [limit for limit in map(get_limit, new_versions) if limit is not None]
            certificate = encode_object(EvaluationCertificate(signed, roster_hash))
            return await self._ledger.replace_evaluation(value, certificate, min(limits, default=None))

    def _describe_value(self, value: bytes, proposer: str) -> EvaluationStatement:
        epoch, sequence = self._ledger.view.control.epoch, self._evaluation_verifier.verified.sequence + 1
        return EvaluationStatement(epoch, sequence, compute_hash(value), proposer)

    async def _check_proposal(self, statement: EvaluationStatement) -> Verdict:
        try:
            data = await self._fetch_resource(statement.proposer, PROPOSAL_PATH)
            proposal: Proposal = decode_object(data, Proposal)  # type: ignore[arg-type]
            reports = []
            if isinstance(proposal, Combination):
                await self._update_pool()
                reports = await self._verify_reports(proposal.reports)
                self._check_completeness(proposal.version, reports)
            value = encode_object(self._compute_state(proposal, reports))
        except IntegrityError as error:
            logger.info("the evaluation of %s is not signed: %s", statement.proposer, error)
            return Verdict.REFUTED
        except RETRYABLE_ERRORS:
            return Verdict.UNKNOWN
        is_equal = statement == self._describe_value(value, statement.proposer)
        return Verdict.CONFIRMED if is_equal else Verdict.REFUTED

    def _check_completeness(self, version: int, reports: Sequence[VerifiedReport]) -> None:
        if version != next(iter(self._due_versions), None):
            raise IntegrityError(f"version {version} is not the first due one of {list(self._due_versions)}")
        trainers, versions = self._due_versions[version].trainers, (version, self._get_best_version())
        included = {(item.trainer, item.report.version) for item in reports}
        for item in self.pool.list_reports():
            key = item.trainer, item.report.version
            if item.trainer in trainers and item.report.version in versions and key not in included:
                raise IntegrityError(f"it omits the report of {item.trainer} on version {item.report.version}")

    def _compute_state(self, proposal: Proposal, reports: Sequence[VerifiedReport]) -> EvaluationState:
        """`reports` are those of a `Combination`. A proposal that the state already includes changes nothing."""
        view, plan = self._ledger.view, self._archive.get_plan()
        state = view.evaluation
        match proposal:
            case Combination(version=version) if version > state.version:
                best_reports = index_reports(reports, self._get_best_version(), view.roster)
                paired = pair_reports(index_reports(reports, version, view.roster), best_reports)
                trainers, byzantine_count = self._select_reporters(paired)
                paired = {trainer: paired[trainer] for trainer in trainers}
                if not has_quorum(paired, byzantine_count):
                    raise IntegrityError(f"{len(paired)} reports on version {version} are no quorum")
                return apply_reports(state, paired, byzantine_count, proposal.time, version >= plan.oldest_version)
            case Reset(request=request) if self._verify_reset(request).version > state.reset_version:
                version = max(self._verify_reset(request).version, state.version)
                return EvaluationState(reset_version=version, version=version, recent_times=state.recent_times)
            case RollbackPreparation(restored_version=version):
                return add_surviving_candidate(state, version, plan.is_retained)
        return state

    def _verify_reset(self, request: Signed) -> EvaluationReset:
        reset, signer = self._verifier.verify(request, EvaluationReset, Role.ADMIN)
        view = self._ledger.view
        admin = view.roster.members.get(signer.member_id)
        if admin is None or read_fingerprint(request.certificate) not in admin.fingerprints:
            raise SignatureError(f"the roster does not list this certificate of {signer.member_id}")
        if reset.version > view.head.version:
            raise IntegrityError(f"the reset has version {reset.version}, above the head, {view.head.version}")
        return reset
