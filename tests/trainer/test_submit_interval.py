import asyncio
import time

import numpy as np
import pytest

from tests.support.cluster import run_cluster, wait_until
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.trainer.submit_interval import SubmitTimer

pytestmark = pytest.mark.integration


def start_timer(trainer_count, payload_size, min_seconds=5):
    timer = SubmitTimer(min_seconds, first_share=1)
    timer.record_start(0, trainer_count, payload_size)
    return timer


@pytest.mark.parametrize(
    ("trainer_count", "payload_size", "upload_seconds", "expected_seconds", "is_reduced"),
    [
        (100, 24_000, 0.1, 5, False),
        (1200, 24_000, 0.1, 6, False),
        (5000, 24_000, 0.1, 20, False),
        (10, 330_000, 0.1, 6, False),
        (1200, 1_100_000, 0.1, 10, True),
        (5000, 1_100_000, 0.1, 20, False),
        (10, 300_000, 8, 16, True),
    ],
    ids=["small", "large_roster", "largest_roster", "medium_model", "large_model", "largest_of_both", "slow_link"],
)
def test_updates_respect_each_budget(trainer_count, payload_size, upload_seconds, expected_seconds, is_reduced):
    timer = start_timer(trainer_count, payload_size)
    assert timer.get_due_time(upload_seconds) == pytest.approx(expected_seconds)
    assert timer.is_update_reduced(expected_seconds, upload_seconds) == is_reduced


@pytest.mark.parametrize(
    ("trainer_count", "min_seconds", "version", "store_seconds", "expected_seconds"),
    [
        (100, None, 0, 0, 2),
        (100, None, 128, 0, 2),
        (100, None, 192, 0, 3.5),
        (100, None, 10**6, 0, 5),
        (100, 5, 0, 0, 5),
        (1200, None, 0, 0, 2.4),
        (1200, 1, 256, 0, 6),
        (5000, None, 0, 0, 10),
        (1200, None, 0, 9, 9),
        (1200, None, 0, 1e9, 20),
    ],
)
def test_interval_follows_the_version_and_the_store(
    trainer_count, min_seconds, version, store_seconds, expected_seconds
):
    timer = start_timer(trainer_count, 24_000, min_seconds)
    timer.record_head(version, store_seconds)
    assert timer.get_due_time(0.1) == pytest.approx(expected_seconds)


def test_store_interval_reaches_the_trainer(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.commit.pacing.STARVATION_START_SECONDS", float("inf"))
    monkeypatch.setattr("volary.store.submit.pacer.MIN_UPDATES_PER_SECOND", 1e-3)
    monkeypatch.setattr("volary.store.submit.pacer.compute_roster_interval", lambda *_: 4.0)
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster,
        RecordedTrainer(cluster, min_submit_interval_seconds=0.0) as trainer,
    ):
        trainer.synchronize()
        asyncio.run(wait_until(lambda: cluster.replicas[0].submissions.pacer.interval_seconds > 0))
        trainer.flat += 1
        start_time = time.monotonic()
        trainer.submit()
        trainer.flush(120)
        assert trainer.wait_for_signal(120)
        assert time.monotonic() - start_time >= 1


def test_only_repeated_slow_uploads_lengthen_the_interval():
    timer = start_timer(10, 1_100_000)
    timer.record_update(10, 10, 30_000, 0.2)
    assert timer.get_due_time(8) == 15
    timer.record_update(15, 10, 30_000, 8)
    assert timer.get_due_time(6) == 27


def test_late_update_is_full_and_the_next_is_reduced_again():
    timer = start_timer(10, 1_100_000)
    assert not timer.is_update_reduced(20, 0)
    timer.record_update(20, 10, 1_100_000, 0)
    assert timer.get_due_time(0) == 30
    assert timer.is_update_reduced(30, 0)


def test_long_configured_interval_keeps_early_updates_full():
    assert not start_timer(10, 1_100_000, min_seconds=60).is_update_reduced(1, 0)


def test_timer_starts_with_the_work_and_shifts_only_the_first_update():
    timer = SubmitTimer(10, first_share=0.5)
    assert timer.get_due_time(0) == float("inf")
    timer.record_start(100, 4, 1000)
    assert timer.get_due_time(0) == 105
    timer.record_update(107, 4, 1000, 0)
    assert timer.get_due_time(0) == 117


@pytest.mark.parametrize("first_share", [0.5, 1.4])
def test_trainers_that_an_outage_releases_together_spread_out_once(first_share):
    timer = SubmitTimer(10, first_share)
    timer.record_start(0, 4, 1000)
    timer.record_update(15, 4, 1000, 0)
    assert timer.get_due_time(0) == 25
    timer.record_update(31, 4, 1000, 0)
    due_time = timer.get_due_time(0)
    assert due_time == 31 + 10 * first_share
    timer.record_update(due_time, 4, 1000, 0)
    assert timer.get_due_time(0) == due_time + 10


def test_early_update_over_a_limited_link_has_half_of_the_entries(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.trainer.submit_interval.TRAINER_BYTES_PER_SECOND", 1)
    tensors = {"weight": np.zeros(1_000_000, np.float32)}
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=tensors) as cluster,
        RecordedTrainer(cluster, min_submit_interval_seconds=5.0) as trainer,
    ):
        trainer.synchronize()
        trainer.flat += np.random.default_rng(0).standard_normal(len(trainer.flat), np.float32)
        trainer.submit()
        trainer.flush(120)
        assert np.count_nonzero(trainer.flat) == 7500


def test_should_submit_is_true_after_the_interval_without_a_request_of_the_store(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.commit.pacing.STARVATION_START_SECONDS", float("inf"))
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster,
        RecordedTrainer(cluster, min_submit_interval_seconds=1.0) as trainer,
    ):
        trainer.synchronize()
        trainer.flat += 1
        start_time = time.monotonic()
        trainer.submit()
        assert trainer.wait_for_signal(120)
        assert time.monotonic() - start_time >= 1


@pytest.mark.parametrize(
    ("trainer_count", "min_seconds", "expected_seconds"), [(10, None, 5), (1200, None, 6), (10, 1, 1)]
)
def test_update_before_the_previous_result_has_the_sustained_interval(trainer_count, min_seconds, expected_seconds):
    timer = start_timer(trainer_count, 24_000, min_seconds)
    timer.record_head(0, 0.0, has_result=False)
    assert timer.get_due_time(0.1) == pytest.approx(expected_seconds)


@pytest.mark.parametrize(("download_seconds", "expected_seconds"), [(2, 5), (3, float("inf"))])
def test_no_update_precedes_its_previous_result_after_a_slow_download(download_seconds, expected_seconds):
    timer = start_timer(10, 24_000)
    for now, has_result in ((0, False), (download_seconds, False), (4, True)):
        timer.record_download(now, has_result)
    assert timer.get_due_time(0.1) == 5
    timer.record_download(4.5, False)
    assert timer.get_due_time(0.1) == expected_seconds
