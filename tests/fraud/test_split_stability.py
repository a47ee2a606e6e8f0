"""Null labels, wrong dates and quiet weeks move, freeze or empty no split silently. See test_time_split.py."""

import json
import time

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import run_command
from tests.fraud.test_local_data import get_indices
from tests.fraud.test_scoring import write_model
from tests.fraud.test_split_state import TIME_SCHEMA
from tests.fraud.test_time_split import FIRST_TIME, load_records, report_late, write_days
from volary.fraud.input.holdout import TimeWindow
from volary.fraud.records.split_state import SPLIT_FILE_NAME
from volary.protocol.encoding import encode_object
from volary.protocol.errors import InputError
from volary.protocol.monitoring import DataProblem, SplitProblem
from volary.trainer.health import TrainerHealth

MINUTES_PER_DAY = 24 * 60


@pytest.fixture
def set_clock(monkeypatch):
    return lambda day: monkeypatch.setattr(time, "time", lambda: int(FIRST_TIME.astype(int)) + 86_400 * day)


def list_problems(records):
    return [warning.problem for warning in records.warnings]


def shift_times(day_count):
    return lambda indices: FIRST_TIME + 864 * indices + 86_400 * day_count


def hide_labels(first_day, share, hides_frauds=True):
    def create_labels(indices):
        is_unknown = (indices >= 100 * first_day) & (np.random.default_rng(0).random(len(indices)) < share)
        return pa.array(indices % 10 == 0, mask=is_unknown & (hides_frauds | (indices % 10 > 0)))

    return create_labels


def write_previous_release_state(directory, state):
    fields = msgspec.structs.asdict(state)
    del fields["is_default_waived"]
    (directory / "state" / SPLIT_FILE_NAME).write_bytes(encode_object(fields))


@pytest.mark.parametrize("first_day", [150, 270])
@pytest.mark.parametrize(("share", "hides_frauds"), [(0.08, False), (0.08, True), (0.35, True)])
def test_lasting_share_of_null_labels_omits_only_those_records(tmp_path, first_day, share, hides_frauds):
    path = write_days(tmp_path, range(300), is_fraud=hide_labels(first_day, share, hides_frauds))
    records = load_records(tmp_path, label_maturity_days=0)
    assert max(get_indices(records.holdout)) > 29_900 and not records.warnings
    report = json.loads(run_command("evaluate", write_model(tmp_path, TIME_SCHEMA), path, "--json"))
    assert report["pending_record_count"] == records.waiting_record_count


@pytest.mark.parametrize("share", [0.4, 1])
def test_null_labels_that_inflate_the_fraud_rate_wait_and_are_reported_until_corrected(tmp_path, share):
    write_days(tmp_path, range(300), is_fraud=hide_labels(260, share, hides_frauds=False))
    records = load_records(tmp_path, label_maturity_days=0)
    assert max(get_indices(records.holdout)) < 26_300 and list_problems(records) == [SplitProblem.PENDING_LABELS]
    assert "2024-09-1" in records.warnings[0].message
    assert not load_records(tmp_path, label_maturity_days=40).warnings
    write_days(tmp_path, range(300))
    records = load_records(tmp_path, label_maturity_days=0)
    assert max(get_indices(records.holdout)) > 29_900 and not records.warnings


@pytest.mark.parametrize("first_day", [150, 270])
@pytest.mark.parametrize("maturity_days", [0, 7])
def test_pending_days_after_a_lasting_share_of_null_labels_keep_the_holdout(tmp_path, first_day, maturity_days):
    write_days(tmp_path, range(300), is_fraud=hide_labels(first_day, 0.15))
    before = load_records(tmp_path, label_maturity_days=maturity_days)
    write_days(tmp_path, range(300, 304), "b.parquet", is_fraud=hide_labels(300, 1, hides_frauds=False))
    after = load_records(tmp_path, label_maturity_days=maturity_days)
    assert len(after.holdout) > 0.8 * len(before.holdout) and max(get_indices(after.holdout)) < 30_000
    assert not after.warnings


