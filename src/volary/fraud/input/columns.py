"""Conversion of raw columns. A value gives the same result whether it is stored as a number or as text."""

from collections.abc import Iterable
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from volary.fraud.input.schema import MISSING_CATEGORY_KEY, compute_text_keys

_MISSING_CATEGORIES = ("", "null", "nan", "n/a", "#n/a", "\\n")
_MISSING_NUMBERS = (*_MISSING_CATEGORIES, "na", "none")
_BOOLEANS = {"true": "1", "false": "0"}
_LABELS = {"1": True, "yes": True, "0": False, "no": False}
_CURRENCY = " *[$€£¥] *"
_GROUP_MARKS = {".": "[,'\u2019 ]", ",": "[.'\u2019 ]"}
_NUMBER_PATTERNS = {
    mark: rf"^[+-]?((\d+|[1-9]\d{{0,2}}({group_mark}\d{{3}})+)(\{mark}\d*)?|\{mark}\d+)(e[+-]?\d+)?$"
    for mark, group_mark in _GROUP_MARKS.items()
}
_DATE_PATTERN = r"\d{1,4}[-/.] ?(?:\d\d?|[a-z]{3})[-/.] ?\d{1,4}"
"""Only the time of day is used, so the order of day, month and year does not matter."""
_TIMESTAMP_PATTERN = (
    rf"^{_DATE_PATTERN}(?:t|,? +)(?P<hour>[01]?\d|2[0-3]):(?P<minute>[0-5]\d)(?::[\d.,]+)?(?: ?(?P<half_day>[ap])m)?"
    r" ?(?:z|utc|(?P<sign>[+-])(?P<offset_hour>[01]\d):?(?P<offset_minute>[0-5]\d)?)?$"
)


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


def get_value_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if pa.types.is_dictionary(data_type) else data_type


def cast_values(values: pa.Array, data_type: pa.DataType) -> pa.Array:
    try:
        return values.cast(data_type, safe=False)
    except pa.ArrowException:
        raise CellError(0, f"the column's type {values.type} cannot be read as {data_type}") from None


def normalize_text(values: pa.Array, missing_texts: tuple[str, ...]) -> pa.Array:
    """Return trimmed lower-case text in Unicode form NFKD, with null for `missing_texts`."""
    texts = pc.utf8_lower(pc.utf8_trim_whitespace(pc.utf8_normalize(cast_values(values, pa.string()), "NFKD")))
    return pc.if_else(pc.is_in(texts, pa.array(missing_texts)), None, texts)


def normalize_number_text(values: pa.Array) -> pa.Array:
    """Also remove a currency symbol, and write a negative number with a leading hyphen."""
    texts = pc.replace_substring(normalize_text(values, _MISSING_NUMBERS), "\u2212", "-")
    texts = pc.replace_substring_regex(texts, r"^\((.*)\)$", r"-\1")
    return pc.replace_substring_regex(texts, rf"^(-?){_CURRENCY}(.)|(.){_CURRENCY}$", r"\1\2\3")


def find_decimal_mark(columns: Iterable[pa.Array]) -> str | None:
    """Return the mark of the first text column that has a value valid with one mark only."""
    for values in columns:
        if is_text(get_value_type(values.type)):
            texts = normalize_number_text(values)
            has_point, has_comma = (match_pattern(texts, _NUMBER_PATTERNS[mark]) for mark in ".,")
            if (is_decisive := has_point != has_comma).any():
                return "." if has_point[is_decisive.argmax()] else ","
    return None


def parse_numbers(values: pa.Array, decimal_mark: str | None) -> pa.Array:
    if decimal_mark == ".":
        try:
            return pc.if_else(pc.equal(values, ""), None, values).cast(pa.float64())
        except pa.ArrowInvalid:
            pass
    texts = normalize_number_text(values)
    mark = decimal_mark or "."
    is_invalid = to_numpy(texts.is_valid()) & ~match_pattern(texts, _NUMBER_PATTERNS[mark])
    reject_cells(is_invalid, f"expected a finite number with decimal mark '{mark}', or an empty value")
    if decimal_mark is None:
        reject_cells(match_pattern(texts, "[.,]"), "the number's decimal mark is ambiguous; set `decimal_mark`")
    digits = pc.replace_substring_regex(texts, _GROUP_MARKS[mark], "")
    return pc.replace_substring(digits, mark, ".").cast(pa.float64())


def convert_numbers(values: pa.Array, decimal_mark: str | None) -> NDArray[np.float64]:
    """Return NaN for a missing value."""
    if is_text(get_value_type(values.type)):
        values = parse_numbers(cast_values(values, pa.string()), decimal_mark)
    numbers = to_numpy(cast_values(values, pa.float64()))
    reject_cells(np.isinf(numbers), "expected a finite number or an empty value")
    return numbers


