"""The CSV file of `volary consortium set-record-counts`."""

import csv
import re
from pathlib import Path

from volary.protocol.errors import InputError

HEADER = ["trainer", "record_count"]


def read_record_counts(path: Path) -> dict[str, int | None]:
    """Return the count by member ID. An empty field gives None, which removes the count."""
    try:
        with path.open(newline="", encoding="utf-8-sig") as file:
            rows = [[field.strip() for field in row] for row in csv.reader(file, strict=True) if row]
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise InputError(f"{path}: {error}") from error
    if rows[:1] != [HEADER] or len(rows) < 2:
        raise InputError(f"{path}: expected the header `{','.join(HEADER)}` and at least one row")
    counts: dict[str, int | None] = {}
    for number, row in enumerate(rows[1:], 2):
        if len(row) != len(HEADER) or not re.fullmatch("[0-9]{0,18}", row[1]):
            raise InputError(f"{path}: row {number}: expected a member ID and a whole number without separators")
        if row[0] in counts:
            raise InputError(f"{path}: row {number}: trainer {row[0]!r} occurs twice")
        counts[row[0]] = int(row[1]) if row[1] else None
    return counts
