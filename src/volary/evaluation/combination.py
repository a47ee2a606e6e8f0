"""Means of the trainers' figures on which f attackers have a bounded effect.

Of n >= 2f + 1 reports, f arbitrary ones cannot move `RobustMean` outside the range of the honest values by more than
max(1/4, f/n) of that range's width, whatever fraud counts they claim. Its values are changes between two versions on
one holdout, so the range is narrow.

A majority of the replicas must compute the same bits, so sorts are stable and no product uses BLAS.
"""

from collections.abc import Sequence
from statistics import fmean
from typing import Literal

import numpy as np
from numpy.typing import NDArray

MAX_ATTACKER_WEIGHT = 0.25
"""Of any f reports together, unless equal weights give them more."""


def compute_weights(fraud_counts: NDArray[np.float64], max_byzantine_count: int) -> NDArray[np.float64]:
    """Return weights with sum 1, in proportion to `fraud_counts` up to a cap."""
    max_weight = max(MAX_ATTACKER_WEIGHT / max(1, max_byzantine_count), 1 / len(fraud_counts))
    ascending = np.sort(fraud_counts)
    capped_counts = np.arange(len(ascending))[::-1]
    weight_per_fraud = ((1 - capped_counts * max_weight) / ascending.cumsum()).max()
    weights: NDArray[np.float64] = np.minimum(fraud_counts * weight_per_fraud, max_weight)
    return weights / float(weights.sum())


def _find_weighted_median(values: NDArray[np.float64], weights: NDArray[np.float64]) -> float:
    order = np.argsort(values, kind="stable")
    return float(values[order[np.searchsorted(weights[order].cumsum(), weights.sum() / 2)]])


def _compute_clipped_mean(values: NDArray[np.float64], weights: NDArray[np.float64], clipped_count: int) -> float:
    median = _find_weighted_median(values, weights)
    deviations = weights * (values - median)
    limit = np.sort(np.abs(deviations))[-1 - min(clipped_count, (len(values) - 1) // 2)]
    return float(median + deviations.clip(-limit, limit).sum() / weights.sum())


def _compute_winsorized_mean(
    values: NDArray[np.float64], weights: NDArray[np.float64], low_count: int, high_count: int
) -> float:
    """Clip the `low_count` lowest and the `high_count` highest weighted deviations from the median to the next."""
    median = _find_weighted_median(values, weights)
    deviations = np.sort(weights * (values - median))
    low, high = min(deviations[low_count], 0.0), max(deviations[-1 - high_count], 0.0)
    return float(median + deviations.clip(low, high).sum() / weights.sum())


class RobustMean:
    """The weighted median plus the weighted deviations from it, of which the 2f largest are clipped to the next."""

    def __init__(self, values: Sequence[float], fraud_counts: Sequence[float], max_byzantine_count: int) -> None:
        self._values, counts = np.array(values, np.float64), np.array(fraud_counts, np.float64)
        self._max_byzantine_count = max_byzantine_count
        self._weights = compute_weights(counts, max_byzantine_count)
        self.value = _compute_clipped_mean(self._values, self._weights, 2 * max_byzantine_count)
        self.winsorized_value = _compute_winsorized_mean(self._values, self._weights, *[max_byzantine_count] * 2)
        """Only f deviations of each sign are clipped, so a change at f + 1 trainers counts. It has the same bound."""
        variances = np.sort(self._weights**2 / counts)
        self.effective_fraud_count = float(1 / variances.clip(max=variances[-1 - max_byzantine_count]).sum())
        """The size of a single holdout with the same sampling error. Clipping also limits the f noisiest values."""

    def compute_lower_bound(self) -> float:
        """Return the mean without the f reports that contribute most."""
        return self._omit_largest_contributions(self._values)

    def compute_unclipped_lower_bound(self) -> float:
        """If most values are equal, clipping removes all others, which may be the only ones with a difficult fraud."""
        return float(np.sort(self._weights * self._values)[::-1][self._max_byzantine_count :].sum())

    def compute_winsorized_bound(self, sign: Literal[-1, 1]) -> float:
        """Return `winsorized_value` without the f reports that raise it most (`sign` 1) or lower it most (-1)."""
        values = sign * self._values
        kept = np.argsort(-self._weights * values, kind="stable")[self._max_byzantine_count :]
        return sign * _compute_winsorized_mean(values[kept], self._weights[kept], self._max_byzantine_count, 0)

    def is_confirmed_below(self, threshold: float) -> bool:
        """Return whether the mean is below `threshold` without the f reports that contribute most to that."""
        return self._omit_largest_contributions(threshold - self._values) > 0

    def _omit_largest_contributions(self, values: NDArray[np.float64]) -> float:
        kept = np.argsort(-self._weights * values, kind="stable")[self._max_byzantine_count :]
        return _compute_clipped_mean(values[kept], self._weights[kept], self._max_byzantine_count)


def compute_trimmed_mean(values: Sequence[float], max_byzantine_count: int) -> tuple[float, float]:
    """Return the mean without the f highest and the f lowest values, and its largest distance from the honest mean.

    Whichever f values or fewer are false, the mean of the others lies between the means without the f highest and
    without the f lowest. Weights are equal, since a claimed fraud count would double an attacker's effect.
    """
    ordered, kept_count = sorted(values), len(values) - max_byzantine_count
    mean = fmean(ordered[max_byzantine_count:kept_count])
    return mean, max(mean - fmean(ordered[:kept_count]), fmean(ordered[max_byzantine_count:]) - mean)


def average_without_outliers(
    values: Sequence[float], fraud_counts: Sequence[float], max_byzantine_count: int
) -> RobustMean:
    """Omit the f values that are farthest from the median for their claimed sampling error, and average the others.

    An attacker who claims a large holdout must then stay near the median. At least 4f + 1 values remain, so that 2f
    can be clipped and the bound holds.
    """
    distances = np.abs(np.array(values) - np.median(values)) * np.sqrt(np.array(fraud_counts, np.float64))
    omitted_count = min(max_byzantine_count, max(0, len(values) - 4 * max_byzantine_count - 1))
    kept = np.argsort(-distances, kind="stable")[omitted_count:]
    return RobustMean([values[index] for index in kept], [fraud_counts[index] for index in kept], max_byzantine_count)
