"""Encoded records in memory."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.schema import FeatureSchema, compress_numbers, hash_categories

RowSelection: TypeAlias = slice | NDArray[np.integer] | NDArray[np.bool_]

Labels: TypeAlias = NDArray[np.uint8]
"""Values of `Label`."""

NO_PATTERN = -1


class Label(IntEnum):
    LEGITIMATE = 0
    FRAUD = 1
    UNKNOWN = 2


@dataclass(frozen=True)
class Dataset:
    """One row per record; columns in the order of the schema."""

    numeric: NDArray[np.float32]
    """Results of `compress_numbers`."""
    categorical: NDArray[np.uint32]
    """Results of `hash_categories`."""
    labels: NDArray[np.bool_]
    patterns: NDArray[np.int16]
    """The fraud pattern of a generated record, else NO_PATTERN. For evaluation only: the model never reads it."""
    legitimate_weight: float = 1.0
    """If the classes were sampled at different rates: records per legitimate row over records per fraud row."""

    def __len__(self) -> int:
        return len(self.labels)

    def get_arrays(self) -> tuple[NDArray[Any], ...]:
        return self.numeric, self.categorical, self.labels, self.patterns

    def select_rows(self, rows: RowSelection) -> "Dataset":
        numeric, categorical, labels, patterns = (select_array_rows(array, rows) for array in self.get_arrays())
        return Dataset(numeric, categorical, labels, patterns, self.legitimate_weight)


def select_array_rows(array: NDArray[Any], rows: RowSelection) -> NDArray[Any]:
    """Return `array[rows]`. For indices into a contiguous matrix, `take` is several times faster."""
    if isinstance(rows, np.ndarray) and rows.dtype != np.bool_ and array.flags.c_contiguous:
        return array.take(rows, axis=0)
    return array[rows]


def allocate_dataset(schema: FeatureSchema, row_count: int) -> Dataset:
    """Return `row_count` legitimate rows of zeros."""
    return Dataset(
        np.zeros((row_count, len(schema.numeric_columns)), np.float32),
        np.zeros((row_count, len(schema.categorical_columns)), np.uint32),
        np.zeros(row_count, np.bool_),
        np.full(row_count, NO_PATTERN, np.int16),
    )


def concatenate_datasets(datasets: Sequence[Dataset]) -> Dataset:
    """The result has the `legitimate_weight` of the first."""
    numeric, categorical, labels, patterns = map(np.concatenate, zip(*map(Dataset.get_arrays, datasets), strict=True))
    return Dataset(numeric, categorical, labels, patterns, datasets[0].legitimate_weight)


def encode_columns(schema: FeatureSchema, columns: Mapping[str, NDArray[Any]]) -> Dataset:
    """Encode floats (numeric columns), integer keys (categorical columns) and, if present, the labels."""
    dataset = allocate_dataset(schema, len(columns[schema.feature_columns[0]]))
    for index, (name, offset, unit) in enumerate(zip(schema.numeric_columns, *schema.list_scalings(), strict=True)):
        dataset.numeric[:, index] = compress_numbers(np.asarray(columns[name], np.float64), offset, unit)
    for index, name in enumerate(schema.categorical_columns):
        dataset.categorical[:, index] = hash_categories(name, columns[name])
    dataset.labels[:] = columns.get(schema.label_column, False)
    return dataset
