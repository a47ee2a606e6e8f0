"""Durable file writes and file locks."""

import contextlib
import errno
import fcntl
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from typing import BinaryIO

from volary.protocol.encoding import Buffer, compute_hash
from volary.protocol.errors import InputError

TEMPORARY_SUFFIX = ".tmp"
_CHECKSUM_LENGTH = 64


def is_data_lost(error: OSError) -> bool:
    """Return whether a read failed because the file is gone or its blocks are unreadable."""
    return error.errno in (errno.ENOENT, errno.EIO, errno.EBADMSG)


def list_files(directory: Path, pattern: str) -> list[Path]:
    """Like `directory.glob(pattern)`, which from Python 3.12 on returns nothing after any OSError, such as EMFILE."""
    try:
        return [path for path in directory.iterdir() if fnmatchcase(path.name, pattern)]
    except (FileNotFoundError, NotADirectoryError):
        return []


def read_file_if_readable(path: Path) -> bytes | None:
    """Return None if the file is gone or its blocks are unreadable."""
    try:
        return path.read_bytes()
    except OSError as error:
        if not is_data_lost(error):
            raise
        return None


def check_not_credential(output_path: Path) -> None:
    if output_path.exists() and {output_path.suffix, output_path.resolve().suffix} & {".key", ".crt"}:
        raise InputError(f"the output {output_path} would overwrite a private key or a certificate")


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def lock_directories(directories: Iterable[Path]) -> Iterator[None]:
    """Wait until no other process holds the lock of any of `directories`."""
    with contextlib.ExitStack() as stack:
        for directory in sorted({path.resolve() for path in directories}):
            descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
            stack.callback(os.close, descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield


@contextlib.contextmanager
def lock_directory(directory: Path, setting: str, holder: str = "process", file_name: str = "lock") -> Iterator[None]:
    """Create `directory` and hold its lock file, or raise an InputError that names `setting` and `holder`."""
    with contextlib.ExitStack() as stack:
        try:
            create_directory(directory)
            fcntl.flock(stack.enter_context((directory / file_name).open("ab")), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"{setting} {directory} is in use by another {holder}") from error
        except OSError as error:
            raise InputError(f"{setting} {directory}: {error}") from error
        yield


def create_directory(directory: Path) -> None:
    """Create `directory` and its parents durably, readable by the owner only."""
    if not directory.is_dir():
        create_directory(directory.parent)
        directory.mkdir(mode=0o700, exist_ok=True)
        sync_directory(directory.parent)


def write_file_atomically(path: Path, data: Buffer, mode: int = 0o600) -> None:
    """After a crash `path` holds its old content or `data`; after the call returns it holds `data`."""
    with open_file_atomically(path, mode) as file:
        file.write(data)


def write_output_file(path: Path, data: Buffer) -> None:
    """Like `write_file_atomically`, but whoever could read the old file at its path can read the new one.

    A symbolic link is followed. The mode, the ACL and the group are kept, and the owner if this process may set it.
    """
    target = Path(os.path.realpath(path))
    with open_file_atomically(target) as file:
        if target.exists():
            os.fchown(file.fileno(), -1, target.stat().st_gid)
            shutil.copystat(target, file.name)  # The write below renews the modification time.
            with contextlib.suppress(PermissionError):
                os.fchown(file.fileno(), target.stat().st_uid, -1)
        file.write(data)


@contextlib.contextmanager
def open_file_atomically(path: Path, mode: int = 0o600) -> Iterator[BinaryIO]:
    """Yield a new file that durably replaces `path` if the block succeeds."""
    temporary_path = path.with_name(f"{path.name}.{secrets.token_hex(4)}{TEMPORARY_SUFFIX}")
    try:
        with open(temporary_path, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    sync_directory(path.parent)


def append_checksum(content: bytes) -> bytes:
    return content + compute_hash(content).encode()


def strip_checksum(data: bytes) -> bytes | None:
    """Invert `append_checksum`, or return None if `data` does not match its checksum."""
    content = data[:-_CHECKSUM_LENGTH]
    return content if append_checksum(content) == data else None


def write_checksummed_file(path: Path, content: bytes) -> None:
    write_file_atomically(path, append_checksum(content))


def read_checksummed_file(path: Path) -> bytes | None:
    """Return None if the file is gone, unreadable or corrupt."""
    return strip_checksum(read_file_if_readable(path) or b"")
