"""Whether this node's volume accepts writes. A node whose writes fail or hang must count as down for new slices."""

import asyncio
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

MAX_WRITE_SECONDS = 5.0
PROBE_INTERVAL = 1.0

_PROBE_FILE_NAME = "probe"


class DiskMonitor:
    def __init__(self, directory: Path, min_free_bytes: int) -> None:
        self._directory = directory
        self._min_free_bytes = min_free_bytes
        self.free_bytes = shutil.disk_usage(directory).free
        self._has_write_failed = False
        self._start_times: list[float] = []
        """Of the running writes, oldest first."""

    @property
    def is_full(self) -> bool:
        return self.free_bytes < self._min_free_bytes

    @property
    def is_failing(self) -> bool:
        """The last write has failed, or one has been running for MAX_WRITE_SECONDS."""
        is_stalled = bool(self._start_times) and time.monotonic() - self._start_times[0] > MAX_WRITE_SECONDS
        return self._has_write_failed or is_stalled

    @property
    def is_writable(self) -> bool:
        return not (self.is_full or self.is_failing)

    async def run_write(self, write: Callable[[], None]) -> None:
        """Run `write` in a thread."""
        self._start_times.append(start_time := time.monotonic())
        try:
            await asyncio.to_thread(write)
            self._has_write_failed = False
        except OSError:
            self._has_write_failed = True
            raise
        finally:
            self._start_times.remove(start_time)

    async def probe_disk(self) -> None:
        """Detect a failure, and its end, while no slice arrives."""
        await self.run_write(self._write_probe)

    def _write_probe(self) -> None:
        self.free_bytes = shutil.disk_usage(self._directory).free
        with open(os.open(self._directory / _PROBE_FILE_NAME, os.O_WRONLY | os.O_CREAT, 0o600), "wb", 0) as file:
            file.write(b"\0")
            os.fdatasync(file.fileno())
