import time

import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.trainer.submit_interval import SubmitTimer, compute_submit_interval

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("trainer_count", "payload_size", "upload_seconds", "expected_seconds"),
    [
        (100, 24_000, 0.1, 5),
        (1200, 24_000, 0.1, 9.6),
        (5000, 24_000, 0.1, 20),
        (10, 1_100_000, 0.1, 20),
        (10, 0, 8, 32),
    ],
    ids=["small", "large_roster", "largest_roster", "large_model", "slow_link"],
)
def test_interval_respects_each_budget(trainer_count, payload_size, upload_seconds, expected_seconds):
    assert compute_submit_interval(5, trainer_count, payload_size, upload_seconds) == pytest.approx(expected_seconds)


def test_timer_starts_with_the_work_and_shifts_only_the_first_update():
    timer = SubmitTimer(10, first_share=0.5)
    assert timer.get_due_time(0) == float("inf")
    timer.record_start(100, 4, 1000)
    assert timer.get_due_time(0) == 105
    timer.record_update(107, 4, 1000)
    assert timer.get_due_time(0) == 117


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
