"""Input that is misread or wrongly refused. Each test states the correct behaviour, and is expected to fail."""

import pytest

from tests.fraud.test_column_types import TIMESTAMP
from tests.fraud.test_range_check import draw_values, is_refused
from tests.fraud.test_ten_digit_dates import DATE_LIKE_SECOND, write_file
from volary.fraud.input.columns import CellError
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import read_dataset, stream_dataset
from volary.fraud.input.timestamps import convert_timestamp
from volary.protocol.errors import InputError


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="banks' levels can differ by that factor")
def test_amounts_that_are_ten_times_too_large_are_refused():
    assert is_refused(draw_values(seed=0), 10 * draw_values())


@pytest.mark.xfail(strict=True, raises=InputError, reason="the only distinct value also reads as a date")
def test_unix_seconds_with_one_distinct_value_are_read(tmp_path):
    write_file(tmp_path / "a.csv", [DATE_LIKE_SECOND] * 200)
    assert len(read_dataset(tmp_path, TIMESTAMP)) == 200


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a report with that title has the same bytes")
def test_record_with_one_field_above_the_header_is_refused(tmp_path):
    (path := tmp_path / "a.csv").write_text("Smith,,\nname,merchant,amount\nJones,a,2\n")
    schema = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))
    with pytest.raises(InputError):
        list(stream_dataset(path, schema, has_labels=False))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it is also microseconds since midnight")
def test_single_unix_second_is_refused_as_microseconds():
    with pytest.raises(CellError):
        convert_timestamp(1_700_000_000, "unix_us")
