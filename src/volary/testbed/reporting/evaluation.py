"""Compares the store's federated evaluation with the central test set."""

import itertools
from collections.abc import Mapping

import msgspec
import numpy as np

from volary.protocol.evaluation import AlarmKind, EvaluationStatus

_MIN_SHARE_OF_BEST = 0.9


class EstimatePoint(msgspec.Struct, frozen=True):
    seconds: float
    version: int
    estimated_auprc: float
    auprc: float | None
    reporter_count: int


class AlarmPoint(msgspec.Struct, frozen=True):
    seconds: float
    kind: AlarmKind
    version: int
    end_version: int | None


class EvaluationSummary(msgspec.Struct, frozen=True, kw_only=True):
    """A figure is None if the test set did not score the versions that it needs."""

    best_version: int | None
    best_version_shortfall: float | None
    """The highest test AUPRC of any version, minus that of `best_version`."""
    change_error_mean: float | None
    change_error_p95: float | None
    """Of the estimated change of AUPRC, over all pairs of versions with at least 90% of the highest test AUPRC."""
    alarms: list[AlarmPoint]
    estimates: list[EstimatePoint]


def summarize_evaluation(status: EvaluationStatus, auprcs: Mapping[int, float], start_time: float) -> EvaluationSummary:
    """`auprcs` is the test set's AUPRC by version."""
    estimates = [
        EstimatePoint(item.time - start_time, item.version, item.auprc, auprcs.get(item.version), item.reporter_count)
        for item in status.versions
    ]
    max_auprc, best_version = max(auprcs.values()), status.best.version if status.best else None
    offsets = [
        point.estimated_auprc - point.auprc
        for point in estimates
        if point.auprc is not None and point.auprc >= _MIN_SHARE_OF_BEST * max_auprc
    ]
    errors = [abs(first - second) for first, second in itertools.combinations(offsets, 2)]
    return EvaluationSummary(
        best_version=best_version,
        best_version_shortfall=max_auprc - auprcs[best_version] if best_version and best_version in auprcs else None,
        change_error_mean=float(np.mean(errors)) if errors else None,
        change_error_p95=float(np.percentile(errors, 95)) if errors else None,
        alarms=[
            AlarmPoint(item.time - start_time, item.kind, item.version, item.end_version) for item in status.alarms
        ],
        estimates=estimates,
    )
