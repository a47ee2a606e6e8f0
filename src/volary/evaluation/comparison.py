"""Metrics of several models on the same records, with 95% bootstrap intervals."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.evaluation.blending import Float64Array
from volary.evaluation.ranking import rank_scores

_REPLICATE_COUNT = 200
_CURVE_POINT_COUNT = 100
_MIN_DAY_SIZE_RATIO = 0.1
"""To the day of the median record. A smaller day holds only stray records, such as late postings."""
_MIN_WHOLE_DAY_SHARE = 0.95


class Estimate(msgspec.Struct, frozen=True):
    value: float
    low: float
    high: float


class ModelMetrics(msgspec.Struct, frozen=True):
    auprc: Estimate
    auprc_difference: Estimate
    """From the first model, on the same resampled frauds."""
    recall: Estimate
    value_recall: Estimate | None
    daily_precision: Estimate | None
    precision_by_recall: list[float]
    """At recalls of 1% to 100%."""


@dataclass(frozen=True)
class ComparedRecords:
    labels: NDArray[np.bool_]
    amounts: Float64Array | None
    days: NDArray[np.int32] | None
    times_of_day: NDArray[np.int32] | None = None
    """In any unit. None: the first and the last day are whole."""

    def select_rows(self, rows: NDArray[np.bool_]) -> "ComparedRecords":
        amounts = None if self.amounts is None else self.amounts[rows]
        days, times_of_day = (None if values is None else values[rows] for values in (self.days, self.times_of_day))
        return ComparedRecords(self.labels[rows], amounts, days, times_of_day)


def compare_models(
    scores_by_model: Mapping[str, FloatArray], records: ComparedRecords, alert_rate: float, daily_alert_count: float
) -> dict[str, ModelMetrics]:
    """`alert_rate` is the share of all records that is flagged. Tied records share the remaining alerts equally."""
    metrics: dict[str, ModelMetrics] = {}
    first_auprcs: Float64Array | None = None
    for name, raw_scores in scores_by_model.items():
        scores = np.where(np.isnan(raw_scores), -np.inf, raw_scores)
        auprcs, precisions = _resample_auprc(scores, records.labels)
        first_auprcs = auprcs if first_auprcs is None else first_auprcs
        caught_shares = _assign_alerts(scores, alert_rate * len(scores))[records.labels]
        amounts = None if records.amounts is None else np.nan_to_num(np.abs(records.amounts[records.labels]))
        metrics[name] = ModelMetrics(
            auprc=_summarize_replicates(auprcs),
            auprc_difference=_summarize_replicates(auprcs - first_auprcs),
            recall=_estimate_mean(caught_shares, np.ones(len(caught_shares))),
            value_recall=None if amounts is None or not amounts.any() else _estimate_mean(caught_shares, amounts),
            daily_precision=_estimate_daily_precision(scores, records, daily_alert_count),
            precision_by_recall=precisions.round(6).tolist(),
        )
    return metrics


def _draw_counts(item_count: int, replicate: int) -> NDArray[np.int64]:
    """Return how often each item is drawn. Every model gets the same draws, and replicate 0 is the data itself."""
    if not replicate:
        return np.ones(item_count, np.int64)
    return np.bincount(np.random.default_rng(replicate).integers(item_count, size=item_count), minlength=item_count)


def _summarize_replicates(values: Float64Array) -> Estimate:
    low, high = np.nanquantile(values[1:], [0.025, 0.975])
    return Estimate(*(round(float(value), 6) for value in (values[0], low, high)))


def _resample_auprc(scores: FloatArray, labels: NDArray[np.bool_]) -> tuple[Float64Array, Float64Array]:
    """Return each replicate's AUPRC, and the data's precision curve.

    Only the number of legitimate records between two frauds matters, so that number is resampled instead of them.
    """
    thresholds, ranks = np.unique(-scores[labels], return_inverse=True)
    gap_counts = np.diff(rank_scores(scores, labels).count_false_positives(-thresholds), prepend=0)
    rng, auprcs, curve = np.random.default_rng(0), np.empty(_REPLICATE_COUNT + 1), np.empty(0)
    for replicate in range(len(auprcs)):
        fraud_counts = np.bincount(ranks, _draw_counts(len(ranks), replicate))
        true_positives = fraud_counts.cumsum()
        false_positives = (rng.poisson(gap_counts) if replicate else gap_counts).cumsum()
        precisions = true_positives / np.maximum(1, true_positives + false_positives)
        auprcs[replicate] = precisions @ fraud_counts / len(ranks)
        if not replicate:
            recalls = np.arange(1, _CURVE_POINT_COUNT + 1) / _CURVE_POINT_COUNT
            curve = precisions[np.searchsorted(true_positives, recalls * len(ranks))]
    return auprcs, curve


def _assign_alerts(scores: FloatArray, alert_count: float) -> Float64Array:
    """Return each record's probability of being among the `alert_count` highest, with ties broken at random."""
    index = max(0, len(scores) - max(1, math.ceil(alert_count)))
    threshold = np.partition(scores, index)[index]
    is_above, is_tied = scores > threshold, scores == threshold
    return np.asarray(is_above + is_tied * min(1.0, (alert_count - is_above.sum()) / is_tied.sum()))


def _estimate_mean(values: Float64Array, weights: Float64Array) -> Estimate:
    replicate_weights = (weights * _draw_counts(len(values), replicate) for replicate in range(_REPLICATE_COUNT + 1))
    means = [values @ row / row.sum() if row.any() else math.nan for row in replicate_weights]
    return _summarize_replicates(np.array(means))


def _estimate_daily_precision(scores: FloatArray, records: ComparedRecords, alert_count: float) -> Estimate | None:
    if records.days is None:
        return None
    order = np.argsort(records.days, kind="stable")
    days = np.split(order, np.flatnonzero(np.diff(records.days[order])) + 1)
    sizes = np.sort([len(rows) for rows in days])
    min_size = _MIN_DAY_SIZE_RATIO * sizes[sizes.cumsum().searchsorted(len(order) / 2)]
    days = [rows for rows in days if len(rows) >= min_size]
    shares = np.ones(len(days))
    if (times := records.times_of_day) is not None:  # The records may begin and end within a day of UTC.
        shares[0] -= np.mean(times < times[days[0]].min())
        shares[-1] -= np.mean(times > times[days[-1]].max())
        shares[shares > _MIN_WHOLE_DAY_SHARE] = 1
    alerts = [_assign_alerts(scores[rows], share * alert_count) for rows, share in zip(days, shares, strict=True)]
    counts = np.array([day_alerts.sum() for day_alerts in alerts])
    hits = [day_alerts[records.labels[rows]].sum() for day_alerts, rows in zip(alerts, days, strict=True)]
    return _estimate_mean(hits / counts, counts)
