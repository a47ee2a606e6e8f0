"""Categories and labels. The functions of one value serve both a file's distinct values and a single record."""

import datetime
import re
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import DTypeLike, NDArray

from volary.fraud.input.category_text import find_number_text, format_decimal, normalize_category, normalize_format_3
from volary.fraud.input.columns import CellError, is_text, reject_cells, to_numpy
from volary.fraud.input.dataset import Label, Labels
from volary.fraud.input.options import DecimalCategories
from volary.fraud.input.schema import MISSING_CATEGORY_KEY, FeatureSchema, compute_text_key

_LABELS = {
    **dict.fromkeys(("1", "t", "y", "yes"), Label.FRAUD),
    **dict.fromkeys(("0", "f", "n", "no"), Label.LEGITIMATE),
    **dict.fromkeys(("", "na", "none", "<na>"), Label.UNKNOWN),
}
_AMBIGUOUS_GROUPS_PATTERN = re.compile(r"[1-9]\d{0,2}([.,'\u2019]\d{3}){1,2}|[-+\u2212][1-9]\d{0,2},\d{3}", re.ASCII)
"""In a CSV file, "2.066" may be code 2066 as a spreadsheet formats it, and "-2,066" may be -2.066 or -2066. Three
groups are left to IP addresses."""
_MAX_KEY_DIGIT_COUNT = 20
_MAX_KNOWN_KEY_COUNT = 100_000
_MAX_FRACTIONAL_FLOAT32 = 2**23
_INEXACT_FLOAT = "the category is a float too large to hold every digit; save it as text or as an integer"
_AMBIGUOUS_DECIMAL = (
    "the category has one key as text and another as a number in the model's `category_format`; set"
    " `decimal_categories` to text if the model was trained on this spelling, or to number if on a typed column"
)


def _format_value(value: object) -> str:
    """Return the text that a CSV file would hold for a typed value."""
    if isinstance(value, str):
        return value
    if value is None or value != value:
        return ""
    if isinstance(value, float | np.floating):
        if abs(float(value)) > 2.0 ** (np.finfo(type(value)).nmant + 1):
            raise CellError(0, _INEXACT_FLOAT)
        value = int(value) if value == int(value) else Decimal(str(value))
    if isinstance(value, Decimal):
        return format_decimal(value)
    if isinstance(value, bytes):
        try:
            return value.rstrip(b"\0").decode()
        except UnicodeDecodeError:
            raise CellError(0, "the binary value is not UTF-8 text") from None
    is_integer = isinstance(value, int | np.integer | np.bool_) and not isinstance(value, np.timedelta64)
    if is_integer or isinstance(value, UUID) or type(value) is datetime.date:
        return str(value)
    raise CellError(0, f"a value of type {type(value).__name__} cannot be a category or a label")


def compute_category_key(
    value: object, schema: FeatureSchema, decimal_categories: DecimalCategories | None = "text"
) -> int:
    """Return the 64-bit key of `value`, or raise CellError. An integer is its own key."""
    key = _compute_key(value, schema)
    if decimal_categories == "text" or schema.category_format == 3 or not isinstance(value, str):
        return key
    number_text = find_number_text(value)
    if number_text is None or (number_key := _compute_key(number_text, schema)) == key:
        return key
    if decimal_categories is None:
        raise CellError(0, _AMBIGUOUS_DECIMAL)
    return number_key


def check_float_width(value: object) -> None:
    """Raise CellError for a float that may be a widened float32, as from `to_pylist`, and has another text as one."""
    if isinstance(value, float) and abs(value) < _MAX_FRACTIONAL_FLOAT32:
        narrow_value = np.float32(value)
        if float(narrow_value) == value != float(str(narrow_value)):
            raise CellError(
                0, "the float may stem from a float32 column; pass the category as numpy.float32 or as text"
            )


