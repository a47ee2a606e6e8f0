"""Remembers a replica's founding of its store and its volume's mount point, beside its private key.

Replicas with empty disks know only the first roster. If the replicas that were added later are down, only this record
tells a repeated `volary store init` from the first.
"""

import contextlib
import logging
import os
from pathlib import Path

from volary.files import create_directory, write_file_atomically
from volary.identity.genesis import read_initial_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import InputError
from volary.store.blobs.directory import BlobDirectory
from volary.store.config import StoreConfig
from volary.store.supervisor.directory import get_directory_path

logger = logging.getLogger(__name__)


def get_founding_record_path(config: StoreConfig) -> Path:
    """Successors share the key, so each chain has its own file."""
    return config.credentials.private_key.with_suffix(".founded") / _compute_first_roster_hash(config)[:16]


def _compute_first_roster_hash(config: StoreConfig) -> str:
    return compute_hash(encode_object(read_initial_roster(config.genesis_directory)))


def check_chain(config: StoreConfig) -> None:
    """Raise InputError if `data_directory` holds another chain. A replica saves its first roster at each start."""
    if (root := config.data_directory / "blobs").is_dir():
        directory = BlobDirectory(root)
        with contextlib.closing(directory.packs):
            is_roster_absent = directory.is_absent(BlobKind.CHAIN, _compute_first_roster_hash(config))
        if is_roster_absent and directory.list_names(BlobKind.CHAIN):
            raise InputError(
                f"data_directory {config.data_directory} holds another chain than that of genesis_directory "
                f"{config.genesis_directory}: name a new directory"
            )


def check_mount_point(config: StoreConfig) -> None:
    """Raise InputError for an empty `data_directory` whose volume is not mounted, which would count as a lost disk."""
    path, directory = get_founding_record_path(config).with_suffix(".mount"), config.data_directory.resolve()
    with contextlib.suppress(OSError):
        saved = Path(os.fsdecode(path.read_bytes()))
        is_bare = directory.is_relative_to(saved) and not os.path.ismount(saved)
        if is_bare and saved.is_absolute() and not (get_directory_path(config) / "member").exists():
            raise InputError(
                f"data_directory {directory} has no log, and nothing is mounted at {saved}, which held it: mount that "
                f"volume or a new one, or delete {path} if the volume is lost"
            )
    data = os.fsencode(next(filter(os.path.ismount, (directory, *directory.parents))))
    with contextlib.suppress(OSError):  # The credentials may be on a read-only volume.
        if not path.exists() or path.read_bytes() != data:
            create_directory(path.parent)
            write_file_atomically(path, data)


def save_founding_record(config: StoreConfig) -> None:
    """Only log a failure, since the credentials may be on a read-only volume."""
    path = get_founding_record_path(config)
    try:
        if not path.exists():
            create_directory(path.parent)
            write_file_atomically(path, b"")
    except OSError as error:
        logger.warning(
            "cannot save %s, without which a repeated `volary store init` can create a second store: %s; make that "
            "directory writable, or run `volary store init` once while this replica is stopped and has its data",
            path,
            error,
        )
