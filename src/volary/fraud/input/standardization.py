"""Standardized numeric inputs, from statistics that are fixed when a model is created (journal/reference-model.md)."""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import ColumnStatistics, FeatureSchema

MAX_DEVIATIONS = 6.0
INPUT_SCALE = 0.4
DEFAULT_STATISTICS = ColumnStatistics(mean=0.0, deviation=4.0)
"""For a column without statistics. It clips no magnitude below 1e10."""

_SUFFICIENT_VALUE_COUNT = 20_000
_MIN_VALUE_COUNT = 30
"""Statistics of fewer values would be unreliable, and could disclose a record."""
_MIN_MAGNITUDE = 1e-9
"""A smaller value is the rounding error of a zero."""
_TAIL_SHARE = 0.02


def compute_log_magnitudes(compressed: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return log |sinh(compressed)|, which a change of unit shifts by a constant. NaN for zero or a missing value."""
    magnitudes = np.where(np.abs(compressed) > _MIN_MAGNITUDE, np.abs(compressed), np.nan)
    return np.asarray(magnitudes + np.log(-np.expm1(-2 * magnitudes) / 2))


@dataclass
class _Moments:
    count: int = 0
    mean: float = 0.0
    squared_deviation_sum: float = 0.0
    minimum: float = math.inf
    maximum: float = -math.inf
    log_magnitude_sum: float = 0.0
    exponent_counts: Counter[int] = field(default_factory=Counter)
    """Of the non-zero values, by the floor of the magnitude's binary logarithm."""

    def add_values(self, column: NDArray[np.float32]) -> None:
        """Merge the values that are not missing, by the pairwise update of Chan, Golub and LeVeque."""
        if count := len(values := column[~np.isnan(column)].astype(np.float64)):
            difference, share = float(values.mean()) - self.mean, count / (self.count + count)
            self.squared_deviation_sum += count * float(values.var()) + difference**2 * self.count * share
            self.mean += difference * share
            self.count += count
            self.minimum, self.maximum = min(self.minimum, values.min()), max(self.maximum, values.max())
            log_magnitudes = compute_log_magnitudes(values)
            log_magnitudes = log_magnitudes[np.isfinite(log_magnitudes)]
            self.log_magnitude_sum += float(log_magnitudes.sum())
            exponents, counts = np.unique((log_magnitudes // math.log(2)).astype(int), return_counts=True)
            self.exponent_counts.update(dict(zip(exponents.tolist(), counts.tolist(), strict=True)))

    def add_magnitudes(self, statistics: ColumnStatistics) -> ColumnStatistics:
        if (nonzero_count := self.exponent_counts.total()) < _MIN_VALUE_COUNT:
            return statistics
        exponents, counts = zip(*sorted(self.exponent_counts.items()), strict=True)
        low_index, high_index = np.searchsorted(np.cumsum(counts) / nonzero_count, [_TAIL_SHARE, 1 - _TAIL_SHARE])
        return msgspec.structs.replace(
            statistics,
            magnitude=float(f"{math.exp(self.log_magnitude_sum / nonzero_count):.2g}"),
            magnitude_exponents=(exponents[low_index], exponents[high_index] + 1),
        )


def add_statistics(
    schema: FeatureSchema, samples: Iterable[Dataset], sufficient_count: float = _SUFFICIENT_VALUE_COUNT
) -> FeatureSchema:
    """Add the statistics that `schema` lacks. `samples` is read until every column has `sufficient_count` values."""
    statistics = dict(schema.statistics or {})
    columns = {index: _Moments() for index, name in enumerate(schema.numeric_columns) if name not in statistics}
    remaining_samples = iter(samples)
    while indices := [index for index, moments in columns.items() if moments.count < sufficient_count]:
        if (sample := next(remaining_samples, None)) is None:
            break
        for index in indices:
            columns[index].add_values(sample.numeric[:, index])
    for index, moments in columns.items():
        if moments.count >= _MIN_VALUE_COUNT and moments.minimum < moments.maximum:
            deviation = math.sqrt(moments.squared_deviation_sum / moments.count)
            digit_count = 1 - math.floor(math.log10(deviation))
            statistics[schema.numeric_columns[index]] = moments.add_magnitudes(
                ColumnStatistics(mean=round(moments.mean, digit_count), deviation=round(deviation, digit_count))
            )
    return msgspec.structs.replace(schema, statistics=statistics or msgspec.UNSET)


class Standardizer:
    def __init__(self, schema: FeatureSchema) -> None:
        statistics = [(schema.statistics or {}).get(name, DEFAULT_STATISTICS) for name in schema.numeric_columns]
        self.means = np.array([column.mean for column in statistics], np.float32)
        self.deviations = np.array([column.deviation for column in statistics], np.float32).clip(1e-30)

    def expand_numbers(self, compressed: NDArray[np.float32], scale: float = INPUT_SCALE) -> NDArray[np.float32]:
        """Return three inputs per value: its standard score z, max(|z| - 1, 0), and 0.5 if it is missing."""
        is_missing = np.isnan(compressed)
        scores = np.where(is_missing, 0, (compressed - self.means) / self.deviations)
        scores.clip(-MAX_DEVIATIONS, MAX_DEVIATIONS, out=scores)
        blocks = [scores, np.maximum(np.abs(scores) - 1, 0), is_missing * np.float32(0.5)]
        features: NDArray[np.float32] = np.concatenate(blocks, axis=1, dtype=np.float32)
        features *= scale
        return features
