"""A category has one key in Parquet, CSV, a Hive directory, `Scorer` and the documented function for ONNX callers."""

import csv
import re
import sys
import unicodedata
from decimal import Decimal
from pathlib import Path
from unittest import mock
from urllib.parse import quote

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary import InputError, Scorer
from volary.fraud.input import tabular
from volary.fraud.input.categories import compute_category_key
from volary.fraud.input.columns import CellError
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import FeatureSchema, compute_text_key, hash_categories
from volary.fraud.input.tabular import read_dataset
from volary.fraud.model.files import load_new_schema, save_model
from volary.fraud.model.network import FraudModel, design_model


def create_schema(category_format=3, **fields):
    return FeatureSchema(categorical_columns=("code",), category_format=category_format, **fields)


def load_documented_function():
    page = (Path(__file__).parents[2] / "docs/scoring.md").read_text()
    [source] = [block for block in re.findall(r"```python\n(.*?)```", page, re.DOTALL) if "def compute_key" in block]
    exec(source, namespace := {})
    return namespace["compute_key"]


def write_parquet(directory, values):
    pyarrow.parquet.write_table(pa.table({"code": values, "is_fraud": [0] * len(values)}), directory / "a.parquet")
    return directory / "a.parquet"


def write_csv(directory, texts):
    with (directory / "a.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows([("code", "is_fraud"), *((text, 0) for text in texts)])
    return directory / "a.csv"


def write_hive(directory, texts):
    for index, text in enumerate(texts):
        (partition := directory / "hive" / str(index) / f"code={quote(text, safe='')}").mkdir(parents=True)
        pyarrow.parquet.write_table(pa.table({"is_fraud": [0]}), partition / "a.parquet")
    return directory / "hive"


def read_hashes(path, schema, **options):
    return read_dataset(path, schema, ReadOptions(**options)).categorical[:, 0].tolist()


@st.composite
def generate_numbers(draw):
    """Return typed values and texts of one number. Three decimal places are left out: CSV refuses them."""
    number = Decimal(draw(st.integers(-(10**12), 10**12))).scaleb(-draw(st.sampled_from([0, 0, 1, 2, 4, 9])))
    if number.normalize().as_tuple().exponent == -3:
        number += Decimal("0.0001")
    padded = f"{number:.{draw(st.integers(9, 12))}f}"
    mantissa, exponent = f"{number.normalize():E}".split("E")
    java_text = f"{mantissa}{'' if '.' in mantissa else '.0'}E{int(exponent)}"
    texts = [repr(float(number)), padded, padded.replace(".", ","), f"{number:,.9f}", f"{number:.14E}", f'="{padded}"']
    return [number, Decimal(padded), float(number)], [*texts, java_text]


@st.composite
def generate_names(draw):
    name = "x" + draw(st.text("aZéÅßẞς\u03c3Σΐ\u0131İiI'\u2019-\u2013\",/=% 1ﬁ", max_size=8))
    forms = [unicodedata.normalize(form, name) for form in ("NFC", "NFD")]
    return [name, name.encode()], [name.upper(), name.lower(), name.title(), f" {name}\u00a0\0", *forms]


OTHER_CATEGORIES = st.sampled_from(
    [
        ([True, 1], ["t", "TRUE", "1.0"]),
        ([False, -0.0], ["f", "False", "0E-10"]),
        ([None, np.nan], ["", "NULL", "\\N", "#N/A"]),
        ([Decimal("0.5")], [".5", "0,50", "5e-01"]),
        ([Decimal("1234.5")], ["1.234,50", "1 234,5", "1\u2019234.5"]),
        ([742], ["+00742.", "   742.", "\ufeff742"]),
        ([5411], ["+5,411.00", "+5.411,00", "+5 411."]),
        (["acme"], ["\ufeffAcme", "Ac\u200bme"]),
        (["12e3"], ["12E3"]),
    ]
)


@pytest.fixture(scope="module")
def scorer(tmp_path_factory):
    save_model(path := tmp_path_factory.mktemp("model") / "model", FraudModel(design_model(create_schema(), 10_000)), 0)
    return Scorer(path)


@settings(max_examples=120, deadline=None, derandomize=True, database=None)
@given(generate_numbers() | generate_names() | OTHER_CATEGORIES)
def test_every_route_gives_one_key(tmp_path_factory, scorer, category):
    (values, texts), directory = category, tmp_path_factory.mktemp("routes")
    keys = scorer.encode_records({"code": value} for value in values + texts)["categories"][:, 0]
    assert set(keys.tolist()) == set(map(load_documented_function(), texts)) == {keys[0]}
    expected = hash_categories("code", keys[:1]).tolist()
    for value in values:
        assert read_hashes(write_parquet(directory, [value]), scorer.schema) == expected
    for write_texts in (write_parquet, write_csv, write_hive):
        assert read_hashes(write_texts(directory, texts), scorer.schema) == expected * len(texts)


def test_every_letter_equals_its_other_cases():
    schema = create_schema(boolean_letters=False)
    for letter in map(chr, range(sys.maxunicode + 1)):
        if len(cases := {letter, letter.upper(), letter.lower(), letter.title(), letter.casefold()}) > 1:
            assert len({compute_category_key(text, schema) for text in cases}) == 1, hex(ord(letter))


def test_different_categories_keep_different_keys():
    texts = ["12E3", "12000", "2.1", "2.01", "21", "-2.1", "1.2.3", "10.0.0.1", "NA", "", "e", "é", '="', "9" * 5000]
    assert len({compute_category_key(text, create_schema()) for text in texts}) == len(texts)


@pytest.mark.parametrize("text", ["4.11111E+15", "1,23457E+11", "1e+05", "1.2345678901234568E17", "1.0E999"])
def test_exponent_that_may_have_lost_digits_is_refused(text):
    with pytest.raises(CellError, match="scientific notation"):
        compute_category_key(text, create_schema())


@pytest.mark.parametrize(
    ("boolean_letters", "expected"), [(None, [1, 0, "t", "f"]), (True, [1, 0, 1, 0]), (False, ["t", "f", "t", "f"])]
)
def test_letter_codes_differ_from_digits(boolean_letters, expected):
    keys = [compute_category_key(text, create_schema(boolean_letters=boolean_letters)) for text in "tfTF"]
    assert keys == [compute_text_key(key) if isinstance(key, str) else key for key in expected]


@pytest.mark.parametrize("category_format", [None, 2])
@pytest.mark.parametrize("write_texts", [write_csv, write_hive])
@pytest.mark.parametrize(
    ("text", "number"), [("2.10", 2.1), ("5411,0000", 5411), ("+00742.", 742), ("1.2345678E7", 12345678)]
)
def test_earlier_format_needs_the_meaning_of_a_decimal(tmp_path, category_format, write_texts, text, number):
    schema, path = create_schema(category_format), write_texts(tmp_path, [text])
    with pytest.raises(InputError, match=r"column 'code', row \d: .*`decimal_categories`"):
        read_hashes(path, schema)
    text_hashes = hash_categories("code", np.array([compute_text_key(text.lower())], np.uint64)).tolist()
    assert read_hashes(path, schema, decimal_categories="text") == text_hashes
    assert read_hashes(write_parquet(tmp_path, [text]), schema) == text_hashes
    number_hashes = read_hashes(write_parquet(tmp_path, [number]), schema)
    assert read_hashes(path, schema, decimal_categories="number") == number_hashes != text_hashes


@pytest.mark.parametrize("category_format", [None, 2])
def test_earlier_format_keeps_the_keys_of_ordinary_text(tmp_path, category_format):
    texts = ["großmarkt", "οδος", "k\u0131r", "2.1", "01.10", "12e3", "1.2.0", "7-eleven", "+49 170 123 456"]
    expected = hash_categories("code", np.array(list(map(compute_text_key, texts)), np.uint64)).tolist()
    assert read_hashes(write_csv(tmp_path, texts), create_schema(category_format)) == expected


def test_successor_inherits_the_category_settings_or_adopts_a_format(tmp_path):
    predecessor, path = create_schema(2, boolean_letters=False), tmp_path / "schema.toml"
    path.write_text('categorical_columns = ["code"]')
    assert load_new_schema(path, predecessor) == predecessor
    path.write_text('categorical_columns = ["code"]\ncategory_format = 3')
    assert load_new_schema(path, predecessor) == create_schema(3, boolean_letters=False)
    successor = load_new_schema(path, predecessor := create_schema(2))
    assert all(compute_category_key(text, successor) == compute_category_key(text, predecessor) for text in "tfTF")


@pytest.mark.skipif(not hasattr(pa, "decimal32"), reason="pyarrow 18 has no narrow decimals")
@pytest.mark.parametrize("type_name", ["decimal32", "decimal64"])
def test_narrow_decimals_are_categories_and_labels(tmp_path, type_name):
    values = pa.array([1, 0], getattr(pa, type_name)(4, 2))
    pyarrow.parquet.write_table(pa.table({"code": values, "is_fraud": values}), tmp_path / "narrow.parquet")
    dataset = read_dataset(tmp_path / "narrow.parquet", create_schema())
    assert dataset.labels.tolist() == [True, False]
    assert dataset.categorical[:, 0].tolist() == hash_categories("code", np.array([1, 0])).tolist()


def test_arrow_exception_of_a_conversion_is_an_input_error(tmp_path):
    with (
        mock.patch.object(tabular, "convert_categories", side_effect=pa.ArrowNotImplementedError("value")),
        pytest.raises(InputError, match=r"column 'code': the type int64 is not supported$"),
    ):
        read_hashes(write_parquet(tmp_path, [1]), create_schema())


def test_scorer_of_an_earlier_format_needs_the_meaning_of_a_decimal(tmp_path):
    save_model(path := tmp_path / "model", FraudModel(design_model(create_schema(2), 10_000)), 0)

    def compute_key(value, **options):
        return Scorer(path, **options).encode_records([{"code": value}])["categories"].view(np.uint64).item()

    assert compute_key("2.10", decimal_categories="text") == compute_text_key("2.10")
    assert compute_key("2.10", decimal_categories="number") == compute_key(Decimal("2.10")) == compute_key("2.1")
    for options in ({}, {"decimal_categories": "decimal"}):
        with pytest.raises(InputError, match="decimal_categories"):
            compute_key("2.10", **options)


UNICODE_16 = pytest.mark.skipif(pa.__version__.startswith("18."), reason="pyarrow 18 lacks Unicode 16")


@pytest.mark.parametrize("category_format", [None, 1])
@pytest.mark.parametrize(
    ("text", "canonical"),
    [("Caf\u00c9 \U0001e030", "cafe\u0301 \u0430"), pytest.param("\U0001ccd6b", "ab", marks=UNICODE_16)],
)
def test_format_1_normalizes_code_points_of_recent_unicode_versions(category_format, text, canonical):
    schema = FeatureSchema(categorical_columns=("value",), category_format=category_format)
    assert compute_category_key(text, schema) == compute_text_key(canonical)


def test_scorer_refuses_a_widened_float32(tmp_path, scorer):
    def compute_hashes(value):
        return hash_categories("code", scorer.encode_records([{"code": value}])["categories"][:, 0]).tolist()

    values = pa.array([17.1, 17.25, 742, 2**24], pa.float32())
    expected = read_hashes(write_parquet(tmp_path, values), scorer.schema)
    assert [compute_hashes(value)[0] for value in [np.float32(17.1), *values.to_pylist()[1:]]] == expected
    with pytest.raises(InputError, match=r"numpy\.float32"):
        compute_hashes(values[0].as_py())
