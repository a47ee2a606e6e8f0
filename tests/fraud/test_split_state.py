"""No change of files, settings or release holds out a record that was trained on. A record's amount is its index."""

import datetime

import numpy as np
import pytest

from tests.fraud.test_local_data import SCHEMA, create_columns, split_records, write_records
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.holdout import HoldoutSplit, compute_fingerprints
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.tabular import read_dataset
from volary.fraud.records.split_state import SPLIT_FILE_NAME, SplitState, save_state
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError

TIME_SCHEMA = FeatureSchema(
    numeric_columns=("amount", "time"), timestamp_columns=("time",), categorical_columns=("merchant",)
)
BOTH_SPLITS = pytest.mark.parametrize("time_column", ["", "time"])


def write_old_state(state_directory, release, dataset=None, fraction=0.1):
    """Write the files of the split as `release` did, with default read options."""
    state_directory.mkdir(exist_ok=True)
    (state_directory / "lock").touch()
    fields = {"fraction": fraction, "trained_fingerprints": b""}
    if release == "0.7.0":
        held_out = np.sort(compute_fingerprints(dataset)[HoldoutSplit(fraction).is_held_out(dataset)]).tobytes()
        options = {"decimal_categories": "text", "timestamp_format": "unix"}
        fields |= {"decimal_categories": "text", "read_options": options, "held_out_fingerprints": held_out}
    if release != "0.5.0":
        (state_directory / SPLIT_FILE_NAME).write_bytes(encode_object(fields))


def test_fingerprints_never_change():
    dataset = encode_columns(SCHEMA, {"amount": np.array([-12.5, np.nan]), "merchant": np.array([7, 8])})
    assert compute_fingerprints(dataset).tolist() == [13820678233711413307, 17542200742946036539]


def test_membership_survives_a_change_of_rows_order_labels_and_format(tmp_path):
    training, holdout = split_records(write_records(tmp_path / "old.parquet", range(6000)))
    indices = np.random.default_rng(0).permutation(np.arange(200, 6200))
    new_training, new_holdout = split_records(write_records(tmp_path / "new.csv", indices, is_fraud=indices % 3 == 0))
    assert not new_holdout & training and not holdout & new_training
    assert len(new_holdout) == pytest.approx(600, rel=0.15)


def test_larger_holdout_fraction_holds_out_only_new_records(tmp_path):
    path, state_directory = write_records(tmp_path / "data.parquet", range(3000)), tmp_path / "state"
    training, holdout = split_records(path, state_directory)
    assert split_records(path, state_directory, holdout_fraction=0.4) == (training, holdout)
    _, new_holdout = split_records(write_records(path, range(6000)), state_directory, holdout_fraction=0.4)
    assert not new_holdout & training
    assert len(new_holdout - holdout) == pytest.approx(1200, rel=0.1)


def export_records(directory, indices, encoding="utf-8", decimal_mark=".", timestamp_format="%Y-%m-%d %H:%M", **_):
    """Write the file that needs these read options."""
    lines = ["amount;time;merchant;is_fraud"]
    for index in indices:
        timestamp = datetime.datetime(2018, 3, 1) + datetime.timedelta(minutes=7 * index)
        lines.append(f"{index}{decimal_mark}1;{timestamp:{timestamp_format}};café {index};{index % 50 == 0}")
    (path := directory / "a.csv").write_text("\n".join(lines), encoding)
    return path


def export_and_split(directory, indices, **options):
    return split_records(export_records(directory, indices, **options), directory / "state", TIME_SCHEMA, **options)


@BOTH_SPLITS
@pytest.mark.parametrize(
    "options",
    [{"encoding": "cp1252"}, {"encoding": "utf-16"}, {"timestamp_format": "%d.%m.%Y %Hh%M"}, {"decimal_mark": ","}],
)
def test_converted_file_keeps_its_holdout(tmp_path, time_column, options):
    export_and_split(tmp_path, range(1000), time_column=time_column)
    _, holdout = export_and_split(tmp_path, range(3000), time_column=time_column)
    assert len(holdout) > 200
    assert export_and_split(tmp_path, range(3000), time_column=time_column, **options)[1] == holdout


@BOTH_SPLITS
@pytest.mark.parametrize(
    ("row", "old_options", "new_options"),
    [
        ("{0};{1};café {0};0", {"encoding": "cp1252"}, {}),
        ("{0};{1};'a{0}';0", {}, {"quote_character": "'"}),
        ('{0};{1};"a{0}";0', {}, {"quote_character": ""}),
        (r'{0};{1};"a\\{0}";0', {}, {"escape_character": "\\"}),
        ("{0};{1};2.10;0", {"decimal_categories": "text"}, {"decimal_categories": "number"}),
        ("{0};{1};a;0", {}, {"timestamp_format": "%y%m%d%H%M"}),
        ("{0};{0}000;a;0", {"timestamp_format": "unix_s"}, {"timestamp_format": "unix_ms"}),
        ("{0};{1};a;0", {}, {"timestamp_format": "unix_s"}),
        ("{0};{1};a;0", {}, {"holdout_fraction": 0.3}),
        ("{0};{1};a;0", {"holdout_fraction": 0}, {}),
        ("{0};{1};a;0", {"label_maturity_days": 0}, {"time_column": "time", "label_maturity_days": 0.1}),
        ("{0};{1};a;0", {}, {"time_column": "time"}),
        ("{0};{1};a;0", {}, {"time_column": ""}),
    ],
)
def test_change_of_settings_holds_out_no_trained_record(tmp_path, time_column, row, old_options, new_options):
    def split_rows(row_count, options):
        times = (datetime.datetime(2018, 3, 1) + datetime.timedelta(hours=index) for index in range(row_count))
        rows = (row.format(index, f"{time:%y%m%d%H%M}") for index, time in enumerate(times))
        (path := tmp_path / "a.csv").write_text("\n".join(["amount;time;merchant;is_fraud", *rows]))
        defaults = {"timestamp_format": "unix", "time_column": time_column}
        return split_records(path, tmp_path / "state", TIME_SCHEMA, **defaults | options)

    trained = set()
    for row_count, options in [(500, old_options), (500, new_options), (500, old_options), (500, new_options)]:
        training, holdout = split_rows(row_count, options)
        assert not holdout & trained
        trained |= training
    holdout = split_rows(1500, new_options)[1]
    assert len(holdout) > 60 and not holdout & trained


