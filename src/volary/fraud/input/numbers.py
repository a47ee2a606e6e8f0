"""Numeric columns. A value gives the same result whether it is stored as a number or as text."""

import math
import re
from collections.abc import Iterable
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from volary.fraud.input.columns import (
    BOOLEAN_LETTERS,
    BOOLEAN_WORDS,
    cast_values,
    is_text,
    match_pattern,
    normalize_text,
    reject_cells,
    to_numpy,
)

_BOOLEANS = BOOLEAN_WORDS | BOOLEAN_LETTERS
_PLAIN_NUMBER_PATTERN = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][+-]?[0-9]+)?")
_CURRENCY = " *[$€£¥] *"
_AMBIGUOUS_MARK = "the number's decimal mark is ambiguous; set `decimal_mark`"
_GROUP_MARKS = {".": "[,'\u2019 ]", ",": "[.'\u2019 ]"}
_NUMBER_PATTERNS = {
    mark: rf"^[+-]?((\d+|[1-9]\d{{0,2}}({group_mark}\d{{3}})+)(\{mark}\d*)?|\{mark}\d+)(e[+-]?\d+)?$"
    for mark, group_mark in _GROUP_MARKS.items()
}


def normalize_number_text(values: pa.Array) -> pa.Array:
    """Also remove a currency symbol, and write a negative number with a leading hyphen."""
    texts = pc.replace_substring(normalize_text(values), "\u2212", "-")
    texts = pc.coalesce(pc.take(list(_BOOLEANS.values()), pc.index_in(texts, pa.array(list(_BOOLEANS)))), texts)
    texts = pc.replace_substring_regex(texts, r"^\((.*)\)$|^(.+)-$", r"-\1\2")
    return pc.replace_substring_regex(texts, rf"^(-?){_CURRENCY}(.)|(.){_CURRENCY}$", r"\1\2\3")


def find_decimal_mark(columns: Iterable[pa.Array]) -> str | None:
    """Return the mark of the first text column that has a value valid with one mark only."""
    for values in columns:
        if is_text(values.type):
            texts = normalize_number_text(values)
            has_point, has_comma = (match_pattern(texts, _NUMBER_PATTERNS[mark]) for mark in ".,")
            if (is_decisive := has_point != has_comma).any():
                return "." if has_point[is_decisive.argmax()] else ","
    return None


def parse_numbers(values: pa.Array, decimal_mark: str | None, is_inferred: bool) -> pa.Array:
    if decimal_mark == ".":
        try:
            return pc.if_else(pc.equal(values, ""), None, values).cast(pa.float64())
        except pa.ArrowInvalid:
            pass
    texts = normalize_number_text(values)
    mark = decimal_mark or "."
    is_invalid = to_numpy(texts.is_valid()) & ~match_pattern(texts, _NUMBER_PATTERNS[mark])
    reject_cells(is_invalid, f"expected a finite number with `decimal_mark` '{mark}', or an empty value")
    if decimal_mark is None:
        reject_cells(match_pattern(texts, "[.,]"), _AMBIGUOUS_MARK)
    elif is_inferred:
        other_mark = "," if mark == "." else "."
        is_ambiguous = match_pattern(texts, f"[{other_mark}]") & match_pattern(texts, _NUMBER_PATTERNS[other_mark])
        reject_cells(is_ambiguous, _AMBIGUOUS_MARK)
    digits = pc.replace_substring_regex(texts, _GROUP_MARKS[mark], "")
    return pc.replace_substring(digits, mark, ".").cast(pa.float64())


def convert_numbers(values: pa.Array, decimal_mark: str | None, is_inferred: bool = False) -> NDArray[np.float64]:
    """Return NaN for a missing value.

    If `decimal_mark` `is_inferred` from other values, the lone mark of 12,500 or 12.500 is never read as a thousands
    separator. Other values can then make a number an error, but cannot change its meaning.
    """
    if is_text(values.type):
        values = parse_numbers(cast_values(values, pa.string()), decimal_mark, is_inferred)
    numbers = to_numpy(cast_values(values, pa.float64()))
    reject_cells(np.isinf(numbers), "expected a finite number or an empty value")
    return numbers


def convert_number(value: Any) -> float:
    """Equal to `convert_numbers` with a decimal point for one value, without the cost of its kernels if it is plain."""
    if value is None or value == "":
        return math.nan
    is_number = isinstance(value, float | int | Decimal | np.floating | np.integer | np.bool_)
    if is_number or (isinstance(value, str) and _PLAIN_NUMBER_PATTERN.fullmatch(value)):
        number = float(value)
        if not math.isinf(number):
            return number
    return float(convert_numbers(pa.array([value]), ".")[0])
