"""Only corruption makes a replica delete a database that it can rebuild."""

import contextlib
import sqlite3

import pytest

from volary.store.metadata.sqlite_errors import SQLITE_ERRORS, is_database_damaged


@pytest.fixture
def path(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "database")) as connection:
        connection.execute("CREATE TABLE items (value)")
    return tmp_path / "database"


def classify_insert(connection):
    with contextlib.closing(connection), pytest.raises(SQLITE_ERRORS) as error_info:
        connection.execute("INSERT INTO items VALUES (zeroblob(100000))")
    return is_database_damaged(error_info.value)


def test_read_only_full_and_closed_databases_are_intact(path):
    assert not classify_insert(sqlite3.connect(f"file:{path}?mode=ro", uri=True))
    (full := sqlite3.connect(path)).execute("PRAGMA max_page_count = 2")
    assert not classify_insert(full)
    (closed := sqlite3.connect(path)).close()
    assert not classify_insert(closed)


@pytest.mark.parametrize(
    ("old", "new"),
    [(b"SQLite format", b"SQLite formaz"), (b"TABLE", b"TABLF"), (b"TABLE", b"T\xffBLE"), (b"items", b"itemz")],
)
def test_damaged_header_or_schema_is_corruption(path, old, new):
    path.write_bytes(path.read_bytes().replace(old, new))
    assert classify_insert(sqlite3.connect(path))
