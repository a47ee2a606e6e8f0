"""The audit's account of recomputation: what it recomputed, what members report, and what nobody verified."""

import logging
import os
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from volary.aggregator.recomputation import fetch_encoded_manifest, find_mismatch
from volary.aggregator.reports import VersionResult, authenticate_reports, drop_lost_history, publish_results
from volary.client.store_client import StoreClient
from volary.identity.signatures import Signer
from volary.operations.chain_checker import Finding, FindingCode
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError, IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.verification import VerificationReport, describe_alarm, find_unverified_versions
from volary.protocol.version_ranges import VersionRanges, collect_ranges, subtract_ranges

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class UnverifiedRange:
    first: int
    last: int
    reason: str


class VersionCoverage:
    def __init__(self, client: StoreClient, head_version: int, first_retained_version: int) -> None:
        self._client = client
        self._head_version = head_version
        self._first_retained_version = first_retained_version
        self._skipped_versions: defaultdict[str, list[int]] = defaultdict(list)
        """By reason."""
        self._lost_versions: VersionRanges = ()
        self.results: dict[int, VersionResult] = {}
        self.reports: dict[str, VerificationReport] = {}
        self.findings: list[Finding] = []

    async def recompute_versions(
        self, versions: Sequence[int] | None, report_progress: Callable[[int, int], None]
    ) -> None:
        """With `versions` None, try every retained version. A listed one that cannot be recomputed is an error."""
        if versions and max(versions) > self._head_version:
            raise InputError(f"version {max(versions)} is above the head, version {self._head_version}")
        candidates = range(self._head_version, self._first_retained_version - 1, -1) if versions is None else versions
        for index, version in enumerate(candidates):
            report_progress(index, len(candidates))
            manifest = await fetch_encoded_manifest(self._client, version)
            try:
                mismatch = await find_mismatch(self._client, manifest, os.cpu_count() or 1)
            except RefusalError as error:
                if versions is not None or error.reason is not Reason.NOT_RETAINED:
                    raise RefusalError(error.reason, f"version {version}: {error.message}") from error
                self._skipped_versions[error.message].append(version)
                continue
            self.results[version] = VersionResult(compute_hash(manifest), mismatch is None)
            if mismatch is not None:
                self.findings.append(Finding(FindingCode.WRONG_VERSION, version, mismatch))

    async def publish_results(self, signer: Signer) -> None:
        """An outage must not hide the findings, so it is only logged."""
        try:
            if self.results:
                await publish_results(self._client, signer, self.results)
        except IntegrityError as error:
            self.findings.append(Finding(FindingCode.CHAIN_BROKEN, None, str(error)))
        except (RefusalError, UnavailableError) as error:
            logger.warning("the store did not save the results of this audit: %s", error)

    async def load_reports(self) -> None:
        response = await self._client.get_verification_reports()
        polled = await self._client.poll_head()
        self._lost_versions = response.lost_versions
        for member_id, stored_report in authenticate_reports(self._client.verifier, response.reports).items():
            report = await drop_lost_history(self._client, stored_report, polled, response.lost_versions)
            manifest = await fetch_encoded_manifest(self._client, report.head_version)
            if compute_hash(manifest) != report.head_hash:
                message = f"{member_id} verified a chain in which this version has hash {report.head_hash}"
                self.findings.append(Finding(FindingCode.CHAIN_BROKEN, report.head_version, message))
                continue
            self.reports[member_id] = report
            if report.mismatched:
                self.findings.append(self._create_alarm_finding(member_id, report.mismatched))

    def _create_alarm_finding(self, member_id: str, versions: VersionRanges) -> Finding:
        message = describe_alarm(member_id, versions)
        confirmed = collect_ranges(version for version, result in self.results.items() if result.is_equal)
        if not subtract_ranges(versions, confirmed):
            message += f"; this audit's recomputation agrees with the store, so check or revoke {member_id}"
        return Finding(FindingCode.REPORTED_MISMATCH, versions[0][0], message)

    def list_unverified_ranges(self) -> list[UnverifiedRange]:
        """Return the versions that neither this audit nor any member's report has compared with a recomputation."""
        alarms = [item for report in self.reports.values() for item in report.mismatched]
        unconfirmed = find_unverified_versions(self._head_version, self.reports.values())
        remaining = subtract_ranges(unconfirmed, [*collect_ranges(self.results), *alarms, *self._lost_versions])
        versions_by_reason: Mapping[str, VersionRanges] = {
            **{reason: collect_ranges(versions) for reason, versions in self._skipped_versions.items()},
            "the payloads are past retention": ((1, self._first_retained_version - 1),),
            "no aggregator, and no audit by a replica or aggregator, has reported on it": remaining,
        }
        unverified = []
        for reason, versions in versions_by_reason.items():
            others = subtract_ranges(remaining, versions)
            unverified += [UnverifiedRange(first, last, reason) for first, last in subtract_ranges(remaining, others)]
            remaining = others
        return sorted(unverified, key=lambda item: item.first)
