"""Standardized numeric inputs, from statistics that are fixed when a model is created (journal/reference-model.md)."""

import math
from collections.abc import Iterable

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


def add_statistics(schema: FeatureSchema, samples: Iterable[Dataset]) -> FeatureSchema:
    """Add the statistics that `schema` lacks. `samples` is read only until every column has enough values."""
    statistics = dict(schema.statistics or {})
    columns = {index: np.empty(0) for index, name in enumerate(schema.numeric_columns) if name not in statistics}
    remaining_samples = iter(samples)
    while indices := [index for index, values in columns.items() if len(values) < _SUFFICIENT_VALUE_COUNT]:
        if (sample := next(remaining_samples, None)) is None:
            break
        for index in indices:
            columns[index] = np.append(columns[index], sample.numeric[~np.isnan(sample.numeric[:, index]), index])
    for index, values in columns.items():
        if len(values) >= _MIN_VALUE_COUNT and values.min() < values.max():
            digit_count = 1 - math.floor(math.log10(deviation := float(values.std())))
            statistics[schema.numeric_columns[index]] = ColumnStatistics(
                mean=round(float(values.mean()), digit_count), deviation=round(deviation, digit_count)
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
