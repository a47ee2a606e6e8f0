"""Keeps the records on which an adapted model has trained from measuring or calibrating it."""

import math
from pathlib import Path

import numpy as np

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import Fingerprints, compute_fingerprints, is_member
from volary.fraud.model.adapted import AdaptedModel
from volary.fraud.model.network import FraudModel
from volary.protocol.errors import InputError

_MAX_TRAINED_SHARE = 0.1
_DEVIATION_COUNT = 3


def compute_fraud_fingerprints(records: Dataset) -> Fingerprints:
    return compute_fingerprints(records.select_rows(records.labels))


def find_trained_frauds(trained: Fingerprints, records: Dataset) -> float | None:
    """Return the share of the frauds of `records` that are in the sorted `trained`, if chance does not explain it."""
    is_trained = is_member(compute_fraud_fingerprints(records), trained)
    return _find_excess_share(trained, int(is_trained.sum()), len(is_trained))


def _find_excess_share(trained: Fingerprints, trained_count: int, fraud_count: int) -> float | None:
    """Where records have few distinct values, a new fraud equals a trained one as often as that equals another."""
    if not trained_count:
        return None
    _, counts = np.unique(trained, return_counts=True)
    chance, share = counts[counts > 1].sum() / len(trained), trained_count / fraud_count
    deviation = math.sqrt(chance * (1 - chance) / fraud_count)
    return share if share > chance + _DEVIATION_COUNT * deviation + _MAX_TRAINED_SHARE else None


class TrainedFraudCheck:
    """Counts the frauds of the records that it is given. A model that is not adapted always passes."""

    def __init__(self, path: Path, model: FraudModel | AdaptedModel) -> None:
        self._path = path
        self._trained = model.trained_frauds if isinstance(model, AdaptedModel) else np.empty(0, np.uint64)
        self._fraud_count = self._trained_count = 0

    def add_records(self, records: Dataset) -> Dataset:
        """Return `records`."""
        if len(self._trained):
            self._fraud_count += int(records.labels.sum())
            self._trained_count += int(is_member(compute_fraud_fingerprints(records), self._trained).sum())
        return records

    def find_problem(self) -> str | None:
        if not (share := _find_excess_share(self._trained, self._trained_count, self._fraud_count)):
            return None
        return (
            f"{self._path} has trained on {share:.0%} of these frauds, so it looks better than it is. Use newer"
            " records, or run `adapt` with the `time_column`, `label_maturity_days` and `holdout_fraction` used here"
        )

    def raise_problem(self) -> None:
        if problem := self.find_problem():
            raise InputError(problem)
