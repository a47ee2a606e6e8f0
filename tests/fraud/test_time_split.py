"""The holdout is later than the training records, and labels count once they are final.

A record's amount is its index, and there are 100 records a day.
"""

import json
from collections import Counter

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import run_command
from tests.fraud.test_local_data import create_data, get_indices, list_indices, write_records
from tests.fraud.test_scoring import write_model
from tests.fraud.test_split_state import TIME_SCHEMA, write_old_state
from volary.fraud.input.dataset import Label, concatenate_datasets
from volary.fraud.input.schema import hash_categories
from volary.fraud.input.tabular import read_dataset
from volary.fraud.records.timeline import UNLIMITED_TIME, Timeline
from volary.protocol.errors import InputError

FIRST_TIME = np.datetime64("2024-01-01", "s")


def write_days(directory, days, name="a.parquet", **changes):
    """One record in ten is fraud."""
    indices = np.arange(100 * days.start, 100 * days.stop)
    columns = {"time": FIRST_TIME + 864 * indices, "is_fraud": indices % 10 == 0, "channel": indices % 3}
    changes = {name: change(indices) for name, change in changes.items()}
    return write_records(directory / "data" / name, indices, **columns | changes)


def load_records(directory, schema=TIME_SCHEMA, **options):
    return create_data(directory / "data", directory / "state", schema, **options).load()


def report_late(delay_days, day_count):
    """Return labels in which the frauds of the last `delay_days` are written as legitimate."""
    return lambda indices: (indices % 10 == 0) & (indices < 100 * (day_count - delay_days))


def test_window_moves_on_and_its_old_records_then_train(tmp_path):
    trained, previous_holdout = set(), set()
    for day_count in (50, 55, 70):
        write_days(tmp_path, range(day_count))
        records = load_records(tmp_path)
        training, holdout = get_indices(records.training), get_indices(records.holdout)
        assert records.state.is_later_than_training and not holdout & (trained := trained | training)
        assert min(holdout) >= 80 * day_count and len(holdout) == pytest.approx(10 * day_count, rel=0.15)
        assert training | holdout == set(range(100 * day_count))
        assert {index for index in previous_holdout if index < 80 * day_count} <= training
        previous_holdout = holdout


def test_window_never_moves_back_into_trained_records(tmp_path):
    write_days(tmp_path, range(50))
    path = write_days(tmp_path, range(50, 60), "b.parquet")
    training = get_indices(load_records(tmp_path).training)
    path.unlink()
    holdout = get_indices(load_records(tmp_path).holdout)
    assert holdout and not holdout & training


def test_window_keeps_its_records_while_the_directory_is_rewritten_from_the_newest_file(tmp_path):
    path = write_days(tmp_path, range(40))
    write_days(tmp_path, range(40, 50), "b.parquet")
    expected = get_indices(load_records(tmp_path).holdout)
    path.unlink()
    load_records(tmp_path)
    write_days(tmp_path, range(40))
    holdout = get_indices(load_records(tmp_path).holdout)
    assert holdout <= expected and len(holdout) > 0.98 * len(expected)


