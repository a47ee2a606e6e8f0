"""Keeps two processes from using one directory."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from volary.files import create_directory
from volary.protocol.errors import InputError


@contextlib.contextmanager
def lock_directory(directory: Path, setting: str = "data_directory") -> Iterator[None]:
    """`setting` is the configuration key that an error names."""
    try:
        create_directory(directory)
        lock_file = (directory / "lock").open("a")
    except OSError as error:
        raise InputError(f"{setting}: {error}") from error
    with lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"{setting} {directory} is in use by another process") from error
        yield
