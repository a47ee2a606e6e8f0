"""Refusal of a numeric column that is far from the model's statistics, as amounts in cents are.

A value is distant if it is both many deviations and a large factor from the mean. Deviations alone would refuse a
bank whose flag or count is merely more common, and a factor alone would refuse a column that spans magnitudes.
See journal/range-check.md.
"""

import math
from collections.abc import Collection, Iterable, Iterator
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.discovery import describe_path, parse_partitions
from volary.fraud.input.schema import FeatureSchema, normalize_column_name
from volary.fraud.input.standardization import DEFAULT_STATISTICS
from volary.protocol.errors import InputError

if TYPE_CHECKING:  # `Scorer` needs no file reader.
    from volary.fraud.input.tabular import SourcedBatch

DistantCounts: TypeAlias = NDArray[np.int64]
"""By numeric column: in row 0 the values that are not missing, and in each other row those beyond one of _LIMITS."""

MIN_VALUE_COUNT = 100
_MIN_FILE_VALUE_COUNT = 1000
"""For one file among others."""
_MIN_FACTOR = 15
_LIMITS = ((2.0, 1 / 2), (3.0, 1 / 3))
"""(deviations, largest share of values beyond them). By Chebyshev's inequality the model's own sample, whatever its
distribution, has at most 1/4 and 1/9."""


def count_distant_values(schema: FeatureSchema, numeric: NDArray[np.float32]) -> DistantCounts:
    """`numeric` is that of a `Dataset`. Hours of the day and columns without statistics count no value."""
    counts = np.zeros((1 + len(_LIMITS), len(schema.numeric_columns)), np.int64)
    for index, name in enumerate(schema.numeric_columns):
        statistics = (schema.statistics or {}).get(name, DEFAULT_STATISTICS)
        if statistics != DEFAULT_STATISTICS and name not in schema.timestamp_columns:
            distances = np.abs(numeric[:, index] - np.float32(statistics.mean))
            limits = [-1, *(max(count * statistics.deviation, math.log(_MIN_FACTOR)) for count, _ in _LIMITS)]
            counts[:, index] = [np.count_nonzero(distances > limit) for limit in limits]
    return counts


class RangeCheck:
    def __init__(self, schema: FeatureSchema, differing_columns: Collection[str]) -> None:
        """`differing_columns` are not checked."""
        self._schema = schema
        names = [differing_columns] if isinstance(differing_columns, str) else differing_columns
        self._differing_columns = {normalize_column_name(str(name)) for name in names}
        if unknown := sorted(self._differing_columns - set(map(normalize_column_name, schema.numeric_columns))):
            raise InputError(f"`differing_columns` names {unknown}, which are not numeric columns of the model")

    def check_counts(self, counts: DistantCounts, prefix: str = "", min_value_count: int = MIN_VALUE_COUNT) -> None:
        for name, (value_count, *distant_counts) in zip(self._schema.numeric_columns, counts.T.tolist(), strict=True):
            if value_count < min_value_count or normalize_column_name(name) in self._differing_columns:
                continue
            for distant_count, (_, max_share) in zip(distant_counts, _LIMITS, strict=True):
                if distant_count > max_share * value_count:
                    raise InputError(
                        f"{prefix}column {name!r} does not fit the model's statistics:"
                        f" {distant_count / value_count:.0%} of its values are far from the typical value,"
                        f" {self._compute_typical_value(name):.3g}. Convert it to the consortium's unit. If the unit"
                        " is right, name the column in `differing_columns` (option --differing-column)"
                    )

    def _compute_typical_value(self, name: str) -> float:
        offsets, units = self._schema.list_scalings()
        index, mean = self._schema.numeric_columns.index(name), (self._schema.statistics or {})[name].mean
        return float(offsets[index] + units[index] * math.sinh(min(max(mean, -700), 700)))

    def check_file(self, path: Path, counts: DistantCounts) -> None:
        """A partition by a feature or by the label is not typical of its bank, so it counts only in the total."""
        columns = map(normalize_column_name, (*self._schema.feature_columns, self._schema.label_column))
        if set(columns).isdisjoint(map(normalize_column_name, parse_partitions(path))):
            self.check_counts(counts, f"{describe_path(path)}: ", _MIN_FILE_VALUE_COUNT)

    def check_total(self, data_path: Path, file_counts: Collection[DistantCounts]) -> None:
        if file_counts:
            self.check_counts(np.sum(list(file_counts), axis=0), f"{describe_path(data_path)}: ")

    def check_batches(self, data_path: Path, batches: Iterable["SourcedBatch"]) -> Iterator["SourcedBatch"]:
        """Yield `batches`. Check each file at its end, and then all of them. Known frauds do not count."""
        file_counts = []
        for path, file_batches in groupby(batches, attrgetter("path")):
            counts = []
            for batch in file_batches:
                counts.append(count_distant_values(self._schema, batch.dataset.numeric[~batch.dataset.labels]))
                yield batch
            file_counts.append(np.sum(counts, axis=0))
            self.check_file(path, file_counts[-1])
        self.check_total(data_path, file_counts)
