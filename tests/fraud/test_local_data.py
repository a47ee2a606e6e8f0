"""Sampling, the holdout split and the refresh of a running trainer. A record's amount is its index."""

import codecs
import datetime
import os
import time
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from volary.fraud.input import timestamps
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.holdout import HoldoutSplit, compute_fingerprints, save_split
from volary.fraud.input.legacy_options import list_legacy_options, select_legacy_options
from volary.fraud.input.options import ReadOptions
from volary.fraud.input.sampling import draw_sample
from volary.fraud.input.schema import FeatureSchema, hash_categories
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training import local_data
from volary.fraud.training.local_data import DataConfig, LocalData, ResamplingOptimizer
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))


@pytest.fixture(autouse=True)
def shorten_poll_interval(monkeypatch):
    monkeypatch.setattr(local_data, "_POLL_INTERVAL_SECONDS", 0.005)


def create_columns(indices):
    indices = np.asarray(indices)
    return {"amount": indices + 0.1, "merchant": indices, "is_fraud": indices % 50 == 0}


def write_records(path, indices, **changes):
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    path.parent.mkdir(exist_ok=True)
    write_table(pa.table(create_columns(indices) | changes), path.with_suffix(".tmp"))
    return path.with_suffix(".tmp").replace(path)


def get_indices(dataset):
    return set(np.sinh(dataset.numeric[:, 0].astype(float)).round().astype(int).tolist())


def split_records(path, state_directory=None, **options):
    data = LocalData(DataConfig(path=path, **options), SCHEMA, np.random.default_rng(0), state_directory)
    sample = data.draw_sample()
    return get_indices(sample.training), get_indices(sample.holdout)


def test_sample_of_a_sorted_stream_is_uniform_and_keeps_every_fraud():
    indices = np.arange(50_000)
    dataset = encode_columns(SCHEMA, create_columns(indices) | {"is_fraud": indices >= 49_800})
    batches = [dataset.select_rows(slice(start, start + 7000)) for start in range(0, 50_000, 7000)]
    sample, other = (draw_sample(batches, SCHEMA, np.random.default_rng(seed), byte_count=44_000) for seed in (0, 1))
    assert sum(array.nbytes for array in sample.training.get_arrays()) <= 44_000
    training, holdout = get_indices(sample.training), get_indices(sample.holdout)
    assert len(training) == len(sample.training)
    assert set(range(49_800, 50_000)) <= training | holdout
    assert np.abs(np.histogram(list(training), 10, (0, 49_799))[0] - 300).max() < 60
    assert len(holdout) == sample.holdout_fraud_count + sample.holdout_legitimate_count == pytest.approx(5000, rel=0.05)
    assert get_indices(other.training) != training
    assert get_indices(other.holdout) == holdout


