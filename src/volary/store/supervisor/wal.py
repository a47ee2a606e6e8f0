"""Reads the position of an etcd member's Raft log from its write-ahead log (WAL), without starting etcd.

A segment is a sequence of frames: an 8-byte length, a protobuf record (type, CRC, data) and padding, followed by
preallocated zeros. The CRC-32C runs over the data of all records; a segment's first record holds the value so far.
The rules for the end of the log are those of etcd's `wal/decoder.go`.
"""

import os
from pathlib import Path
from typing import BinaryIO, NamedTuple

import google_crc32c

from volary.files import list_files
from volary.protocol.errors import IntegrityError
from volary.store.supervisor.protobuf import parse_message

_METADATA, _ENTRY, _HARD_STATE, _CRC, _SNAPSHOT = range(1, 6)
_LENGTH_SIZE = 8
_SECTOR_SIZE = 512
_MAX_RECORD_SIZE = 64 * 2**20
_CHUNK_SIZE = 2**20


class LogPosition(NamedTuple):
    """Of the last entry. The tuple order is Raft's "more up to date"."""

    term: int = 0
    last_index: int = 0


class WalSummary(NamedTuple):
    etcd_id: int
    """The etcd member ID that owns the log."""
    position: LogPosition
    commit_index: int


class SegmentChecksum(NamedTuple):
    """Of the first `size` bytes of a segment, which passed their records' checks. etcd never rewrites them."""

    size: int = 0
    crc: int = 0


class LogEntry(NamedTuple):
    log_index: int
    term: int
    data: bytes


def parse_entry(data: bytes) -> LogEntry:
    integers, strings = parse_message(data)
    return LogEntry(integers.get(3, 0), integers.get(2, 0), strings.get(4, b""))


def encode_put(key: bytes, value: bytes) -> bytes:
    """Return the operation as it appears in the transaction of an entry."""
    return _encode_bytes(2, _encode_bytes(1, key) + (_encode_bytes(2, value) if value else b""))


def get_first_index(segment: Path) -> int:
    """A segment's name is its sequence number and the index of the entry that was next at its creation."""
    return int(segment.stem.partition("-")[2], 16)


def list_segments(directory: Path) -> list[Path]:
    return sorted(list_files(directory, "*.wal"))


def read_checksum(segment: Path, size: int) -> SegmentChecksum:
    """Read from the medium: the page cache would hide its decay until the next reboot."""
    crc = 0
    with segment.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, size, os.POSIX_FADV_DONTNEED)
        for offset in range(0, size, _CHUNK_SIZE):
            crc = google_crc32c.extend(crc, file.read(min(_CHUNK_SIZE, size - offset)))
    return SegmentChecksum(size, crc)


