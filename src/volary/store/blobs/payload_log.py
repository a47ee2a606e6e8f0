"""Update envelopes in append-only segment files, so that one write and one fsync cover a whole batch.

A record is a header (format version, update ID, length, CRC-32 of those three) followed by the envelope. Payloads
expire in roughly the order of their arrival, so a segment is deleted when its last record is, and never compacted.

Invariant: a record is in the index only after it was fsynced, or found at start; every read verifies its hash.
"""

import contextlib
import itertools
import logging
import os
import struct
import threading
import zlib
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import TypeAlias

import msgspec

from volary.files import is_data_lost, list_files, sync_directory
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import FORMAT_VERSION, Buffer
from volary.protocol.errors import IntegrityError
from volary.store.blobs.absence import is_absence_proven

SEGMENT_SIZE = 16 * 2**20

_FIELDS = struct.Struct("<B32sI")
_CHECKSUM = struct.Struct("<I")
_HEADER_SIZE = _FIELDS.size + _CHECKSUM.size
_MAX_OVERLAP_FACTOR = 4
"""Limits the total size of the search results that contain another header, as a multiple of the searched bytes."""

logger = logging.getLogger(__name__)


RecordCheck: TypeAlias = Callable[[str, Buffer], None]
"""Raises IntegrityError unless the bytes are the record with that name."""


def _verify_envelope(update_id: str, envelope: Buffer) -> None:
    verify_blob(BlobKind.UPDATE, update_id, envelope)


class Location(msgspec.Struct, frozen=True, order=True, array_like=True):
    segment: int
    offset: int
    size: int


def get_record_size(location: Location) -> int:
    return _HEADER_SIZE + location.size


def get_segment_path(directory: Path, segment: int) -> Path:
    return directory / f"{segment}.log"


def _read_range(descriptor: int, size: int, offset: int) -> bytes:
    """Return fewer bytes only at the end of the file. A read before a bad block is short, and the next one fails."""
    data = b""
    while len(data) < size and (part := os.pread(descriptor, size - len(data), offset + len(data))):
        data += part
    return data


def read_envelope_into(
    directory: Path,
    update_id: str,
    location: Location,
    target: Buffer,
    on_read_error: Callable[[OSError], None] = lambda _: None,
    verify_record: RecordCheck = _verify_envelope,
) -> bool:
    """Fill `target`, which has `location.size` bytes. Return False if the record is gone, corrupt or unreadable."""
    try:
        with open(f"{directory}/{location.segment}.log", "rb", buffering=0) as file:
            view, size = memoryview(target), 0  # As in `_read_range`, without a copy.
            while size < len(view) and (count := os.preadv(file.fileno(), [view[size:]], location.offset + size)):
                size += count
        verify_record(update_id, target)
    except IntegrityError:
        return False
    except OSError as error:
        if not is_data_lost(error):
            raise
        if not is_absence_proven(error):
            on_read_error(error)
        return False
    return True


