"""Tells a damaged SQLite file from a condition that passes, for the databases that a replica can rebuild."""

import sqlite3

SQLITE_ERRORS = (sqlite3.DatabaseError, UnicodeDecodeError)
"""The message of an error may quote a damaged schema, which `sqlite3` then fails to decode."""

_TRANSIENT_CODES = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_PROTOCOL,
)
_READ_FAILURE_CODES = (sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_SHORT_READ, sqlite3.SQLITE_IOERR_CORRUPTFS)


def is_database_damaged(error: Exception) -> bool:
    """OperationalError covers both a full disk and a damaged schema, so only the result code tells them apart."""
    code = getattr(error, "sqlite_errorcode", sqlite3.SQLITE_CORRUPT)
    return code in _READ_FAILURE_CODES or code & 0xFF not in _TRANSIENT_CODES
