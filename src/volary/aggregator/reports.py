"""Reads the members' verification reports, and adds results to this member's own."""

from collections.abc import Mapping
from dataclasses import dataclass

from volary.client.heads import VerifiedHead
from volary.client.store_client import StoreClient
from volary.identity.certificates import read_identity
from volary.identity.signatures import Signer, Verifier
from volary.protocol.chain import Manifest
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Signed
from volary.protocol.verification import MAX_RANGE_COUNT, VERIFIER_ROLES, VerificationReport
from volary.protocol.version_ranges import VersionRanges, collect_ranges, subtract_ranges
from volary.retry import Backoff


@dataclass(frozen=True)
class VersionResult:
    manifest_hash: str
    is_equal: bool
    """Whether the version equals its recomputation."""


def authenticate_reports(verifier: Verifier, signed_reports: Mapping[str, Signed]) -> dict[str, VerificationReport]:
    """Raise IntegrityError unless each report is signed by the member under whose ID the store lists it."""
    reports = {}
    for member_id, signed in signed_reports.items():
        signer = read_identity(signed.certificate)
        if signer.member_id != member_id or signer.role not in VERIFIER_ROLES:
            raise IntegrityError(f"the report of {member_id} is signed by {signer.role} {signer.member_id}")
        reports[member_id], _ = verifier.verify(signed, VerificationReport, signer.role)
    return reports


async def drop_lost_history(
    client: StoreClient, report: VerificationReport, polled: VerifiedHead, lost_versions: VersionRanges
) -> VerificationReport:
    """Return `report`, or what remains of it if the store has declared its head lost.

    Its confirmations can no longer be tied to the chain. Its alarms for versions that were not lost remain.
    """
    if subtract_ranges([(report.head_version, report.head_version)], lost_versions):
        return report
    if report.head_version <= polled.head.version:
        manifests = await client.get_manifests(report.head_version, report.head_version)
        if report.head_hash in map(compute_hash, manifests):
            return report
    mismatched = subtract_ranges(report.mismatched, lost_versions)[:MAX_RANGE_COUNT]
    return VerificationReport(report.number, polled.head.version, polled.head.hash, (), mismatched)


async def publish_results(client: StoreClient, signer: Signer, results: Mapping[int, VersionResult]) -> None:
    """`results` is by version. A result replaces this member's earlier one."""
    matched = collect_ranges(version for version, result in results.items() if result.is_equal)
    mismatched = collect_ranges(version for version, result in results.items() if not result.is_equal)
    backoff = Backoff(client.timeout)
    while True:
        response = await client.get_own_report()
        reports = authenticate_reports(client.verifier, response.reports)
        previous = reports.get(signer.identity.member_id) or VerificationReport(0, 0, "", (), ())
        polled = await client.poll_head(previous.head_version)
        head, previous = polled.head, await drop_lost_history(client, previous, polled, response.lost_versions)
        hashes = [(version, result.manifest_hash) for version, result in results.items()]
        hashes += [(previous.head_version, previous.head_hash)] if previous.number else []
        await _check_one_chain(client, [*hashes, (head.version, head.hash)])
        report = VerificationReport(
            number=previous.number + 1,
            head_version=head.version,
            head_hash=head.hash,
            # A full report drops the oldest confirmations, and keeps the oldest alarms.
            matched=subtract_ranges(previous.matched + matched, mismatched)[-MAX_RANGE_COUNT:],
            mismatched=subtract_ranges(previous.mismatched + mismatched, matched)[:MAX_RANGE_COUNT],
        )
        try:
            return await client.put_verification_report(signer.sign(report, client.verifier.chain_id))
        except RefusalError as error:
            if error.reason is not Reason.REPORT_CONFLICT or backoff.is_expired:
                raise
            await backoff.wait()


async def _check_one_chain(client: StoreClient, hashes: list[tuple[int, str]]) -> None:
    """Otherwise a replica could show this member correct versions, and have it sign for the head of wrong ones."""
    remaining = set(hashes)
    async for page in client.iterate_manifests(min(hashes)[0], max(hashes)[0]):
        remaining -= {(decode_object(encoded, Manifest).version, compute_hash(encoded)) for encoded in page}
    for version, manifest_hash in sorted(remaining):
        raise IntegrityError(f"the store served version {version} with hash {manifest_hash}, which is not in its chain")
