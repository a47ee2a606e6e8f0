"""Sets how often a batch takes a value from another record of its class (journal/bugs/few-frauds-were-memorized.md).

A network memorizes a fraud by the combination of its values. Swaps break such combinations, and keep each column's
distribution in each class. They also blur true patterns, so they are only as frequent as the holdout justifies.

Invariants: a column that depends on another one is never swapped, since a mismatch of the two can be the sign of fraud,
and a few legitimate records with it would erase that pattern. The holdout affects training only through one
probability, and no gradient is computed on it.
"""

import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import compute_fingerprints
from volary.fraud.model.network import Floats, FraudModel
from volary.fraud.training.batches import BatchSampler

MAX_SWAP_PROBABILITY = 0.7
MIN_SWAP_PROBABILITY = 0.01
"""A lower one is rounded to 0, since batches with swaps take longer to draw."""
FULL_SWAP_FRAUD_COUNT = 1500
"""A trainer's frauds times the number of trainers. Above this the probability falls in proportion: more frauds are
memorized less, and a pattern that is newer than the holdout looks memorized."""
HALF_EVIDENCE_FRAUD_COUNT = 2
"""Held-out frauds at which the probability is halved, since their mean is noisy."""
NEGLIGIBLE_INTERACTION = 0.1
"""In log odds."""
MEASUREMENT_WEIGHT = 0.3
"""Of each update's measurement in the moving average."""
MAX_DEPENDENCE_SCORE = 4.5
"""In standard errors of a correlation."""
MAX_GROUP_SCORE = 5.5
"""In standard errors of a group's mean. It is higher, since there are many groups."""
MIN_LEGITIMATE_COUNT = 1000
"""Fewer records could hide a dependence."""
MAX_COLUMN_COUNT = 256
"""The search for dependences delays an update, by a time that grows with the square of the column count."""

_PAIR_COUNT = 64
_DEPENDENCE_ROW_COUNT = 8192
_MAX_STANDARD_SCORE = 2.0
_NUMERIC_GROUP_SIZE = 64


class SwapSchedule:
    """An *interaction* is the mean score that two frauds lose by exchanging half of their values.

    It is exactly 0 for an additive model, however hard the frauds are, so a few held-out ones suffice. Memorization
    raises it only for the trained ones.
    """

    def __init__(self, model: FraudModel) -> None:
        self._model, self._rng = model, np.random.default_rng(0)
        self._held_out_frauds: Dataset | None = None
        self._interactions = np.zeros(2)
        """Of the trained and the held-out frauds."""
        self._is_swappable: NDArray[np.bool_] | None = None
        """By column. It is computed when it is first needed after a change of the records."""

    def set_holdout(self, holdout: Dataset | None) -> None:
        self._held_out_frauds = None if holdout is None else holdout.select_rows(holdout.labels)
        self._is_swappable = None

    def measure_probabilities(self, sampler: BatchSampler, trainer_count: int) -> Floats | None:
        """Return one for each column, or None if nothing is to be swapped. Call it once per update."""
        frauds, trained_count = self._held_out_frauds, len(sampler.fraud_rows)
        if frauds is None or min(len(frauds), trained_count) < 2 or len(sampler.legitimate_rows) < MIN_LEGITIMATE_COUNT:
            return None
        limit = MAX_SWAP_PROBABILITY * len(frauds) / (len(frauds) + HALF_EVIDENCE_FRAUD_COUNT)
        limit /= max(1.0, trained_count * trainer_count / FULL_SWAP_FRAUD_COUNT)
        if limit < MIN_SWAP_PROBABILITY:
            return None
        if self._is_swappable is None:
            self._is_swappable = find_independent_columns(sampler.dataset, sampler.legitimate_rows, self._rng)
            self._is_swappable &= find_independent_columns(sampler.dataset, sampler.fraud_rows, self._rng)
        if not self._is_swappable.any():
            return None
        interactions = (
            self._measure_interaction(sampler.dataset, sampler.fraud_rows, self._is_swappable),
            self._measure_interaction(frauds, np.arange(len(frauds)), self._is_swappable),
        )
        if np.isfinite(interactions).all():
            self._interactions += MEASUREMENT_WEIGHT * (interactions - self._interactions)
        trained, held_out = self._interactions.tolist()
        memorized_share = min(max((trained - held_out) / (max(trained, 0) + NEGLIGIBLE_INTERACTION), 0.0), 1.0)
        probability = np.float32(limit * memorized_share**3)
        return self._is_swappable * probability if probability >= MIN_SWAP_PROBABILITY else None

    def _measure_interaction(
        self, dataset: Dataset, rows: NDArray[np.integer], is_swappable: NDArray[np.bool_]
    ) -> float:
        first = self._rng.integers(len(rows), size=_PAIR_COUNT)
        second = (first + self._rng.integers(1, len(rows), size=_PAIR_COUNT)) % len(rows)
        records = dataset.select_rows(rows[np.concatenate([first, second])])
        is_exchanged = np.tile(is_swappable & (self._rng.random((_PAIR_COUNT, len(is_swappable))) < 0.5), (2, 1))
        masks = np.hsplit(is_exchanged, [records.numeric.shape[1]])
        numeric, categorical = (
            np.where(mask, np.roll(values, _PAIR_COUNT, axis=0), values)
            for mask, values in zip(masks, records.get_arrays(), strict=False)
        )
        swapped = replace(records, numeric=numeric, categorical=categorical)
        with np.errstate(over="ignore", invalid="ignore"):
            return float(np.mean(self._model.compute_scores(records) - self._model.compute_scores(swapped)))


