"""A file that holds disk space for the next start. Retention needs the ledger and the index, and both need some."""

import os
import shutil
from pathlib import Path

BALLAST_BYTES = 8 * 2**20


class Ballast:
    def __init__(self, path: Path) -> None:
        """Release the space if the volume is nearly full."""
        self._path = path
        self._is_allocated = False
        if shutil.disk_usage(path.parent).free < BALLAST_BYTES:
            path.unlink(missing_ok=True)

    def allocate_space(self, spare_bytes: int) -> None:
        if not self._is_allocated and spare_bytes > 2 * BALLAST_BYTES:
            with self._path.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)
            self._is_allocated = True
