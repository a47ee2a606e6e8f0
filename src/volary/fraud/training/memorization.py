"""Sets the strength of the L1 penalty from the memorization of frauds (journal/bugs/few-frauds-were-memorized.md).

Invariant: the holdout affects training only through that one number, and no gradient is computed on it.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import FraudModel
from volary.fraud.training.batches import BatchSampler

MIN_STRENGTH = 0.02
"""A lower one is rounded to 0, so that a consortium with many frauds spends no time on the penalty."""
FULL_STRENGTH_FRAUD_COUNT = 1500
"""A trainer's frauds times the number of trainers. Above this the strength falls in proportion: more frauds are
memorized less, and a pattern that is newer than the holdout looks memorized."""
MAX_TRAINER_COUNT = 100
"""Among more trainers the strength is 0: a small trainer's frauds then say little about the consortium's."""
HALF_EVIDENCE_FRAUD_COUNT = 2
"""Held-out frauds at which the strength is halved, since their mean is noisy."""
NEGLIGIBLE_INTERACTION = 0.1
"""In log odds."""
MEASUREMENT_WEIGHT = 0.3
"""Of each update's measurement in the moving average."""

_PAIR_COUNT = 64


class MemorizationMeter:
    """An *interaction* is the mean score that two frauds lose by exchanging half of their numbers.

    It is exactly 0 for an additive model, however hard the frauds are, so a few held-out ones suffice. Memorization
    raises it only for the trained ones.
    """

    def __init__(self, model: FraudModel) -> None:
        self._model, self._rng = model, np.random.default_rng(1)
        self._held_out_frauds: Dataset | None = None
        self._interactions = np.zeros(2)
        """Of the trained and the held-out frauds."""

    def set_holdout(self, holdout: Dataset | None) -> None:
        self._held_out_frauds = None if holdout is None else holdout.select_rows(holdout.labels)

    def measure_strength(self, sampler: BatchSampler, trainer_count: int) -> float:
        """Return `LocalOptimizer.l1_strength`. Call it once per update."""
        frauds, trained_count = self._held_out_frauds, len(sampler.fraud_rows)
        if frauds is None or min(len(frauds), trained_count) < 2 or trainer_count > MAX_TRAINER_COUNT:
            return 0.0
        limit = len(frauds) / (len(frauds) + HALF_EVIDENCE_FRAUD_COUNT)
        limit /= max(1.0, trained_count * trainer_count / FULL_STRENGTH_FRAUD_COUNT)
        if limit < MIN_STRENGTH:
            return 0.0
        interactions = (
            self._measure_interaction(sampler.dataset, sampler.fraud_rows),
            self._measure_interaction(frauds, np.arange(len(frauds))),
        )
        if np.isfinite(interactions).all():
            self._interactions += MEASUREMENT_WEIGHT * (interactions - self._interactions)
        trained, held_out = self._interactions.tolist()
        memorized_share = min(max((trained - held_out) / (max(trained, 0) + NEGLIGIBLE_INTERACTION), 0.0), 1.0)
        strength: float = limit * memorized_share**3
        return strength if strength >= MIN_STRENGTH else 0.0

    def _measure_interaction(self, dataset: Dataset, rows: NDArray[np.integer]) -> float:
        first = self._rng.integers(len(rows), size=_PAIR_COUNT)
        second = (first + self._rng.integers(1, len(rows), size=_PAIR_COUNT)) % len(rows)
        records = dataset.select_rows(rows[np.concatenate([first, second])])
        is_exchanged = np.tile(self._rng.random((_PAIR_COUNT, records.numeric.shape[1])) < 0.5, (2, 1))
        numeric = np.where(is_exchanged, np.roll(records.numeric, _PAIR_COUNT, axis=0), records.numeric)
        with np.errstate(over="ignore", invalid="ignore"):
            losses = self._model.compute_scores(records) - self._model.compute_scores(replace(records, numeric=numeric))
            return float(losses.mean())
