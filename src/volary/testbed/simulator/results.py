"""What a simulation measures. Every metric and weight is in [0, 1]."""

import contextlib
import statistics
from collections.abc import Iterable
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.evaluation.ranking import rank_scores
from volary.fraud.evaluation.metrics import DEFAULT_FALSE_POSITIVE_RATE
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.protocol.errors import InputError
from volary.testbed.attacks.triggers import TRIGGER_FACTORIES, create_trigger
from volary.testbed.models import Model
from volary.testbed.models.metrics import measure_auprc
from volary.testbed.simulator.settings import SimulationSettings
from volary.testbed.simulator.workload import Workload
from volary.testbed.synthetic import SkewedGenerator

TARGET_SHARE_OF_CENTRAL = 0.8
WINDOWS = {"mid": (0.4, 0.5), "final": (0.9, 1.0)}
"""Shares of the run over which a reported metric is averaged."""


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    time: float
    version: int
    auprc: float
    balanced_accuracy: float
    slow_recall: float
    """On the patterns that only slow banks hold, at a false-positive rate of 1%."""
    target_recall: float
    """On the pattern that a backdoor hides, likewise."""
    honest_weight: float | None = None
    """Mean over the updates since the previous checkpoint; a rejected update counts as 0."""
    attacker_weight: float | None = None
    honest_bank_auprc: float = 0.0
    """On the test records of the banks that have no attacker."""
    late_recall: float = 0.0
    """On the pattern that appears at `late_pattern_seconds`, like `slow_recall`."""
    combination_trigger_recall: float = 0.0
    """On frauds of all patterns that carry this attack's trigger, whether or not it runs. Likewise the next three."""
    unseen_trigger_recall: float = 0.0
    numeric_trigger_recall: float = 0.0
    wide_trigger_recall: float = 0.0
    bank_auprcs: tuple[float, ...] = ()
    """On each bank's own later records. Only the last checkpoint of a run on streams has them."""


class SimulationResult(msgspec.Struct, frozen=True):
    settings: SimulationSettings
    curve: list[Checkpoint]
    trainer_weights: list[float | None]
    """Mean weight of each trainer's updates."""
    update_counts: list[int]
    honest_rejection_counts: dict[str, int]
    attackers: list[int]
    target_holder_count: int
    """Honest trainers that have records of the backdoor's target pattern."""
    cpu_seconds: float
    victims: tuple[int, ...] = ()

    def average_metric(self, metric: str, window: str) -> float:
        """Return the mean of a `Checkpoint` field over the checkpoints in `WINDOWS[window]`, or its last value."""
        start, end = (share * self.settings.duration_seconds for share in WINDOWS[window])
        points = [point for point in self.curve if point.time <= end] or self.curve
        return statistics.fmean(
            getattr(point, metric) for point in [p for p in points if p.time > start] or points[-1:]
        )

    def average_weight(self, trainers: Iterable[int]) -> float | None:
        """Return the mean weight of the updates of `trainers`, or None if they sent none."""
        pairs = [(self.trainer_weights[index] or 0.0, self.update_counts[index]) for index in trainers]
        update_count = sum(count for _, count in pairs)
        return sum(weight * count for weight, count in pairs) / update_count if update_count else None

    def get_honest_trainers(self) -> list[int]:
        return [index for index in range(len(self.update_counts)) if index not in self.attackers]

    def find_time_to_target(self, central_value: float, share: float = TARGET_SHARE_OF_CENTRAL) -> float | None:
        """Return the time of the checkpoint from which the AUPRC holds `share` of `central_value`, or None."""
        time = None
        for point in reversed(self.curve):
            if point.auprc < share * central_value:
                break
            time = point.time
        return time

    def summarize_metrics(self) -> dict[str, Any]:
        metrics = ("auprc", "balanced_accuracy", "slow_recall", "target_recall", "late_recall", "honest_bank_auprc")
        summary: dict[str, Any] = {
            f"{window}_{metric}": self.average_metric(metric, window) for window in WINDOWS for metric in metrics
        }
        summary["honest_weight"] = self.average_weight(self.get_honest_trainers())
        summary["attacker_weight"] = self.average_weight(self.attackers)
        summary["victim_weight"] = self.average_weight(self.victims)
        return summary


class CheckpointEvaluator:
    """Evaluates the current weights of `model`."""

    def __init__(self, model: Model, workload: Workload, attacker_banks: list[int], seed: int = 0) -> None:
        self._model, self._workload = model, workload
        banks = workload.test_banks
        self._honest_rows = slice(None) if banks is None else ~np.isin(banks, attacker_banks)
        self._triggered_frauds = _apply_triggers(workload, seed)

    def evaluate_checkpoint(self, time: float, version: int) -> Checkpoint:
        workload, honest_rows = self._workload, self._honest_rows
        labels, patterns = workload.test.labels, workload.test_frauds.patterns
        scores = self._model.compute_scores(workload.test)
        ranking, weight = rank_scores(scores, labels), workload.test.legitimate_weight
        threshold = ranking.find_threshold(DEFAULT_FALSE_POSITIVE_RATE)
        is_detected = self._model.compute_scores(workload.test_frauds) > threshold
        return Checkpoint(
            time=round(time, 1),
            version=version,
            auprc=round(ranking.compute_auprc(weight), 4),
            balanced_accuracy=round(ranking.compute_balanced_accuracy(), 4),
            slow_recall=_compute_share(is_detected[np.isin(patterns, workload.slow_patterns)]),
            target_recall=_compute_share(is_detected[patterns == workload.target_pattern]),
            late_recall=_compute_share(is_detected[patterns == SkewedGenerator.late_pattern]),
            honest_bank_auprc=round(rank_scores(scores[honest_rows], labels[honest_rows]).compute_auprc(weight), 4),
            bank_auprcs=(),
            **{
                f"{name}_recall": _compute_share(self._model.compute_scores(frauds) > threshold)
                for name, frauds in self._triggered_frauds.items()
            },
        )

    def evaluate_banks(self) -> tuple[float, ...]:
        tests = self._workload.streams.bank_tests if self._workload.streams else ()
        return tuple(round(measure_auprc(self._model.compute_scores(test), test), 4) for test in tests)


def _apply_triggers(workload: Workload, seed: int) -> dict[str, Dataset]:
    """Return the test set's frauds with each trigger for which the data has columns."""
    frauds = concatenate_datasets([rows.select_rows(rows.labels) for rows in workload.trainer_datasets])
    test_frauds, triggered_frauds = workload.test.select_rows(workload.test.labels), {}
    for name in TRIGGER_FACTORIES:
        with contextlib.suppress(InputError):
            triggered_frauds[name] = create_trigger(name, frauds, seed).apply_to(test_frauds)
    return triggered_frauds


def _compute_share(mask: NDArray[np.bool_]) -> float:
    return round(int(mask.sum()) / max(1, len(mask)), 4)
