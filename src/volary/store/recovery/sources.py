"""Read-only access to data directories and backups, which have the same layout. Every call blocks.

Invariant: no file of a source changes, and every returned object matches its hash. A damaged one counts as absent.
"""

import collections
import contextlib
import functools
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from volary.files import TEMPORARY_SUFFIX, list_files, read_file_if_readable
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, Snapshot
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.verification import VerificationReport
from volary.store.blobs.packs import list_packed_blobs
from volary.store.ledger.membership import ROSTER_NAME
from volary.store.ledger.view import LedgerView
from volary.store.recovery.ledger_copy import read_ledgers
from volary.store.recovery.segment_sources import SegmentSources
from volary.store.retention.snapshots import has_description_hash
from volary.store.segments.catalog import Segment

PACK_DIRECTORY = Path("blobs", "packs")
SNAPSHOT_DIRECTORY = Path("snapshots")
ROSTER_NAMES = (ROSTER_NAME, f"{ROSTER_NAME}.copy")
_CACHED_PACK_COUNT = 8


def get_blob_directory(directory: Path, kind: BlobKind) -> Path:
    return directory / "blobs" / kind


def list_blob_files(directory: Path, kind: BlobKind) -> list[Path]:
    return [path for path in list_files(get_blob_directory(directory, kind), "*") if path.suffix != TEMPORARY_SUFFIX]


class FileReader:
    """Remembers read errors. They may be transient, so only an operator may decide that such a file is lost."""

    def __init__(self) -> None:
        self.unreadable_paths: set[Path] = set()

    def read_file(self, path: Path) -> bytes | None:
        if (data := read_file_if_readable(path)) is None and path.exists():
            self.unreadable_paths.add(path)
        return data

    def read_blob_file(self, path: Path) -> bytes | None:
        data = self.read_file(path)
        return data if data is not None and compute_hash(data) == path.name else None

    def list_snapshots(self, directory: Path) -> Iterator[tuple[Path, Snapshot]]:
        for path in list_files(directory / SNAPSHOT_DIRECTORY, "*.*.*"):
            if (data := self.read_file(path)) is not None and has_description_hash(path, data):
                yield path, decode_object(data, Snapshot)


def find_genesis_hash(directory: Path) -> str | None:
    for data in map(FileReader().read_blob_file, list_blob_files(directory, BlobKind.CHAIN)):
        with contextlib.suppress(IntegrityError):
            return decode_object(data or b"", Manifest).genesis_hash
    return None


@dataclass(frozen=True)
class SegmentSummary:
    hashes: dict[int, str]
    """By version: the last one, each rollback and its parent, and those for which the sources hold anything else."""
    roster_hashes: set[str]


