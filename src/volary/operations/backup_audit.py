"""Audits and exports a backup, with no store and no private key."""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from volary.aggregator.reports import authenticate_reports
from volary.identity.signatures import Verifier
from volary.operations.audit import AuditReport
from volary.operations.audit_position import read_acknowledgements
from volary.operations.chain_checker import ChainChecker, Finding, FindingCode
from volary.operations.history_selection import are_certificates_required, find_certified_version
from volary.operations.model_files import write_version
from volary.operations.roster_sources import collect_rosters
from volary.operations.version_coverage import UnverifiedRange
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement
from volary.protocol.roster import Role
from volary.protocol.verification import describe_alarm, find_unverified_versions
from volary.protocol.version_ranges import VersionRanges, collect_ranges, format_ranges, subtract_ranges
from volary.store.recovery.backup import list_damaged_files, list_damaged_ledgers, open_backup, read_description
from volary.store.recovery.epochs import RosterTree
from volary.store.recovery.history import History


def audit_backup(directory: Path, verifier: Verifier, state_directories: Sequence[Path] = ()) -> AuditReport:
    """Check what `audit_store` does, and that the head, the pins and the best version can be rebuilt.

    A backup holds no updates, so the members' reports are its only recomputations.
    """
    history = open_backup(directory)
    report = AuditReport(history.head_version, history.hashes[history.head_version])
    rosters = (tree := _read_rosters(history, verifier)).rosters
    report.roster_count = len(rosters)
    acknowledgements = [
        verifier.verify(signed, Acknowledgement, Role.REPLICA)[0]
        for path in state_directories
        for signed in read_acknowledgements(path)[0]
    ]
    with contextlib.closing(ChainChecker(acknowledgements=acknowledgements)) as checker:
        for _, manifest, data in history.iterate_versions():
            report.findings += checker.check_version(manifest, record := decode_object(data, VersionRecord), rosters)
            report.merged_count += len(record.merged)
            report.rejected_count += len(record.rejected)
        report.findings += checker.find_duplicates()
        report.acknowledgement_count = len(acknowledgements)
        report.pending_count = sum(checker.find_outcome_version(item) is None for item in acknowledgements)
    report.findings += [
        Finding(FindingCode.WRONG_VERSION, version, "its snapshot or seal differs from the rebuilt parameters")
        for version in history.find_wrong_versions()
    ]
    _check_completeness(history, read_description(directory).complete_versions, report)
    if names := list_damaged_files(directory):
        message = f"the backup is damaged: {len(names)} files are missing or differ from their hash, such as {names[0]}"
        report.findings.append(Finding(FindingCode.UNRECOVERABLE, None, message))
    if (certified_version := find_certified_version(history, tree, verifier)) < history.head_version:
        message = f"no quorum's certificate covers the versions after {certified_version}"
        # A running replica stores further versions while its ledger is being copied.
        is_missing = certified_version < min(history.ledger.head.version, history.head_version)
        if is_missing and not report.findings and are_certificates_required(history.sources, tree):
            report.findings.append(Finding(FindingCode.NOT_VERIFIED, None, message))
        else:
            report.warnings.append(message)
    _check_reports(history, verifier, report)
    report.set_verdict()
    return report


def _read_rosters(history: History, verifier: Verifier) -> RosterTree:
    """Raise IntegrityError unless the head's roster descends from this consortium's first."""
    name = history.find_head_roster()
    blobs = [history.sources.require_blob(BlobKind.CHAIN, name), *history.sources.list_saved_rosters()]
    if name not in (rosters := collect_rosters(blobs, history.read_chain_blob, verifier)).rooted_names:
        raise IntegrityError("the backup's rosters are incomplete, or belong to another consortium or model")
    return rosters.tree


