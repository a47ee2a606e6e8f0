"""The store's status shows a running trainer's split and the problems of its data."""

import json
import threading
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.fraud.test_commands import GENERATOR, cluster, create_config, start_trainer  # noqa: F401
from tests.fraud.test_commands import write_records as write_columns
from tests.support.cluster import wait_until
from volary.fraud.records.loader import DataConfig
from volary.fraud.training.loop import WorkSchedule, run_training

pytestmark = pytest.mark.integration


def test_status_follows_invalid_deleted_and_restored_files(cluster, tmp_path):  # noqa: F811
    def wait_for_problem(expected):
        async def has_problem():
            return list((await client.get_status()).activity.data_problems.values()) == expected

        cluster.call(wait_until(has_problem, timeout=120))

    client = cluster.call(cluster.connect(cluster.admin_id))
    columns, _ = GENERATOR.generate_trainer_columns(0, 0)
    columns["day"] = np.datetime64("2024-01-01") + np.arange(len(columns["is_fraud"])) % 50
    (directory := tmp_path / "daily").mkdir()
    path = write_columns(directory / "a.parquet", columns)
    config = replace(create_config(cluster, 0), data=DataConfig(path=directory, time_column="day"))
    with start_trainer(config), start_trainer(create_config(cluster, 1)):
        status_paths = [tmp_path / f"state{index}/holdout.json" for index in range(2)]
        cluster.call(wait_until(lambda: all(path.exists() for path in status_paths), timeout=120))
        assert [json.loads(path.read_text())["split"] for path in status_paths] == ["time", "random"]
        (directory / "b.parquet").write_bytes(b"PAR1")
        wait_for_problem(["refresh_failed"])
        path.rename(tmp_path / path.name)
        wait_for_problem(["no_records"])
        (tmp_path / path.name).replace(directory / "b.parquet")
        wait_for_problem([])
        write_columns(directory / "c.parquet", columns | {"day": columns["day"] + 100 * 365})
        wait_for_problem(["misdated_records"])
        (directory / "c.parquet").unlink()
        wait_for_problem([])


def test_paused_trainer_submits_its_last_work_and_no_empty_update():
    trainer, stop, submit_counts = mock.Mock(discard_count=0), threading.Event(), []

    def run_steps(_):
        submit_counts.append(trainer.submit.call_count)
        if len(submit_counts) == 7:
            stop.set()

    optimizer, schedule = mock.Mock(run_steps=run_steps), WorkSchedule(step_count=1)
    run_training(trainer, optimizer, schedule, stop=stop, is_paused=lambda: 2 <= len(submit_counts) < 6)
    assert submit_counts == [0, 1, 2, 2, 2, 2, 3]
