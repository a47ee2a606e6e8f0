"""The SQLite file behind the chain index. Queries run on the event loop, and writes on one other thread at a time.

Invariant: a query returns every row that was written, unchanged, or reports damage. SQLite has no checksums, so a
manifest is checked against its hash and its child, and the outcomes of each bucket of IDs against their sum.
Of the archived versions it holds only the manifests of some segments.
"""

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
from volary.store.metadata.sqlite_errors import SQLITE_ERRORS, check_sqlite_version, is_database_damaged
from volary.store.segments.catalog import Segment
from volary.store.segments.encoding import SegmentManifests

_PRAGMAS = "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 16777216;"
_SCHEMA = """
CREATE TABLE IF NOT EXISTS versions (version INTEGER PRIMARY KEY, hash BLOB NOT NULL, manifest BLOB NOT NULL);
CREATE TABLE outcomes (id_prefix INTEGER, version INTEGER, PRIMARY KEY (id_prefix, version)) WITHOUT ROWID;
CREATE TABLE staged_versions (version INTEGER PRIMARY KEY, hash BLOB NOT NULL, manifest BLOB NOT NULL);
CREATE TABLE staged_outcomes (id_prefix INTEGER, version INTEGER);
"""
_BUCKET_SHIFT = 24
"""The 44-bit ID prefixes form 2^20 buckets, so a lookup reads about 1,000 rows after a year at 40 updates/s."""
_ROW_CHECKSUM = "(id_prefix % 2147483647 + 1) * ((version + 1) % 2147483647) % 2147483647"
"""The modulus is a prime, so a change of one bit in either column changes the result."""
_ADD_CHECKSUMS = f"""
INSERT INTO bucket_checksums SELECT id_prefix >> {_BUCKET_SHIFT}, {_ROW_CHECKSUM} FROM {{table}} WHERE true
ON CONFLICT (bucket) DO UPDATE SET checksum = checksum + excluded.checksum
"""
_COMPUTE_TOTALS = """
SELECT (SELECT coalesce(max(version) + 1, 0) FROM versions), (SELECT coalesce(sum(checksum), 0) FROM bucket_checksums)
"""
_CREATE_CHECKSUMS = f"""
DROP TABLE IF EXISTS bucket_checksums;
DROP TABLE IF EXISTS totals;
CREATE TABLE bucket_checksums (bucket INTEGER PRIMARY KEY, checksum INTEGER NOT NULL);
CREATE TABLE totals (version_count INTEGER NOT NULL, checksum INTEGER NOT NULL);
{_ADD_CHECKSUMS.format(table="outcomes")};
INSERT INTO totals {_COMPUTE_TOTALS};
"""
_SELECT_CANDIDATES = f"""
SELECT coalesce(sum({_ROW_CHECKSUM}), 0) = coalesce((SELECT checksum FROM bucket_checksums WHERE bucket = :bucket), 0),
    group_concat(CASE WHEN id_prefix = :prefix THEN version END)
FROM outcomes WHERE id_prefix >= :bucket << {_BUCKET_SHIFT} AND id_prefix < (:bucket + 1) << {_BUCKET_SHIFT}
"""
_CREATE_ARCHIVE_TABLE = "CREATE TABLE IF NOT EXISTS archive (id INTEGER PRIMARY KEY, last_version INTEGER NOT NULL)"
_DELETE_MANIFESTS = "DELETE FROM versions WHERE version BETWEEN ? AND ?"
_SCHEMA_VERSION = 3
_MIGRATIONS = {
    0: _SCHEMA + _CREATE_CHECKSUMS,
    1: f"""ALTER TABLE outcomes RENAME TO old_outcomes; {_SCHEMA}
    INSERT OR IGNORE INTO outcomes SELECT get_id_prefix(update_id), version FROM old_outcomes;
    DROP TABLE old_outcomes; {_CREATE_CHECKSUMS}""",
    2: _CREATE_CHECKSUMS,
}
"""By the `user_version` that they start from."""
_SORTED_ROW_COUNT = 2**27
"""Update IDs are random, so inserting them one by one writes a page per row. A catch-up sorts this many at a time,
in about 2 GB of temporary files."""
_SCANNED_ROW_COUNT = 50_000
"""Per transaction that deletes archived outcomes, so that a new version waits only briefly to be indexed."""

logger = logging.getLogger(__name__)


def _get_id_prefix(update_id: str) -> int:
    return int(update_id[:11], 16)


def _encode_id_prefixes(record: VersionRecord) -> str:
    """Return a JSON array without duplicates."""
    prefixes = {_get_id_prefix(item.update_id) for items in (record.merged, record.rejected) for item in items}
    return msgspec.json.encode(prefixes).decode()


class _Link(msgspec.Struct):
    """The fields of a Manifest that place it in the chain."""

    version: int
    parent: str | None


