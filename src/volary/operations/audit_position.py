"""Where a member's last audit ended, so that the next one reads only what has been added since."""

import logging
from collections.abc import Sequence
from pathlib import Path

import msgspec

from volary.files import read_file_if_readable, strip_checksum, write_checksummed_file
from volary.operations.chain_checker import CheckerState, Finding
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError
from volary.protocol.messages import Acknowledgement
from volary.protocol.roster import Signed
from volary.trainer.state import ACKNOWLEDGEMENTS_FILE_NAME

POSITION_SUFFIX = ".audited"
"""Replaces the suffix of the member's configuration file."""

_TAIL_BYTES = 4096

logger = logging.getLogger(__name__)


class LogPosition(msgspec.Struct, frozen=True):
    """How much of a trainer's log of acknowledgements was read."""

    size: int = 0
    tail_hash: str = ""
    """Of the bytes before `size`, so that a replaced log is read from its start."""


class AuditPosition(msgspec.Struct, frozen=True):
    """Every figure covers versions 0 to that of `checker`."""

    checker: CheckerState
    are_records_checked: bool
    roster_count: int
    merged_count: int
    rejected_count: int
    findings: tuple[Finding, ...] = ()
    """Later audits report them again."""
    logs: dict[str, LogPosition] = {}
    """By the absolute path of the state directory."""
    open_acknowledgements: dict[str, list[Acknowledgement]] = {}
    """Likewise: those that were read, and have no outcome up to this position."""


def load_position(path: Path) -> AuditPosition | None:
    if (data := read_file_if_readable(path)) is None:
        return None
    if (content := strip_checksum(data)) is None:
        logger.warning("%s is damaged, so the audit starts at version 0", path)
        return None
    return decode_object(content, AuditPosition)


def save_position(path: Path, position: AuditPosition) -> None:
    write_checksummed_file(path, encode_object(position))


def read_acknowledgements(
    state_directory: Path, position: LogPosition | None = None
) -> tuple[Sequence[Signed], LogPosition]:
    """Return a trainer's saved acknowledgements after `position`, without a last line that is still being written."""
    if not state_directory.is_dir():
        raise InputError(f"state directory {state_directory} does not exist")
    if not (path := state_directory / ACKNOWLEDGEMENTS_FILE_NAME).exists():
        return [], LogPosition()
    start = position.size if position else 0
    with path.open("rb") as file:
        file.seek(max(0, start - _TAIL_BYTES))
        tail, data = file.read(min(start, _TAIL_BYTES)), file.read()
    if position and start and compute_hash(tail) != position.tail_hash:
        return read_acknowledgements(state_directory)
    data = data[: data.rfind(b"\n") + 1]
    try:
        acknowledgements = msgspec.json.Decoder(Signed).decode_lines(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: {error}") from error
    return acknowledgements, LogPosition(start + len(data), compute_hash((tail + data[-_TAIL_BYTES:])[-_TAIL_BYTES:]))
