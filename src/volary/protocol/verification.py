"""Signed statements of which versions a member has recomputed. They outlast the payloads that recomputation needs."""

from collections.abc import Iterable, Mapping

import msgspec

from volary.protocol.encoding import Count, Hash, PositiveCount, compute_hash, encode_object
from volary.protocol.roster import Role, Signed
from volary.protocol.version_ranges import VersionRanges, format_ranges, subtract_ranges

VERIFIER_ROLES = frozenset({Role.REPLICA, Role.AGGREGATOR})
"""The roles that may read updates."""
MAX_RANGE_COUNT = 256
"""In each list of a report."""
MAX_REPORT_SIZE = 12 * 1024


class VerificationReport(msgspec.Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    """Every result of one member. Sent as the body of a `Signed`; it replaces the report with the previous `number`.

    An unknown field would be skipped recursively, so that decoding would depend on the depth of the reader's stack.
    """

    number: PositiveCount
    head_version: Count
    """No range extends above it."""
    head_hash: Hash
    """Binds the ranges to one history."""
    matched: VersionRanges
    mismatched: VersionRanges

    def __post_init__(self) -> None:
        for ranges in (self.matched, self.mismatched):
            is_valid = all(0 < first <= last <= self.head_version for first, last in ranges)
            if len(ranges) > MAX_RANGE_COUNT or not is_valid:
                raise ValueError(f"expected at most {MAX_RANGE_COUNT} ranges within 1 to {self.head_version}")


class VerificationReports(msgspec.Struct, frozen=True):
    reports: dict[str, Signed]
    """By member ID, for the current members."""
    first_retained_version: int
    """The payloads of earlier versions are past retention. It is one replica's hint."""
    statement: Signed | None = None
    """With `needs_quorum`: the `ReportsStatement`."""
    lost_versions: VersionRanges = ()
    """Set by the client, from `statement`."""


def compute_reports_hash(reports: Mapping[str, Signed]) -> str:
    return compute_hash(encode_object(sorted(reports.items())))


def find_unverified_versions(head_version: int, reports: Iterable[VerificationReport]) -> VersionRanges:
    return subtract_ranges([(1, head_version)], (item for report in reports for item in report.matched))


def describe_alarm(member_id: str, versions: VersionRanges) -> str:
    return f"{member_id} reports that its recomputation differs from {format_ranges(versions)}"
