"""The newest history that backups and surviving disks hold together. Every call blocks."""

import math
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.codec.snapshot import describe_snapshot
from volary.codec.sparse import apply_delta
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Genesis, Manifest, Snapshot, VersionRecord
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.version_ranges import VersionRanges, merge_ranges
from volary.store.ledger.view import LedgerHead, LedgerView
from volary.store.recovery.sources import Sources
from volary.store.segments.catalog import Catalog, Segment


class History:
    """Committed versions from 0 to `head_version`, each with its manifest and roster, and its record unless lost."""

    def __init__(
        self,
        sources: Sources,
        head_names: Iterable[str] | None = None,
        max_version: float = math.inf,
        accepts_lost_records: bool = False,
    ) -> None:
        """Select the newest intact chain that ends at one of `head_names`, by default at any committed version.

        Of two with the same number, the one that an earlier name leads to is selected. Raise InputError if a hole in
        the chain would cost a later snapshot, unless `max_version` excludes that. A missing record below the head is
        no hole with `accepts_lost_records`, or if an earlier restore has given it up.
        """
        self.sources = sources
        given_up_names = {name for ledger in sources.ledgers for name in ledger.lost_records}
        self.hashes, self.segments, self.lost_records = _select_chain(
            sources,
            _limit_versions(
                sources, sources.list_committed_versions() if head_names is None else head_names, max_version
            ),
            lambda name: accepts_lost_records or name in given_up_names,
        )
        """`hashes` is by version, ascending. Of the versions in `segments`, it has only those of their summaries.
        `lost_records` has the hash of each missing record by version."""
        self.head_version = max(self.hashes)
        self.genesis_hash = self.read_manifest(0).genesis_hash
        self.genesis = decode_object(sources.require_blob(BlobKind.CHAIN, self.genesis_hash), Genesis)
        self._layout = Layout(self.genesis.tensor_shapes)
        ledgers = [item for item in sources.ledgers if self.hashes.get(item.head.version) in (None, item.head.hash)]
        own_ledgers = (item for item in ledgers if self.find_common_version(item.head) >= self._limit_head(item.head))
        self.ledger = max(own_ledgers, key=rank_ledger, default=None) or LedgerView()
        """The newest one whose head is an ancestor or a descendant of this history's head."""
        self.rollbacks: dict[int, int] = {}
        self.complete_versions: set[int] = set()
        """Those whose parameters can be rebuilt."""
        self._root_snapshots: dict[int, Snapshot] = {}
        """The intact snapshots that no earlier one and its deltas replace."""
        # The gap before an abandoned epoch may cover versions of this history.
        lost_ranges = [
            (first, last)
            for ledger in ledgers
            for first, last in ledger.get_lost_versions()
            if last in self.hashes or last + 1 in self.hashes or last + 1 not in ledger.control.rollbacks
        ]
        self.lost_versions: VersionRanges = merge_ranges([*lost_ranges, *self._scan_versions()])

    def _limit_head(self, head: LedgerHead) -> int:
        return min(head.version, self.head_version)

    def find_common_version(self, head: LedgerHead) -> int:
        """Return the newest version of this history that is `head` or its ancestor.

        If a manifest in between is missing, the versions below it count as common unless its hash contradicts that.
        """
        sources, version, name = self.sources, head.version, head.hash
        for ancestor_name, ancestor_version in _limit_versions(sources, [name], self.head_version).items():
            version, name = ancestor_version, ancestor_name
        while self.hashes.get(version) != name:
            sources.segments.register_ancestors(name)
            if (manifest := sources.read_manifest(name)) is None or manifest.parent is None:
                return 0 if version in self.hashes else max(item for item in self.hashes if item < version)
            parent = sources.read_manifest(name := manifest.parent)
            version = parent.version if parent else manifest.version - 1
        return version

    def _scan_versions(self) -> Iterator[tuple[int, int]]:
        """Yield the numbers that earlier restores have skipped."""
        previous_version, previous_name = -1, None
        for version, name in self.hashes.items():
            manifest = self.read_manifest(version)
            if manifest.parent != previous_name:  # A summary omits its parent, which cannot be rebuilt.
                previous_version = version - 1
            if manifest.rollback:
                self.rollbacks[version] = manifest.rollback.version
                is_complete = manifest.rollback.version in self.complete_versions
            else:
                is_complete = previous_version in self.complete_versions and self.read_delta(manifest) is not None
            if not is_complete and (snapshot := self._find_intact_snapshot(version)):
                self._root_snapshots[version], is_complete = snapshot, True
            if is_complete:
                self.complete_versions.add(version)
            if version > previous_version + 1:
                yield previous_version + 1, version - 1
            previous_version, previous_name = version, name

    def iterate_versions(self, first: int = 0) -> Iterator[tuple[int, bytes, bytes]]:
        """Yield every version from `first` on, archived or not, with its manifest and its record.

        A lost record is replaced by an empty one.
        """
        segments = {segment.hash: segment for segment in self.segments}
        catalog = Catalog(tuple(self.segments))
        for version, name in self.hashes.items():
            if version < first:
                continue
            if name in segments:
                yield from (item for item in self.sources.segments.iterate_versions(segments[name]) if item[0] >= first)
            elif not catalog.select_segments(version, version):
                if version in self.lost_records:
                    record = encode_object(VersionRecord())
                else:
                    record = self.sources.require_blob(BlobKind.CHAIN, self.read_manifest(version).record_hash)
                yield version, self.sources.require_blob(BlobKind.CHAIN, name), record

    def _find_intact_snapshot(self, version: int) -> Snapshot | None:
        if len(snapshots := self.sources.snapshots.get(self.hashes[version], ())) > 1:
            raise IntegrityError(f"the sources hold different snapshots of version {version}")
        for snapshot in snapshots:
            if all(self.sources.read_blob(BlobKind.CHUNK, name) for name in snapshot.chunk_hashes):
                return snapshot
        return None

    @property
    def root_snapshots(self) -> list[Snapshot]:
        return list(self._root_snapshots.values())

    def read_chain_blob(self, name: str) -> bytes | None:
        return self.sources.read_blob(BlobKind.CHAIN, name)

    def find_head_roster(self) -> str:
        """Return the hash of the roster under which `head_version` was sealed."""
        if seal := self.read_manifest(self.head_version).seal:
            return seal.roster_hash
        if not self.ledger.is_initialized:
            raise InputError("the sources hold only version 0, and no ledger")
        return self.ledger.roster_hash

    def read_manifest(self, version: int) -> Manifest:
        if (manifest := self.sources.read_manifest(self.hashes[version])) is None:
            raise IntegrityError(f"no source holds the manifest of version {version}")
        return manifest

    def read_delta(self, manifest: Manifest) -> bytes | None:
        return self.sources.read_blob(BlobKind.DELTA, manifest.delta_hash or "") if manifest.delta_size else b""

    def is_lost(self, version: int) -> bool:
        return any(first <= version <= last for first, last in self.lost_versions)

    def find_newest_complete_version(self, max_version: float = math.inf) -> int:
        if not (
            versions := [
                version for version in self.complete_versions if version <= max_version and not self.is_lost(version)
            ]
        ):
            raise InputError("no version can be rebuilt: the snapshots or their chunks are missing")
        return max(versions)

    def build_model(self, version: int) -> FloatArray:
        """`version` is complete. It is rebuilt from a root snapshot, so no later snapshot is trusted."""
        steps = []
        while version not in self._root_snapshots:
            if version not in self.rollbacks:
                steps.append(version)
            version = self.rollbacks.get(version, version - 1)
        model = self._read_snapshot(self._root_snapshots[version])
        for step in reversed(steps):
            self._apply_delta(model, step)
        return model

    def find_wrong_versions(self) -> list[int]:
        """Return the versions whose rebuilt parameters differ from a snapshot, the genesis or a rollback's seal."""
        wrong_versions, model = [], np.empty(0, np.float32)
        for version in sorted(self.complete_versions):
            if version in self._root_snapshots or version in self.rollbacks:
                model = self.build_model(version)
            else:
                self._apply_delta(model, version)
            model_hashes = {item.model_hash for item in self.sources.snapshots.get(self.hashes[version], ())}
            if version == 0:
                model_hashes.add(self.genesis.snapshot.model_hash)
            elif rollback := self.read_manifest(version).rollback:
                model_hashes.add(rollback.model_hash)
            if model_hashes and model_hashes != {describe_snapshot(version, model).model_hash}:
                wrong_versions.append(version)
        return wrong_versions

    def _read_snapshot(self, snapshot: Snapshot) -> FloatArray:
        chunks = [self.sources.require_blob(BlobKind.CHUNK, name) for name in snapshot.chunk_hashes]
        if len(model := np.concatenate([np.frombuffer(chunk, "<f4") for chunk in chunks])) != self._layout.size:
            raise IntegrityError(f"the snapshot of version {snapshot.version} has {len(model)} values")
        return model

    def _apply_delta(self, model: FloatArray, version: int) -> None:
        if (delta := self.read_delta(self.read_manifest(version))) is None:
            raise IntegrityError(f"the delta of version {version} became unreadable")
        apply_delta(self._layout, model, delta)


