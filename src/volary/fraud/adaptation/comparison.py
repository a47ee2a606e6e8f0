"""Scores one set of a bank's records with several models, its own trees and a column of its files."""

import logging
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.evaluation.blending import Float64Array
from volary.evaluation.comparison import ComparedRecords, ModelMetrics, compare_models
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import sample_records, warn_of_unknown_maturity
from volary.fraud.evaluation.final_labels import find_final_labels
from volary.fraud.input.dataset import Label, allocate_dataset, concatenate_datasets
from volary.fraud.input.holdout import (
    MISSING_TIME,
    WINDOW_RESERVED_SHARE,
    HoldoutSplit,
    RecordKeys,
    compute_fingerprints,
)
from volary.fraud.input.range_check import RangeCheck
from volary.fraud.input.record_times import select_time_column
from volary.fraud.input.schema import FeatureSchema, normalize_column_name
from volary.fraud.input.tabular import SourcedBatch, stream_sourced_batches
from volary.fraud.input.timestamps import MINUTES_PER_DAY
from volary.fraud.model.network import Floats
from volary.fraud.model.trained_frauds import TrainedFraudCheck, compute_fraud_fingerprints, find_trained_frauds
from volary.fraud.records.loader import DataConfig
from volary.fraud.scoring.scorer import Scorer
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

T = TypeVar("T", bound=np.floating)

BASELINE_NAME = "own LightGBM"
_MIN_HOLDOUT_DAILY_ALERT_COUNT = 100
"""Half of each day's records understates the precision at k by up to 0.4 / sqrt(k)."""


@dataclass(frozen=True)
class ComparisonOptions:
    alert_rate: float
    daily_alert_count: int
    training_path: Path | None
    """None: the baseline trains on the earlier records, and only the held-out ones are compared."""
    score_column: str | None
    amount_column: str | None
    trainer_directory: Path | None
    """The state directory of the trainer whose holdout is compared."""


class Comparison(msgspec.Struct, frozen=True):
    split: str
    """`time`, `random`, or `none` with separate training records."""
    record_count: int
    fraud_count: int
    alert_rate: float
    daily_alert_count: int
    models: dict[str, ModelMetrics]
    is_trainer_split: bool
    """If false, the shared version may have trained on the compared records."""
    label_maturity_days: float | None
    """That of the split."""


def compare_files(scorers: Mapping[Path, Scorer], config: DataConfig, options: ComparisonOptions) -> Comparison:
    """The baseline has the columns of the first model."""
    if not options.training_path and options.daily_alert_count < _MIN_HOLDOUT_DAILY_ALERT_COUNT:
        raise InputError(
            f"--alerts-per-day is {options.daily_alert_count}, but a holdout has half of each day's records, which"
            f" understates the precision below {_MIN_HOLDOUT_DAILY_ALERT_COUNT} alerts;"
            " pass the earlier records as --training-data"
        )
    schema, rng = next(iter(scorers.values())).schema, np.random.default_rng(0)
    if options.training_path:
        training_records = sample_records(msgspec.structs.replace(config, path=options.training_path), schema, rng)
    else:
        training_records = sample_records(config, schema, rng, options.trainer_directory, allows_enlargement=False)
        warn_of_unknown_maturity(config, training_records)
    is_compared, records = _select_records(config, schema, None if options.training_path else training_records.split)

    def map_records(schema: FeatureSchema, convert: Callable[[SourcedBatch], NDArray[T]]) -> NDArray[T]:
        differing_columns = [name for name in config.differing_columns if name in schema.numeric_columns]
        batches = stream_sourced_batches(config.path, schema, config, True)
        checked_batches = RangeCheck(schema, differing_columns).check_batches(config.path, batches)
        return _map_selected_records(checked_batches, is_compared, convert)

    def read_column(name: str) -> Float64Array:
        """The features' numbers are read too, since their sums identify a row of totals."""
        excluded_names = set(map(normalize_column_name, (name, *schema.timestamp_columns)))
        summed_names = [other for other in schema.numeric_columns if normalize_column_name(other) not in excluded_names]
        try:
            column_schema = FeatureSchema(numeric_columns=(name, *summed_names), label_column=schema.label_column)
        except ValueError as error:
            raise InputError(f"{name!r} is the label column") from error
        return map_records(column_schema, lambda batch: batch.numbers[0])

    def score_records(path: Path, scorer: Scorer) -> Floats:
        trained_check = TrainedFraudCheck(path, scorer.model)
        scores = map_records(
            scorer.schema, lambda batch: scorer.score_dataset(trained_check.add_records(batch.dataset))
        )
        trained_check.raise_problem()
        return scores

    def score_baseline() -> Floats:
        trees, frauds = train_trees(training_records, rng), [allocate_dataset(schema, 0)]

        def score_batch(batch: SourcedBatch) -> Floats:
            frauds.append(batch.dataset.select_rows(batch.dataset.labels))
            return trees.compute_scores(batch.dataset)

        scores, trained = map_records(schema, score_batch), compute_fraud_fingerprints(training_records.training)
        if share := find_trained_frauds(np.sort(trained), concatenate_datasets(frauds)):
            raise InputError(f"{BASELINE_NAME} has trained on {share:.0%} of these frauds; compare on newer records")
        return scores

    scores = {str(path): score_records(path, scorer) for path, scorer in scorers.items()}
    scores[BASELINE_NAME] = score_baseline()
    if options.amount_column:
        records = replace(records, amounts=read_column(options.amount_column))
    if options.score_column:
        scores[f"column {options.score_column}"] = ranks = _convert_to_ranks(read_column(options.score_column))
        has_score = _find_scored_records(options.score_column, ranks, records.labels)
        scores, records = {name: values[has_score] for name, values in scores.items()}, records.select_rows(has_score)
    compared_share = 1.0 if options.training_path else WINDOW_RESERVED_SHARE  # Of each day's records.
    return Comparison(
        split="none" if options.training_path else "time" if training_records.is_split_by_time else "random",
        record_count=len(records.labels),
        fraud_count=int(records.labels.sum()),
        alert_rate=options.alert_rate,
        daily_alert_count=options.daily_alert_count,
        models=compare_models(scores, records, options.alert_rate, compared_share * options.daily_alert_count),
        is_trainer_split=training_records.is_trainer_split,
        label_maturity_days=None if options.training_path else training_records.maturity_days,
    )


