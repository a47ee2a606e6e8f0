"""Downloads the chain and checks it: links, rosters, promises 1 to 3, recomputation and acknowledgements.

Invariant: the verdict is `passed` only if every version was compared with a recomputation, here or by a member.
An audit that continues from a position reports what a full one would, except an update whose first outcome is more
than OVERLAP_VERSION_COUNT versions before the previous audit's head, and its second after that head.
"""

import contextlib
import math
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, NamedTuple

from msgspec.structs import replace

from volary.aggregator.recomputation import find_rollback_mismatch
from volary.client.heads import VerifiedHead
from volary.client.lineage import is_version_in_chain
from volary.client.store_client import StoreClient
from volary.concurrency import map_concurrently
from volary.identity.roster import compute_roster_hash, validate_roster_change
from volary.identity.signatures import Signer
from volary.operations.audit_position import (
    AuditPosition,
    LogPosition,
    load_position,
    read_acknowledgements,
    save_position,
)
from volary.operations.chain_checker import ChainChecker, Finding, FindingCode
from volary.operations.durability import find_durability_problems
from volary.operations.version_coverage import UnverifiedRange, VersionCoverage
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement, UpdateState
from volary.protocol.roster import Role, Roster, Signed, decode_roster
from volary.protocol.version_ranges import VersionRanges, format_ranges, subtract_ranges
from volary.store.segments.encoding import unpack_block

OVERLAP_VERSION_COUNT = 1024
"""At least this many of the newest versions are checked again by the next audit."""
_PAGE_SIZE = 128
_CONCURRENT_REQUEST_COUNT = 8
_UNRELIABLE_CODES = (FindingCode.CHAIN_BROKEN, FindingCode.ROSTER_INVALID, FindingCode.RECORD_MISSING)
"""One replica's answers can cause them, so no position is saved after one."""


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
    position_path: Path | None = None
    """If set, the audit continues from the position in this file, and saves the next one there."""
    is_full: bool = False
    """True: start at version 0, whatever the file holds."""


@dataclass
class AuditReport:
    head_version: int
    head_hash: str
    first_version: int = 0
    """An earlier audit has checked the versions before it. The counts and the findings include those."""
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

    def set_verdict(self) -> None:
        self.verdict = "failed" if self.findings else "incomplete" if self.unverified_ranges else "passed"


class _Log(NamedTuple):
    acknowledgements: list[Acknowledgement]
    end: LogPosition


async def audit_store(
    client: StoreClient, scope: AuditScope, report_progress: Callable[[int, int], None] = lambda *_: None
) -> AuditReport:
    """Audit up to the current head. Bytes that do not match their hash raise IntegrityError."""
    position = load_position(scope.position_path) if scope.position_path and not scope.is_full else None
    logs = _read_logs(client, scope, position)
    polled = await client.poll_head()
    report = AuditReport(polled.head.version, polled.head.hash, are_records_checked=scope.can_read_records)
    if position and not await _can_continue(client, position, polled, report):
        position, logs = None, _read_logs(client, scope, None)
    await _check_coverage(client, scope, report, report_progress)
    acknowledgements = [item for log in logs.values() for item in log.acknowledgements]
    with contextlib.closing(ChainChecker(position.checker if position else None, acknowledgements)) as checker:
        next_position = await _check_chain(client, checker, position, report, report_progress)
        versions = {item: await _check_acknowledgement(client, checker, item, report) for item in acknowledgements}
    if scope.position_path and next_position and all(item.code not in _UNRELIABLE_CODES for item in report.findings):
        try:
            save_position(scope.position_path, _add_logs(next_position, logs, versions))
        except OSError as error:
            report.warnings.append(f"cannot save {scope.position_path}, so the next audit repeats this one: {error}")
    for problem in await find_durability_problems(client):
        if problem.is_failure:
            report.findings.append(Finding(FindingCode(problem.code), problem.version, problem.message))
        else:
            report.warnings.append(problem.message)
    report.set_verdict()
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


def _read_logs(client: StoreClient, scope: AuditScope, position: AuditPosition | None) -> dict[str, _Log]:
    logs = {}
    for directory in scope.state_directories:
        key = str(directory.resolve())
        saved, end = read_acknowledgements(directory, position.logs.get(key) if position else None)
        acknowledgements = [client.verifier.verify(signed, Acknowledgement, Role.REPLICA)[0] for signed in saved]
        logs[key] = _Log([*(position.open_acknowledgements.get(key, ()) if position else ()), *acknowledgements], end)
    return logs


