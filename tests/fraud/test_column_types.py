"""Every Parquet type gives the result of its plain text, and a single value gives the result of its column."""

import datetime
import uuid
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from tests.fraud.test_scoring import write_model
from volary import Scorer
from volary.fraud.input.categories import convert_categories
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import read_dataset
from volary.fraud.input.timestamps import convert_timestamp, convert_timestamps
from volary.protocol.errors import InputError

CATEGORY = FeatureSchema(categorical_columns=("value",), category_format=2)
NUMBER = FeatureSchema(numeric_columns=("value",))
TIMESTAMP = FeatureSchema(numeric_columns=("value",), timestamp_columns=("value",))
UUID = uuid.UUID(int=2**127 + 5)
EVENING = "2024-03-01 22:30"


def read_column(directory, schema, values, options=None, **writer_options):
    path = directory / "data.parquet"
    pyarrow.parquet.write_table(pa.table({"value": values, "is_fraud": [0] * len(values)}), path, **writer_options)
    dataset = read_dataset(path, schema, options)
    return dataset.categorical if schema is CATEGORY else dataset.numeric


@pytest.mark.parametrize(
    ("schema", "values", "texts"),
    [
        (CATEGORY, pa.array([0, -10, Decimal("1.5"), None], pa.decimal128(38, 10)), ["0", "-10", "1.5", ""]),
        (CATEGORY, pa.array([0, 10**25, Decimal("1e-7")], pa.decimal256(70, 30)), ["0E-10", str(10**25), "0.0000001"]),
        (CATEGORY, [1e15, 0.5, -0.0, np.nan, None], [str(10**15), "0.5", "0", "", "NULL"]),
        (CATEGORY, np.array([0.1, 2**24], np.float32), ["0.1", str(2**24)]),
        (CATEGORY, np.array([0.1, 742], np.float16), ["0.1", "742"]),
        (CATEGORY, pa.array([2**64 - 1, None], pa.uint64()), [str(2**64 - 1), r"\N"]),
        (CATEGORY, pa.array([742, 10**19 - 1, None], pa.decimal128(20, 0)), ["0742", "9" * 19, ""]),
        (CATEGORY, pa.array([-128], pa.int8()), ["-128"]),
        (CATEGORY, [True, False, True, None], ["t", "f", "TRUE", ""]),
        (CATEGORY, pa.array([b"DE\0", "é ".encode()], pa.binary(3)), ["de", "É"]),
        (CATEGORY, pa.array([UUID.bytes, None], pa.uuid()), [str(UUID).upper(), ""]),
        (CATEGORY, [datetime.date(2024, 3, 1)], ["2024-03-01"]),
        (CATEGORY, pa.array(["a", None], pa.large_string()), ["A", ""]),
        (CATEGORY, pa.nulls(2), ["", ""]),
        (NUMBER, pa.array([0, 10**27, Decimal("-1e-10")], pa.decimal128(38, 10)), ["0E-10", "1e27", "-1e-10"]),
        (NUMBER, pa.array([2**64 - 1, None], pa.uint64()), [str(2**64 - 1), ""]),
        (NUMBER, [True, False, None], ["t", "FALSE", "NA"]),
        (NUMBER, np.array([65504, np.nan], np.float16), ["65504", ""]),
        (NUMBER, [-12.5, -1234.0], ["12.50-", "$1,234.00-"]),
        (NUMBER, pa.nulls(1), [""]),
        (TIMESTAMP, [datetime.datetime(year, 1, 1, 22, 30, 59) for year in (1, 1969, 9999)], [EVENING] * 3),
        (TIMESTAMP, pa.array([1709332200_000], pa.timestamp("ms", "Asia/Tokyo")), [EVENING]),
        (TIMESTAMP, [datetime.time(22, 30), None], [EVENING, ""]),
        (TIMESTAMP, [1709332200, 1709332259_999, 1709332200 * 10**9, None], [EVENING] * 3 + [""]),
        (TIMESTAMP, [1709332259.9, 1709332200e3, np.nan], [EVENING, EVENING, ""]),
    ],
)
def test_typed_column_equals_its_text(tmp_path, schema, values, texts):
    np.testing.assert_array_equal(read_column(tmp_path, schema, values), read_column(tmp_path, schema, texts))


def test_int96_timestamp_does_not_overflow(tmp_path):
    values = [datetime.datetime(9999, 12, 31, 22, 30)]
    actual = read_column(tmp_path, TIMESTAMP, values, use_deprecated_int96_timestamps=True)
    assert actual == read_column(tmp_path, TIMESTAMP, [EVENING])


