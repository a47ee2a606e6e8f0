"""Deltas since the last checkpoint, so that a restart does not download them again.

At 2 Mbit/s, one checkpoint interval of deltas takes a minute, which is all that promise 5 allows. Files are not
fsynced: each is verified when it is read.
"""

import contextlib
import logging
import shutil
from pathlib import Path

from volary.protocol.encoding import compute_hash

MIN_DOWNLOAD_SECONDS = 0.5
"""A delta that arrived faster is not worth a write."""

logger = logging.getLogger(__name__)


class DeltaCache:
    """Every call blocks. No call fails: the cache only saves downloads."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.names = {path.name for path in directory.glob("*")}

    def load_delta(self, name: str) -> bytes | None:
        with contextlib.suppress(OSError):
            if compute_hash(data := (self._directory / name).read_bytes()) == name:
                return data
        return None

    def save_delta(self, name: str, data: bytes) -> None:
        try:
            self._directory.mkdir(exist_ok=True)
            (self._directory / name).write_bytes(data)
            self.names.add(name)
        except OSError as error:
            logger.warning("cannot save delta %s: %s", name, error)

    def delete_deltas(self) -> None:
        self.names = set()
        shutil.rmtree(self._directory, ignore_errors=True)
