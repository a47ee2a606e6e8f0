"""Uniform samples of a stream of records in bounded memory, whatever the order of the records."""

import itertools
from collections import Counter
from collections.abc import Collection, Hashable, Iterable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, allocate_dataset, concatenate_datasets
from volary.fraud.input.holdout import HoldoutSplit, compute_fingerprints
from volary.fraud.input.schema import FeatureSchema

DEFAULT_SAMPLE_BYTE_COUNT = 256 << 20
MAX_HOLDOUT_FRAUD_COUNT = 2_000
MAX_HOLDOUT_LEGITIMATE_COUNT = 10_000


class Reservoir:
    """Algorithm R: each row added so far, and not removed, is held with equal probability."""

    def __init__(self, schema: FeatureSchema, capacity: int, rng: np.random.Generator) -> None:
        self._capacity = capacity
        self._rows = allocate_dataset(schema, capacity)
        self._source_ids = np.zeros(capacity, np.int32)
        self._source_counts: Counter[int] = Counter()
        self._rng = rng

    @property
    def seen_count(self) -> int:
        return self._source_counts.total()

    @property
    def is_depleted(self) -> bool:
        return 2 * self._capacity < len(self._rows)

    def add_rows(self, batch: Dataset, rows: NDArray[np.intp], source_id: int) -> None:
        positions = self.seen_count + np.arange(len(rows))
        slots = np.where(positions < self._capacity, positions, self._rng.integers(positions + 1))
        is_kept = slots < self._capacity
        slots, last_indices = np.unique(slots[is_kept][::-1], return_index=True)
        rows = rows[is_kept][::-1][last_indices]
        for target, source in zip(self._rows.get_arrays(), batch.get_arrays(), strict=True):
            target[slots] = source[rows]
        self._source_ids[slots] = source_id
        self._source_counts[source_id] += len(positions)

    def retain_sources(self, source_ids: list[int]) -> None:
        """Remove the rows of other sources. A full reservoir loses their slots: refilling would favour later rows."""
        if self._source_counts.keys() <= set(source_ids):
            return
        slots = np.flatnonzero(np.isin(self._source_ids[: len(self.get_rows())], source_ids))
        for array in (*self._rows.get_arrays(), self._source_ids):
            array[: len(slots)] = array.take(slots, axis=0)
        if self.seen_count > self._capacity:
            self._capacity = len(slots)
        self._source_counts = Counter({source_id: self._source_counts[source_id] for source_id in source_ids})

    def get_rows(self) -> Dataset:
        return self._rows.select_rows(slice(min(self.seen_count, self._capacity)))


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


class Sampler:
    """Samples each class separately, so that rare fraud rows are not thinned. `training` takes at most `byte_count`.

    A source, such as a file, is added or removed without reading the others. `holdout` does not depend on `rng`.
    """

    def __init__(self, schema: FeatureSchema, rng: np.random.Generator, split: HoldoutSplit, byte_count: int) -> None:
        row_count = max(4, byte_count // sum(array.nbytes for array in allocate_dataset(schema, 1).get_arrays()))
        capacities = (row_count - row_count // 4, row_count // 4, MAX_HOLDOUT_LEGITIMATE_COUNT, MAX_HOLDOUT_FRAUD_COUNT)
        rngs = (rng, rng, np.random.default_rng(0), np.random.default_rng(1))
        self._reservoirs = [Reservoir(schema, *arguments) for arguments in zip(capacities, rngs, strict=True)]
        self._split = split
        self._source_ids: dict[Hashable, int] = {}
        self._held_out_fingerprints: dict[Hashable, list[NDArray[np.uint64]]] = {}
        self._unused_ids = itertools.count()

    def __contains__(self, source: Hashable) -> bool:
        return source in self._source_ids

    @property
    def is_depleted(self) -> bool:
        """Removals have cost more than half of the capacity, which only a new sampler restores."""
        return any(reservoir.is_depleted for reservoir in self._reservoirs)

    def add_source(self, source: Hashable, batches: Iterable[Dataset]) -> None:
        """If `batches` raises, the next `retain_sources` removes the rows that were added."""
        source_id, fingerprints = next(self._unused_ids), []
        for batch in batches:
            is_held_out = self._split.is_held_out(batch)
            fingerprints.append(compute_fingerprints(batch.select_rows(is_held_out), self._split.column_indices))
            strata = 2 * is_held_out + batch.labels
            for stratum, reservoir in enumerate(self._reservoirs):
                reservoir.add_rows(batch, np.flatnonzero(strata == stratum), source_id)
        self._source_ids[source], self._held_out_fingerprints[source] = source_id, fingerprints

    def retain_sources(self, sources: Collection[Hashable]) -> None:
        self._source_ids = {source: self._source_ids[source] for source in sources if source in self}
        self._held_out_fingerprints = {source: self._held_out_fingerprints[source] for source in self._source_ids}
        for reservoir in self._reservoirs:
            reservoir.retain_sources(list(self._source_ids.values()))

    def list_held_out_fingerprints(self) -> NDArray[np.uint64]:
        """Return those of every held-out record of the sources, sorted."""
        fingerprints = np.concatenate([np.empty(0, np.uint64), *itertools.chain(*self._held_out_fingerprints.values())])
        fingerprints.sort()
        return fingerprints

    def copy_sample(self) -> Sample:
        parts = [reservoir.get_rows() for reservoir in self._reservoirs]
        counts = [reservoir.seen_count for reservoir in self._reservoirs]
        return Sample(concatenate_datasets(parts[:2]), concatenate_datasets(parts[2:]), sum(counts[:2]), *counts[2:])


def draw_sample(
    batches: Iterable[Dataset],
    schema: FeatureSchema,
    rng: np.random.Generator,
    split: HoldoutSplit | None = None,
    byte_count: int = DEFAULT_SAMPLE_BYTE_COUNT,
) -> Sample:
    sampler = Sampler(schema, rng, split or HoldoutSplit(), byte_count)
    sampler.add_source(None, batches)
    return sampler.copy_sample()
