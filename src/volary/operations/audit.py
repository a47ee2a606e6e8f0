"""Downloads the chain and checks it: links, rosters, promises 1 to 3, recomputation and acknowledgements."""

import contextlib
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from volary.aggregation.step import RULE_VERSION
from volary.aggregator.remote import read_remote_blobs
from volary.aggregator.worker import compute_version
from volary.client.store_client import StoreClient
from volary.identity.roster import compute_roster_hash, validate_roster_change
from volary.operations.chain_checker import ChainChecker, Finding, FindingCode, list_entries
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError
from volary.protocol.messages import Acknowledgement, SealedBuffer, UpdateState
from volary.protocol.roster import Role, Roster, Signed, decode_roster
from volary.trainer.state import ACKNOWLEDGEMENTS_FILE_NAME

_PAGE_SIZE = 256


@dataclass(frozen=True)
class AuditScope:
    recomputed_versions: Sequence[int] | None = ()
    """None: from the head downward, as far as payloads are retained."""
    state_directories: Sequence[Path] = ()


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


async def audit_store(
    client: StoreClient, scope: AuditScope, report_progress: Callable[[int, int], None] = lambda *_: None
) -> AuditReport:
    """Audit up to the current head. Bytes that do not match their hash raise IntegrityError."""
    saved = [signed for directory in scope.state_directories for signed in read_acknowledgements(directory)]
    head = (await client.poll_head()).head
    report = AuditReport(head.version, head.hash)
    await _recompute_versions(client, scope.recomputed_versions, report, report_progress)
    rosters = await _check_rosters(client, report)
    with contextlib.closing(ChainChecker()) as checker:
        for first in range(0, head.version + 1, _PAGE_SIZE):
            report_progress(first, head.version + 1)
            page = await client.get_manifests(first, min(first + _PAGE_SIZE - 1, head.version))
            await _check_page(client, checker, page, rosters, report)
        if checker.head_hash != head.hash:
            message = f"the chain ends in {checker.head_hash}, the signed head is {head.hash}"
            report.findings.append(Finding(FindingCode.CHAIN_BROKEN, head.version, message))
        for signed in saved:
            acknowledgement, _ = client.verifier.verify(signed, Acknowledgement, Role.REPLICA)
            await _check_acknowledgement(client, checker, acknowledgement, report)
    return report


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
    record_hashes = [decode_object(encoded, Manifest).record_hash for encoded in page]
    for encoded, data in zip(page, await read_remote_blobs(client, BlobKind.CHAIN, record_hashes), strict=True):
        record = decode_object(data, VersionRecord)
        report.findings += checker.check_version(encoded, record, rosters)
        report.merged_count += len(record.merged)
        report.rejected_count += len(record.rejected)


async def _recompute_versions(
    client: StoreClient,
    versions: Sequence[int] | None,
    report: AuditReport,
    report_progress: Callable[[int, int], None],
) -> None:
    if versions and max(versions) > report.head_version:
        raise InputError(f"version {max(versions)} is above the head, version {report.head_version}")
    candidates = range(report.head_version, 0, -1) if versions is None else versions
    for index, version in enumerate(candidates):
        report_progress(index, len(candidates))
        (encoded,) = await client.get_manifests(version, version)
        try:
            recomputed = await recompute_manifest(client, decode_object(encoded, Manifest))
        except RefusalError as error:
            if versions is not None or error.reason is not Reason.NOT_RETAINED:
                raise
            return
        report.recomputed_versions.append(version)
        if recomputed != encoded:
            message = f"recomputation gives hash {compute_hash(recomputed)}, the chain has {compute_hash(encoded)}"
            report.findings.append(Finding(FindingCode.WRONG_VERSION, version, message))


async def recompute_manifest(client: StoreClient, manifest: Manifest) -> bytes:
    """Raise RefusalError `not_retained` if the payloads are deleted, or this release lacks the rule's version."""
    seal, version = manifest.seal, manifest.version
    if seal is None or manifest.parent is None:
        raise IntegrityError(f"version {version} has no seal or no parent")
    if seal.rule_version != RULE_VERSION:
        message = f"version {version} needs rule version {seal.rule_version}, this release has {RULE_VERSION}"
        raise RefusalError(Reason.NOT_RETAINED, message)

    async def read_blobs(kind: BlobKind, names: Sequence[str]) -> list[bytes]:
        try:
            return await read_remote_blobs(client, kind, names)
        except RefusalError as error:
            if kind is BlobKind.UPDATE and error.reason is Reason.NOT_FOUND:
                raise RefusalError(Reason.NOT_RETAINED, f"the payloads of version {version} are deleted") from error
            raise

    record = decode_object(await client.get_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord)
    buffer = SealedBuffer(manifest.parent, seal, tuple(list_entries(record)))
    return (await compute_version(buffer, read_blobs, os.cpu_count() or 1)).manifest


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
