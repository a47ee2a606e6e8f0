"""Which snapshots and deltas a replica keeps. No I/O.

Snapshots exist at multiples of the interval and at rollbacks. A version is retained with the snapshot at or below it
and the deltas in between. The version that a recent rollback restores counts as pinned.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from volary.protocol.durability import VersionRange
from volary.store.config import RetentionConfig


@dataclass(frozen=True)
class RetentionPlan:
    config: RetentionConfig
    head_version: int
    pins: Sequence[int]
    rollbacks: Mapping[int, int] = field(default_factory=dict)
    """As in `Control`."""

    def _round_down(self, version: int) -> int:
        return version - version % self.config.snapshot_interval

    def get_snapshot_version(self, version: int) -> int:
        return max([self._round_down(version), *(other for other in self.rollbacks if other <= version)])

    @property
    def oldest_version(self) -> int:
        """Every version from this one to the head is retained."""
        return self._round_down(max(0, self.head_version - self.config.delta_versions))

    def is_retained(self, version: int) -> bool:
        return any(first <= version <= last for first, last in self.list_version_ranges())

    def get_last_retaining_head(self, version: int) -> int:
        """Return the highest head at which `version` is retained without a pin."""
        return self._round_down(version) + self.config.snapshot_interval + self.config.delta_versions - 1

    def list_snapshot_versions(self) -> list[int]:
        recent = range(self.oldest_version, self.head_version + 1)
        versions = [*recent[:: self.config.snapshot_interval], *(other for other in self.rollbacks if other in recent)]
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
