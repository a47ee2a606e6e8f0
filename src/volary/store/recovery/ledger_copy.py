"""A replica's copy of the ledger in a plain file, so that a backup or a restore needs neither etcd nor a quorum.

The file holds the ledger at one revision. Its modification time is when the replica
last confirmed that with a quorum. No replica serves from it.
"""

import asyncio
import contextlib
import math
import os
import shutil
import sqlite3
import tempfile
import time
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from volary.files import list_files, read_file_if_readable, write_file_atomically
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.roster import Parameters, Roster
from volary.store.ledger.transactions import Ledger
from volary.store.ledger.view import KEY_PREFIX, LedgerView
from volary.store.metadata.interface import Entry, ReadResult
from volary.store.metadata.sqlite import SQLITE_FILE_NAME
from volary.store.metadata.sqlite_errors import SQLITE_ERRORS, is_database_damaged
from volary.store.recovery.etcd_replay import read_etcd_states

LEDGER_COPY_NAME = "ledger"
MAX_COPY_AGE_SECONDS = 1.0
"""A change of the pins, the roster or the halt is copied at once."""


def write_ledger_copy(path: Path, content: ReadResult) -> None:
    data = encode_object(content)
    write_file_atomically(path, encode_object((compute_hash(data), data)))


def read_ledger_copy(path: Path) -> ReadResult | None:
    """Return None if the file is absent or damaged."""
    with contextlib.suppress(IntegrityError):
        name, data = decode_object(read_file_if_readable(path) or b"", tuple[str, bytes])
        if compute_hash(data) == name:
            return decode_object(data, ReadResult)
    return None


def create_view(content: ReadResult) -> LedgerView:
    """The result has `roster_hash`, but its `roster` is empty."""
    view = LedgerView()
    view.apply_changes(content, defaultdict(lambda: Roster(0, None, Parameters(1, 0), {})))
    return view


def read_ledgers(directory: Path, is_running: bool = False, includes_log_tail: bool = False) -> list[LedgerView]:
    """Return the intact ledgers in a data directory or a backup. The newest may be ahead of the blobs.

    The database has no checksums, so it supplies only the writes after the copy. Release 0.7.0 wrote no copy.
    With `includes_log_tail`, a further ledger has the writes that this etcd member does not know to be committed.
    """
    contents = list(filter(None, map(read_ledger_copy, sorted(list_files(directory, f"{LEDGER_COPY_NAME}*")))))
    views, copy = list(map(create_view, contents)), contents[0] if contents else ReadResult(0, ())
    if not (is_running and contents):
        with contextlib.suppress(IntegrityError):
            for rows in _read_database(directory)[: 1 + includes_log_tail]:
                writes = [Entry(key.decode(errors="replace"), value, revision) for key, value, revision in rows]
                if writes := [
                    item for item in writes if item.key.startswith(KEY_PREFIX) and item.revision > copy.revision
                ]:
                    entries = {entry.key: entry for entry in (*copy.entries, *writes)}
                    views.append(create_view(ReadResult(max(entry.revision for entry in writes), [*entries.values()])))
    return [view for view in views if view.is_initialized]


def _read_database(directory: Path) -> Sequence[Sequence[tuple[bytes, bytes, int]]]:
    """Return the rows of each state, as `read_etcd_states` does. Only an absent or damaged database has none."""
    try:
        if paths := list_files(directory, f"{SQLITE_FILE_NAME}*"):
            return [_read_sqlite_rows(paths)]
        return read_etcd_states(directory / "etcd" / "member")
    except FileNotFoundError:
        return []
    except (*SQLITE_ERRORS, OSError) as error:
        if not isinstance(error, OSError) and is_database_damaged(error):
            return []
        raise InputError(
            f"cannot read the database in {directory}, which may hold confirmed writes: {error}; free space in "
            f"{tempfile.gettempdir()}, repair the database's files, or delete them to accept the loss"
        ) from error


def _read_sqlite_rows(paths: Sequence[Path]) -> list[tuple[bytes, bytes, int]]:
    # SQLite would replay its log into the original.
    with tempfile.TemporaryDirectory() as copy_directory:
        for path in paths:
            shutil.copyfile(path, Path(copy_directory, path.name))
        with contextlib.closing(sqlite3.connect(Path(copy_directory, SQLITE_FILE_NAME))) as connection:
            return connection.execute("SELECT key, value, revision FROM entries").fetchall()


class LedgerCopier:
    def __init__(self, directory: Path, ledger: Ledger) -> None:
        self._path = directory / LEDGER_COPY_NAME
        self._ledger = ledger
        self._content: ReadResult | None = None
        self._admin_state: object = None
        self._view_time = -math.inf

    async def copy_if_due(self) -> None:
        if not (view := self._ledger.view).is_initialized:
            return
        admin_state = (view.saved_pins, view.roster_hash, view.control)
        if admin_state != self._admin_state or self._ledger.view_time - self._view_time >= MAX_COPY_AGE_SECONDS:
            await self.copy_ledger()
            self._admin_state = admin_state

    async def copy_ledger(self) -> None:
        """A full disk must not stop the replica. The modification time then shows the copy's age."""
        if self._ledger.view.is_initialized:
            self._view_time = self._ledger.view_time
            with contextlib.suppress(OSError):
                await asyncio.to_thread(self._write_file, self._ledger.view.get_content(), self._view_time)

    def _write_file(self, content: ReadResult, view_time: float) -> None:
        if content != self._content or not self._path.exists():
            write_ledger_copy(self._path, content)
            self._content = content
        unix_time = time.time() - (time.monotonic() - view_time)
        os.utime(self._path, (unix_time, unix_time))
