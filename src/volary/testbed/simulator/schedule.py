"""Who trains on which version and which buffer each update enters. The schedule does not depend on the model.

It follows the reference training loop: steps run in slices, each on the newest version that the trainer has; a trainer
with a pending update waits; partial work is submitted when the buffer starves or the work would become too stale.
"""

import bisect
import heapq
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from volary.store.commit.pacing import STARVATION_HORIZON_SECONDS, STARVATION_START_SECONDS
from volary.testbed.attacks import Placement, select_attackers
from volary.testbed.simulator.settings import SimulationSettings
from volary.trainer.starvation import SLOW_UPLOAD_SECONDS, compute_max_delay

FAST_PERIOD_SECONDS = (20.0, 30.0)
SLOW_PERIOD_SECONDS = (60.0, 900.0)
FAST_TRANSFER_SECONDS = 0.5
SLOW_TRANSFER_SECONDS = 5.0
"""One update up or one delta down, at 50M parameters and 2 Mbps."""
STEP_SECONDS = 1.0
SLICE_COUNT = 8
STARVATION_POLL_SECONDS = 2.0
PARTIAL_SUBMIT_STALENESS_SHARE = 0.75
ARRIVAL_CHANGE_PROGRESS = 0.25


@dataclass(frozen=True)
class Submission:
    trainer: int
    sequence: int
    base_version: int


@dataclass
class LocalWork:
    """One trainer's consecutive steps on one version."""

    trainer: int
    version: int
    start_time: float
    step_count: int = 0
    submission: Submission | None = None
    """Set if the trainer submits after these steps."""


@dataclass
class ScheduledVersion:
    seal_time: float
    submissions: list[Submission]
    """The buffer that this version merges."""
    work: list[LocalWork] = field(default_factory=list)
    """The local training on this version."""


@dataclass(frozen=True)
class Schedule:
    versions: list[ScheduledVersion]
    attackers: list[int]


@dataclass
class _Trainer:
    index: int
    rng: np.random.Generator
    period: float
    transfer_seconds: float
    is_instant: bool = False
    """An attacker whose work and transfers take no time, and who chooses the buffers that it enters."""
    is_pending: bool = False
    sequence: int = 0
    base_version: int = 0
    slice_seconds: float = 0.0
    remaining_step_count: int = 0
    work: LocalWork | None = None


def build_schedule(settings: SimulationSettings) -> Schedule:
    return _ScheduleBuilder(settings).build_schedule()