def test_rolling_window_reads_only_new_files_and_stays_uniform(tmp_path, monkeypatch):
    paths = [write_records(tmp_path / f"{day:02}.parquet", range(1000 * day, 1000 * day + 1000)) for day in range(10)]
    data = LocalData(DataConfig(path=tmp_path, sample_byte_count=44_000), SCHEMA, np.random.default_rng(0))
    data.draw_sample()
    monkeypatch.setattr(local_data, "stream_dataset", reader := mock.Mock(wraps=local_data.stream_dataset))
    for day in range(10, 20):
        paths[day - 10].unlink()
        write_records(tmp_path / f"{day}.parquet", range(1000 * day, 1000 * day + 1000))
        sample = data.draw_sample()
        days, counts = np.unique(np.array(list(get_indices(sample.training))) // 1000, return_counts=True)
        assert days.tolist() == list(range(day - 9, day + 1))
        assert counts.mean() > 150 and np.abs(counts / counts.mean() - 1).max() < 0.25
        assert sample.training_record_count + len(sample.holdout) == 10_000
    assert reader.call_count == 9 + 10  # One new file a day, and one full pass once half of the sample is gone.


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


@pytest.mark.parametrize("was_replaced", [False, True])
def test_upgrade_holds_out_no_record_that_the_index_split_trained_on(tmp_path, was_replaced):
    path = write_records(tmp_path / "data.parquet", range(6000))
    (tmp_path / "lock").touch()
    if was_replaced:
        os.utime(tmp_path / "lock", (0, 0))
    trained = set(np.flatnonzero(was_replaced | (hash_categories("holdout", np.arange(6000)) >= 0.1 * 2**32)))
    _, holdout = split_records(path, tmp_path)
    assert not holdout & trained and bool(holdout) != was_replaced
    _, new_holdout = split_records(write_records(path, range(200, 9000)), tmp_path)
    assert not new_holdout & trained and len(new_holdout) > 250


def train_until(optimizer, condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        optimizer.run_steps(4)


def start_optimizer(config, on_refresh):
    data = LocalData(config, SCHEMA, np.random.default_rng(0))
    sample = data.draw_sample()
    optimizer = LocalOptimizer(FraudModel(design_model(SCHEMA, 10_000)), sample.training, np.random.default_rng(0))
    return optimizer, ResamplingOptimizer(optimizer, data, sample.training_record_count, on_refresh)


def test_training_covers_files_that_exceed_the_sample(tmp_path):
    path = write_records(tmp_path / "data.parquet", range(1000))
    optimizer, resampling_optimizer = start_optimizer(DataConfig(path=path, sample_byte_count=5000), pytest.fail)
    expected, seen = split_records(path)[0], set()
    assert len(optimizer.dataset) < len(expected) / 2
    with resampling_optimizer:
        train_until(resampling_optimizer, lambda: seen.update(get_indices(optimizer.dataset)) or seen >= expected)
    assert seen == expected


def test_change_during_a_full_pass_reaches_the_optimizer_without_an_error(tmp_path, monkeypatch, caplog):
    paths = [write_records(tmp_path / f"{day}.parquet", range(1000 * day, 1000 * day + 1000)) for day in range(2)]
    samples, stream_dataset = [], local_data.stream_dataset
    optimizer, resampling_optimizer = start_optimizer(DataConfig(path=tmp_path, sample_byte_count=5000), samples.append)

    def remove_file_and_read(*arguments, **options):
        paths[1].unlink(missing_ok=True)
        return stream_dataset(*arguments, **options)

    monkeypatch.setattr(local_data, "stream_dataset", remove_file_and_read)
    with resampling_optimizer:
        train_until(resampling_optimizer, lambda: samples)
    assert max(get_indices(optimizer.dataset)) < 1000
    assert "unreadable" not in caplog.text


def test_running_optimizer_follows_added_replaced_invalid_and_removed_files(tmp_path, caplog):
    first_path, second_path = tmp_path / "day=1/part.parquet", tmp_path / "day=2/part.csv"
    write_records(first_path, range(1000))
    samples = []
    optimizer, resampling_optimizer = start_optimizer(DataConfig(path=tmp_path), samples.append)

    def expect_records(indices):
        train_until(resampling_optimizer, lambda: samples)
        assert get_indices(optimizer.dataset) | get_indices(samples.pop().holdout) == set(indices)

    with resampling_optimizer:
        write_records(second_path, range(1000, 2000))
        expect_records(range(2000))
        write_records(first_path, range(2000, 3000))
        expect_records(range(1000, 3000))
        # A write in place leaves the file empty at first, and an empty file counts as removed.
        first_path.with_suffix(".tmp").write_bytes(b"PAR1")
        first_path.with_suffix(".tmp").replace(first_path)
        train_until(resampling_optimizer, lambda: any(record.levelname == "ERROR" for record in caplog.records))
        assert str(first_path) in caplog.records[-1].error and not samples
        first_path.unlink()
        expect_records(range(1000, 2000))
        write_records(second_path, range(1, 50))
        expect_records(range(1, 50))
    assert "no fraud record" in caplog.text


@pytest.mark.parametrize("settings", [("text", "number"), ("number", "text"), ("text", "number", "text")])
def test_change_of_decimal_categories_holds_out_no_trained_record(tmp_path, settings):
    indices = range(3000)
    path = write_records(tmp_path / "a.csv", indices, merchant=[f"2.{index % 100:02}" for index in indices])
    trained = set()
    for setting in settings:
        for _ in range(2):
            training, holdout = split_records(path, tmp_path / "state", decimal_categories=setting)
            assert len(holdout) > 200
            assert not holdout & trained
            trained |= training


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_change_of_timestamp_format_holds_out_no_trained_record(tmp_path, is_upgrade):
    def split_with_format(timestamp_format):
        config = DataConfig(path=path, timestamp_format=timestamp_format)
        sample = LocalData(config, schema, np.random.default_rng(0), tmp_path / "state").draw_sample()
        return get_indices(sample.training), get_indices(sample.holdout)

    schema = FeatureSchema(numeric_columns=("amount", "time"), timestamp_columns=("time",))
    times = [datetime.datetime(2018, 3, 15) + datetime.timedelta(minutes=index) for index in range(3000)]
    path = write_records(tmp_path / "a.csv", range(3000), time=[f"{value:%y%m%d%H%M}" for value in times])
    training, _ = split_with_format("unix")
    if is_upgrade:
        save_split(tmp_path / "state", HoldoutSplit())
    for _ in range(2):
        _, holdout = split_with_format("%y%m%d%H%M")
        assert holdout and not holdout & training


@pytest.mark.parametrize(("new_encoding", "is_converted"), [("utf-8", False), ("utf-16", True)])
def test_change_of_encoding_holds_out_no_trained_record(tmp_path, new_encoding, is_converted):
    path = write_records(tmp_path / "a.csv", range(3000), merchant=[f"café {index}" for index in range(3000)])
    training, old_holdout = split_records(path, tmp_path / "state", encoding="utf-8" if is_converted else "cp1252")
    path.write_bytes(path.read_bytes().decode().encode(new_encoding))
    _, holdout = split_records(path, tmp_path / "state", encoding=new_encoding)
    assert holdout and not holdout & training
    assert (holdout == old_holdout) == is_converted


def test_misread_file_that_gets_an_invalid_row_holds_out_no_trained_record(tmp_path):
    path = write_records(tmp_path / "a.csv", range(3000), merchant=["café"] * 3000)
    training, _ = split_records(path, tmp_path / "state", encoding="cp1252")
    write_records(path, range(3001), merchant=["café"] * 3000 + ["Ávila"])
    for _ in range(2):
        assert not split_records(path, tmp_path / "state")[1] & training
    write_records(path, range(6000), merchant=["café"] * 6000)
    _, holdout = split_records(path, tmp_path / "state")
    assert len(holdout) > 200 and not holdout & training


def downgrade_state(state_directory, holdout, is_count_current=True):
    """Replace the split with that of release 0.6.0, and write its count of held-out frauds."""
    save_split(state_directory, HoldoutSplit())
    (path := state_directory / "holdout.json").write_text(f'{{"version":9,"case_count":{holdout.labels.sum()}}}')
    modification_time = time.time() + (86_400 if is_count_current else -86_400)
    os.utime(path, (modification_time, modification_time))


OUTDATED_COUNT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows the options of 0.6.0")
UNTRIED_ENCODING = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only cp1252 and Latin-1 are tried")


@pytest.mark.parametrize(
    ("old_encoding", "prefix", "is_count_current"),
    [
        ("cp1252", b"", True),
        ("latin-1", b"", True),
        ("cp1252", codecs.BOM_UTF8, True),
        pytest.param("cp1252", b"", False, marks=OUTDATED_COUNT),
        pytest.param("cp1251", b"", True, marks=UNTRIED_ENCODING),
    ],
)
def test_change_of_encoding_during_the_upgrade_holds_out_no_trained_record(
    tmp_path, old_encoding, prefix, is_count_current
):
    lines = ["id,amount,merchant,is_fraud", *(f"t{index},{index},CAFÉ {index},{index % 2}" for index in range(3000))]
    (path := tmp_path / "a.csv").write_bytes("\n".join(lines).encode())
    sample = LocalData(DataConfig(path=path, encoding=old_encoding), SCHEMA, np.random.default_rng(0)).draw_sample()
    path.write_bytes(prefix + path.read_bytes())
    downgrade_state(tmp_path / "state", sample.holdout, is_count_current)
    for _ in range(2):
        _, holdout = split_records(path, tmp_path / "state")
        assert holdout and not holdout & get_indices(sample.training)


@pytest.mark.parametrize("status", [None, "", '{"case_count":1999}'])
@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "cp1252"])
def test_upgrade_with_the_same_encoding_keeps_the_holdout(tmp_path, encoding, status):
    export_records(tmp_path, range(3000), encoding)
    old_holdout = create_time_data(tmp_path, encoding=encoding).draw_sample().holdout
    downgrade_state(tmp_path / "state", old_holdout)
    if status is not None:
        (tmp_path / "state/holdout.json").write_text(status)
    assert get_indices(create_time_data(tmp_path, encoding=encoding).draw_sample().holdout) == get_indices(old_holdout)


