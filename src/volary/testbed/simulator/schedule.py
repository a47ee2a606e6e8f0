"""The speed, link and crashes of each trainer, and which ones attack. None of it depends on the model or the rule."""

import dataclasses
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from volary.testbed.attacks import Placement, select_attackers
from volary.testbed.simulator.settings import SimulationSettings

FAST_PERIOD_SECONDS = (20.0, 30.0)
SLOW_PERIOD_SECONDS = (60.0, 900.0)
MAX_START_SECONDS = 1.0


@dataclass(frozen=True)
class TrainerTiming:
    index: int
    trainer_id: str
    work_period_seconds: float
    """0 for an attacker whose work and transfers take no time, and who chooses the buffers that it enters."""
    transfer_seconds: float = 0.0
    start_seconds: float = 0.0
    crash_times: tuple[float, ...] = ()


@dataclass(frozen=True)
class Schedule:
    trainers: list[TrainerTiming]
    attackers: list[int]


def build_schedule(settings: SimulationSettings, record_counts: Sequence[int] = ()) -> Schedule:
    """Slow banks stay honest, so that their patterns measure what the rule does to unusual honest data.

    `record_counts`, by trainer, are needed if `are_attackers_largest` is set.
    """
    trainer_ids = settings.get_trainer_ids()
    trainers = [_draw_timing(settings, index, trainer_id) for index, trainer_id in enumerate(trainer_ids)]
    candidates = trainer_ids[: settings.get_slow_banks().start * settings.trainers_per_bank]
    count = round(settings.attacker_share * settings.derive_parameters().buffer_size)
    attackers = list(map(candidates.index, select_attackers(candidates, count, settings.placement, settings.seed)))
    if settings.are_attackers_largest:
        attackers = sorted(sorted(range(len(candidates)), key=lambda index: -record_counts[index])[:count])
    for index in attackers:
        if settings.placement is Placement.FASTEST:
            trainers[index] = dataclasses.replace(trainers[index], work_period_seconds=FAST_PERIOD_SECONDS[0])
        else:
            trainers[index] = TrainerTiming(index, trainer_ids[index], 0.0)
    return Schedule(trainers, attackers)


def _draw_timing(settings: SimulationSettings, index: int, trainer_id: str) -> TrainerTiming:
    rng = np.random.default_rng([settings.seed, index, 1])
    is_slow = index // settings.trainers_per_bank in settings.get_slow_banks()
    shortest, longest = SLOW_PERIOD_SECONDS if is_slow else FAST_PERIOD_SECONDS
    period = shortest * (longest / shortest) ** rng.random()
    time = start_seconds = rng.uniform(0, MAX_START_SECONDS)
    crash_times, mean_uptime = [], settings.mean_uptime_seconds
    while mean_uptime is not None and (time := time + rng.exponential(mean_uptime)) < settings.duration_seconds:
        crash_times.append(time)
        time += settings.restart_seconds
    transfer_seconds = settings.slow_transfer_seconds if is_slow else settings.fast_transfer_seconds
    return TrainerTiming(index, trainer_id, period, transfer_seconds, start_seconds, tuple(crash_times))