def _compute_key(value: object, schema: FeatureSchema) -> int:
    text = normalize_category(_format_value(value), schema)
    if not text:
        return int(MISSING_CATEGORY_KEY)
    digits = text.removeprefix("-")
    if digits.isdigit() and digits.isascii() and len(digits) <= _MAX_KEY_DIGIT_COUNT:
        return int(text) % 2**64
    return compute_text_key(text)


def _map_distinct_values(values: pa.Array, convert: Callable[[Any], int], result_type: DTypeLike) -> NDArray[Any]:
    if pa.types.is_date(values.type) or pa.types.is_null(values.type):
        values = values.cast(pa.string())
    if pa.types.is_decimal(values.type) and values.type.bit_width < 128:  # Narrower decimals have no hash kernel.
        values = values.cast(pa.decimal128(38, values.type.scale))
    storage = values.storage if isinstance(values.type, pa.BaseExtensionType) else values
    if pa.types.is_temporal(storage.type) or pa.types.is_nested(storage.type):
        raise CellError(0, f"the column's type {values.type} cannot be a category or a label")
    if pa.types.is_floating(values.type):  # By bit pattern, because float16 has no hash kernel.
        storage = values.view(pa.from_numpy_dtype(f"u{values.type.byte_width}"))
    encoded = storage.dictionary_encode()
    distinct = encoded.dictionary.view(values.type)
    indices = to_numpy(encoded.indices.fill_null(len(distinct)))
    items = list(to_numpy(distinct)) if pa.types.is_floating(values.type) else distinct.to_pylist()
    results: list[int] = []
    try:
        results.extend(map(convert, items + [None] * bool(encoded.indices.null_count)))
    except CellError as error:
        reject_cells(indices == len(results), error.problem)
    return np.array(results, result_type).take(indices)


def _cast_codes(texts: pa.Array) -> pa.Array:
    """Return `texts` as integers if all are digits or empty, which saves a Python call per value, else unchanged."""
    codes = pc.if_else(pc.equal(texts, ""), None, texts)
    is_code = pc.and_(pc.ascii_is_decimal(codes), pc.less(pc.binary_length(codes), _MAX_KEY_DIGIT_COUNT))
    return codes.cast(pa.uint64()) if pc.all(is_code).as_py() else texts


def convert_categories(
    values: pa.Array,
    schema: FeatureSchema,
    is_csv: bool,
    decimal_categories: DecimalCategories | None = "text",
    known_keys: dict[str, int] | None = None,
) -> NDArray[np.uint64]:
    """`decimal_categories` is the read option for untyped text, and "text" for a column that has a type.

    `known_keys` keeps the keys of texts between the batches of one column.
    """
    if values.type == pa.string():
        values = _cast_codes(values)
    if pa.types.is_integer(values.type):
        keys = to_numpy(values.fill_null(0)).astype(np.uint64)
        return np.where(to_numpy(values.is_null()), MISSING_CATEGORY_KEY, keys)

    def compute_key(value: Any) -> int:
        if is_csv and value and _AMBIGUOUS_GROUPS_PATTERN.fullmatch(value.strip()):
            raise CellError(0, "the category may have a thousands separator; save codes without one, or use Parquet")
        return compute_category_key(value, schema, decimal_categories)

    if known_keys is None or not is_text(values.type):
        return _map_distinct_values(values, compute_key, np.uint64)
    if len(known_keys) > _MAX_KNOWN_KEY_COUNT:
        known_keys.clear()
    return _map_distinct_values(
        values, lambda text: known_keys.get(text) or known_keys.setdefault(text, compute_key(text)), np.uint64
    )


def _parse_label(value: object) -> Label:
    if (label := _LABELS.get(normalize_format_3(_format_value(value), boolean_letters=True))) is None:
        raise CellError(0, "expected 0, 1, true, false, yes, no, or an empty value if the label is not yet known")
    return label


def convert_labels(values: pa.Array) -> Labels:
    return _map_distinct_values(values, _parse_label, np.uint8)
