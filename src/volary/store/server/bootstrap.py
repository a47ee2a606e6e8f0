"""Remembers a replica's founding of its store and its volume's mount point, beside its private key.

Replicas with empty disks know only the first roster. If the replicas that were added later are down, only this record
tells a repeated `volary store init` from the first.
"""

import contextlib
import logging
from pathlib import Path

from volary.files import create_directory, read_file_if_readable, write_file_atomically
from volary.identity.genesis import read_initial_roster
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError, UnavailableError
from volary.protocol.roster import Signed
from volary.store.blobs.directory import BlobDirectory
from volary.store.config import StoreConfig
from volary.store.ledger.membership import ROSTER_NAME
from volary.store.recovery.ledger_copy import LEDGER_COPY_NAME, create_view, read_ledger_copy
from volary.store.server.mount_points import check_mount_points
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
            raise _create_chain_error(config)


def check_saved_ledger(config: StoreConfig) -> None:
    """Like `check_chain` for a start, which must repair a lost first roster, and so needs positive evidence."""
    root = config.data_directory
    with contextlib.suppress(OSError, IntegrityError, UnavailableError):
        content = read_ledger_copy(root / LEDGER_COPY_NAME)
        if content is None or (name := create_view(content).roster_hash) == _compute_first_roster_hash(config):
            return
        if compute_hash(data := read_file_if_readable(root / ROSTER_NAME) or b"") != name:
            with contextlib.closing((directory := BlobDirectory(root / "blobs")).packs):
                data = directory.read_blob(BlobKind.CHAIN, name) or b""
        if decode_object(data, Signed).chain_id != read_initial_roster(config.genesis_directory).chain_id:
            raise _create_chain_error(config)


def _create_chain_error(config: StoreConfig) -> InputError:
    return InputError(
        f"data_directory {config.data_directory} holds another chain than that of genesis_directory "
        f"{config.genesis_directory}: name a new directory"
    )


def check_mount_point(config: StoreConfig) -> None:
    """Raise InputError for a `data_directory` whose volume is not mounted, which would count as a lost disk."""
    record_path, etcd_path = get_founding_record_path(config).with_suffix(".mount"), get_directory_path(config)
    check_mount_points(record_path, "data_directory", [config.data_directory, etcd_path])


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
