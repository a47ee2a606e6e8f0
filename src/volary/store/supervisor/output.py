"""Reads the cause of an exit from etcd's output."""

import msgspec

from volary.store.supervisor.decisions import ExitCause

_MAX_MESSAGE_LENGTH = 400
_FLAG_ERROR = "failed to verify flags"
"""etcd logs it as a warning, and exits."""
_OMITTED_FIELDS = ("level", "ts", "caller", "logger", "msg", "stacktrace")
_EXTERNAL_ERRORS = (
    "no space left on device",
    "disk quota exceeded",
    "file too large",
    "read-only file system",
    "address already in use",
    "cannot assign requested address",
    "permission denied",
    "too many open files",
    "out of memory",
    "cannot allocate memory",
    "invalid downgrade",
    "cannot be downgraded",
    "invalid value ",
    "flag provided but not defined",
    _FLAG_ERROR,
)
_DAMAGE_ERRORS = (
    "crc mismatch",
    "wal: file not found",
    "wal: snapshot not found",
    "wal: snapshot mismatch",
    "wal: slice bounds out of range",
    "wal: conflicting metadata found",
    "snapshot file doesn't exist",
    "invalid database",
    "checksum error",
    "invalid freelist page",
    "freepages: failed to get all reachable pages",
)
"""Only these make a log count as lost at the other members' gates."""


def classify_log_line(line: str) -> ExitCause | None:
    """Return the cause that a line of etcd's output gives for a subsequent exit, if any."""
    if "tocommit(" in line and "is out of range" in line:
        return ExitCause.LOG_LOST
    if "permanently removed from the cluster" in line:
        return ExitCause.REPLACE
    if any(text in line for text in _EXTERNAL_ERRORS):
        return ExitCause.EXTERNAL
    if any(text in line for text in _DAMAGE_ERRORS):
        return ExitCause.DAMAGED
    return None


def parse_fatal_message(line: str) -> str | None:
    """Return the text of a line with which etcd announces its exit, or None for any other line."""
    if line.startswith(("panic: ", "fatal error: ", "invalid value ", "flag provided but not defined")):
        return line[:_MAX_MESSAGE_LENGTH]
    try:
        record = msgspec.json.decode(line, type=dict[str, object])
    except msgspec.DecodeError:
        return None
    if record.get("level") not in ("fatal", "panic") and record.get("msg") != _FLAG_ERROR:
        return None
    fields = [f"{name}: {value}" for name, value in record.items() if name not in _OMITTED_FIELDS]
    return ", ".join([str(record.get("msg")), *fields])[:_MAX_MESSAGE_LENGTH]