def _add_logs(
    position: AuditPosition, logs: Mapping[str, _Log], versions: Mapping[Acknowledgement, int | None]
) -> AuditPosition:
    """`versions` has the version of each acknowledgement's outcome."""
    last_version = decode_object(position.checker.manifest, Manifest).version
    open_acknowledgements = {
        key: [item for item in dict.fromkeys(log.acknowledgements) if (versions[item] or math.inf) > last_version]
        for key, log in logs.items()
    }
    return replace(
        position,
        logs=position.logs | {key: log.end for key, log in logs.items()},
        open_acknowledgements=position.open_acknowledgements | open_acknowledgements,
    )


async def _can_continue(client: StoreClient, position: AuditPosition, head: VerifiedHead, report: AuditReport) -> bool:
    """Add a finding if the store has replaced the audited version without declaring it lost."""
    manifest, manifest_hash = decode_object(data := position.checker.manifest, Manifest), compute_hash(data)
    if manifest.genesis_hash != head.manifest.genesis_hash or position.are_records_checked < report.are_records_checked:
        return False
    if manifest.version <= head.head.version and await is_version_in_chain(
        client, head, manifest.version, manifest_hash
    ):
        return True
    if subtract_ranges([(manifest.version, manifest.version)], (await client.get_verification_reports()).lost_versions):
        message = f"an earlier audit checked this version with hash {manifest_hash}, which is no longer in the chain"
        report.findings.append(Finding(FindingCode.CHAIN_BROKEN, manifest.version, message))
    return False


