"""The files that a path names: one file, a directory tree or a glob pattern."""

import os
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import unquote

from volary.protocol.errors import InputError

_IGNORED_NAME_PATTERN = re.compile(r"\..*|_[^=]*|.*(\.(crc|tmp|part|partial|filepart|_COPYING_)|_\$folder\$|~)")
"""Hidden files, the markers and staging directories of Spark and Hadoop, and incomplete transfers."""
_TRANSACTION_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi", "metadata/*.metadata.json": "Iceberg"}
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


class FileRevision(NamedTuple):
    """Differs after the file was written to or replaced."""

    path: Path
    inode: int
    size: int
    change_time_ns: int


def list_files(path: Path) -> list[FileRevision]:
    """Return the data files of `path` in the order of their paths. An existing path is never read as a pattern."""
    try:
        if path.exists() and not path.is_dir():
            return [_read_revision(path)]
        visited: set[Path] = set()
        files = [_read_revision(file) for match in _expand_pattern(path) for file in _walk_tree(match, visited)]
    except OSError as error:
        raise InputError(f"{error.filename}: {error.strerror}") from None
    if not any(file.size for file in files):
        raise InputError(f"{path}: there is no data file; empty files and names that start with . or _ are ignored")
    return [file for file in files if file.size]


def parse_partitions(path: Path) -> dict[str, str | None]:
    """Return the column values that the `COLUMN=VALUE` directories of a Hive layout give the file at `path`."""
    pairs = (name.split("=", 1) for name in Path(os.path.abspath(path)).parent.parts if "=" in name)
    return {unquote(column): None if value == _NULL_PARTITION else unquote(value) for column, value in pairs}


def _read_revision(path: Path) -> FileRevision:
    status = path.stat()
    return FileRevision(path, status.st_ino, status.st_size, status.st_ctime_ns)


def _expand_pattern(path: Path) -> list[Path]:
    root = next(directory for directory in (path, *path.parents) if directory.exists())
    pattern = str(path.relative_to(root))
    if not re.search(r"[*?[]", pattern):
        return [path]
    try:
        matches = [match.relative_to(root) for match in sorted(root.glob(pattern))]
    except ValueError as error:
        raise InputError(f"{path}: {error}") from None
    for directory in {directory for match in matches for directory in match.parents}:
        _reject_transaction_log(root / directory)
    return [root / match for match in matches if not any(map(_IGNORED_NAME_PATTERN.fullmatch, match.parts))]


def _walk_tree(path: Path, visited: set[Path]) -> Iterator[Path]:
    """`visited` holds resolved paths, so that a symbolic link never repeats a file."""
    if (resolved := Path(os.path.realpath(path, strict=True))) in visited:
        return
    visited.add(resolved)
    if not path.is_dir():
        yield path
        return
    _reject_transaction_log(path)
    for child in sorted(path.iterdir(), key=lambda child: (child.is_symlink() and child.is_dir(), child.name)):
        if not _IGNORED_NAME_PATTERN.fullmatch(child.name):
            yield from _walk_tree(child, visited)


def _reject_transaction_log(directory: Path) -> None:
    for pattern, table_format in _TRANSACTION_LOGS.items():
        if any(directory.glob(pattern)):
            raise InputError(
                f"{directory}: the files of this {table_format} table include deleted and superseded records;"
                " export it as plain Parquet"
            )
