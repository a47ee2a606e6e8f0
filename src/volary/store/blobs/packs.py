"""Hot chain blobs in immutable pack files, so that one file and one fsync cover many versions. Every call blocks.

A pack is the format version followed by length-prefixed blobs, and is named by its hash. A SQLite database maps each
blob's name to its location. It is derived from the packs, so it is rebuilt if it is missing or damaged.
"""

import contextlib
import logging
import os
import sqlite3
import struct
import threading
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from volary.files import is_data_lost, write_file_atomically
from volary.protocol.encoding import FORMAT_VERSION, Buffer, compute_hash
from volary.protocol.errors import UnavailableError
from volary.store.blobs.absence import is_absence_proven
from volary.store.metadata.sqlite_errors import SQLITE_ERRORS, is_database_damaged

MAX_PACK_BYTES = 8 * 2**20
"""A pack ends with the first blob that exceeds it."""

_SUFFIX = ".pack"
_PREFIX = bytes([FORMAT_VERSION])
_LENGTH = struct.Struct("<I")
_SCHEMA = """
BEGIN;
CREATE TABLE packs (id INTEGER PRIMARY KEY AUTOINCREMENT, file TEXT NOT NULL UNIQUE);
CREATE TABLE blobs (name TEXT PRIMARY KEY, pack INTEGER, offset INTEGER, size INTEGER) WITHOUT ROWID;
PRAGMA user_version = 1;
COMMIT;
"""

logger = logging.getLogger(__name__)