def test_conversion_to_utf8_keeps_the_holdout(tmp_path):
    path = write_records(tmp_path / "a.csv", range(3000), merchant=["café"] * 3000)
    text, holdouts = path.read_bytes().decode(), []
    for encoding in ("cp1252", "utf-8"):
        path.write_bytes(text.encode(encoding))
        holdouts.append(split_records(path, tmp_path / "state", encoding=encoding)[1])
    assert holdouts[0] == holdouts[1]


TIME_SCHEMA = FeatureSchema(
    numeric_columns=("amount", "time"), timestamp_columns=("time",), categorical_columns=("merchant",)
)


def create_time_data(directory, **options):
    config = DataConfig(path=directory / "a.csv", **options)
    return LocalData(config, TIME_SCHEMA, np.random.default_rng(0), directory / "state")


def export_records(directory, indices, encoding="utf-8", decimal_mark=".", timestamp_format="%Y-%m-%d %H:%M"):
    """Write the file that needs these read options. One merchant in 20 has a letter whose UTF-8 is not cp1252."""
    lines = ["amount;time;merchant;is_fraud"]
    for index in indices:
        timestamp = datetime.datetime(2024, 3, 1) + datetime.timedelta(minutes=7 * index)
        merchant = "Ávila" if index % 20 == 0 else "shop"
        lines.append(f"{index}{decimal_mark}1;{timestamp:{timestamp_format}};{merchant} {index};{index % 50 == 0}")
    (directory / "a.csv").write_text("\n".join(lines), encoding)


