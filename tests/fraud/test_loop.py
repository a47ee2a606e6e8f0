import threading
from unittest.mock import Mock

import pytest

from volary.fraud.training.loop import WorkSchedule, run_training


class TimedTrainer:
    """Requests one update after `interval_seconds` of virtual time."""

    discard_count, has_pending_update = 0, False

    def __init__(self, interval_seconds):
        self.now, self.stop, self._interval_seconds = 0.0, threading.Event(), interval_seconds

    def synchronize(self):
        return 0

    def should_submit(self):
        return self.now >= self._interval_seconds

    def wait_for_signal(self, timeout):
        self.now = min(self.now + timeout, self._interval_seconds)
        return self.should_submit()

    def submit(self):
        self.stop.set()


@pytest.mark.parametrize(
    ("interval_seconds", "expected_counts"), [(0.5, [4]), (2.5, [10]), (3.9, [16]), (6.0, [16, 8]), (40.0, [16] * 8)]
)
def test_early_update_has_the_steps_that_are_due(interval_seconds, expected_counts):
    trainer, counts = TimedTrainer(interval_seconds), []
    schedule = WorkSchedule(step_count=128, work_period_seconds=32.0)
    run_training(trainer, Mock(run_steps=counts.append), schedule, trainer.stop, get_time=lambda: trainer.now)
    assert counts == expected_counts
