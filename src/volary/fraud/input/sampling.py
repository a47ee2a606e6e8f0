"""The part of a holdout that a trainer scores, in bounded memory."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import Fingerprints, HoldoutSplit, compute_fingerprints
from volary.fraud.input.schema import mix_bits

MAX_HOLDOUT_FRAUD_COUNT = 2_000
MAX_HOLDOUT_LEGITIMATE_COUNT = 10_000


@dataclass(frozen=True)
class Sample:
    training: Dataset
    holdout: Dataset
    """Disjoint from `training` of every sample with the same split."""
    training_record_count: int
    """All records that train, of which `training` may be a part."""
    holdout_legitimate_count: int
    holdout_fraud_count: int
    """All held-out records by class. `holdout` caps each class, so its own fraud rate may be higher."""


class HoldoutSampler:
    """Keeps the held-out records of each class whose hash is lowest, so that new files replace few of them."""

    def __init__(self) -> None:
        self.counts = [0, 0]
        """Of legitimate and fraud records."""
        self._priorities = [np.empty(0, np.uint64)] * 2
        self._indices = [np.empty(0, np.int64)] * 2

    def add_records(
        self, fingerprints: Fingerprints, is_fraud: NDArray[np.bool_], rows: NDArray[np.intp], first_index: int = 0
    ) -> None:
        """Add `rows` of the arrays, whose row 0 is record `first_index` of all records."""
        for label, capacity in enumerate((MAX_HOLDOUT_LEGITIMATE_COUNT, MAX_HOLDOUT_FRAUD_COUNT)):
            class_rows = rows[is_fraud[rows] == label]
            self.counts[label] += len(class_rows)
            new_priorities = mix_bits(fingerprints[class_rows] + class_rows.astype(np.uint64))  # Equal records differ.
            priorities = np.concatenate([self._priorities[label], new_priorities])
            indices = np.concatenate([self._indices[label], first_index + class_rows])
            if len(indices) > capacity:
                selection = priorities.argpartition(capacity)[:capacity]
                priorities, indices = priorities[selection], indices[selection]
            self._priorities[label], self._indices[label] = priorities, indices

    def list_indices(self) -> NDArray[np.int64]:
        return np.sort(np.concatenate(self._indices))


def split_dataset(dataset: Dataset, split: HoldoutSplit) -> Sample:
    """Split records that are in memory and have no times."""
    is_held_out, sampler = split.is_held_out(dataset), HoldoutSampler()
    sampler.add_records(compute_fingerprints(dataset), dataset.labels, np.flatnonzero(is_held_out))
    training, indices = dataset.select_rows(~is_held_out), sampler.list_indices()
    holdout = dataset.select_rows(indices[dataset.labels[indices].argsort(kind="stable")])
    return Sample(training, holdout, len(training), *sampler.counts)
