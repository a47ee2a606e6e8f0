"""Copies of a directory that a running program writes to."""

import shutil


def _read_file_states(directory):
    states = {path: path.stat() for path in directory.rglob("*")}
    return {path: (state.st_ino, state.st_size, state.st_mtime_ns) for path, state in states.items()}


def copy_live_directory(source, destination, attempt_count=100):
    """Copy `source` as it was at one moment, as a crash leaves it. A copy that overlaps a change is repeated."""
    for _ in range(attempt_count):
        shutil.rmtree(destination, ignore_errors=True)
        try:
            states = _read_file_states(source)
            shutil.copytree(source, destination)
            if _read_file_states(source) == states:
                return destination
        except (FileNotFoundError, shutil.Error):
            continue
    raise AssertionError(f"{source} changed during each of {attempt_count} copies")
