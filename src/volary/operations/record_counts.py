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
            rows = [[field.strip() for field in row] for row in csv.reader(file, strict=True)]
    except (OSError, UnicodeDecodeError, csv.Error) as error:
        raise InputError(f"{path}: {error}") from error
    numbered_rows = [(number, row) for number, row in enumerate(rows, 1) if any(row)]
    if len(numbered_rows) < 2 or numbered_rows[0][1] != HEADER:
        raise InputError(f"{path}: expected the header `{','.join(HEADER)}` and at least one row")
    counts: dict[str, int | None] = {}
    for number, row in numbered_rows[1:]:
        if len(row) != len(HEADER) or not re.fullmatch("[0-9]{0,18}", row[1]):
            raise InputError(f"{path}: row {number}: expected a member ID and a whole number without separators")
        if row[0] in counts:
            raise InputError(f"{path}: row {number}: trainer {row[0]!r} occurs twice")
        counts[row[0]] = int(row[1]) if row[1] else None
    return counts