@pytest.mark.parametrize(
    ("get_rates", "is_identifier"),
    [
        (lambda days, channels: 0.01 + 0.6 * (channels == days // 28), True),
        (lambda days, channels: 0.01 + 0.6 * (channels == days // 7), True),
        (lambda days, channels: 0.01 + 0.6 * (channels == 3), False),
        (lambda days, channels: 0.01 + 0.9 * (channels == 3) * (days > 60), False),
        (lambda days, channels: np.where(days < 50, 0.2, 0.02), False),
    ],
    ids=["long episodes", "short episodes", "lasting pattern", "new pattern", "falling rate"],
)
def test_column_with_few_values_is_an_identifier_if_its_episodes_end(tmp_path, get_rates, is_identifier):
    def create_labels(indices):
        return np.random.default_rng(0).random(len(indices)) < get_rates(indices // 100, indices % 15)

    write_days(tmp_path, range(84), is_fraud=create_labels, channel=lambda indices: indices % 15)
    records = load_records(tmp_path, replace(TIME_SCHEMA, categorical_columns=("channel",)), label_maturity_days=0)
    assert records.source.has_substitutions == is_identifier


def test_recent_records_train_at_once_but_without_their_identifiers(tmp_path):
    write_days(tmp_path, range(50))
    records = load_records(tmp_path, replace(TIME_SCHEMA, categorical_columns=("merchant", "channel")))
    blocks = [records.source.read_block(is_fraud, 10_000) for is_fraud in (True, False)]
    block = concatenate_datasets(blocks)
    indices = np.array(list_indices(block))
    has_own_merchant = block.categorical[:, 0] == hash_categories("merchant", indices)
    assert has_own_merchant[indices < 3000].all() and has_own_merchant[indices >= 3000].sum() <= 2
    np.testing.assert_array_equal(block.categorical[:, 1], hash_categories("channel", indices % 3))
    assert np.sum(block.labels & (indices >= 4000)) == pytest.approx(50, abs=15)
    held_out_indices = np.array(list_indices(records.holdout))
    np.testing.assert_array_equal(records.holdout.categorical[:, 0], hash_categories("merchant", held_out_indices))


def test_newest_records_of_each_class_are_repeated_in_training_blocks(tmp_path):
    write_days(tmp_path, range(100))
    counts = Counter(list_indices(load_records(tmp_path).training))
    assert set(counts.values()) == {1, 5}
    for is_fraud in (False, True):
        indices = sorted(index for index in counts if (index % 10 == 0) == is_fraud)
        assert [index for index in indices if counts[index] > 1] == indices[-(len(indices) // 25) :]


@pytest.mark.parametrize("is_null", [False, True])
def test_each_pending_week_trains_with_the_usual_fraud_rate(tmp_path, is_null):
    """Otherwise a category that is new in those weeks would be learned as fraud."""

    def create_labels(indices):
        is_fraud = (indices % np.where(indices < 24_000, 10, 30) == 0) & (indices < 27_000)
        return pa.array(is_fraud, mask=is_null & ~is_fraud & (indices >= 18_000))

    write_days(tmp_path, range(300), is_fraud=create_labels)
    records = load_records(tmp_path)
    legitimate, frauds = (np.array(list_indices(records.source.read_block(label, 30_000))) for label in (False, True))
    assert len(legitimate) == records.source.legitimate_count and max(get_indices(records.holdout)) < 18_000
    counts = [np.histogram(indices, [18_000, 23_500, 24_500, 26_300])[0] for indices in (legitimate, frauds)]
    assert (counts[0] / counts[1]).tolist() == pytest.approx([9] * 3, rel=0.3)
    assert max(legitimate) < 27_700 and not get_indices(records.holdout) & {*legitimate, *frauds}


@pytest.mark.parametrize(("configured_days", "days"), [(None, 120), (45, 45)])
def test_recent_frauds_train_while_the_weeks_without_a_confirmed_fraud_wait(tmp_path, configured_days, days):
    write_days(tmp_path, range(300), is_fraud=report_late(30, 300))
    records, mature_count = load_records(tmp_path, label_maturity_days=configured_days), 100 * (300 - days)
    indices, is_fraud = np.array(list_indices(records.training)), records.training.labels
    assert max(indices[~is_fraud]) < 27_700 and max(indices[is_fraud]) > 26_900
    assert mature_count - 100 < max(get_indices(records.holdout)) < mature_count
    assert records.source.fraud_rate == pytest.approx(0.1, abs=0.001)
    assert records.training.legitimate_weight * np.sum(~is_fraud) / np.sum(is_fraud) == pytest.approx(9, abs=0.1)
    assert records.holdout.labels.mean() == pytest.approx(0.1, abs=0.015)


def test_unlabelled_record_that_trained_is_not_held_out_after_a_change_of_the_split(tmp_path):
    def create_labels(indices):
        return pa.array(indices % 10 == 0, mask=(indices >= 4000) & (indices % 10 > 0))

    write_days(tmp_path, range(50), is_fraud=create_labels)
    training = get_indices(load_records(tmp_path, holdout_fraction=0).training)
    load_records(tmp_path)
    write_days(tmp_path, range(55))
    holdout = get_indices(load_records(tmp_path).holdout)
    assert len(training) > 4500 and holdout and not holdout & training


def test_long_histories_of_different_lengths_hold_out_the_same_weeks(tmp_path):
    for name, first_day in (("a", 0), ("b", 200)):
        write_days(tmp_path / name, range(first_day, 600), is_fraud=lambda indices: indices % 5 == 0)
    starts = [load_records(tmp_path / name).state.window.start for name in "ab"]
    assert abs(starts[0] - starts[1]) < 24 * 60


def test_short_history_that_lacks_recent_frauds_needs_its_maturity_period(tmp_path):
    write_days(tmp_path, range(84), is_fraud=report_late(30, 84))
    with pytest.raises(InputError, match=r"`label_maturity_days`.*lack frauds"):
        load_records(tmp_path)
    assert load_records(tmp_path, label_maturity_days=30).holdout.labels.mean() == pytest.approx(0.1, abs=0.03)


def test_short_history_in_which_a_third_of_the_frauds_is_reported_late_has_pending_labels(tmp_path):
    write_days(tmp_path, range(150), is_fraud=lambda indices: report_late(30, 150)(indices) | (indices % 30 % 20 == 0))
    assert load_records(tmp_path).state.maturity_days == 120


def test_one_week_with_fewer_frauds_does_not_make_a_very_short_history_pending():
    times = np.repeat(np.arange(55) * 24 * 60, 2000)
    is_fraud = np.arange(len(times)) % 100 < np.where(times >= 48 * 24 * 60, 6, 10)
    timeline = Timeline(times, np.where(is_fraud, Label.FRAUD, Label.LEGITIMATE), 1, UNLIMITED_TIME, UNLIMITED_TIME)
    assert timeline.has_fraud_deficit(0.25) and not timeline.may_have_pending_labels()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="so small a deficit is often a fall of the fraud rate")
def test_short_history_in_which_a_fifth_of_the_frauds_is_reported_late_has_pending_labels(tmp_path):
    write_days(
        tmp_path,
        range(150),
        is_fraud=lambda indices: report_late(30, 150)(indices) | (indices % 50 % 10 == 0) & (indices % 50 > 0),
    )
    assert load_records(tmp_path).state.maturity_days == 120


@pytest.mark.parametrize("quiet_days", [range(93, 100), range(70, 93)])
def test_short_history_with_a_third_fewer_frauds_for_a_while_has_final_labels(tmp_path, quiet_days):
    def create_labels(indices):
        return (indices % 10 == 0) & ~(np.isin(indices // 100, quiet_days) & (indices % 30 == 0))

    write_days(tmp_path, range(100), is_fraud=create_labels)
    assert load_records(tmp_path).state.maturity_days == 0


def test_complete_history_that_grows_keeps_its_holdout(tmp_path):
    for day_count in (150, 170):
        write_days(tmp_path, range(day_count))
        assert max(get_indices(load_records(tmp_path).holdout)) > 100 * day_count - 20


def test_pending_labels_stay_pending_while_the_older_files_are_absent(tmp_path):
    path = write_days(tmp_path, range(280))
    write_days(tmp_path, range(280, 300), "b.parquet", is_fraud=report_late(30, 300))
    expected = get_indices(load_records(tmp_path).holdout)
    path.unlink()
    with pytest.raises(InputError, match="no legitimate record"):
        load_records(tmp_path)
    write_days(tmp_path, range(280))
    assert get_indices(load_records(tmp_path).holdout) == expected


@pytest.mark.parametrize("is_gradual", [False, True])
def test_window_ends_where_unknown_labels_begin(tmp_path, is_gradual):
    def create_labels(indices):
        known_share = np.interp(indices, [4000, 6000], [1, 0]) if is_gradual else indices < 4000
        is_unknown = (np.random.default_rng(0).random(len(indices)) >= known_share) & (indices % 10 > 0)
        return pa.array(indices % 10 == 0, mask=is_unknown)

    write_days(tmp_path, range(60), is_fraud=create_labels)
    records = load_records(tmp_path)
    assert 3900 < max(get_indices(records.holdout)) < 4400 and max(get_indices(records.training)) > 5900
    assert records.source.fraud_rate == pytest.approx(0.1, abs=0.003)


@pytest.mark.parametrize("copy_count", [1, 500])
def test_few_wrong_or_missing_dates_move_nothing(tmp_path, copy_count):
    write_days(tmp_path, range(300))
    times = ["9999-12-31 00:00", "1900-01-01 00:00", ""]
    write_records(tmp_path / "data/b.csv", range(30_000, 30_000 + 3 * copy_count), time=times * copy_count)
    assert 17_900 < max(get_indices(load_records(tmp_path).holdout)) < 18_000


@pytest.mark.parametrize(
    ("create_times", "options"),
    [
        (lambda indices: pa.array(indices % 86_400, pa.int32()).cast(pa.time32("s")), {}),
        (lambda indices: ["22:30"] * len(indices), {"timestamp_format": "%H:%M"}),
        (lambda indices: FIRST_TIME + 0 * indices, {}),
        (lambda indices: np.datetime64("1900-01-01", "s") + 28 * indices, {}),
        (lambda indices: FIRST_TIME + 864 * indices, {"time_column": ""}),
    ],
)
def test_records_without_an_order_have_a_random_split(tmp_path, create_times, options):
    write_days(tmp_path, range(30), time=create_times)
    records = load_records(tmp_path, **options)
    assert records.describe_records()["split"] == "random"
    assert min(get_indices(records.holdout)) < 100 and len(records.holdout) == pytest.approx(300, rel=0.2)


def test_time_column_need_not_be_a_feature(tmp_path):
    for day in range(10):
        write_days(tmp_path, range(day, day + 1), f"date=2024-01-{day + 1:02}/a.parquet")
    schema = replace(TIME_SCHEMA, numeric_columns=("amount",), timestamp_columns=())
    with pytest.raises(InputError, match="needs a `time_column`"):
        load_records(tmp_path, schema, label_maturity_days=1)
    assert min(get_indices(load_records(tmp_path, schema, time_column="date").holdout)) >= 800


def test_one_of_several_timestamp_columns_must_be_named(tmp_path):
    write_days(tmp_path, range(10), opened=lambda indices: FIRST_TIME - 864 * indices)
    schema = replace(TIME_SCHEMA, numeric_columns=("amount", "opened", "time"), timestamp_columns=("opened", "time"))
    with pytest.raises(InputError, match="`time_column`"):
        load_records(tmp_path, schema)
    assert min(get_indices(load_records(tmp_path, schema, time_column="Time ").holdout)) >= 800


def test_split_counts_as_random_until_the_window_leaves_the_records_of_an_older_release(tmp_path):
    write_old_state(tmp_path / "state", "0.7.0", read_dataset(write_days(tmp_path, range(50)), TIME_SCHEMA))
    for day_count, expected in [(50, "random"), (55, "random"), (70, "time")]:
        write_days(tmp_path, range(day_count))
        assert load_records(tmp_path).describe_records()["split"] == expected


def test_calibration_reads_the_window_from_the_cache_or_from_new_files(tmp_path):
    write_days(tmp_path, range(300), is_fraud=report_late(30, 300))
    expected = get_indices(load_records(tmp_path).holdout)
    for _ in range(2):
        data = create_data(tmp_path / "data", tmp_path / "state", TIME_SCHEMA)
        assert get_indices(concatenate_datasets(list(data.stream_holdout()))) == expected
        write_days(tmp_path, range(310), is_fraud=report_late(30, 310))
    with pytest.raises(InputError, match="restart `volary train`"):
        list(create_data(tmp_path / "data", tmp_path / "state", TIME_SCHEMA, label_maturity_days=5).stream_holdout())


@pytest.mark.parametrize(
    ("labels", "options", "day_count"),
    [
        (report_late(0, 300), [], 300),
        (report_late(0, 300), ["--label-maturity-days", 50], 250),
        (report_late(30, 300), [], 180),
        (report_late(30, 300), ["--label-maturity-days", 0], 300),
        (lambda indices: pa.array(indices % 10 == 0, mask=(indices >= 27_000) & (indices % 10 > 0)), [], 270),
    ],
)
def test_evaluate_counts_only_final_labels(tmp_path, labels, options, day_count):
    path = write_days(tmp_path, range(300), is_fraud=labels)
    report = json.loads(run_command("evaluate", write_model(tmp_path, TIME_SCHEMA), path, "--json", *options))
    assert report["record_count"] == pytest.approx(100 * day_count, abs=50)
    assert report["record_count"] + report.get("pending_record_count", 0) == 30_000


def test_evaluate_needs_no_order_of_dates_unless_it_is_asked_to_use_them(tmp_path):
    path = write_days(tmp_path, range(1), time=lambda indices: ["03/04/2024 10:00"] * len(indices))
    arguments = ("evaluate", write_model(tmp_path, TIME_SCHEMA), path, "--json")
    assert json.loads(run_command(*arguments))["record_count"] == 100
    with pytest.raises(InputError, match="`date_order`"):
        run_command(*arguments, "--label-maturity-days", 1)