def export_and_split(directory, indices, **options):
    export_records(directory, indices, **options)
    return get_indices(create_time_data(directory, **options).draw_sample().holdout)


EXPORT_CHANGES = [
    ({}, {"encoding": "cp1252"}),
    ({}, {"encoding": "utf-16"}),
    ({}, {"timestamp_format": "%d.%m.%Y %Hh%M"}),
    ({"timestamp_format": "%d.%m.%Y %Hh%M"}, {}),
    ({"encoding": "cp1252"}, {"encoding": "utf-8-sig"}),
    ({"encoding": "cp1252"}, {}),
]
DECIMAL_MARK_CHANGE = ({"decimal_mark": "."}, {"decimal_mark": ","})


@pytest.mark.parametrize(("old_options", "new_options"), [*EXPORT_CHANGES, DECIMAL_MARK_CHANGE])
def test_converted_file_that_lost_records_keeps_its_holdout(tmp_path, old_options, new_options):
    old_holdout = export_and_split(tmp_path, range(3000), **old_options)
    holdout = export_and_split(tmp_path, range(200, 3000), **new_options)
    assert len(holdout) > 200 and holdout == old_holdout - set(range(200))


INDISTINGUISHABLE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the records may have been misread")


@pytest.mark.parametrize(
    ("old_options", "new_options"), [*EXPORT_CHANGES, pytest.param(*DECIMAL_MARK_CHANGE, marks=INDISTINGUISHABLE)]
)
def test_new_records_that_need_other_options_have_a_holdout(tmp_path, old_options, new_options):
    export_and_split(tmp_path, range(3000), **old_options)
    assert len(export_and_split(tmp_path, range(3000, 6000), **new_options)) > 240


def test_conversion_keeps_the_holdout_of_records_that_arrived_after_the_start(tmp_path):
    export_records(tmp_path, range(3000))
    (data := create_time_data(tmp_path, decimal_mark=".")).draw_sample()
    export_records(tmp_path, range(3000, 6000))
    old_holdout = get_indices(data.draw_sample().holdout)
    assert len(old_holdout) > 200 and export_and_split(tmp_path, range(3000, 6000), decimal_mark=",") == old_holdout


def test_saving_the_split_deletes_the_temporary_file_of_a_crash(tmp_path):
    (path := tmp_path / "holdout_split.0123abcd.tmp").touch()
    save_split(tmp_path, HoldoutSplit())
    assert not path.exists()


def test_records_that_were_misread_after_the_start_are_not_held_out(tmp_path):
    path = write_records(tmp_path / "a.csv", range(3000), merchant=["shop"] * 3000)
    data = LocalData(DataConfig(path=path, encoding="cp1252"), SCHEMA, np.random.default_rng(0), tmp_path / "state")
    old_holdout = get_indices(data.draw_sample().holdout)
    write_records(path, range(6000), merchant=["shop"] * 3000 + ["café"] * 3000)
    training = get_indices(data.draw_sample().training)
    write_records(path, range(6001), merchant=["shop"] * 3000 + ["café"] * 3000 + ["Ávila"])
    _, holdout = split_records(path, tmp_path / "state")
    assert holdout >= old_holdout and not holdout & training