def _find_scored_records(column: str, scores: Floats, labels: NDArray[np.bool_]) -> NDArray[np.bool_]:
    has_score = ~np.isnan(scores)
    if missing_count := len(scores) - int(has_score.sum()):
        problem = f"column {column!r} has no score for {missing_count} of the {len(scores)} compared records"
        if labels[has_score].all() or not labels[has_score].any():
            raise InputError(f"{problem}, and the others lack frauds or legitimate records")
        logger.warning("%s; every model is compared on the others", problem)
    return has_score


def _convert_to_ranks(values: Float64Array) -> Floats:
    """Values that differ only beyond the precision of float32 must not tie. NaN stays NaN."""
    return np.where(np.isnan(values), np.nan, np.unique(values, return_inverse=True)[1]).astype(np.float32)


def _select_records(
    config: DataConfig, schema: FeatureSchema, split: HoldoutSplit | None
) -> tuple[NDArray[np.bool_], ComparedRecords]:
    """Return which records are held out by `split`, or without one have final labels."""
    time_column = select_time_column(schema, config.time_column, config.date_order)
    parts = [(np.empty(0, np.int32), np.empty(0, np.uint8), np.empty(0, np.bool_))]
    for batch in stream_sourced_batches(config.path, schema, config, True, time_column):
        is_held_out = np.empty(0, np.bool_)
        if split is not None:
            keys = RecordKeys(compute_fingerprints(batch.dataset, split.column_indices), batch.times, batch.labels)
            is_held_out = split.assign_roles(keys).is_held_out
        parts.append((batch.times, batch.labels, is_held_out))
    times, labels, is_compared = map(np.concatenate, zip(*parts, strict=True))
    if split is None:
        is_compared = find_final_labels(times, labels, config.label_maturity_days)
    times, labels = times[is_compared], labels[is_compared]
    # A random split holds out too small a part of each day to stand for it.
    has_days = (times != MISSING_TIME).all() and (split is None or split.window is not None)
    days, times_of_day = np.divmod(times, MINUTES_PER_DAY) if has_days else (None, None)
    return is_compared, ComparedRecords(labels == Label.FRAUD, None, days, times_of_day)


def _map_selected_records(
    batches: Iterable[SourcedBatch], is_selected: NDArray[np.bool_], convert: Callable[[SourcedBatch], NDArray[T]]
) -> NDArray[T]:
    parts: list[NDArray[Any]] = [np.empty(0, np.float32)]
    end = 0
    for batch in batches:
        start, end = end, end + len(batch.labels)
        if end <= len(is_selected):
            parts.append(convert(batch.select_rows(is_selected[start:end])))
    if end != len(is_selected):
        raise InputError(f"the files had {len(is_selected)} records and now have {end}; run the command again")
    return np.concatenate(parts)
