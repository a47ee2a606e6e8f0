"""The part of a bank's records that adaptation holds in memory."""

import logging
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from volary.codec.layout import FloatArray
from volary.evaluation.blending import MIN_CLASS_COUNT, check_class_counts
from volary.evaluation.population import compute_sampling_weights
from volary.evaluation.ranking import Weight, compute_weighted_auprc
from volary.fraud.input.dataset import Dataset, concatenate_datasets
from volary.fraud.input.holdout import HoldoutSplit
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.records.loader import DataConfig, LocalData
from volary.fraud.scoring.calibration import Calibration, fit_calibration

logger = logging.getLogger(__name__)

MAX_TRAINING_COUNTS = (400_000, 100_000)
"""Of legitimate records and frauds, like the next."""
MAX_VALIDATION_COUNTS = (200_000, 20_000)
_MAX_SMALL_BANK_FRAUD_COUNT = 200
"""With more training frauds, a holdout lacks frauds for another reason than its size."""
_ENLARGED_FRACTION = 0.25
_THREAD_COUNT = 4
_TASK_ROW_COUNT = 8192


class SampledHoldout(NamedTuple):
    stream_records: Callable[[], Iterator[Dataset]]
    legitimate_rate: float
    fraud_rate: float
    """The shares of each class that are in the uniform sample."""


def _score_records(records: Dataset, compute_scores: Callable[[Dataset], FloatArray]) -> FloatArray:
    starts = range(0, len(records), _TASK_ROW_COUNT)
    parts = [records.select_rows(slice(start, start + _TASK_ROW_COUNT)) for start in starts]
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        return np.concatenate([np.empty(0, np.float32), *executor.map(compute_scores, parts)])


@dataclass(frozen=True)
class BankRecords:
    training: Dataset
    validation: Dataset
    legitimate_weight: Weight
    """The weight of a legitimate record of `validation` that restores the bank's fraud rate."""
    split: HoldoutSplit
    is_split_by_time: bool
    is_trainer_split: bool = False
    """If false, the shared version may have trained on `validation`."""
    maturity_days: float | None = None
    sampled_holdout: SampledHoldout | None = None
    """None unless the legitimate records of `validation` are a uniform sample of it."""

    def score_validation(self, compute_scores: Callable[[Dataset], FloatArray]) -> FloatArray:
        return _score_records(self.validation, compute_scores)

    def stratify_validation(
        self, score_functions: Sequence[Callable[[Dataset], FloatArray]], rng: np.random.Generator
    ) -> "BankRecords":
        """Resample the legitimate records, keeping all that any function ranks highly (evaluation/population.py).

        No record is less likely to be kept than in the uniform sample, so other models are measured no worse.
        """
        if (holdout := self.sampled_holdout) is None:
            return self
        labels, max_weight = self.validation.labels, 1 / holdout.legitimate_rate
        sorted_scores = [np.sort(self.score_validation(function)[~labels]) for function in score_functions]
        parts, part_weights = [self.validation.select_rows(labels)], [np.ones(labels.sum())]
        for batch in holdout.stream_records():
            batch = batch.select_rows(~batch.labels)
            weights = np.full(len(batch), max_weight)
            for function, scores in zip(score_functions, sorted_scores, strict=True):
                weights = np.fmin(
                    weights, compute_sampling_weights(_score_records(batch, function), scores, max_weight)
                )
            is_kept = rng.random(len(batch)) * weights < 1
            parts.append(batch.select_rows(is_kept))
            part_weights.append(holdout.fraud_rate * weights[is_kept])
        validation, weights = concatenate_datasets(parts), np.concatenate(part_weights)
        return replace(self, validation=validation, legitimate_weight=weights, sampled_holdout=None)

    def measure_auprc(self, validation_scores: FloatArray) -> float:
        return compute_weighted_auprc(validation_scores, self.validation.labels, self.legitimate_weight)

    def fit_calibration(self, validation_scores: FloatArray) -> Calibration:
        """Records that were sampled at a lower rate are repeated, to restore the fraud rate."""
        weights = np.where(labels := self.validation.labels, 1, self.legitimate_weight)
        counts = np.diff(np.cumsum(weights / weights.min()).round(), prepend=0).astype(np.intp)
        return fit_calibration(validation_scores.repeat(counts), labels.repeat(counts))


def sample_records(
    config: DataConfig,
    schema: FeatureSchema,
    rng: np.random.Generator,
    trainer_directory: Path | None = None,
    state_directory: Path | None = None,
    *,
    allows_enlargement: bool = True,
) -> BankRecords:
    """`validation` is the holdout of the trainer whose state is in `trainer_directory`, or else of a separate split.

    `state_directory` keeps the encoded records and the split for the next call. With `allows_enlargement`, a small
    bank whose holdout has too few frauds gets a separate, larger one, on which the shared version may have trained.
    Recent frauds wait for the legitimate records of their time, or anything that is new would count as fraud.
    """
    data = LocalData(config, schema, rng, state_directory, is_trainer_split=False)
    data.encode_files(_THREAD_COUNT)
    if trainer_directory is not None:
        data.adopt_trainer_split(trainer_directory)
    records = data.load()
    is_small_bank = records.source.fraud_count <= _MAX_SMALL_BANK_FRAUD_COUNT
    if allows_enlargement and is_small_bank and records.holdout_fraud_count < MIN_CLASS_COUNT:
        fraction = max(config.holdout_fraction, _ENLARGED_FRACTION)
        logger.warning(
            "the holdout has %d frauds, expected at least %d, so a separate split with holdout_fraction %g is used."
            " The shared version may have trained on its holdout, and then looks better than it is",
            records.holdout_fraud_count,
            MIN_CLASS_COUNT,
            fraction,
        )
        data = LocalData(
            msgspec.structs.replace(config, holdout_fraction=fraction), schema, rng, is_trainer_split=False
        )
        records = data.load()
    for warning in records.warnings:
        logger.warning("%s", warning.message)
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
        for batch in records.stream_holdout()
    ]
    validation = concatenate_datasets([training.select_rows(slice(0)), *parts])
    advice = "add newer records" if allows_enlargement else "compare on newer records with --training-data"
    check_class_counts(validation.labels, "the held-out records", advice)
    state, weight = records.state, fraud_rate / legitimate_rate
    split_fields = state.create_split(schema), state.is_later_than_training, data.is_trainer_split, state.maturity_days
    holdout = SampledHoldout(records.stream_holdout, legitimate_rate, fraud_rate) if legitimate_rate < 1 else None
    return BankRecords(training, validation, weight, *split_fields, holdout)


def warn_of_unknown_maturity(config: DataConfig, records: BankRecords) -> None:
    """A trainer's default depends on the history at its first start, which the files no longer show."""
    if not records.is_trainer_split and config.label_maturity_days is None and records.maturity_days:
        logger.warning(
            "the last %g days count as pending. If the bank's trainer applies a shorter period, the shared version has"
            " trained on the holdout and looks better than it is; pass the trainer's file, or --label-maturity-days",
            records.maturity_days,
        )
