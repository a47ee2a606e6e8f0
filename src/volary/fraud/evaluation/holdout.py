"""Presents encoded records to the SDK as a holdout."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.holdout import Population, ScoreFunction
from volary.fraud.input.dataset import NO_PATTERN, Dataset
from volary.fraud.input.sampling import Sample

_BATCH_ROW_COUNT = 32_768


@dataclass(frozen=True)
class _ArrayScorer:
    """Equal for the same model, so that a refresh which leaves the holdout unchanged keeps its figures."""

    compute_scores: Callable[[Dataset], FloatArray]

    def __call__(self, numeric: FloatArray, categorical: NDArray[np.uint32]) -> FloatArray:
        labels, patterns = np.zeros(len(numeric), np.bool_), np.full(len(numeric), NO_PATTERN, np.int16)
        return self.compute_scores(Dataset(numeric, categorical, labels, patterns))


def describe_holdout(
    sample: Sample, compute_scores: Callable[[Dataset], FloatArray]
) -> tuple[tuple[NDArray[Any], ...], NDArray[np.bool_], ScoreFunction, float]:
    """Return the arguments of `Trainer.set_holdout`. The weight undoes the sample's caps on the two classes."""
    records = sample.holdout
    fraud_count = int(records.labels.sum())
    fraud_share = max(1, fraud_count) / max(1, sample.holdout_fraud_count)
    legitimate_share = max(1, len(records) - fraud_count) / max(1, sample.holdout_legitimate_count)
    score_arrays = _ArrayScorer(compute_scores)
    return (records.numeric, records.categorical), records.labels, score_arrays, fraud_share / legitimate_share


def describe_population(sample: Sample, stream_holdout: Callable[[], Iterator[Dataset]]) -> Population | None:
    """Return None if `sample` has every legitimate record that `stream_holdout` yields."""

    def stream_features() -> Iterator[tuple[NDArray[Any], ...]]:
        for records in stream_holdout():
            rows = np.flatnonzero(~records.labels)
            for start in range(0, len(rows), _BATCH_ROW_COUNT):
                batch = records.select_rows(rows[start : start + _BATCH_ROW_COUNT])
                yield batch.numeric, batch.categorical

    is_complete = sample.holdout_legitimate_count <= np.count_nonzero(~sample.holdout.labels)
    return None if is_complete else Population(stream_features, sample.holdout_legitimate_count)
