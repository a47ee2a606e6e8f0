"""The lock of an etcd directory, and its initialization."""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from volary.files import create_directory
from volary.protocol.errors import InputError
from volary.store.config import StoreConfig
from volary.store.supervisor.directory import Marker, MemberDirectory, get_directory_path
from volary.store.supervisor.messages import DirectoryState


@contextlib.contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Create the directory at `path` and exclude every other supervisor and operator action, or raise InputError."""
    create_directory(path)
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"{path} is in use by a running replica; stop it first") from error
        try:
            yield
        finally:
            # A child that was forked meanwhile shares the descriptor, so closing it would not release the lock.
            fcntl.flock(descriptor, fcntl.LOCK_UN)
    finally:
        os.close(descriptor)


def _check_owner(directory: MemberDirectory) -> None:
    """The replica could not read the files that another user creates."""
    if directory.path.exists() and (owner_id := directory.path.stat().st_uid) != os.geteuid():
        raise InputError(
            f"{directory.path} belongs to user ID {owner_id}; run this command as that user, with `runuser -u USER --`"
        )


def initialize_member(config: StoreConfig) -> None:
    """Permit this replica to take part in the creation of the cluster. A directory that has a log is not changed.

    The permission has no effect once any other replica has a log: this one then joins as a learner.
    """
    directory = MemberDirectory(get_directory_path(config))
    _check_owner(directory)
    with lock_directory(directory.path):
        if directory.inspect() is DirectoryState.EMPTY:
            directory.reset(Marker(nonce=secrets.token_hex(16)))
