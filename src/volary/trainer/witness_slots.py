"""Saves the part of the trainer's record that changes with every version (journal/trainer-latency.md).

Two files are overwritten in turn and in place, which needs no commit of the file system's journal. A crash can tear
only the file that is being written, and its checksum then selects the other.
"""

import contextlib
import os
from pathlib import Path

import msgspec

from volary.files import append_checksum, read_file_if_readable, strip_checksum, write_file_atomically
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.messages import Witness

_LENGTH_SIZE = 4
_SIZE_STEP = 2**13


class WitnessSlot(msgspec.Struct, frozen=True):
    record_hash: str
    """Of the file `record` that this slot continues."""
    number: int
    witness: Witness
    last_sequence: int


class WitnessSlots:
    def __init__(self, directory: Path) -> None:
        self._paths = directory / "record.0", directory / "record.1"
        self._number = 0

    def load_slot(self, record_hash: str) -> WitnessSlot | None:
        """Return the newest intact slot that continues the record."""
        slots = [slot for slot in map(_read_slot, self._paths) if slot and slot.record_hash == record_hash]
        newest = max(slots, key=lambda slot: slot.number, default=None)
        self._number = newest.number if newest else 0
        return newest

    def save_slot(self, record_hash: str, witness: Witness, last_sequence: int) -> None:
        number = self._number + 1
        content = append_checksum(encode_object(WitnessSlot(record_hash, number, witness, last_sequence)))
        data, path = len(content).to_bytes(_LENGTH_SIZE, "little") + content, self._paths[number % 2]
        try:
            with path.open("r+b") as file:
                file.write(data)
                file.flush()
                os.fdatasync(file.fileno())
        except FileNotFoundError:
            write_file_atomically(path, data + bytes(-len(data) % _SIZE_STEP))
        self._number = number

    def delete_slots(self) -> None:
        for path in self._paths:
            path.unlink(missing_ok=True)


def _read_slot(path: Path) -> WitnessSlot | None:
    data = read_file_if_readable(path) or b""
    end = _LENGTH_SIZE + int.from_bytes(data[:_LENGTH_SIZE], "little")
    with contextlib.suppress(IntegrityError):
        return decode_object(strip_checksum(data[_LENGTH_SIZE:end]) or b"", WitnessSlot)
    return None
