"""The support of each row of one lookup table."""

import math

import numpy as np
import torch
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.trainer.torch_columns import InputColumns

MIN_FRAUD_COUNT = 5
DENSE_READ_SHARE = 0.9


class Table:
    """A row is one of an embedding layer, or a single entry of another parameter."""

    def __init__(self, tensor: torch.Tensor, row_count: int) -> None:
        self.tensor, self._row_count = tensor, row_count
        self._bucket_bits = np.zeros(row_count, np.uint32)
        self.group_counts = np.zeros(row_count, np.uint8)
        self.is_reached = False
        """Whether a differentiated score has depended on the table."""
        self.has_dense_reads = False
        """Whether one record's score has depended on more rows than it can look up, as by a mean over the table."""

    def find_rows(self, gradient: torch.Tensor | None) -> NDArray[np.int64]:
        """Random factors sum each row faster than `any`. A sum that cancels only hides a read."""
        if gradient is None:
            return np.zeros(0, np.int64)
        self.is_reached = True
        rows = gradient.to_dense().reshape(self._row_count, -1)
        factors = torch.from_numpy(np.random.default_rng(0).uniform(1, 2, rows.shape[1])).to(rows)
        return (rows @ factors).nonzero()[:, 0].cpu().numpy()

    def count_lookups(self, rows: NDArray[np.int64]) -> int:
        """Return the fewest lookups that read `rows`. Entries may be selected along any dimension."""
        shape = self.tensor.shape
        if self._row_count == shape[0]:
            return len(rows)
        counts = [np.count_nonzero(np.bincount(indices)) for indices in np.unravel_index(rows, shape)]
        return int(min([counts[0], *(count for count, size in zip(counts, shape, strict=True) if count < size)]))

    def limit_lookups(self, category_lookup_count: int, number_count: int) -> int:
        """A number may select a bin or have a weight of its own, but no record looks up nearly all of an embedding."""
        max_count = category_lookup_count + number_count
        if self.tensor.ndim > 1 and self._row_count == len(self.tensor):
            max_count = min(max_count, math.ceil(DENSE_READ_SHARE * self._row_count) - 1)
        return max(category_lookup_count, max_count)

    def is_read_densely(self, rows: NDArray[np.int64], max_lookup_count: int) -> bool:
        """Return whether `rows` are more than the lookups can read, or nearly all."""
        return len(rows) >= DENSE_READ_SHARE * self._row_count or self.count_lookups(rows) > max_lookup_count

    def add_bucket(self, rows: NDArray[np.int64], bucket: int) -> None:
        self._bucket_bits[rows] |= np.uint32(1 << bucket)

    def clear_partial_support(self) -> None:
        """Call it when the frauds get other buckets."""
        self._bucket_bits[np.bitwise_count(self._bucket_bits) < MIN_FRAUD_COUNT] = 0

    def find_supported_rows(self, min_group_count: int) -> NDArray[np.bool_]:
        return (np.bitwise_count(self._bucket_bits) >= MIN_FRAUD_COUNT) | (self.group_counts >= min_group_count)

    def withhold_rows(self, values: FloatArray, min_group_count: int) -> None:
        rows, indices = values.reshape(self._row_count, -1), np.flatnonzero(self.find_supported_rows(min_group_count))
        supported_rows = rows[indices]
        rows.fill(0)
        rows[indices] = supported_rows


class ColumnTable(Table):
    """The weight of a `Linear` layer with one-hot inputs. Its rows are the weight's columns."""

    def __init__(self, tensor: torch.Tensor, columns: InputColumns) -> None:
        super().__init__(tensor, tensor.shape[1])
        self.columns, self.is_read = columns, np.zeros(tensor.shape[1], np.bool_)
        self.has_warned = self.has_probed_call = False

    def find_rows(self, gradient: torch.Tensor | None) -> NDArray[np.int64]:
        self.is_reached |= gradient is not None and self.has_probed_call
        return np.flatnonzero(self.is_read)

    def is_read_densely(self, rows: NDArray[np.int64], max_lookup_count: int) -> bool:
        return False

    def withhold_rows(self, values: FloatArray, min_group_count: int) -> None:
        values[:, self.columns.find_indicators() & ~self.find_supported_rows(min_group_count)] = 0
