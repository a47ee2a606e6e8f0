"""The SQLite file behind the chain index. Queries run on the event loop, and writes on one other thread at a time."""

import contextlib
import logging
import sqlite3
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import compute_hash, decode_object
from volary.protocol.errors import UnavailableError

_PRAGMAS = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 16777216;"
_SCHEMA = """
CREATE TABLE IF NOT EXISTS versions (version INTEGER PRIMARY KEY, hash BLOB NOT NULL, manifest BLOB NOT NULL);
CREATE TABLE outcomes (id_prefix INTEGER, version INTEGER, PRIMARY KEY (id_prefix, version)) WITHOUT ROWID;
CREATE TABLE staged_versions (version INTEGER PRIMARY KEY, hash BLOB NOT NULL, manifest BLOB NOT NULL);
CREATE TABLE staged_outcomes (id_prefix INTEGER, version INTEGER);
PRAGMA user_version = 2;
"""
_MIGRATIONS = {
    0: _SCHEMA,
    1: f"""ALTER TABLE outcomes RENAME TO old_outcomes; {_SCHEMA}
    INSERT OR IGNORE INTO outcomes SELECT get_id_prefix(update_id), version FROM old_outcomes;
    DROP TABLE old_outcomes;""",
}
"""By the `user_version` that they start from."""
_SORTED_ROW_COUNT = 2**27
"""Update IDs are random, so inserting them one by one writes a page per row. A catch-up sorts this many at a time,
in about 2 GB of temporary files."""

logger = logging.getLogger(__name__)


def _get_id_prefix(update_id: str) -> int:
    return int(update_id[:11], 16)


class IndexDatabase:
    """A call that finds damage sets `is_damaged` and raises UnavailableError. The owner then calls `recreate`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.is_damaged = False
        with contextlib.suppress(UnavailableError):
            self._open_connections()

    def _open_connections(self) -> None:
        self._writer = sqlite3.connect(self._path, check_same_thread=False)
        self._reader = sqlite3.connect(self._path, check_same_thread=False)
        with self._detect_damage():
            self._writer.executescript(_PRAGMAS)
            self._writer.create_function("get_id_prefix", 1, _get_id_prefix)
            if script := _MIGRATIONS.get(self._writer.execute("PRAGMA user_version").fetchone()[0]):
                self._writer.executescript(f"BEGIN; {script} COMMIT;")

    def close(self) -> None:
        self._reader.close()
        self._writer.close()

    def recreate(self) -> None:
        """Replace the database with an empty one."""
        self.close()
        for file in self._path.parent.glob(f"{self._path.name}*"):
            file.unlink()
        self._open_connections()
        self.is_damaged = False

    def report_damage(self, cause: str) -> UnavailableError:
        logger.warning("the chain index is damaged and will be rebuilt", extra={"path": self._path, "cause": cause})
        self.is_damaged = True
        return UnavailableError(f"the chain index is damaged: {cause}")

    @contextlib.contextmanager
    def _detect_damage(self) -> Iterator[None]:
        """OperationalError is a full disk or a lock, which passes."""
        try:
            yield
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as error:
            raise self.report_damage(str(error)) from error

    def _select_rows(self, query: str, *parameters: object) -> list[Any]:
        with self._detect_damage():
            return self._reader.execute(query, parameters).fetchall()

    def count_versions(self) -> int:
        return int(self._select_rows("SELECT coalesce(max(version) + 1, 0) FROM versions")[0][0])

    def get_manifests(self, first: int, last: int) -> list[bytes]:
        query = "SELECT hash, manifest FROM versions WHERE version BETWEEN ? AND ? ORDER BY version"
        rows = self._select_rows(query, first, last)
        if not all(isinstance(data, bytes) and compute_hash(data).encode() == name for name, data in rows):
            raise self.report_damage(f"a manifest of versions {first} to {last} does not match its hash")
        return [data for _, data in rows]

    def get_hash(self, version: int) -> str | None:
        manifests = self.get_manifests(version, version)
        return compute_hash(manifests[0]) if manifests else None

    def list_candidate_versions(self, update_id: str) -> list[int]:
        """Return the versions whose record lists an ID that begins like `update_id`."""
        query = "SELECT version FROM outcomes WHERE id_prefix = ?"
        return [version for (version,) in self._select_rows(query, _get_id_prefix(update_id))]

    def delete_versions(self, first_version: int) -> None:
        """Drop versions that the store no longer has, which happens only after faults beyond a minority."""
        with self._detect_damage(), self._writer:
            for table in ("versions", "outcomes"):
                self._writer.execute(f"DELETE FROM {table} WHERE version >= ?", (first_version,))

    def stage_versions(self, versions: Sequence[tuple[bytes, bytes]], is_first: bool, is_last: bool) -> None:
        """Add (manifest, record) pairs in any order. All since the call with `is_first` become visible at `is_last`."""
        with self._detect_damage(), self._writer:
            if is_first:
                self._writer.execute("DELETE FROM staged_versions")
                self._writer.execute("DELETE FROM staged_outcomes")
            for data, record_data in versions:
                record = decode_object(record_data, VersionRecord)
                version, name = decode_object(data, Manifest).version, compute_hash(data).encode()
                prefixes = [
                    _get_id_prefix(item.update_id) for items in (record.merged, record.rejected) for item in items
                ]
                self._writer.execute("INSERT INTO staged_versions VALUES (?, ?, ?)", (version, name, data))
                # One statement per version: executemany would release and retake the GIL for every row.
                self._writer.execute(
                    "INSERT INTO staged_outcomes SELECT value, ? FROM json_each(?)",
                    (version, msgspec.json.encode(prefixes).decode()),
                )
            if is_last:
                self._publish_staged_rows()

    def _publish_staged_rows(self) -> None:
        self._writer.execute("INSERT INTO versions SELECT * FROM staged_versions")
        (row_count,) = self._writer.execute("SELECT coalesce(max(rowid), 0) FROM staged_outcomes").fetchone()
        for start in range(0, row_count, _SORTED_ROW_COUNT):
            self._writer.execute(
                "INSERT OR IGNORE INTO outcomes SELECT * FROM staged_outcomes WHERE rowid BETWEEN ? AND ? ORDER BY 1",
                (start + 1, start + _SORTED_ROW_COUNT),
            )
