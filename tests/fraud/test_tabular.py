import bz2
import datetime
import decimal
import gzip
import lzma
import os
import struct
import traceback

import numpy as np
import pyarrow as pa
import pyarrow.dataset
import pyarrow.parquet
import pytest

from volary.fraud.input import csv_syntax, table_files
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import MISSING_CATEGORY_KEY, FeatureSchema, compute_text_keys
from volary.fraud.input.tabular import infer_schema, read_dataset
from volary.protocol.errors import InputError

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("mcc", "merchant"), category_format=3)
HEADER = "amount,mcc,merchant,is_fraud\n"
CLEAN = HEADER + "1234.5,742,café x,1\n,5411,na,0\n-0.25,,,0\n"
EXPECTED = encode_columns(
    SCHEMA,
    {
        "amount": np.array([1234.5, np.nan, -0.25]),
        "mcc": np.array([742, 5411, MISSING_CATEGORY_KEY], np.uint64),
        "merchant": np.append(compute_text_keys(["cafe\u0301 x", "na"]), MISSING_CATEGORY_KEY),
        "is_fraud": np.array([True, False, False]),
    },
)
TYPED_COLUMNS = {
    "is_fraud": [True, False, False],
    "merchant": ["café x", "NA", None],
    "mcc": [742, 5411, None],
    "amount": [1234.5, None, -0.25],
}
CSV_VARIANTS = {
    "clean": CLEAN,
    "byte_order_mark_and_crlf": "\ufeff" + CLEAN.replace("\n", "\r\n"),
    "tabs": CLEAN.replace(",", "\t"),
    "semicolons_and_decimal_commas": "sep=;\n" + CLEAN.replace(",", ";").replace(".", ",").replace("1234", "1.234"),
    "title_and_empty_rows": 'Report\n"two\nlines",,,\n\n' + CLEAN.replace("\n", "\n\n,,,\n  \n"),
    "header_case_and_spaces": CLEAN.replace(HEADER, " Amount , MCC,Merchant,IS_FRAUD\n"),
    "formatted_numbers": CLEAN.replace("1234.5", '"$1,234.50"').replace("-0.25", "(0.25)").replace("\n,", "\n#N/A,"),
    "formatted_categories": CLEAN.replace("742", "0742").replace("5411", "5411.0").replace("é x", "E\u0301\u00a0X "),
    "boolean_labels": CLEAN.replace(",1\n", ",TRUE\n").replace(",0\n", ",FALSE\n"),
    "postgresql_labels": CLEAN.replace(",1\n", ",t\n").replace(",0\n", ",f\n"),
    "other_order_and_columns": ",is_fraud,merchant,mcc,amount,\n0,1,café x,742,1234.5,\n1,0,na,5411,NaN,\n2,0,,,-.25,",
}


def assert_expected(dataset):
    for actual, expected in zip(dataset.get_arrays(), EXPECTED.get_arrays(), strict=True):
        np.testing.assert_array_equal(actual, expected)


def write_csv(directory, text, encoding="utf-8"):
    (directory / "data.csv").write_bytes(text.encode(encoding))
    return directory / "data.csv"


def write_parquet(directory, columns, name="data.parquet"):
    pyarrow.parquet.write_table(pa.table(columns), directory / name)
    return directory / name


@pytest.mark.parametrize("name", CSV_VARIANTS)
def test_csv_variant_gives_the_clean_result(tmp_path, name):
    assert_expected(read_dataset(write_csv(tmp_path, CSV_VARIANTS[name]), SCHEMA))


@pytest.mark.parametrize(
    "changes",
    [
        {},
        {"mcc": [742.0, 5411.0, np.nan], "is_fraud": [1.0, 0.0, 0.0]},
        {"mcc": ["0742", "5411", ""], "amount": ["1234.5", None, "-0.25"]},
        {"merchant": pa.array(TYPED_COLUMNS["merchant"]).dictionary_encode()},
        {"amount": [decimal.Decimal("1234.50"), None, decimal.Decimal("-0.25")]},
    ],
)
def test_parquet_types_give_the_clean_result(tmp_path, changes):
    assert_expected(read_dataset(write_parquet(tmp_path, TYPED_COLUMNS | changes), SCHEMA))