class Sources:
    """The union of several directories that no process changes."""

    def __init__(self, directories: Sequence[Path], verifies_records: bool = False) -> None:
        """With `verifies_records`, a segment counts only if its records are intact, which takes reading all of them."""
        self.directories = directories
        self._verifies_records = verifies_records
        self.reader = FileReader()
        self.segments = SegmentSources(directories, self.reader.unreadable_paths)
        self._archived_manifests: dict[str, Manifest] = {}
        self.summarize_segment = functools.cache(self._summarize_segment)
        self._read_pack = functools.lru_cache(_CACHED_PACK_COUNT)(lambda path: self.reader.read_file(path) or b"")
        self._pack_locations = {
            name: (path, offset, size)
            for directory in directories
            for path in list_files(directory / PACK_DIRECTORY, "*.pack")
            for name, offset, size in list_packed_blobs(self._read_pack(path))
        }
        self.ledgers: list[LedgerView] = [ledger for directory in directories for ledger in read_ledgers(directory)]
        self._ignored_versions: set[int] = set()
        self.snapshots: dict[str, set[Snapshot]] = {}
        """By manifest hash. Honest replicas agree."""
        for directory in directories:
            for path, snapshot in self.reader.list_snapshots(directory):
                self.snapshots.setdefault(path.name.split(".")[1], set()).add(snapshot)

    def read_blob(self, kind: BlobKind, name: str) -> bytes | None:
        if kind is BlobKind.CHAIN and name in self._pack_locations:
            path, offset, size = self._pack_locations[name]
            if compute_hash(data := self._read_pack(path)[offset : offset + size]) == name:
                return data
        paths = (get_blob_directory(directory, kind) / name for directory in self.directories)
        blob = next((data for data in map(self.reader.read_blob_file, paths) if data is not None), None)
        return self.segments.read_blob(name) if blob is None and kind is BlobKind.CHAIN else blob

    @functools.cached_property
    def _delta_names(self) -> set[str]:
        return {path.name for item in self.directories for path in list_blob_files(item, BlobKind.DELTA)}

    @functools.cached_property
    def _named_versions(self) -> set[int]:
        """Those whose hash a ledger, a verification report in it, or a manifest outside the segments states."""
        versions = {ledger.head.version for ledger in self.ledgers} | set(self.list_committed_versions().values())
        for signed in (signed for ledger in self.ledgers for signed in ledger.verification_reports.values()):
            with contextlib.suppress(IntegrityError):
                versions.add(decode_object(signed.body, VerificationReport).head_version)
        return versions

    def _summarize_segment(self, segment: Segment) -> SegmentSummary | None:
        """Return None if it is damaged in every source."""
        try:
            manifests = [decode_object(data, Manifest) for data in self.segments.read_manifests(segment).encoded]
            if self._verifies_records:
                collections.deque(self.segments.iterate_versions(segment), maxlen=0)
        except IntegrityError:
            return None
        hashes, listed_manifests = {}, {}
        for position, (manifest, child) in enumerate(itertools.zip_longest(manifests, manifests[1:])):
            name = str(child.parent) if child else segment.hash
            has_delta = not manifest.delta_size or manifest.delta_hash in self._delta_names
            is_named = name in self.snapshots or manifest.version in self._named_versions
            if has_delta or is_named or manifest.rollback or not child or child.rollback:
                hashes[manifest.version] = self.segments.register_version(segment, position)
                listed_manifests[name] = manifest
        self._archived_manifests |= listed_manifests
        return SegmentSummary(hashes, {manifest.seal.roster_hash for manifest in manifests if manifest.seal})

    def require_blob(self, kind: BlobKind, name: str) -> bytes:
        if (data := self.read_blob(kind, name)) is None:
            raise IntegrityError(f"no source holds {kind} blob {name}")
        return data

    def read_manifest(self, name: str) -> Manifest | None:
        with contextlib.suppress(IntegrityError):
            manifest = self._archived_manifests.get(name)
            return manifest or decode_object(self.read_blob(BlobKind.CHAIN, name) or b"", Manifest)
        return None

    def ignore_epoch(self, number: int) -> None:
        """Treat the ledger and the first version of the epoch `number` as absent."""
        self._ignored_versions.add(number)
        self.ledgers = [ledger for ledger in self.ledgers if ledger.control.epoch != number]

    def _read_loose_manifests(self) -> dict[str, Manifest]:
        names = {path.name for item in self.directories for path in list_blob_files(item, BlobKind.CHAIN)}
        return self._read_manifests(names | {ledger.head.hash for ledger in self.ledgers} | self.snapshots.keys())

    def _read_manifests(self, names: set[str]) -> dict[str, Manifest]:
        manifests = ((name, self.read_manifest(name)) for name in sorted(names))
        return {name: item for name, item in manifests if item and item.version not in self._ignored_versions}

    def list_committed_versions(self) -> dict[str, int]:
        """Return the number of recent versions by hash. A stored manifest may be uncommitted, but its parent is not."""
        names = {ledger.head.hash for ledger in self.ledgers} | self.snapshots.keys()
        names |= self.segments.by_hash.keys() - {segment.parent for segment in self.segments.paths}
        names |= {item.parent for item in self._read_loose_manifests().values() if item.parent}
        return {name: item.version for name, item in self._read_manifests(names).items()}

    def list_children(self, parent_name: str) -> dict[str, int]:
        """Return the number of each stored successor of the recent version `parent_name` by hash, committed or not."""
        return {name: item.version for name, item in self._read_loose_manifests().items() if item.parent == parent_name}

    def list_saved_rosters(self) -> list[bytes]:
        """Return the rosters that a ledger names or a replica has saved. Their signatures are not checked."""
        names = {
            name for ledger in self.ledgers for name in (ledger.roster_hash, *ledger.lost_revocations.roster_hashes)
        }
        blobs = [self.read_blob(BlobKind.CHAIN, name) for name in sorted(names)]
        blobs += [read_file_if_readable(item / name) for item in self.directories for name in ROSTER_NAMES]
        return list(filter(None, blobs))
