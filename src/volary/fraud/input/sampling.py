"""Uniform samples of a stream of records in bounded memory, whatever the order of the records."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, allocate_dataset, concatenate_datasets
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.schema import FeatureSchema

DEFAULT_SAMPLE_BYTE_COUNT = 256 << 20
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
    """Disjoint from `training` of every sample with the same split, whatever the stream."""
    training_record_count: int
    """Records of the stream that are eligible for `training`."""
    holdout_legitimate_count: int
    holdout_fraud_count: int
    """Held-out records of the stream by class. `holdout` caps each class, so its own fraud rate may be higher."""


def draw_sample(
    batches: Iterable[Dataset],
    schema: FeatureSchema,
    rng: np.random.Generator,
    split: HoldoutSplit | None = None,
    byte_count: int = DEFAULT_SAMPLE_BYTE_COUNT,
) -> Sample:
    """Sample each class separately, so that rare fraud rows are not thinned. `training` takes at most `byte_count`.

    `holdout` does not depend on `rng`.
    """
    split = split or HoldoutSplit()
    row_count = max(4, byte_count // sum(array.nbytes for array in allocate_dataset(schema, 1).get_arrays()))
    capacities = (row_count - row_count // 4, row_count // 4, MAX_HOLDOUT_LEGITIMATE_COUNT, MAX_HOLDOUT_FRAUD_COUNT)
    rngs = (rng, rng, np.random.default_rng(0), np.random.default_rng(1))
    reservoirs = [Reservoir(schema, *arguments) for arguments in zip(capacities, rngs, strict=True)]
    for batch in batches:
        strata = 2 * split.is_held_out(batch) + batch.labels
        for stratum, reservoir in enumerate(reservoirs):
            reservoir.add_rows(batch, np.flatnonzero(strata == stratum))
    parts = [reservoir.get_rows() for reservoir in reservoirs]
    counts = [reservoir.seen_count for reservoir in reservoirs]
    return Sample(concatenate_datasets(parts[:2]), concatenate_datasets(parts[2:]), sum(counts[:2]), *counts[2:])