@pytest.mark.parametrize(
    ("schema", "values", "expected"),
    [
        (CATEGORY, [1.0, 1e20], "row 2: .*float too large"),
        (CATEGORY, [1.0, np.inf], "row 2: .*float too large"),
        (CATEGORY, np.array([1, 2**24 + 2], np.float32), "row 2: .*float too large"),
        (CATEGORY, ["1", "4E+15"], "row 2: .*scientific notation"),
        (CATEGORY, [b"a", b"\xff"], "row 2: .*not UTF-8"),
        (CATEGORY, pa.array([b"\xff"]).view(pa.string()), "no valid string"),
        (CATEGORY, [datetime.timedelta(1)], "type"),
        (CATEGORY, pa.array([1], pa.timestamp("ns")), "type"),
        (CATEGORY, [[1]], "type list"),
        (NUMBER, [datetime.date(2024, 3, 1)], "type date"),
        (TIMESTAMP, [b"\xff"], "type binary"),
        (TIMESTAMP, np.array([1709332200], np.float32), "type float"),
        (TIMESTAMP, [datetime.date(2024, 3, 1)], "date and time"),
    ],
)
def test_value_without_an_exact_conversion_is_refused(tmp_path, schema, values, expected):
    with pytest.raises(InputError, match=expected):
        read_column(tmp_path, schema, values)


@pytest.mark.parametrize(
    ("settings", "expected_count"),
    [({}, 6), ({"category_format": 2}, 3), ({"category_format": 2, "boolean_letters": False}, 4)],
)
def test_schema_decides_which_categories_are_equal(settings, expected_count):
    values = pa.array(["F", "f", "0", "Joe's A-B", "Joe\u2019s A\u2013B", "742", "0742\0\0"])
    keys = convert_categories(values, FeatureSchema(categorical_columns=("value",), **settings), is_csv=True)
    assert len(set(keys)) == expected_count


@pytest.mark.parametrize(
    ("text", "expected_hour"),
    [
        ("3/1/2024 9:30", 9.5),
        ("3/1/24 10:30 PM", 22.5),
        ("3/1/24 12:30:00 AM", 0.5),
        ("3/1/24 12:30\u202fPM", 12.5),
        ("31.03.2024, 22:30", 22.5),
        ("01-Mar-24 22:30", 22.5),
        ("2024/03/01 22:30:59.123", 22.5),
        ("2024-03-01 22:30:00 UTC", 22.5),
        ("2024-03-02 00:30:00+02:00", 22.5),
        ("2024-03-01T21:00:00-0330", 0.5),
        ("2024-03-01 23:30:00+01", 22.5),
        ("2024-03-01 23:30:00.1234567 +01:00", 22.5),
        ("01 Mar 2024 22:30:00", 22.5),
        ("Fri, 01 Mar 2024 22:30:00 GMT", 22.5),
        ("March 1, 2024 10:30 PM", 22.5),
        ("Mar  1 2024 10:30:00:000PM", 22.5),
        ("01-MAR-24 10.30.00.000000 PM", 22.5),
        ("01-MAR-24 11.30.00.000000 PM +01:00", 22.5),
        ("2024-03-01-22.30.00.000000", 22.5),
        ("01MAR2024:22:30:00", 22.5),
        ("20240301T233000+0100", 22.5),
        ("20240301223000", 22.5),
        ("1709332200", 22.5),
        ("1709332200000000", 22.5),
    ],
)
def test_unambiguous_timestamp_gives_its_hour(text, expected_hour):
    assert convert_timestamp(text) == convert_timestamps(pa.array([text]))[0] == expected_hour
    np.testing.assert_array_equal(convert_timestamps(pa.array(["", text, EVENING])), [np.nan, expected_hour, 22.5])


@pytest.mark.parametrize(
    "text",
    [
        *("3/1/2024", "20240301", "2024-03-01-05:00", "30:15.2", "3/1/24 13:30 PM", "2024-03-01 24:00"),
        *("2024-03-01 10:00 CET", "45352.9375", "1231223000", "2403012230", "2024030122", "22"),
    ],
)
def test_timestamp_without_a_definite_hour_is_refused(tmp_path, text):
    with pytest.raises(InputError, match=r"row 2: expected a timestamp.*`timestamp_format`"):
        read_column(tmp_path, TIMESTAMP, [EVENING, text])


