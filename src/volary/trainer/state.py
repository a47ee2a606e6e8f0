"""The trainer's state directory. Each file is replaced atomically, so a crash leaves its old or its new content."""

import contextlib
import fcntl
import logging
import os
import secrets
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from volary.client.download import LocalModel, Position
from volary.client.replica_list import ReplicaList
from volary.codec.layout import FloatArray, Layout
from volary.codec.slicing import compute_payload_root
from volary.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    is_data_lost,
    read_file_if_readable,
    sync_directory,
    write_file_atomically,
)
from volary.forks import close_on_fork
from volary.protocol.chain import Genesis
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.messages import Acknowledgement, Head, Witness
from volary.protocol.roster import Signed
from volary.protocol.update import UpdateHeader, compute_update_id, decode_envelope, encode_envelope
from volary.trainer.witness_slots import WitnessSlots

logger = logging.getLogger(__name__)

ACKNOWLEDGEMENTS_FILE_NAME = "acknowledgements.jsonl"

_RECORD_FILE_NAME = "record"
_ROSTER_FILE_NAME = "roster"
_MARKER_PREFIX = "update-"
"""An empty file with this prefix and the update's ID verifies the outbox's header. Release 0.6.0 wrote none."""
_PRIVATE_PAYLOAD_FILE_NAME = "private-payload"
"""Holds the payload hash of the last update that had only the steps of privacy claims. It is never deleted."""
_HASH_LENGTH = 64
_HEADER_SIZE = 256
_HEADER_VALUE_COUNT = _HEADER_SIZE // 4


class TrainerRecord(msgspec.Struct, frozen=True):
    member_id: str
    genesis_hash: str | None = None
    witness: Witness = Witness()
    replica_urls: tuple[str, ...] = ()
    """Releases up to 0.5.0 saved only this part of `replica_list`."""
    replica_list: ReplicaList | None = None
    last_sequence: int = 0
    """The store's last sequence number of this trainer, which an empty or old directory has no acknowledgement of."""
    run_id: str | None = None
    """Of the last process, for `VersionMark`."""
    content_hash: str | None = None
    """The last field, so the file ends with the hash of its other bytes. Releases up to 0.6.0 saved none."""

    def get_replica_list(self) -> ReplicaList:
        return self.replica_list or ReplicaList(urls=frozenset(self.replica_urls))


def _encode_record(record: TrainerRecord) -> bytes:
    content = encode_object(msgspec.structs.replace(record, content_hash="0" * _HASH_LENGTH))[:-_HASH_LENGTH]
    return content + compute_hash(content).encode()


def _decode_record(data: bytes) -> TrainerRecord:
    record = decode_object(data, TrainerRecord)
    if record.content_hash not in (None, compute_hash(data[:-_HASH_LENGTH])):
        raise IntegrityError("the content does not match its hash")
    return record


def read_record(state_directory: Path) -> TrainerRecord | None:
    """Return None if it is absent or unreadable. Takes no lock, so `witness` and `last_sequence` may be outdated."""
    try:
        return _decode_record((state_directory / _RECORD_FILE_NAME).read_bytes())
    except (OSError, IntegrityError):
        return None


def read_replica_list(state_directory: Path) -> ReplicaList:
    """Return the list that the trainer saved, or an empty one."""
    return record.get_replica_list() if (record := read_record(state_directory)) else ReplicaList()


@dataclass(frozen=True, slots=True)
class Update:
    update_id: str
    header: UpdateHeader
    payload: bytes


def create_update(
    trainer: str, sequence: int, base_version: int, rebased_version: int, payload: bytes, layout: Layout | None = None
) -> Update:
    """With `layout`, the header names the payload's pieces, so that storage nodes can hold them."""
    nonce, slice_root = secrets.token_hex(16), compute_payload_root(layout, payload) if layout else ""
    header = UpdateHeader(trainer, sequence, base_version, compute_hash(payload), nonce, rebased_version, slice_root)
    return Update(compute_update_id(header), header, payload)


