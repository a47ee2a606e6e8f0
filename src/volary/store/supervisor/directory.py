"""Classifies an etcd data directory as empty, initialized, suspect or trusted.

A marker file records the name, inode and creation time of a token file. No file-level copy or restore preserves all
three, while `chmod`, `chown` and hard links do. The ctime stands in on a file system without creation times.
The token is replaced at every checkpoint, so that a restore which skips unchanged files still has to write it.
Both files are inside `member/`, so that a backup of etcd's files includes them.

Replaced files are not deleted. They stay in `retired/` until their successor votes, and then in `previous/` until the
next replacement.
"""

import contextlib
import errno
import os
import secrets
import shutil
import tempfile
import threading
from pathlib import Path

import msgspec
from msgspec.structs import replace

from volary.files import create_directory, is_data_lost, list_files, sync_directory, write_file_atomically
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.store.config import StoreConfig
from volary.store.etcd_proxy.log_mark import WalOffset
from volary.store.supervisor.birth_time import read_birth_time
from volary.store.supervisor.database import LedgerDigest, LogAnchor, check_database, check_recent_writes
from volary.store.supervisor.messages import DirectoryState, EtcdMember
from volary.store.supervisor.wal import (
    LogPosition,
    SegmentChecksum,
    WalSummary,
    WriteAheadLog,
    list_segments,
    read_checksum,
)

_MARKER_NAME = "volary-marker"
_TOKEN_PREFIX = "volary-token-"
_NO_LOG = WalSummary(0, LogPosition(), 0)


class Marker(msgspec.Struct, frozen=True, kw_only=True):
    token_name: str = ""
    token_inode: int = 0
    token_ctime_ns: int = 0
    token_birth_ns: int | None = None
    commit_index: int = 0
    """The WAL has durably reached this index. etcd itself takes a zeroed or truncated record for the end."""
    nonce: str | None = None
    """Set from `volary store init` until the log exists."""
    founder_nonces: frozenset[str] = frozenset()
    ledger_digest: LedgerDigest | None = None
    """The last one that a majority confirmed. etcd's database has no checksums of its own."""
    log_anchor: LogAnchor | None = None
    """Of the confirmation before that one, since etcd flushes its database late. The WAL verifies the later values."""
    members: tuple[EtcdMember, ...] | None = None
    """The last member list that etcd has applied, with learners. A cold start waits for all of them."""
    is_learner: bool = False
    """Set from a rejoin until just before the promotion is requested."""
    run_id: str = ""
    """Random for each start of etcd."""


def get_directory_path(config: StoreConfig) -> Path:
    return config.data_directory / "etcd"