@pytest.mark.parametrize(
    ("value", "timestamp_format"),
    [
        ("0229223000", "%m%d%H%M%S"),
        (2403012230, "%y%m%d%H%M"),
        ("23h30 +0100", "%Hh%M %z"),
        (81_000, "unix_s"),
        ("45352,937499999", "spreadsheet"),
    ],
)
def test_stated_format_reads_an_ambiguous_timestamp(tmp_path, value, timestamp_format):
    actual = read_column(tmp_path, TIMESTAMP, [value, None], ReadOptions(timestamp_format=timestamp_format))
    np.testing.assert_array_equal(actual, read_column(tmp_path, TIMESTAMP, [EVENING, ""]))


def test_stated_format_restores_the_leading_zeros_of_a_number():
    assert convert_timestamps(pa.array([13000, 3000]), "%H%M%S").tolist() == [1.5, 0.5]


@pytest.mark.parametrize("timestamp_format", ["", "%Y-%m-%d", "%I:%M", "yyyy-MM-dd HH:mm", "%H:%M %Z", "%H%H%M"])
def test_format_without_a_definite_hour_is_refused(timestamp_format):
    with pytest.raises(ValueError, match="timestamp_format"):
        ReadOptions(timestamp_format=timestamp_format)


@pytest.mark.parametrize("timestamp_format", ["%y%m%d%H%M", "%d%m%y%H%M", "%d%m%H%M%S"])
@pytest.mark.parametrize("convert", [str, int, float, "{}.0".format])
def test_ten_digit_date_is_never_a_unix_time(tmp_path, timestamp_format, convert):
    for year, month, day in ((2013, 1, 13), (2018, 12, 31), (2026, 3, 15), (2032, 10, 19)):
        text = datetime.datetime(year, month, day, 22, 59, 59).strftime(timestamp_format)
        with pytest.raises(InputError, match="`timestamp_format`"):
            read_column(tmp_path, TIMESTAMP, [convert(text)])


def test_unix_time_that_resembles_a_date_is_read_if_stated_or_passed_as_a_number(tmp_path):
    actual = read_column(tmp_path, TIMESTAMP, [1803151230], ReadOptions(timestamp_format="unix_s"))
    assert actual == read_column(tmp_path, TIMESTAMP, ["2027-02-20 19:20"])
    assert convert_timestamp(1803151230) == convert_timestamp(np.int64(1803151230)) == pytest.approx(19 + 20 / 60)


@pytest.mark.parametrize(
    "value", [1803151230, "1803151230.0", 1803151230_000, "2027-02-20T19:20:30", "2/20/27 7:20 PM"]
)
def test_format_that_the_error_names_reads_every_other_column(tmp_path, value):
    with pytest.raises(InputError, match="set `timestamp_format` to unix,"):
        read_column(tmp_path, TIMESTAMP, [1803151230])
    actual = read_column(tmp_path, TIMESTAMP, [value], ReadOptions(timestamp_format="unix"))
    assert actual == read_column(tmp_path, TIMESTAMP, ["2027-02-20 19:20"])


@pytest.mark.parametrize(
    ("value", "timestamp_format"),
    [
        *[("45352.9375", "unix"), (2403012230, "unix"), (1803151230_000, "unix_s"), (1803151230_000_000, "unix_ms")],
        *[(1803151230, "unix_ms"), (1803151230_000, "unix_us"), (1803151230_000_000, "unix_ns")],
    ],
)
def test_number_outside_the_range_of_the_stated_format_is_refused(tmp_path, value, timestamp_format):
    with pytest.raises(InputError, match=r"row 1: .*`timestamp_format`"):
        read_column(tmp_path, TIMESTAMP, [value], ReadOptions(timestamp_format=timestamp_format))


@pytest.mark.parametrize("convert", [int, str])
@pytest.mark.parametrize(("timestamp_format", "factor"), [("unix_us", 1), ("unix_ns", 1), ("unix_ns", 1000)])
def test_file_of_unix_times_in_a_much_coarser_unit_is_refused(tmp_path, timestamp_format, factor, convert):
    values = [None, convert(0), *(convert(factor * (1_700_000_000 + index)) for index in range(200))]
    with pytest.raises(InputError, match="the time is in January 1970"):
        read_column(tmp_path, TIMESTAMP, values, ReadOptions(timestamp_format=timestamp_format))