@pytest.mark.parametrize(
    ("row", "last_row", "old_options", "new_options"),
    [
        ("{0};1803150300;'a{0}';0", "1;1803150300;'a;b';0", {}, {"quote_character": "'"}),
        ("{0};1803150300;a{0};0", "1;2003150300;a;0", {}, {"timestamp_format": "%y%m%d%H%M"}),
        (
            "{0};1803150300;a{0};0",
            "1;1803150300000;a;0",
            {"timestamp_format": "unix_s"},
            {"timestamp_format": "unix_ms"},
        ),
        (r'{0};1803150300;"a\\{0}";0', r'1;1803150300;"a\";b";0', {}, {"escape_character": "\\"}),
        ('{0};1803150300;"a{0}";0', '1;1803150300;"a;0', {}, {"quote_character": ""}),
    ],
)
def test_misread_file_with_an_invalid_last_row_holds_out_no_trained_record(
    tmp_path, row, last_row, old_options, new_options
):
    lines, samples = ["amount;time;merchant;is_fraud", *map(row.format, range(1000))], []
    for rows, options in ((lines, old_options), ([*lines, last_row], new_options)):
        (tmp_path / "a.csv").write_text("\n".join(rows))
        samples.append(create_time_data(tmp_path, **{"timestamp_format": "unix"} | options).draw_sample())
    assert not get_indices(samples[0].training) & get_indices(samples[1].holdout)


@pytest.mark.parametrize("timestamp_format", ["%Y%m%d%H%M", "%y%m%d%H%M"])
@pytest.mark.parametrize(
    ("merchant", "old_options", "new_options"),
    [
        ("2.10", {"decimal_categories": "text"}, {"decimal_categories": "number"}),
        (
            r"\\host",
            {"escape_character": "\\", "escape_scope": "all"},
            {"escape_character": "\\", "escape_scope": "quoted"},
        ),
    ],
)
def test_upgrade_with_an_unchanged_timestamp_format_holds_out_no_trained_record(
    tmp_path, timestamp_format, merchant, old_options, new_options
):
    time_text = f"{datetime.datetime(2018, 3, 15, 3):{timestamp_format}}"
    rows = (f"{index};{time_text};{merchant};0" for index in range(5000))
    (tmp_path / "a.csv").write_text("\n".join(["amount;time;merchant;is_fraud", *rows]))
    training = create_time_data(tmp_path, timestamp_format=timestamp_format, **old_options).draw_sample().training
    save_split(tmp_path / "state", HoldoutSplit())
    holdout = create_time_data(tmp_path, timestamp_format=timestamp_format, **new_options).draw_sample().holdout
    assert not get_indices(holdout) & get_indices(training)


@pytest.mark.parametrize(
    ("old_format", "is_count_current"),
    [("%y%m%d%H%M", True), ("unix", True), pytest.param("%y%m%d%H%M", False, marks=OUTDATED_COUNT)],
)
def test_upgrade_with_ten_digit_dates_keeps_the_holdout_of_their_format(tmp_path, old_format, is_count_current):
    rows = (f"{index};1803150300;shop;{index % 2}" for index in range(3000))
    (tmp_path / "a.csv").write_text("\n".join(["amount;time;merchant;is_fraud", *rows]))
    old_holdout = create_time_data(tmp_path, timestamp_format=old_format).draw_sample().holdout
    downgrade_state(tmp_path / "state", old_holdout, is_count_current)
    holdout = get_indices(create_time_data(tmp_path, timestamp_format="%y%m%d%H%M").draw_sample().holdout)
    assert holdout <= get_indices(old_holdout)
    assert (holdout == get_indices(old_holdout)) == (old_format != "unix")


def split_grouped_amounts(directory, mark, last_rows=(), **options):
    """Return the sample of a file whose amounts are ambiguous, and the indices of its held-out records."""
    rows = (f'"{index % 900 + 1}{mark}500",{index},{index % 2}' for index in range(3000))
    (path := directory / "a.csv").write_text("\n".join(["price,amount,is_fraud", *rows, *last_rows]))
    schema = FeatureSchema(numeric_columns=("amount", "price"))
    data = LocalData(DataConfig(path=path, **options), schema, np.random.default_rng(0), directory / "state")
    return (holdout := data.draw_sample().holdout), get_indices(holdout)


def test_decimal_mark_that_a_refusal_requires_holds_out_no_trained_record(tmp_path):
    _, old_indices = split_grouped_amounts(tmp_path, ".")
    assert split_grouped_amounts(tmp_path, ".", ["1.250.000,3000,0"], decimal_mark=",")[1] <= old_indices