class IndexDatabase:
    """A call that finds damage sets `is_damaged` and raises UnavailableError. The owner then calls `recreate`."""

    def __init__(self, path: Path) -> None:
        check_sqlite_version()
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
                self._writer.executescript(f"BEGIN; {script} PRAGMA user_version = {_SCHEMA_VERSION}; COMMIT;")
            self._writer.execute(_CREATE_ARCHIVE_TABLE)
        # Each bucket may match its checksum although the pages of both are older than the rest of the file.
        if self._select_rows("SELECT * FROM totals") != self._select_rows(_COMPUTE_TOTALS):
            raise self.report_damage("the table totals does not match the other tables")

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
        try:
            yield
        except SQLITE_ERRORS as error:
            if not is_database_damaged(error):
                raise
            raise self.report_damage(str(error)) from error

    def _select_rows(self, query: str, **parameters: object) -> list[Any]:
        with self._detect_damage():
            return self._reader.execute(query, parameters).fetchall()

    def count_versions(self) -> int:
        """Return the highest indexed version plus 1. The numbers that a restore has skipped count too."""
        match self._select_rows("SELECT version_count FROM totals"):
            case [(int(version_count),)]:
                return version_count
        raise self.report_damage("the table totals has no version_count")

    def get_manifests(self, first: int, last: int, previous: Segment | None = None) -> list[bytes]:
        """Return the manifest of every indexed version from `first` to `last`, each the parent of the next."""
        rows = self.get_enclosing_manifests(first, last, previous)
        return [data for version, data in rows if first <= version <= last]

    def get_enclosing_manifests(
        self, first: int, last: int, previous: Segment | None = None
    ) -> list[tuple[int, bytes]]:
        """Return (version, manifest) pairs after the segment `previous`. A bound that a restore has skipped extends to
        the version beyond the gap, so that the parent hashes prove that no row is missing."""
        min_version = previous.last + 1 if previous else 0
        first, last = max(first, min_version), min(last, self.count_versions() - 1)
        if first > last:
            return []
        query = """SELECT version, hash, manifest FROM versions
            WHERE version >= coalesce((SELECT max(version) FROM versions WHERE version BETWEEN :min AND :first), :min)
            AND version <= (SELECT min(version) FROM versions WHERE version >= :last) ORDER BY version"""
        rows, parent_hash = self._select_rows(query, first=first, last=last, min=min_version), None
        if rows and rows[0][0] > first and previous:
            parent_hash = previous.hash
        elif not rows or rows[0][0] > first:
            raise self.report_damage(f"versions {first} to {last} have {len(rows)} rows")
        if rows[-1][0] < last:
            raise self.report_damage(f"versions {first} to {last} end with the row of version {rows[-1][0]}")
        for version, name, data in rows:
            if not isinstance(data, bytes) or compute_hash(data).encode() != name:
                raise self.report_damage(f"the manifest of version {version} does not match its hash")
            link = decode_object(data, _Link)
            if link.version != version or parent_hash not in (None, link.parent):
                raise self.report_damage(f"the manifest of version {version} does not continue the chain")
            parent_hash = name.decode()
        return [(version, data) for version, _, data in rows]

    def get_hash(self, version: int, previous: Segment | None = None) -> str | None:
        manifests = self.get_manifests(version, version, previous)
        return compute_hash(manifests[0]) if manifests else None

    def list_versions(self, first: int, max_count: int) -> list[int]:
        """Return the lowest numbers from `first` on that have a row."""
        query = "SELECT version FROM versions WHERE version >= :first ORDER BY version LIMIT :count"
        return [version for (version,) in self._select_rows(query, first=first, count=max_count)]

    def has_manifests(self, segment: Segment) -> bool:
        query = """SELECT 1 FROM versions WHERE version = :last AND hash = :hash
            AND EXISTS (SELECT 1 FROM versions WHERE version = :first)"""
        return bool(self._select_rows(query, first=segment.first, last=segment.last, hash=segment.hash.encode()))

    def insert_manifests(self, manifests: SegmentManifests) -> None:
        """Add those of an archived segment that ends below the highest indexed version."""
        rows = [
            (version, compute_hash(data).encode(), data)
            for version, data in zip(manifests.versions, manifests.encoded, strict=True)
        ]
        with self._detect_damage(), self._writer:
            self._writer.execute(_DELETE_MANIFESTS, (manifests.segment.first, manifests.segment.last))
            self._writer.executemany("INSERT INTO versions VALUES (?, ?, ?)", rows)

    def delete_manifests(self, first: int, last: int) -> None:
        """The versions are archived, and below the highest indexed one."""
        with self._detect_damage(), self._writer:
            self._writer.execute(_DELETE_MANIFESTS, (first, last))

    def get_archived_version(self) -> int:
        """Return the version up to which outcomes may be absent, or -1."""
        match self._select_rows("SELECT coalesce(max(last_version), -1) FROM archive"):
            case [(int(version),)]:
                return version
        raise self.report_damage("the table archive has no last_version")

    def set_archived_version(self, version: int) -> None:
        with self._detect_damage(), self._writer:
            self._writer.execute("REPLACE INTO archive VALUES (0, ?)", (version,))

    def delete_archived_outcomes(self, first_prefix: int) -> int | None:
        """Scan a part of the outcomes. Return the `first_prefix` of the next part, or None after the last one."""
        with self._detect_damage(), self._writer:
            query = "SELECT id_prefix FROM outcomes WHERE id_prefix >= ? ORDER BY id_prefix LIMIT 1 OFFSET ?"
            row = self._writer.execute(query, (first_prefix, _SCANNED_ROW_COUNT)).fetchone()
            self._delete_outcomes(
                "id_prefix BETWEEN ? AND ? AND version <= (SELECT max(last_version) FROM archive)",
                (first_prefix, row[0] if row else 2**62),
            )
        return row[0] + 1 if row else None

    def _delete_outcomes(self, condition: str, parameters: tuple[int, ...]) -> None:
        self._writer.execute(
            f"""INSERT INTO bucket_checksums
            SELECT id_prefix >> {_BUCKET_SHIFT}, -sum({_ROW_CHECKSUM}) FROM outcomes WHERE {condition} GROUP BY 1
            ON CONFLICT (bucket) DO UPDATE SET checksum = checksum + excluded.checksum""",
            parameters,
        )
        total = f"(SELECT coalesce(sum({_ROW_CHECKSUM}), 0) FROM outcomes WHERE {condition})"
        self._writer.execute(f"UPDATE totals SET checksum = checksum - {total}", parameters)
        self._writer.execute(f"DELETE FROM outcomes WHERE {condition}", parameters)

    def release_free_space(self) -> None:
        """Shrink the file if most of it is free, as after the first checkpoint of a long chain."""
        with self._detect_damage():
            query = "SELECT freelist_count > 0.8 * page_count FROM pragma_freelist_count, pragma_page_count"
            if self._writer.execute(query).fetchone()[0]:
                self._writer.execute("VACUUM")

    def list_candidate_versions(self, update_id: str) -> list[int]:
        """Return the versions whose record lists an ID that begins like `update_id`."""
        prefix = _get_id_prefix(update_id)
        [(is_intact, versions)] = self._select_rows(_SELECT_CANDIDATES, prefix=prefix, bucket=prefix >> _BUCKET_SHIFT)
        if not is_intact:
            raise self.report_damage(f"the outcomes in the bucket of update {update_id} do not match their checksum")
        return list(map(int, versions.split(","))) if versions else []

    def verify_outcomes(self, version: int, record: VersionRecord) -> None:
        """The checksums of a migrated database also cover damage from before the migration, which this finds."""
        query = """SELECT value FROM json_each(:prefixes)
            WHERE NOT EXISTS (SELECT 1 FROM outcomes WHERE id_prefix = value AND version = :version)"""
        if self._select_rows(query, prefixes=_encode_id_prefixes(record), version=version):
            raise self.report_damage(f"version {version} lacks outcomes that its record lists")

    def delete_versions(self, first_version: int) -> None:
        """Drop versions that the store no longer has, which happens only after faults beyond a minority."""
        with self._detect_damage(), self._writer:
            self._delete_outcomes("version >= ?", (first_version,))
            self._writer.execute("DELETE FROM versions WHERE version >= ?", (first_version,))
            self._writer.execute("DELETE FROM totals")
            self._writer.execute(f"INSERT INTO totals {_COMPUTE_TOTALS}")

    def stage_versions(self, versions: Sequence[tuple[bytes, bytes]], is_first: bool, is_last: bool) -> None:
        """Add (manifest, record) pairs in any order. All since the call with `is_first` become visible at `is_last`."""
        with self._detect_damage(), self._writer:
            if is_first:
                self._writer.execute("DELETE FROM staged_versions")
                self._writer.execute("DELETE FROM staged_outcomes")
            for data, record_data in versions:
                version, name = decode_object(data, Manifest).version, compute_hash(data).encode()
                self._writer.execute("INSERT INTO staged_versions VALUES (?, ?, ?)", (version, name, data))
                # One statement per version: executemany would release and retake the GIL for every row.
                self._writer.execute(
                    "INSERT INTO staged_outcomes SELECT value, ? FROM json_each(?)",
                    (version, _encode_id_prefixes(decode_object(record_data, VersionRecord))),
                )
            if is_last:
                self._publish_staged_rows()

    def _publish_staged_rows(self) -> None:
        self._writer.execute("INSERT INTO versions SELECT * FROM staged_versions")
        self._writer.execute(_ADD_CHECKSUMS.format(table="staged_outcomes"))
        self._writer.execute(
            f"""UPDATE totals SET
            version_count = coalesce((SELECT max(version) + 1 FROM staged_versions), version_count),
            checksum = checksum + (SELECT coalesce(sum({_ROW_CHECKSUM}), 0) FROM staged_outcomes)"""
        )
        (row_count,) = self._writer.execute("SELECT coalesce(max(rowid), 0) FROM staged_outcomes").fetchone()
        for start in range(0, row_count, _SORTED_ROW_COUNT):
            self._writer.execute(
                "INSERT OR IGNORE INTO outcomes SELECT * FROM staged_outcomes WHERE rowid BETWEEN ? AND ? ORDER BY 1",
                (start + 1, start + _SORTED_ROW_COUNT),
            )
        self._writer.execute("DELETE FROM staged_versions")
        self._writer.execute("DELETE FROM staged_outcomes")
