"""The consortium-wide feature schema. Every transform is a fixed function of one value."""

from collections import Counter
from collections.abc import Iterable
from typing import Literal

import msgspec
import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from volary.configuration import Section

DEFAULT_LABEL_COLUMN = "is_fraud"
FEATURES_PER_NUMERIC_COLUMN = 3
MAX_SCALED_VALUE = 1e300
MISSING_CATEGORY_KEY = np.uint64(2**63)
MIXING_ROUNDS = ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1))
"""(shift, factor) of each round of the SplitMix64 finalizer."""


class Scaling(Section, frozen=True, kw_only=True):
    """Agreed constants of a numeric column: the model sees (value - offset) / unit."""

    offset: float = 0.0
    unit: float = 1.0

    def __post_init__(self) -> None:
        if not (np.isfinite(self.offset) and 0 < self.unit < np.inf):
            raise ValueError("`offset` must be finite and `unit` must be positive and finite")


class ColumnStatistics(Section, frozen=True, kw_only=True):
    """Of asinh((value - offset) / unit) in a sample."""

    mean: float
    deviation: float
    magnitude: float | None = None
    """The geometric mean of |value - offset| / unit without its zeros. Only the range check reads it."""
    magnitude_exponents: tuple[int, int] | None = None
    """The powers of 2 between which those values lie, without the lowest and the highest 2%."""

    def __post_init__(self) -> None:
        if self.magnitude is not None and not 0 < self.magnitude < np.inf:
            raise ValueError("`magnitude` must be positive and finite")
        if not (abs(self.mean) < 1000 and 0 < self.deviation < 1000):
            raise ValueError("`mean` must be between -1000 and 1000, and `deviation` between 0 and 1000")


class FeatureSchema(Section, frozen=True, kw_only=True):
    """The columns that the model reads. Other columns of a file are ignored."""

    numeric_columns: tuple[str, ...] = ()
    categorical_columns: tuple[str, ...] = ()
    label_column: str = DEFAULT_LABEL_COLUMN
    timestamp_columns: tuple[str, ...] = ()
    """Numeric columns that hold timestamps. Their value is the hour of the day."""
    scaling: dict[str, Scaling] = {}  # noqa: RUF012 (msgspec copies an empty default)
    allow_identifiers: bool = False
    """Off because an update shows which embedding rows it changed, and so which cards or accounts a bank has seen."""
    category_format: Literal[1, 2, 3] | None = None
    """Format 2 also ignores typographic punctuation and NUL padding, and applies `boolean_letters`. Format 3 also
    ignores every difference of case and the spelling of a number. A new model stores 3 unless another is set. None is
    format 1."""
    boolean_letters: bool | None = None
    """Whether the categories t and f are true and false. None is True in format 2. In format 3 it applies to lower case
    only, which PostgreSQL writes, so that the codes T and F differ from 1 and 0."""
    statistics: dict[str, ColumnStatistics] | msgspec.UnsetType = msgspec.UNSET
    """By numeric column. A new model with statistics has format 4."""
    holdout_columns: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """The feature columns whose hash selects the holdout, in order. By default all. A successor lists those of its
    predecessor, so that it holds out the same records."""

    def __post_init__(self) -> None:
        if not self.feature_columns:
            raise ValueError("`numeric_columns` and `categorical_columns` are both empty")
        counts = Counter(map(normalize_column_name, (*self.feature_columns, self.label_column)))
        if duplicates := [name for name, count in counts.items() if count > 1]:
            raise ValueError(f"columns {duplicates} are listed more than once")
        if unknown := sorted(set(self.statistics or ()) - set(self.numeric_columns)):
            raise ValueError(f"`statistics` names {unknown}, which are not in `numeric_columns`")
        if unknown := sorted({*self.scaling, *self.timestamp_columns} - set(self.numeric_columns)):
            raise ValueError(f"`scaling` or `timestamp_columns` names {unknown}, which are not in `numeric_columns`")
        if self.holdout_columns is not msgspec.UNSET and not set() < set(self.holdout_columns) <= {
            *self.feature_columns
        }:
            raise ValueError(f"`holdout_columns` is {list(self.holdout_columns)}, expected one or more feature columns")

    @property
    def feature_columns(self) -> tuple[str, ...]:
        return self.numeric_columns + self.categorical_columns

    def list_holdout_indices(self) -> list[int]:
        """Return the indices of `holdout_columns` in `feature_columns`."""
        return list(map(self.feature_columns.index, self.holdout_columns or self.feature_columns))

    def list_scalings(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Return the offsets and the units of the numeric columns."""
        scalings = [self.scaling.get(name, Scaling()) for name in self.numeric_columns]
        return np.array([scaling.offset for scaling in scalings]), np.array([scaling.unit for scaling in scalings])


def normalize_column_name(name: str) -> str:
    """Column names match regardless of case and surrounding whitespace."""
    return name.strip().casefold()


def compress_numbers(values: NDArray[np.float64], offset: ArrayLike, unit: ArrayLike) -> NDArray[np.float32]:
    """Return asinh of the scaled `values`: linear near zero, logarithmic beyond. NaN stays NaN and means missing."""
    with np.errstate(over="ignore"):
        scaled = np.divide(np.subtract(values, offset), unit)
    compressed: NDArray[np.float32] = np.arcsinh(scaled.clip(-MAX_SCALED_VALUE, MAX_SCALED_VALUE)).astype(np.float32)
    return compressed


def expand_numbers(compressed: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return FEATURES_PER_NUMERIC_COLUMN bounded inputs per compressed value t: t / 4, sin t and 1 - cos t.

    The periodic pair resolves relative differences at any magnitude. A missing value maps to (0, 0, 1), the centre of
    that circle, which no number reaches.
    """
    linear, cosines = compressed * 0.25, np.cos(compressed)
    blocks = [linear.clip(-2, 2, out=linear), np.sin(compressed), np.subtract(1, cosines, out=cosines)]
    features = np.concatenate(blocks, axis=1, dtype=np.float32)
    is_missing = np.isnan(compressed)
    if is_missing.any():
        for block, fill_value in zip(np.hsplit(features, FEATURES_PER_NUMERIC_COLUMN), (0, 0, 1), strict=True):
            block[is_missing] = fill_value
    return features


def compute_text_key(text: str) -> int:
    """Return a 64-bit key that is equal on every machine and release."""
    return int.from_bytes(blake3(text.encode()).digest(8), "little")


def compute_text_keys(texts: Iterable[str]) -> NDArray[np.uint64]:
    return np.fromiter(map(compute_text_key, texts), np.uint64)


def mix_bits(state: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Apply the SplitMix64 finalizer."""
    for shift, factor in MIXING_ROUNDS:
        state = (state ^ (state >> np.uint64(shift))) * np.uint64(factor)
    return state


def compute_column_salts(columns: Iterable[str]) -> NDArray[np.uint64]:
    return compute_text_keys(map(normalize_column_name, columns))


def hash_salted_keys(salted_keys: NDArray[np.uint64]) -> NDArray[np.uint32]:
    return (mix_bits(salted_keys) >> np.uint64(32)).astype(np.uint32)


def hash_categories(column: str, keys: NDArray[np.integer]) -> NDArray[np.uint32]:
    """Hash integer categories or text keys, salted with `column`."""
    return hash_salted_keys(keys.astype(np.uint64) + compute_column_salts([column]))