async def _check_chain(
    client: StoreClient,
    checker: ChainChecker,
    start: AuditPosition | None,
    report: AuditReport,
    report_progress: Callable[[int, int], None],
) -> AuditPosition | None:
    """Return the position from which the next audit continues, or None if the chain is too short to have one."""
    manifest = decode_object(start.checker.manifest, Manifest) if start else None
    rosters = await _check_rosters(client, report, manifest.seal.roster_hash if manifest and manifest.seal else None)
    roster_ordinals = {name: ordinal for ordinal, name in enumerate(rosters, start.roster_count if start else 1)}
    report.roster_count = max(roster_ordinals.values(), default=0)
    findings = list(start.findings) if start else []
    if start and manifest:
        report.first_version, report.merged_count = manifest.version + 1, start.merged_count
        report.rejected_count = start.rejected_count
    position, recent_positions = start, deque[AuditPosition](maxlen=1 + OVERLAP_VERSION_COUNT // _PAGE_SIZE)
    async for page in client.iterate_manifests(report.first_version, report.head_version, _PAGE_SIZE, True):
        manifests = [decode_object(encoded, Manifest) for encoded in page]
        report_progress(manifests[0].version, report.head_version + 1)
        findings += await _check_page(client, checker, page, rosters, report)
        for manifest in manifests:
            is_unchecked = manifest.rollback and manifest.version not in report.recomputed_versions
            if is_unchecked and (mismatch := await find_rollback_mismatch(client, manifest)):
                findings.append(Finding(FindingCode.WRONG_VERSION, manifest.version, mismatch))
        if len(page) == _PAGE_SIZE and (seal := manifests[-1].seal):
            counts = roster_ordinals.get(seal.roster_hash, 0), report.merged_count, report.rejected_count
            recent_positions.append(AuditPosition(checker.get_state(), report.are_records_checked, *counts))
            position = recent_positions[0] if len(recent_positions) == recent_positions.maxlen else position
    if checker.head_hash != report.head_hash:
        message = f"the chain ends in {checker.head_hash}, the signed head is {report.head_hash}"
        findings.append(Finding(FindingCode.CHAIN_BROKEN, report.head_version, message))
    findings = list(dict.fromkeys([*findings, *checker.find_duplicates()]))
    report.findings += findings
    if position and start:
        position = replace(position, logs=start.logs, open_acknowledgements=start.open_acknowledgements)
    return position and replace(position, findings=tuple(findings))


async def _check_rosters(client: StoreClient, report: AuditReport, checked_hash: str | None) -> dict[str, Roster]:
    """Return by hash the rosters from `checked_hash`, or else the first one, up to the last that was authorized."""
    roster, signed = await client.get_roster()
    chain = [signed]
    while roster.parent is not None and compute_roster_hash(chain[-1]) != checked_hash:
        data = await client.get_blob(BlobKind.CHAIN, roster.parent)
        roster = decode_roster(data)
        chain.append(decode_object(data, Signed))
    rosters: dict[str, Roster] = {}
    current, current_hash = None, None
    if checked_hash is not None and compute_roster_hash(chain[-1]) == checked_hash:
        chain.pop()
        current = rosters[current_hash := checked_hash] = roster
    for signed in reversed(chain):
        try:
            current = validate_roster_change(current, current_hash, signed, client.verifier)
        except RefusalError as error:
            number = current.number + 1 if current else 0
            report.findings.append(Finding(FindingCode.ROSTER_INVALID, None, f"roster {number}: {error}"))
            break
        current_hash = compute_roster_hash(signed)
        rosters[current_hash] = current
    return rosters


async def _check_page(
    client: StoreClient, checker: ChainChecker, page: list[bytes], rosters: dict[str, Roster], report: AuditReport
) -> list[Finding]:
    manifests, findings = [decode_object(encoded, Manifest) for encoded in page], []
    if not report.are_records_checked:
        versions = [manifest.version for manifest in manifests]
        listed_updates = await map_concurrently(client.get_version_updates, versions, _CONCURRENT_REQUEST_COUNT)
        for encoded, updates in zip(page, listed_updates, strict=True):
            findings += checker.check_redacted_version(encoded, updates, rosters)
            report.merged_count += len(updates.merged_ids)
            report.rejected_count += len(updates.rejected_ids)
        return findings
    for encoded, manifest, data in zip(page, manifests, await _fetch_records(client, manifests), strict=True):
        if data is None:
            message = f"no replica serves its record, {manifest.record_hash}, so its outcomes are not checked"
            findings.append(Finding(FindingCode.RECORD_MISSING, manifest.version, message))
        record = VersionRecord((), ()) if data is None else decode_object(data, VersionRecord)
        findings += checker.check_version(encoded, record, rosters)
        report.merged_count += len(record.merged)
        report.rejected_count += len(record.rejected)
    return findings


async def _fetch_records(client: StoreClient, manifests: Sequence[Manifest]) -> list[bytes | None]:
    """Archived records come in compressed blocks. Each record is identified by its hash, wherever it came from."""
    records: dict[str, bytes] = {}
    for manifest in manifests:
        if manifest.record_hash not in records:
            with contextlib.suppress(IntegrityError):
                if block := await client.get_record_block(manifest.version):
                    records |= {compute_hash(record): record for record in unpack_block(block)}
            if manifest.record_hash not in records:
                break
    names = list({manifest.record_hash for manifest in manifests} - records.keys())

    async def fetch_record(name: str) -> None:
        try:
            records[name] = await client.get_blob(BlobKind.CHAIN, name)
        except RefusalError as error:
            if error.reason is not Reason.NOT_FOUND:
                raise

    await map_concurrently(fetch_record, names, _CONCURRENT_REQUEST_COUNT)
    return [records.get(manifest.record_hash) for manifest in manifests]


async def _check_acknowledgement(
    client: StoreClient, checker: ChainChecker, acknowledgement: Acknowledgement, report: AuditReport
) -> int | None:
    """Return the version of its outcome, or None if it has none up to the head."""
    report.acknowledgement_count += 1
    if (version := checker.find_outcome_version(acknowledgement)) is not None:
        return version
    outcome = await client.get_outcome(acknowledgement.update_id, acknowledgement.base_version)
    if (
        outcome.version
        and outcome.version < report.first_version
        and outcome.trainer in (None, acknowledgement.trainer)
    ):
        return outcome.version
    if outcome.state is UpdateState.PENDING or (outcome.version or 0) > report.head_version:
        report.pending_count += 1
    else:
        message = (
            f"update {acknowledgement.update_id} of {acknowledgement.trainer}, acknowledged in epoch "
            f"{acknowledgement.epoch}, is in no version as it was acknowledged; the store reports {outcome.state}"
        )
        report.findings.append(Finding(FindingCode.UPDATE_LOST, None, message))
    return None
