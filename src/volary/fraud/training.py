"""The reference training loop: synchronize, check the version, work, submit."""

import logging
import threading
import time
from typing import Annotated, Protocol

import msgspec

from volary.configuration import Section
from volary.fraud.monitor import HoldoutMonitor
from volary.fraud.optimizer import DEFAULT_STEP_COUNT
from volary.protocol.encoding import PositiveCount
from volary.protocol.errors import UnavailableError
from volary.trainer.trainer import Trainer

logger = logging.getLogger(__name__)

_SLICE_STEP_COUNT = 8
"""Steps between two checks of `Trainer.should_submit`."""
_STOP_CHECK_SECONDS = 1.0


class WorkSchedule(Section, frozen=True, kw_only=True):
    step_count: PositiveCount = DEFAULT_STEP_COUNT
    """Local steps per update."""
    work_period_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 0.0
    """The steps of one update are spread over this time. 0 runs them at full speed."""


class Optimizer(Protocol):
    def run_steps(self, step_count: int) -> None: ...


def run_training(
    trainer: Trainer,
    optimizer: Optimizer,
    schedule: WorkSchedule | None = None,
    monitor: HoldoutMonitor | None = None,
    stop: threading.Event | None = None,
) -> None:
    """Train until `stop` is set. An outage of the store delays the loop but does not end it."""
    schedule, stop = schedule or WorkSchedule(), stop or threading.Event()
    while not stop.is_set():
        try:
            version = trainer.synchronize()
            if monitor is not None:
                monitor.check_version(version)
            _run_local_work(trainer, optimizer, schedule, stop)
            _submit_work(trainer, stop)
        except UnavailableError as error:
            logger.warning("the store is unavailable; retrying", extra={"error": str(error)})
            time.sleep(_STOP_CHECK_SECONDS)


def _run_local_work(trainer: Trainer, optimizer: Optimizer, schedule: WorkSchedule, stop: threading.Event) -> None:
    """Return after the work period, or with partial work as soon as the SDK asks for it."""
    start_time = time.monotonic()
    for first_step in range(0, schedule.step_count, _SLICE_STEP_COUNT):
        end_step = min(first_step + _SLICE_STEP_COUNT, schedule.step_count)
        optimizer.run_steps(end_step - first_step)
        deadline = start_time + schedule.work_period_seconds * end_step / schedule.step_count
        while not (trainer.should_submit() or stop.is_set()) and (timeout := deadline - time.monotonic()) > 0:
            trainer.wait_for_signal(min(timeout, _STOP_CHECK_SECONDS))
        if trainer.should_submit() or stop.is_set():
            return


def _submit_work(trainer: Trainer, stop: threading.Event) -> None:
    """Idle while the previous update is pending: more steps on the same base version would overfit the local data."""
    while not stop.is_set():
        is_deferred = trainer.has_pending_update
        if trainer.submit() is not None or not is_deferred:
            return
        trainer.wait_for_signal(_STOP_CHECK_SECONDS)
