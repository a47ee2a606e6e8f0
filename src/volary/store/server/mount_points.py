"""Tells a volume that is not mounted yet from a lost one, whose data the other servers may give up."""

import contextlib
import os
from collections.abc import Sequence
from pathlib import Path

from volary.files import create_directory, write_file_atomically
from volary.protocol.errors import InputError


def check_mount_points(record_path: Path, setting: str, directories: Sequence[Path]) -> None:
    """Raise InputError unless each volume that held one of `directories` is mounted and its root is readable.

    Otherwise save their mount points in `record_path`. `setting` names the first directory.
    """
    directories = [directory.resolve() for directory in directories]
    with contextlib.suppress(OSError):
        for saved in map(Path, os.fsdecode(record_path.read_bytes()).split("\0")):
            is_bare = any(directory.is_relative_to(saved) for directory in directories) and not os.path.ismount(saved)
            if is_bare and saved.is_absolute():
                raise InputError(
                    f"nothing is mounted at {saved}, which held {setting} {directories[0]}, or that volume has failed: "
                    f"mount it or a new one, or delete {record_path} if the volume is lost or its data was moved"
                )
    mount_points = (next(filter(os.path.ismount, (directory, *directory.parents))) for directory in directories)
    data = b"\0".join(map(os.fsencode, dict.fromkeys(mount_points)))
    with contextlib.suppress(OSError):  # The credentials may be on a read-only volume.
        if not record_path.exists() or record_path.read_bytes() != data:
            create_directory(record_path.parent)
            write_file_atomically(record_path, data)