class _VectorHeader(msgspec.Struct, frozen=True, omit_defaults=True):
    values_hash: str
    """Covers the other fields too, except in a file of release 0.6.0 or earlier."""
    position: Position | None
    rollback_version: int = 0
    base_version: int | None = None
    residual_version: int | None = None
    partial_version: int | None = None
    last_sequence: int | None = None
    filter_hash: str | None = None


def _seal_header(header: _VectorHeader, values_hash: str) -> _VectorHeader:
    """Return `header` with the hash of its other fields and `values_hash`."""
    fields = msgspec.structs.astuple(header)[1 : None if header.filter_hash else -1 - (header.last_sequence is None)]
    content = encode_object([values_hash, *fields])
    return msgspec.structs.replace(header, values_hash=compute_hash(content))


class VectorFile:
    """A float32 vector that shares one buffer with its file header, so that saving it makes no copy."""

    def __init__(self, path: Path, size: int) -> None:
        self.path = path
        self._buffer = np.zeros(_HEADER_VALUE_COUNT + size, "<f4")
        self.values: FloatArray = self._buffer[_HEADER_VALUE_COUNT:]
        self._bytes = self._buffer.data.cast("B")
        self.rollback_version = 0
        """For a residual: the newest rollback before its work."""
        self.base_version: int | None = None
        """For a residual: the version on which its unsubmitted work began. Releases up to 0.5.0 did not save it."""
        self.residual_version: int | None = None
        """For a residual: the same for what updates omitted. Releases up to 0.6.0 did not save it."""
        self.partial_version: int | None = None
        """For a model that is no version: that of the chunks which a `RollingDownload` has received."""
        self.last_sequence: int | None = None
        """For a residual: the number of the last update before its work. Releases up to 0.7.0 did not save it."""
        self.filter_hash: str | None = None
        """For a residual: of the names of the tables that were filtered. Releases up to 0.8.0 saved every row."""

    def load_values(self) -> _VectorHeader | None:
        """Return None, and leave zeros, if the file is absent or damaged: its content can be recomputed."""
        try:
            with self.path.open("rb") as file:
                file.readinto(self._bytes)
            header = decode_object(self._bytes[1 : 1 + self._bytes[0]], _VectorHeader)
            values_hash = compute_hash(self._bytes[_HEADER_SIZE:])
            if header.values_hash != values_hash and header != _seal_header(header, values_hash):
                raise IntegrityError("the content does not match its hash")
        except FileNotFoundError:
            return None
        except (IntegrityError, OSError) as error:
            if isinstance(error, OSError) and not is_data_lost(error):
                raise
            logger.warning("ignoring the damaged file %s: %s", self.path, error)
            self.values.fill(0)
            return None
        self.rollback_version, self.base_version = header.rollback_version, header.base_version
        self.residual_version, self.partial_version = header.residual_version, header.partial_version
        self.last_sequence, self.filter_hash = header.last_sequence, header.filter_hash
        return header

    def release_values(self) -> None:
        """Drop this object's references to the vector. It must not be used afterwards."""
        del self._buffer, self.values, self._bytes

    def save_values(self, position: Position | None = None) -> None:
        values_hash = compute_hash(self._bytes[_HEADER_SIZE:])
        versions = self.rollback_version, self.base_version, self.residual_version, self.partial_version
        fields = _VectorHeader("", position, *versions, self.last_sequence, self.filter_hash)
        header = encode_object(_seal_header(fields, values_hash))
        self._bytes[: 1 + len(header)] = bytes([len(header)]) + header
        write_file_atomically(self.path, self._bytes)


