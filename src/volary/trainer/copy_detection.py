"""Tells a state directory from a copy or a snapshot of it. Each record names a new token file with its inode and ctime.

No copy or restore of files preserves both. A snapshot of the disk or the file system does, so a file with the token's
name must also exist in shared memory, which such a snapshot does not include.
"""

import contextlib
import os
import secrets
import shutil
import time
from pathlib import Path

from volary.protocol.encoding import compute_hash

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")

_PREFIX = "token-"
_SUFFIX_LENGTH = 16
_LINK_NAME = "state_directory"
_MIN_ORPHAN_AGE_SECONDS = 7 * 86_400
"""A more recent entry may belong to a trainer in another container, whose state directory is not mounted here."""


def create_token(directory: Path) -> str:
    """Return the new token's description. Without writable shared memory, `has_token` never accepts it."""
    path = directory / (_PREFIX + secrets.token_hex(_SUFFIX_LENGTH // 2))
    path.touch(0o600, exist_ok=False)
    with contextlib.suppress(OSError):
        if not (volatile_directory := _get_volatile_directory(directory)).exists():
            _delete_orphaned_directories()
            volatile_directory.mkdir(0o700)
            (volatile_directory / _LINK_NAME).symlink_to(directory.resolve())
        (volatile_directory / path.name).touch(0o600, exist_ok=False)
    return _describe_token(path)


def has_token(directory: Path, token: str | None) -> bool:
    """A read-only token in shared memory does not count, since a later process could not have deleted it."""
    volatile_directory = _get_volatile_directory(directory)
    paths = [path for path in _list_tokens(directory) if os.access(volatile_directory / path.name, os.W_OK)]
    return any(_describe_token(path) == token for path in paths)


def delete_other_tokens(directory: Path, token: str | None) -> None:
    with contextlib.suppress(OSError):
        _delete_tokens(_get_volatile_directory(directory), token)
    _delete_tokens(directory, token)


def _delete_tokens(directory: Path, kept_token: str | None) -> None:
    for path in _list_tokens(directory):
        if kept_token is None or not kept_token.startswith(path.name):
            path.unlink(missing_ok=True)


def _delete_orphaned_directories() -> None:
    """Free the shared memory of this user's deleted state directories, which would otherwise last until a reboot."""
    for volatile_directory in SHARED_MEMORY_DIRECTORY.glob(f"volary-{os.geteuid()}-*"):
        with contextlib.suppress(OSError):
            is_old = time.time() - volatile_directory.stat().st_mtime > _MIN_ORPHAN_AGE_SECONDS
            if is_old and (link := volatile_directory / _LINK_NAME).is_symlink() and not link.exists():
                shutil.rmtree(volatile_directory)


def _get_volatile_directory(directory: Path) -> Path:
    return SHARED_MEMORY_DIRECTORY / f"volary-{os.geteuid()}-{compute_hash(os.fsencode(directory.resolve()))}"


def _list_tokens(directory: Path) -> list[Path]:
    return list(directory.glob(_PREFIX + "?" * _SUFFIX_LENGTH))


def _describe_token(path: Path) -> str:
    status = path.stat()
    return f"{path.name} {status.st_ino} {status.st_ctime_ns}"
