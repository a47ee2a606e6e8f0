import datetime
import time

import numpy as np
import pyarrow
import pyarrow.parquet
import pytest

from tests.support.privacy import create_policy
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.private.records import PrivateRecords
from volary.privacy.budget import Claim
from volary.protocol.errors import InputError
from volary.protocol.privacy import SECONDS_PER_DAY

SCHEMA = FeatureSchema(numeric_columns=("amount",))
NOW = time.time()
POLICY = create_policy(NOW - 30 * SECONDS_PER_DAY - 1, label_delay_days=5, partition_days=30)


def write_file(path, age_days, labels):
    times = [datetime.datetime.fromtimestamp(NOW - age_days * SECONDS_PER_DAY, datetime.UTC)] * len(labels)
    columns = {"amount": np.arange(len(labels), dtype=float), "time": times, "is_fraud": labels}
    pyarrow.parquet.write_table(pyarrow.table(columns), path)


def count_frauds(records, days_later=0):
    return records.select_records(Claim(POLICY, NOW + days_later * SECONDS_PER_DAY, 1.0)).labels.sum()


def test_partition_trains_only_in_its_lifetime_whatever_its_file(tmp_path):
    for age_days, fraud_count in [(2, 1), (10, 10), (40, 100)]:
        write_file(tmp_path / f"{age_days}.parquet", age_days, [True] * fraud_count)
    records = PrivateRecords(DataConfig(path=tmp_path, time_column="time"), SCHEMA, POLICY, 1)
    assert records.refresh_files() == []
    assert [count_frauds(records, days) for days in (0, 0.04, 0.05, 30, 60)] == [10, 10, 0, 1, 0]
    (tmp_path / "40.parquet").rename(tmp_path / "new.parquet")
    (tmp_path / "10.parquet").write_bytes(b"damaged")
    assert len(records.refresh_files()) == 1
    assert count_frauds(records) == 0


def test_sample_has_all_frauds_a_share_of_the_legitimate_records_and_no_unknown_label(tmp_path, seeded_noise):
    write_file(tmp_path / "a.parquet", 10, [True] * 50 + [False] * 10_000 + [None] * 10_000)
    records = PrivateRecords(DataConfig(path=tmp_path, time_column="time"), SCHEMA, POLICY, 0.1)
    records.refresh_files()
    assert count_frauds(records) == 50
    assert len(records.select_records(Claim(POLICY, NOW, 1.0))) == pytest.approx(1050, abs=100)


def test_file_is_read_again_after_a_temporary_error(tmp_path, monkeypatch):
    write_file(tmp_path / "a.parquet", 10, [True] * 5)
    records = PrivateRecords(DataConfig(path=tmp_path, time_column="time"), SCHEMA, POLICY, 1)
    monkeypatch.setattr("volary.fraud.training.private.records._RETRY_INTERVAL_SECONDS", 0)
    with monkeypatch.context() as patch:
        patch.setattr(records, "_read_file", lambda _: InputError("input/output error"))
        assert records.refresh_files() and records.has_errors
    assert records.refresh_files() == [] and count_frauds(records) == 5
