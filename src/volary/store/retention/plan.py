"""Which snapshots and deltas a replica keeps. No I/O.

Snapshots are created at multiples of the interval and at rollbacks, and others remain from earlier settings. A
version is retained with the snapshot at or below it and the deltas in between. The version that a recent rollback
restores counts as pinned. The numbers that a restore has skipped do not count towards `delta_versions`.
"""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field

from volary.protocol.durability import VersionRange
from volary.protocol.version_ranges import VersionRanges, subtract_ranges
from volary.store.config import RetentionConfig


@dataclass(frozen=True)
class RetentionPlan:
    config: RetentionConfig
    head_version: int
    pins: Sequence[int]
    rollbacks: Mapping[int, int] = field(default_factory=dict)
    """As in `Control`."""
    existing_snapshots: Collection[int] = ()
    """The versions at which this replica has a snapshot."""
    min_version: int = 0
    """As in `ExpiryBoundary`."""
    lost_versions: VersionRanges = ()

    def _round_down(self, version: int) -> int:
        return version - version % self.config.snapshot_interval

    def get_rollback_version(self, version: int) -> int:
        return max((other for other in self.rollbacks if other <= version), default=0)

    def get_snapshot_version(self, version: int) -> int:
        """Return where the snapshot for `version` is, or is to be created if that is later."""
        others = (*self.rollbacks, *self.existing_snapshots, self.oldest_version)
        return max([self._round_down(version), *(other for other in others if other <= version)])

    @property
    def configured_oldest_version(self) -> int:
        remaining_count = self.config.delta_versions
        for first, last in reversed(subtract_ranges([(0, self.head_version)], self.lost_versions)):
            if last - remaining_count >= first:
                # The numbers before the first version of an epoch have no snapshot.
                return max(self._round_down(last - remaining_count), first if first in self.rollbacks else 0)
            remaining_count -= last + 1 - first
        return 0

    @property
    def oldest_version(self) -> int:
        """Every version from this one to the head is retained."""
        return max(self.configured_oldest_version, min(self.min_version, self.head_version))

    def is_retained(self, version: int) -> bool:
        return self.is_range_retained(version, version)

    def is_range_retained(self, first: int, last: int) -> bool:
        return any(start <= first and last <= end for start, end in self.list_version_ranges())

    def get_last_retaining_head(self, version: int) -> int:
        """Return the highest head at which `version` is retained without a pin."""
        next_snapshot_version = self._round_down(version) + self.config.snapshot_interval
        head_version = next_snapshot_version + self.config.delta_versions - 1
        for first, last in subtract_ranges(self.lost_versions, [(0, next_snapshot_version - 1)]):
            if first <= head_version + 1:
                head_version += last + 1 - first
        return head_version

    def get_last_pinning_head(self, version: int) -> int | None:
        """Return the highest head at which the retained `version` can be pinned. None: it does not expire."""
        if version == 0 or any(self._is_retained_with(pin, version) for pin in self.pins):
            return None
        rollbacks = [other for other, restored in self.rollbacks.items() if self._is_retained_with(restored, version)]
        return self.get_last_retaining_head(max([version, *rollbacks]))

    def _is_retained_with(self, pin: int, version: int) -> bool:
        return self.get_snapshot_version(pin) <= version <= pin

    def list_snapshot_versions(self) -> list[int]:
        recent = range(self.oldest_version, self.head_version + 1)
        interval = self.config.snapshot_interval
        periodic = [
            version
            for first, last in subtract_ranges([(recent.start, self.head_version)], self.lost_versions)
            for version in range(first + -first % interval, last + 1, interval)
        ]
        versions = [*periodic, *(other for other in self.rollbacks if other in recent)]
        return sorted({*versions, *(first for first, _ in self.list_version_ranges())})

    def list_version_ranges(self) -> list[VersionRange]:
        """Return the retained versions in ascending order. Each range starts at a snapshot, and they may overlap."""
        oldest_version = self.oldest_version
        pins = {*self.pins, *(restored for version, restored in self.rollbacks.items() if version >= oldest_version)}
        pinned = [(self.get_snapshot_version(pin), pin) for pin in pins if 0 < pin < oldest_version]
        return [(0, 0), *sorted(pinned), (oldest_version, self.head_version)]

    def list_delta_ranges(self) -> list[VersionRange]:
        return [(first + 1, last) for first, last in self.list_version_ranges()]

    def get_parent_range(self) -> VersionRange:
        """Return the parents of the versions that an audit can recompute. Their deltas are inputs of those steps."""
        return max(1, self.head_version - self.config.update_versions), self.head_version
