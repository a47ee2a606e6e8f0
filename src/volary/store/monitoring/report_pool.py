"""The trainers' signed holdout reports. Every replica copies those of the others, so all can check a combination.

Reports are only in memory; losing some leaves fewer to combine.
"""

import itertools
import secrets
from collections.abc import Callable, Iterable
from typing import Annotated, NamedTuple

import msgspec

from volary.identity.certificates import read_fingerprint
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.errors import IntegrityError
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.roster import Role, Roster, Signed

MAX_REPORTS_PER_TRAINER = 64
"""Those on the highest versions stay, so that all replicas keep the same ones."""
_MAX_REPORT_SIZE = 1024


class VerifiedReport(NamedTuple):
    trainer: str
    fingerprint: str
    report: EvaluationReport
    signed: Signed

    def is_listed(self, roster: Roster) -> bool:
        """The reports of a revoked trainer must not count for a later member with its ID."""
        return (member := roster.members.get(self.trainer)) is not None and self.fingerprint in member.fingerprints


class ReportCursor(msgspec.Struct, frozen=True):
    pool_id: Annotated[str, msgspec.Meta(max_length=64)] = ""
    index: int = 0


class ReportPage(msgspec.Struct, frozen=True):
    reports: list[Signed]
    cursor: ReportCursor


def verify_report(verifier: Verifier, signed: Signed) -> VerifiedReport:
    """Raise IntegrityError unless a trainer has signed a valid report."""
    if len(signed.body) > _MAX_REPORT_SIZE or signed.cosignatures:
        raise IntegrityError(f"a report must have one signature and a body of at most {_MAX_REPORT_SIZE} bytes")
    report, signer = verifier.verify(signed, EvaluationReport, Role.TRAINER)
    return VerifiedReport(signer.member_id, read_fingerprint(signed.certificate), report, signed)


def index_reports(
    reports: Iterable[VerifiedReport], version: int | None, roster: Roster
) -> dict[str, EvaluationReport]:
    """Return the reports on `version` in the order of the trainers' IDs. Raise SignatureError for an unlisted one."""
    selected = sorted((item for item in reports if item.report.version == version), key=lambda item: item.trainer)
    for item in selected:
        if not item.is_listed(roster):
            raise SignatureError(f"the roster does not list the certificate with which {item.trainer} has reported")
    return {item.trainer: item.report for item in selected}


class ReportPool:
    def __init__(self) -> None:
        self._pool_id = secrets.token_hex(8)
        self._indices = itertools.count(1)
        self._by_trainer: dict[str, dict[int, VerifiedReport]] = {}
        self._by_signed: dict[Signed, tuple[int, VerifiedReport]] = {}
        """With the index of insertion, in that order."""

    def add_report(self, item: VerifiedReport) -> None:
        """The first report of a trainer on a version stays."""
        reports = self._by_trainer.setdefault(item.trainer, {})
        if item.report.version not in reports:
            reports[item.report.version] = item
            self._by_signed[item.signed] = next(self._indices), item
            if len(reports) > MAX_REPORTS_PER_TRAINER:
                del self._by_signed[reports.pop(min(reports)).signed]

    def delete_reports(self, roster: Roster, is_needed: Callable[[int], bool]) -> None:
        """A trainer's newest report stays, so that later versions wait for that trainer."""
        for trainer, reports in list(self._by_trainer.items()):
            newest_version = max(reports)
            for version, item in list(reports.items()):
                if not item.is_listed(roster) or not (version == newest_version or is_needed(version)):
                    del self._by_signed[reports.pop(version).signed]
            if not reports:
                del self._by_trainer[trainer]

    def find_report(self, signed: Signed) -> VerifiedReport | None:
        return entry[1] if (entry := self._by_signed.get(signed)) else None

    def list_reports(self) -> list[VerifiedReport]:
        return [item for _, item in self._by_signed.values()]

    def select_reports(self, version: int | None) -> dict[str, EvaluationReport]:
        """Return the reports on `version`, by trainer."""
        return {key: reports[version].report for key, reports in self._by_trainer.items() if version in reports}

    def select_newest_reports(self) -> dict[str, EvaluationReport]:
        return {trainer: reports[max(reports)].report for trainer, reports in self._by_trainer.items()}

    def have_all_reported(self, version: int) -> bool:
        """Return whether every trainer that has ever reported has done so on `version` or a later one."""
        return all(max(reports) >= version for reports in self._by_trainer.values())

    def get_page(self, cursor: ReportCursor) -> ReportPage:
        """Return the reports that were added after the page that ended with `cursor`."""
        start_index = cursor.index if cursor.pool_id == self._pool_id else 0
        entries = itertools.takewhile(lambda entry: entry[0] > start_index, reversed(self._by_signed.values()))
        return ReportPage([item.signed for _, item in entries], ReportCursor(self._pool_id, next(self._indices)))
