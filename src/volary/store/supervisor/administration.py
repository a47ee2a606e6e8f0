"""Operator actions on the directory of a stopped member."""

import asyncio
import contextlib
import fcntl
import os
import secrets
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from volary.files import create_directory
from volary.protocol.errors import InputError, IntegrityError
from volary.store.config import StoreConfig
from volary.store.supervisor.directory import Marker, MemberDirectory, get_directory_path
from volary.store.supervisor.messages import DirectoryState, EtcdMember
from volary.store.supervisor.new_cluster import create_single_member_cluster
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


def _check_owner(directory: MemberDirectory) -> None:
    """The replica could not read the files that another user creates."""
    if directory.path.exists() and (owner_id := directory.path.stat().st_uid) != os.geteuid():
        raise InputError(
            f"{directory.path} belongs to user ID {owner_id}; run this command as that user, with `runuser -u USER --`"
        )


def _find_directory(config: StoreConfig) -> MemberDirectory:
    directory = MemberDirectory(get_directory_path(config))
    if not directory.path.exists():
        raise InputError(f"no readable etcd log: {directory.path} does not exist")
    return directory


def initialize_member(config: StoreConfig) -> None:
    """Permit this replica to take part in the creation of the cluster. A directory that has a log is not changed.

    The permission has no effect once any other replica has a log: this one then joins as a learner.
    """
    directory = MemberDirectory(get_directory_path(config))
    _check_owner(directory)
    with lock_directory(directory.path):
        if directory.inspect() is DirectoryState.EMPTY:
            directory.reset(Marker(nonce=secrets.token_hex(16)))


def inspect_member(config: StoreConfig) -> tuple[DirectoryState, WalSummary]:
    """Return the directory's state and the position of its log, or raise InputError if it has no readable log."""
    directory = _find_directory(config)
    with lock_directory(directory.path):
        return directory.inspect(), _read_log(directory)


def trust_member(config: StoreConfig, *, force_new_cluster: bool = False) -> None:
    """Treat a copied or restored log as this member's own. Writes can be lost if a majority's logs are outdated.

    With `force_new_cluster` this member becomes the only one, even if it was a learner; the others rejoin it.
    """
    directory = _find_directory(config)
    _check_owner(directory)
    with lock_directory(directory.path):
        summary = _read_log(directory)
        members: tuple[EtcdMember, ...] | None = None
        if force_new_cluster:
            members = ()
            if config.etcd is None:
                raise InputError("the store configuration has no [etcd] table")
            # In a thread, because the caller may have an event loop of its own.
            with ThreadPoolExecutor() as executor:
                creation = create_single_member_cluster(directory, config.etcd, config.credentials)
                executor.submit(asyncio.run, creation).result()
        else:
            try:
                directory.check_applied_index(summary.position.last_index)
            except IntegrityError as error:
                raise InputError(f"cannot trust {directory.path}: {error}") from error
        directory.write_marker(Marker(commit_index=_read_log(directory).commit_index, members=members))


def distrust_member(config: StoreConfig) -> None:
    """Keep this log from voting. The member rejoins once the others have a quorum, and no file is deleted before."""
    directory = MemberDirectory(get_directory_path(config))
    if directory.path.exists():
        with lock_directory(directory.path):
            directory.distrust()


def _read_log(directory: MemberDirectory) -> WalSummary:
    try:
        return WriteAheadLog(directory.wal_path).read_summary()
    except IntegrityError as error:
        raise InputError(f"no readable etcd log: {error}") from error
