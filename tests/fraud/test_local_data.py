"""The record source, its cache, and the refresh of a running trainer. A record's amount is its index."""

import shutil
import time
from collections import Counter
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest

from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.records import cache
from volary.fraud.records.loader import CACHE_DIRECTORY_NAME, DataConfig, LocalData
from volary.fraud.training import local_data
from volary.fraud.training.local_data import StreamingOptimizer
from volary.fraud.training.optimizer import LocalOptimizer
from volary.protocol.errors import InputError

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))


@pytest.fixture(autouse=True)
def shorten_poll_interval(monkeypatch):
    monkeypatch.setattr(local_data, "_POLL_INTERVAL_SECONDS", 0.005)


@pytest.fixture
def reader(monkeypatch):
    monkeypatch.setattr(cache, "stream_file", reader := mock.Mock(wraps=cache.stream_file))
    return reader


def create_columns(indices):
    indices = np.asarray(indices)
    return {"amount": indices + 0.1, "merchant": indices, "is_fraud": indices % 50 == 0}


def write_records(path, indices, **changes):
    write_table = pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table
    path.parent.mkdir(exist_ok=True, parents=True)
    write_table(pa.table(create_columns(indices) | changes), path.with_suffix(".tmp"))
    return path.with_suffix(".tmp").replace(path)


def list_indices(dataset):
    return np.sinh(dataset.numeric[:, 0].astype(float)).round().astype(int).tolist()


def get_indices(dataset):
    return set(list_indices(dataset))


def create_data(path, state_directory=None, schema=SCHEMA, **options):
    return LocalData(DataConfig(path=path, **options), schema, np.random.default_rng(0), state_directory)


def split_records(path, state_directory=None, schema=SCHEMA, **options):
    records = create_data(path, state_directory, schema, **options).load()
    return get_indices(records.training), get_indices(records.holdout)


