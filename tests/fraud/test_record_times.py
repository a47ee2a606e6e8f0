"""Every spelling of a time gives the same order, and an ambiguous date is refused."""

import datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest

from volary.fraud.input import table_files
from volary.fraud.input.holdout import MISSING_TIME
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.record_times import TimeColumn
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import stream_file
from volary.protocol.errors import InputError

TIMES = [datetime.datetime(2024, 3, 1, 22, 30) + datetime.timedelta(hours=131 * index) for index in range(12)]
SECONDS = np.array(TIMES, "datetime64[s]").astype(np.int64)


def read_times(directory, values, date_order=None, **options):
    pyarrow.parquet.write_table(pa.table({"amount": range(len(values)), "time": values}), path := directory / "a")
    schema, column = FeatureSchema(numeric_columns=("amount",)), TimeColumn("time", date_order)
    return np.concatenate(
        [batch.times for batch in stream_file(path, schema, ReadOptions(**options), False, column, {})]
    )


@pytest.mark.parametrize(
    "text_format",
    [
        "%Y-%m-%dT%H:%M:%SZ",
        "%Y-%m-%d %H:%M",
        "%Y/%m/%d %H:%M",
        "%d/%m/%Y %H:%M",
        "%-m/%-d/%Y %-I:%M %p",
        "%-m/%-d/%y %H:%M",
        "%d.%m.%Y %H:%M:%S",
        "%d-%b-%y %I.%M.%S.000 %p",
        "%d%b%Y:%H:%M:%S",
        "%a, %d %b %Y %H:%M:%S GMT",
        "%B %-d, %Y at %H:%M",
        "%Y-%m-%d-%H.%M.%S.000000",
        "%Y%m%d%H%M%S",
        "%Y%m%d %H:%M",
    ],
)
def test_text_gives_the_time(tmp_path, monkeypatch, text_format):
    monkeypatch.setattr(table_files, "_BATCH_ROW_COUNT", 2)
    times = read_times(tmp_path, [*(time.strftime(text_format) for time in TIMES), ""])
    assert times.tolist() == [*SECONDS // 60, MISSING_TIME]


@pytest.mark.parametrize(
    ("values", "timestamp_format"),
    [
        (pa.array(TIMES, pa.timestamp("ns")), None),
        (pa.array(SECONDS).cast(pa.timestamp("s", "Asia/Tokyo")), None),
        ([f"{time + datetime.timedelta(hours=9):%d.%m.%Y %H:%M} +09:00" for time in TIMES], None),
        (SECONDS, None),
        (SECONDS * 1000.0, None),
        (SECONDS.astype(str), "unix"),
        (SECONDS * 10**6, "unix_us"),
        (SECONDS / 86_400 + 25_569, "spreadsheet"),
        ([int(f"{time:%y%m%d%H%M}") for time in TIMES], "%y%m%d%H%M"),
        ([time.isoformat() for time in TIMES], "%y%m%d%H%M"),
    ],
)
def test_types_and_formats_give_the_time(tmp_path, values, timestamp_format):
    np.testing.assert_array_equal(read_times(tmp_path, values, timestamp_format=timestamp_format), SECONDS // 60)


@pytest.mark.parametrize(
    "convert", [datetime.datetime.date, "{:%Y-%m-%d}".format, "{:%m/%d/%Y}".format, lambda time: int(f"{time:%Y%m%d}")]
)
def test_date_alone_is_its_midnight(tmp_path, convert):
    np.testing.assert_array_equal(read_times(tmp_path, list(map(convert, TIMES))), SECONDS // 86_400 * 1440)


@pytest.mark.parametrize(
    ("text", "date_order"), [("03/01/2024", "mdy"), ("01/03/2024", "dmy"), ("24/03/01", "ymd"), ("01.03.24", "dmy")]
)
def test_ambiguous_date_needs_its_order(tmp_path, text, date_order):
    with pytest.raises(InputError, match=r"row 2: .*ambiguous; set `date_order`"):
        read_times(tmp_path, ["2024-03-01 22:30", f"{text} 22:30"])
    assert read_times(tmp_path, ["2024-03-01 22:30", f"{text} 22:30"], date_order).tolist() == [SECONDS[0] // 60] * 2


@pytest.mark.parametrize(
    ("texts", "date_order"),
    [
        (["2024-02-30"], None),
        (["soon"], None),
        (["13/01/2024"], "mdy"),
        (["13/01/2024", "01/13/2024", "01/02/2024"], None),
    ],
)
def test_invalid_date_is_refused(tmp_path, texts, date_order):
    with pytest.raises(InputError, match=r"column 'time', row \d: expected a date"):
        read_times(tmp_path, texts, date_order)
