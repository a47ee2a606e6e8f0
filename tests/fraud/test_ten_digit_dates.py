"""Unix seconds are read in every month, and columns of ten-digit dates are refused."""

import datetime

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from tests.fraud.test_column_types import TIMESTAMP, read_column
from tests.fraud.test_scoring import write_model
from volary import Scorer
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.tabular import read_dataset
from volary.fraud.records.loader import DataConfig, LocalData
from volary.protocol.errors import InputError

DATE_LIKE_SECOND = 1803151200
"""20 February 2027. It and the next 59 seconds also read as dates."""
DATES = [
    (datetime.datetime(2018, 3, 15) + datetime.timedelta(minutes=minute)).strftime("%y%m%d%H%M")
    for minute in range(200)
]


def write_file(path, values):
    pyarrow.csv.write_csv(pa.table({"value": values, "is_fraud": [0] * len(values)}), path)


def create_local_data(path):
    return LocalData(DataConfig(path=path, holdout_fraction=0), TIMESTAMP, np.random.default_rng(0))


@pytest.mark.parametrize("step_seconds", [1, 7, 60, 300, 3600])
@pytest.mark.parametrize("data_type", [pa.int64(), pa.float64(), pa.string(), pa.decimal128(22, 3)])
def test_unix_seconds_are_read_in_every_period(tmp_path, step_seconds, data_type):
    for start in (DATE_LIKE_SECOND, 1803000000, *range(1_700_000_000, 1_920_000_000, 10_101_000)):
        seconds = pa.array(start + step_seconds * np.arange(160))
        expected = read_column(tmp_path, TIMESTAMP, seconds.cast(pa.timestamp("s")))
        np.testing.assert_array_equal(read_column(tmp_path, TIMESTAMP, seconds.cast(data_type)), expected)


def test_fractional_unix_seconds_are_no_dates(tmp_path):
    assert len(read_column(tmp_path, TIMESTAMP, [DATE_LIKE_SECOND + index / 4 for index in range(40)])) == 40


def test_small_files_of_unix_seconds_are_judged_together(tmp_path):
    for index in range(10):
        write_file(tmp_path / f"{index}.csv", [DATE_LIKE_SECOND + 10 * index])
    data = create_local_data(tmp_path)
    assert len(read_dataset(tmp_path, TIMESTAMP)) == len(data.load().training) == 10
    write_file(tmp_path / "new.csv", [DATE_LIKE_SECOND + 1])
    assert len(data.load().training) == 11


def test_refresh_leaves_out_only_the_small_file_of_dates(tmp_path):
    write_file(tmp_path / "a.csv", ["2018-03-15 12:30"])
    write_file(tmp_path / "dates.csv", DATES[:5])
    records = create_local_data(tmp_path).load(skips_invalid_files=True)
    assert len(records.training) == 1 and ["dates.csv" in error for error in records.errors] == [True]


@pytest.mark.parametrize("step_seconds", [1, 7, 60, 300, 3600, 86_400])
def test_new_scorer_accepts_every_unix_second(tmp_path, step_seconds):
    model_path = write_model(tmp_path, TIMESTAMP)
    for start in (DATE_LIKE_SECOND, 1803150000, 1801000000, 1703151230):
        scorer = Scorer(model_path)
        for second in range(start, start + 200 * step_seconds, step_seconds):
            time = datetime.datetime.fromtimestamp(second, datetime.UTC)
            assert scorer.score_record({"value": second}) == scorer.score_record({"value": time})


def test_scorer_refuses_single_dates_once_they_are_conclusive(tmp_path):
    scorer = Scorer(write_model(tmp_path, TIMESTAMP))
    for text in DATES[:99]:
        scorer.score_record({"value": text})
    for text in DATES[99:]:
        with pytest.raises(InputError, match="`timestamp_format`"):
            scorer.score_record({"value": text})


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="each date is also a valid Unix time")
def test_few_dates_among_unix_seconds_are_refused(tmp_path):
    write_file(tmp_path / "a.csv", [*map(str, range(DATE_LIKE_SECOND, DATE_LIKE_SECOND + 5000)), *DATES[:10]])
    with pytest.raises(InputError, match="`timestamp_format`"):
        read_dataset(tmp_path, TIMESTAMP)