class _ScheduleBuilder:
    def __init__(self, settings: SimulationSettings) -> None:
        self._settings = settings
        self._parameters = settings.derive_parameters()
        self._slice_step_count = math.ceil(settings.local_step_count / SLICE_COUNT)
        self._now = 0.0
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._event_numbers = itertools.count()
        self._versions = [ScheduledVersion(0.0, [])]
        self._commit_times = [0.0]
        self._inbox: list[Submission] = []
        self._has_bursts = settings.placement is Placement.BURSTS
        self._next_burst_time = settings.burst_period_seconds / 2
        self._trainers = [self._create_trainer(index) for index in range(len(settings.get_trainer_ids()))]

    def build_schedule(self) -> Schedule:
        attackers = self._assign_attackers()
        for trainer in self._trainers:
            if not (trainer.is_instant and self._has_bursts):
                self._start_work(trainer, trainer.rng.uniform(0.1, 1.1))
        self._add_event(STARVATION_START_SECONDS, partial(self._check_starvation, 0))
        while self._events and self._events[0][0] <= self._settings.duration_seconds:
            self._now, _, handler = heapq.heappop(self._events)
            handler()
        return Schedule(self._versions, attackers)

    def _create_trainer(self, index: int) -> _Trainer:
        rng = np.random.default_rng([self._settings.seed, index, 1])
        is_slow = index // self._settings.trainers_per_bank in self._settings.get_slow_banks()
        shortest, longest = SLOW_PERIOD_SECONDS if is_slow else FAST_PERIOD_SECONDS
        period = shortest * (longest / shortest) ** rng.random()
        return _Trainer(index, rng, period, SLOW_TRANSFER_SECONDS if is_slow else FAST_TRANSFER_SECONDS)

    def _assign_attackers(self) -> list[int]:
        """Slow banks stay honest, so that their patterns measure what the rule does to unusual honest data."""
        settings = self._settings
        candidates = settings.get_trainer_ids()[: settings.get_slow_banks().start * settings.trainers_per_bank]
        count = round(settings.attacker_share * self._parameters.buffer_size)
        attackers = [
            candidates.index(name) for name in select_attackers(candidates, count, settings.placement, settings.seed)
        ]
        for trainer in (self._trainers[index] for index in attackers):
            trainer.is_instant = settings.placement is not Placement.FASTEST
            trainer.period = 0.0 if trainer.is_instant else FAST_PERIOD_SECONDS[0]
        return attackers

    def _add_event(self, delay: float, handler: Callable[[], None]) -> None:
        heapq.heappush(self._events, (self._now + delay, next(self._event_numbers), handler))

    def _find_local_version(self, trainer: _Trainer) -> int:
        download_start = self._now - (0 if trainer.is_instant else trainer.transfer_seconds)
        return max(0, bisect.bisect_right(self._commit_times, download_start) - 1)

    def _start_work(self, trainer: _Trainer, period_factor: float) -> None:
        if self._now >= ARRIVAL_CHANGE_PROGRESS * self._settings.duration_seconds:
            period_factor /= self._settings.arrival_rate_factor
        trainer.base_version = self._find_local_version(trainer)
        trainer.remaining_step_count = self._settings.local_step_count
        trainer.slice_seconds = trainer.period * period_factor * self._slice_step_count / trainer.remaining_step_count
        self._add_event(trainer.slice_seconds, partial(self._complete_slice, trainer, trainer.sequence))

    def _complete_slice(self, trainer: _Trainer, sequence: int) -> None:
        if sequence != trainer.sequence:
            return
        self._run_slice(trainer)
        if trainer.remaining_step_count:
            self._add_event(trainer.slice_seconds, partial(self._complete_slice, trainer, sequence))
        elif not trainer.is_pending:
            self._submit_work(trainer)

    def _run_slice(self, trainer: _Trainer) -> LocalWork:
        version = self._find_local_version(trainer) if self._settings.is_rebasing else trainer.base_version
        if trainer.work is None or trainer.work.version != version:
            trainer.work = LocalWork(trainer.index, version, self._now)
            self._versions[version].work.append(trainer.work)
        step_count = min(self._slice_step_count, trainer.remaining_step_count)
        trainer.work.step_count += step_count
        trainer.remaining_step_count -= step_count
        return trainer.work

    def _submit_work(self, trainer: _Trainer) -> None:
        """Finish the current slice, if any steps remain, and submit."""
        trainer.sequence += 1
        submission = self._run_slice(trainer).submission = Submission(
            trainer.index, trainer.sequence, trainer.base_version
        )
        trainer.is_pending, trainer.work = True, None
        if trainer.is_instant:
            self._inbox.append(submission)
        else:
            self._add_event(trainer.transfer_seconds, partial(self._receive_update, submission))
            self._start_work(trainer, trainer.rng.uniform(0.9, 1.1))

    def _receive_update(self, submission: Submission) -> None:
        self._inbox.append(submission)
        self._seal_buffer()

    def _seal_buffer(self) -> None:
        if len(self._inbox) >= self._parameters.buffer_size and len(self._versions) == len(self._commit_times):
            self._versions.append(ScheduledVersion(self._now, self._inbox))
            self._inbox = []
            self._add_event(STEP_SECONDS, self._commit_version)

    def _commit_version(self) -> None:
        self._commit_times.append(self._now)
        head = len(self._versions) - 1
        for trainer in (self._trainers[submission.trainer] for submission in self._versions[head].submissions):
            trainer.is_pending = False
            if not trainer.is_instant:
                if not trainer.remaining_step_count:
                    self._submit_work(trainer)
            elif not self._has_bursts:
                self._start_work(trainer, 1.0)
        if self._has_bursts and self._now >= self._next_burst_time:
            self._start_burst()
        for trainer in self._select_working_trainers():
            if head - trainer.base_version >= PARTIAL_SUBMIT_STALENESS_SHARE * self._parameters.max_staleness:
                self._submit_work(trainer)
        self._add_event(FAST_TRANSFER_SECONDS, self._seal_buffer)
        self._add_event(STARVATION_START_SECONDS, partial(self._check_starvation, head))

    def _start_burst(self) -> None:
        self._next_burst_time += self._settings.burst_period_seconds
        for trainer in self._trainers:
            if trainer.is_instant:
                self._start_work(trainer, 1.0)

    def _select_working_trainers(self) -> list[_Trainer]:
        return [trainer for trainer in self._trainers if not trainer.is_pending and not trainer.is_instant]

    def _check_starvation(self, head: int) -> None:
        """As in the SDK, trainers on fast links answer after random delays, so that their work periods do not align."""
        if head != len(self._versions) - 1:
            return
        pending_count, buffer_size = len(self._inbox), self._parameters.buffer_size
        elapsed_seconds = self._now - self._commit_times[-1]
        if pending_count * max(1.0, STARVATION_HORIZON_SECONDS / elapsed_seconds) >= buffer_size:
            self._add_event(STARVATION_POLL_SECONDS, partial(self._check_starvation, head))
            return
        max_delay = compute_max_delay(len(self._trainers), pending_count, buffer_size)
        for trainer in self._select_working_trainers():
            delay = trainer.rng.uniform(0, max_delay) if trainer.transfer_seconds < SLOW_UPLOAD_SECONDS else 0.0
            self._add_event(delay, partial(self._answer_starvation, trainer, head))

    def _answer_starvation(self, trainer: _Trainer, head: int) -> None:
        """The request ends with the seal."""
        if head == len(self._versions) - 1 and not trainer.is_pending:
            self._submit_work(trainer)