@pytest.mark.parametrize(
    ("old_mark", "mark", "is_count_current"),
    [
        (".", ",", True),
        (".", ",", False),
        (".", ".", True),
        (".", ".", False),
        (",", ",", True),
        pytest.param(",", ",", False, marks=OUTDATED_COUNT),
    ],
)
def test_upgrade_keeps_the_holdout_only_of_the_same_decimal_mark(tmp_path, old_mark, mark, is_count_current):
    """Without the option, release 0.6.0 read this file as with a decimal point."""
    old_holdout, old_indices = split_grouped_amounts(tmp_path, ",", decimal_mark=old_mark)
    downgrade_state(tmp_path / "state", old_holdout, is_count_current)
    _, indices = split_grouped_amounts(tmp_path, ",", decimal_mark=mark)
    assert indices and indices <= old_indices and (indices == old_indices) == (mark == old_mark)


@pytest.mark.parametrize(
    ("old_format", "is_count_current"),
    [("unix_s", True), ("spreadsheet", True), ("unix_ms", True), pytest.param("unix_s", False, marks=OUTDATED_COUNT)],
)
def test_upgrade_that_corrects_the_time_unit_holds_out_no_trained_record(tmp_path, old_format, is_count_current):
    rows = (f"{index};{1_709_332_200_000 + 61_001 * index};shop;{index % 2}" for index in range(3000))
    (tmp_path / "a.csv").write_text("\n".join(["amount;time;merchant;is_fraud", *rows]))
    with mock.patch.multiple(timestamps, _MAX_UNIX_SECONDS=np.inf, _MAX_SPREADSHEET_DAYS=np.inf):  # As in 0.6.0.
        old_holdout = create_time_data(tmp_path, timestamp_format=old_format).draw_sample().holdout
    downgrade_state(tmp_path / "state", old_holdout, is_count_current)
    holdout = get_indices(create_time_data(tmp_path, timestamp_format="unix").draw_sample().holdout)
    assert holdout and holdout <= get_indices(old_holdout)
    assert (holdout == get_indices(old_holdout)) == (old_format == "unix_ms")


@pytest.mark.parametrize(
    ("old_options", "new_options"),
    [({"timestamp_format": "unix_s"}, {"timestamp_format": "unix"}), ({"encoding": "cp1251"}, {})],
)
def test_option_that_the_upgrade_refused_holds_out_no_trained_record(tmp_path, old_options, new_options):
    rows = (f"t;{index};{1_709_332_200_000 + 61_001 * index};café;0" for index in range(3000))
    (path := tmp_path / "a.csv").write_text(text := "\n".join(["id;amount;time;merchant;is_fraud", *rows]), "utf-8")
    with mock.patch.object(timestamps, "_MAX_UNIX_SECONDS", np.inf):  # As in 0.6.0.
        training = get_indices(create_time_data(tmp_path, **old_options).draw_sample().training)
    path.write_text(text, "utf-8-sig")
    save_split(tmp_path / "state", HoldoutSplit())
    for options in (old_options, {"timestamp_format": "%H:%M"}):
        with pytest.raises(InputError):
            create_time_data(tmp_path, **options).draw_sample()
    for _ in range(2):
        holdout = get_indices(create_time_data(tmp_path, **new_options).draw_sample().holdout)
        assert holdout and not holdout & training


@pytest.mark.parametrize("pattern", ["", "*/*.csv"])
@pytest.mark.parametrize("name", ["day=1/a.csv", "day=2/b.csv"])
def test_fraud_count_from_before_a_file_was_removed_selects_no_options(tmp_path, pattern, name):
    def select_options():
        return select_legacy_options(
            candidates, tmp_path, directory / pattern, lambda options: 7 if options == candidates[0] else 6
        )

    candidates = list_legacy_options(ReadOptions(timestamp_format="%y%m%d%H%M"), "text")
    (directory := tmp_path / "daily").mkdir()
    paths = [write_records(directory / file_name, range(10)) for file_name in (name, "day=2/a.csv")]
    (status_path := tmp_path / "holdout.json").write_text('{"case_count":7}')
    status_time_ns = max(path.stat().st_ctime_ns for path in tmp_path.rglob("*")) + 1
    os.utime(status_path, ns=(status_time_ns, status_time_ns))
    assert select_options() == candidates[:1]
    while status_path.stat().st_ctime_ns <= status_time_ns:  # Waits for a tick of the file system's clock.
        status_path.chmod(0o600)
    paths[0].unlink()
    assert select_options() == candidates
