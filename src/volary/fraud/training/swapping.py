"""Sets how often a batch takes a value from another record of its class (journal/bugs/few-frauds-were-memorized.md).

A network memorizes a fraud by the combination of its values. Swaps break such combinations, and keep each column's
distribution in each class. They also blur true patterns, so they are only as frequent as the holdout justifies.

Invariant: the holdout affects training only through this one probability. No gradient is computed on it.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import FraudModel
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

_PAIR_COUNT = 64


class SwapSchedule:
    """An *interaction* is the mean score that two frauds lose by exchanging half of their values.

    It is exactly 0 for an additive model, however hard the frauds are, so a few held-out ones suffice. A true pattern
    raises it for held-out frauds too, and memorization only for the trained ones.
    """

    def __init__(self, model: FraudModel) -> None:
        self._model, self._rng = model, np.random.default_rng(0)
        self._held_out_frauds: Dataset | None = None
        self._interactions = np.zeros(2)
        """Of the trained and the held-out frauds."""

    def set_holdout(self, holdout: Dataset | None) -> None:
        self._held_out_frauds = None if holdout is None else holdout.select_rows(holdout.labels)

    def measure_probability(self, sampler: BatchSampler, trainer_count: int) -> float:
        """Call it once per update. It returns 0 without two trained and two held-out frauds."""
        frauds, trained_count = self._held_out_frauds, len(sampler.fraud_rows)
        if frauds is None or min(len(frauds), trained_count) < 2:
            return 0.0
        limit = MAX_SWAP_PROBABILITY * len(frauds) / (len(frauds) + HALF_EVIDENCE_FRAUD_COUNT)
        limit /= max(1.0, trained_count * trainer_count / FULL_SWAP_FRAUD_COUNT)
        if limit < MIN_SWAP_PROBABILITY:
            return 0.0
        interactions = (
            self._measure_interaction(sampler.dataset, sampler.fraud_rows),
            self._measure_interaction(frauds, np.arange(len(frauds))),
        )
        if np.isfinite(interactions).all():
            self._interactions += MEASUREMENT_WEIGHT * (interactions - self._interactions)
        trained, held_out = self._interactions.tolist()
        memorized_share = min(max((trained - held_out) / (max(trained, 0) + NEGLIGIBLE_INTERACTION), 0.0), 1.0)
        probability: float = limit * memorized_share**3
        return probability if probability >= MIN_SWAP_PROBABILITY else 0.0

    def _measure_interaction(self, dataset: Dataset, rows: NDArray[np.integer]) -> float:
        first = self._rng.integers(len(rows), size=_PAIR_COUNT)
        second = (first + self._rng.integers(1, len(rows), size=_PAIR_COUNT)) % len(rows)
        records = dataset.select_rows(rows[np.concatenate([first, second])])
        numeric, categorical = self._exchange_values(records.numeric), self._exchange_values(records.categorical)
        swapped = Dataset(numeric, categorical, records.labels, records.patterns)
        with np.errstate(over="ignore", invalid="ignore"):
            return float(np.mean(self._model.compute_scores(records) - self._model.compute_scores(swapped)))

    def _exchange_values(self, values: NDArray[Any]) -> NDArray[Any]:
        """Row i and row i + _PAIR_COUNT are a pair."""
        is_exchanged = self._rng.random((_PAIR_COUNT, values.shape[1])) < 0.5
        return np.where(np.tile(is_exchanged, (2, 1)), np.roll(values, _PAIR_COUNT, axis=0), values)
