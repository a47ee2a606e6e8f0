"""Records in shared memory how far etcd has written its WAL, so that a restart can tell an intact log from an old one.

Invariant: no byte of etcd reaches a peer or the replica before the mark covers all that etcd had written by then.
The peer proxy and the replica each have a slot, and take the offset of etcd's own file descriptor from the kernel.
"""

import contextlib
import os
import re
import struct
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

_SLOT = struct.Struct("<QQ")
_SEGMENT_NAME = re.compile(r"/([0-9a-f]{16})-[0-9a-f]{16}\.wal( \(deleted\))?$")
_POSITION_LINE = re.compile(rb"pos:\s+(\d+)\n")
_MAX_FDINFO_SIZE = 4096


class Slot(IntEnum):
    PROXY = 0
    REPLICA = 1


SLOTS_SIZE = len(Slot) * _SLOT.size


class WalOffset(NamedTuple):
    segment_number: int = 0
    size: int = 0


_UNKNOWN_OFFSET = WalOffset(2**64 - 1, 0)


def encode_slots(offset: WalOffset) -> bytes:
    return _SLOT.pack(*offset) * len(Slot)


def decode_slots(data: bytes) -> WalOffset:
    """Return the offset that the log must have reached."""
    return WalOffset(*max(_SLOT.iter_unpack(data[:SLOTS_SIZE])))


class _Segment(NamedTuple):
    number: int
    descriptor_name: str
    inode: int


class LogMark:
    """Writes one slot of the file `descriptor` for one etcd process."""

    def __init__(self, descriptor: int, slot: Slot, process_id: int) -> None:
        self._descriptor = descriptor
        self._slot = slot
        self._process_path = Path(f"/proc/{process_id}")
        self._segment: _Segment | None = None
        self._fdinfo_descriptor: int | None = None
        self._offset: WalOffset | None = None

    def record_offset(self) -> bool:
        """Call it after receiving bytes from etcd. Return False if they must be dropped, as after etcd's exit."""
        try:
            offset = self._read_offset() or self._find_newest_offset()
        except OSError:
            if self._offset not in (None, _UNKNOWN_OFFSET):
                return False
            offset = _UNKNOWN_OFFSET  # etcd has no log yet, or this system hides its descriptors.
        if offset != self._offset:
            os.pwrite(self._descriptor, _SLOT.pack(*offset), self._slot * _SLOT.size)
            self._offset = offset
        return True

    def close(self) -> None:
        if (descriptor := self._fdinfo_descriptor) is not None:
            self._segment = self._fdinfo_descriptor = None
            os.close(descriptor)

    def _read_offset(self, is_newest: bool = False) -> WalOffset | None:
        """Return None if etcd may write to another segment: it preallocates each, and truncates a finished one."""
        if self._segment is None or self._fdinfo_descriptor is None:
            return None
        with contextlib.suppress(FileNotFoundError):
            if not (match := _POSITION_LINE.match(os.pread(self._fdinfo_descriptor, _MAX_FDINFO_SIZE, 0))):
                return None
            size = int(match[1])
            status = os.stat(f"{self._process_path}/fd/{self._segment.descriptor_name}")
            if status.st_ino == self._segment.inode and (is_newest or size < status.st_size):
                return WalOffset(self._segment.number, size)
        return None

    def _find_newest_offset(self) -> WalOffset:
        """etcd reopens a segment just after creating it, so an attempt can find a descriptor that is then closed."""
        while segments := self._list_segments():
            self.close()
            with contextlib.suppress(FileNotFoundError):
                path = self._process_path / "fdinfo" / (segment := max(segments)).descriptor_name
                self._segment, self._fdinfo_descriptor = segment, os.open(path, os.O_RDONLY)
            if offset := self._read_offset(is_newest=True):
                return offset
            if segments == self._list_segments():
                break
        raise FileNotFoundError(f"{self._process_path} shows no open WAL segment")

    def _list_segments(self) -> list[_Segment]:
        segments = []
        for path in (self._process_path / "fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                # The name is read last, so that a reused descriptor cannot give a segment the inode of a socket.
                inode = path.stat().st_ino
                if match := _SEGMENT_NAME.search(os.readlink(path)):
                    segments.append(_Segment(int(match[1], 16), path.name, inode))
        return segments
