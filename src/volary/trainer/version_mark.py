"""Bounds the versions that earlier processes of a trainer have loaded, so that a restart need not wait for the head.

Invariant: if the mark and the state directory name the same run, no version above the mark's was loaded by that run or
an earlier one. The mark is in shared memory, which a backup or a snapshot of the disk does not include. A snapshot of
the memory does, but its revert leaves the wall clock stepped, or behind the store's, which `Trainer` checks. Without a
valid mark, the head is the bound.
"""

import contextlib
import fnmatch
import os
import secrets
import struct
import threading
import time
from pathlib import Path

from volary.protocol.encoding import compute_hash
from volary.retry import SYSTEM_RANDOM

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_PREFIX = "volary-mark-"
_FORMAT = struct.Struct("<32sdq")
"""The run's ID, the clock offset at its start, and the version."""
_MAX_CLOCK_STEP_SECONDS = 1.0
_MAX_CHECKED_COUNT = 16
_MAX_AGE_SECONDS = 86_400
"""The trainer of an older mark is over S versions behind, or the consortium is idle."""


class VersionMark:
    """One per certificate and machine. Any thread may use it."""

    def __init__(self, certificate: bytes, previous_run_id: str | None, head_version: int) -> None:
        """Save `run_id` in the state directory afterwards, and pass it as the next `previous_run_id`."""
        self.run_id = secrets.token_hex(16)
        self.version = head_version
        """The lowest version that may be loaded."""
        self._clock_offset = get_clock_offset()
        self._lock = threading.Lock()
        self._descriptor: int | None = None
        path = _get_mark_path(certificate)
        with contextlib.suppress(OSError, struct.error):
            if not path.exists():
                _delete_old_marks()
            self._descriptor = os.open(path, os.O_CREAT | os.O_RDWR | os.O_NOFOLLOW, 0o600)
            if os.fstat(self._descriptor).st_uid != os.geteuid():
                self.close()
            else:
                run_id, clock_offset, version = _FORMAT.unpack(os.pread(self._descriptor, _FORMAT.size, 0))
                is_same_clock = abs(clock_offset - self._clock_offset) <= _MAX_CLOCK_STEP_SECONDS
                if is_same_clock and previous_run_id is not None and run_id == previous_run_id.encode():
                    self.version = min(version, head_version)
        self._write_mark()

    def raise_version(self, version: int) -> None:
        """Call it before the program sees `version`."""
        with self._lock:
            if version > self.version:
                self.version = version
                self._write_mark()

    def close(self) -> None:
        with self._lock:
            if (descriptor := self._descriptor) is not None:
                self._descriptor = None
                os.close(descriptor)

    def _write_mark(self) -> None:
        """A failed write must not leave a lower version."""
        if self._descriptor is not None:
            try:
                os.pwrite(self._descriptor, _FORMAT.pack(self.run_id.encode(), self._clock_offset, self.version), 0)
            except OSError:
                os.ftruncate(self._descriptor, 0)


def _get_mark_path(certificate: bytes) -> Path:
    return SHARED_MEMORY_DIRECTORY / (_PREFIX + compute_hash(certificate)[:32])


def delete_marks(directory: Path) -> None:
    """For a temporary consortium that has stopped, with its certificates below `directory`."""
    for parent, _, names in os.walk(directory):
        for name in fnmatch.filter(names, "*.crt"):
            with contextlib.suppress(OSError):
                _get_mark_path(Path(parent, name).read_bytes()).unlink()


def get_clock_offset() -> float:
    return time.time() - time.monotonic()


def _delete_old_marks() -> None:
    """Many trainers may start on one machine, so each checks only a random sample."""
    names = [name for name in os.listdir(SHARED_MEMORY_DIRECTORY) if name.startswith(_PREFIX)]
    for name in SYSTEM_RANDOM.sample(names, min(len(names), _MAX_CHECKED_COUNT)):
        with contextlib.suppress(OSError):
            if time.time() - (path := SHARED_MEMORY_DIRECTORY / name).lstat().st_mtime > _MAX_AGE_SECONDS:
                path.unlink()