class WriteAheadLog:
    """Each call continues where the previous one ended, so it can follow a running member. Not thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._entries: list[LogEntry] | None = None
        self._stop_index: int | None = None
        self.checksums: dict[Path, SegmentChecksum] = {}
        """Of what `read_summary` has read."""
        self._rewind(None)

    def read_summary(self) -> WalSummary:
        """Return the state at the last complete record, which is fsynced. A torn final record is ignored.

        Raise IntegrityError if a record is corrupt. Only the segments that determine the result are read; etcd
        checks the others when it starts.
        """
        segments = list_segments(self._directory)
        if self._segment in segments:
            self.checksums = {segment: checksum for segment, checksum in self.checksums.items() if segment in segments}
            self._read_segments(segments[segments.index(self._segment) :])
            return self._summarize()
        for first_index in reversed(range(len(segments))):
            self._rewind(segments[first_index])
            self._read_segments(segments[first_index:])
            if _ENTRY in self._last_records:
                break
        return self._summarize()

    def check_last_index(self, min_index: int) -> None:
        """Raise IntegrityError unless the log reaches `min_index`, which etcd wrote before this call."""
        try:
            if (last_index := self.read_summary().position.last_index) < min_index:
                raise IntegrityError(f"etcd has written index {min_index}, but the WAL ends at {last_index}")
        except IntegrityError:
            # A record after `min_index` can fail its CRC while etcd writes it.
            if self._summarize().position.last_index < min_index:
                raise

    def read_entries(self, first_segment: Path, offset: int, crc: int, commit_index: int) -> list[LogEntry]:
        """Return the consecutive entries from `offset` on. `crc` is the value up to `offset`.

        Stop at the end of the log, or at the record that commits `commit_index`: no later one replaces that entry.
        """
        entries = self._entries = []
        try:
            self._rewind(first_segment)
            self._offset, self._crc, self._stop_index = offset, crc, commit_index
            self._read_segments([segment for segment in list_segments(self._directory) if segment >= first_segment])
        finally:
            self._entries = self._stop_index = None
        return entries

    def _rewind(self, segment: Path | None) -> None:
        self._segment = segment
        self._offset = 0
        self._crc = 0
        self._last_frame = b""
        """The bytes that end at `_offset`. After a truncation, etcd continues at its own offset and leaves a hole."""
        self._last_records: dict[int, bytes] = {}
        self._segment_crc = 0
        self.checksums = {}

    def _read_segments(self, segments: list[Path]) -> None:
        for segment in segments:
            if self._is_stop_index_committed():
                return
            if segment != self._segment:
                self._segment, self._offset, self._last_frame, self._segment_crc = segment, 0, b"", 0
            with segment.open("rb") as file:
                file.seek(self._offset - len(self._last_frame))
                if file.read(len(self._last_frame)) != self._last_frame:
                    raise IntegrityError(f"{segment}: the record before offset {self._offset} has changed")
                is_torn = self._read_frames(file)
                os.fdatasync(file.fileno())
            self.checksums[segment] = SegmentChecksum(self._offset, self._segment_crc)
            if is_torn and segment != segments[-1]:
                raise IntegrityError(f"{segment}: incomplete record at offset {self._offset}")

    def _read_frames(self, file: BinaryIO) -> bool:
        """Return whether the segment ends with a torn record."""
        while length_field := int.from_bytes(length_bytes := file.read(_LENGTH_SIZE), "little"):
            record_size = length_field & (2**56 - 1)
            frame_size = record_size + ((length_field >> 56) & 7 if length_field >> 63 else 0)
            if record_size > _MAX_RECORD_SIZE:
                raise IntegrityError(f"{self._segment}: record of {record_size} bytes at offset {self._offset}")
            frame = file.read(frame_size)
            if len(frame) < frame_size:
                return True
            try:
                self._accept_record(frame[:record_size])
            except IntegrityError as error:
                if _has_unwritten_sector(frame, self._offset + _LENGTH_SIZE):
                    return True
                raise IntegrityError(f"{self._segment}: {error} at offset {self._offset}") from error
            self._offset += _LENGTH_SIZE + frame_size
            self._last_frame = frame
            self._segment_crc = google_crc32c.extend(self._segment_crc, length_bytes + frame)
            if self._is_stop_index_committed():
                break
        return False

    def _is_stop_index_committed(self) -> bool:
        if self._stop_index is None:
            return False
        return parse_message(self._last_records.get(_HARD_STATE, b""))[0].get(3, 0) >= self._stop_index

    def _accept_record(self, record: bytes) -> None:
        integers, strings = parse_message(record)
        record_type, stored_crc, data = integers.get(1, 0), integers.get(2, 0), strings.get(3, b"")
        if not _METADATA <= record_type <= _SNAPSHOT:
            raise IntegrityError(f"unknown record type {record_type}")
        is_initial_value = record_type == _CRC and self._crc == 0
        if not is_initial_value and google_crc32c.extend(self._crc, data) != stored_crc:
            raise IntegrityError("CRC mismatch")
        self._crc = stored_crc
        self._last_records[record_type] = data
        if self._entries is not None and record_type in (_ENTRY, _SNAPSHOT):
            _update_entries(self._entries, record_type, data)

    def _summarize(self) -> WalSummary:
        if _METADATA not in self._last_records:
            raise IntegrityError(f"{self._directory}: no metadata record")
        metadata, entry, hard_state, snapshot = (
            parse_message(self._last_records.get(record_type, b""))[0]
            for record_type in (_METADATA, _ENTRY, _HARD_STATE, _SNAPSHOT)
        )
        entry_position = LogPosition(entry.get(2, 0), entry.get(3, 0))
        snapshot_position = LogPosition(snapshot.get(2, 0), snapshot.get(1, 0))
        return WalSummary(metadata.get(1, 0), max(entry_position, snapshot_position), hard_state.get(3, 0))


def _update_entries(entries: list[LogEntry], record_type: int, data: bytes) -> None:
    """An entry replaces those from its index on. A snapshot from the leader replaces a log that does not contain it."""
    integers = parse_message(data)[0]
    log_index, term = integers.get(3 if record_type == _ENTRY else 1, 0), integers.get(2, 0)
    offset = log_index - entries[0].log_index if entries else -1
    if record_type == _ENTRY:
        del entries[offset if 0 <= offset <= len(entries) else 0 :]
        entries.append(parse_entry(data))
    elif offset >= len(entries) or (offset >= 0 and entries[offset].term != term):
        entries.clear()


def _has_unwritten_sector(frame: bytes, file_offset: int) -> bool:
    sector_starts = range(-(file_offset % _SECTOR_SIZE), len(frame), _SECTOR_SIZE)
    return any(not any(frame[max(start, 0) : start + _SECTOR_SIZE]) for start in sector_starts)


def _encode_bytes(number: int, data: bytes) -> bytes:
    return bytes([number << 3 | 2]) + _encode_varint(len(data)) + data


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _encode_varint(value >> 7)