def test_steadily_rising_share_of_null_labels_is_pending_from_its_start(tmp_path):
    write_days(
        tmp_path, range(300), is_fraud=lambda indices: hide_labels(240, (indices - 24_000) / 6000, False)(indices)
    )
    assert max(get_indices(load_records(tmp_path, label_maturity_days=0).holdout)) < 24_700


def test_mostly_unlabelled_records_are_reported(tmp_path):
    write_days(tmp_path, range(100), is_fraud=hide_labels(0, 0.7))
    assert list_problems(load_records(tmp_path, label_maturity_days=0)) == [SplitProblem.UNLABELLED_RECORDS]


@pytest.mark.parametrize("maturity_days", [0, 120])
@pytest.mark.parametrize(
    ("clock_day", "shift_days", "day_count"),
    [(301, 365, 1), (301, 10, 1), (360, 365, 60), (2000, 365, 3), (2000, 31, 1)],
)
def test_late_dates_move_nothing_and_their_correction_leaves_no_trace(
    tmp_path, set_clock, maturity_days, clock_day, shift_days, day_count
):
    set_clock(clock_day)
    days, correct_directory = range(300, 300 + day_count), tmp_path / "correct"
    for directory in (tmp_path, correct_directory):
        write_days(directory, range(300))
        before = load_records(directory, label_maturity_days=maturity_days)
    path = write_days(tmp_path, days, "b.parquet", time=shift_times(shift_days))
    records = load_records(tmp_path, label_maturity_days=maturity_days)
    assert (records.state.window, records.state.mature_end) == (before.state.window, before.state.mature_end)
    assert list_problems(records) == [SplitProblem.MISDATED_RECORDS] and str(path) in records.warnings[0].message
    for directory in (tmp_path, correct_directory):
        write_days(directory, days, "b.parquet")
    records, expected = (
        load_records(path, label_maturity_days=maturity_days) for path in (tmp_path, correct_directory)
    )
    assert get_indices(records.holdout) == get_indices(expected.holdout) and not records.warnings


def test_records_after_a_long_outage_move_the_window(tmp_path):
    write_days(tmp_path, range(200))
    write_days(tmp_path, range(300, 320), "b.parquet")
    records = load_records(tmp_path, label_maturity_days=100)
    assert max(get_indices(records.holdout)) > 19_900 and not records.warnings


@pytest.mark.parametrize("options", [{}, {"label_maturity_days": 120}])
@pytest.mark.parametrize("old_day_count", [115, 200])
def test_upgrade_after_an_outage_keeps_the_final_labels(tmp_path, monkeypatch, old_day_count, options):
    write_days(tmp_path, range(old_day_count))
    write_days(tmp_path, range(old_day_count + 31, old_day_count + 41), "b.parquet")
    with monkeypatch.context() as patch:  # Release 0.8.0 had no such check.
        patch.setattr("volary.fraud.records.timeline._find_isolated_start", len)
        expected = load_records(tmp_path, **options)
    write_previous_release_state(tmp_path, expected.state)
    for _ in range(2):
        assert get_indices(load_records(tmp_path, **options).holdout) == get_indices(expected.holdout) != set()


def test_upgrade_does_not_keep_the_labels_that_a_wrong_year_made_final(tmp_path, monkeypatch):
    write_days(tmp_path, range(200))
    write_days(tmp_path, range(565, 566), "b.parquet")
    with monkeypatch.context() as patch:
        patch.setattr("volary.fraud.records.timeline._find_isolated_start", len)
        write_previous_release_state(tmp_path, load_records(tmp_path, label_maturity_days=60).state)
    state = load_records(tmp_path, label_maturity_days=60).state
    assert state.mature_end <= int(FIRST_TIME.astype(int)) // 60 + 140 * MINUTES_PER_DAY


