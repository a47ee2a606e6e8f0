"""Which versions this replica can rebuild from its own disk."""

from collections.abc import Mapping, Set
from dataclasses import dataclass

from volary.store.chain.index import ChainIndex


@dataclass(frozen=True)
class LocalVersions:
    """One listing of the disk."""

    chain: ChainIndex
    snapshot_versions: Set[int]
    """The snapshots whose description and chunks all exist."""
    delta_names: Set[str]
    rollbacks: Mapping[int, int]

    def can_rebuild(self, version: int) -> bool:
        start_version = max([0, *(other for other in (*self.snapshot_versions, *self.rollbacks) if other <= version)])
        if start_version in self.snapshot_versions:
            return self._has_deltas(start_version + 1, version)
        restored_version = self.rollbacks.get(start_version)
        return (
            restored_version is not None
            and self._has_deltas(start_version + 1, version)
            and self.can_rebuild(restored_version)
        )

    def _has_deltas(self, first: int, last: int) -> bool:
        """The range may be very long if it has expired, so it is tested from its end, in growing batches."""
        batch_size = 1
        while first <= last:
            if not self.delta_names >= self.chain.collect_delta_hashes([(max(first, last + 1 - batch_size), last)]):
                return False
            last, batch_size = last - batch_size, 2 * batch_size
        return True

    def list_missing_versions(self, first: int, last: int) -> list[int]:
        missing_versions, can_rebuild = [], False
        for version, name in [(first, ""), *self.chain.get_delta_hashes(first + 1, last).items()]:
            if version == first or version in self.rollbacks:
                can_rebuild = self.can_rebuild(version)
            else:
                can_rebuild = version in self.snapshot_versions or (can_rebuild and name in self.delta_names)
            if not can_rebuild:
                missing_versions.append(version)
        return missing_versions

    def extend_range(self, first: int, min_version: int) -> int:
        """Move the start `first` of a retained range back, by whole snapshots, until it is at most `min_version` or the
        disk lacks something that the range would need."""
        for version in sorted((version for version in self.snapshot_versions if version < first), reverse=True):
            restored_versions = [restored for other, restored in self.rollbacks.items() if version <= other < first]
            if first <= min_version or not (
                self._has_deltas(version + 1, first) and all(map(self.can_rebuild, restored_versions))
            ):
                break
            first = version
        return first
