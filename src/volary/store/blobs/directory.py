"""One replica's blob directory. Every call blocks.

Invariant: a file that has its final name was complete and fsynced before it received that name.

A read error may be transient, so it deletes nothing. An unreadable blob counts as missing, which makes repair replace
it, but not as absent, which would let the store declare it destroyed.
"""

import contextlib
import errno
import logging
import os
import shutil
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec

from volary.files import TEMPORARY_SUFFIX, create_directory, is_data_lost, write_file_atomically
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.chain import Manifest
from volary.protocol.encoding import Hash, decode_object
from volary.protocol.errors import IntegrityError
from volary.store.blobs.absence import is_file_absent
from volary.store.blobs.packs import MAX_PACK_BYTES, ChainPacks
from volary.store.blobs.payload_log import PayloadLog

UNPACKED_CHAIN_BLOB_COUNT = 1024
"""The newest chain blobs stay in files of their own. Older ones are packed once there are as many again."""
MAX_METADATA_RESERVE_BYTES = 128 * 2**20
"""Deltas and snapshots leave half of `min_free_bytes`, up to this, to etcd, the index and the chain."""
_PACK_DIRECTORY = "packs"

logger = logging.getLogger(__name__)


class Blob(msgspec.Struct, frozen=True, array_like=True):
    kind: BlobKind
    name: Hash
    data: memoryview


def read_blob_file(
    root: Path,
    kind: BlobKind,
    name: str,
    on_corruption: Callable[[], None] = lambda: None,
    on_read_error: Callable[[OSError], None] = lambda _: None,
) -> bytes | None:
    """Return verified bytes, or None. A corrupt file is deleted, so that repair sees it as missing."""
    path = root / kind / name
    try:
        data = path.read_bytes()
        verify_blob(kind, name, data)
    except FileNotFoundError:
        return None
    except OSError as error:
        if not is_data_lost(error):
            raise
        on_read_error(error)
        return None
    except IntegrityError:
        logger.warning("deleted a corrupt blob", extra={"kind": kind, "blob": name})
        on_corruption()
        path.unlink(missing_ok=True)
        return None
    return data