def rank_ledger(ledger: LedgerView) -> tuple[int, int, int]:
    return ledger.control.epoch, ledger.head.version, ledger.revision


def _select_chain(
    sources: Sources, committed_versions: dict[str, int], can_lose_record: Callable[[str], bool]
) -> tuple[dict[int, str], list[Segment], dict[int, str]]:
    """Return the hashes, segments and lost records up to the highest of `committed_versions` with intact ancestors."""
    broken_names: set[str] = set()
    checked_rosters: set[str] = set()
    for head_name in sorted(committed_versions, key=lambda name: -committed_versions[name]):
        hashes: dict[int, str] = {}
        segments: list[Segment] = []
        lost_records: dict[int, str] = {}
        name: str | None = head_name
        while name and name not in broken_names:
            segment = sources.segments.by_hash.get(name)
            summary = sources.summarize_segment(segment) if segment else None
            if segment and summary and _has_rosters(sources, summary.roster_hashes, checked_rosters):
                hashes.update(reversed(summary.hashes.items()))
                segments.append(segment)
                name = segment.parent
                continue
            sources.segments.register_ancestors(name)
            manifest = sources.read_manifest(name)
            if not manifest or (
                manifest.seal and not _has_rosters(sources, {manifest.seal.roster_hash}, checked_rosters)
            ):
                broken_names.add(name)
                break
            if sources.read_blob(BlobKind.CHAIN, manifest.record_hash) is None:
                if name == head_name or not can_lose_record(manifest.record_hash):
                    broken_names.add(name)
                    break
                lost_records[manifest.version] = manifest.record_hash
            hashes[manifest.version], name = name, manifest.parent
        if name is None:
            return dict(reversed(hashes.items())), segments[::-1], lost_records
        # Blobs lag the ledger only at the end of the chain. A hole below a snapshot is damage that a backup may fill.
        if later_versions := [version for version, item in hashes.items() if item in sources.snapshots]:
            raise InputError(
                f"no source holds the manifest, record or roster of the parent of version {min(hashes)}, so version "
                f"{max(later_versions)} cannot be used; add a source that does, or name a version with --version: a "
                "later one if only records are missing, whose outcomes are then lost, or else an earlier one"
            )
        broken_names.update(hashes.values())
    raise InputError("the sources hold no version")


def _limit_versions(sources: Sources, names: Iterable[str], max_version: float) -> dict[str, int]:
    """Return the versions by hash, with each one above `max_version` replaced by its newest ancestor that is not."""
    versions: dict[str, int] = {}
    visited_names: set[str] = set()
    name: str | None
    for name in names:
        while name and name not in visited_names and (manifest := sources.read_manifest(name)):
            visited_names.add(name)
            if manifest.version <= max_version:
                versions[name] = manifest.version
            elif (segment := sources.segments.by_hash.get(name)) and segment.first > max_version:
                name = segment.parent
            else:
                sources.segments.register_ancestors(name)
                name = manifest.parent
    return versions


def _has_rosters(sources: Sources, names: set[str], checked_rosters: set[str]) -> bool:
    checked_rosters.update(name for name in names - checked_rosters if sources.read_blob(BlobKind.CHAIN, name))
    return names <= checked_rosters
