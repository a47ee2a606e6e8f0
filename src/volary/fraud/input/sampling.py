"""Uniform samples of a stream of records in bounded memory, whatever the order of the records."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, allocate_dataset, concatenate_datasets
from volary.fraud.input.schema import FeatureSchema, hash_categories

DEFAULT_SAMPLE_BYTE_COUNT = 256 << 20
DEFAULT_HOLDOUT_FRACTION = 0.1
MAX_HOLDOUT_FRAUD_COUNT = 2_000
MAX_HOLDOUT_LEGITIMATE_COUNT = 10_000


class Reservoir:
    """Algorithm R: each row added so far is held with equal probability."""

    def __init__(self, schema: FeatureSchema, capacity: int, rng: np.random.Generator) -> None:
        self.seen_count = 0
        self._rows = allocate_dataset(schema, capacity)
        self._rng = rng

    def add_rows(self, batch: Dataset, rows: NDArray[np.intp]) -> None:
        capacity = len(self._rows)
        positions = self.seen_count + np.arange(len(rows))
        slots = np.where(positions < capacity, positions, self._rng.integers(positions + 1))
        is_kept = slots < capacity
        slots, last_indices = np.unique(slots[is_kept][::-1], return_index=True)
        rows = rows[is_kept][::-1][last_indices]
        for target, source in zip(self._rows.get_arrays(), batch.get_arrays(), strict=True):
            target[slots] = source[rows]
        self.seen_count += len(positions)

    def get_rows(self) -> Dataset:
        return self._rows.select_rows(slice(self.seen_count))


@dataclass(frozen=True)
class Sample:
    training: Dataset
    holdout: Dataset
    """Disjoint from `training` of every sample of the same stream."""
    training_record_count: int
    """Records of the stream that are eligible for `training`."""


def draw_sample(
    batches: Iterable[Dataset],
    schema: FeatureSchema,
    rng: np.random.Generator,
    holdout_fraction: float = DEFAULT_HOLDOUT_FRACTION,
    byte_count: int = DEFAULT_SAMPLE_BYTE_COUNT,
) -> Sample:
    """Sample each class separately, so that rare fraud rows are not thinned. `training` takes at most `byte_count`.

    A hash of a record's index decides whether it is held out, so that does not depend on `rng`.
    """
    row_count = max(4, byte_count // sum(array.nbytes for array in allocate_dataset(schema, 1).get_arrays()))
    capacities = (row_count - row_count // 4, row_count // 4, MAX_HOLDOUT_LEGITIMATE_COUNT, MAX_HOLDOUT_FRAUD_COUNT)
    reservoirs = [Reservoir(schema, capacity, rng) for capacity in capacities]
    record_count = 0
    for batch in batches:
        is_held_out = hash_categories("holdout", record_count + np.arange(len(batch))) < holdout_fraction * 2**32
        strata = 2 * is_held_out + batch.labels
        for stratum, reservoir in enumerate(reservoirs):
            reservoir.add_rows(batch, np.flatnonzero(strata == stratum))
        record_count += len(batch)
    parts = [reservoir.get_rows() for reservoir in reservoirs]
    training_record_count = reservoirs[0].seen_count + reservoirs[1].seen_count
    return Sample(concatenate_datasets(parts[:2]), concatenate_datasets(parts[2:]), training_record_count)
