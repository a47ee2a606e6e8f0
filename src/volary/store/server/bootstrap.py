"""Remembers that a replica has founded its store, beside its private key and so outside `data_directory`.

Replicas with empty disks know only the first roster. If the replicas that were added later are down, only this record
tells a repeated `volary store init` from the first.
"""

import logging
from pathlib import Path

from volary.files import create_directory, write_file_atomically
from volary.identity.genesis import read_initial_roster
from volary.protocol.encoding import compute_hash, encode_object
from volary.store.config import StoreConfig

logger = logging.getLogger(__name__)


def get_founding_record_path(config: StoreConfig) -> Path:
    """Successors share the key, so each chain has its own file."""
    roster_hash = compute_hash(encode_object(read_initial_roster(config.genesis_directory)))
    return config.credentials.private_key.with_suffix(".founded") / roster_hash[:16]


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
