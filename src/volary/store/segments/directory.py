"""One replica's archive directory, which may be on slow storage.

Invariant: no call waits for that storage on the event loop or in the default executor, so its failure delays neither
votes nor recent versions. A segment's file is replaced only by a verified one, and is never deleted.
"""

import asyncio
import contextlib
import logging
import os
import shutil
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote

from volary.files import TEMPORARY_SUFFIX, create_directory, is_data_lost, list_files, sync_directory
from volary.protocol.errors import InputError, IntegrityError, UnavailableError
from volary.store.segments.catalog import Segment, parse_segment_name
from volary.store.segments.files import ARCHIVE_DIRECTORY_NAME, iterate_parts, read_part, write_segment_file
from volary.store.segments.runs import (
    Entries,
    Run,
    find_locations,
    iterate_entries,
    list_merged_runs,
    merge_runs,
    parse_run_name,
    write_run,
)

T = TypeVar("T")

READ_TIMEOUT_SECONDS = 1.5
"""Below the stall timeouts of clients and peers."""
SCRUB_BYTES_PER_SECOND = 20e6
_READ_THREAD_COUNT = 2
_OWNER_SUFFIX = ".owner"

logger = logging.getLogger(__name__)


def link_archive_directory(data_directory: Path, archive_directory: Path | None) -> None:
    """Make `archive` in `data_directory` a symbolic link, through which backups and restores find the segments too."""
    link = data_directory / ARCHIVE_DIRECTORY_NAME
    if archive_directory is None:
        return
    target, real_link = Path(os.path.abspath(archive_directory)), data_directory.resolve() / link.name
    for path in (target, *target.parents):
        if path.name == link.name and path.parent.resolve() == real_link.parent:
            if path == target:
                return
            raise InputError(f"archive_directory {target} is inside {link}, which would become a link to it")
    if link.is_symlink():
        if link.readlink() == target:
            return
        link.unlink()
    elif list_files(link, "*"):
        raise InputError(f"archive_directory is {target}, but {link} is not empty; move its files there first")
    elif link.exists():
        link.rmdir()
    link.symlink_to(target)
    sync_directory(data_directory)


