"""Whether this node's volume keeps writes. One that cannot write, or read a write back, is down for new slices."""

import asyncio
import errno
import math
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

MAX_WRITE_SECONDS = 5.0
PROBE_INTERVAL = 1.0
FAILURE_SECONDS = 5.0
"""How long a failed write counts. A probe may succeed where slices fail, as on a volume without free inodes."""

_PROBE_FILE_NAME = "probe"


class DiskMonitor:
    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self._directory = directory
        self._min_free_bytes = min_free_bytes
        self.free_bytes = shutil.disk_usage(directory).free
        self._failure_time = self._no_space_time = -math.inf
        self._start_times: list[float] = []
        """Of the running writes, oldest first."""

    @property
    def is_full(self) -> bool:
        return self.free_bytes < self._min_free_bytes

    @property
    def is_failing(self) -> bool:
        """A recent write has failed, or one has been running for MAX_WRITE_SECONDS.

        ENOSPC counts only unless `is_full`. Any other fault may have destroyed slices, also on a full disk.
        """
        is_stalled = bool(self._start_times) and time.monotonic() - self._start_times[0] > MAX_WRITE_SECONDS
        failure_time = self._failure_time if self.is_full else max(self._failure_time, self._no_space_time)
        return is_stalled or time.monotonic() - failure_time < FAILURE_SECONDS

    @property
    def is_writable(self) -> bool:
        return not (self.is_full or self.is_failing)

    async def run_write(self, write: Callable[[], None]) -> None:
        """Run `write` in a thread."""
        self._start_times.append(start_time := time.monotonic())
        try:
            await asyncio.to_thread(write)
        except OSError as error:
            if error.errno == errno.ENOSPC:
                self._no_space_time = time.monotonic()
            else:
                self._failure_time = time.monotonic()
            raise
        finally:
            self._start_times.remove(start_time)

    async def probe_disk(self) -> None:
        """Detect a failure, and its end, while no slice arrives."""
        await self.run_write(self._write_probe)

    def _write_probe(self) -> None:
        self.free_bytes = shutil.disk_usage(self._directory).free
        with open(os.open(self._directory / _PROBE_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600), "r+b", 0) as file:
            file.write(b"\0")
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            os.pread(file.fileno(), 1, 0)