@pytest.mark.parametrize(
    ("old_count", "options"), [(3000, {"decimal_mark": ","}), (3000, {"timestamp_format": "%d.%m.%Y %Hh%M"}), (100, {})]
)
def test_later_records_that_arrive_with_a_change_are_held_out(tmp_path, old_count, options):
    """The first 100 records span less than a day, so their split is random."""
    training, _ = export_and_split(tmp_path, range(old_count))
    _, holdout = export_and_split(tmp_path, range(6000), **options)
    assert len(holdout) == pytest.approx(600, rel=0.1) and not holdout & training


@pytest.mark.parametrize("delay_minutes", [0, 60, -60, 5000, -5000, 10**6])
def test_other_time_column_keeps_new_records_in_the_holdout_only_if_its_times_are_equal(tmp_path, delay_minutes):
    def split_rows(row_count, time_column):
        times = np.datetime64("2018-03-01T00:00:00") + np.arange(row_count) * np.timedelta64(7, "m")
        columns = {"authorized": times, "settled": times + np.timedelta64(delay_minutes, "m")}
        path = write_records(tmp_path / "a.parquet", range(row_count), **columns)
        return split_records(path, tmp_path / "state", time_column=time_column, label_maturity_days=0)

    training, _ = split_rows(3000, "authorized")
    _, holdout = split_rows(3300, "settled")
    assert not holdout & training and bool(holdout & set(range(3000, 3300))) == (delay_minutes == 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no time shows that a record is new")
def test_records_that_arrive_with_a_change_and_no_times_are_held_out(tmp_path):
    export_and_split(tmp_path, range(3000), time_column="")
    _, holdout = export_and_split(tmp_path, range(6000), time_column="", decimal_mark=",")
    assert holdout & set(range(3000, 6000))


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_upgrade_keeps_the_random_holdout(tmp_path, release):
    path = write_records(tmp_path / "a.parquet", range(3000))
    write_old_state(tmp_path / "state", release, encode_columns(SCHEMA, create_columns(range(3000))))
    for _ in range(2):
        assert split_records(path, tmp_path / "state") == split_records(path)


@pytest.mark.parametrize("release", ["0.6.0", "0.7.0"])
def test_upgrade_to_a_window_holds_out_only_records_of_the_old_holdout(tmp_path, release):
    path = export_records(tmp_path, range(3000))
    old_training, old_holdout = split_records(path, None, TIME_SCHEMA, time_column="")
    write_old_state(tmp_path / "state", release, read_dataset(path, TIME_SCHEMA))
    for _ in range(2):
        _, holdout = split_records(path, tmp_path / "state", TIME_SCHEMA)
        assert holdout == {index for index in old_holdout if index >= 2400}
    _, holdout = export_and_split(tmp_path, range(4000))
    assert len(holdout) > 300 and not holdout & old_training


@pytest.mark.parametrize(
    ("release", "options"),
    [("0.5.0", {}), ("0.6.0", {"decimal_mark": "."}), ("0.6.0", {"timestamp_format": "%Y-%m-%d %H:%M"})],
)
def test_upgrade_from_an_unknown_split_holds_out_only_new_records(tmp_path, release, options):
    write_old_state(tmp_path / "state", release)
    assert not export_and_split(tmp_path, range(3000), time_column="", **options)[1]
    _, holdout = export_and_split(tmp_path, range(6000), time_column="", **options)
    assert len(holdout) > 250 and min(holdout) >= 3000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.6.0 stored no read options")
def test_encoding_that_changes_during_the_upgrade_holds_out_no_trained_record(tmp_path):
    path = export_records(tmp_path, range(3000))
    old_training, _ = split_records(path, None, TIME_SCHEMA, time_column="", encoding="cp1252")
    write_old_state(tmp_path / "state", "0.6.0")
    _, holdout = split_records(path, tmp_path / "state", TIME_SCHEMA, time_column="")
    assert not holdout & old_training


def test_saving_the_split_deletes_the_temporary_file_of_a_crash(tmp_path):
    (path := tmp_path / "holdout_split.0123abcd.tmp").touch()
    save_state(tmp_path, SplitState(fraction=0.1))
    assert not path.exists()


@pytest.mark.parametrize("content", [b"", encode_object({"fraction": 0.1, "trained_fingerprints": b"odd"})])
def test_damaged_split_is_an_error(tmp_path, content):
    (tmp_path / SPLIT_FILE_NAME).write_bytes(content)
    with pytest.raises(InputError, match="cannot read the holdout split"):
        split_records(write_records(tmp_path / "data/a.parquet", range(100)), tmp_path)
