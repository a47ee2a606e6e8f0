"""Copies what a restore needs from a data directory, whose replica may be running. Every call blocks.

Invariant: a backup holds no key, no update and no file of etcd or SQLite, so no replica can serve from it. It gets its
name only when it is complete and durable.
"""

import contextlib
import math
import re
import shutil
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import msgspec

from volary.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    list_files,
    read_file_if_readable,
    sync_directory,
    write_file_atomically,
)
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.version_ranges import VersionRanges, collect_ranges
from volary.store.recovery.history import History
from volary.store.recovery.ledger_copy import (
    LEDGER_COPY_NAME,
    MAX_COPY_AGE_SECONDS,
    read_ledger_copy,
    read_ledgers,
    write_ledger_copy,
)
from volary.store.recovery.segment_sources import SegmentSources
from volary.store.recovery.sources import (
    PACK_DIRECTORY,
    ROSTER_NAMES,
    SNAPSHOT_DIRECTORY,
    FileReader,
    Sources,
    get_blob_directory,
    list_blob_files,
)
from volary.store.segments.files import ARCHIVE_DIRECTORY_NAME, is_segment_intact

DESCRIPTION_NAME = "backup"
_FRESHNESS_TIMEOUT = 5 * MAX_COPY_AGE_SECONDS
_POLL_INTERVAL = 0.05
_MAX_PASS_COUNT = 4


class Participant(msgspec.Struct, frozen=True):
    """A stopped replica's commitment to serve nothing until it has installed an epoch that names `nonce`."""

    nonce: str
    certificate: bytes
    has_etcd: bool
    unix_time: float


class BackupDescription(msgspec.Struct):
    participant: Participant | None = None
    complete_versions: VersionRanges = ()
    """Those that could be rebuilt when the backup was written, so that an audit detects later damage."""
    unreadable_paths: Sequence[str] = ()
    """At the replica."""
    version: int | None = None
    """The one that `write_backup` reported. Release 0.8.0 wrote neither this field nor the following ones."""
    file_hashes: dict[str, str] = {}
    """By relative path. Segments have their own checksums."""
    checksum: str = ""

    def compute_checksum(self) -> str:
        return compute_hash(encode_object(msgspec.structs.replace(self, checksum="")))

    @property
    def is_intact(self) -> bool:
        return not (self.checksum or self.file_hashes) or self.checksum == self.compute_checksum()


class BackupSummary(msgspec.Struct, frozen=True):
    version: int
    """The newest one that can be rebuilt."""
    pins: list[int]
    missing_pins: list[int]
    age_seconds: float | None
    """Since the replica last had a quorum. None if it had one during the backup, or if that is not known."""
    unreadable_paths: Sequence[str]
    missing_best_version: int | None
    missing_head: int | None
    """The ledger's head, if the replica lacks its manifest. No certificate then covers any version of the backup."""


@contextlib.contextmanager
def create_backup_directory(path: Path, description: BackupDescription) -> Iterator[Path]:
    """Yield a directory that becomes `path` if the block succeeds."""
    if path.exists() and (not path.is_dir() or any(path.iterdir())):
        raise InputError(f"{path} exists; a backup is never overwritten")
    create_directory(parent := path.absolute().parent)
    staging = Path(tempfile.mkdtemp(prefix=f"{path.name}.", suffix=".tmp", dir=parent))
    try:
        create_layout(staging)
        yield staging
        description.file_hashes = {
            str(item.relative_to(staging)): _get_named_hash(item) or compute_hash(item.read_bytes())
            for item in _list_hashed_files(staging)
        }
        description.checksum = description.compute_checksum()
        write_file_atomically(staging / DESCRIPTION_NAME, encode_object(description))
        staging.replace(path)
        sync_directory(parent)
    finally:
        shutil.rmtree(staging, ignore_errors=True)


def _list_hashed_files(directory: Path) -> list[Path]:
    """Return the files that `copy_files` reads, except the segments."""
    return [
        *(
            path
            for kind in (BlobKind.CHAIN, BlobKind.DELTA, BlobKind.CHUNK)
            for path in list_blob_files(directory, kind)
        ),
        *list_files(directory / PACK_DIRECTORY, "*.pack"),
        *list_files(directory / SNAPSHOT_DIRECTORY, "*.*.*"),
        *(path for name in (*ROSTER_NAMES, f"{LEDGER_COPY_NAME}*") for path in list_files(directory, name)),
    ]