def test_small_files_of_dates_are_refused_until_they_are_removed(tmp_path):
    write_file(tmp_path / "a.csv", ["2018-03-15 12:30"])
    for index in range(3):
        write_file(tmp_path / f"dates-{index}.csv", DATES[index::50])
    data = create_local_data(tmp_path)
    for read_files in (lambda: read_dataset(tmp_path, TIMESTAMP), data.load, data.load):
        with pytest.raises(InputError, match=r"dates-0\.csv: column 'value': .*`timestamp_format`"):
            read_files()
    for path in tmp_path.glob("dates-*"):
        path.unlink()
    assert len(data.load().training) == 1


@pytest.mark.parametrize("other_values", [[], ["1803159999"] * 500, ["2018-03-15 12:30", ""] * 500])
def test_file_of_dates_is_refused_beside_unix_seconds(tmp_path, other_values):
    write_file(tmp_path / "a.csv", range(DATE_LIKE_SECOND, DATE_LIKE_SECOND + 5000))
    write_file(tmp_path / "b.csv", other_values + [f" {text} " for text in DATES])
    with pytest.raises(InputError, match=r"b\.csv: column 'value': .*`timestamp_format`"):
        read_dataset(tmp_path, TIMESTAMP)


@pytest.mark.parametrize("convert", [str, int, float])
def test_scorer_reads_unix_seconds_and_refuses_a_list_of_dates(tmp_path, convert):
    scorer = Scorer(write_model(tmp_path, TIMESTAMP))
    records = [{"value": convert(DATE_LIKE_SECOND + second)} for second in range(200)]
    assert len(scorer.score_records(records[:60])) == 60 and len(scorer.score_records(records)) == 200
    assert scorer.score_record(records[0]) == scorer.score_record({"value": "2027-02-20 19:20"})
    with pytest.raises(InputError, match="`timestamp_format`"):
        scorer.score_records({"value": convert(text)} for text in DATES)


@pytest.mark.parametrize("values", [[DATE_LIKE_SECOND], [1803150000 + index % 8 * 300 for index in range(200)]])
def test_unix_times_that_are_all_dates_too_need_their_format(tmp_path, values):
    with pytest.raises(InputError, match="`timestamp_format`"):
        read_column(tmp_path, TIMESTAMP, values)
    assert len(read_column(tmp_path, TIMESTAMP, values, ReadOptions(timestamp_format="unix"))) == len(values)


@pytest.mark.parametrize("value", ["1270301223015", "1270301223015250"])
def test_scorer_refuses_one_packed_date(tmp_path, value):
    with pytest.raises(InputError, match="`timestamp_format`"):
        Scorer(write_model(tmp_path, TIMESTAMP)).score_record({"value": value})


@pytest.mark.parametrize("convert", [str, int, float])
@pytest.mark.parametrize("timestamp_format", ["1%y%m%d%H%M%S", "1%y%m%d%H%M%S250", "%d%m%Y%H%M%S25"])
def test_longer_packed_dates_are_refused(tmp_path, timestamp_format, convert):
    times = [datetime.datetime(2027, 3, 15) + datetime.timedelta(seconds=61 * index) for index in range(200)]
    values = [convert(time.strftime(timestamp_format)) for time in times]
    with pytest.raises(InputError, match="`timestamp_format`"):
        read_column(tmp_path, TIMESTAMP, values)
    with pytest.raises(InputError, match="`timestamp_format`"):
        Scorer(write_model(tmp_path, TIMESTAMP)).score_records({"value": value} for value in values)


@pytest.mark.parametrize("unit", [10**3, 10**6])
@pytest.mark.parametrize(("start", "count"), [(DATE_LIKE_SECOND, 1), (1270301000, 200)])
def test_unix_times_in_smaller_units_are_read(tmp_path, unit, start, count):
    seconds = start + np.arange(count)
    expected = read_column(tmp_path, TIMESTAMP, pa.array(seconds).cast(pa.timestamp("s")))
    np.testing.assert_array_equal(read_column(tmp_path, TIMESTAMP, seconds * unit), expected)
