"""Tells a damaged SQLite file from a condition that passes, for the databases that a replica can rebuild."""

import sqlite3

from volary.protocol.errors import InputError

MIN_SQLITE_VERSION = (3, 24)
"""It added `ON CONFLICT ... DO UPDATE`. No statement of a replica may need a later one."""
SQLITE_ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError)
"""The message of an error may quote a damaged schema, which `sqlite3` then fails to decode."""

_CORRUPTION_CODES = (
    sqlite3.SQLITE_CORRUPT,
    sqlite3.SQLITE_NOTADB,
    # Our statements are constant and valid, so these result from a damaged schema, index or value.
    sqlite3.SQLITE_ERROR,
    sqlite3.SQLITE_CONSTRAINT,
    sqlite3.SQLITE_MISMATCH,
    sqlite3.SQLITE_TOOBIG,
)
_READ_FAILURE_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)


def check_sqlite_version() -> None:
    """An older library's syntax errors would count as damage."""
    if sqlite3.sqlite_version_info < MIN_SQLITE_VERSION:
        minimum = ".".join(map(str, MIN_SQLITE_VERSION))
        raise InputError(f"a replica needs SQLite {minimum} or later, and this Python uses {sqlite3.sqlite_version}")


def is_database_damaged(error: Exception) -> bool:
    """OperationalError covers both a full disk and a damaged schema, so only the result code tells them apart.

    An error without a code comes from Python: a failed check or decoding of the content, or else a misuse of the
    connection, such as a closed one.
    """
    if (code := getattr(error, "sqlite_errorcode", None)) is None:
        return not isinstance(error, sqlite3.ProgrammingError)
    return code in _READ_FAILURE_CODES or code & 0xFF in _CORRUPTION_CODES