class PayloadLog:
    """Thread-safe. Appends are serialized; lookups never wait for the disk."""

    def __init__(
        self, directory: Path, segment_size: int = SEGMENT_SIZE, verify_record: RecordCheck = _verify_envelope
    ) -> None:
        self._verify_record = verify_record
        self.directory = directory
        self._segment_size = segment_size
        self._locations: dict[str, Location] = {}
        self._record_counts: Counter[int] = Counter()
        self._unreadable_ids: set[str] = set()
        """A subset of `_locations`. These records count as missing, but keep their segment."""
        self._scan_offsets: dict[int, int] = {}
        """By segment whose scan is incomplete: the offset of the next header. These segments are not deleted."""
        self._index_lock = threading.RLock()
        self._append_lock = threading.Lock()
        self.corrupt_record_count = 0
        segments = sorted(int(path.stem) for path in list_files(directory, "[0-9]*.log"))
        for segment in segments:
            self._scan_offsets[segment] = self._record_counts[segment] = 0
            if error := self._resume_scan(segment):
                logger.warning("a file is unreadable", extra={"path": self._get_path(segment), "error": str(error)})
        # An existing segment may end in a torn record, so none is appended to.
        self._segment_numbers = itertools.count(max(segments, default=0) + 1)
        self._active_segment: int | None = None
        self._active_size = 0

    def _get_path(self, segment: int) -> Path:
        return get_segment_path(self.directory, segment)

    def _resume_scan(self, segment: int) -> OSError | None:
        """Return the read error that left the scan incomplete, if any."""
        try:
            self._scan_segment(segment)
        except OSError as error:
            if not is_data_lost(error):
                raise
            if not is_absence_proven(error):
                return error
        with self._index_lock:
            del self._scan_offsets[segment]
        return None

    def _scan_segment(self, segment: int) -> None:
        """Follow the lengths up to the first damaged header, and search the bytes after it."""
        with self._get_path(segment).open("rb", buffering=0) as file:
            offset, file_size = self._scan_offsets[segment] + _HEADER_SIZE, os.fstat(file.fileno()).st_size
            while len(header := _read_range(file.fileno(), _HEADER_SIZE, offset - _HEADER_SIZE)) == _HEADER_SIZE:
                _, update_id, size = _FIELDS.unpack_from(header)
                if header != _encode_header(update_id, size):
                    file.seek(start := offset - _HEADER_SIZE)
                    for name, location in _search_records(file.readall(), segment, start):
                        self._add_intact_record(name, location)
                    return
                if offset + size > file_size:
                    return
                name, location = update_id.hex(), Location(segment, offset, size)
                self._add_scanned_record(name, location)
                self._scan_offsets[segment] = offset + size
                offset += size + _HEADER_SIZE

    def _add_scanned_record(self, update_id: str, location: Location) -> None:
        """A second copy that a power loss tore must not replace the first, which may have been acknowledged."""
        with self._index_lock:
            if update_id not in self._locations:
                self._add_locations(location.segment, [(update_id, location)])
                return
        self._add_intact_record(update_id, location)

    def _add_intact_record(self, update_id: str, location: Location) -> None:
        errors: list[OSError] = []
        target = bytearray(location.size)
        if read_envelope_into(self.directory, update_id, location, target, errors.append, self._verify_record):
            self._add_locations(location.segment, [(update_id, location)])
        elif errors:
            raise errors[0]

    def retry_unreadable_records(self) -> None:
        """Must not run concurrently with itself or with `abandon_incomplete_scans`."""
        self.resume_scans()
        for update_id in self._unreadable_ids.copy():
            self.read_envelope(update_id)

    def resume_scans(self) -> None:
        """The first part of `retry_unreadable_records`."""
        for segment in list(self._scan_offsets):
            self._resume_scan(segment)

    def abandon_incomplete_scans(self, required_ids: Iterable[str]) -> None:
        """Allow the deletion of their segments, unless one of `required_ids` is missing."""
        with self._index_lock:
            if self._scan_offsets and not self.select_missing(required_ids):
                self._scan_offsets.clear()

    def _can_append_to(self, segment: int) -> bool:
        """After a truncation, the length in the last header would make a scan skip the next record."""
        with self._index_lock:
            is_readable = all(self._locations[name].segment != segment for name in self._unreadable_ids)
        with contextlib.suppress(OSError):
            return is_readable and self._get_path(segment).stat().st_size == self._active_size
        return False

    def append_envelopes(self, envelopes: Sequence[tuple[str, Buffer]]) -> None:
        parts = [(_encode_header(bytes.fromhex(name), len(data)), data) for name, data in envelopes]
        with self._append_lock:
            if self._active_segment is None or not self._can_append_to(self._active_segment):
                self._active_segment = next(self._segment_numbers)
            segment, is_reusable = self._active_segment, False
            locations: list[tuple[str, Location]] = []
            try:
                offset = self._write_durably(segment, b"".join(itertools.chain.from_iterable(parts)))
                for name, data in envelopes:
                    locations.append((name, Location(segment, offset + _HEADER_SIZE, len(data))))
                    offset += _HEADER_SIZE + len(data)
                self._active_size, is_reusable = offset, offset < self._segment_size
            finally:
                self._add_locations(segment, locations)
                self._active_segment = segment if is_reusable else None

    def _write_durably(self, segment: int, data: bytes) -> int:
        with self._get_path(segment).open("ab") as file:
            offset = file.tell()
            file.write(data)
            file.flush()
            os.fdatasync(file.fileno())
        if offset == 0:
            sync_directory(self.directory)
        return offset

    def _add_locations(self, segment: int, locations: Iterable[tuple[str, Location]]) -> None:
        with self._index_lock:
            self._record_counts[segment] += 0
            for update_id, location in locations:
                self._remove_location(update_id)
                self._locations[update_id] = location
                self._record_counts[segment] += 1

    def _remove_location(self, update_id: str) -> None:
        if (location := self._locations.pop(update_id, None)) is not None:
            self._record_counts[location.segment] -= 1
            self._unreadable_ids.discard(update_id)

    def find_location(self, update_id: str) -> Location | None:
        with self._index_lock:
            return self._locations.get(update_id)

    def list_update_ids(self) -> set[str]:
        with self._index_lock:
            return self._locations.keys() - self._unreadable_ids

    def select_missing(self, update_ids: Iterable[str]) -> set[str]:
        with self._index_lock:
            return {name for name in update_ids if name not in self._locations or name in self._unreadable_ids}

    def is_absent(self, update_id: str) -> bool:
        """A segment whose scan is incomplete may hold any update."""
        with self._index_lock:
            return update_id not in self._locations and not self._scan_offsets

    def has_incomplete_scans(self) -> bool:
        with self._index_lock:
            return bool(self._scan_offsets)

    def list_locations(self) -> dict[str, Location]:
        with self._index_lock:
            return dict(self._locations)

    def read_prefix(self, name: str, size: int) -> bytes:
        """Return the first bytes of a record without verifying them, or b"" if it is absent. Raise any read error."""
        if (location := self.find_location(name)) is None:
            return b""
        try:
            with self._get_path(location.segment).open("rb", buffering=0) as file:
                return _read_range(file.fileno(), min(size, location.size), location.offset)
        except OSError as error:
            if not is_absence_proven(error):
                raise
            return b""

    def read_envelope(self, update_id: str) -> bytes | None:
        """A corrupt record is dropped from the index, so that repair sees it as missing."""
        location = self.find_location(update_id)
        if location is None:
            return None
        errors: list[OSError] = []
        data = bytearray(location.size)
        is_intact = read_envelope_into(self.directory, update_id, location, data, errors.append, self._verify_record)
        with self._index_lock:
            if self._locations.get(update_id) is location:
                if is_intact:
                    self._unreadable_ids.discard(update_id)
                elif not errors:
                    logger.warning("dropped a corrupt payload", extra={"update_id": update_id})
                    self.corrupt_record_count += 1
                    self._remove_location(update_id)
                elif update_id not in self._unreadable_ids:
                    fields = {"path": self._get_path(location.segment), "update_id": update_id, "error": str(errors[0])}
                    logger.warning("a file is unreadable", extra=fields)
                    self.corrupt_record_count += 1
                    self._unreadable_ids.add(update_id)
        if is_intact:
            self._repair_header(update_id, location, data)
        return bytes(data) if is_intact else None

    def _repair_header(self, update_id: str, location: Location, envelope: Buffer) -> None:
        """Append `envelope` again if a scan would miss it. After an OSError, the next read tries again."""
        with contextlib.suppress(OSError):
            with self._get_path(location.segment).open("rb", buffering=0) as file:
                header = _read_range(file.fileno(), _HEADER_SIZE, location.offset - _HEADER_SIZE)
            if header != _encode_header(bytes.fromhex(update_id), location.size):
                logger.warning("rewriting a payload whose header is corrupt", extra={"update_id": update_id})
                with self._index_lock:
                    self.corrupt_record_count += 1
                self.append_envelopes([(update_id, envelope)])

    def close_segments(self) -> list[tuple[int, dict[str, Location]]]:
        """Make the next append start a segment. Return the file size and the records of each that can be deleted."""
        with self._append_lock, self._index_lock:
            self._active_segment = None
            records: dict[int, dict[str, Location]] = {
                key: {} for key in self._record_counts.keys() - self._scan_offsets
            }
            for name, location in self._locations.items():
                records.get(location.segment, {})[name] = location
        paths = ((self._get_path(segment), locations) for segment, locations in records.items())
        return [(path.stat().st_size, locations) for path, locations in paths if path.exists()]

    def move_records(self, update_ids: Collection[str]) -> bool:
        """Append them again, so that they keep no older segment. Return False, and move none, if one is unreadable."""
        envelopes = [(name, data) for name in update_ids if (data := self.read_envelope(name)) is not None]
        if envelopes and len(envelopes) == len(update_ids):
            self.append_envelopes(envelopes)
        return len(envelopes) == len(update_ids)

    def delete_envelopes(self, update_ids: Iterable[str]) -> None:
        self.delete_records({name: location for name in update_ids if (location := self.find_location(name))})

    def delete_records(self, locations: Mapping[str, Location]) -> None:
        """An envelope that was appended again since `locations` was read is kept."""
        with self._index_lock:
            for update_id, location in locations.items():
                if self._locations.get(update_id) == location:
                    self._remove_location(update_id)
            empty_segments = [
                segment
                for segment, record_count in self._record_counts.items()
                if record_count == 0 and segment != self._active_segment and segment not in self._scan_offsets
            ]
            for segment in empty_segments:
                del self._record_counts[segment]
        for segment in empty_segments:
            with contextlib.suppress(FileNotFoundError):
                self._get_path(segment).unlink()


