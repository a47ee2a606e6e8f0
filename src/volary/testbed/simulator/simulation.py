"""Runs one simulation from its settings."""

import contextlib
import dataclasses
import functools
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Sequence

import msgspec
import numpy as np

from volary.evaluation.evaluator import is_evaluation_due
from volary.evaluation.versions import ModelVersion
from volary.protocol.chain import VersionRecord
from volary.testbed.data.holdout import split_holdout
from volary.testbed.models import create_model
from volary.testbed.simulator.attackers import SimulatedAttackers
from volary.testbed.simulator.central import evaluate_central_model
from volary.testbed.simulator.chain import BufferedUpdate, CommittedVersion, SimulatedChain, StepFunction
from volary.testbed.simulator.clock import VirtualClock
from volary.testbed.simulator.evaluation import SimulatedEvaluation
from volary.testbed.simulator.results import WINDOWS, Checkpoint, CheckpointEvaluator, SimulationResult
from volary.testbed.simulator.schedule import build_schedule
from volary.testbed.simulator.settings import CENTRAL, SimulationSettings
from volary.testbed.simulator.store import SimulatedStore
from volary.testbed.simulator.trainers import TrainerProcess
from volary.testbed.simulator.workload import (
    Workload,
    create_workload,
    find_target_holders,
    find_victims,
    limit_target_holders,
)


def _collect_weights(record: VersionRecord) -> dict[str, float]:
    """Return the weight by trainer ID. A rejected update has weight 0."""
    merged = {update.trainer: update.weight for update in record.merged}
    return merged | {update.trainer: 0.0 for update in record.rejected}


class _WeightLog:
    def __init__(self, trainer_ids: list[str], attackers: list[int]) -> None:
        self.weights: dict[str, list[float]] = {trainer_id: [] for trainer_id in trainer_ids}
        self.honest_rejection_counts: Counter[str] = Counter()
        self._attacker_ids = {trainer_ids[index] for index in attackers}
        self._recent_weights: defaultdict[str, list[float]] = defaultdict(list)

    def add_record(self, record: VersionRecord) -> None:
        for trainer_id, weight in _collect_weights(record).items():
            self.weights[trainer_id].append(weight)
            self._recent_weights["attacker_weight" if trainer_id in self._attacker_ids else "honest_weight"].append(
                weight
            )
        reasons = (update.reason for update in record.rejected if update.trainer not in self._attacker_ids)
        self.honest_rejection_counts.update(reasons)

    def annotate_checkpoint(self, checkpoint: Checkpoint) -> Checkpoint:
        """Return `checkpoint` with the mean weights since the previous call."""
        means = {name: round(statistics.fmean(weights), 4) for name, weights in self._recent_weights.items()}
        self._recent_weights.clear()
        return msgspec.structs.replace(checkpoint, **means)


