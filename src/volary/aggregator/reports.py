"""Reads the members' verification reports, and adds results to this member's own."""

from collections.abc import Mapping

from volary.client.store_client import StoreClient
from volary.identity.certificates import read_identity
from volary.identity.signatures import Signer, Verifier
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.verification import MAX_RANGE_COUNT, VERIFIER_ROLES, VerificationReport, VerificationReports
from volary.protocol.version_ranges import collect_ranges, subtract_ranges
from volary.retry import Backoff


def authenticate_reports(verifier: Verifier, response: VerificationReports) -> dict[str, VerificationReport]:
    """Raise IntegrityError unless each report is signed by the member under whose ID the store lists it."""
    reports = {}
    for member_id, signed in response.reports.items():
        signer = read_identity(signed.certificate)
        if signer.member_id != member_id or signer.role not in VERIFIER_ROLES:
            raise IntegrityError(f"the report of {member_id} is signed by {signer.role} {signer.member_id}")
        reports[member_id], _ = verifier.verify(signed, VerificationReport, signer.role)
    return reports


async def publish_results(client: StoreClient, signer: Signer, results: Mapping[int, bool]) -> None:
    """Save whether each version equals its recomputation. A result replaces this member's earlier one."""
    matched = collect_ranges(version for version, is_equal in results.items() if is_equal)
    mismatched = collect_ranges(version for version, is_equal in results.items() if not is_equal)
    backoff = Backoff(client.timeout)
    while True:
        reports = authenticate_reports(client.verifier, await client.get_verification_reports())
        previous = reports.get(signer.identity.member_id) or VerificationReport(0, 0, "", (), ())
        head = (await client.poll_head(previous.head_version)).head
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
