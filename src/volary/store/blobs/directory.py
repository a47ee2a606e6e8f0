"""One replica's blob directory. Every call blocks.

Invariant: a file that has its final name was complete and fsynced before it received that name.
"""

import logging
import os
import shutil
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from volary.files import TEMPORARY_SUFFIX, create_directory, is_data_lost, write_file_atomically
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import Hash
from volary.protocol.errors import IntegrityError
from volary.store.blobs.payload_log import PayloadLog

logger = logging.getLogger(__name__)


class Blob(msgspec.Struct, frozen=True, array_like=True):
    kind: BlobKind
    name: Hash
    data: memoryview


def read_blob_file(root: Path, kind: BlobKind, name: str) -> bytes | None:
    """Return verified bytes, or None. A corrupt file is deleted, so that repair sees it as missing."""
    path = root / kind / name
    try:
        data = path.read_bytes()
        verify_blob(kind, name, data)
    except FileNotFoundError:
        return None
    except (IntegrityError, OSError) as error:
        if isinstance(error, OSError) and not is_data_lost(error):
            raise
        logger.warning("deleted a corrupt blob", extra={"kind": kind, "blob": name})
        path.unlink(missing_ok=True)
        return None
    return data


class BlobDirectory:
    """Updates go to the payload log; every other blob is one file."""

    def __init__(self, root: Path) -> None:
        self.root = root
        for kind in BlobKind:
            create_directory(root / kind)
            for interrupted_write in (root / kind).glob(f"*{TEMPORARY_SUFFIX}"):
                interrupted_write.unlink()
        self.payloads = PayloadLog(root / BlobKind.UPDATE)

    def write_blobs(self, blobs: Sequence[Blob]) -> None:
        """Store `blobs` durably. An existing copy is replaced, since it may be corrupt."""
        if envelopes := [(blob.name, blob.data) for blob in blobs if blob.kind is BlobKind.UPDATE]:
            self.payloads.append_envelopes(envelopes)
        for blob in blobs:
            if blob.kind is not BlobKind.UPDATE:
                write_file_atomically(self.root / blob.kind / blob.name, blob.data)

    def read_blob(self, kind: BlobKind, name: str) -> bytes | None:
        return self.payloads.read_envelope(name) if kind is BlobKind.UPDATE else read_blob_file(self.root, kind, name)

    def list_names(self, kind: BlobKind) -> set[str]:
        if kind is BlobKind.UPDATE:
            return self.payloads.list_update_ids()
        return {name for name in os.listdir(self.root / kind) if not name.endswith(TEMPORARY_SUFFIX)}

    def delete_blobs(self, kind: BlobKind, names: Iterable[str]) -> None:
        if kind is BlobKind.UPDATE:
            self.payloads.delete_envelopes(names)
        else:
            for name in names:
                (self.root / kind / name).unlink(missing_ok=True)

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.root).free
