"""Tells a state directory from a copy of it. Each record names a new token file with its inode and ctime.

No copy or restore of files preserves both. A snapshot of the file system or the machine does.
"""

import secrets
from pathlib import Path

_PREFIX = "token-"
_SUFFIX_LENGTH = 16


def create_token(directory: Path) -> str:
    """Return the new token's description. It is durable once the directory is fsynced."""
    path = directory / (_PREFIX + secrets.token_hex(_SUFFIX_LENGTH // 2))
    path.touch(0o600, exist_ok=False)
    return _describe_token(path)


def has_token(directory: Path, token: str | None) -> bool:
    return any(_describe_token(path) == token for path in _list_tokens(directory))


def delete_other_tokens(directory: Path, token: str) -> None:
    for path in _list_tokens(directory):
        if _describe_token(path) != token:
            path.unlink()


def _list_tokens(directory: Path) -> list[Path]:
    return list(directory.glob(_PREFIX + "?" * _SUFFIX_LENGTH))


def _describe_token(path: Path) -> str:
    status = path.stat()
    return f"{path.name} {status.st_ino} {status.st_ctime_ns}"
