"""Refusal of a numeric column that is far from the model's statistics, as amounts in cents are.

A column is refused if its non-zero values are in another unit, or if nearly all of its values are distant: both two
deviations and a large factor from the mean. A bank whose flag, zero or small fare is merely more common is neither.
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
from volary.fraud.input.schema import ColumnStatistics, FeatureSchema, compress_numbers, normalize_column_name
from volary.fraud.input.standardization import DEFAULT_STATISTICS, compute_log_magnitudes
from volary.protocol.errors import InputError

if TYPE_CHECKING:  # `Scorer` needs no file reader.
    from volary.fraud.input.tabular import SourcedBatch

ColumnSums: TypeAlias = NDArray[np.float64]
"""Additive, by numeric column. The rows are the counts of present, distant and non-zero values, the sums of the log
magnitudes and of their squares, the counts of magnitudes below and above `magnitude_exponents`, the sums of the
compressed values for each of _UNIT_FACTORS, and of their squares."""

MIN_VALUE_COUNT = 100
_MIN_FILE_VALUE_COUNT = 1000
"""For one file among others."""
_MAX_SAMPLE_COUNT = 2048
"""Of one batch."""
_DISTANT_FACTOR = 15
_DISTANT_DEVIATIONS = 2
_MAX_DISTANT_SHARE = 0.8
_MAX_MAGNITUDE_FACTOR = 12
"""Just above the geometric mean of 1 and 100, so that a factor of 10 passes."""
_MIN_STANDARD_ERRORS = 3
_MIN_NONZERO_COUNT = 5
_MIN_OUTSIDE_SHARE = 0.1
_LOG_ROUNDING_ERROR = 1e-4
_UNIT_FACTORS = (1, 1 / 100, 1 / 1000, 100, 1000)
_MIN_FIT_RATIO = 3
_MIN_MISFIT = 1.0
"""After asinh. A flag of 0 and 1 never reaches it."""
_MIN_MISFIT_DEVIATIONS = 0.7


def _list_statistics(schema: FeatureSchema) -> list[ColumnStatistics]:
    return [(schema.statistics or {}).get(name, DEFAULT_STATISTICS) for name in schema.numeric_columns]


def summarize_columns(schema: FeatureSchema, numeric: NDArray[np.float32]) -> ColumnSums:
    """`numeric` is that of a `Dataset`."""
    weight = max(1.0, len(numeric) / _MAX_SAMPLE_COUNT)
    if weight > 1:
        numeric = numeric[np.random.default_rng(0).integers(len(numeric), size=_MAX_SAMPLE_COUNT)]
    values, (offsets, units) = numeric.astype(np.float64), schema.list_scalings()
    means, deviations = np.reshape([(item.mean, item.deviation) for item in _list_statistics(schema)], (-1, 2)).T
    is_distant = np.abs(values - means) > np.maximum(_DISTANT_DEVIATIONS * deviations, math.log(_DISTANT_FACTOR))
    with np.errstate(over="ignore"):
        numbers = np.multiply.outer(_UNIT_FACTORS, offsets + units * np.sinh(values))
    converted = np.nan_to_num(compress_numbers(numbers, offsets, units).astype(np.float64))
    is_nonzero = np.isfinite(log_magnitudes := compute_log_magnitudes(values))
    exponents = [item.magnitude_exponents or (math.inf, -math.inf) for item in _list_statistics(schema)]
    lows, highs = np.reshape(exponents, (-1, 2)).T * math.log(2)
    is_outside = log_magnitudes < lows - _LOG_ROUNDING_ERROR, log_magnitudes > highs + _LOG_ROUNDING_ERROR
    magnitude_terms = np.nan_to_num([log_magnitudes, log_magnitudes**2, *is_outside])
    terms = np.concatenate([[~np.isnan(values), is_distant, is_nonzero], magnitude_terms, converted, converted**2])
    return np.asarray(weight * terms.sum(axis=1))


def _compare_magnitudes(expected_magnitude: float, sums: NDArray[np.float64]) -> str | None:
    """Zeros and signs do not affect the result, so refunds and card verifications cannot hide a unit.

    Another unit also yields magnitudes that the sample lacks. Another share of a sentinel such as -1 does not.
    """
    count, log_sum, square_sum, below_count, above_count = sums
    if count < _MIN_NONZERO_COUNT:
        return None
    shift = log_sum / count - math.log(expected_magnitude)
    deviation = math.sqrt(max(0.0, square_sum / count - (log_sum / count) ** 2))
    min_deviations = max(_MIN_MISFIT_DEVIATIONS, _MIN_STANDARD_ERRORS / math.sqrt(count - 1))
    if abs(shift) <= max(math.log(_MAX_MAGNITUDE_FACTOR), min_deviations * deviation):
        return None
    if (above_count if shift > 0 else below_count) < _MIN_OUTSIDE_SHARE * count:
        return None
    return f"its non-zero values are {math.exp(min(abs(shift), 700)):.3g} times too {'large' if shift > 0 else 'small'}"


def _compare_moments(statistics: ColumnStatistics, moments: NDArray[np.float64]) -> str | None:
    """For statistics without a `magnitude`. A misfit is the distance between two pairs of mean and deviation."""
    means, squares = np.split(moments, 2)
    misfits = np.hypot(means - statistics.mean, np.sqrt((squares - means**2).clip(0)) - statistics.deviation)
    is_unfit = misfits[0] > max(_MIN_MISFIT, _MIN_MISFIT_DEVIATIONS * statistics.deviation)
    if is_unfit and misfits.min() < min(misfits[0] / _MIN_FIT_RATIO, statistics.deviation):
        return f"its values would fit if they were multiplied by {_UNIT_FACTORS[misfits.argmin()]:g}"
    return None


def _describe_misfit(statistics: ColumnStatistics, sums: NDArray[np.float64]) -> str | None:
    """`sums` is one column of ColumnSums."""
    if statistics.magnitude is None:
        problem = _compare_moments(statistics, sums[7:] / sums[0])
    else:
        problem = _compare_magnitudes(statistics.magnitude, sums[2:7])
    if problem is None and (distant_share := sums[1] / sums[0]) > _MAX_DISTANT_SHARE:
        return f"{distant_share:.0%} of its values are far from the typical value"
    return problem


class RangeCheck:
    def __init__(self, schema: FeatureSchema, differing_columns: Collection[str]) -> None:
        """`differing_columns` are not checked."""
        self._schema = schema
        names = [differing_columns] if isinstance(differing_columns, str) else differing_columns
        self._differing_columns = {normalize_column_name(str(name)) for name in names}
        if unknown := sorted(self._differing_columns - set(map(normalize_column_name, schema.numeric_columns))):
            raise InputError(f"`differing_columns` names {unknown}, which are not numeric columns of the model")

    def check_sums(self, sums: ColumnSums, prefix: str = "", min_value_count: int = MIN_VALUE_COUNT) -> None:
        for problem in self.find_problems(sums, min_value_count).values():
            raise InputError(f"{prefix}{problem}")

    def find_problems(self, sums: ColumnSums, min_value_count: int = MIN_VALUE_COUNT) -> dict[int, str]:
        """Return a message by column index. Hours of the day and columns without statistics are not checked."""
        schema, problems = self._schema, {}
        columns = zip(schema.numeric_columns, _list_statistics(schema), sums.T, strict=True)
        for index, (name, statistics, column) in enumerate(columns):
            is_exempt = name in schema.timestamp_columns or normalize_column_name(name) in self._differing_columns
            if is_exempt or statistics == DEFAULT_STATISTICS or column[0] < min_value_count:
                continue
            if problem := _describe_misfit(statistics, column):
                problems[index] = (
                    f"column {name!r} does not fit the model's statistics, whose typical value is"
                    f" {self._compute_typical_value(name):.3g}: {problem}. Convert it to the consortium's unit. If the"
                    " unit is right, name the column in `differing_columns` (option --differing-column)"
                )
        return problems

    def _compute_typical_value(self, name: str) -> float:
        offsets, units = self._schema.list_scalings()
        index, mean = self._schema.numeric_columns.index(name), (self._schema.statistics or {})[name].mean
        return float(offsets[index] + units[index] * math.sinh(min(max(mean, -700), 700)))

    def check_file(self, path: Path, sums: ColumnSums) -> None:
        """A partition by a feature or by the label is not typical of its bank, so it sums only in the total."""
        columns = map(normalize_column_name, (*self._schema.feature_columns, self._schema.label_column))
        if set(columns).isdisjoint(map(normalize_column_name, parse_partitions(path))):
            self.check_sums(sums, f"{describe_path(path)}: ", _MIN_FILE_VALUE_COUNT)

    def check_total(self, data_path: Path, file_sums: Collection[ColumnSums]) -> None:
        if file_sums:
            self.check_sums(np.sum(list(file_sums), axis=0), f"{describe_path(data_path)}: ")

    def check_batches(self, data_path: Path, batches: Iterable["SourcedBatch"]) -> Iterator["SourcedBatch"]:
        """Yield `batches`. Check each file at its end, and then all of them. Known frauds do not count."""
        file_sums = []
        for path, file_batches in groupby(batches, attrgetter("path")):
            sums = []
            for batch in file_batches:
                sums.append(summarize_columns(self._schema, batch.dataset.numeric[~batch.dataset.labels]))
                yield batch
            file_sums.append(np.sum(sums, axis=0))
            self.check_file(path, file_sums[-1])
        self.check_total(data_path, file_sums)