@pytest.mark.parametrize(("timestamp_format", "units_per_second"), [("unix_us", 10**6), ("unix_ns", 10**9)])
@pytest.mark.parametrize("first_second", [25 * 60, 1_700_000_000], ids=["time_of_day", "unix_time"])
def test_file_in_the_stated_unit_is_read(tmp_path, timestamp_format, units_per_second, first_second):
    seconds, options = first_second + np.arange(1000), ReadOptions(timestamp_format=timestamp_format)
    expected = read_column(tmp_path, TIMESTAMP, seconds.astype("datetime64[s]"))
    np.testing.assert_array_equal(read_column(tmp_path, TIMESTAMP, seconds * units_per_second, options), expected)


def test_unix_seconds_among_milliseconds_are_refused(tmp_path):
    with pytest.raises(InputError, match="row 3: the time is in January 1970"):
        read_column(tmp_path, TIMESTAMP, [1803151230_000, 0, 1803151230], ReadOptions(timestamp_format="unix_ms"))


@pytest.mark.parametrize(
    ("timestamp_format", "minutes", "units_per_minute"),
    [("unix_ms", range(0, 60 * 24 * 30, 100), 60_000), ("unix_us", [30], 60 * 10**6), ("unix_ns", [30], 60 * 10**9)],
)
def test_offsets_and_times_of_day_are_no_unix_times_in_a_wrong_unit(
    tmp_path, timestamp_format, minutes, units_per_minute
):
    values, options = [units_per_minute * minute for minute in minutes], ReadOptions(timestamp_format=timestamp_format)
    expected = read_column(tmp_path, TIMESTAMP, np.array(minutes, "datetime64[m]").astype("datetime64[s]"))
    np.testing.assert_array_equal(read_column(tmp_path, TIMESTAMP, values, options), expected)


def test_scorer_reads_unix_seconds_that_resemble_a_date(tmp_path):
    path = write_model(tmp_path, FeatureSchema(numeric_columns=("time",), timestamp_columns=("time",)))
    expected = Scorer(path).score_record({"time": "2027-02-20 19:20"})
    assert Scorer(path, timestamp_format="unix").score_record({"time": Decimal(1803151230)}) == expected
    for value in ("1803151230", " 1803151230.5", 1803151230_000, "2027-02-20 19:20"):
        assert Scorer(path, timestamp_format="unix").score_record({"time": value}) == expected
    for value in ("1803151920", 1803151920):
        assert Scorer(path, timestamp_format="%y%m%d%H%M").score_record({"time": value}) == expected
    with pytest.raises(InputError, match="timestamp_format"):
        Scorer(path, timestamp_format="%Y")


@pytest.mark.parametrize("timestamp_format", ["%d/%m/%Y à %H:%M", "%Y년 %m월 %d일 %H시 %M분"])
def test_stated_format_may_have_composed_letters(tmp_path, timestamp_format):
    text = datetime.datetime(2024, 3, 1, 22, 30).strftime(timestamp_format)
    actual = read_column(tmp_path, TIMESTAMP, [text], ReadOptions(timestamp_format=timestamp_format))
    np.testing.assert_array_equal(actual, read_column(tmp_path, TIMESTAMP, ["2024-03-01 22:30"]))


@pytest.mark.parametrize(
    ("text", "timestamp_format", "expected"),
    [
        ("1.70933E+12", "unix_ms", "scientific notation"),
        ("1.79944e+12", "unix_ms", "scientific notation"),
        ("1709332200", "spreadsheet", "after the year 9999"),
    ],
)
def test_value_that_cannot_have_the_stated_format_is_refused(tmp_path, text, timestamp_format, expected):
    with pytest.raises(InputError, match=expected):
        read_column(tmp_path, TIMESTAMP, [text], ReadOptions(timestamp_format=timestamp_format))


def test_unix_time_in_scientific_notation_is_read_if_it_has_over_six_digits(tmp_path):
    options, numbers = ReadOptions(timestamp_format="unix_ms"), [1799440061000, 1799440123000]
    actual = read_column(tmp_path, TIMESTAMP, ["1.799440061e+12", "1799440123000"], options)
    np.testing.assert_array_equal(actual, read_column(tmp_path, TIMESTAMP, numbers, options))


def test_rounded_unix_time_among_exact_ones_is_refused(tmp_path):
    texts = [f"{1799440061000:g}", "1799440061000", "1799440123000"]
    with pytest.raises(InputError, match="scientific notation"):
        read_column(tmp_path, TIMESTAMP, texts, ReadOptions(timestamp_format="unix_ms"))
