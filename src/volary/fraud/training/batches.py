"""Training batches: class-balanced, with a margin and with rare categories hidden (journal/local-loss.md)."""

import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.evaluation.defence import TriggerDefence
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import NEWEST_COPY_COUNT, compute_fingerprints
from volary.fraud.model.network import Floats, FraudModel
from volary.privacy.support import find_supported_entries
from volary.protocol.errors import InputError

FRAUD_FRACTION = 0.25
"""Share of fraud in every batch, whatever the local fraud rate."""
FRAUD_MARGIN = 5.0
"""In log odds. The few holders of a pattern keep raising its score after they fit it, as all other banks lower it."""
LEGITIMATE_MARGIN = 2.5
"""Frauds that look legitimate raise every score. With this, up to a quarter of them keep ordinary scores below 0."""
REFERENCE_FRAUD_ODDS = 0.005
"""A bank's scores are raised by the logarithm of its fraud odds over these, so that they compare across banks."""
MAX_BANK_OFFSET = 2.5

_PREFETCHED_ROW_COUNT = 2048
_MAX_CATEGORY_COUNT = np.iinfo(np.uint8).max


class Batch(NamedTuple):
    features: Floats
    embedding_rows: NDArray[np.intp]
    is_visible: NDArray[np.bool_]
    """Shaped like `embedding_rows`. A hidden category is embedded as zeros, and its row is not trained."""
    labels: NDArray[np.bool_]
    logit_offsets: Floats
    """The loss adds these to the outputs."""
    is_released: NDArray[np.bool_]
    """Like `is_visible`, for the rows that an update may have without revealing single frauds (`privacy.support`)."""


def concatenate_batches(batches: Iterable[Batch]) -> Batch:
    return Batch._make(map(np.concatenate, zip(*batches, strict=True)))


def augment_records(defence: TriggerDefence, records: Dataset) -> Dataset:
    numeric, categorical = defence.augment_arrays([records.numeric, records.categorical], records.labels)
    return Dataset(numeric, categorical, records.labels, records.patterns)


class BatchSampler:
    """An absent class contributes no rows to a batch.

    A category that occurs n times in `dataset` is hidden with probability 1 / n, so that the model cannot memorize
    records by their rare categories.
    """

    def __init__(self, dataset: Dataset, batch_size: int, rng: np.random.Generator) -> None:
        if not len(dataset):
            raise InputError("the training data has no rows")
        self.dataset = dataset
        self.fraud_rows = np.flatnonzero(dataset.labels).astype(np.uint32)
        self.legitimate_rows = np.flatnonzero(~dataset.labels).astype(np.uint32)
        self._rng = rng
        fraud_count = round(batch_size * FRAUD_FRACTION)
        self._fraud_count = fraud_count if len(self.fraud_rows) else 0
        self._legitimate_count = batch_size - fraud_count if len(self.legitimate_rows) else 0
        self._labels = np.arange(self._fraud_count + self._legitimate_count) < self._fraud_count
        prior_log_odds = math.log(fraud_count / (batch_size - fraud_count)) - self._compute_bank_offset()
        self._offsets = (prior_log_odds + np.where(self._labels, -FRAUD_MARGIN, LEGITIMATE_MARGIN)).astype(np.float32)
        self._labels.flags.writeable = self._offsets.flags.writeable = False  # All batches share them.
        self._category_counts = _count_categories(dataset)
        self._is_supported = _find_supported_categories(dataset, self.fraud_rows)

    def draw_batches(
        self, model: FraudModel, batch_count: int, defence: TriggerDefence | None = None
    ) -> Iterator[Batch]:
        prefetch_count = max(1, _PREFETCHED_ROW_COUNT // len(self._labels))
        for start in range(0, batch_count, prefetch_count):
            rows = self._draw_rows(min(prefetch_count, batch_count - start))
            counts = self._category_counts.take(rows, axis=0)
            is_visible = self._rng.random(counts.shape, np.float32) * counts >= 1
            is_released = is_visible & self._is_supported.take(rows, axis=0)
            records = self.dataset.select_rows(rows.ravel())
            if defence is not None and defence.has_triggers:
                categories, records = records.categorical, augment_records(defence, records)
                is_rewritten = (records.categorical != categories).reshape(counts.shape)
                is_visible |= is_rewritten
                is_released |= is_rewritten
            inputs = model.encode_inputs(records)
            features, embedding_rows = (array.reshape(rows.shape + array.shape[1:]) for array in inputs)
            for fields, released in zip(
                zip(features, embedding_rows, is_visible, strict=True), is_released, strict=True
            ):
                yield Batch(*fields, self._labels, self._offsets, released)

    def draw_sample(self, model: FraudModel, min_row_count: int) -> Batch:
        return concatenate_batches(self.draw_batches(model, math.ceil(min_row_count / len(self._labels))))

    def _compute_bank_offset(self) -> float:
        """Balanced batches would otherwise erase the differences between the banks' fraud rates."""
        legitimate_count = len(self.legitimate_rows) * self.dataset.legitimate_weight
        odds = (len(self.fraud_rows) + 1) / (legitimate_count + 1 / REFERENCE_FRAUD_ODDS)
        return min(max(math.log(odds / REFERENCE_FRAUD_ODDS), -MAX_BANK_OFFSET), MAX_BANK_OFFSET)

    def _draw_rows(self, batch_count: int) -> NDArray[np.uint32]:
        """Return row indices, indexed [batch, position]. Frauds come first."""
        frauds = self._rng.integers(len(self.fraud_rows), size=(batch_count, self._fraud_count))
        legitimate = self._rng.integers(len(self.legitimate_rows), size=(batch_count, self._legitimate_count))
        return np.concatenate([self.fraud_rows.take(frauds), self.legitimate_rows.take(legitimate)], axis=1)


def _find_supported_categories(dataset: Dataset, fraud_rows: NDArray[np.uint32]) -> NDArray[np.bool_]:
    """A file or a block may repeat a fraud, also with substituted identifiers, so equal numbers count once.

    Without a numeric column distinct records are often equal, so only the block's own copies are discounted.
    """
    frauds = dataset.select_rows(fraud_rows)
    _, indices, counts = np.unique(compute_fingerprints(frauds), return_index=True, return_counts=True)
    if numeric_count := dataset.numeric.shape[1]:
        keys = compute_fingerprints(frauds, list(range(numeric_count)))[indices]
        return find_supported_entries(dataset.categorical, dataset.labels, fraud_rows[indices], keys)
    distinct_rows = fraud_rows[indices].repeat(-(-counts // (1 + NEWEST_COPY_COUNT)))
    return find_supported_entries(dataset.categorical, dataset.labels, distinct_rows)


def _count_categories(dataset: Dataset) -> NDArray[np.uint8]:
    """Return how many records have each entry of `dataset.categorical` in its column, up to _MAX_CATEGORY_COUNT.

    Categories are hashes, and are counted by their low bits. At most a fifth of the rare ones collide.
    """
    counts, mask = np.empty(dataset.categorical.shape, np.uint8), (4 << max(len(dataset).bit_length(), 14)) - 1
    weights = np.where(dataset.labels, 1.0, max(1.0, dataset.legitimate_weight))
    for index, column in enumerate(dataset.categorical.T):
        bins = np.bitwise_and(column, mask, dtype=np.intp)
        counts[:, index] = np.bincount(bins, weights).take(bins).clip(max=_MAX_CATEGORY_COUNT)
    return counts
