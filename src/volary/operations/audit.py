"""Downloads the chain and checks it: links, rosters, promises 1 to 3, recomputation and acknowledgements.

Invariant: the verdict is `passed` only if every version was compared with a recomputation, here or by a member.
"""

import contextlib
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from volary.aggregator.recomputation import find_rollback_mismatch, read_remote_blobs
from volary.client.store_client import StoreClient
from volary.concurrency import map_concurrently
from volary.identity.roster import compute_roster_hash, validate_roster_change
from volary.identity.signatures import Signer
from volary.operations.chain_checker import ChainChecker, Finding, FindingCode
from volary.operations.durability import find_durability_problems
from volary.operations.version_coverage import UnverifiedRange, VersionCoverage
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import InputError, RefusalError
from volary.protocol.messages import Acknowledgement, UpdateState
from volary.protocol.roster import Role, Roster, Signed, decode_roster
from volary.protocol.version_ranges import VersionRanges, format_ranges
from volary.trainer.state import ACKNOWLEDGEMENTS_FILE_NAME

_PAGE_SIZE = 256


@dataclass(frozen=True)
class AuditScope:
    recomputed_versions: Sequence[int] | None = ()
    """None: every version whose payloads are retained."""
    state_directories: Sequence[Path] = ()
    can_read_records: bool = True
    """False for a trainer or observer, which gets only the update IDs and its own bank's outcomes."""
    signer: Signer | None = None
    """If set, the results of recomputation are added to this member's report in the store."""
    required_from_version: int | None = None
    """If set, an unverified version from this one on is a finding."""


@dataclass
class AuditReport:
    head_version: int
    head_hash: str
    roster_count: int = 0
    merged_count: int = 0
    rejected_count: int = 0
    recomputed_versions: list[int] = field(default_factory=list)
    acknowledgement_count: int = 0
    pending_count: int = 0
    """Acknowledged updates whose outcome comes after `head_version`."""
    findings: list[Finding] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    are_records_checked: bool = True
    verified_by: dict[str, VersionRanges] = field(default_factory=dict)
    """By member: the versions that its signed report confirms."""
    unverified_ranges: list[UnverifiedRange] = field(default_factory=list)
    verdict: Literal["passed", "incomplete", "failed"] = "incomplete"


async def audit_store(
    client: StoreClient, scope: AuditScope, report_progress: Callable[[int, int], None] = lambda *_: None
) -> AuditReport:
    """Audit up to the current head. Bytes that do not match their hash raise IntegrityError."""
    saved = [signed for directory in scope.state_directories for signed in read_acknowledgements(directory)]
    head = (await client.poll_head()).head
    report = AuditReport(head.version, head.hash, are_records_checked=scope.can_read_records)
    await _check_coverage(client, scope, report, report_progress)
    rosters = await _check_rosters(client, report)
    with contextlib.closing(ChainChecker()) as checker:
        async for page in client.iterate_manifests(0, head.version, _PAGE_SIZE):
            report_progress(decode_object(page[0], Manifest).version, head.version + 1)
            await _check_page(client, checker, page, rosters, report)
            for manifest in (decode_object(encoded, Manifest) for encoded in page):
                is_unchecked = manifest.rollback and manifest.version not in report.recomputed_versions
                if is_unchecked and (mismatch := await find_rollback_mismatch(client, manifest)):
                    report.findings.append(Finding(FindingCode.WRONG_VERSION, manifest.version, mismatch))
        if checker.head_hash != head.hash:
            message = f"the chain ends in {checker.head_hash}, the signed head is {head.hash}"
            report.findings.append(Finding(FindingCode.CHAIN_BROKEN, head.version, message))
        for signed in saved:
            acknowledgement, _ = client.verifier.verify(signed, Acknowledgement, Role.REPLICA)
            await _check_acknowledgement(client, checker, acknowledgement, report)
    for problem in await find_durability_problems(client):
        if problem.is_failure:
            report.findings.append(Finding(FindingCode(problem.code), problem.version, problem.message))
        else:
            report.warnings.append(problem.message)
    report.verdict = "failed" if report.findings else "incomplete" if report.unverified_ranges else "passed"
    return report


