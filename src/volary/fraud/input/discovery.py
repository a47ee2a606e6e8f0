"""The files that a path names: one file, a directory tree or a glob pattern."""

import contextlib
import os
import re
from collections import deque
from collections.abc import Iterator
from fnmatch import fnmatchcase
from pathlib import Path
from typing import NamedTuple, TypeAlias
from urllib.parse import unquote

from volary.protocol.errors import InputError

Pattern: TypeAlias = tuple[str, ...]
"""The components of a glob that remain to be matched. Empty matches a whole tree."""

_HIDDEN_NAME_PATTERN = re.compile(r"\..*|_[^=]*|lost\+found", re.DOTALL)
"""Hidden files, the markers and staging directories of Spark and Hadoop, and the directory of fsck's fragments."""
_TEMPORARY_SUFFIX_PATTERN = re.compile(
    r"(\.(crc|tmp|part|partial|filepart|_copying_|~\d+~)|_\$folder\$|~)+\Z", re.IGNORECASE
)
_CAPITALIZED_PART_PATTERN = re.compile(r"(?!.*\.(?i:csv|parquet))[^=]*\.(PART|PARTIAL|Part|Partial)")
"""Not temporary: transfer tools write these suffixes in lower case, and AUTH.PARTIAL is a mainframe's data set name."""
_WILDCARD_PATTERN = re.compile(r"[*?[]")
_TRANSACTION_LOGS = {"_delta_log": "Delta Lake", ".hoodie": "Hudi"}
_ICEBERG_METADATA_PATTERN = re.compile(r"(v\d+|(\d+-)?[\da-f-]{36})(\.gz)?\.metadata\.json(\.gz)?|snap-\d+-.*\.avro")
"""The names of a table's metadata files and manifest lists in its directory `metadata`."""
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_CALENDAR_COLUMNS = ("year", "month", "day", "date", "dt", "ds")
_CALENDAR_PARTITION_PATTERN = re.compile(rf"({'|'.join(_CALENDAR_COLUMNS)})=[\d-]{{1,10}}", re.IGNORECASE)


class FileRevision(NamedTuple):
    """Differs after the file was written to or replaced."""

    path: Path
    inode: int
    size: int
    change_time_ns: int


def list_files(path: Path) -> list[FileRevision]:
    """Return the data files of `path` in the byte order of their paths. An existing path is never read as a pattern."""
    try:
        root = next(directory for directory in (path, *path.parents) if directory.exists())
        if not _WILDCARD_PATTERN.search(str(path.relative_to(root))):
            root = path
        pattern = path.relative_to(root).parts
        if any("**" in name and name != "**" for name in pattern):
            raise InputError(f"{describe_path(path)}: ** must be a whole path component, as in daily/**/*.parquet")
        paths = sorted(_find_files(root, pattern), key=os.fsencode)
        files = list(map(_read_revision, paths))
        _reject_table_files(paths)
    except OSError as error:
        raise InputError(f"{describe_path(Path(error.filename or path))}: {error.strerror}") from None
    if paths == [path]:
        return files
    if not any(file.size for file in files):
        raise InputError(
            f"{describe_path(path)}: there is no data file;"
            " empty files, names that start with . or _, and temporary names such as *.tmp or *.part are ignored"
        )
    return [file for file in files if file.size]


def is_current(file: FileRevision) -> bool:
    try:
        return _read_revision(file.path) == file
    except OSError:
        return False


def parse_partitions(path: Path) -> dict[str, str | None]:
    """Return the column values that the `COLUMN=VALUE` directories of a Hive layout give the file at `path`."""
    pairs = (name.split("=", 1) for name in Path(os.path.abspath(path)).parent.parts if "=" in name)
    return {unquote(column): None if value == _NULL_PARTITION else unquote(value) for column, value in pairs}