def _search_headers(data: bytes, segment: int, start: int) -> Iterator[tuple[str, Location]]:
    """`data` is the content of `segment` from offset `start`. No length is followed, since a payload may forge one."""
    index = -1
    while 0 <= (index := data.find(FORMAT_VERSION, index + 1)) <= len(data) - _HEADER_SIZE:
        _, update_id, size = _FIELDS.unpack_from(data, index)
        if index + _HEADER_SIZE + size <= len(data) and data.startswith(_encode_header(update_id, size), index):
            yield update_id.hex(), Location(segment, start + index + _HEADER_SIZE, size)


def _search_records(data: bytes, segment: int, start: int) -> Iterator[tuple[str, Location]]:
    """Yield unverified records whose total size is linear in `len(data)`. Only a record that contains another header
    can be omitted, and that is forged or has a payload with a forged header."""
    overlap_budget = _MAX_OVERLAP_FACTOR * len(data)
    records = list(_search_headers(data, segment, start))
    for index, (update_id, location) in enumerate(records, 1):
        if index < len(records) and records[index][1].offset <= location.offset + location.size:
            if location.size > overlap_budget:
                continue
            overlap_budget -= location.size
        yield update_id, location


def _encode_header(update_id: bytes, size: int) -> bytes:
    fields = _FIELDS.pack(FORMAT_VERSION, update_id, size)
    return fields + _CHECKSUM.pack(zlib.crc32(fields))
