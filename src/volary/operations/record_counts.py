"""The table of `volary consortium set-record-counts`."""

import math
from pathlib import Path

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from volary.fraud.input.columns import cast_values, reject_cells
from volary.fraud.input.numbers import convert_numbers, find_decimal_mark
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.table_files import TableFile
from volary.fraud.input.tabular import convert_column
from volary.protocol.errors import InputError

_TRAINER_COLUMN = "trainer"
_COUNT_COLUMN = "record_count"


def read_record_counts(path: Path, options: ReadOptions | None = None) -> dict[str, int | None]:
    """Return the count by member ID. An empty field gives None, which removes the count."""
    options, columns = options or ReadOptions(), [_TRAINER_COLUMN, _COUNT_COLUMN]
    file = TableFile(path, columns, options)
    file.check_titles(lambda values: _TRAINER_COLUMN in values and values.get(_COUNT_COLUMN, "").strip().isdecimal())

    def convert_counts(values: pa.Array) -> NDArray[np.float64]:
        numbers = convert_numbers(values, options.decimal_mark or find_decimal_mark([values]))
        reject_cells((numbers < 0) | (numbers % 1 > 0), "expected a whole number or an empty value")
        return numbers

    def convert_ids(values: pa.Array) -> NDArray[np.str_]:
        return np.array([text.strip() for text in cast_values(values, pa.string()).fill_null("").to_pylist()])

    counts: dict[str, int | None] = {}
    for batch in file.read_batches(columns):
        member_ids = convert_column(path, batch, _TRAINER_COLUMN, convert_ids).tolist()
        numbers = convert_column(path, batch, _COUNT_COLUMN, convert_counts).tolist()
        for row_number, member_id, count in zip(batch.row_numbers, member_ids, numbers, strict=True):
            if member_id in counts:
                raise InputError(f"{path}: row {row_number}: trainer {member_id!r} occurs twice")
            if member_id:
                counts[member_id] = None if math.isnan(count) else int(count)
            elif not math.isnan(count):
                raise InputError(f"{path}: row {row_number}: column {_TRAINER_COLUMN!r} is empty")
    if not counts:
        raise InputError(f"{path}: expected at least one row below the header")
    return counts