class BlobDirectory:
    """Updates go to the payload log, and old chain blobs to packs; every other blob is one file."""

    def __init__(self, root: Path, min_free_bytes: int = 0) -> None:
        self.root = root
        self._min_free_bytes = min_free_bytes
        for name in (*BlobKind, _PACK_DIRECTORY):
            create_directory(root / name)
            for interrupted_write in (root / name).glob(f"*{TEMPORARY_SUFFIX}"):
                interrupted_write.unlink()
        self.payloads = PayloadLog(root / BlobKind.UPDATE)
        self.packs = ChainPacks(root / _PACK_DIRECTORY)
        self._chain_files: set[str] = set()
        self._corrupt_file_count = 0
        self._unreadable_names: dict[BlobKind, set[str]] = {kind: set() for kind in BlobKind}

    def count_corrupt_blobs(self) -> int:
        """Return how many files and payloads reads have found corrupt or unreadable since the start."""
        return self._corrupt_file_count + self.payloads.corrupt_record_count

    def _record_corrupt_file(self) -> None:
        self._corrupt_file_count += 1

    def write_blobs(self, blobs: Sequence[Blob]) -> None:
        """Store `blobs` durably. An existing copy is replaced, since it may be corrupt, and needs no free space."""
        model_blobs = [blob for blob in blobs if blob.kind in (BlobKind.DELTA, BlobKind.CHUNK)]
        model_size = sum(
            len(blob.data) for blob in model_blobs if not os.path.exists(self.root / blob.kind / blob.name)
        )
        if model_size and not self.has_space_for(model_size):
            raise OSError(errno.ENOSPC, f"{model_size} more bytes would use up the reserve of {self.root}")
        if envelopes := [(blob.name, blob.data) for blob in blobs if blob.kind is BlobKind.UPDATE]:
            self.payloads.append_envelopes(envelopes)
        for blob in blobs:
            if blob.kind is not BlobKind.UPDATE:
                write_file_atomically(self.root / blob.kind / blob.name, blob.data)
                self._unreadable_names[blob.kind].discard(blob.name)

    def read_blob(self, kind: BlobKind, name: str) -> bytes | None:
        if kind is BlobKind.UPDATE:
            return self.payloads.read_envelope(name)
        errors: list[OSError] = []
        data = read_blob_file(self.root, kind, name, self._record_corrupt_file, errors.append)
        if not errors:
            self._unreadable_names[kind].discard(name)
        elif name not in self._unreadable_names[kind]:
            logger.warning("a file is unreadable", extra={"path": self.root / kind / name, "error": str(errors[0])})
            self._unreadable_names[kind].add(name)
            self._record_corrupt_file()
        return self.packs.read_blob(name) if data is None and kind is BlobKind.CHAIN else data

    def retry_unreadable_blobs(self) -> None:
        for kind, names in self._unreadable_names.items():
            for name in names.copy():
                self.read_blob(kind, name)
        self.payloads.retry_unreadable_records()
        self.packs.retry_unreadable_packs()

    def has_unreadable_files(self, kind: BlobKind) -> bool:
        return bool(self._unreadable_names[kind])

    def is_absent(self, kind: BlobKind, name: str) -> bool:
        """Return whether the blob is certainly in no file, whether readable or not."""
        if kind is BlobKind.UPDATE:
            return self.payloads.is_absent(name)
        if name in self._unreadable_names[kind] or not is_file_absent(f"{self.root}/{kind}/{name}"):
            return False
        return kind is not BlobKind.CHAIN or self.packs.is_absent(name)

    def read_blobs(self, kind: BlobKind, names: Iterable[str]) -> list[bytes | None]:
        """Return one element for each of the first `names`, until they exceed MAX_PACK_BYTES."""
        blobs, size = [], 0
        for name in names:
            blobs.append(data := self.read_blob(kind, name))
            if (size := size + len(data or b"")) >= MAX_PACK_BYTES:
                break
        return blobs

    def select_missing(self, kind: BlobKind, names: Iterable[str]) -> set[str]:
        if kind is BlobKind.UPDATE:
            return self.payloads.select_missing(names)
        unreadable_names = self._unreadable_names[kind]
        missing_names = {
            name for name in names if name in unreadable_names or not os.path.exists(f"{self.root}/{kind}/{name}")
        }
        return missing_names - self.packs.select_packed(missing_names) if kind is BlobKind.CHAIN else missing_names

    def detect_chain_loss(self) -> bool:
        """Return whether a chain blob has disappeared, or was found corrupt, since the previous call."""
        files = self.list_names(BlobKind.CHAIN)
        is_lost = self.packs.detect_loss() or bool(self.select_missing(BlobKind.CHAIN, self._chain_files - files))
        self._chain_files = files
        return is_lost

    def pack_chain_blobs(self) -> None:
        if len(names := self.list_file_names(BlobKind.CHAIN)) < 2 * UNPACKED_CHAIN_BLOB_COUNT:
            return
        modification_times = {}
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                modification_times[name] = (self.root / BlobKind.CHAIN / name).stat().st_mtime_ns
        old_names = sorted(modification_times, key=modification_times.__getitem__)[:-UNPACKED_CHAIN_BLOB_COUNT]
        while blobs := self.read_blobs(BlobKind.CHAIN, old_names):
            if readable_blobs := {name: data for name, data in zip(old_names, blobs, strict=False) if data is not None}:
                self.packs.write_pack(filter(None, readable_blobs.values()))
                self.delete_blobs(BlobKind.CHAIN, readable_blobs)
            del old_names[: len(blobs)]

    def delete_archived_files(self, names: set[str]) -> None:
        """Delete chain blobs whose disappearance is no loss."""
        self._chain_files -= names
        self.delete_blobs(BlobKind.CHAIN, names)

    def list_names(self, kind: BlobKind) -> set[str]:
        """Packed and unreadable blobs are not listed."""
        if kind is BlobKind.UPDATE:
            return self.payloads.list_update_ids()
        return self.list_file_names(kind) - self._unreadable_names[kind]

    def list_file_names(self, kind: BlobKind) -> set[str]:
        """Unreadable files are listed too."""
        return {name for name in os.listdir(self.root / kind) if not name.endswith(TEMPORARY_SUFFIX)}

    def read_recent_manifests(self) -> dict[str, Manifest]:
        """Return the unpacked manifests by hash. Some may belong to a step that never committed."""
        manifests = {}
        for name in self.list_names(BlobKind.CHAIN):
            with contextlib.suppress(IntegrityError):
                manifests[name] = decode_object(self.read_blob(BlobKind.CHAIN, name) or b"", Manifest)
        return manifests

    def delete_blobs(self, kind: BlobKind, names: Iterable[str]) -> None:
        if kind is BlobKind.UPDATE:
            self.payloads.delete_envelopes(names)
        else:
            for name in names:
                (self.root / kind / name).unlink(missing_ok=True)
                self._unreadable_names[kind].discard(name)

    def has_space_for(self, size: int) -> bool:
        """Return whether `size` more bytes of deltas or snapshots fit."""
        return self.get_free_bytes() - size >= min(self._min_free_bytes // 2, MAX_METADATA_RESERVE_BYTES)

    def is_full(self) -> bool:
        return self.get_missing_bytes() > 0

    def get_missing_bytes(self) -> int:
        return self._min_free_bytes - self.get_free_bytes()

    def get_free_bytes(self) -> int:
        return shutil.disk_usage(self.root).free