class ChainPacks:
    """Thread-safe."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._database_path = directory / "locations.sqlite"
        self._connection: sqlite3.Connection | None = None
        self._lock = threading.RLock()
        self._is_closed = False
        self._has_lost_blobs = False
        self._unreadable_files: set[str] = set()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._close_database()

    def _close_database(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    @contextlib.contextmanager
    def _use_database(self) -> Iterator[sqlite3.Connection]:
        with self._lock:
            if self._is_closed:
                raise UnavailableError("the replica has stopped")
            try:
                if self._connection is None:
                    self._connection = sqlite3.connect(self._database_path, check_same_thread=False)
                    if self._connection.execute("PRAGMA user_version").fetchone() == (0,):
                        self._connection.executescript(_SCHEMA)
                    self._synchronize_database(self._connection)
                yield self._connection
            except (*SQLITE_ERRORS, OSError) as error:
                self._close_database()
                if not isinstance(error, OSError) and is_database_damaged(error):
                    for path in self._directory.glob(f"{self._database_path.name}*"):
                        path.unlink()
                raise UnavailableError(f"{self._database_path}: {error}") from error

    def _synchronize_database(self, database: sqlite3.Connection) -> None:
        """Index new packs and forget absent ones."""
        files = set(self.list_files())
        indexed_files = {file for (file,) in database.execute("SELECT file FROM packs")}
        self._unreadable_files &= files
        for file in files - indexed_files - self._unreadable_files:
            if (data := self._read_file(file)) is not None:
                _index_pack(database, file, data)
        with database:
            database.executemany("DELETE FROM packs WHERE file = ?", [(file,) for file in indexed_files - files])
        if not indexed_files <= files:
            self._has_lost_blobs = True
            if {file for (file,) in database.execute("SELECT file FROM packs")} != files:
                raise sqlite3.DatabaseError("the table packs keeps rows that were deleted")

    def detect_loss(self) -> bool:
        """Return whether a blob may have been forgotten since the previous call."""
        with self._use_database() as database:
            self._synchronize_database(database)
            has_lost_blobs, self._has_lost_blobs = self._has_lost_blobs, False
        return has_lost_blobs

    def retry_unreadable_packs(self) -> None:
        for file in self._unreadable_files.copy():
            if self._read_file(file) is not None:
                with self._use_database() as database:
                    self._unreadable_files.discard(file)
                    self._synchronize_database(database)

    def delete_unreadable_packs(self) -> None:
        """Call only if a check that began with the latest `detect_loss` found no blob of the chain missing."""
        with self._lock:
            if not self._has_lost_blobs:
                for file in self._unreadable_files:
                    (self._directory / file).unlink(missing_ok=True)

    def is_absent(self, name: str) -> bool:
        """An unreadable pack may not be indexed, so it may hold any blob."""
        with self._lock:
            return self._find_location(name) is None and not self._unreadable_files

    def _read_file(self, file: str, offset: int = 0, size: int = -1) -> bytes | None:
        """Return None if `file` is unreadable, and no bytes if it does not exist."""
        try:
            with open(f"{self._directory}/{file}", "rb") as stream:  # A raw read stops short before a bad block.
                stream.seek(offset)
                return stream.read(size)
        except OSError as error:
            if is_absence_proven(error):
                return b""
            if not is_data_lost(error):
                raise
            with self._lock:
                if file not in self._unreadable_files:
                    logger.warning("a file is unreadable", extra={"path": self._directory / file, "error": str(error)})
                    self._unreadable_files.add(file)
                    self._has_lost_blobs = True
            return None

    def write_pack(self, blobs: Iterable[Buffer]) -> None:
        file, data = encode_pack(blobs)
        write_file_atomically(self._directory / file, data)
        with self._use_database() as database:
            _index_pack(database, file, data)
            self._unreadable_files.discard(file)

    def list_files(self) -> list[str]:
        return [file for file in os.listdir(self._directory) if file.endswith(_SUFFIX)]

    def _read_intact_blobs(self, file: str) -> dict[str, memoryview]:
        """Return nothing for a damaged pack, whose lengths may hide blobs that the database still locates."""
        data = memoryview(self._read_file(file) or b"")
        rows = list_packed_blobs(data) if compute_hash(data) + _SUFFIX == file else []
        return {name: data[offset : offset + size] for name, offset, size in rows}

    def list_blob_names(self, file: str) -> list[str]:
        return list(self._read_intact_blobs(file))

    def delete_blobs(self, file: str, names: set[str]) -> None:
        """Replace the pack `file` by one without the blobs `names`."""
        if not names & (blobs := self._read_intact_blobs(file)).keys():
            return
        if remaining_blobs := [data for name, data in blobs.items() if name not in names]:
            self.write_pack(remaining_blobs)
        with self._use_database() as database, database:
            database.execute(
                """DELETE FROM blobs WHERE name IN (SELECT value FROM json_each(?))
                AND pack = (SELECT id FROM packs WHERE file = ?)""",
                (msgspec.json.encode(list(blobs)).decode(), file),
            )
            database.execute("DELETE FROM packs WHERE file = ?", (file,))
            (self._directory / file).unlink()

    def _find_location(self, name: str) -> tuple[str, int, int] | None:
        with self._use_database() as database:
            query = "SELECT file, offset, size FROM blobs JOIN packs ON pack = id WHERE name = ?"
            match database.execute(query, (name,)).fetchone():
                case None:
                    return None
                case (str(file), int(offset), int(size)) if "\0" not in file and 0 <= offset < offset + size < 2**31:
                    return file, offset, size
            raise sqlite3.DatabaseError(f"the location of blob {name} is invalid")

    def read_containing_pack(self, name: str) -> dict[str, memoryview]:
        """Return every blob of the pack that holds the blob `name`, by its hash."""
        location = self._find_location(name)
        data = memoryview((self._read_file(location[0]) if location else None) or b"")
        return {blob_hash: data[offset : offset + size] for blob_hash, offset, size in list_packed_blobs(data)}

    def read_blob(self, name: str) -> bytes | None:
        """Return verified bytes, or None. A corrupt blob is forgotten, so that repair sees it as missing."""
        if (location := self._find_location(name)) is None:
            return None
        if (data := self._read_file(*location)) is None or compute_hash(data) == name:
            return data
        if self._find_location(name) != location:  # `delete_blobs` has replaced the pack.
            return self.read_blob(name)
        logger.warning("deleted a corrupt blob", extra={"pack": location[0], "blob": name})
        self._forget_corrupt_blobs(location[0], name)
        return None

    def _forget_corrupt_blobs(self, file: str, name: str) -> None:
        """Forget the blob `name`, and every other blob that is corrupt in the pack `file`."""
        if (content := self._read_file(file)) is None:
            return
        data = memoryview(content)
        with self._use_database() as database, database:
            query = """SELECT name, CAST(offset AS INTEGER), CAST(size AS INTEGER) FROM blobs JOIN packs ON pack = id
                WHERE file = ?"""
            rows = database.execute(query, (file,)).fetchall()
            names = [other for other, offset, size in rows if compute_hash(data[offset:][:size]) != other]
            database.executemany("DELETE FROM blobs WHERE name = ?", [(other,) for other in {name, *names}])
            self._has_lost_blobs = True

    def select_packed(self, names: Iterable[str]) -> set[str]:
        """The blobs of unreadable packs are omitted."""
        query = "SELECT name, file FROM blobs JOIN packs ON pack = id WHERE name IN (SELECT value FROM json_each(?))"
        with self._use_database() as database:
            rows = database.execute(query, (msgspec.json.encode(list(names)).decode(),))
            return {name for name, file in rows if file not in self._unreadable_files}


def encode_pack(blobs: Iterable[Buffer]) -> tuple[str, bytes]:
    """Return the file's name and content."""
    data = b"".join([_PREFIX, *(part for blob in blobs for part in (_LENGTH.pack(len(blob)), blob))])
    return compute_hash(data) + _SUFFIX, data


def list_packed_blobs(data: Buffer) -> list[tuple[str, int, int]]:
    """Return the hash, offset and size of each blob of a pack. A corrupt blob has a hash that nothing refers to."""
    rows, offset = [], len(_PREFIX) + _LENGTH.size
    while offset < len(data) and (size := _LENGTH.unpack_from(data, offset - _LENGTH.size)[0]):
        rows.append((compute_hash(memoryview(data)[offset : offset + size]), offset, size))
        offset += size + _LENGTH.size
    return rows


def _index_pack(database: sqlite3.Connection, file: str, data: bytes) -> None:
    rows = list_packed_blobs(data)
    with database:
        pack_id = database.execute("REPLACE INTO packs (file) VALUES (?)", (file,)).lastrowid
        database.execute(
            "REPLACE INTO blobs SELECT json_extract(value, '$[0]'), ?, json_extract(value, '$[1]'),"
            " json_extract(value, '$[2]') FROM json_each(?)",
            (pack_id, msgspec.json.encode(rows).decode()),
        )