@pytest.mark.parametrize("file_row_count", [37, 50_000])
def test_blocks_of_sorted_files_are_uniform_and_cover_each_record_once_per_pass(tmp_path, monkeypatch, file_row_count):
    monkeypatch.setattr(cache, "_PART_BYTE_COUNT", 1)
    monkeypatch.setattr("volary.fraud.input.table_files._BATCH_ROW_COUNT", 1500)
    for start in range(0, 10_000, file_row_count):
        indices = np.arange(start, min(start + file_row_count, 10_000))
        write_records(tmp_path / f"{start:05}.parquet", indices, is_fraud=indices >= 9800)
    data = create_data(tmp_path)
    records = data.load()
    source, holdout = records.source, get_indices(records.holdout)
    assert (
        len(holdout) == records.holdout_fraud_count + records.holdout_legitimate_count == pytest.approx(1000, rel=0.1)
    )
    assert source.fraud_rate == 0.02
    assert get_indices(source.read_block(True, 1000)) == set(range(9800, 10_000)) - holdout
    for _ in range(2):
        blocks = [list_indices(source.read_block(False, 1000)) for _ in range(-(-source.legitimate_count // 1000))]
        assert Counter(index for block in blocks for index in block) == Counter(set(range(9800)) - holdout)
        for block in blocks:
            assert np.abs(np.histogram(block, 4, (0, 9800))[0] / len(block) - 0.25).max() < 0.05
            assert abs(np.corrcoef(block, np.arange(len(block)))[0, 1]) < 0.15


def test_only_new_files_are_parsed_and_removed_files_leave_the_cache(tmp_path, reader):
    def write_day(day):
        return write_records(tmp_path / f"data/{day}.parquet", range(1000 * day, 1000 * day + 1000))

    paths = [write_day(day) for day in range(3)]
    expected = split_records(tmp_path / "data", tmp_path / "state")
    assert split_records(tmp_path / "data", tmp_path / "state") == expected
    assert reader.call_count == 3
    paths[0].unlink()
    write_day(3)
    training, holdout = split_records(tmp_path / "data", tmp_path / "state")
    assert training | holdout == set(range(1000, 4000))
    assert (reader.call_count, len(list((tmp_path / "state" / CACHE_DIRECTORY_NAME).iterdir()))) == (4, 3)


def test_holdout_is_capped_and_mostly_survives_a_new_file(tmp_path):
    write_records(tmp_path / "a.parquet", range(60_000))
    before = create_data(tmp_path, holdout_fraction=0.5).load()
    write_records(tmp_path / "0.parquet", range(60_000, 63_000))
    after = create_data(tmp_path, holdout_fraction=0.5).load()
    assert len(after.holdout) - after.holdout_fraud_count == 10_000 < after.holdout_legitimate_count
    assert after.holdout.labels.tolist() == [index % 50 == 0 for index in list_indices(after.holdout)]
    assert len(get_indices(before.holdout) & get_indices(after.holdout)) > 0.9 * len(after.holdout)


@pytest.mark.parametrize("position", [*np.linspace(0, 0.99, 12), -1, -12, -20, "truncated", "deleted"])
def test_damaged_cache_is_encoded_again(tmp_path, position):
    path = write_records(tmp_path / "a.parquet", range(1000))
    expected = split_records(path, tmp_path / "state")
    [entry_path] = (tmp_path / "state" / CACHE_DIRECTORY_NAME).iterdir()
    content = bytearray(original := entry_path.read_bytes())
    if position == "deleted":
        shutil.rmtree(entry_path.parent)
    else:
        start = 0 if position == "truncated" else position if position < 0 else int(position * len(content))
        content[start : start + 8 or None] = bytes(8) if position == "truncated" else b"\x5a" * 8
        entry_path.write_bytes(content[:-100] if position == "truncated" else content)
    assert split_records(path, tmp_path / "state") == expected
    assert entry_path.read_bytes() == original


def test_file_that_changes_while_it_is_read_is_not_cached(tmp_path, monkeypatch):
    path, stream_file = write_records(tmp_path / "a.parquet", range(1000)), cache.stream_file

    def read_then_replace(*arguments):
        yield from stream_file(*arguments)
        write_records(path, range(5))

    monkeypatch.setattr(cache, "stream_file", read_then_replace)
    with pytest.raises(InputError, match="changed while it was read"):
        split_records(path, tmp_path / "state")
    assert not list((tmp_path / "state" / CACHE_DIRECTORY_NAME).iterdir())


@pytest.mark.parametrize(
    ("suffix", "labels"),
    [
        (".parquet", [True, False, None]),
        (".parquet", [1.0, 0.0, np.nan]),
        (".csv", ["1", "0", ""]),
        (".csv", ["TRUE", "FALSE", "NA"]),
        (".csv", ["yes", "no", "NULL"]),
    ],
)
def test_record_without_a_label_neither_trains_nor_is_held_out(tmp_path, suffix, labels):
    write_records(tmp_path / f"a{suffix}", range(900), is_fraud=labels * 300)
    write_records(tmp_path / "b.parquet", range(900, 1000), is_fraud=pa.nulls(100))
    records = create_data(tmp_path).load()
    assert get_indices(records.training) | get_indices(records.holdout) == {i for i in range(900) if i % 3 < 2}
    assert (records.waiting_record_count, records.source.fraud_rate) == (400, 0.5)


def test_file_that_marks_only_its_frauds_is_refused(tmp_path):
    with pytest.raises(InputError, match="no record is labelled legitimate"):
        split_records(write_records(tmp_path / "a.csv", range(100), is_fraud=["1", ""] * 50))


class RunningTrainer:
    def __init__(self, path, **options):
        self.data = create_data(path, **options)
        records, self.refreshes, self.problems = self.data.load(), [], []
        model = FraudModel(design_model(SCHEMA, 10_000))
        self.optimizer = LocalOptimizer(model, records.training, np.random.default_rng(0))
        self.stream = StreamingOptimizer(
            self.optimizer, self.data, records.source, self.refreshes.append, self.problems.append
        )

    def train_until(self, condition):
        deadline = time.monotonic() + 120
        while not condition():
            assert time.monotonic() < deadline
            self.stream.run_steps(4)

    def wait_for_records(self, indices, problem=None):
        def has_records():
            if not (self.refreshes and self.refreshes[-1]):
                return False
            actual = get_indices(self.optimizer.dataset) | get_indices(self.refreshes[-1].holdout)
            return (actual, self.problems[-1]) == (set(indices), problem)

        self.train_until(has_records)
        self.refreshes.clear()


def test_training_covers_files_that_exceed_a_block(tmp_path):
    path = write_records(tmp_path / "data.parquet", range(1000))
    trainer, expected, seen = RunningTrainer(path, sample_byte_count=2000), split_records(path)[0], set()
    assert len(trainer.optimizer.dataset) < len(expected) / 4
    with trainer.stream:
        trainer.train_until(lambda: seen.update(get_indices(trainer.optimizer.dataset)) or seen >= expected)
        assert not trainer.refreshes
        shutil.rmtree(trainer.data._state_directory / CACHE_DIRECTORY_NAME)
        trainer.train_until(lambda: trainer.refreshes)
    assert seen == expected and trainer.problems == [None]


def test_running_optimizer_follows_added_replaced_invalid_and_removed_files(tmp_path, caplog):
    first_path, second_path = tmp_path / "day=1/part.parquet", tmp_path / "day=2/part.csv"
    write_records(first_path, range(1000))
    trainer = RunningTrainer(tmp_path)
    with trainer.stream:
        write_records(second_path, range(1000, 2000))
        trainer.wait_for_records(range(2000))
        write_records(first_path, range(2000, 3000))
        trainer.wait_for_records(range(1000, 3000))
        first_path.with_suffix(".tmp").write_bytes(b"PAR1")
        first_path.with_suffix(".tmp").replace(first_path)
        trainer.wait_for_records(range(1000, 2000), "refresh_failed")
        assert any(str(first_path) in getattr(record, "error", "") for record in caplog.records)
        write_records(second_path, range(3000, 4000))
        trainer.wait_for_records(range(3000, 4000), "refresh_failed")
        first_path.unlink()
        trainer.wait_for_records(range(3000, 4000))
        write_records(second_path, range(1, 50))
        trainer.wait_for_records(range(1, 50))
    assert "no fraud record" in caplog.text


def test_deleted_records_stop_training_while_the_directory_cannot_be_listed(tmp_path):
    paths = [write_records(tmp_path / f"{day}.parquet", range(1000 * day, 1000 * day + 1000)) for day in range(2)]
    trainer = RunningTrainer(tmp_path)
    with trainer.stream:
        (tmp_path / "link").symlink_to("absent")
        trainer.wait_for_records(range(2000), "refresh_failed")
        paths[0].unlink()
        trainer.wait_for_records(range(1000, 2000), "refresh_failed")


def test_training_pauses_without_files_and_resumes(tmp_path):
    path = write_records(tmp_path / "a.parquet", range(1000))
    trainer = RunningTrainer(tmp_path)
    with trainer.stream:
        path.unlink()
        trainer.train_until(lambda: trainer.refreshes)
        parameters = trainer.optimizer.model.flat.copy()
        trainer.stream.run_steps(4)
        assert (trainer.refreshes, trainer.problems) == ([None], ["no_records"])
        assert not list((trainer.data._state_directory / CACHE_DIRECTORY_NAME).iterdir())
        np.testing.assert_array_equal(trainer.optimizer.model.flat, parameters)
        write_records(path, range(1000, 2000))
        trainer.wait_for_records(range(1000, 2000))
        assert (trainer.optimizer.model.flat != parameters).any()


def test_file_that_would_fill_the_disk_is_left_out_before_it_is_written(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(total=20_000_000, free=1_100_000)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    write_records(tmp_path / "data/a.parquet", range(1000))
    write_records(tmp_path / "data/b.parquet", range(1000, 20_000))
    records = create_data(tmp_path / "data", tmp_path / "state").load(skips_invalid_files=True)
    assert max(get_indices(records.training)) < 1000
    assert ["No space left" in error for error in records.errors] == [True]
