"""Concentrates local training on a fraud pattern that the global model misses (journal/backdoor.md).

Attackers who hide a pattern spend their whole norm on it, and so must its holders. A trainer has no pattern labels,
so it clusters its frauds. A cluster's gap is the detection that local work gains over the global version: frauds that
no model detects have none. An integral controller raises the level of a cluster whose gap exceeds that of the others.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.fraud.evaluation.metrics import DEFAULT_FALSE_POSITIVE_RATE
from volary.fraud.model.network import EncodedInputs, Floats
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.clustering import cluster_rows
from volary.fraud.training.optimizer import LocalOptimizer

MIN_FRAUD_COUNT = 40
"""With fewer fraud records, no pattern is emphasized."""
DETECTION_MARGIN = 5.0
"""In log odds above the threshold, like the next. A backdoor flattens a pattern's scores before it costs recall."""
DETECTION_WIDTH = 3.0
SETTLED_DETECTION = 0.5
"""Early in training every gap is large, so gaps count in full only once the version detects some cluster this well."""
SUFFICIENT_DETECTION = 0.6
"""The level of a cluster that the version detects better than this falls, whatever its gap."""
TOLERATED_GAP = 0.14
LEVEL_RATE = 0.85
"""Change of a level per update, per unit of gap."""
MAX_LOG_WEIGHT = 4.0
"""Of a record at level 1."""
MAX_NORM_FACTOR = 4.0
"""Of the gradient clip at level 1."""
MIN_URGENT_LEVEL = 0.4
MARGINAL_SHARE = 0.35
"""Of a cluster's records, the lowest scored. They are not emphasized, because other banks would undo that work."""

_MAX_PROBE_COUNT = 512
"""Records of each class that are scored, twice per update."""
_MAX_CLUSTER_COUNT = 4
_MIN_CLUSTER_SIZE = 20
_PRIOR_COUNT = 10
"""Shrinks the means of a small cluster towards 0."""


class _Probes(NamedTuple):
    """The probed frauds, then legitimate records."""

    inputs: EncodedInputs
    global_margins: Floats


def _compute_detections(margins: Floats) -> NDArray[np.float64]:
    """Return how surely each record is detected, from 0 to 1."""
    return 0.5 + 0.5 * np.tanh((margins - DETECTION_MARGIN) / DETECTION_WIDTH, dtype=np.float64)


def _find_core_records(clusters: NDArray[np.intp], margins: Floats) -> NDArray[np.bool_]:
    """Return False for the MARGINAL_SHARE of each cluster with the lowest `margins`."""
    sizes = np.bincount(clusters)
    ranks = np.lexsort((margins, clusters)).argsort() - (sizes.cumsum() - sizes)[clusters]
    is_core: NDArray[np.bool_] = ranks + 0.5 > MARGINAL_SHARE * sizes[clusters]
    return is_core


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
        local_margins, hidden = self._score_probes(*probes.inputs)
        if all(np.isfinite(values).all() for values in (probes.global_margins, local_margins, hidden)):
            clusters = self._cluster_frauds(hidden)
            self._adjust_levels(clusters, *map(_compute_detections, (probes.global_margins, local_margins)))
            self._apply_levels(_find_core_records(clusters, local_margins))

    def compute_urgency(self) -> float:
        """Return how far the highest level is from MIN_URGENT_LEVEL towards 1, from 0 to 1."""
        return (float(self.levels.max(initial=MIN_URGENT_LEVEL)) - MIN_URGENT_LEVEL) / (1 - MIN_URGENT_LEVEL)

    def _score_probes(self, features: Floats, embedding_rows: NDArray[np.intp]) -> tuple[Floats, Floats]:
        """Return each probed fraud's score above the threshold, and its first hidden layer."""
        fraud_count = len(self.levels)
        with np.errstate(over="ignore", invalid="ignore"):
            _, hidden, *_, outputs = self._optimizer.model.compute_activations(features, embedding_rows)
            threshold = _compute_quantile(outputs[fraud_count:, 0], 1 - DEFAULT_FALSE_POSITIVE_RATE)
            return outputs[:fraud_count, 0] - threshold, hidden[:fraud_count]

    def _cluster_frauds(self, hidden: Floats) -> NDArray[np.intp]:
        points = hidden.astype(np.float64)
        points -= points.mean(axis=0)
        points /= np.sqrt(np.vecdot(points, points))[:, None] + 1e-9
        cluster_count = min(_MAX_CLUSTER_COUNT, len(points) // _MIN_CLUSTER_SIZE)
        return cluster_rows(points.astype(np.float32), cluster_count, self._rng)

    def _adjust_levels(
        self, clusters: NDArray[np.intp], global_detections: NDArray[np.float64], local_detections: NDArray[np.float64]
    ) -> None:
        sizes = np.bincount(clusters)
        gaps = np.bincount(clusters, local_detections - global_detections) / (sizes + _PRIOR_COUNT)
        detection_sums = np.bincount(clusters, global_detections)
        best_detection = (detection_sums / (sizes + _PRIOR_COUNT / 2)).max()
        common_gap = max(gaps[sizes >= _MIN_CLUSTER_SIZE].min(), 0.0)  # Emphasis makes other clusters' gaps negative.
        excess_gaps = (gaps - common_gap) * min(best_detection / SETTLED_DETECTION, 1) ** 2
        shortfalls = SUFFICIENT_DETECTION - detection_sums / np.maximum(sizes, 1)
        levels = np.bincount(clusters, self.levels) / np.maximum(sizes, 1)
        self.levels = np.clip(levels + LEVEL_RATE * np.minimum(excess_gaps - TOLERATED_GAP, shortfalls), 0, 1)[clusters]

    def _apply_levels(self, is_core: NDArray[np.bool_]) -> None:
        """A probed record also takes the extra weight of the records that it stands for."""
        weights = np.ones(len(self._sampler.fraud_rows))
        represented_count = len(weights) / (len(self.levels) * (1 - MARGINAL_SHARE))
        weights[self._probed_frauds] += is_core * np.expm1(MAX_LOG_WEIGHT * self.levels) * represented_count
        self._sampler.weight_frauds(weights)
        self._optimizer.gradient_norm_factor = 1 + (MAX_NORM_FACTOR - 1) * float(self.levels.max())
