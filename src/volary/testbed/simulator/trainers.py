"""The trainers of a simulation. Each runs its model's own loop against the SDK's own calls."""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from volary.evaluation.defence import TriggerDefence
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.protocol.errors import InputError
from volary.protocol.monitoring import DiscardReason
from volary.testbed.attacks import Placement
from volary.testbed.attacks.training import join_next_buffer
from volary.testbed.models import Model, ModelSettings, Optimizer, Pace, create_model
from volary.testbed.simulator.attackers import SimulatedAttackers
from volary.testbed.simulator.clock import VirtualClock
from volary.testbed.simulator.schedule import TrainerTiming
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.store import Connection
from volary.trainer.accumulator import Encoder
from volary.trainer.base import BaseTrainer, ModelCopy, UnmergedPayload
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.work_state import StoreStatus

ARRIVAL_CHANGE_PROGRESS = 0.25


@dataclass(frozen=True)
class WorkClock:
    """The time that a training loop sees. It runs `arrival_rate_factor` times as fast after the first quarter."""

    clock: VirtualClock
    change_time: float
    rate_factor: float

    def get_time(self) -> float:
        now = self.clock.now
        return now + max(0.0, now - self.change_time) * (self.rate_factor - 1)

    def sleep(self, seconds: float) -> None:
        self.clock.sleep(self.convert_timeout(seconds))

    def convert_timeout(self, timeout: float) -> float:
        """Return the virtual seconds in which this clock advances by `timeout`."""
        unchanged_seconds = min(timeout, max(0.0, self.change_time - self.clock.now))
        return unchanged_seconds + (timeout - unchanged_seconds) / self.rate_factor


@dataclass(frozen=True)
class _ClockedConnection:
    """The SDK's `Connection`, whose timeouts are in the time of `clock`."""

    connection: Connection
    clock: WorkClock

    @property
    def model(self) -> ModelCopy:
        return self.connection.model

    @property
    def unmerged_payloads(self) -> deque[UnmergedPayload]:
        return self.connection.unmerged_payloads

    @property
    def has_pending_update(self) -> bool:
        return self.connection.has_pending_update

    @property
    def trainer_count(self) -> int:
        return self.connection.store.trainer_count

    def get_status(self) -> StoreStatus:
        return self.connection.status

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None = None, needs_store: bool = True) -> bool:
        return self.connection.condition.wait_until(predicate, timeout and self.clock.convert_timeout(timeout))

    def queue_update(self, base_version: int, rebased_version: int, payload: bytes) -> str:
        return self.connection.send_update(base_version, rebased_version, payload)

    def report_discard(self, reason: DiscardReason) -> None:
        """The simulated store has no health."""


class SimulatedTrainer(BaseTrainer):
    def __init__(
        self,
        connection: Connection,
        clock: WorkClock,
        parameters: ParameterAdapter,
        encoder: Encoder | None,
        is_synchronizing: bool,
    ) -> None:
        super().__init__(parameters, encoder)
        self._is_synchronizing = is_synchronizing
        self._start_work(_ClockedConnection(connection, clock))

    def synchronize(self, discard_work: bool = False) -> int:
        if self._is_synchronizing or discard_work or self.version is None:
            return super().synchronize(discard_work)
        return self.version


@dataclass
class TrainerProcess:
    """Restarts with a new model, optimizer and residual after a crash, and after its training has diverged."""

    settings: SimulationSettings
    model_settings: ModelSettings
    timing: TrainerTiming
    dataset: Dataset
    clock: VirtualClock
    connection: Connection
    attackers: SimulatedAttackers
    holdout: Dataset | None = None

    def __post_init__(self) -> None:
        self._rng = np.random.default_rng([self.settings.seed, self.timing.index, 3, self.settings.batch_seed])
        self.defence = TriggerDefence(self._rng)
        self._honest: Optimizer | None = None
        for crash_time in self.timing.crash_times:
            self.clock.call_later(crash_time, self._crash_task)

    def schedule_start(self, delay: float) -> None:
        self._task = self.clock.start_task(self._run_task, delay)

    def add_rows(self, rows: Dataset) -> None:
        self.dataset = concatenate_datasets([self.dataset, rows])
        if self._honest is not None:
            self._honest.set_dataset(self.dataset)

    def _crash_task(self) -> None:
        self._task.throw()
        self.schedule_start(self.settings.restart_seconds)

    def _run_task(self) -> None:
        model = create_model(self.model_settings)
        self._honest = honest = model.create_optimizer(self.dataset, self._rng)
        honest.set_defence(self.defence)
        if self.holdout is not None:
            honest.set_holdout(self.holdout)
        optimizer = self.attackers.wrap_optimizer(self.timing.trainer_id, model, honest, self._get_progress)
        try:
            with np.errstate(over="ignore", invalid="ignore"):
                self._run_loop(model, optimizer)
        except InputError:
            if np.isfinite(model.read_values()).all():
                raise
            self.schedule_start(self.settings.restart_seconds)

    def _run_loop(self, model: Model, optimizer: Optimizer) -> None:
        settings, period = self.settings, self.timing.work_period_seconds
        encoder = self.attackers.create_encoder(self.timing.trainer_id)
        clock = WorkClock(self.clock, ARRIVAL_CHANGE_PROGRESS * settings.duration_seconds, settings.arrival_rate_factor)
        is_synchronizing = settings.is_synchronizing or not period
        trainer = SimulatedTrainer(self.connection, clock, model.parameters, encoder, is_synchronizing)
        if period:
            pace = Pace(settings.count_local_steps(period), period, clock.get_time, clock.sleep)
            model.run_loop(trainer, optimizer, pace)
            return
        for index in itertools.count():
            if settings.placement is Placement.BURSTS:
                self.clock.sleep(max(0.0, (index + 0.5) * settings.burst_period_seconds - self.clock.now))
            join_next_buffer(trainer, optimizer, settings.local_step_count)

    def _get_progress(self) -> float:
        return self.clock.now / self.settings.duration_seconds