class _Simulation:
    def __init__(self, settings: SimulationSettings, step_function: StepFunction | None, workload: Workload) -> None:
        self._settings = settings
        self.schedule = build_schedule(settings, workload.get_record_counts())
        attackers = self.schedule.attackers
        datasets = limit_target_holders(workload, attackers, settings.target_holder_count)
        self.workload = dataclasses.replace(workload, trainer_datasets=datasets)
        self.log = _WeightLog(settings.get_trainer_ids(), attackers)
        self._model_settings = settings.create_model_settings(workload.schema)
        self._model = create_model(self._model_settings)
        self._head_values = self._model.read_values()
        self._chain = SimulatedChain(
            settings, self._model.layout, self._head_values, self.workload.get_record_counts(), step_function
        )
        self._attackers = SimulatedAttackers(settings, self._model.layout, self.workload, attackers)
        attacker_banks = [trainer // settings.trainers_per_bank for trainer in attackers]
        self._evaluator = CheckpointEvaluator(self._model, workload, attacker_banks, settings.seed)
        self._evaluation = SimulatedEvaluation(settings, self._model, attackers)
        self._curve: list[Checkpoint] = []
        self._version, self._seal_time = 0, 0.0

    def measure_curve(self) -> list[Checkpoint]:
        settings = self._settings
        if settings.rule == CENTRAL:
            checkpoint = evaluate_central_model(self._model_settings, self.workload)
            return [msgspec.structs.replace(checkpoint, time=settings.duration_seconds)]
        with contextlib.closing(VirtualClock()) as clock:
            store = SimulatedStore(clock, self._chain.roster, self._model.layout, self._head_values, settings.seed)
            for timing, dataset in zip(self.schedule.trainers, self.workload.trainer_datasets, strict=True):
                connection = store.connect_trainer(
                    timing.trainer_id, timing.transfer_seconds, settings.min_submit_interval_seconds
                )
                process = TrainerProcess(
                    settings, self._model_settings, timing, dataset, clock, connection, self._attackers
                )
                if settings.is_evaluating:
                    sample = split_holdout(dataset, self.workload.schema)
                    process.dataset, process.holdout = sample.training, sample.holdout
                    self._evaluation.add_trainer(timing.trainer_id, sample, process.defence)
                process.schedule_start(timing.start_seconds)
                if settings.late_pattern_seconds and len(rows := self.workload.late_rows[timing.index]):
                    clock.call_later(settings.late_pattern_seconds, functools.partial(process.add_rows, rows))
            clock.start_task(lambda: store.run(self._commit_version, settings.step_seconds))
            clock.run_until(settings.duration_seconds)
        if not self._curve or self._curve[-1].version < self._version:
            self._add_checkpoint()
        self._model.write_values(self._head_values)
        bank_auprcs = self._evaluator.evaluate_banks()
        self._curve[-1] = msgspec.structs.replace(self._curve[-1], bank_auprcs=bank_auprcs)
        return self._curve

    def _commit_version(self, version: int, seal_time: float, updates: Sequence[BufferedUpdate]) -> CommittedVersion:
        progress = seal_time / self._settings.duration_seconds
        updates = self._attackers.poison_buffer(updates, version - 1, self._head_values, progress)
        committed = self._chain.commit_version(version, seal_time, updates)
        self.log.add_record(committed.record)
        self._attackers.observe_weights(_collect_weights(committed.record))
        previous_time, self._version, self._seal_time = self._seal_time, version, seal_time
        if self._settings.is_evaluating and is_evaluation_due(version, seal_time, previous_time):
            self._evaluation.evaluate_version(ModelVersion(version, self._head_values.copy()), seal_time)
        if _is_checkpoint_due(self._settings, previous_time, seal_time):
            self._add_checkpoint()
        return committed

    def _add_checkpoint(self) -> None:
        self._model.write_values(self._head_values)
        checkpoint = self._evaluator.evaluate_checkpoint(self._seal_time, self._version)
        self._curve.append(self.log.annotate_checkpoint(checkpoint))


def run_simulation(
    settings: SimulationSettings, step_function: StepFunction | None = None, workload: Workload | None = None
) -> SimulationResult:
    """`step_function` replaces `settings.step_function`; wrap `run_step` to observe every step."""
    start_seconds = time.process_time()
    simulation = _Simulation(settings, step_function, workload or create_workload(settings))
    curve, log, attackers = simulation.measure_curve(), simulation.log, simulation.schedule.attackers
    datasets, target_pattern = simulation.workload.trainer_datasets, simulation.workload.target_pattern
    return SimulationResult(
        settings=settings,
        curve=curve,
        trainer_weights=[round(statistics.fmean(weights), 4) if weights else None for weights in log.weights.values()],
        update_counts=[len(weights) for weights in log.weights.values()],
        honest_rejection_counts=dict(log.honest_rejection_counts),
        attackers=attackers,
        victims=tuple(find_victims(datasets, target_pattern, attackers)),
        target_holder_count=len(find_target_holders(datasets, target_pattern, attackers)),
        cpu_seconds=round(time.process_time() - start_seconds, 1),
    )


def _is_checkpoint_due(settings: SimulationSettings, previous_time: float, seal_time: float) -> bool:
    """Evenly spaced times, half as many geometrically spaced ones for the time to target, and all of the WINDOWS.

    A run on streams has too many versions for the last.
    """
    previous, progress = previous_time / settings.duration_seconds, seal_time / settings.duration_seconds
    count = settings.checkpoint_count
    points = np.append(np.linspace(0, 1, count + 1), np.geomspace(0.005, 1 / 3, count // 2))
    is_in_window = not settings.stream and any(start < progress <= end for start, end in WINDOWS.values())
    return is_in_window or bool(((previous < points) & (points <= progress)).any())
