"""Every record gets its own score, and the reported threshold holds for them."""

import csv
import io
import json
import subprocess
import sys

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from tests.fraud.test_commands import run_command
from tests.fraud.test_scoring import write_model
from volary import InputError, Scorer
from volary.cli import scoring
from volary.fraud.input import csv_syntax
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import stream_dataset

pytestmark = pytest.mark.integration

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))


@pytest.fixture
def model_path(tmp_path):
    return write_model(tmp_path, SCHEMA)


def score_path(model_path, path, *options):
    return list(csv.DictReader(io.StringIO(run_command("score", model_path, path, *options))))


def assert_scores(model_path, rows, records):
    expected = [prediction.score for prediction in Scorer(model_path).score_records(records)]
    assert [float(row["score"]) for row in rows] == pytest.approx(expected, abs=1e-4)
    assert [int(row["record"]) for row in rows] == list(range(1, len(records) + 1))


def test_scores_of_a_directory_join_by_position_and_by_source(tmp_path, model_path, monkeypatch):
    monkeypatch.setattr(scoring, "_OUTPUT_ROW_COUNT", 5)
    table = pa.table({"amount": np.arange(12.0), "merchant": ["ACME", "ACME EAST", "B"] * 4})
    pyarrow.parquet.write_to_dataset(table, directory := tmp_path / 'a, "b"', partition_cols=["merchant"])
    records = pyarrow.parquet.read_table(directory).to_pylist()
    assert_scores(model_path, score_path(model_path, directory), records)
    rows = score_path(model_path, directory, "--with-source")
    assert list(rows[0]) == ["record", "score", "file", "row"]
    assert_scores(model_path, rows, records)
    amounts = [pyarrow.parquet.ParquetFile(row["file"]).read()["amount"][int(row["row"]) - 1].as_py() for row in rows]
    assert amounts == [record["amount"] for record in records]


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("block_length", [3, 1000])
def test_empty_record_is_scored_and_blank_line_is_not(tmp_path, model_path, monkeypatch, line_end, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    lines = ["amount,merchant", "", '1,"a\n\nb"', ",", "", " ", "2,b", '"",""', "", ""]
    (path := tmp_path / "a.csv").write_bytes(line_end.join(lines).encode())
    rows = score_path(model_path, path, "--with-source")
    values = [(1, "a\n\nb"), (None, None), (2, "b"), (None, None)]
    assert_scores(model_path, rows, [{"amount": amount, "merchant": merchant} for amount, merchant in values])
    assert [row["row"] for row in rows] == ["3", "4", "7", "8"]


def test_blank_line_of_one_column_is_a_record(tmp_path):
    model_path = write_model(tmp_path, FeatureSchema(numeric_columns=("amount",)))
    (path := tmp_path / "a.csv").write_text("amount\n1\n\n2\n")
    assert_scores(model_path, score_path(model_path, path), [{"amount": amount} for amount in (1, None, 2)])


@pytest.mark.parametrize("rows", ["1.5,a,x,y", "1.5,,,", "Title\n,a,x,y", "AMOUNT,merchant\n1,a"])
def test_record_above_the_header_is_refused(tmp_path, rows):
    model_path = write_model(
        tmp_path, FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant", "c"))
    )
    (path := tmp_path / "a.csv").write_text(f"{rows}\namount,merchant,c,d\n2,b,x,y\n")
    with pytest.raises(InputError, match=r"row [12] seems to be a record"):
        score_path(model_path, path)
    path.write_text("Card report, March 2024\nAccount:,,,1234\n,,,\namount,merchant,c,d\n2,b,x,y\n")
    assert len(score_path(model_path, path)) == 1


def test_threshold_flags_at_most_its_share(tmp_path, model_path):
    indices = np.arange(400)
    table = pa.table({"amount": indices % 20, "merchant": indices % 20, "is_fraud": indices >= 380})
    pyarrow.parquet.write_table(table, path := tmp_path / "a.parquet")
    scorer = Scorer(model_path)
    scores = np.array([scorer.score_record(record).score for record in table[:20].to_pylist()])
    assert len(set(scores)) == 20
    for flagged_count in range(19):
        rate = flagged_count / 20 + 0.01
        report = json.loads(run_command("evaluate", model_path, path, "--json", "--false-positive-rate", rate))
        assert np.sum(scores > report["threshold"]) == flagged_count
        assert report["recall"] == flagged_count / 20


def test_full_standard_output_is_an_error_without_a_traceback(tmp_path, model_path):
    (path := tmp_path / "a.csv").write_text("amount,merchant\n1,a\n")
    with open("/dev/full", "w") as output:
        command = [sys.executable, "-m", "volary", "score", model_path, path]
        result = subprocess.run(command, stdout=output, stderr=subprocess.PIPE, text=True, check=False)
    assert (result.returncode, result.stderr) == (1, "error: cannot write standard output: No space left on device\n")


@pytest.mark.parametrize("block_length", [1, 8, 1000])
def test_padding_at_the_end_of_a_labelled_file_is_not_scored(tmp_path, model_path, monkeypatch, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    (path := tmp_path / "a.csv").write_text("amount,merchant,is_fraud\n1,a,0\n,,\n\n,,\n2,b,1\n,,\n\n,,\n")
    values = [(1, "a"), (None, None), (None, None), (2, "b")]
    records = [{"amount": amount, "merchant": merchant} for amount, merchant in values]
    assert_scores(model_path, score_path(model_path, path), records)


@pytest.mark.parametrize("content", ["amount", "amount\n", "amount\r\n", "amount\n1\n2\n3\n4\n"])
def test_end_of_a_file_of_one_column_is_no_record(tmp_path, monkeypatch, content):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", 8)
    (path := tmp_path / "a.csv").write_text(content)
    batches = stream_dataset(path, FeatureSchema(numeric_columns=("amount",)), has_labels=False)
    assert sum(map(len, batches)) == len(content.split()) - 1


@pytest.mark.parametrize(
    "row",
    [
        "t1,,,12.5,",
        "t1,Acme,,,",
        ",Acme,,,",
        ',Acme,,"12,500",',
        "t1,,3/1/24 9:30,,",
        "t1,Acme,,12.5",
        "t1,Acme,,12.5,0,",
        "t1,Acme,,2O,",
        "t1,,soon,2O,",
        ",Acme,,in euros,",
    ],
)
def test_sparse_record_above_the_header_is_refused(tmp_path, row):
    with pytest.raises(InputError, match="row 1 seems to be a record"):
        count_records_with_first_row(tmp_path, row)


@pytest.mark.parametrize("row", ["Report 2024,,,,", ",,Report 2024,,", "Account:,1234,,,", ",Acme,,in euros,"])
def test_padded_title_is_no_labelled_record(tmp_path, row):
    assert count_records_with_first_row(tmp_path, row, has_labels=True) == 1


@pytest.mark.parametrize("row", ["Report 2024,,,,", ",,Report 2024,,", "Currency:,,,EUR,"])
def test_padded_title_without_valid_features_is_no_record(tmp_path, row):
    assert count_records_with_first_row(tmp_path, row) == 1


def test_sparse_labelled_record_above_the_header_is_refused(tmp_path):
    with pytest.raises(InputError, match="row 1 seems to be a record"):
        count_records_with_first_row(tmp_path, "t1,,,,1", has_labels=True)


@pytest.mark.parametrize("title", ["Sheet1", "2024-03-01", "2024-03-01 10:00", "export_2024.csv", "Q1", "t2"])
@pytest.mark.parametrize("first_column", ["id", "merchant", "time", "amount"])
def test_title_in_the_first_field_is_skipped_unless_it_is_a_valid_feature(tmp_path, caplog, title, first_column):
    schema = FeatureSchema(
        numeric_columns=("time", "amount"), timestamp_columns=("time",), categorical_columns=("merchant",)
    )
    record = {first_column: ""} | {"id": "t2", "merchant": "b", "time": "2024-03-01 22:30", "amount": "2"}
    (path := tmp_path / "a.csv").write_text(f"{title},,,\n{','.join(record)}\n{','.join(record.values())}\n")
    if first_column == "merchant" or (first_column, title) == ("time", "2024-03-01 10:00"):
        with pytest.raises(InputError, match="row 1 seems to be a record"):
            list(stream_dataset(path, schema, has_labels=False))
    else:
        assert sum(map(len, stream_dataset(path, schema, has_labels=False))) == 1
        assert "rows [1] are above the header" in caplog.text


def test_label_in_the_first_field_is_no_title(tmp_path):
    (path := tmp_path / "a.csv").write_text("true,,\nis_fraud,amount,id\nfalse,2,t2\n")
    with pytest.raises(InputError, match="row 1 seems to be a record"):
        list(stream_dataset(path, FeatureSchema(numeric_columns=("amount",))))


@pytest.mark.parametrize(
    ("row", "is_reported"),
    [("Report,,,,", True), ("Report", False), (",,,,", False)],
)
def test_skipped_row_that_could_be_a_record_is_reported(tmp_path, caplog, row, is_reported):
    assert count_records_with_first_row(tmp_path, row) == 1
    assert ("rows [1] are above the header" in caplog.text) == is_reported


def count_records_with_first_row(directory, row, has_labels=False):
    schema = FeatureSchema(
        numeric_columns=("time", "amount"), timestamp_columns=("time",), categorical_columns=("merchant",)
    )
    (path := directory / "a.csv").write_text(f"{row}\nid,merchant,time,amount,is_fraud\nt2,b,2024-03-01 22:30,2,0\n")
    return sum(map(len, stream_dataset(path, schema, has_labels=has_labels)))


PREAMBLES = ["HDR,BANK01,20270108,20270108120000", "First Bank, 1 Main St, London,"]


def count_records(directory, lines, has_labels=False):
    (path := directory / "a.csv").write_text("\n".join(lines) + "\n")
    return sum(map(len, stream_dataset(path, SCHEMA, has_labels=has_labels)))


@pytest.mark.parametrize("preamble", PREAMBLES)
@pytest.mark.parametrize(
    "table", ["id,merchant,amount,is_fraud\nt1,a,2,0", "id,merchant,amount,note,is_fraud\nt1,a,2,,0"]
)
def test_preamble_without_a_valid_label_is_a_title(tmp_path, preamble, table):
    assert count_records(tmp_path, [preamble, table], has_labels=True) == 1


@pytest.mark.parametrize("preamble", PREAMBLES)
def test_preamble_that_may_be_a_record_to_score_is_refused(tmp_path, preamble):
    with pytest.raises(InputError, match="below the header if it is a record, or else delete it"):
        count_records(tmp_path, [preamble, "id,amount,merchant,note", "t1,2,a,"])


@pytest.mark.parametrize("row", ["t1,a,2,,0", "t1,a,2,0", "t1,a,2,,0,"])
def test_labelled_record_below_a_preamble_and_above_the_header_is_refused(tmp_path, row):
    with pytest.raises(InputError, match="row 2 seems to be a record"):
        count_records(tmp_path, [PREAMBLES[0], row, "id,merchant,amount,note,is_fraud", "t2,a,2,,0"], has_labels=True)


def test_invalid_record_above_the_header_is_refused(tmp_path):
    with pytest.raises(InputError, match="row 1"):
        count_records(tmp_path, ["Smith,a,2O,0", "id,merchant,amount,is_fraud", "t2,a,2,0"], has_labels=True)


RECORD_LINES = ["merchant,id,amount", "a,t1,0.1", "Total,t2,", "b,t3,1200.2"]


@pytest.mark.parametrize("block_length", [1, 1000])
@pytest.mark.parametrize(
    "total",
    [
        "Total,,1200.3",
        ',Grand Total:,"1,200.30"',
        "SUMME,,1200.3\n",
    ],
)
def test_total_row_gets_no_score(tmp_path, model_path, monkeypatch, caplog, total, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    (path := tmp_path / "a.csv").write_text("\n".join([*RECORD_LINES, total]) + "\n")
    records = [{"amount": amount, "merchant": name} for amount, name in [(0.1, "a"), (None, "Total"), (1200.2, "b")]]
    assert_scores(model_path, score_path(model_path, path), records)
    assert count_records(tmp_path, [*RECORD_LINES, total]) == 3
    assert "row 5 is skipped as the total" in caplog.text


@pytest.mark.parametrize("block_length", [1, 1000])
@pytest.mark.parametrize(
    "lines",
    [
        [*RECORD_LINES, "Total,t4,50"],
        [*RECORD_LINES, "c,t4,1200.3"],
        ["merchant,amount", "a,10", "b,20", "c,30"],
        ["merchant,amount", "a,0.001", "b,0.001", "Total,0.004"],
        [*RECORD_LINES, "Total,,1200.3", "c,t5,1"],
        ["merchant,amount", "Total,50", "Total,50"],
        ["merchant,amount", "a,10", "7-Eleven,20", "Total,2"],
        [*RECORD_LINES, "c,,"],
    ],
)
def test_record_that_resembles_a_total_gets_a_score(tmp_path, monkeypatch, lines, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    assert count_records(tmp_path, lines) == len(lines) - 1


@pytest.mark.parametrize("block_length", [1, 1000])
@pytest.mark.parametrize(
    "trailer",
    [
        *["TRL,0000002,", "TRAILER,4,30.5", "Record count:,,2", "EOF,,", "TRL,20270108,17", "Total,2,30.5"],
        *[",,30.5", "Zusammen,,30.5", "Total,,31", "t3,Total,30.5"],
    ],
)
def test_last_row_that_may_be_a_trailer_is_refused(tmp_path, monkeypatch, trailer, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    with pytest.raises(InputError, match="row 4 may be a total or a trailer"):
        count_records(tmp_path, ["id,merchant,amount", "t1,a,10", "t2,b,20.5", trailer])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the trailer is also a valid record")
def test_trailer_without_a_sum_or_a_usual_word_gets_no_score(tmp_path):
    assert count_records(tmp_path, ["id,merchant,amount", "t1,a,10", "t2,b,20.5", "99,20270108,2"]) == 2


@pytest.mark.parametrize("block_length", [1, 1000])
@pytest.mark.parametrize("trailer", ["T,000020,,,,", "99,20270108,21,,,", ",,,Anzahl,22,"])
def test_mostly_empty_last_row_with_the_row_count_is_refused(tmp_path, monkeypatch, trailer, block_length):
    monkeypatch.setattr(csv_syntax, "_BLOCK_LENGTH", block_length)
    lines = ["id,merchant,amount,country,channel,note", *(f"{index},a,1.5,DE,web," for index in range(1, 21))]
    with pytest.raises(InputError, match="row 22 may be a total or a trailer"):
        count_records(tmp_path, [*lines, trailer])
    for record in ("21,a,20,DE,,", "t21,a,7,,,", "21,a,7,,,"):
        assert count_records(tmp_path, [*lines, record]) == 21
    assert count_records(tmp_path, [lines[0], *["t,a,1.5,,,"] * 20, "t,a,20,,,"]) == 21


def test_sum_of_many_records_is_no_record_whatever_its_other_fields(tmp_path):
    with pytest.raises(InputError, match="row 22 may be a total"):
        count_records(tmp_path, ["id,merchant,amount", *["t,a,1.5"] * 20, "20,all,30"])
    assert count_records(tmp_path, ["id,merchant,amount", *["t,a,1.5"] * 20, "20,Total,30"]) == 20


@pytest.mark.parametrize("last_row", ["Total,30.5,", "TRL,2,"])
def test_total_or_trailer_of_a_labelled_file_does_not_train(tmp_path, last_row):
    lines = ["merchant,amount,is_fraud", "a,10,0", "b,20.5,1", last_row]
    assert count_records(tmp_path, lines, has_labels=True) == 2
    with pytest.raises(InputError, match="row 4 may be a total"):
        count_records(tmp_path, [*lines[:-1], "Total,30.5,1"], has_labels=True)