class ArchiveDirectory:
    def __init__(self, path: Path, min_free_bytes: int, owner: str) -> None:
        """`owner` names the replica and its model."""
        self._path = path
        self._owner_name = quote(owner, safe="") + _OWNER_SUFFIX
        self._min_free_bytes = min_free_bytes
        self._readers = ThreadPoolExecutor(_READ_THREAD_COUNT)
        self._writer = ThreadPoolExecutor(1)
        self._is_closed = False
        self.is_listed = False
        self.change_count = 0
        """Rises whenever a file appears, disappears or is found damaged."""
        self.segments: set[Segment] = set()
        """Those with a file, which may belong to another history."""
        self._runs: set[Run] = set()
        self._selection_key = 0, 0
        self._selection: tuple[list[Run], list[int]] = [], []
        self._overdue_reads: set[Future[Any]] = set()
        self.damaged_names: set[str] = set()
        """The files in which a read has failed since they were written."""

    async def close(self) -> None:
        """A write must end before the lock of the data directory is released."""
        self._is_closed = True
        self._readers.shutdown(wait=False, cancel_futures=True)
        await asyncio.to_thread(self._writer.shutdown, cancel_futures=True)

    def _check_open(self) -> None:
        if self._is_closed:
            raise UnavailableError("the replica has stopped")

    async def run_in_background(self, function: Callable[[], T]) -> T:
        self._check_open()
        return await asyncio.get_running_loop().run_in_executor(self._writer, function)

    async def _run_read(self, function: Callable[[], T]) -> T:
        """While a read is overdue, further ones fail at once."""
        self._check_open()
        if self._overdue_reads:
            raise UnavailableError(f"{self._path} does not respond")
        read = self._readers.submit(function)
        try:
            return await asyncio.wait_for(asyncio.wrap_future(read), READ_TIMEOUT_SECONDS)
        except TimeoutError:
            self._overdue_reads.add(read)
            read.add_done_callback(self._overdue_reads.discard)
            raise UnavailableError(f"{self._path} does not respond") from None
        except OSError as error:
            raise UnavailableError(f"cannot read {self._path}: {error}") from error

    @contextlib.contextmanager
    def _detect_damage(self, name: str) -> Iterator[None]:
        try:
            yield
        except (IntegrityError, OSError) as error:
            if isinstance(error, OSError) and not is_data_lost(error):
                raise
            self.report_damage(name, error)
            raise UnavailableError(f"{self._path / name} awaits repair: {error}") from error

    def report_damage(self, name: str, error: Exception) -> None:
        if name not in self.damaged_names:
            logger.warning("an archived file is damaged", extra={"path": self._path / name, "error": str(error)})
            self.damaged_names.add(name)
            self.change_count += 1

    def _claim_directory(self) -> list[str]:
        """It blocks. Return the names of the files, or raise UnavailableError if another replica owns them.

        Replicas that shared a directory would count one file as a majority's copies, and delete each other's runs.
        """
        names = os.listdir(self._path) if self._path.exists() else []
        if self._path.is_symlink() and self._path.exists():
            for name in names:
                if name.endswith(_OWNER_SUFFIX) and name != self._owner_name:
                    raise UnavailableError(
                        f"archive_directory {self._path.readlink()} belongs to another replica or model; "
                        f"if that no longer uses it, delete {name} there"
                    )
            if self._owner_name not in names:
                with contextlib.suppress(OSError):  # A full or read-only volume can still be listed.
                    (self._path / self._owner_name).touch()
        return names

    async def list_files(self) -> None:
        """Read the directory again. It runs between writes, so its own temporary files are left from a crash."""

        def scan_directory() -> tuple[set[Segment], set[Run]]:
            names = self._claim_directory()
            for name in names:
                final_name = name.rsplit(".", 2)[0]
                if name.endswith(TEMPORARY_SUFFIX) and (parse_segment_name(final_name) or parse_run_name(final_name)):
                    (self._path / name).unlink(missing_ok=True)
            if names:  # A crash may have preceded the fsync that makes a name durable.
                sync_directory(self._path)
            return set(filter(None, map(parse_segment_name, names))), set(filter(None, map(parse_run_name, names)))

        if (listing := await self.run_in_background(scan_directory)) != (self.segments, self._runs):
            self.segments, self._runs = listing
            self.change_count += 1
        self.is_listed = True

    def has_segment(self, segment: Segment) -> bool:
        return segment in self.segments and not (self.damaged_names and segment.file_name in self.damaged_names)

    def has_run(self, run: Run) -> bool:
        return run in self._runs and run.file_name not in self.damaged_names

    def select_runs(self, segments: Sequence[Segment]) -> tuple[list[Run], list[int]]:
        """Return the largest runs that cover `segments`, and the ordinals that none covers, both newest first.

        The result is cached, since it takes time in proportion to the number of those ordinals.
        """
        if (key := (len(segments), self.change_count)) != self._selection_key:
            runs, uncovered_ordinals, stack = [], [], list_merged_runs(segments)
            while stack:
                if self.has_run(run := stack.pop()):
                    runs.append(run)
                elif run.size == 1:
                    uncovered_ordinals.append(run.start)
                else:
                    stack += run.list_children(segments)
            self._selection_key, self._selection = key, (runs, uncovered_ordinals)
        return self._selection

    async def read_part(self, segment: Segment, index: int) -> bytes:
        def read_file() -> bytes:
            with self._detect_damage(segment.file_name):
                return read_part(self._path / segment.file_name, index)

        if self.is_listed and segment not in self.segments:
            raise UnavailableError(f"this replica has not fetched versions {segment.first} to {segment.last} yet")
        return await self._run_read(read_file)

    def search_runs(self, runs: Sequence[Run], name: str) -> list[tuple[int, int]]:
        """It blocks. Return the ordinal of the segment and the position in it of each version that may have `name`."""
        locations = []
        for run in runs:
            with self._detect_damage(run.file_name):
                locations += find_locations(self._path, run, name)
        return locations

    async def find_locations(self, runs: Sequence[Run], name: str) -> list[tuple[int, int]]:
        return await self._run_read(lambda: self.search_runs(runs, name)) if runs else []

    def _prepare_write(self, size: int) -> None:
        """The directory may share its volume with the hot files, whose reserve must stay free."""
        create_directory(self._path.resolve())
        self._claim_directory()
        if (free_bytes := shutil.disk_usage(self._path).free) - size < self._min_free_bytes:
            raise UnavailableError(f"{self._path} has {free_bytes} bytes free, too few for {size} more")

    async def write_segment(self, segment: Segment, parts: Sequence[bytes]) -> None:
        def write_file() -> None:
            self._prepare_write(sum(map(len, parts)))
            write_segment_file(self._path / segment.file_name, parts)

        await self.run_in_background(write_file)
        self.segments.add(segment)
        self.damaged_names.discard(segment.file_name)
        self.change_count += 1

    async def write_run(self, run: Run, entries: Sequence[Entries]) -> None:
        def write_file() -> None:
            self._prepare_write(sum(array.nbytes for array in entries))
            write_run(self._path / run.file_name, entries)

        await self.run_in_background(write_file)
        self._add_run(run)

    def _add_run(self, run: Run) -> None:
        self._runs.add(run)
        self.damaged_names.discard(run.file_name)
        self.change_count += 1

    async def merge_runs(self, segments: Sequence[Segment]) -> None:
        """Make every merge whose inputs exist, and delete the runs that `segments` no longer needs."""
        for run in list_merged_runs(segments):
            await self._merge_children(run, segments)
        runs, _ = self.select_runs(segments)
        other_runs = self._runs.difference(runs, list_merged_runs(segments))
        if unused_runs := {run for run in other_runs if run.start + run.size <= len(segments)}:
            self._runs -= unused_runs
            await self.run_in_background(lambda: self._delete_runs(unused_runs))

    def _delete_runs(self, runs: set[Run]) -> None:
        for run in runs:
            (self._path / run.file_name).unlink(missing_ok=True)

    async def _merge_children(self, run: Run, segments: Sequence[Segment]) -> bool:
        """Return whether `run` exists afterwards."""
        if self.has_run(run) or run.size == 1:
            return self.has_run(run)
        children = run.list_children(segments)
        if not all([await self._merge_children(child, segments) for child in children]):
            return False
        paths = [self._path / child.file_name for child in children]

        def merge_files() -> None:
            try:
                self._prepare_write(sum(path.stat().st_size for path in paths))
                merge_runs(self._path / run.file_name, paths, self._check_open)
            except (IntegrityError, OSError):
                for path in paths:  # Raises for the damaged input, if there is one.
                    with self._detect_damage(path.name):
                        sum(map(len, iterate_entries(path)))
                raise

        await self.run_in_background(merge_files)
        self._add_run(run)
        return True

    def list_damaged_runs(self) -> list[Run]:
        return [run for run in self._runs if run.file_name in self.damaged_names]

    async def verify_segment(self, segment: Segment) -> bool:
        return await self._verify_file(segment.file_name, lambda path: map(len, iterate_parts(path, segment)))

    async def verify_run(self, run: Run) -> bool:
        """A run that is readable again is used again, since its segments may take hours to read."""
        is_intact = await self._verify_file(run.file_name, lambda path: (item.nbytes for item in iterate_entries(path)))
        if is_intact and run in self._runs and not self.has_run(run):
            self._add_run(run)
        return is_intact

    async def _verify_file(self, name: str, read_file: Callable[[Path], Iterator[int]]) -> bool:
        """Read at a bounded rate. `read_file` yields the size of each piece that it has verified."""

        def iterate_sizes() -> Iterator[int]:
            with self._detect_damage(name):
                yield from read_file(self._path / name)

        sizes = iterate_sizes()
        try:
            while (size := await self.run_in_background(lambda: next(sizes, None))) is not None:
                await asyncio.sleep(size / SCRUB_BYTES_PER_SECOND)
        except UnavailableError:
            return False
        return True
