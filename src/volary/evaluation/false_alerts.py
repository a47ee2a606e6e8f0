"""Detects a version that ranks one bank's legitimate records above the other banks' frauds.

That lowers the pooled AUPRC, but no single holdout's. The harmed trainers may be fewer than f, so their claim counts
only if most trainers confirm a cause: a foreign category that turns their own legitimate records into alerts too.
Neither suffices alone, since liars can make the claim, and true evidence of fraud is such a category.
"""

import statistics
from collections.abc import Mapping

import msgspec
import numpy as np

from volary.evaluation.combination import is_confirmed_high
from volary.evaluation.holdout import Holdout
from volary.evaluation.ranking import Ranking
from volary.evaluation.versions import Matrix
from volary.protocol.evaluation import EvaluationReport

MAX_ALERT_RATE = 0.01
_MIN_FALSE_ALERT_RATE = 0.1
_FALSE_ALERTS_PER_FRAUD = 4
"""A bank with more fraud has more alerts, and those are not false."""
_SAMPLING_ALLOWANCE = 16
"""Further legitimate records, since a few true alerts of a small holdout may by chance include no fraud."""


def find_alert_threshold(ranking: Ranking, legitimate_weight: float) -> float | None:
    """Return the lowest score from which half of the records are frauds, but flag at most 1% of the legitimate ones."""
    is_precise = ranking.compute_precisions(legitimate_weight) >= 0.5
    if not is_precise.any():
        return None
    return max(float(ranking.fraud_scores[is_precise][0]), ranking.find_threshold(MAX_ALERT_RATE))


def can_report(holdout: Holdout) -> bool:
    """A holdout without fraud has no AUPRC, but it can show false alerts."""
    return holdout.has_both_classes or len(holdout.labels) - holdout.fraud_count > _SAMPLING_ALLOWANCE


def find_false_alert_score(holdout: Holdout, scores: Matrix) -> float | None:
    """Return the highest score that 10% of the legitimate records exceed, and four for each fraud of the holdout."""
    descending = np.sort(scores[~holdout.labels])[::-1]
    explained_count = _FALSE_ALERTS_PER_FRAUD * holdout.fraud_count / holdout.legitimate_weight + _SAMPLING_ALLOWANCE
    count = max(_MIN_FALSE_ALERT_RATE * len(descending), explained_count)
    return float(descending[int(count)]) if count < len(descending) else None


class FalseAlertState(msgspec.Struct, frozen=True):
    initial_rate: float | None = None
    """The first median of `foreign_alert_rate` since the last reset, so that a reset accepts the model's categories."""
    claimants: tuple[str, ...] = ()
    """Trainers whose last `false_alert_score` exceeded the median `alert_threshold`. They may miss some versions."""
    cause_version: int | None = None
    """The version since which most trainers find a foreign category. Its harm begins before any claim."""

    @property
    def is_claim_confirmed(self) -> bool:
        return bool(self.claimants) and self.cause_version is not None

    def apply_reports(self, reports: Mapping[str, EvaluationReport], max_byzantine_count: int) -> "FalseAlertState":
        """Nothing is confirmed by so few figures that liars could be half."""
        thresholds = [report.alert_threshold for report in reports.values() if report.alert_threshold is not None]
        rates = [report.foreign_alert_rate for report in reports.values() if report.foreign_alert_rate is not None]
        if min(len(thresholds), len(rates)) <= 2 * max_byzantine_count:
            return FalseAlertState(self.initial_rate, self.claimants)
        threshold = statistics.median(thresholds)
        claimants = [trainer for trainer in self.claimants if trainer not in reports]
        for trainer, report in reports.items():
            if report.false_alert_score is not None and report.false_alert_score > threshold:
                claimants.append(trainer)
        initial_rate = statistics.median(rates) if self.initial_rate is None else self.initial_rate
        has_cause = is_confirmed_high(rates, initial_rate + _MIN_FALSE_ALERT_RATE, max_byzantine_count)
        cause_version = (self.cause_version or next(iter(reports.values())).version) if has_cause else None
        return FalseAlertState(initial_rate, tuple(sorted(claimants)), cause_version)