def _get_named_hash(path: Path) -> str | None:
    """The name of a blob, a pack or a snapshot ends with the hash of its content."""
    return match[1] if (match := re.search(r"([0-9a-f]{64})(\.pack)?$", path.name)) else None


def list_damaged_ledgers(directory: Path) -> list[str]:
    paths = list_files(directory, f"{LEDGER_COPY_NAME}*")
    return [path.name for path in paths if path.suffix != TEMPORARY_SUFFIX and read_ledger_copy(path) is None]


def list_damaged_files(directory: Path) -> list[str]:
    """Return the relative path of each file that is missing or differs from its hash, also if no version needs it."""
    description, reader = read_description(directory), FileReader()
    names = set(list_damaged_ledgers(directory))
    if not description.is_intact:
        return sorted({*names, DESCRIPTION_NAME})
    paths = _list_hashed_files(directory)
    hashes = {str(path.relative_to(directory)): name for path in paths if (name := _get_named_hash(path))}
    for name, file_hash in (hashes | description.file_hashes).items():
        if (data := reader.read_file(directory / name)) is None or compute_hash(data) != file_hash:
            names.add(name)
    for segment, [path] in SegmentSources([directory], set()).paths.items():
        if not is_segment_intact(path, segment):
            names.add(str(path.relative_to(directory)))
    return sorted(names)


def create_layout(directory: Path) -> None:
    for kind in (BlobKind.CHAIN, BlobKind.DELTA, BlobKind.CHUNK):
        create_directory(get_blob_directory(directory, kind))
    for name in (PACK_DIRECTORY, SNAPSHOT_DIRECTORY):
        create_directory(directory / name)


def read_description(directory: Path) -> BackupDescription:
    """A copy of a data directory is a valid source too, and has no description."""
    if not (directory / "blobs").is_dir():
        raise InputError(f"{directory} is neither a backup nor a data directory")
    try:
        data = read_file_if_readable(directory / DESCRIPTION_NAME)
        return BackupDescription() if data is None else decode_object(data, BackupDescription)
    except IntegrityError as error:
        raise InputError(f"{directory / DESCRIPTION_NAME}: {error}") from error


def open_backup(directory: Path) -> History:
    read_description(directory)
    return History(Sources([directory]))


def write_backup(
    data_directory: Path, path: Path, previous: Path | None = None, archive_directory: Path | None = None
) -> BackupSummary:
    """Raise InputError, and write nothing, if the data directory holds no version that can be rebuilt.

    The intact segments that the backup `previous` has become hard links to its files.
    """
    read_description(data_directory)
    if previous is not None and not (previous / DESCRIPTION_NAME).is_file():
        raise InputError(f"the previous backup {previous} is no output of `volary store backup`")
    age_seconds, description = _wait_for_ledger_copy(data_directory / LEDGER_COPY_NAME), BackupDescription()
    with create_backup_directory(path, description) as staging:
        if previous is not None:
            _link_segments(SegmentSources([data_directory], set(), archive_directory), previous, staging)
        # Copying the archive may take hours, after which the files that the ledger names must still exist.
        _copy_segments([data_directory], staging, reader := FileReader(), archive_directory)
        # The replica may lack the head's files yet, or replace a file during the copy. A further pass adds those.
        for pass_number in range(1, _MAX_PASS_COUNT + 1):
            unreadable_paths = copy_files([data_directory], staging, age_seconds is None, archive_directory)
            description.unreadable_paths = sorted({*unreadable_paths, *map(str, reader.unreadable_paths)})
            try:
                history = History(Sources([staging]))
            except InputError:
                if pass_number == _MAX_PASS_COUNT:
                    raise
                continue
            if history.complete_versions >= {max(0, history.ledger.head.version), *history.ledger.saved_pins}:
                break
        description.version = version = history.find_newest_complete_version(
            history.ledger.head.version if history.ledger.is_initialized else math.inf
        )
        description.complete_versions = collect_ranges(history.complete_versions)
    pins, best = set(history.ledger.saved_pins), history.ledger.evaluation.get_status().best
    return BackupSummary(
        version,
        sorted(pins & history.complete_versions),
        sorted(pins - history.complete_versions),
        age_seconds,
        description.unreadable_paths,
        best.version if best and best.version not in history.complete_versions else None,
        history.ledger.head.version if history.ledger.head.version > history.head_version else None,
    )


