"""Ranking metrics. Equal scores form one threshold, so row order never matters; a NaN score ranks lowest."""

import math

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.protocol.errors import InputError


class Ranking:
    """The sorted scores of each class."""

    def __init__(self, fraud_scores: FloatArray, legitimate_scores: FloatArray) -> None:
        """Takes ownership of both arrays."""
        if not len(fraud_scores) or not len(legitimate_scores):
            raise InputError(
                f"metrics need both classes; the data has {len(fraud_scores)} fraud rows"
                f" and {len(legitimate_scores)} legitimate rows"
            )
        for scores in (fraud_scores, legitimate_scores):
            scores[np.isnan(scores)] = -np.inf
            scores.sort()
        self.fraud_scores = fraud_scores
        self.legitimate_scores = legitimate_scores

    def count_false_positives(self, thresholds: FloatArray) -> NDArray[np.intp]:
        """Return the number of legitimate scores at or above each threshold."""
        thresholds = np.where(np.isnan(thresholds), -np.inf, thresholds)
        return len(self.legitimate_scores) - np.searchsorted(self.legitimate_scores, thresholds)

    def compute_auprc(self, legitimate_weight: float = 1.0) -> float:
        """Return the mean precision at the fraud rows' scores. A legitimate row counts `legitimate_weight` times."""
        true_positives = len(self.fraud_scores) - np.searchsorted(self.fraud_scores, self.fraud_scores)
        false_positives = legitimate_weight * self.count_false_positives(self.fraud_scores)
        return float(np.mean(true_positives / (true_positives + false_positives)))

    def compute_balanced_accuracy(self) -> float:
        return float(np.mean(self.fraud_scores > 0) + np.mean(self.legitimate_scores <= 0)) / 2

    def find_threshold(self, false_positive_rate: float) -> float:
        """Return the lowest threshold that at most `false_positive_rate` of the legitimate scores exceed."""
        if not 0 <= false_positive_rate < 1:
            raise InputError(f"false_positive_rate is {false_positive_rate}, expected at least 0 and below 1")
        row_count = len(self.legitimate_scores)
        allowed_count = min(math.floor(false_positive_rate * row_count + 1e-9), row_count - 1)
        return float(self.legitimate_scores[-1 - allowed_count])


def rank_scores(scores: FloatArray, labels: NDArray[np.bool_]) -> Ranking:
    return Ranking(scores[labels], scores[~labels])


def compute_auprc(scores: FloatArray, labels: NDArray[np.bool_]) -> float:
    return rank_scores(scores, labels).compute_auprc()
