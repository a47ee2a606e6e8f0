"""Categories and labels. The functions of one value serve both a file's distinct values and a single record."""

import datetime
import re
import unicodedata
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import DTypeLike, NDArray

from volary.fraud.input.columns import BOOLEAN_LETTERS, BOOLEAN_WORDS, MISSING_TEXTS, CellError, reject_cells, to_numpy
from volary.fraud.input.schema import MISSING_CATEGORY_KEY, FeatureSchema, compute_text_key

_ALIASES = {**dict.fromkeys(MISSING_TEXTS, ""), **BOOLEAN_WORDS}
_ASCII_PUNCTUATION = str.maketrans("\u2018\u2019\u201c\u201d\u2010\u2013\u2014\u2212", "''\"\"----")
_LABELS = {**dict.fromkeys(("1", "t", "y", "yes"), True), **dict.fromkeys(("0", "f", "n", "no"), False)}
_INTEGER_PATTERN = re.compile(r"\+?(-?)0*(\d+)(?:\.0+|,00?)?", re.ASCII)
_GROUPED_INTEGER_PATTERN = re.compile(r"(-?[1-9]\d{0,2}(?:[,'\u2019 ]\d{3})+)(?:\.0+)?", re.ASCII)
_AMBIGUOUS_GROUPS_PATTERN = re.compile(r" *[1-9]\d{0,2}([.,'\u2019]\d{3}){1,2} *", re.ASCII)
"""In a CSV file, "2.066" may be code 2066 as a spreadsheet formats it. Three groups are left to IP addresses."""
_SCIENTIFIC_PATTERN = re.compile(r"(?P<zero>0e-\d+)|-?\d([.,]\d+)?e\+\d\d", re.ASCII)
_MAX_KEY_DIGIT_COUNT = 20
_INEXACT_FLOAT = "the category is a float too large to hold every digit; save it as text or as an integer"


def _format_value(value: object) -> str:
    """Return the text that a CSV file would hold for a typed value."""
    if value is None or value != value:
        return ""
    if isinstance(value, float | np.floating):
        if abs(float(value)) > 2.0 ** (np.finfo(type(value)).nmant + 1):
            raise CellError(0, _INEXACT_FLOAT)
        value = int(value) if value == int(value) else Decimal(str(value))
    if isinstance(value, Decimal):
        text = format(value, "f")
        return text.rstrip("0").rstrip(".") if "." in text else text
    if isinstance(value, bytes):
        try:
            return value.rstrip(b"\0").decode()
        except UnicodeDecodeError:
            raise CellError(0, "the binary value is not UTF-8 text") from None
    if isinstance(value, int | np.integer | np.bool_ | UUID) or type(value) is datetime.date:
        return str(value)
    raise CellError(0, f"a value of type {type(value).__name__} cannot be a category or a label")


def normalize_category(value: object) -> str:
    """Return canonical text, which is empty for a missing value.

    Spreadsheets and data frames drop leading zeros, append ".0" and change the case of booleans, so none of it counts.
    """
    text = value if isinstance(value, str) else _format_value(value)
    if not text.isascii():  # `lower` would map a final capital sigma to another letter than other sigmas.
        text = unicodedata.normalize("NFKD", text).replace("\u03a3", "\u03c3")
    text = text.strip().lower()
    if not "+" <= text < ":":  # Every number starts with a character in this range.
        return _ALIASES.get(text, text)
    if match := _INTEGER_PATTERN.fullmatch(text):
        return match[1] + match[2]
    if match := _GROUPED_INTEGER_PATTERN.fullmatch(text):
        return re.sub("[^-0-9]", "", match[1])
    if match := _SCIENTIFIC_PATTERN.fullmatch(text):
        if not match["zero"]:
            raise CellError(0, "the category is in scientific notation, which loses digits; save it as text")
        return "0"
    return text


def compute_category_key(value: object, schema: FeatureSchema) -> int:
    """Return the 64-bit key of `value`, or raise CellError. An integer is its own key."""
    text = normalize_category(value)
    if schema.category_format == 2:
        if not text.isascii() or text.endswith("\0"):
            text = normalize_category(text.translate(_ASCII_PUNCTUATION).rstrip("\0"))
        if schema.boolean_letters:
            text = BOOLEAN_LETTERS.get(text, text)
    if not text:
        return int(MISSING_CATEGORY_KEY)
    digits = text.removeprefix("-")
    if digits.isdigit() and digits.isascii() and len(digits) <= _MAX_KEY_DIGIT_COUNT:
        return int(text) % 2**64
    return compute_text_key(text)


def _map_distinct_values(values: pa.Array, convert: Callable[[Any], int], result_type: DTypeLike) -> NDArray[Any]:
    if pa.types.is_date(values.type) or pa.types.is_null(values.type):
        values = values.cast(pa.string())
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


def convert_categories(values: pa.Array, schema: FeatureSchema, is_csv: bool) -> NDArray[np.uint64]:
    if values.type == pa.string():
        values = _cast_codes(values)
    if pa.types.is_integer(values.type):
        keys = to_numpy(values.fill_null(0)).astype(np.uint64)
        return np.where(to_numpy(values.is_null()), MISSING_CATEGORY_KEY, keys)

    def compute_key(value: Any) -> int:
        if is_csv and value and _AMBIGUOUS_GROUPS_PATTERN.fullmatch(value):
            raise CellError(0, "the category may have a thousands separator; save codes without one, or use Parquet")
        return compute_category_key(value, schema)

    return _map_distinct_values(values, compute_key, np.uint64)


def _parse_label(value: object) -> bool:
    if (label := _LABELS.get(normalize_category(value))) is None:
        raise CellError(0, "expected 0, 1, true, false, yes or no")
    return label


def convert_labels(values: pa.Array) -> NDArray[np.bool_]:
    return _map_distinct_values(values, _parse_label, np.bool_)
