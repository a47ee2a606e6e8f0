"""The part of a bank's records that adaptation holds in memory."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import msgspec
import numpy as np

from volary.codec.layout import FloatArray
from volary.evaluation.blending import check_class_counts
from volary.evaluation.ranking import rank_scores
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.records.loader import LocalData
from volary.fraud.scoring.calibration import Calibration, fit_calibration

MAX_TRAINING_COUNTS = (400_000, 100_000)
"""Of legitimate records and frauds, like the next."""
MAX_VALIDATION_COUNTS = (200_000, 20_000)
_SUFFICIENT_FRAUD_COUNT = 200
_MAX_ENLARGED_FRACTION = 0.25
_THREAD_COUNT = 4
_TASK_ROW_COUNT = 8192


@dataclass(frozen=True)
class BankRecords:
    training: Dataset
    validation: Dataset
    legitimate_weight: float
    """The weight of a legitimate record of `validation` that restores the bank's fraud rate."""
    split: HoldoutSplit
    is_split_by_time: bool

    def score_validation(self, compute_scores: Callable[[Dataset], FloatArray]) -> FloatArray:
        starts = range(0, len(self.validation), _TASK_ROW_COUNT)
        parts = [self.validation.select_rows(slice(start, start + _TASK_ROW_COUNT)) for start in starts]
        with ThreadPoolExecutor(_THREAD_COUNT) as executor:
            return np.concatenate(list(executor.map(compute_scores, parts)))

    def measure_auprc(self, validation_scores: FloatArray) -> float:
        return rank_scores(validation_scores, self.validation.labels).compute_auprc(self.legitimate_weight)

    def fit_calibration(self, validation_scores: FloatArray) -> Calibration:
        """Records of the class that was sampled at the lower rate are repeated, to restore the fraud rate."""
        labels, weight = self.validation.labels, self.legitimate_weight
        counts = np.diff(np.cumsum(np.where(labels, 1, weight) / min(1, weight)).round(), prepend=0).astype(np.intp)
        return fit_calibration(validation_scores.repeat(counts), labels.repeat(counts))


def sample_records(data: LocalData, schema: FeatureSchema, rng: np.random.Generator) -> BankRecords:
    """Split the files as a trainer does, so that the shared version has not trained on `validation` either.

    A holdout with few frauds is enlarged. The shared version then looks better than it is, and so gets more weight.
    Recent frauds wait for the legitimate records of their time, or anything that is new would count as fraud.
    """
    data.encode_files(_THREAD_COUNT)
    records = data.load()
    fraud_count = max(1, records.holdout_fraud_count + records.source.fraud_count)
    fraction = min(_MAX_ENLARGED_FRACTION, _SUFFICIENT_FRAUD_COUNT / fraud_count)
    if fraction > data.config.holdout_fraction:
        data = LocalData(msgspec.structs.replace(data.config, holdout_fraction=fraction), schema, rng)
        records = data.load()
    training = concatenate_datasets(
        [
            records.source.read_block(is_fraud, count, is_final_only=True)
            for is_fraud, count in zip((False, True), MAX_TRAINING_COUNTS, strict=True)
        ]
    )
    check_class_counts(training.labels, "the training records")
    counts = np.maximum(1, [records.holdout_legitimate_count, records.holdout_fraud_count])
    legitimate_rate, fraud_rate = np.minimum(1, MAX_VALIDATION_COUNTS / counts).tolist()
    parts = [
        batch.select_rows(rng.random(len(batch)) < np.where(batch.labels, fraud_rate, legitimate_rate))
        for batch in data.stream_holdout()
    ]
    validation = concatenate_datasets([training.select_rows(slice(0)), *parts])
    check_class_counts(validation.labels, "the held-out records")
    split = records.state.create_split(schema)
    return BankRecords(training, validation, fraud_rate / legitimate_rate, split, records.state.is_later_than_training)
