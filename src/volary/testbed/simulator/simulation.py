"""Runs one simulation from its settings."""

import statistics
import time
from collections import Counter, defaultdict

import msgspec
import numpy as np

from volary.codec.layout import Layout
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.baselines import train_baseline
from volary.protocol.chain import VersionRecord
from volary.testbed.simulator.chain import SimulatedChain, StepFunction
from volary.testbed.simulator.results import WINDOWS, Checkpoint, CheckpointEvaluator, SimulationResult
from volary.testbed.simulator.schedule import Schedule, build_schedule
from volary.testbed.simulator.settings import CENTRAL, SimulationSettings
from volary.testbed.simulator.trainers import SimulatedTrainers
from volary.testbed.simulator.workload import create_workload, find_target_holders, find_victims, limit_target_holders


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


def run_simulation(settings: SimulationSettings, step_function: StepFunction | None = None) -> SimulationResult:
    """`step_function` replaces `settings.step_function`; wrap `run_step` to observe every step."""
    start_seconds = time.process_time()
    workload, schedule = create_workload(settings), build_schedule(settings)
    datasets = limit_target_holders(workload, schedule.attackers, settings.target_holder_count)
    specification = design_model(workload.schema, settings.parameter_count, settings.seed)
    log = _WeightLog(settings.get_trainer_ids(), schedule.attackers)
    attacker_banks = [trainer // settings.trainers_per_bank for trainer in schedule.attackers]
    curve = []
    if settings.rule == CENTRAL:
        model = train_baseline(specification, datasets, workload.test, settings.seed)
        evaluator = CheckpointEvaluator(model, workload, attacker_banks)
        curve.append(evaluator.evaluate_checkpoint(settings.duration_seconds, 0))
    else:
        model = FraudModel(specification)
        chain = SimulatedChain(settings, Layout(specification.tensor_shapes), model.flat, step_function)
        trainers = SimulatedTrainers(settings, specification, datasets, schedule.attackers, workload.target_pattern)
        evaluator = CheckpointEvaluator(model, workload, attacker_banks)
        checkpoint_versions = _select_checkpoint_versions(schedule, settings)
        for version, scheduled in enumerate(schedule.versions):
            if version:
                progress = scheduled.seal_time / settings.duration_seconds
                updates = trainers.collect_updates(scheduled.submissions, version - 1, model.flat, progress)
                record = chain.commit_version(version, scheduled.seal_time, updates)
                log.add_record(record)
                trainers.observe_weights(_collect_weights(record))
            if version in checkpoint_versions:
                curve.append(log.annotate_checkpoint(evaluator.evaluate_checkpoint(scheduled.seal_time, version)))
            for work in scheduled.work:
                trainers.run_work(work, model.flat)
    return SimulationResult(
        settings=settings,
        curve=curve,
        trainer_weights=[round(statistics.fmean(weights), 4) if weights else None for weights in log.weights.values()],
        update_counts=[len(weights) for weights in log.weights.values()],
        honest_rejection_counts=dict(log.honest_rejection_counts),
        attackers=schedule.attackers,
        victims=tuple(find_victims(datasets, workload.target_pattern, schedule.attackers)),
        target_holder_count=len(find_target_holders(datasets, workload.target_pattern, schedule.attackers)),
        cpu_seconds=round(time.process_time() - start_seconds, 1),
    )


def _select_checkpoint_versions(schedule: Schedule, settings: SimulationSettings) -> set[int]:
    """Evenly spaced versions, half as many geometrically spaced ones for the time to target, and all of the WINDOWS."""
    last_version, checkpoint_count = len(schedule.versions) - 1, settings.checkpoint_count
    progress = np.array([version.seal_time for version in schedule.versions]) / settings.duration_seconds
    window_versions = [np.flatnonzero((start < progress) & (progress <= end)) for start, end in WINDOWS.values()]
    early_versions = np.geomspace(1, max(1, last_version / 3), checkpoint_count // 2)
    versions = np.concatenate(
        [np.linspace(last_version, 0, checkpoint_count, endpoint=False), early_versions, *window_versions]
    )
    return set(versions.round().astype(int).tolist())
