"""One replica's blob directory. Every call blocks.

Invariant: a file that has its final name was complete and fsynced before it received that name.
"""

import logging
import os
import secrets
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from volary.files import create_directory, sync_directory
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import Hash
from volary.protocol.errors import IntegrityError

logger = logging.getLogger(__name__)


class Blob(msgspec.Struct, frozen=True, array_like=True):
    kind: BlobKind
    name: Hash
    data: memoryview


class BlobDirectory:
    def __init__(self, root: Path) -> None:
        self.root = root
        self._staging_directory = root / "staging"

    def prepare(self) -> None:
        """Create the directories, and discard writes that a crash interrupted."""
        shutil.rmtree(self._staging_directory, ignore_errors=True)
        for directory in (self._staging_directory, *(self.root / kind for kind in BlobKind)):
            create_directory(directory)

    def get_path(self, kind: BlobKind, name: str) -> str:
        return f"{self.root}/{kind}/{name}"

    def write_blobs(self, blobs: Sequence[Blob]) -> None:
        """Store `blobs` durably. An existing file is replaced, since it may be corrupt."""
        for blob in blobs:
            self._write_blob(blob)
        for kind in {blob.kind for blob in blobs}:
            sync_directory(self.root / kind)

    def _write_blob(self, blob: Blob) -> None:
        staging_path = f"{self._staging_directory}/{secrets.token_hex(8)}"
        try:
            with open(staging_path, "xb") as file:
                file.write(blob.data)
                file.flush()
                os.fdatasync(file.fileno())
            os.replace(staging_path, self.get_path(blob.kind, blob.name))
        except OSError:
            Path(staging_path).unlink(missing_ok=True)
            raise

    def read_blob(self, kind: BlobKind, name: str) -> bytes | None:
        """Return verified bytes, or None. A corrupt file is deleted, so that repair sees it as missing."""
        try:
            with open(self.get_path(kind, name), "rb", buffering=0) as file:
                data = file.readall()
            verify_blob(kind, name, data)
        except FileNotFoundError:
            return None
        except IntegrityError:
            logger.warning("deleted a corrupt blob", extra={"kind": kind, "blob": name})
            self.delete_blobs(kind, [name])
            return None
        return data

    def list_names(self, kind: BlobKind) -> set[str]:
        return set(os.listdir(self.root / kind))

    def delete_blobs(self, kind: BlobKind, names: Iterable[str]) -> None:
        for name in names:
            Path(self.get_path(kind, name)).unlink(missing_ok=True)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.root).free
