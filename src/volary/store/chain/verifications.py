"""Keeps each member's verification report in the ledger. A report may be false, so nothing in the store acts on one."""

import logging
from collections.abc import Sequence

from volary.identity.certificates import Identity
from volary.identity.signatures import Verifier
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Role, Signed
from volary.protocol.statements import ReportsStatement
from volary.protocol.verification import (
    MAX_REPORT_SIZE,
    VERIFIER_ROLES,
    VerificationReport,
    VerificationReports,
    compute_reports_hash,
    describe_alarm,
    find_unverified_versions,
)
from volary.protocol.version_ranges import VersionRanges, collect_ranges, subtract_ranges
from volary.store.chain.index import RECENT_VERSION_COUNT, ChainIndex
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import LedgerView

MAX_VERIFICATION_DELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


def _decode_report(signed: Signed | None) -> VerificationReport | None:
    """A saved report with unknown fields counts as absent, and can be replaced."""
    try:
        return decode_object(signed.body, VerificationReport) if signed else None
    except IntegrityError:
        return None


def select_reports(view: LedgerView) -> dict[str, Signed]:
    """Revoking a member withdraws both its alarms and its confirmations."""
    return {
        member_id: signed
        for member_id, signed in view.verification_reports.items()
        if (member := view.roster.members.get(member_id)) and member.role in VERIFIER_ROLES and _decode_report(signed)
    }


def describe_reports(view: LedgerView, nonce: str) -> ReportsStatement:
    reports_hash = compute_reports_hash(select_reports(view))
    return ReportsStatement(view.control.epoch, nonce, reports_hash, view.get_lost_versions())


class Verifications:
    def __init__(self, retained_version_count: int, ledger: Ledger, chain: ChainIndex, verifier: Verifier) -> None:
        self._retained_version_count = retained_version_count
        self._ledger = ledger
        self._chain = chain
        self._verifier = verifier

    async def read_reports(self) -> VerificationReports:
        view = await self._ledger.refresh()
        first_version = max(1, view.roster.epoch_number, view.head.version + 1 - self._retained_version_count)
        return VerificationReports(select_reports(view), first_version)

    def describe_reports(self, nonce: str) -> ReportsStatement:
        """Of the reports that `read_reports` has just returned."""
        return describe_reports(self._ledger.view, nonce)

    def get_alarms(self) -> dict[str, VersionRanges]:
        return {key: report.mismatched for key, report in self._decode_reports().items() if report.mismatched}

    def get_unverified_versions(self) -> VersionRanges:
        view = self._ledger.view
        versions = find_unverified_versions(view.head.version, self._decode_reports().values())
        return subtract_ranges(versions, view.get_lost_versions())

    def find_overdue_versions(
        self, versions: Sequence[tuple[Manifest, VersionRecord]], seconds_since_commit: float
    ) -> VersionRanges:
        """Return the recent `versions` that no member has recomputed in time, once an aggregator has reported."""
        view, reports = self._ledger.view, self._decode_reports()
        if all(view.roster.members[member_id].role is not Role.AGGREGATOR for member_id in reports):
            return ()
        seals = [(manifest.seal, record) for manifest, record in versions if manifest.seal]
        now = max((seal.time for seal, record in seals if record.merged), default=0.0) + seconds_since_commit
        last_expired_version = view.head.version - min(self._retained_version_count, RECENT_VERSION_COUNT - 1)
        due_versions = collect_ranges(
            seal.version
            for seal, _ in seals
            if seal.version <= last_expired_version or now - seal.time > MAX_VERIFICATION_DELAY_SECONDS
        )
        checked = [item for report in reports.values() for item in report.matched + report.mismatched]
        return subtract_ranges(due_versions, [*checked, *view.get_lost_versions()])

    async def save_report(self, sender: Identity, signed: Signed) -> None:
        member_id, report = sender.member_id, self._authenticate_report(sender, signed)
        await self._ledger.refresh()
        await self._chain.catch_up()
        if self._chain.get_hash(report.head_version) != report.head_hash:
            raise RefusalError(Reason.BAD_REQUEST, f"head_hash is not the hash of version {report.head_version}")
        while (current := self._ledger.view.verification_reports.get(member_id)) != signed:
            previous = _decode_report(current)
            if report.number != (expected_number := previous.number + 1 if previous else 1):
                raise RefusalError(Reason.REPORT_CONFLICT, f"number is {report.number}, expected {expected_number}")
            is_new_alarm = report.mismatched and (previous is None or report.mismatched != previous.mismatched)
            if await self._ledger.replace_verification_report(member_id, signed) and is_new_alarm:
                logger.critical("alarm: %s", describe_alarm(member_id, report.mismatched))

    def _authenticate_report(self, sender: Identity, signed: Signed) -> VerificationReport:
        if (size := len(signed.body)) > MAX_REPORT_SIZE:
            raise RefusalError(Reason.BAD_REQUEST, f"the report has {size} bytes, the limit is {MAX_REPORT_SIZE}")
        try:
            report, signer = self._verifier.verify(signed, VerificationReport, sender.role)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        if signer != sender:
            raise RefusalError(Reason.SIGNATURE_INVALID, f"{sender.member_id} sent a report of {signer.member_id}")
        return report

    def _decode_reports(self) -> dict[str, VerificationReport]:
        reports = select_reports(self._ledger.view)
        return {key: decode_object(signed.body, VerificationReport) for key, signed in reports.items()}
