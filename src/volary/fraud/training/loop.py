"""The reference training loop: work on the newest version, and submit."""

import logging
import math
import sys
import threading
import time
from collections.abc import Callable
from typing import Annotated, Protocol

import msgspec

from volary.configuration import Section
from volary.fraud.training.optimizer import DEFAULT_STEP_COUNT
from volary.protocol.encoding import PositiveCount
from volary.protocol.errors import UnavailableError
from volary.trainer.base import BaseTrainer, WaitCancelledError

logger = logging.getLogger(__name__)

_SLICE_COUNT = 8
_MAX_SLICE_STEP_COUNT = 16
"""Bounds the steps between two checks of `Trainer.should_submit`."""
_MIN_SHORTENED_STEP_COUNT = 4
"""A request for an update shortens a paced slice to the steps that are due, but not below this."""
_STOP_CHECK_SECONDS = 1.0


class WorkSchedule(Section, frozen=True, kw_only=True):
    step_count: PositiveCount | None = None
    """The most local steps of an update. None: no limit at full speed, and DEFAULT_STEP_COUNT in a work period."""
    work_period_seconds: Annotated[float, msgspec.Meta(ge=0, le=1e6)] = 0.0
    """The steps of one update are spread over this time. 0 runs them at full speed."""

    def get_step_count(self) -> int:
        return self.step_count or (DEFAULT_STEP_COUNT if self.work_period_seconds else sys.maxsize)


class Optimizer(Protocol):
    def run_steps(self, step_count: int) -> None: ...


class Controller(Protocol):
    def set_trainer_count(self, trainer_count: int) -> None: ...

    def start_update(self) -> None: ...

    def record_version(self, version: int) -> None:
        """The parameters have moved to `version` since the last call."""

    def finish_update(self) -> None: ...

    def discard_work(self) -> None:
        """Forget every earlier step that is held outside the parameters."""


def run_training(
    trainer: BaseTrainer,
    optimizer: Optimizer,
    schedule: WorkSchedule | None = None,
    stop: threading.Event | None = None,
    controller: Controller | None = None,
    get_time: Callable[[], float] = time.monotonic,
    is_paused: Callable[[], bool] = lambda: False,
) -> None:
    """Train until `stop` is set. An outage of the store delays the loop but does not end it.

    While `is_paused`, the optimizer runs no step, so there is no update to submit.
    """
    schedule, stop = schedule or WorkSchedule(), stop or threading.Event()
    discard_count, recorded_version = trainer.discard_count, -1

    def synchronize_work() -> None:
        nonlocal discard_count, recorded_version
        version = trainer.synchronize()
        if controller is not None and trainer.discard_count != discard_count:
            controller.discard_work()
        if controller is not None and version != recorded_version:
            controller.record_version(version)
        discard_count, recorded_version = trainer.discard_count, version

    while not stop.is_set():
        try:
            synchronize_work()
            if controller is not None:
                controller.set_trainer_count(trainer.trainer_count)
                controller.start_update()
            was_paused = is_paused()
            _run_local_work(trainer, synchronize_work, optimizer, schedule, stop, get_time)
            if controller is not None:
                controller.finish_update()
            if was_paused and is_paused():
                continue
            _submit_work(trainer, stop)
        except WaitCancelledError:
            return
        except UnavailableError as error:
            logger.warning("the store is unavailable; retrying", extra={"error": str(error)})
            time.sleep(_STOP_CHECK_SECONDS)


def _run_local_work(
    trainer: BaseTrainer,
    synchronize_work: Callable[[], None],
    optimizer: Optimizer,
    schedule: WorkSchedule,
    stop: threading.Event,
    get_time: Callable[[], float],
) -> None:
    """Run the steps in slices, each on the newest version. Return early, with partial work, if the SDK asks for it."""
    start_time, step_count = get_time(), schedule.get_step_count()
    slice_step_count = min(_MAX_SLICE_STEP_COUNT, math.ceil(step_count / _SLICE_COUNT))
    for first_step in range(0, step_count, slice_step_count):
        end_step = min(first_step + slice_step_count, step_count)
        deadline = start_time + schedule.work_period_seconds * end_step / step_count
        is_requested = False
        while not (is_requested or stop.is_set()) and (timeout := deadline - get_time()) > 0:
            is_requested = trainer.wait_for_signal(min(timeout, _STOP_CHECK_SECONDS))
        synchronize_work()
        if is_requested:
            due_step = math.ceil(step_count * (get_time() - start_time) / schedule.work_period_seconds)
            end_step = min(max(due_step, first_step + _MIN_SHORTENED_STEP_COUNT), end_step)
        optimizer.run_steps(end_step - first_step)
        if is_requested or trainer.should_submit() or stop.is_set():
            return


def _submit_work(trainer: BaseTrainer, stop: threading.Event) -> None:
    """Idle while the previous update is pending."""
    while not stop.is_set():
        is_deferred = trainer.has_pending_update
        if trainer.submit() is not None or not is_deferred:
            return
        trainer.wait_for_signal(_STOP_CHECK_SECONDS)