@pytest.mark.parametrize(("name", "module"), [("a.csv.gz", gzip), ("A.CSV.GZ", gzip), ("a.bz2", bz2), ("a.xz", lzma)])
def test_compressed_csv_is_read_unless_truncated(tmp_path, name, module):
    (tmp_path / name).write_bytes(module.compress(CLEAN.encode()))
    assert_expected(read_dataset(tmp_path / name, SCHEMA))
    (tmp_path / name).write_bytes(module.compress(CLEAN.encode())[:-12])
    with pytest.raises(InputError, match="truncated"):
        read_dataset(tmp_path / name, SCHEMA)


@pytest.mark.parametrize("encoding", ["cp1252", "utf-16"])
def test_other_encoding_needs_the_option(tmp_path, encoding):
    path = write_csv(tmp_path, CLEAN, encoding)
    assert_expected(read_dataset(path, SCHEMA, ReadOptions(encoding=encoding)))
    with pytest.raises(InputError, match="`encoding`"):
        read_dataset(path, SCHEMA)


def test_ambiguous_decimal_mark_needs_the_option(tmp_path):
    path = write_csv(tmp_path, HEADER.replace(",", ";") + "7;1;a;0\n1.234;1;a;0\n")
    for mark, expected in ((".", 1.234), (",", 1234)):
        dataset = read_dataset(path, SCHEMA, ReadOptions(decimal_mark=mark))
        assert np.sinh(dataset.numeric[1, 0]) == pytest.approx(expected, rel=1e-5)
    with pytest.raises(InputError, match=r"'amount', row 3.*`decimal_mark`"):
        read_dataset(path, SCHEMA)


@pytest.mark.parametrize(
    ("row", "expected"),
    [
        ("4111111111x,1,a,0", "column 'amount', row 304"),
        ("4111111111e999,1,a,0", "column 'amount', row 304"),
        ("inf,4111111111,a,0", "column 'amount', row 304"),
        ('"4111111111,5",1,a,0', "column 'amount', row 304"),
        ("1,4.111111111E+15,a,0", "column 'mcc', row 304"),
        ("1,1,a,4111111111", "column 'is_fraud', row 304"),
        ("4111111111,,,x", "column 'is_fraud', row 304"),
        ("1,4111111111,a", "row 304 has 3 fields"),
    ],
)
def test_error_names_column_and_row_but_no_value(tmp_path, monkeypatch, row, expected):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", 512)
    path = write_csv(tmp_path, "Title\n" + HEADER + " \n" + "1.5,1,a,0\n\n" * 150 + row + "\n \n1.5,1,a,0\n")
    with pytest.raises(InputError, match=expected) as caught:
        read_dataset(path, SCHEMA)
    assert "111111111" not in "".join(traceback.format_exception(caught.value))


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"amount": [1, 2, np.inf]}, "column 'amount', row 3"),
        ({"is_fraud": [1, 0, -1]}, "column 'is_fraud', row 3"),
        ({"amount": [[1], [2], [3]]}, "column 'amount', row 1"),
        ({"Amount": [1, 2, 3]}, "more than once"),
    ],
)
def test_invalid_parquet_names_the_cause(tmp_path, monkeypatch, changes, expected):
    monkeypatch.setattr(table_files, "_BATCH_ROW_COUNT", 2)
    with pytest.raises(InputError, match=expected):
        read_dataset(write_parquet(tmp_path, TYPED_COLUMNS | changes), SCHEMA)


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        (None, "No such file"),
        (b"", "is empty"),
        (b"1,2,3", "header"),
        (b"PK\x03\x04", "workbook"),
        (b"PAR1 truncated", "Parquet file is truncated"),
        (b"ARROW1\0\0\xff", "Feather"),
        pytest.param(gzip.compress(b"a"), "is compressed", id="gzip"),
        (b"amount,mcc,is_fraud\n1,1,1\n", r"\['merchant'\] are missing"),
    ],
)
def test_unreadable_file_names_the_cause(tmp_path, content, expected):
    if content is not None:
        (tmp_path / "data").write_bytes(content)
    with pytest.raises(InputError, match=expected):
        read_dataset(tmp_path / "data", SCHEMA)