def _wait_for_ledger_copy(path: Path) -> float | None:
    """Wait until the copy holds every change from before the call."""
    start_time = time.time()
    with contextlib.suppress(FileNotFoundError):
        # A time in the future was written under a wrong clock, and does not show that the replica runs.
        while not start_time <= (copy_time := path.stat().st_mtime) <= time.time():
            if (age_seconds := time.time() - min(copy_time, start_time)) > _FRESHNESS_TIMEOUT:
                return age_seconds
            time.sleep(_POLL_INTERVAL)
    return None


def copy_files(
    directories: Sequence[Path],
    target: Path,
    is_running: bool = False,
    archive_directory: Path | None = None,
    includes_log_tail: bool = False,
) -> list[str]:
    """Copy the intact files of `directories` and their ledgers. Return the paths of the unreadable ones.

    A running replica writes a version's blobs before the ledger names it, and a pack or a segment before it
    deletes what that holds. So the ledger is read before the blobs, then the packs, and the segments last.
    """
    reader = FileReader()

    def copy_file(path: Path, target_path: Path, read_file: Callable[[Path], bytes | None]) -> None:
        if not target_path.exists() and (data := read_file(path)) is not None:
            write_file_atomically(target_path, data)

    def copy_blobs(kind: BlobKind, paths: Iterable[Path]) -> None:
        for path in paths:
            copy_file(path, get_blob_directory(target, kind) / path.name, reader.read_blob_file)

    for directory in directories:
        for path, snapshot in sorted(reader.list_snapshots(directory), key=lambda item: -item[1].version):
            for other in directories:
                copy_blobs(
                    BlobKind.CHUNK, map(get_blob_directory(other, BlobKind.CHUNK).joinpath, snapshot.chunk_hashes)
                )
            write_file_atomically(target / SNAPSHOT_DIRECTORY / path.name, encode_object(snapshot))
    ledgers = [ledger for directory in directories for ledger in read_ledgers(directory, is_running, includes_log_tail)]
    for index, ledger in enumerate(ledgers):
        write_ledger_copy(target / (f"{LEDGER_COPY_NAME}.{index}" if index else LEDGER_COPY_NAME), ledger.get_content())
    for directory in directories:
        for name in ROSTER_NAMES:
            copy_file(directory / name, target / name, reader.read_file)
        for kind in (BlobKind.DELTA, BlobKind.CHAIN):
            copy_blobs(kind, list_blob_files(directory, kind))
        for path in list_files(directory / PACK_DIRECTORY, "*.pack"):
            # The intact blobs of a damaged pack are kept. It gets its own name, so that it replaces no intact copy.
            if not (target / PACK_DIRECTORY / path.name).exists() and (data := reader.read_file(path)) is not None:
                write_file_atomically(target / PACK_DIRECTORY / f"{compute_hash(data)}.pack", data)
    _copy_segments(directories, target, reader, archive_directory)
    return sorted(map(str, reader.unreadable_paths))


def _copy_segments(
    directories: Sequence[Path], target: Path, reader: FileReader, archive_directory: Path | None
) -> None:
    """Of a damaged segment, the remaining parts are kept for a restore, and the file counts as unreadable."""
    sources = SegmentSources(directories, reader.unreadable_paths, archive_directory)
    archive = target / ARCHIVE_DIRECTORY_NAME
    for segment, paths in sources.paths.items():
        if not (path := archive / segment.file_name).exists():
            try:
                sources.copy_segment(segment, target, verifies_records=False)
            except IntegrityError:
                reader.unreadable_paths.add(paths[0])
                create_directory(archive.resolve())
                write_file_atomically(path, reader.read_file(paths[0]) or b"")


def replace_damaged_segments(source: Path, target: Path) -> None:
    """`copy_files` keeps the segments that `target` already has, which an `archive_directory` may."""
    sources = SegmentSources([source], set())
    for segment in sources.paths:
        path = target / ARCHIVE_DIRECTORY_NAME / segment.file_name
        if path.exists() and not is_segment_intact(path, segment):
            sources.copy_segment(segment, target, verifies_records=False)


def _link_segments(sources: SegmentSources, previous: Path, target: Path) -> None:
    create_directory(archive := target / ARCHIVE_DIRECTORY_NAME)
    for segment in sources.paths:
        if is_segment_intact(path := previous / ARCHIVE_DIRECTORY_NAME / segment.file_name, segment):
            (archive / path.name).hardlink_to(path)
    sync_directory(archive)
