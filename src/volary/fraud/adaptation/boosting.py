"""Trains a bank's own trees with LightGBM."""

import math
from typing import Any

import lightgbm
import numpy as np
from numpy.typing import NDArray

from volary.fraud.adaptation.records import BankRecords
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import Floats
from volary.fraud.model.trees import LEAF_COUNT, TREE_DEPTH, TreeModel, encode_tree_features

_MAX_TREE_COUNT = 400
_EARLY_STOPPING_TREE_COUNT = 20
_FOLD_COUNT = 5
_BINNING_ROW_COUNT = 20_000
_BUCKET_COUNT_RANGE = (2**8, 2**21)
_PARAMETERS = {
    "objective": "binary",
    "learning_rate": 0.05,
    "num_leaves": 31,
    "max_depth": TREE_DEPTH,
    "min_data_in_leaf": 50,
    "min_sum_hessian_in_leaf": 1,
    "lambda_l2": 10,
    "feature_fraction": 0.5,
    "max_delta_step": 2,
    "max_bin": 127,
    "num_threads": 1,  # OpenMP's threads spin, so on busy cores four are over 100 times slower than one.
    "deterministic": True,
    "force_col_wise": True,
    "verbose": -1,
}


def train_trees(records: BankRecords, rng: np.random.Generator) -> TreeModel:
    """Add trees while they lower the loss on `records.validation`."""
    training, validation = records.training, records.validation
    bucket_count = int(np.clip(2 ** (4 * training.categorical.size).bit_length(), *_BUCKET_COUNT_RANGE))
    statistics = _compute_category_statistics(training, bucket_count)
    features = encode_tree_features(training, statistics)
    # A record's own label would make its rare categories look predictive.
    folds = rng.integers(_FOLD_COUNT, size=len(training))
    for fold in range(_FOLD_COUNT):
        fold_statistics = _compute_category_statistics(training.select_rows(folds != fold), bucket_count)
        features[folds == fold] = encode_tree_features(training.select_rows(folds == fold), fold_statistics)
    fraud_weight = _compute_odds(training.labels) / _compute_odds(validation.labels)
    validation_set = lightgbm.Dataset(
        encode_tree_features(validation, statistics),
        validation.labels,
        weight=np.where(validation.labels, fraud_weight, 1),
    )
    booster = lightgbm.train(
        _PARAMETERS,
        lightgbm.Dataset(
            features, training.labels, reference=_create_bins(features, training.labels, rng), params=_PARAMETERS
        ),
        _MAX_TREE_COUNT,
        [validation_set],
        callbacks=[lightgbm.early_stopping(_EARLY_STOPPING_TREE_COUNT, verbose=False)],
    )
    return convert_booster(booster, statistics)


def _create_bins(features: Floats, labels: NDArray[np.bool_], rng: np.random.Generator) -> lightgbm.Dataset:
    """Take the quantiles of equally many records of each class. Those of all records put most frauds into one bin."""
    rows = [rng.choice(np.flatnonzero(labels == label), _BINNING_ROW_COUNT) for label in (False, True)]
    return lightgbm.Dataset(features[np.concatenate(rows)], params=_PARAMETERS)


def _compute_odds(labels: NDArray[np.bool_]) -> float:
    return float(labels.sum() / (~labels).sum())


def _compute_category_statistics(dataset: Dataset, bucket_count: int) -> Floats:
    buckets = dataset.categorical % bucket_count
    counts, fraud_counts = (
        np.bincount(part.ravel(), minlength=bucket_count) for part in (buckets, buckets[dataset.labels])
    )
    shares = counts / max(1, len(dataset))
    return np.column_stack([(fraud_counts + 1) / (shares * dataset.labels.sum() + 1), shares]).astype(np.float32)


def convert_booster(booster: lightgbm.Booster, category_statistics: Floats) -> TreeModel:
    roots = [tree["tree_structure"] for tree in booster.dump_model()["tree_info"]]
    thresholds, leaf_values = np.zeros((2, len(roots), LEAF_COUNT), np.float32)
    model = TreeModel(category_statistics, np.zeros(thresholds.shape, np.int32), thresholds, leaf_values)

    def add_node(tree: int, index: int, node: dict[str, Any]) -> None:
        if index >= LEAF_COUNT:
            leaf_values[tree, index - LEAF_COUNT] = node["leaf_value"]
            return
        if "threshold" in node:
            threshold = np.float32(node["threshold"])
            is_rounded_up = float(threshold) > node["threshold"]
            thresholds[tree, index] = np.nextafter(threshold, np.float32(-math.inf)) if is_rounded_up else threshold
            model.feature_indices[tree, index] = node["split_feature"]
        add_node(tree, 2 * index, node.get("left_child", node))
        add_node(tree, 2 * index + 1, node.get("right_child", node))

    for tree, root in enumerate(roots):
        add_node(tree, 1, root)
    return model
