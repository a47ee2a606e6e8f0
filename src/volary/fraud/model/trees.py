"""A bank's own model: boosted trees over the numeric columns and the fraud statistics of each category."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats
from volary.protocol.errors import InputError

TREE_DEPTH = 6
LEAF_COUNT = 2**TREE_DEPTH
STATISTIC_COUNT = 2
MISSING_NUMBER = -1000.0
"""Below every result of `compress_numbers`."""

_SCORING_ROW_COUNT = 128


def encode_tree_features(dataset: Dataset, category_statistics: Floats) -> Floats:
    statistics = category_statistics.take(dataset.categorical % len(category_statistics), axis=0)
    numbers = np.where(np.isnan(dataset.numeric), np.float32(MISSING_NUMBER), dataset.numeric)
    return np.hstack([numbers, statistics.reshape(len(dataset), STATISTIC_COUNT * dataset.categorical.shape[1])])


@dataclass(frozen=True)
class TreeModel:
    """Complete binary trees, indexed [tree, node]. The children of node n are 2n and 2n + 1, and node 0 is unused."""

    category_statistics: Floats
    """By hash bucket: the fraud rate relative to the bank's, and the share of the records."""
    feature_indices: NDArray[np.int32]
    thresholds: Floats
    """A record goes to the second child if its feature is above the threshold."""
    leaf_values: Floats

    @property
    def tensors(self) -> dict[str, NDArray[Any]]:
        return dict(vars(self))

    def check_tensors(self, numeric_count: int, categorical_count: int) -> None:
        node_shape = (*self.leaf_values.shape[:1], LEAF_COUNT)
        statistics_shape = (*self.category_statistics.shape[:1], STATISTIC_COUNT)
        for name, tensor in self.tensors.items():
            shape = statistics_shape if tensor is self.category_statistics else node_shape
            data_type = np.dtype(np.int32 if tensor is self.feature_indices else np.float32)
            if (tensor.shape, tensor.dtype) != (shape, data_type) or not tensor.size:
                raise InputError(
                    f"tensor {name!r} is {tensor.dtype} of shape {tensor.shape}, expected {data_type} of {shape}"
                )
        feature_count = numeric_count + STATISTIC_COUNT * categorical_count
        if not 0 <= self.feature_indices.min() <= self.feature_indices.max() < feature_count:
            raise InputError(f"tensor 'feature_indices' has a value outside 0 to {feature_count - 1}")

    def compute_scores(self, dataset: Dataset) -> Floats:
        scores = np.empty(len(dataset), np.float32)
        tree_starts = np.arange(len(self.leaf_values)) * LEAF_COUNT
        for start in range(0, len(dataset), _SCORING_ROW_COUNT):
            rows = slice(start, start + _SCORING_ROW_COUNT)
            features = encode_tree_features(dataset.select_rows(rows), self.category_statistics)
            row_starts = np.arange(0, features.size, features.shape[1])[:, None]
            nodes = np.ones((1, len(tree_starts)), np.intp)
            for _ in range(TREE_DEPTH):
                indices = tree_starts + nodes
                values = features.take(row_starts + self.feature_indices.take(indices))
                nodes = 2 * nodes + (values > self.thresholds.take(indices))
            scores[rows] = self.leaf_values.take(tree_starts + nodes - LEAF_COUNT).sum(axis=1)
        return scores
