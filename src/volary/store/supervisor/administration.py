"""Operator actions on the directory of a stopped member."""

import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from pathlib import Path

from volary.files import create_directory
from volary.protocol.errors import InputError, IntegrityError
from volary.store.config import StoreConfig
from volary.store.supervisor.directory import Marker, MemberDirectory, get_directory_path
from volary.store.supervisor.messages import DirectoryState
from volary.store.supervisor.wal import WalSummary, WriteAheadLog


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


def initialize_member(config: StoreConfig) -> None:
    """Permit this replica to take part in the creation of the cluster. A directory that has a log is not changed.

    The permission has no effect once any other replica has a log: this one then joins as a learner.
    """
    directory = MemberDirectory(get_directory_path(config))
    with lock_directory(directory.path):
        if directory.inspect() is DirectoryState.EMPTY:
            directory.reset(nonce=secrets.token_hex(16))


def inspect_member(config: StoreConfig) -> tuple[DirectoryState, WalSummary]:
    """Return the directory's state and the position of its log, or raise InputError if it has no readable log."""
    directory = MemberDirectory(get_directory_path(config))
    with lock_directory(directory.path):
        return directory.inspect(), _read_log(directory)


def trust_member(config: StoreConfig, *, force_new_cluster: bool = False) -> None:
    """Override the start gate. If the log is older than what this member acknowledged, writes can be lost.

    With `force_new_cluster` the next start removes all other members; they then rejoin as learners.
    """
    directory = MemberDirectory(get_directory_path(config))
    with lock_directory(directory.path):
        commit_index = _read_log(directory).commit_index
        if force_new_cluster:
            WriteAheadLog(directory.wal_path).commit_all_entries()
        directory.write_marker(Marker(commit_index=commit_index, force_new_cluster=force_new_cluster))


def _read_log(directory: MemberDirectory) -> WalSummary:
    try:
        return WriteAheadLog(directory.wal_path).read_summary()
    except IntegrityError as error:
        raise InputError(f"no readable etcd log: {error}") from error