class MemberDirectory:
    """Methods block on disk I/O and may be called from any thread. Attributes hold the last result."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.state = DirectoryState.EMPTY
        self.suspicion = ""
        """Why the state is SUSPECT."""
        self.has_io_error = False
        """The last read failed, so the attributes may be wrong, and another read may give others."""
        self.marker = Marker()
        self.summary = _NO_LOG
        self._member_path = path / "member"
        self._retired_path = path / "retired"
        self.wal_path = self._member_path / "wal"
        self._database_path = self._member_path / "snap" / "db"
        self._marker_path = self._member_path / _MARKER_NAME
        self._log = WriteAheadLog(self.wal_path)
        self._earlier_checksums: dict[Path, SegmentChecksum] = {}
        """Of the segments before those that `_log` has read."""
        self._attempted_marker: Marker | None = None
        self._device_id: int | None = None
        self._lock = threading.RLock()

    def get_log_end(self) -> WalOffset:
        """Return the end of the last complete record that was read."""
        with self._lock:
            ends = (WalOffset(int(path.name[:16], 16), item.size) for path, item in self._log.checksums.items())
            return max(ends, default=WalOffset())

    def check_volume(self) -> None:
        """Raise OSError while the volume of the first call is unmounted, since its files are then only out of reach."""
        device_id = next(path for path in (self.path, *self.path.absolute().parents) if path.exists()).stat().st_dev
        if self._device_id not in (None, device_id) and not self._member_path.exists():
            raise OSError(errno.EIO, "its volume is not mounted; if it is lost, restart the replica", str(self.path))
        self._device_id = device_id

    def inspect(self) -> DirectoryState:
        """Classify the directory. etcd must not be running."""
        with self._lock:
            self.check_volume()
            self._log, self._earlier_checksums = WriteAheadLog(self.wal_path), {}
            has_log = bool(list_segments(self.wal_path))
            try:
                marker = self.read_marker()
                self._check_token(marker)
                summary = self._log.read_summary() if has_log else _NO_LOG
                if summary.commit_index < marker.commit_index:
                    raise IntegrityError(f"the WAL's commit index is {summary.commit_index} < {marker.commit_index}")
                if has_log:
                    applied_index = check_database(self._database_path, marker.ledger_digest)
                    if applied_index > (last_index := summary.position.last_index):
                        # etcd would skip the new entries that get the indexes of a lost end of the log.
                        raise IntegrityError(f"the database has applied index {applied_index} > {last_index}")
                    if marker.log_anchor is not None:
                        check_recent_writes(self._database_path, self.wal_path, marker.log_anchor)
            except (IntegrityError, OSError) as error:
                if isinstance(error, OSError) and not is_data_lost(error):
                    raise
                self.marker, self.summary, self.suspicion = Marker(), _NO_LOG, str(error)
                self.has_io_error = isinstance(error, OSError) and not isinstance(error, FileNotFoundError)
                self.state = DirectoryState.SUSPECT if has_log else DirectoryState.EMPTY
                return self.state
            self.marker, self.summary, self.suspicion, self.has_io_error = marker, summary, "", False
            state_without_log = DirectoryState.INITIALIZED if marker.nonce else DirectoryState.EMPTY
            self.state = DirectoryState.TRUSTED if has_log else state_without_log
            return self.state

    def refresh_summary(self) -> None:
        """Follow the WAL of a running member."""
        with self._lock:
            try:
                self.check_volume()
                # A record that is being written, a segment that is being purged, or no log yet.
                with contextlib.suppress(IntegrityError, FileNotFoundError):
                    self.summary, self.has_io_error = self._log.read_summary(), False
            except OSError:
                self.has_io_error = True

    def check_running_log(self, min_index: int) -> None:
        """Distrust the directory and raise IntegrityError if the WAL lacks `min_index`, which etcd has written.

        etcd keeps writing to a segment that was deleted, truncated or replaced.
        """
        with self._lock:
            try:
                self._log.check_last_index(min_index)
            except IntegrityError:
                self.check_volume()
                self.distrust()
                raise

    def find_damaged_segment(self) -> Path | None:
        """Reread the WAL, which etcd reads only at a start. A segment that is unreadable raises OSError."""
        with self._lock:
            checksums = dict(self._log.checksums)
        for segment in list_segments(self.wal_path):
            with contextlib.suppress(FileNotFoundError):  # etcd purges old segments.
                if (checksum := checksums.get(segment) or self._earlier_checksums.get(segment)) is not None:
                    if read_checksum(segment, checksum.size) != checksum:
                        return segment
                elif checksums and segment < min(checksums):
                    self._earlier_checksums[segment] = read_checksum(segment, segment.stat().st_size)
        return None

    def write_checkpoint(self, **changes: object) -> None:
        """Replace the token and record the WAL's progress and `changes`.

        Raise IntegrityError if the directory was replaced or deleted since the last checkpoint or inspection.
        """
        with self._lock:
            self._settle_attempted_marker()
            if self.read_marker() != self.marker:
                raise IntegrityError(f"{self._marker_path} was replaced")
            self.refresh_summary()
            marker = replace(self.marker, **changes)
            if self.summary != _NO_LOG:
                marker = replace(marker, nonce=None, commit_index=max(marker.commit_index, self.summary.commit_index))
            self.write_marker(marker)

    def write_marker(self, marker: Marker) -> None:
        """Trust the directory as it is. A crash leaves either the old or the new marker, each with its token."""
        with self._lock:
            create_directory(self._member_path)
            token_path = self._member_path / f"{_TOKEN_PREFIX}{secrets.token_hex(8)}"
            token = _create_token(token_path)
            marker = replace(
                marker,
                token_name=token_path.name,
                token_inode=token.st_ino,
                token_ctime_ns=token.st_ctime_ns,
                token_birth_ns=read_birth_time(token_path),
            )
            try:
                write_file_atomically(self._marker_path, encode_object(marker))
            except OSError:
                self._attempted_marker = marker
                self._settle_attempted_marker()
                raise
            self.marker = marker
            self._delete_unused_files()

    def _settle_attempted_marker(self) -> None:
        """A failed write may have replaced the marker. Raise OSError while a read error leaves that unknown."""
        if (marker := self._attempted_marker) is None:
            return
        self.check_volume()
        if self._marker_path.exists() and self.read_marker() == marker:
            self.marker = marker
        else:
            (self._member_path / marker.token_name).unlink(missing_ok=True)
        self._attempted_marker = None

    def check_writable(self) -> None:
        """Raise OSError if `reset` would fail for lack of a working volume."""
        with tempfile.TemporaryFile(dir=self.path) as file:
            file.write(b"\0")
            file.flush()
            os.fsync(file.fileno())

    def distrust(self) -> None:
        """Make the directory suspect, durably. This needs no free space."""
        with self._lock:
            if self._marker_path.exists():
                self._marker_path.unlink()
                sync_directory(self._member_path)

    def reset(self, marker: Marker) -> None:
        """Move etcd's files aside and trust the log that etcd creates next."""
        with self._lock:
            self._retire_files()
            self.write_marker(marker)
            self.inspect()

    def confirm_replacement(self) -> None:
        """Note that the current files belong to a voter, so that the next replacement may delete the retired ones."""
        with self._lock:
            if self._retired_path.exists():
                self._move_to_previous(self._retired_path)

    def _retire_files(self) -> None:
        """An unconfirmed `retired/` is never overwritten: the files of an unfinished rejoin go to `previous/`."""
        self.distrust()
        for path in (*self._member_path.glob("volary-*"), *self.wal_path.glob("*.tmp")):
            path.unlink()
        if not list_files(self._member_path, "*"):
            return
        if self._retired_path.exists():
            self._move_to_previous(self._member_path)
        else:
            self._member_path.rename(self._retired_path)
            sync_directory(self.path)

    def _move_to_previous(self, path: Path) -> None:
        previous_path = self.path / "previous"
        shutil.rmtree(previous_path, ignore_errors=True)
        path.rename(previous_path)
        sync_directory(self.path)

    def read_marker(self) -> Marker:
        try:
            return decode_object(self._marker_path.read_bytes(), Marker)
        except FileNotFoundError as error:
            self.check_volume()
            raise IntegrityError(f"{self._marker_path}: {error.strerror}") from error

    def _check_token(self, marker: Marker) -> None:
        token_path = self._member_path / marker.token_name
        try:
            token = token_path.stat()
        except FileNotFoundError as error:
            raise IntegrityError(f"{token_path} is absent") from error
        has_birth_time = marker.token_birth_ns is not None and read_birth_time(token_path) == marker.token_birth_ns
        if token.st_ino != marker.token_inode or not (has_birth_time or token.st_ctime_ns == marker.token_ctime_ns):
            raise IntegrityError(f"{token_path} is not the recorded file: the directory was copied or restored")

    def _delete_unused_files(self) -> None:
        for path in self._member_path.glob("volary-*"):
            if path.name not in (_MARKER_NAME, self.marker.token_name):
                path.unlink()


def _create_token(path: Path) -> os.stat_result:
    """Not `write_file_atomically`: its rename changes the ctime after the file's fsync."""
    with path.open("xb") as file:
        os.fsync(file.fileno())
        token = os.fstat(file.fileno())
    sync_directory(path.parent)
    return token