def describe_path(path: Path) -> str:
    """Return `path` for a message. A Hive value belongs to the records, so the inode number stands in for it."""
    masked_path = Path(
        *(
            name.partition("=")[0] + "=*" if "=" in name and not _CALENDAR_PARTITION_PATTERN.fullmatch(name) else name
            for name in path.parts
        )
    )
    text = os.fsencode(masked_path).decode(errors="backslashreplace")
    if masked_path != path:
        with contextlib.suppress(OSError):
            return f"{text} (inode {path.lstat().st_ino})"
    return text


def _read_revision(path: Path) -> FileRevision:
    status = path.stat()
    return FileRevision(path, status.st_ino, status.st_size, status.st_ctime_ns)


def _find_files(root: Path, root_pattern: Pattern) -> Iterator[Path]:
    """Unlike `Path.glob`, follow symbolic links and raise OSError for what cannot be read.

    No file is repeated. Links are followed last, so that a file keeps the Hive directories of its own path.
    """
    pending = deque([(root, root_pattern)])
    visited: set[tuple[str, Pattern]] = set()
    while pending:
        path, pattern = pending.popleft()
        path.stat()  # Raises for a broken link, such as one to a volume that is not mounted.
        if (key := (os.path.realpath(path), pattern)) in visited:
            continue
        visited.add(key)
        if not path.is_dir():
            if not pattern:
                yield path
            continue
        if pattern[:1] == ("**",):
            pending.appendleft((path, pattern[1:]))
        for child, child_pattern in _match_children(path, pattern):
            (pending.append if child.is_symlink() else pending.appendleft)((child, child_pattern))


def _match_children(directory: Path, pattern: Pattern) -> Iterator[tuple[Path, Pattern]]:
    if pattern and not _WILDCARD_PATTERN.search(pattern[0]):
        with contextlib.suppress(FileNotFoundError):
            (directory / pattern[0]).lstat()
            yield directory / pattern[0], pattern[1:]
        return
    is_recursive = pattern[:1] in ((), ("**",))
    child_pattern = pattern if is_recursive else pattern[1:]
    with os.scandir(directory) as entries:
        # Only a directory or a link can hold the remaining components. Other files may disappear without an error.
        names = [entry.name for entry in entries if not child_pattern or entry.is_symlink() or entry.is_dir()]
    for name in sorted(names):
        if (is_recursive or fnmatchcase(name, pattern[0])) and not _is_ignored(directory / name):
            yield directory / name, child_pattern


def _is_ignored(path: Path) -> bool:
    """A Hive value may end like a temporary name, as in `merchant=auto.part`."""
    if _HIDDEN_NAME_PATTERN.fullmatch(path.name):
        return True
    if not (suffix := _TEMPORARY_SUFFIX_PATTERN.search(path.name)) or _CAPITALIZED_PART_PATTERN.fullmatch(path.name):
        return False
    stem = path.name[: suffix.start()]
    column, separator, value = stem.partition("=")
    if not separator or column.lower() in _CALENDAR_COLUMNS or not path.is_dir():
        return True
    if re.search(r"\d", unquote(value)) or path.with_name(stem).exists():
        raise InputError(
            f"{describe_path(path)}: this may be a partition or a temporary copy of the one without {suffix[0]};"
            " start a temporary directory's name with a period, or write a value's period as %2E and its ~ as %7E"
        )
    return False


def _reject_table_files(paths: list[Path]) -> None:
    """A table's log may lie in any directory above a file, on its own path or on that of a link to it."""
    parents = {Path(resolve(path)).parent for path in paths for resolve in (os.path.abspath, os.path.realpath)}
    for directory in sorted({directory for parent in parents for directory in (parent, *parent.parents)}):
        if table_format := _detect_table_format(directory):
            raise InputError(
                f"{describe_path(directory)}: the files of this {table_format} table include deleted and superseded"
                " records; export it as plain Parquet to another directory"
            )


def _detect_table_format(directory: Path) -> str | None:
    if any(_ICEBERG_METADATA_PATTERN.fullmatch(path.name) for path in directory.glob("metadata/*")):
        return "Iceberg"
    return next((table_format for name, table_format in _TRANSACTION_LOGS.items() if any(directory.glob(name))), None)
