"""The saved roster. It has two copies, since a replica that lost it may find none of the current replicas."""

import contextlib
import logging
from pathlib import Path

from volary.files import read_file_if_readable, write_file_atomically
from volary.identity.signatures import Verifier
from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.roster import Role, Roster, Signed

logger = logging.getLogger(__name__)


def _list_copies(path: Path) -> list[Path]:
    return [path, path.with_suffix(".copy")]


def save_roster(path: Path, data: bytes) -> None:
    for copy_path in _list_copies(path):
        if read_file_if_readable(copy_path) != data:
            write_file_atomically(copy_path, data)


def load_roster(path: Path, verifier: Verifier) -> bytes | None:
    """Return the newest copy that an admin has signed, and repair the other."""
    copies = []
    for copy_path in _list_copies(path):
        try:
            if (data := read_file_if_readable(copy_path)) is not None:
                copies.append((verifier.verify(decode_object(data, Signed), Roster, Role.ADMIN)[0].number, data))
        except IntegrityError as error:
            logger.warning("ignored a damaged roster file", extra={"path": copy_path, "cause": str(error)})
    if not copies:
        return None
    _, data = max(copies, key=lambda copy: copy[0])
    # A full disk must not keep the replica from starting.
    with contextlib.suppress(OSError):
        save_roster(path, data)
    return data
