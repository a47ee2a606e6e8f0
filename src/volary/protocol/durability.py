"""What each replica lacks, and how many copies of each retained version remain."""

import itertools
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import TypeAlias

import msgspec

from volary.protocol.encoding import Count
from volary.protocol.version_ranges import VersionRanges, merge_ranges

VersionRange: TypeAlias = tuple[int, int]
"""First and last version, inclusive."""


class Inventory(msgspec.Struct, frozen=True):
    """A replica's comparison of its disk with its retention plan."""

    oldest_version: Count
    missing_versions: VersionRanges
    """It lacks their manifest or record, or they are retained and it cannot rebuild them alone."""
    missing_payload_count: Count
    has_unreadable_files: bool = False
    """A read error on a delta or a snapshot, which may be transient, can be the cause of `missing_versions`."""
    unarchived_count: Count = 0
    """The hot versions beyond the usual number, once they make up half a segment."""


class VersionCopies(msgspec.Struct, frozen=True):
    """`copy_count` replicas report that they hold each version from `first` to `last`."""

    first: int
    last: int
    copy_count: int

    @property
    def ranges(self) -> VersionRanges:
        return ((self.first, self.last),)


def count_copies(missing_by_replica: Sequence[Iterable[VersionRange]]) -> list[VersionCopies]:
    """Return the versions that at least one replica lacks."""
    changes: Counter[int] = Counter()
    for first, last in itertools.chain.from_iterable(map(merge_ranges, missing_by_replica)):
        changes[first] += 1
        changes[last + 1] -= 1
    bounds = sorted(version for version, change in changes.items() if change)
    missing_counts = itertools.accumulate(changes[version] for version in bounds)
    return [
        VersionCopies(first, end - 1, len(missing_by_replica) - missing_count)
        for (first, end), missing_count in zip(itertools.pairwise(bounds), missing_counts, strict=False)
        if missing_count
    ]