async def _check_coverage(
    client: StoreClient, scope: AuditScope, report: AuditReport, report_progress: Callable[[int, int], None]
) -> None:
    first_retained_version = (await client.get_verification_reports()).first_retained_version
    coverage = VersionCoverage(client, report.head_version, first_retained_version)
    await coverage.recompute_versions(scope.recomputed_versions, report_progress)
    if scope.signer is not None:
        await coverage.publish_results(scope.signer)
    await coverage.load_reports()
    report.findings += coverage.findings
    report.recomputed_versions = list(coverage.results)
    report.verified_by = {member_id: item.matched for member_id, item in coverage.reports.items() if item.matched}
    report.unverified_ranges = coverage.list_unverified_ranges()
    for item in report.unverified_ranges:
        if scope.required_from_version is not None and item.last >= scope.required_from_version:
            versions = ((max(item.first, scope.required_from_version), item.last),)
            report.findings.append(Finding(FindingCode.NOT_VERIFIED, None, f"{format_ranges(versions)}: {item.reason}"))


def read_acknowledgements(state_directory: Path) -> list[Signed]:
    """Return a trainer's saved acknowledgements, without a last line that is still being written."""
    if not state_directory.is_dir():
        raise InputError(f"state directory {state_directory} does not exist")
    path = state_directory / ACKNOWLEDGEMENTS_FILE_NAME
    data = path.read_bytes() if path.exists() else b""
    try:
        return msgspec.json.Decoder(Signed).decode_lines(data[: data.rfind(b"\n") + 1])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error


async def _check_rosters(client: StoreClient, report: AuditReport) -> dict[str, Roster]:
    """Return by hash the rosters from the first one up to the last that was authorized."""
    roster, signed = await client.get_roster()
    chain = [signed]
    while roster.parent is not None:
        data = await client.get_blob(BlobKind.CHAIN, roster.parent)
        roster = decode_roster(data)
        chain.append(decode_object(data, Signed))
    rosters: dict[str, Roster] = {}
    current, current_hash = None, None
    for number, signed in enumerate(reversed(chain)):
        try:
            current = validate_roster_change(current, current_hash, signed, client.verifier)
        except RefusalError as error:
            report.findings.append(Finding(FindingCode.ROSTER_INVALID, None, f"roster {number}: {error}"))
            break
        current_hash = compute_roster_hash(signed)
        rosters[current_hash] = current
    report.roster_count = len(rosters)
    return rosters


async def _check_page(
    client: StoreClient, checker: ChainChecker, page: list[bytes], rosters: dict[str, Roster], report: AuditReport
) -> None:
    if not report.are_records_checked:
        versions = [decode_object(encoded, Manifest).version for encoded in page]
        for encoded, updates in zip(page, await map_concurrently(client.get_version_updates, versions, 8), strict=True):
            report.findings += checker.check_redacted_version(encoded, updates, rosters)
            report.merged_count += len(updates.merged_ids)
            report.rejected_count += len(updates.rejected_ids)
        return
    record_hashes = [decode_object(encoded, Manifest).record_hash for encoded in page]
    for encoded, data in zip(page, await read_remote_blobs(client, BlobKind.CHAIN, record_hashes), strict=True):
        record = decode_object(data, VersionRecord)
        report.findings += checker.check_version(encoded, record, rosters)
        report.merged_count += len(record.merged)
        report.rejected_count += len(record.rejected)


async def _check_acknowledgement(
    client: StoreClient, checker: ChainChecker, acknowledgement: Acknowledgement, report: AuditReport
) -> None:
    report.acknowledgement_count += 1
    if checker.has_outcome(acknowledgement):
        return
    outcome = await client.get_outcome(acknowledgement.update_id)
    if outcome.state is UpdateState.PENDING or (outcome.version or 0) > report.head_version:
        report.pending_count += 1
    else:
        message = (
            f"update {acknowledgement.update_id} of {acknowledgement.trainer}, acknowledged in epoch "
            f"{acknowledgement.epoch}, is in no version as it was acknowledged; the store reports {outcome.state}"
        )
        report.findings.append(Finding(FindingCode.UPDATE_LOST, None, message))