@pytest.mark.parametrize("wrong_days", [[], [600]])
def test_newest_of_periodic_samples_is_not_misdated(tmp_path, wrong_days):
    for day in [*range(0, 241, 30), *wrong_days]:
        write_days(tmp_path, range(day, day + 5), f"{day}.parquet")
    records = load_records(tmp_path, label_maturity_days=0)
    assert (SplitProblem.MISDATED_RECORDS in list_problems(records)) == bool(wrong_days)
    assert records.state.window_end // MINUTES_PER_DAY == int(FIRST_TIME.astype(int)) // 86_400 + 244


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pending labels cause the same fall of the fraud rate")
def test_short_history_with_an_early_wave_of_fraud_has_final_labels(tmp_path):
    write_days(tmp_path, range(150), is_fraud=lambda indices: indices % np.where(indices < 4000, 5, 10) == 0)
    assert load_records(tmp_path).state.maturity_days == 0


def test_history_that_lies_wholly_after_the_clock_is_split_by_time(tmp_path, set_clock):
    set_clock(-1000)
    write_days(tmp_path, range(50))
    records = load_records(tmp_path)
    assert min(get_indices(records.holdout)) >= 4000 and not records.warnings


def test_record_that_trained_under_an_early_date_is_not_held_out_after_its_correction(tmp_path):
    write_days(tmp_path, range(100))
    write_days(tmp_path, range(100, 103), "b.parquet", time=shift_times(-365))
    trained = get_indices(load_records(tmp_path).training)
    write_days(tmp_path, range(100, 106), "b.parquet")
    for _ in range(2):
        holdout = get_indices(load_records(tmp_path).holdout)
        assert not holdout & trained and len(holdout & set(range(10_300, 10_600))) > 100


def test_failed_load_does_not_forget_the_records_that_trained_under_an_early_date(tmp_path):
    write_days(tmp_path, range(100))
    write_days(tmp_path, range(100, 103), "b.parquet", time=shift_times(-365))
    trained = get_indices(load_records(tmp_path).training)
    write_days(tmp_path, range(100, 103), "b.parquet")
    (invalid_path := tmp_path / "data/c.parquet").write_text("damaged")
    with pytest.raises(InputError, match=r"c\.parquet"):
        load_records(tmp_path)
    invalid_path.unlink()
    holdout = get_indices(load_records(tmp_path).holdout)
    assert holdout and not holdout & trained and not (tmp_path / "state/removed_keys").exists()


def test_new_record_that_equals_an_old_one_is_held_out_from_a_rewritten_file(tmp_path):
    columns = {"amount": lambda indices: indices % 10_000, "merchant": lambda indices: indices % 10_000}
    write_days(tmp_path, range(100), **columns)
    load_records(tmp_path)
    write_days(tmp_path, range(103), **columns)
    assert len(get_indices(load_records(tmp_path).holdout) & set(range(300))) > 100


def write_quiet_week(directory):
    """Return the records of days 0 to 119, whose labels count at once, and of those with a week without frauds."""
    write_days(directory, range(120))
    before = load_records(directory)
    write_days(directory, range(120, 127), "b.parquet", is_fraud=lambda indices: indices < 0)
    return before, load_records(directory)


@pytest.mark.parametrize("is_previous_release", [False, True])
def test_quiet_week_keeps_the_holdout_and_is_reported_while_it_lasts(tmp_path, is_previous_release):
    before, during = write_quiet_week(tmp_path)
    assert len(get_indices(before.holdout) ^ get_indices(during.holdout)) < 20
    assert list_problems(during) == [SplitProblem.PENDING_LABELS]
    if is_previous_release:
        mature_end = during.state.latest_time - 120 * MINUTES_PER_DAY
        write_previous_release_state(tmp_path, replace(during.state, mature_end=mature_end))
    write_days(tmp_path, range(127, 187), "c.parquet")
    after = load_records(tmp_path)
    assert max(get_indices(after.holdout)) > 18_600 and not after.warnings and not after.waiting_record_count
    assert not get_indices(after.holdout) & (get_indices(before.training) | get_indices(during.training))


