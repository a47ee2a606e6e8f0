"""Presents encoded records to the SDK as a holdout."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.holdout import ScoreFunction
from volary.fraud.input.dataset import NO_PATTERN, Dataset
from volary.fraud.input.sampling import Sample


def describe_holdout(
    sample: Sample, compute_scores: Callable[[Dataset], FloatArray]
) -> tuple[tuple[NDArray[Any], ...], NDArray[np.bool_], ScoreFunction, float]:
    """Return the arguments of `Trainer.set_holdout`. The weight undoes the sample's caps on the two classes."""
    records = sample.holdout
    fraud_count = int(records.labels.sum())
    fraud_share = max(1, fraud_count) / max(1, sample.holdout_fraud_count)
    legitimate_share = max(1, len(records) - fraud_count) / max(1, sample.holdout_legitimate_count)

    def score_arrays(numeric: FloatArray, categorical: NDArray[np.uint32]) -> FloatArray:
        labels, patterns = np.zeros(len(numeric), np.bool_), np.full(len(numeric), NO_PATTERN, np.int16)
        return compute_scores(Dataset(numeric, categorical, labels, patterns))

    return (records.numeric, records.categorical), records.labels, score_arrays, fraud_share / legitimate_share
