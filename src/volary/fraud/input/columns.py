"""Raw columns, and what the conversions of numbers, timestamps and categories share."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

MISSING_TEXTS = ("", "null", "nan", "n/a", "#n/a", "\\n")
BOOLEAN_WORDS = {"true": "1", "false": "0"}
BOOLEAN_LETTERS = {"t": "1", "f": "0"}

_MISSING_NUMBERS = (*MISSING_TEXTS, "na", "none", "nat", "<na>")


@dataclass(frozen=True)
class RawBatch:
    columns: dict[str, pa.Array]
    row_numbers: NDArray[np.int64]
    """From 1. In a CSV file, the numbers that a spreadsheet shows: they count the header and empty rows."""
    last_fields: tuple[str, ...] = ()
    """In a CSV file, the stripped fields of the last row, also from columns that are not read."""
    previous_fields: tuple[str, ...] = ()
    """Those of the row before it, if that is in this batch."""


class CellError(Exception):
    """The value at `index` is invalid. `problem` never quotes it."""

    def __init__(self, index: int, problem: str) -> None:
        super().__init__(index, problem)
        self.index = index
        self.problem = problem


def to_numpy(values: pa.Array) -> NDArray[Any]:
    array: NDArray[Any] = values.to_numpy(zero_copy_only=False)
    return array


def reject_cells(is_invalid: NDArray[np.bool_], problem: str) -> None:
    if is_invalid.any():
        raise CellError(int(is_invalid.argmax()), problem)


def match_pattern(texts: pa.Array, pattern: str) -> NDArray[np.bool_]:
    return to_numpy(pc.match_substring_regex(texts, pattern).fill_null(False))


def is_text(data_type: pa.DataType) -> bool:
    return bool(data_type in (pa.string(), pa.large_string(), pa.string_view()))


def cast_values(values: pa.Array, data_type: pa.DataType) -> pa.Array:
    try:
        return values.cast(data_type, safe=is_text(data_type))
    except pa.ArrowException:
        raise CellError(0, f"the column's type {values.type} cannot be read as {data_type}") from None


def normalize_text(values: pa.Array) -> pa.Array:
    """Return trimmed lower-case text in Unicode form NFKD, with null for a missing number or timestamp."""
    texts = pc.utf8_lower(pc.utf8_trim_whitespace(pc.utf8_normalize(cast_values(values, pa.string()), "NFKD")))
    return pc.if_else(pc.is_in(texts, pa.array(_MISSING_NUMBERS)), None, texts)
