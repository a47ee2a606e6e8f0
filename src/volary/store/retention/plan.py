"""Which snapshots and deltas a replica keeps. No I/O.

Snapshots exist at multiples of the interval. A version is retained with the snapshot at or below it and the deltas
in between.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from volary.protocol.durability import VersionRange
from volary.store.config import RetentionConfig


@dataclass(frozen=True)
class RetentionPlan:
    config: RetentionConfig
    head_version: int
    pins: Sequence[int]

    def get_snapshot_version(self, version: int) -> int:
        return version - version % self.config.snapshot_interval

    @property
    def oldest_version(self) -> int:
        """Every version from this one to the head is retained."""
        return self.get_snapshot_version(max(0, self.head_version - self.config.delta_versions))

    def is_retained(self, version: int) -> bool:
        is_pinned = any(self.get_snapshot_version(pin) <= version <= pin for pin in self.pins)
        return version == 0 or is_pinned or self.oldest_version <= version <= self.head_version

    def get_last_retaining_head(self, version: int) -> int:
        """Return the highest head at which `version` is retained without a pin."""
        return self.get_snapshot_version(version) + self.config.snapshot_interval + self.config.delta_versions - 1

    def list_snapshot_versions(self) -> list[int]:
        recent = range(self.oldest_version, self.head_version + 1, self.config.snapshot_interval)
        return sorted({0, *recent, *map(self.get_snapshot_version, self.pins)})

    def list_version_ranges(self) -> list[VersionRange]:
        """Return the retained versions in ascending order. Each range starts at a snapshot, and they may overlap."""
        pinned = [(self.get_snapshot_version(pin), pin) for pin in self.pins if pin < self.oldest_version]
        return [(0, 0), *sorted(pinned), (self.oldest_version, self.head_version)]

    def list_delta_ranges(self) -> list[VersionRange]:
        return [(first + 1, last) for first, last in self.list_version_ranges()]