class StateDirectory:
    """Locked from construction until `close`."""

    def __init__(self, path: Path, member_id: str) -> None:
        self.path = path
        try:
            create_directory(path)
            self._lock_descriptor = os.open(path / "lock", os.O_CREAT | os.O_RDWR, 0o600)
        except OSError as error:
            raise InputError(f"state_directory {path}: {error}") from error
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, self._lock_descriptor)
            # Closing alone does not unlock while a child that was just forked has yet to release its descriptor.
            stack.callback(fcntl.flock, self._lock_descriptor, fcntl.LOCK_UN)
            stack.enter_context(close_on_fork(self._lock_descriptor))
            self._acquire_lock()
            self._slots = WitnessSlots(path)
            self._record_hash: str | None = None
            """Of the file `record`, if it is intact."""
            self._is_record_continued = False
            self.record = self._load_record(member_id)
            if self.record.member_id != member_id:
                raise self.create_owner_error(f"{self.record.member_id}, not to {member_id}")
            signed_head = self.record.witness.head
            self._saved_head_version = decode_object(signed_head.body, Head).version if signed_head else None
            self._resources = stack.pop_all()

    def close(self) -> None:
        """Leave the whole record in one file."""
        with self._resources, contextlib.suppress(OSError):
            if self._is_record_continued:
                self._write_record(self.record)
                self._slots.delete_slots()

    def check_genesis(self, genesis_hash: str) -> None:
        if self.record.genesis_hash not in (None, genesis_hash):
            raise self.create_owner_error("another consortium")

    def create_owner_error(self, owner: str) -> InputError:
        """For a record that does not match the configuration. Without `content_hash`, damage has the same effect."""
        message = f"state_directory {self.path} belongs to {owner}"
        if self.record.content_hash is None:
            message += f"; or its file `{_RECORD_FILE_NAME}`, which has no checksum, is damaged and must be deleted"
        return InputError(message)

    def save_record(self, record: TrainerRecord) -> None:
        if record == self.record:
            return
        continued = msgspec.structs.replace(self.record, witness=record.witness, last_sequence=record.last_sequence)
        if record == continued and self._record_hash is not None:
            self._is_record_continued = True
            self._slots.save_slot(self._record_hash, record.witness, record.last_sequence)
        else:
            self._write_record(record)
        self.record = record

    def _write_record(self, record: TrainerRecord) -> None:
        self._record_hash = None  # After an error, the file may have either content.
        write_file_atomically(self.path / _RECORD_FILE_NAME, data := _encode_record(record))
        self._record_hash, self._is_record_continued = compute_hash(data), False

    def read_roster(self) -> Signed | None:
        """Return the last roster that was saved, unless it is damaged. A restore of the store may have lost it."""
        with contextlib.suppress(IntegrityError):
            return decode_object(read_file_if_readable(self.path / _ROSTER_FILE_NAME) or b"", Signed)
        return None

    def save_roster(self, signed: Signed | None) -> None:
        """Training does not depend on the file, so it continues if the disk is full."""
        with contextlib.suppress(OSError):
            if signed is not None and signed != self.read_roster():
                write_file_atomically(self.path / _ROSTER_FILE_NAME, encode_object(signed))

    def get_last_sequence(self) -> int:
        """Return the highest sequence number that the record knows the store to have accepted."""
        signed = self.record.witness.acknowledgement
        acknowledged_sequence = decode_object(signed.body, Acknowledgement).sequence if signed else 0
        return max(acknowledged_sequence, self.record.last_sequence)

    def append_acknowledgement(self, acknowledgement: Signed) -> None:
        """Append one line to the log that `volary audit` checks, after ending a line that a crash cut short."""
        with open(self.path / ACKNOWLEDGEMENTS_FILE_NAME, "a+b") as file:
            is_torn = file.tell() > 0 and os.pread(file.fileno(), 1, file.tell() - 1) != b"\n"
            if is_torn:
                file.seek(0)
                file.truncate(file.read().rfind(b"\n") + 1)
            file.write(msgspec.json.encode(acknowledgement) + b"\n")
            file.flush()
            os.fsync(file.fileno())

    def load_outbox(self) -> Update | None:
        path = self.path / "outbox"
        try:
            header, payload = decode_envelope(path.read_bytes())
            if compute_hash(payload) != header.payload_hash:
                raise IntegrityError("the payload does not match its hash")
            markers = self._list_markers()
            if markers and self.path / (_MARKER_PREFIX + compute_update_id(header)) not in markers:
                raise IntegrityError("the header does not match the update's ID")
        except FileNotFoundError:
            return None
        except IntegrityError as error:
            logger.warning("ignoring the damaged file %s: %s", path, error)
            return None
        except OSError as error:
            raise InputError(f"state_directory {self.path}: cannot read the outbox: {error}") from error
        return Update(compute_update_id(header), header, bytes(payload))

    def may_hold_update(self, update: Update) -> bool:
        """Return whether a `save_outbox` that failed may have replaced the file all the same."""
        try:
            return self.load_outbox() == update
        except InputError:
            return True

    def save_outbox(self, update: Update) -> None:
        (self.path / (_MARKER_PREFIX + update.update_id)).touch(0o600)
        write_file_atomically(self.path / "outbox", encode_envelope(update.header, update.payload))

    def mark_private_update(self, update: Update) -> None:
        """Call it before `save_outbox`. The mark survives a renumbering, which keeps the payload."""
        write_file_atomically(self.path / _PRIVATE_PAYLOAD_FILE_NAME, update.header.payload_hash.encode())

    def read_private_payload_hash(self) -> str | None:
        """Return None if no update was marked as private."""
        data = read_file_if_readable(self.path / _PRIVATE_PAYLOAD_FILE_NAME)
        return None if data is None else data.decode(errors="replace")

    def clear_outbox(self) -> None:
        """No fsync: an entry that reappears is sent again, and the store matches it by ID."""
        for path in (self.path / "outbox", *self._list_markers()):
            path.unlink(missing_ok=True)

    def load_model(self, genesis: Genesis) -> tuple[LocalModel, VectorFile, bool]:
        """Return the checkpoint, its file, and whether it was found."""
        file = VectorFile(self.path / "model", Layout(genesis.tensor_shapes).size)
        header = file.load_values()
        return LocalModel(genesis, file.values, header.position if header else None), file, header is not None

    def take_residual(self, size: int, last_sequence: int = 0) -> VectorFile:
        """Load the residual and delete its file, so that a later crash cannot count it twice.

        It is empty if it was saved before the update with the number `last_sequence`, which may hold its work.
        """
        file = VectorFile(self.path / "residual", size)
        try:
            if file.load_values() is None:
                return file
            if file.last_sequence is not None and file.last_sequence < last_sequence:
                self.discard_residual()
                return VectorFile(file.path, size)
            file.path.unlink()
            sync_directory(self.path)
        except OSError as error:
            raise InputError(f"state_directory {self.path}: cannot load the residual: {error}") from error
        if file.base_version is None and file.residual_version is None:
            file.base_version = self._saved_head_version  # A file of release 0.5.0 or earlier.
        return file

    def discard_residual(self) -> None:
        with contextlib.suppress(FileNotFoundError):
            (self.path / "residual").unlink()
            sync_directory(self.path)
            logger.warning("discarding the saved work in %s: a later process may have sent it", self.path)

    def _list_markers(self) -> list[Path]:
        return list(self.path.glob(_MARKER_PREFIX + "?" * 64))

    def _acquire_lock(self) -> None:
        """Lock the directory, and delete the temporary files of a crashed process."""
        try:
            fcntl.flock(self._lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"state_directory {self.path} is in use by another trainer") from error
        for name in ("record", "outbox", "model", "residual"):
            for path in self.path.glob(f"{name}.*{TEMPORARY_SUFFIX}"):
                path.unlink()

    def _load_record(self, member_id: str) -> TrainerRecord:
        path = self.path / _RECORD_FILE_NAME
        try:
            record, self._record_hash = _decode_record(data := path.read_bytes()), compute_hash(data)
            if (slot := self._slots.load_slot(self._record_hash)) is None:
                return record
            return msgspec.structs.replace(record, witness=slot.witness, last_sequence=slot.last_sequence)
        except FileNotFoundError:
            return TrainerRecord(member_id)
        except (OSError, IntegrityError) as error:
            if isinstance(error, OSError) and not is_data_lost(error):
                raise InputError(f"state_directory {self.path}: cannot read the record: {error}") from error
            logger.warning("ignoring the damaged file %s, with its signed head and replica list: %s", path, error)
            return TrainerRecord(member_id)
