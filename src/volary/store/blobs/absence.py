"""The evidence that a file does not exist. Without it, the file counts as unreadable, and may still hold its data."""

import os


def is_absence_proven(error: OSError) -> bool:
    """Return whether `error` shows that a directory lacks the file. An unmounted volume lacks the directory too."""
    return isinstance(error, FileNotFoundError) and os.path.isdir(os.path.dirname(error.filename or ""))


def is_file_absent(path: str) -> bool:
    """Unlike `not os.path.exists(path)`, it is false after a read error."""
    try:
        os.stat(path)
    except OSError as error:
        return is_absence_proven(error)
    return False
