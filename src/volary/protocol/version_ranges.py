"""Sets of versions as ascending, disjoint (first, last) pairs."""

from collections.abc import Iterable
from typing import TypeAlias

from volary.protocol.encoding import Count

VersionRanges: TypeAlias = tuple[tuple[Count, Count], ...]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> VersionRanges:
    """Return the union of `ranges`, which may overlap, be empty and come in any order."""
    merged: list[tuple[int, int]] = []
    for first, last in sorted(ranges):
        if merged and first <= merged[-1][1] + 1:
            merged[-1] = (merged[-1][0], max(merged[-1][1], last))
        elif first <= last:
            merged.append((first, last))
    return tuple(merged)


def collect_ranges(versions: Iterable[int]) -> VersionRanges:
    return merge_ranges((version, version) for version in versions)


def subtract_ranges(ranges: Iterable[tuple[int, int]], removed: Iterable[tuple[int, int]]) -> VersionRanges:
    parts, removed = [], merge_ranges(removed)
    for first, last in ranges:
        start = first
        for removed_first, removed_last in removed:
            parts.append((start, min(last, removed_first - 1)))
            start = max(start, removed_last + 1)
        parts.append((start, last))
    return merge_ranges(parts)


def count_versions(ranges: VersionRanges) -> int:
    return sum(last + 1 - first for first, last in ranges)


def format_ranges(ranges: VersionRanges) -> str:
    """Return, for example, `versions 1 to 4, 7`."""
    text = ", ".join(str(first) if first == last else f"{first} to {last}" for first, last in ranges)
    return {0: "no version", 1: f"version {text}"}.get(count_versions(ranges), f"versions {text}")