def _check_completeness(history: History, backed_up_versions: VersionRanges, report: AuditReport) -> None:
    ledger = history.ledger
    if history.lost_records:
        versions = collect_ranges(history.lost_records)
        report.warnings.append(f"a restore gave up the records of {format_ranges(versions)}, which are not checked")
    if not ledger.is_initialized:
        report.findings.append(Finding(FindingCode.UNRECOVERABLE, None, "the backup has no ledger, and so no pins"))
    candidates = [candidate.version for candidate in ledger.evaluation.candidates]
    for version in sorted({*ledger.saved_pins, *candidates[-1:]} - history.complete_versions):
        report.findings.append(
            Finding(FindingCode.UNRECOVERABLE, version, "it is pinned or the best, and cannot be rebuilt")
        )
    if versions := subtract_ranges(backed_up_versions, collect_ranges(history.complete_versions)):
        message = f"the backup is damaged: it was written with {format_ranges(versions)}"
        report.findings.append(Finding(FindingCode.UNRECOVERABLE, None, message))
    elif (newest_version := max(history.complete_versions, default=-1)) < history.head_version:
        report.warnings.append(f"the parameters of the versions after {newest_version} are not in the backup")


def _check_reports(history: History, verifier: Verifier, report: AuditReport) -> None:
    reports = []
    for member_id, item in authenticate_reports(verifier, history.ledger.verification_reports).items():
        if history.hashes.get(item.head_version) == item.head_hash and item.matched:
            reports.append(item)
            report.verified_by[member_id] = item.matched
        if versions := subtract_ranges(item.mismatched, history.lost_versions):
            report.findings.append(
                Finding(FindingCode.REPORTED_MISMATCH, versions[0][0], describe_alarm(member_id, versions))
            )
    unverified = subtract_ranges(find_unverified_versions(history.head_version, reports), history.lost_versions)
    report.unverified_ranges = [
        UnverifiedRange(*item, "no member's report in the backup confirms it") for item in unverified
    ]


def _find_backup_head(directory: Path, history: History) -> int:
    """Return the version that `store backup` reported, or the head of a data directory, whether it is intact or not."""
    description, ledger = read_description(directory), history.ledger
    if not description.is_intact:
        raise IntegrityError(f"the description of {directory} is damaged; use another backup, or pass --version")
    if not ledger.is_initialized or ledger.head.version < (description.version or 0) or list_damaged_ledgers(directory):
        raise IntegrityError(
            f"the ledger of {directory}, which names its head, is damaged or missing; use another backup"
        )
    if description.version is not None:
        return description.version
    versions = description.complete_versions or ((0, ledger.head.version),)
    versions = subtract_ranges(versions, [*history.lost_versions, (ledger.head.version + 1, versions[-1][1])])
    if not versions:
        raise InputError(f"{directory} holds no version up to its head, version {ledger.head.version}")
    return versions[-1][1]


def export_backup(directory: Path, verifier: Verifier, output: Path, version: int | None, is_best: bool) -> str:
    """Write `version`, by default the backup's head, and return its description.

    Release 0.7.0 could withdraw the number of a pin. Such a file gets no version in its metadata.
    """
    history = open_backup(directory)
    tree = _read_rosters(history, verifier)
    if version is None:
        version = _find_backup_head(directory, history)
        if is_best:
            if (best := history.ledger.evaluation.get_status().best) is None:
                raise InputError("the backup names no best version")
            version = best.version
    if (is_withdrawn := history.is_lost(version)) and version not in history.ledger.saved_pins:
        raise RefusalError(Reason.NOT_RETAINED, f"version {version} was lost, and its number names no model")
    if version not in history.complete_versions:
        versions = subtract_ranges(collect_ranges(history.complete_versions), history.lost_versions)
        raise InputError(f"version {version} is not in the backup, which holds {format_ranges(versions)}")
    if version > find_certified_version(history, tree, verifier) and are_certificates_required(history.sources, tree):
        raise IntegrityError(f"no quorum's certificate in the backup covers version {version}")
    write_version(output, history.read_manifest(version), history.genesis, history.build_model(version), is_withdrawn)
    return f"{'the withdrawn ' if is_withdrawn else ''}version {version}"
