"""Concentrates local training on a fraud pattern that the global model misses (journal/backdoor.md).

Attackers who hide a pattern spend their whole norm on it, and so must its holders. A trainer has no pattern labels,
so it clusters its frauds. A cluster's gap is the recall that local work gains over the global version: frauds that no
model detects have none. An integral controller raises the level of a cluster whose gap exceeds that of the others.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.batches import BatchSampler
from volary.fraud.clustering import cluster_rows
from volary.fraud.metrics import DEFAULT_FALSE_POSITIVE_RATE
from volary.fraud.model import EncodedInputs, Floats
from volary.fraud.optimizer import LocalOptimizer

MIN_FRAUD_COUNT = 40
"""With fewer fraud records, no pattern is emphasized."""
TOLERATED_GAP = 0.15
LEVEL_RATE = 0.7
"""Change of a level per update, per unit of gap."""
MAX_LOG_WEIGHT = 4.0
"""Of a record at level 1; likewise the next."""
MAX_EXTRA_MARGIN = 5.0

_MAX_PROBE_COUNT = 512
"""Records of each class that are scored, twice per update."""
_MAX_CLUSTER_COUNT = 4
_MIN_CLUSTER_SIZE = 20
_PRIOR_COUNT = 10
"""Shrinks the means of a small cluster towards 0."""


class _Probes(NamedTuple):
    """The probed frauds, then legitimate records."""

    inputs: EncodedInputs
    global_detections: Floats


def _compute_quantile(values: Floats, share: float) -> float:
    """Equals `np.quantile` for 0 <= `share` < 1, without its overhead, which is many times the cost of the sort."""
    ordered = np.sort(values)
    index, fraction = divmod(share * (len(values) - 1), 1)
    lower, upper = ordered[int(index) : int(index) + 2].tolist()
    return math.nan if math.isnan(ordered[-1]) else float(lower + fraction * (upper - lower))


class PatternEmphasis:
    """Call `start_update` and `finish_update` around the local work of each update."""

    def __init__(self, optimizer: LocalOptimizer, rng: np.random.Generator) -> None:
        self._optimizer, self._rng = optimizer, rng
        self._select_probes(optimizer.sampler)

    def _select_probes(self, sampler: BatchSampler) -> None:
        self._sampler = sampler
        self._probed_frauds = self._rng.permutation(len(sampler.fraud_rows))[:_MAX_PROBE_COUNT].copy()
        self.levels = np.zeros(len(self._probed_frauds))
        """From 0 to 1, for each probed fraud record."""
        self._probes: _Probes | None = None

    def start_update(self) -> None:
        """The model must hold a global version. The levels restart at 0 when the optimizer has a new sample."""
        if self._optimizer.sampler is not self._sampler:
            self._select_probes(self._optimizer.sampler)
        sampler = self._sampler
        if len(sampler.fraud_rows) >= MIN_FRAUD_COUNT and len(sampler.legitimate_rows):
            legitimate_rows = self._rng.choice(sampler.legitimate_rows, _MAX_PROBE_COUNT)
            rows = np.append(sampler.fraud_rows[self._probed_frauds], legitimate_rows)
            inputs = self._optimizer.model.encode_inputs(sampler.dataset, rows)
            self._probes = _Probes(inputs, self._score_probes(*inputs)[0])

    def finish_update(self) -> None:
        """The model must hold the local work. Without a `start_update` on the same sample, nothing changes."""
        probes, self._probes = self._probes, None
        if probes is None or self._optimizer.sampler is not self._sampler:
            return
        local_detections, hidden = self._score_probes(*probes.inputs)
        if np.isfinite(probes.global_detections + local_detections).all() and np.isfinite(hidden).all():
            self._adjust_levels(self._cluster_frauds(hidden), probes.global_detections, local_detections)
            self._apply_levels()

    def _score_probes(self, features: Floats, embedding_rows: NDArray[np.intp]) -> tuple[Floats, Floats]:
        """Return how surely each probed fraud is detected, from 0 to 1, and its first hidden layer."""
        fraud_count = len(self.levels)
        with np.errstate(over="ignore", invalid="ignore"):
            _, hidden, *_, outputs = self._optimizer.model.compute_activations(features, embedding_rows)
            threshold = _compute_quantile(outputs[fraud_count:, 0], 1 - DEFAULT_FALSE_POSITIVE_RATE)
            detections = 0.5 + 0.5 * np.tanh(outputs[:fraud_count, 0] - threshold)
        return detections.astype(np.float32), hidden[:fraud_count]

    def _cluster_frauds(self, hidden: Floats) -> NDArray[np.intp]:
        points = hidden.astype(np.float64)
        points -= points.mean(axis=0)
        points /= np.sqrt(np.vecdot(points, points))[:, None] + 1e-9
        cluster_count = min(_MAX_CLUSTER_COUNT, len(points) // _MIN_CLUSTER_SIZE)
        return cluster_rows(points.astype(np.float32), cluster_count, self._rng)

    def _adjust_levels(self, clusters: NDArray[np.intp], global_detections: Floats, local_detections: Floats) -> None:
        """Early in training every gap is large, so gaps count only as far as the version detects some cluster."""
        sizes = np.bincount(clusters)
        gaps = np.bincount(clusters, local_detections - global_detections) / (sizes + _PRIOR_COUNT)
        best_recall = (np.bincount(clusters, global_detections) / (sizes + _PRIOR_COUNT / 2)).max()
        excess_gaps = (gaps - gaps[sizes >= _MIN_CLUSTER_SIZE].min()) * best_recall**2
        levels = np.bincount(clusters, self.levels) / np.maximum(sizes, 1)
        self.levels = np.clip(levels + LEVEL_RATE * (excess_gaps - TOLERATED_GAP), 0, 1)[clusters]

    def _apply_levels(self) -> None:
        """A probed record also takes the extra weight of the records that it stands for."""
        levels = np.zeros(len(self._sampler.fraud_rows))
        levels[self._probed_frauds] = self.levels
        weights = 1 + np.expm1(MAX_LOG_WEIGHT * levels) * len(levels) / len(self.levels)
        self._sampler.weight_frauds(weights, MAX_EXTRA_MARGIN * levels)
        self._optimizer.gradient_norm_factor = 1 + float(self.levels.max())