def find_independent_columns(
    dataset: Dataset, rows: NDArray[np.integer], rng: np.random.Generator
) -> NDArray[np.bool_]:
    """Return which columns, the numeric ones first, show no dependence on any other among `rows`.

    None does if most rows have equal numbers, or above MAX_COLUMN_COUNT.

    A value is described by its rank, that rank's distance from the median, and its frequency. These are correlated
    between two columns, and between adjacent records in the order of another column. The second finds any function.
    Their means within each category, and each narrow range of a number, find a dependence that only few records have.
    """
    records = dataset.select_rows(rng.choice(rows, min(len(rows), _DEPENDENCE_ROW_COUNT), replace=False))
    # Copies of a record, whose identifiers may be substituted, would look like a dependence.
    keys = compute_fingerprints(records, list(range(records.numeric.shape[1])) or None)
    records = records.select_rows(np.sort(np.unique(keys, return_index=True)[1]))
    columns = [*records.numeric.T, *records.categorical.T]
    if 2 * len(records) < len(keys) or len(columns) > MAX_COLUMN_COUNT:
        return np.zeros(len(columns), np.bool_)
    values: Floats = np.empty((len(records), len(columns), 3), np.float32)
    for index, column in enumerate(columns):
        starts, ends = (np.sort(column).searchsorted(column, side) for side in ("left", "right"))
        ranks = starts + ends - len(column)
        values[:, index] = np.transpose([ranks, np.abs(ranks), ends - starts])
    values = values.reshape(len(records), 3 * len(columns))
    values -= values.sum(axis=0) / max(len(records), 1)
    values *= math.sqrt(len(records)) / np.maximum(np.linalg.norm(values, axis=0), 1)
    values.clip(-_MAX_STANDARD_SCORE, _MAX_STANDARD_SCORE, out=values)  # Or two rare ties in one record would suffice.
    products = np.abs(values.T @ values).reshape(len(columns), 3, len(columns), 3).max(axis=(1, 3))
    group_scores = np.zeros_like(products)
    for index, column in enumerate(columns):
        ordered = values.take(order := np.argsort(column, kind="stable"), axis=0)
        group_size = _NUMERIC_GROUP_SIZE if index < records.numeric.shape[1] else 1
        groups = column[order].searchsorted(column[order]) // group_size
        group_scores[index] = _compute_group_scores(ordered, groups).reshape(-1, 3).max(axis=1)
        adjacent = np.einsum("ij,ij->j", ordered[1:], ordered[:-1]).reshape(-1, 3).max(axis=1)
        products[index] = np.maximum(products[index], adjacent)
    is_dependent = (products >= MAX_DEPENDENCE_SCORE * math.sqrt(len(records))) | (group_scores >= MAX_GROUP_SCORE)
    np.fill_diagonal(is_dependent, False)
    return np.asarray(~(is_dependent | is_dependent.T).any(axis=1))


def _compute_group_scores(values: Floats, groups: NDArray[np.intp]) -> Floats:
    """Return, for each column of `values`, the largest deviation of a group's mean. `groups` is sorted."""
    _, starts, counts = np.unique(groups, return_index=True, return_counts=True)
    sums = np.add.reduceat(values - values.mean(axis=0), starts)
    return np.asarray(np.abs(sums / np.sqrt(counts, dtype=np.float32)[:, None]).max(axis=0))
