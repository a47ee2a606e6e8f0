"""The metadata store of a one-replica deployment: one SQLite file, fsynced before a transaction returns."""

import asyncio
import sqlite3
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from volary.files import create_directory, sync_directory
from volary.protocol.errors import InputError, UnavailableError
from volary.store.metadata.batches import check_batch, compute_key_ranges
from volary.store.metadata.interface import Entry, ReadResult, RevisionEquals, Transaction, ValueCompare
from volary.store.metadata.sqlite_errors import SQLITE_ERRORS

SCHEMA_VERSION = 1
SQLITE_FILE_NAME = "metadata.sqlite"

T = TypeVar("T")

_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL);
CREATE INDEX IF NOT EXISTS entries_by_revision ON entries (revision);
PRAGMA user_version = {SCHEMA_VERSION};
COMMIT;
"""
_CREATE_CHECKSUMS = """
CREATE TABLE checksums (key BLOB PRIMARY KEY, revision INTEGER NOT NULL, checksum INTEGER NOT NULL)
WITHOUT ROWID
"""
_SELECT_ALL = "SELECT key, value, revision FROM entries"
_SELECT_BY_KEY = f"{_SELECT_ALL} WHERE key >= ? AND key < ? AND revision > ?"
_SELECT_BY_REVISION = _SELECT_BY_KEY.replace("entries", "entries INDEXED BY entries_by_revision")


class SqliteMetadataStore:
    """All statements run on one thread. Keys are never deleted, so the store's revision is the highest of any key."""

    def __init__(self, path: Path) -> None:
        create_directory(path.parent)
        self._path = path
        self._connection = _open_database(path)
        self._executor = ThreadPoolExecutor(1, "metadata")
        self._is_closed = False

    async def transact(self, transactions: Sequence[Transaction]) -> list[int | None]:
        check_batch(transactions)
        return await self._run_atomically("BEGIN IMMEDIATE", lambda: self._apply_batch(transactions))

    async def read(self, prefixes: Sequence[str], *, after_revision: int = 0, barrier: bool = False) -> ReadResult:
        return await self._run_atomically("BEGIN", lambda: self._select_entries(prefixes, after_revision))

    read_locally = read

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            await asyncio.wrap_future(self._executor.submit(self._connection.close))
            self._executor.shutdown()

    async def _run_atomically(self, begin_statement: str, operation: Callable[[], T]) -> T:
        def run_operation() -> T:
            with self._connection:
                self._connection.execute(begin_statement)
                return operation()

        if self._is_closed:
            raise UnavailableError(f"{self._path} is closed")
        try:
            return await asyncio.wrap_future(self._executor.submit(run_operation))
        except sqlite3.OperationalError as error:
            raise UnavailableError(f"{self._path}: {error}") from error

    def _get_revision(self) -> int:
        """An empty store has revision 1, as in etcd."""
        return int(self._connection.execute("SELECT coalesce(max(revision), 1) FROM entries").fetchone()[0])

    def _apply_batch(self, transactions: Sequence[Transaction]) -> list[int | None]:
        successes = [all(map(self._evaluate_comparison, transaction.comparisons)) for transaction in transactions]
        puts = [put for item, success in zip(transactions, successes, strict=True) if success for put in item.puts]
        revision = self._get_revision() + bool(puts)
        rows = [(key.encode(), value, revision) for key, value in puts]
        self._connection.executemany("INSERT OR REPLACE INTO entries VALUES (?, ?, ?)", rows)
        _write_checksums(self._connection, rows)
        return [revision if success else None for success in successes]

    def _evaluate_comparison(self, comparison: RevisionEquals | ValueCompare) -> bool:
        query = "SELECT value, revision FROM entries WHERE key = ?"
        value, revision = self._connection.execute(query, (comparison.key.encode(),)).fetchone() or (None, 0)
        if isinstance(comparison, RevisionEquals):
            return bool(revision == comparison.revision)
        if value is None:
            return False
        return bool(value < comparison.value if comparison.operator == "<" else value > comparison.value)

    def _select_entries(self, prefixes: Sequence[str], after_revision: int) -> ReadResult:
        query = (_SELECT_BY_REVISION if after_revision else _SELECT_BY_KEY) + " ORDER BY key"
        entries = [
            Entry(key.decode(), value, revision)
            for start, end in compute_key_ranges(prefixes)
            for key, value, revision in self._connection.execute(query, (start, end, after_revision))
        ]
        return ReadResult(self._get_revision(), entries)


def _write_checksums(connection: sqlite3.Connection, rows: Sequence[tuple[bytes, bytes, int]]) -> None:
    checksums = [(key, revision, zlib.crc32(value)) for key, value, revision in rows]
    connection.executemany("INSERT OR REPLACE INTO checksums VALUES (?, ?, ?)", checksums)


def _add_checksums(connection: sqlite3.Connection) -> None:
    """For a new file, or one of a release up to 0.6.0."""
    connection.execute(_CREATE_CHECKSUMS)
    rows = connection.execute(_SELECT_ALL).fetchall()
    _write_checksums(connection, [row for row in rows if isinstance(row[1], bytes)])


def _verify_entries(connection: sqlite3.Connection) -> None:
    """Raise DatabaseError unless the entries and the checksums match one to one."""
    rows = connection.execute(_SELECT_ALL).fetchall()
    checksums = set(connection.execute("SELECT key, revision, checksum FROM checksums"))
    if (
        connection.execute("PRAGMA integrity_check").fetchall() != [("ok",)]
        or not all(isinstance(value, bytes) for _, value, _ in rows)
        or checksums != {(key, revision, zlib.crc32(value)) for key, value, revision in rows}
    ):
        raise sqlite3.DatabaseError("the file is damaged; restore data_directory from a backup")


def _open_database(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
    try:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, SCHEMA_VERSION):
            raise sqlite3.DatabaseError(f"schema version is {version}, this release reads version {SCHEMA_VERSION}")
        connection.execute("PRAGMA journal_mode = WAL")
        connection.execute("PRAGMA synchronous = FULL")
        if version == 0:
            connection.executescript(_SCHEMA)
        with connection:
            connection.execute("BEGIN")
            if not connection.execute("PRAGMA table_info(checksums)").fetchall():
                _add_checksums(connection)
            _verify_entries(connection)
    except SQLITE_ERRORS as error:
        connection.close()
        raise InputError(f"{path}: {error}") from error
    sync_directory(path.parent)
    return connection