def parse_minute_of_day(values: pa.Array) -> NDArray[np.float64]:
    texts = normalize_text(values, _MISSING_NUMBERS)
    parts = pc.extract_regex(texts, _TIMESTAMP_PATTERN)

    def read_number(name: str) -> NDArray[np.float64]:
        return to_numpy(pc.utf8_lpad(pc.struct_field(parts, name), 1, "0").cast(pa.float64()))

    def match_field(name: str, text: str) -> NDArray[np.bool_]:
        return to_numpy(pc.equal(pc.struct_field(parts, name), text).fill_null(False))

    hours, is_24_hour = read_number("hour"), match_field("half_day", "")
    is_invalid = (to_numpy(texts.is_valid()) & to_numpy(parts.is_null())) | (~is_24_hour & (hours > 12))
    reject_cells(is_invalid, "expected a timestamp with date and time, such as 2024-03-01 22:30 or 3/1/24 10:30 PM")
    hours = np.where(is_24_hour, hours, hours % 12 + 12 * match_field("half_day", "p"))
    offsets = 60 * read_number("offset_hour") + read_number("offset_minute")
    return (60 * hours + read_number("minute") - np.where(match_field("sign", "-"), -offsets, offsets)) % (24 * 60)


def convert_timestamps(values: pa.Array) -> NDArray[np.float64]:
    """Return the hour of the day with its minutes, in UTC if the value has a time zone."""
    if not pa.types.is_timestamp(values.type):
        return parse_minute_of_day(values) / 60
    values = values.cast(pa.timestamp(values.type.unit))
    return np.asarray((60 * to_numpy(pc.hour(values)) + to_numpy(pc.minute(values))) / 60, np.float64)


def normalize_categories(values: pa.Array) -> tuple[pa.Array, NDArray[np.int32]]:
    """Return the distinct values as canonical text, and each row's index into them.

    Spreadsheets and data frames drop leading zeros, append ".0" and change the case of booleans, so none of it counts.
    """
    if pa.types.is_floating(values.type):
        numbers = to_numpy(values.cast(pa.float64()))
        is_integral = np.isnan(numbers) | ((numbers == np.floor(numbers)) & (np.abs(numbers) <= 2**53))
        values = pa.array(numbers, from_pandas=True).cast(pa.int64()) if is_integral.all() else values
    encoded = cast_values(values, pa.string()).fill_null("").dictionary_encode()
    texts = normalize_text(encoded.dictionary, _MISSING_CATEGORIES)
    for word, digit in _BOOLEANS.items():
        texts = pc.if_else(pc.equal(texts, word), digit, texts)
    is_grouped = pc.match_substring_regex(texts, rf"^-?[1-9]\d{{0,2}}({_GROUP_MARKS['.']}\d{{3}})+(\.0+)?$")
    texts = pc.if_else(is_grouped, pc.replace_substring_regex(texts, _GROUP_MARKS["."], ""), texts)
    return pc.replace_substring_regex(texts, r"^\+?(-?)0*(\d+)(\.0+|,00?)?$", r"\1\2"), to_numpy(encoded.indices)


def reject_grouped_categories(values: pa.Array) -> None:
    """In a CSV file, "2.066" may be code 2066 as a spreadsheet formats it. Three groups are left to IP addresses."""
    is_grouped = match_pattern(cast_values(values, pa.string()), r"^ *[1-9]\d{0,2}([.,'\x{2019}]\d{3}){1,2} *$")
    reject_cells(is_grouped, "the category may have a thousands separator; save codes without one, or use Parquet")


def convert_categories(values: pa.Array) -> NDArray[np.uint64]:
    """Return the key of each value: an integer is its own key."""
    if pa.types.is_integer(values.type):
        keys = to_numpy(values.fill_null(0)).astype(np.uint64)
        return np.where(to_numpy(values.is_null()), MISSING_CATEGORY_KEY, keys)
    texts, indices = normalize_categories(values)
    is_rounded = match_pattern(texts, r"^\d[.,]\d+e\+\d\d$")
    reject_cells(is_rounded[indices], "the category is in scientific notation, which loses digits; save it as text")
    keys = np.full(len(texts), MISSING_CATEGORY_KEY)
    is_integer = match_pattern(texts, r"^-?\d{1,20}$")
    is_other = to_numpy(texts.is_valid()) & ~is_integer
    keys[is_integer] = np.array([int(text) % 2**64 for text in texts.filter(is_integer).to_pylist()], np.uint64)
    keys[is_other] = compute_text_keys(texts.filter(is_other).to_pylist())
    return keys[indices]


def convert_labels(values: pa.Array) -> NDArray[np.bool_]:
    texts, indices = normalize_categories(values)
    labels = [_LABELS.get(text) for text in texts.to_pylist()]
    reject_cells(np.array([label is None for label in labels])[indices], "expected 0, 1, true, false, yes or no")
    return np.array(labels, np.bool_)[indices]
