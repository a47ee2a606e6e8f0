"""The canonical text of a category in each `category_format`. It is empty for a missing value.

Trained embedding rows depend on these results, so a change to them needs a new format. docs/scoring.md states the rules
for ONNX callers.
"""

import re
import unicodedata
from decimal import Decimal

import pyarrow.compute as pc

from volary.fraud.input.columns import BOOLEAN_LETTERS, BOOLEAN_WORDS, MISSING_TEXTS, CellError
from volary.fraud.input.schema import FeatureSchema

_ALIASES = {**dict.fromkeys(MISSING_TEXTS, ""), **BOOLEAN_WORDS}
_ASCII_PUNCTUATION = str.maketrans("\u2018\u2019\u201c\u201d\u2010\u2013\u2014\u2212", "''\"\"----")
_INVISIBLE_CHARACTERS = str.maketrans("", "", "\ufeff\u200b")
_NUMBER_PATTERN = re.compile(r"[+-]?(\d+\.?|\d*[.,]\d+|\d+[.,]\d+e\d{1,3}|\d+([.,]\d+)?e[+-]\d{1,3})", re.ASCII)
"""A code such as 12E3 is not a number: an unsigned exponent needs a fraction, as in Java's 1.2E7."""
_GROUPED_NUMBER_PATTERNS = (
    (re.compile(r"(-|\+(?=.*\.))?[1-9]\d{0,2}([,' ]\d{3})+(\.\d*)?", re.ASCII), "[,' ]"),
    (re.compile(r"[-+]?[1-9]\d{0,2}([.' ]\d{3})+,\d+", re.ASCII), "[.' ]"),
)
_SCIENTIFIC_NOTATION = "the category is in scientific notation, which loses digits; save it as text"

_FORMAT_1_INTEGER_PATTERN = re.compile(r"\+?(-?)0*(\d+)(?:\.0+|,00?)?", re.ASCII)
_FORMAT_1_GROUPED_PATTERN = re.compile(r"(-?[1-9]\d{0,2}(?:[,'\u2019 ]\d{3})+)(?:\.0+)?", re.ASCII)
_FORMAT_1_SCIENTIFIC_PATTERN = re.compile(r"(?P<zero>0e-\d+)|-?\d([.,]\d+)?e\+\d\d", re.ASCII)


def format_decimal(number: Decimal) -> str:
    text = format(number, "f")
    return text.rstrip("0").rstrip(".") if "." in text else text


def normalize_category(text: str, schema: FeatureSchema) -> str:
    if schema.category_format == 3:
        return normalize_format_3(text, schema.boolean_letters)
    if schema.category_format != 2 and not text.isascii() and "Cn" in map(unicodedata.category, text):
        # Format 1 is defined by pyarrow's Unicode tables, which assign more code points than Python's.
        text = pc.utf8_lower(pc.utf8_normalize(text, "NFKD")).as_py()
    text = _normalize_format_1(text)
    if schema.category_format == 2:
        if not text.isascii() or text.endswith("\0"):
            text = _normalize_format_1(text.translate(_ASCII_PUNCTUATION).rstrip("\0"))
        if schema.boolean_letters is not False:
            text = BOOLEAN_LETTERS.get(text, text)
    return text


def normalize_format_3(text: str, boolean_letters: bool | None) -> str:
    text = _trim_text(text)
    if boolean_letters is not False:
        text = BOOLEAN_LETTERS.get(text.lower() if boolean_letters else text, text)
    text = text.lower()
    if not text.isascii():  # Upper case merges sharp s with ss, and dotless i with i.
        text = text.upper().lower().replace("\u03c2", "\u03c3").replace("i\u0307", "i")
    return _normalize_number(text) or _ALIASES.get(text, text)


def find_number_text(text: str) -> str | None:
    """Return the text of the typed number that a writer may have spelled as `text`, if there is one."""
    text = _trim_text(text).lower()
    return None if re.match(r"0\d+[.,]", text) else _normalize_number(text)


def _trim_text(text: str) -> str:
    """Also unwrap ="0742", with which an export keeps a spreadsheet from dropping leading zeros."""
    if not text.isascii():
        text = unicodedata.normalize("NFKD", text.translate(_INVISIBLE_CHARACTERS)).translate(_ASCII_PUNCTUATION)
    text = text.replace("\0", " ").strip()
    return text[2:-1].strip() if text.startswith('="') and text.endswith('"', 2) else text


def _normalize_number(text: str) -> str | None:
    if not "+" <= text < ":":  # Every number starts with a character in this range.
        return None
    for pattern, group_marks in _GROUPED_NUMBER_PATTERNS:
        if pattern.fullmatch(text):
            text = re.sub(group_marks, "", text)
    if not _NUMBER_PATTERN.fullmatch(text):
        return None
    number = Decimal(text.replace(",", "."))
    # A spreadsheet writes e+ and rounds the digits. Java writes no sign, and every digit that a double holds.
    is_rounded = "e+" in text and int(number.as_tuple().exponent) > 0
    if "e" in text and number and (is_rounded or not -(2**53) <= number <= 2**53):
        raise CellError(0, _SCIENTIFIC_NOTATION)
    return format_decimal(number)


def _normalize_format_1(text: str) -> str:
    if not text.isascii():  # `lower` would map a final capital sigma to another letter than other sigmas.
        text = unicodedata.normalize("NFKD", text).replace("\u03a3", "\u03c3")
    text = text.strip().lower()
    if not "+" <= text < ":":
        return _ALIASES.get(text, text)
    if match := _FORMAT_1_INTEGER_PATTERN.fullmatch(text):
        return match[1] + match[2]
    if match := _FORMAT_1_GROUPED_PATTERN.fullmatch(text):
        return re.sub("[^-0-9]", "", match[1])
    if match := _FORMAT_1_SCIENTIFIC_PATTERN.fullmatch(text):
        if not match["zero"]:
            raise CellError(0, _SCIENTIFIC_NOTATION)
        return "0"
    return text
