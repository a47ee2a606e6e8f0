"""Figures of the dashboard, computed from the most recent versions. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.roster import get_bank


class VersionSummary(msgspec.Struct, frozen=True):
    version: int
    time: float
    merged_count: int
    rejected_count: int


class BankSummary(msgspec.Struct):
    merged_count: int = 0
    rejected_count: int = 0
    weight_sum: float = 0.0


class ChainSummary(msgspec.Struct, frozen=True):
    versions: list[VersionSummary]
    commits_per_minute: float | None
    """None until two seal times span a positive interval."""
    merged_updates_per_second: float | None
    staleness_counts: list[tuple[int, int]]
    """(staleness, merged updates), ascending."""
    rejection_counts: list[tuple[str, int]]
    """(reason, rejected updates), most frequent first."""
    banks: dict[str, BankSummary]


def summarize_versions(versions: Sequence[tuple[Manifest, VersionRecord]], scope: AttributionScope) -> ChainSummary:
    """Staleness, rejections and banks cover only `scope`: two summaries differ by exactly one version's updates."""
    summaries = []
    staleness_counts: Counter[int] = Counter()
    rejection_counts: Counter[str] = Counter()
    banks: defaultdict[str, BankSummary] = defaultdict(BankSummary)
    for manifest, record in sorted(versions, key=lambda pair: pair[0].version):
        if manifest.seal is None:
            continue
        summaries.append(VersionSummary(manifest.version, manifest.seal.time, len(record.merged), len(record.rejected)))
        visible = scope.redact_record(record)
        for merged in visible.merged:
            staleness_counts[manifest.version - 1 - merged.base_version] += 1
            bank = banks[get_bank(merged.trainer)]
            bank.merged_count += 1
            bank.weight_sum += merged.weight
        for rejected in visible.rejected:
            rejection_counts[rejected.reason] += 1
            banks[get_bank(rejected.trainer)].rejected_count += 1
    duration = summaries[-1].time - summaries[0].time if summaries else 0.0
    later_merged_count = sum(summary.merged_count for summary in summaries[1:])
    return ChainSummary(
        versions=summaries,
        commits_per_minute=60 * (len(summaries) - 1) / duration if duration > 0 else None,
        merged_updates_per_second=later_merged_count / duration if duration > 0 else None,
        staleness_counts=sorted(staleness_counts.items()),
        rejection_counts=rejection_counts.most_common(),
        banks=dict(banks),
    )
