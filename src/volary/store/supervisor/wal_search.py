"""Finds single entries in etcd's WAL. A segment can have a million records, and parsing all of them takes seconds.

Records are located by their length fields. Every entry that is returned has passed the CRC check of `WriteAheadLog`.
"""

import bisect
import contextlib
import functools
from array import array
from collections.abc import Iterator
from pathlib import Path

from volary.protocol.errors import IntegrityError
from volary.store.supervisor.protobuf import parse_message
from volary.store.supervisor.wal import (
    LogEntry,
    WriteAheadLog,
    get_first_index,
    list_segments,
    parse_entry,
)

_WORD_SIZE = 8
"""The size of a length field, and the alignment of frames."""
_RECORD_SIZE_MASK = 2**56 - 1
_ENTRY_PREFIX = b"\x08\x02"
"""The type field of an entry's record."""


class WalSearch:
    """For one series of lookups: it locates each segment's records once. Methods raise IntegrityError or OSError."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._load_segment = functools.cache(_Segment)

    def read_entries(self, first_index: int, last_index: int) -> list[LogEntry]:
        """Return the consecutive entries of this range that the log has."""
        paths = [path for path in list_segments(self._directory) if get_first_index(path) <= first_index]
        if not paths:
            return []
        offset, crc = self._load_segment(paths[-1]).find_start(first_index)
        entries = WriteAheadLog(self._directory).read_entries(paths[-1], offset, crc, last_index)
        return [entry for entry in entries if first_index <= entry.log_index <= last_index]


class _Segment:
    """The entries here are unverified, and a later record can replace them."""

    def __init__(self, path: Path) -> None:
        self._data = path.read_bytes()
        self._words = words = memoryview(self._data)[: len(self._data) & -_WORD_SIZE].cast("Q")
        self._word_offsets = word_offsets = array("Q")
        word_offset, word_count = 0, len(words)
        while word_offset < word_count and (length_field := words[word_offset]):
            word_offsets.append(word_offset)
            word_offset += ((length_field & _RECORD_SIZE_MASK) + 2 * _WORD_SIZE - 1) // _WORD_SIZE
        self.record_count = len(word_offsets)

    def find_start(self, log_index: int) -> tuple[int, int]:
        """Return the offset of an entry before `log_index`, and the CRC up to that offset.

        Replaced entries make the indexes non-monotonic. Bisection still ends at such an entry, and any one will do.
        """

        def has_reached_index(record_index: int) -> bool:
            entry = next(self.iterate_entries_backward(record_index), None)
            return entry is not None and entry.log_index >= log_index

        # The last record may be torn.
        record_index = bisect.bisect_left(range(self.record_count - 1), True, key=has_reached_index)
        # A snapshot record is compared with the entries before it, so the read starts at an entry.
        record_index -= 1
        while record_index > 0 and not self._get_record(record_index).startswith(_ENTRY_PREFIX):
            record_index -= 1
        if record_index <= 0:
            return 0, 0
        crc = parse_message(self._get_record(record_index - 1))[0].get(2, 0)
        return self._word_offsets[record_index] * _WORD_SIZE, crc

    def iterate_entries_backward(self, last_record_index: int) -> Iterator[LogEntry]:
        for record_index in range(last_record_index, -1, -1):
            record = self._get_record(record_index)
            if record.startswith(_ENTRY_PREFIX):
                with contextlib.suppress(IntegrityError):
                    yield parse_entry(parse_message(record)[1].get(3, b""))

    def _get_record(self, record_index: int) -> bytes:
        word_offset = self._word_offsets[record_index]
        offset = (word_offset + 1) * _WORD_SIZE
        return self._data[offset : offset + (self._words[word_offset] & _RECORD_SIZE_MASK)]