def test_labels_that_stay_pending_after_a_complete_history_do_not_count(tmp_path):
    write_days(tmp_path, range(100))
    load_records(tmp_path)
    for day_count, final_day_count in [(110, 100), (200, 100), (260, 140)]:
        write_days(tmp_path, range(day_count), is_fraud=report_late(10, day_count))
        records = load_records(tmp_path)
        assert max(get_indices(records.holdout)) == pytest.approx(100 * final_day_count, abs=50)
        assert bool(records.warnings) == (day_count < 220)


def test_insignificant_deficit_does_not_make_pending_labels_final(tmp_path):
    write_days(tmp_path, range(100))
    load_records(tmp_path)
    write_days(tmp_path, range(110), is_fraud=report_late(10, 110))
    load_records(tmp_path)
    write_days(tmp_path, range(140), is_fraud=report_late(3, 140))
    assert load_records(tmp_path).state.maturity_days == 120


def test_deficit_that_lasts_for_the_default_period_ends_the_waiver(tmp_path):
    for day_count, delay_days in [(100, 0), (110, 10), (230, 10), (270, 0)]:
        write_days(tmp_path, range(day_count), is_fraud=report_late(delay_days, day_count))
        records = load_records(tmp_path)
    assert max(get_indices(records.holdout)) < 15_000 and not records.warnings


@pytest.mark.parametrize(("day_count", "expected_days"), [(100, 0), (300, 120)])
def test_state_of_the_previous_release_keeps_its_maturity_period_and_holdout(tmp_path, day_count, expected_days):
    write_days(tmp_path, range(day_count))
    write_previous_release_state(tmp_path, (before := load_records(tmp_path)).state)
    assert get_indices(load_records(tmp_path).holdout) == get_indices(before.holdout)
    write_days(tmp_path, range(400))
    assert load_records(tmp_path).state.maturity_days == expected_days


def test_window_that_the_previous_release_moved_into_the_future_takes_new_records(tmp_path, set_clock):
    set_clock(100)
    write_days(tmp_path, range(100))
    state = load_records(tmp_path, label_maturity_days=0).state
    end = state.window_end + 365 * MINUTES_PER_DAY
    state = replace(state, window=TimeWindow(end, end), window_end=end, latest_time=end, held_out_fingerprints=b"")
    write_previous_release_state(tmp_path, state)
    assert list_problems(load_records(tmp_path, label_maturity_days=0)) == [SplitProblem.EMPTY_HOLDOUT]
    set_clock(110)
    write_days(tmp_path, range(110))
    holdout = get_indices(load_records(tmp_path, label_maturity_days=0).holdout)
    assert len(holdout) > 300 and min(holdout) >= 10_000


def test_empty_holdout_is_reported_unless_none_is_configured(tmp_path):
    write_days(tmp_path, range(100))
    assert not load_records(tmp_path, holdout_fraction=0).warnings
    assert list_problems(load_records(tmp_path)) == [SplitProblem.EMPTY_HOLDOUT]


@pytest.mark.parametrize("problem", SplitProblem)
def test_replica_of_the_previous_release_accepts_the_report(problem):
    previous_report_type = msgspec.defstruct("Report", [("data_problem", DataProblem | None, None)])
    (health := TrainerHealth()).set_data_problem(problem)
    assert problem in health.encode_report()
    assert msgspec.json.decode(health.encode_report(), type=previous_report_type).data_problem is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the split lists no record that has trained")
def test_record_with_an_early_date_that_is_absent_before_its_correction_is_not_held_out(tmp_path):
    write_days(tmp_path, range(100))
    path = write_days(tmp_path, range(100, 103), "b.parquet", time=shift_times(-365))
    trained = get_indices(load_records(tmp_path).training)
    path.unlink()
    load_records(tmp_path)
    write_days(tmp_path, range(100, 103), "b.parquet")
    assert not get_indices(load_records(tmp_path).holdout) & trained
