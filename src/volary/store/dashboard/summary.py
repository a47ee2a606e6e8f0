"""Figures of the dashboard, computed from the most recent versions. No I/O."""

from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec

from volary.protocol.attribution import AttributionScope
from volary.protocol.chain import Manifest, VersionRecord


class VersionSummary(msgspec.Struct, frozen=True):
    version: int
    time: float
    merged_count: int
    rejected_count: int


class TrainerTotals(msgspec.Struct, array_like=True):
    merged_count: int = 0
    rejected_count: int = 0
    weight_sum: float = 0.0


class ChainSummary(msgspec.Struct, frozen=True):
    versions: list[VersionSummary]
    staleness_counts: list[tuple[int, int]]
    """(staleness, merged updates), ascending."""
    rejection_counts: list[tuple[str, int]]
    """(reason, rejected updates), most frequent first."""
    trainer_totals: dict[str, TrainerTotals]


def summarize_versions(versions: Sequence[tuple[Manifest, VersionRecord]], scope: AttributionScope) -> ChainSummary:
    """Staleness, rejections and totals cover only `scope`: two summaries differ by exactly one version's updates."""
    summaries = []
    staleness_counts: Counter[int] = Counter()
    rejection_counts: Counter[str] = Counter()
    totals: defaultdict[str, TrainerTotals] = defaultdict(TrainerTotals)
    for manifest, record in sorted(versions, key=lambda pair: pair[0].version):
        if manifest.seal is None:
            continue
        summaries.append(VersionSummary(manifest.version, manifest.seal.time, len(record.merged), len(record.rejected)))
        visible = scope.redact_record(record)
        for merged in visible.merged:
            staleness_counts[manifest.version - 1 - merged.base_version] += 1
            totals[merged.trainer].merged_count += 1
            totals[merged.trainer].weight_sum += merged.weight
        for rejected in visible.rejected:
            rejection_counts[rejected.reason] += 1
            totals[rejected.trainer].rejected_count += 1
    return ChainSummary(summaries, sorted(staleness_counts.items()), rejection_counts.most_common(), dict(totals))