def test_pipe_is_refused_as_such(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(InputError, match="not a regular file"):
        read_dataset(tmp_path / "pipe", SCHEMA)


def test_page_that_fails_its_checksum_is_refused(tmp_path):
    path = tmp_path / "data.parquet"
    pyarrow.parquet.write_table(pa.table(TYPED_COLUMNS), path, write_page_checksum=True, compression="none")
    assert_expected(read_dataset(path, SCHEMA))
    path.write_bytes(path.read_bytes().replace(struct.pack("<d", 1234.5), struct.pack("<d", 1.0)))
    with pytest.raises(InputError, match="checksum"):
        read_dataset(path, SCHEMA)


def test_spark_directory_and_globs_give_each_record_once(tmp_path):
    directory = tmp_path / "[daily].parquet"
    (directory / "_temporary").mkdir(parents=True)
    for index in range(3):
        write_parquet(directory, pa.table(TYPED_COLUMNS).slice(index, 1), f"part-{index}.snappy.parquet")
    for name in ("_temporary/part-0.parquet", "_metadata", ".part-0.parquet.crc", "part-3.parquet.tmp"):
        write_parquet(directory, TYPED_COLUMNS, name)
    (directory / "part-4.csv").touch()
    (directory / "self").symlink_to(directory)
    for path in (tmp_path, directory, directory / "*", directory / "**/*.parquet", tmp_path / "*/part-?.snappy.*"):
        assert_expected(read_dataset(path, SCHEMA))
    with pytest.raises(InputError, match="no data file"):
        read_dataset(directory / "*.tsv", SCHEMA)
    (directory / "_delta_log").mkdir()
    for path in (tmp_path, directory / "*.parquet"):
        with pytest.raises(InputError, match="Delta Lake"):
            read_dataset(path, SCHEMA)


@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_hive_directories_supply_their_columns(tmp_path, file_format):
    options = {"partitioning": ["mcc", "merchant"], "partitioning_flavor": "hive"}
    pyarrow.dataset.write_dataset(pa.table(TYPED_COLUMNS), tmp_path, format=file_format, **options)
    assert_expected(read_dataset(tmp_path, SCHEMA).select_rows(np.array([1, 0, 2])))


def test_schema_is_inferred_from_types_without_identifiers(tmp_path):
    extra_columns = {"CardNumber": [1, 2, 3], "account_id": ["a", "b", "c"], "__index_level_0__": [0, 1, 2]}
    first = write_parquet(tmp_path, TYPED_COLUMNS | extra_columns | {"amount": [1, 2, 3]}, "first.parquet")
    second = write_parquet(tmp_path, dict(reversed(TYPED_COLUMNS.items())), "second.parquet")
    assert infer_schema([first, second]) == infer_schema([second, first]) == SCHEMA
    assert infer_schema([write_csv(tmp_path, CSV_VARIANTS["semicolons_and_decimal_commas"])]) == SCHEMA


def test_timestamp_is_the_hour_of_the_day_in_both_formats(tmp_path):
    parquet_path = write_parquet(tmp_path, {"time": [datetime.datetime(2024, 3, 1, 22, 30), None], "is_fraud": [0, 1]})
    for path in (parquet_path, write_csv(tmp_path, "time,is_fraud\n2024-03-01T22:30:00Z,0\n,1\n")):
        hours = np.sinh(read_dataset(path, infer_schema([path])).numeric[:, 0])
        np.testing.assert_allclose(hours, [22.5, np.nan], rtol=1e-5)


def test_inferred_schema_omits_a_column_that_some_files_lack(tmp_path, caplog):
    first = write_parquet(tmp_path, TYPED_COLUMNS | {"branch": ["a", "b", "c"]}, "first.parquet")
    assert infer_schema([first, write_parquet(tmp_path, TYPED_COLUMNS, "second.parquet")]) == SCHEMA
    assert "['branch'] are not features" in caplog.text


@pytest.mark.parametrize(
    ("name", "module", "padding"), [("a.xz", lzma, bytes(100_000)), ("a.bz2", bz2, b"")], ids=["xz", "bz2"]
)
def test_later_stream_is_read_or_is_an_error(tmp_path, name, module, padding):
    first, empty, last = (module.compress(text.encode()) for text in (CLEAN[:40], "", CLEAN[40:]))
    (path := tmp_path / name).write_bytes(first + padding + empty + last + padding)
    assert_expected(read_dataset(path, SCHEMA))
    first, last = module.compress(CLEAN.encode()), module.compress(b"1,2,a,0\n" * 100_000)
    path.write_bytes(first + last)
    assert len(read_dataset(path, SCHEMA)) == 100_003
    for damaged in (b"x" + last[1:], last[:13] + bytes([last[13] ^ 1]) + last[14:], last[:3]):
        path.write_bytes(first + damaged)
        with pytest.raises(InputError, match="truncated, damaged"):
            read_dataset(path, SCHEMA)


def test_hadoop_lz4_is_refused_as_such(tmp_path):
    block = pa.compress(CLEAN.encode(), "lz4_raw", asbytes=True)
    (tmp_path / "a.csv.lz4").write_bytes(struct.pack(">II", len(CLEAN.encode()), len(block)) + block)
    with pytest.raises(InputError, match="Hadoop's variant of LZ4"):
        read_dataset(tmp_path / "a.csv.lz4", SCHEMA)


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize(("text", "decimal_text"), [("12,500", "0,5"), ("12.500", "0.5")])
@pytest.mark.parametrize("other_text", ["7", "0,5", "0.5", "1,234.5", "1.234,5"])
def test_other_rows_never_change_the_meaning_of_a_number(tmp_path, delimiter, text, decimal_text, other_text):
    def read_amount(first_text, **options):
        rows = f'{HEADER}"FIRST",1,a,0\n"LAST",1,a,0\n'.replace(",", delimiter)
        path = write_csv(tmp_path, rows.replace("FIRST", first_text).replace("LAST", text))
        return round(float(np.sinh(read_dataset(path, SCHEMA, ReadOptions(**options)).numeric[1, 0])), 1)

    assert read_amount(decimal_text) == 12.5
    assert read_amount("7", decimal_mark="." if "," in text else ",") == 12500
    try:
        outcome = read_amount(other_text)
    except InputError as error:
        outcome = str(error)
    assert outcome == 12.5 or "set `decimal_mark`" in str(outcome)


@pytest.mark.parametrize("line_end", ["\x85", "\u2028", "\x1e"])
def test_unsupported_line_end_is_refused(tmp_path, line_end):
    (path := tmp_path / "a.csv").write_bytes(CLEAN.replace("\n", f",note{line_end}").encode())
    with pytest.raises(InputError, match="convert the line ends"):
        read_dataset(path, SCHEMA)


@pytest.mark.parametrize(("name", "compress"), [("a.csv", bytes), ("a.csv.gz", gzip.compress)])
def test_byte_order_mark_that_contradicts_the_encoding_is_refused(tmp_path, name, compress):
    content = "".join(f"id,{line}\n" for line in CLEAN.splitlines()).encode("utf-8-sig")
    (path := tmp_path / name).write_bytes(compress(content))
    assert len(read_dataset(path, SCHEMA, ReadOptions(encoding="UTF8"))) == 3
    with pytest.raises(InputError, match="byte order mark of UTF-8, but `encoding` is cp1252"):
        read_dataset(path, SCHEMA, ReadOptions(encoding="cp1252"))


@pytest.mark.parametrize(
    ("encoding", "examples"),
    [("utf-8", "cp1252 or utf-16"), ("cp1252", "utf-8 or utf-16"), ("Windows-1252", "utf-8 or utf-16")],
)
def test_encoding_error_suggests_other_encodings(tmp_path, encoding, examples):
    (path := tmp_path / "a.csv").write_bytes(CLEAN.encode() + b"\x81")
    with pytest.raises(InputError, match=f"not {encoding}; set `encoding`, for example to {examples}$"):
        read_dataset(path, SCHEMA, ReadOptions(encoding=encoding))
