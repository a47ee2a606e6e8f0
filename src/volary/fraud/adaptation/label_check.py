"""Refuses misaligned labels at a bank whose holdout has too few frauds to reveal them."""

from collections.abc import Callable
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.blending import CONCLUSIVE_FRAUD_COUNT, create_label_error, predicts_labels
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import BankRecords
from volary.fraud.input.dataset import Dataset, concatenate_datasets

_FOLD_COUNT = 5
_MAX_CLASS_COUNTS = (20_000, 1000)
"""Of legitimate records and frauds."""


def check_label_alignment(records: BankRecords, score_rows: Callable[[Dataset, NDArray[np.intp]], FloatArray]) -> None:
    """Raise InputError unless the shared version or cross-validated trees predict the labels of all records.

    `score_rows` returns the shared version's scores of records, given also their indices in training, then validation.
    """
    if records.validation.labels.sum() >= CONCLUSIVE_FRAUD_COUNT:
        return
    rng, pooled = np.random.default_rng(0), concatenate_datasets([records.training, records.validation])
    class_rows = [
        rng.permutation(np.flatnonzero(pooled.labels == is_fraud))[:count]
        for is_fraud, count in zip((False, True), _MAX_CLASS_COUNTS, strict=True)
    ]
    sample = pooled.select_rows(rows := np.concatenate(class_rows))
    if predicts_labels(score_rows(sample, rows), sample.labels):
        return
    scores, folds = np.empty(len(sample), np.float32), np.arange(len(sample)) % _FOLD_COUNT
    for fold in range(_FOLD_COUNT):
        # Another fold stops the training, so that no record's label affects its own score.
        is_test, is_validation = folds == fold, folds == (fold + 1) % _FOLD_COUNT
        training, validation = sample.select_rows(~(is_test | is_validation)), sample.select_rows(is_validation)
        trees = train_trees(replace(records, training=training, validation=validation), rng)
        scores[is_test] = trees.compute_scores(sample.select_rows(is_test))
    if not predicts_labels(scores, sample.labels):
        raise create_label_error(f"{sample.labels.sum()} frauds")
