"""Turns the reports on one version into its figure, the best version and the alarms.

Invariants:
- A figure is a mean of AUPRCs that were measured on the version that it names. Its margin covers f false reports
  and the sampling error of the honest ones.
- The best version and the regression alarm depend only on pairs: one trainer's AUPRC on this version and on the best
  version, on the same holdout. Without a quorum of pairs neither changes, so new holdouts cannot affect them.
- A version that lacks the reports of more than f recent reporters is not the best, and its mean decides no alarm. So
  trainers that score slowly count, and hold the best version.
- A version that harms more than f trainers, measured from each one's peak, is a regression whatever the others gain.
- Any other regression is a fall from the recent versions' level. That level is at most MAX_DRIFT below the best
  version, and does not move while a regression is suspected.
- The state holds nothing about a trainer, so its size does not depend on the roster.

journal/federated-evaluation.md has the measurements behind the constants.
"""

import math
import statistics
from collections.abc import Collection, Mapping

import msgspec
from msgspec.structs import replace

from volary.evaluation.combination import RobustMean, average_without_outliers, compute_trimmed_mean
from volary.evaluation.state import EvaluationState
from volary.protocol.evaluation import ERROR_PER_FRAUD, Alarm, AlarmKind, EvaluationReport, VersionQuality
from volary.protocol.roster import get_bank

MIN_BANK_COUNT = 3
"""With two banks, each could compute the other's figure from the published one."""
MIN_FRAUD_COUNT = 100
"""In all holdouts together. With a few dozen, the figure can be 20 points off."""
MIN_ALARM_FALL = 0.015
"""Clipping removes about a fifth of a fall, so this is a true fall of about 0.02."""
MAX_DRIFT = 0.015
"""Honest versions settle below the best one, which is the luckiest of many, and overfit slowly."""
MIN_ALARM_TRIGGER_LOSS = 0.2
ALARM_EVALUATION_COUNT = 3
"""A counter rises with each suspect version and falls with each other one. The alarm starts here and ends at 0."""
MAX_UNCONFIRMED_FALL = 0.005
"""Without the f most favourable reports, successive best versions may lose this much in all."""
RECENT_EVALUATION_COUNT = 16
"""A trainer that has reported within this many evaluations is expected to report again."""

_SAMPLING_MARGIN = 0.45
"""Divided by the square root of a fraud count: nearly three standard errors of a change of AUPRC."""
_CONFIRMED_FALL_SHARE = 0.25
"""Of the alarm's threshold. This much of the fall must remain without the f least favourable reports."""
_DRIFT_RATE = 1 / 8
"""Of the moving average, per evaluation."""
_LOCAL_FLUCTUATION = 0.018
_LOCAL_SAMPLING_FLUCTUATION = 0.37
"""Divided by the square root of a fraud count. The sum of both is the scale of an honest fall from a trainer's peak."""
_MIN_PEAK_FRAUD_COUNT = 10
"""With fewer, one lucky rank under one of many best versions makes a peak that no later version reaches."""
_MARGIN_ERROR_COUNT = 2
_PROBATION_COUNT = 8
"""A backdoor alarm withdraws a best version from this many last evaluations, since it may hold part of the backdoor."""
_MAX_PROBATION_COUNT = 2 * _PROBATION_COUNT
"""Including the evaluations of `minority_versions`, which do not count for _PROBATION_COUNT."""
_MAX_VERSION_COUNT = 128
_MAX_ALARM_COUNT = 16
_RECENT_TIME_COUNT = 9


class _Change(msgspec.Struct, frozen=True):
    """From the best version to the evaluated one."""

    value: float
    confirmed_value: float
    """Without the f most favourable reports, so that attackers cannot raise it."""
    is_gain: bool
    has_mean_fallen: bool
    has_local_falls: bool
    """At more than f trainers."""


def has_quorum(trainers: Collection[str], max_byzantine_count: int) -> bool:
    return len(trainers) > 2 * max_byzantine_count and len(set(map(get_bank, trainers))) >= MIN_BANK_COUNT


def has_local_fall(report: EvaluationReport, baseline_auprc: float, trainer_count: int) -> bool:
    """Return whether one holdout's AUPRC has fallen by more than the largest of `trainer_count` fluctuations.

    f false reports need only one honest fall to be more than f.
    """
    fluctuation = _LOCAL_FLUCTUATION + _LOCAL_SAMPLING_FLUCTUATION / math.sqrt(report.effective_fraud_count)
    return baseline_auprc - report.auprc > round(math.sqrt(2 * math.log(trainer_count)), 2) * fluctuation


def apply_reports(
    state: EvaluationState,
    reports: Mapping[str, EvaluationReport],
    max_byzantine_count: int,
    time: float,
    is_retained: bool = True,
) -> EvaluationState:
    """`reports` are a quorum's, by trainer, on one version. That version can become the best only if `is_retained`."""
    quality = _measure_quality(reports.values(), max_byzantine_count, time)
    state = replace(state, version=quality.version)
    state = _track_triggers(state, reports.values(), max_byzantine_count, time)
    best_reports = _select_reports(reports, state.candidates[-1].version) if state.candidates else {}
    unconfirmed_fall = math.inf
    if not state.candidates:
        state, unconfirmed_fall = _update_alarm(state, AlarmKind.REGRESSION, False, time), 0.0
    elif not has_quorum(best_reports, max_byzantine_count):
        state = _update_alarm(state, AlarmKind.REGRESSION, None, time)
    else:
        pairs = [(reports[key], item.auprc) for key, item in best_reports.items()]
        change = _measure_change(pairs, max_byzantine_count, state.drift)
        best = _measure_quality(best_reports.values(), max_byzantine_count, time)
        quality = replace(quality, baseline_version=best.version, change=change.value, pair_count=len(best_reports))
        recent_count = max((item.reporter_count for item in state.versions[-RECENT_EVALUATION_COUNT:]), default=0)
        if len(reports) >= recent_count - max_byzantine_count:
            state = _track_regression(replace(state, candidates=(*state.candidates[:-1], best)), change, time)
            if change.is_gain:
                unconfirmed_fall = max(0.0, state.unconfirmed_fall - change.confirmed_value)
        elif change.has_local_falls:
            state = _update_alarm(state, AlarmKind.REGRESSION, True, time)
    if unconfirmed_fall < MAX_UNCONFIRMED_FALL and is_retained and not any(state.suspect_counts.values()):
        state = replace(state, candidates=(*state.candidates, quality), unconfirmed_fall=unconfirmed_fall, drift=0.0)
    return _prune_candidates(_append_figure(state, quality))


def _track_regression(state: EvaluationState, change: _Change, time: float) -> EvaluationState:
    is_regression = change.has_mean_fallen or change.has_local_falls
    if not is_regression and not state.suspect_counts.get(AlarmKind.REGRESSION):
        drift = state.drift + _DRIFT_RATE * (-change.value - state.drift)
        state = replace(state, drift=min(max(drift, 0.0), MAX_DRIFT))
    return _update_alarm(state, AlarmKind.REGRESSION, is_regression, time)


def _select_reports(reports: Mapping[str, EvaluationReport], version: int) -> dict[str, EvaluationReport]:
    """Return what the trainers have measured on the earlier `version`, with their current holdouts."""
    return {
        trainer: replace(report, version=version, auprc=auprc)
        for trainer, report in reports.items()
        if (auprc := dict(report.earlier_auprcs).get(version)) is not None
    }


def _measure_quality(reports: Collection[EvaluationReport], max_byzantine_count: int, time: float) -> VersionQuality:
    fraud_counts = [report.fraud_count for report in reports]
    auprc, margin = compute_trimmed_mean([report.auprc for report in reports], max_byzantine_count)
    error = ERROR_PER_FRAUD * math.sqrt(math.fsum(1 / report.effective_fraud_count for report in reports))
    margin += _MARGIN_ERROR_COUNT * error / (len(reports) - max_byzantine_count)
    max_count = sorted(fraud_counts, reverse=True)[max_byzantine_count]
    splits = {report.split for report in reports}
    return VersionQuality(
        next(iter(reports)).version,
        time,
        round(auprc, 4),
        len(reports),
        split=splits.pop() if len(splits) == 1 else "mixed",
        time_split_count=sum(report.split == "time" for report in reports),
        has_few_frauds=sum(min(count, max_count) for count in fraud_counts) < MIN_FRAUD_COUNT,
        auprc_margin=min(math.ceil(round(100 * margin, 6)) / 100, 1.0),
    )


def _measure_change(
    pairs: Collection[tuple[EvaluationReport, float]], max_byzantine_count: int, drift: float
) -> _Change:
    """The change is the winsorized mean, which counts any f + 1 trainers. Attackers bias the two other means less.

    So a gain also needs one of those, and a fall of any mean counts unless more than f trainers' gains make up for it.
    """
    changes = [report.auprc - baseline_auprc for report, baseline_auprc in pairs]
    arguments = changes, [report.effective_fraud_count for report, _ in pairs], max_byzantine_count
    inlier_mean, mean = average_without_outliers(*arguments), RobustMean(*arguments)
    value = round(mean.winsorized_value, 4)
    confirmed = max(inlier_mean.compute_lower_bound(), mean.compute_lower_bound(), mean.compute_unclipped_lower_bound())
    has_mean_fallen = mean.compute_winsorized_bound(1) < -drift and (
        _has_mean_fallen(inlier_mean, drift) or _has_mean_fallen(mean, drift) or _has_minority_fallen(mean, drift)
    )
    fall_count = sum(has_local_fall(pair[0], _select_peak(*pair), len(pairs)) for pair in pairs)
    is_gain = value > 0 and max(inlier_mean.value, confirmed) > 0
    return _Change(value, confirmed, is_gain, has_mean_fallen, fall_count > max_byzantine_count)


def _select_peak(report: EvaluationReport, best_auprc: float) -> float:
    return max(best_auprc, report.peak_auprc or 0.0) if report.fraud_count >= _MIN_PEAK_FRAUD_COUNT else best_auprc


def _compute_min_fall(change: RobustMean) -> float:
    return max(MIN_ALARM_FALL, _SAMPLING_MARGIN / math.sqrt(change.effective_fraud_count))


def _has_mean_fallen(change: RobustMean, drift: float) -> bool:
    min_fall = _compute_min_fall(change)
    return change.value <= -drift - min_fall and change.is_confirmed_below(-drift - _CONFIRMED_FALL_SHARE * min_fall)


def _has_minority_fallen(change: RobustMean, drift: float) -> bool:
    """Return whether the mean has fallen even without the f least favourable reports, so that f cannot fake it."""
    return change.compute_winsorized_bound(-1) <= -drift - _compute_min_fall(change)


def _append_figure(state: EvaluationState, quality: VersionQuality) -> EvaluationState:
    """Versions up to the best keep half of the figures, since a rollback would leave only those."""
    versions = [*state.versions, quality]
    if len(versions) > _MAX_VERSION_COUNT:
        earlier_count = (
            sum(item.version <= state.candidates[-1].version for item in versions) if state.candidates else 0
        )
        del versions[0 if earlier_count > _MAX_VERSION_COUNT // 2 else earlier_count]
    recent_times = (*state.recent_times, (quality.version, quality.time))[-_RECENT_TIME_COUNT:]
    return replace(state, versions=tuple(versions), recent_times=recent_times)


def _prune_candidates(state: EvaluationState) -> EvaluationState:
    recent = [item.version for item in state.versions[-_MAX_PROBATION_COUNT:]]
    counted = [version for version in recent if version not in state.minority_versions]
    first_version = counted[-_PROBATION_COUNT] if len(counted) >= _PROBATION_COUNT else recent[0]
    settled_count = sum(candidate.version < first_version for candidate in state.candidates)
    candidates = state.candidates[max(0, settled_count - 1) :]
    has_backdoor = any(alarm.kind is AlarmKind.BACKDOOR for alarm in state.get_status().active_alarms)
    return replace(state, candidates=candidates[:1] if has_backdoor else candidates)


def _track_triggers(
    state: EvaluationState, reports: Collection[EvaluationReport], max_byzantine_count: int, time: float
) -> EvaluationState:
    losses = [report.trigger_loss for report in reports if report.trigger_loss is not None]
    has_trigger = _is_confirmed_high(losses, MIN_ALARM_TRIGGER_LOSS, max_byzantine_count)
    if not has_trigger and sum(loss >= MIN_ALARM_TRIGGER_LOSS for loss in losses) > max_byzantine_count:
        state = replace(state, minority_versions=(*state.minority_versions, state.version)[-_MAX_PROBATION_COUNT:])
    return _update_alarm(state, AlarmKind.BACKDOOR, has_trigger, time)


def _is_confirmed_high(values: Collection[float], threshold: float, max_byzantine_count: int) -> bool | None:
    """The median reaches `threshold`, as does the mean without the f highest. None if f values could be a majority."""
    if len(values) <= 2 * max_byzantine_count:
        return None
    confirmed_mean = statistics.fmean(sorted(values, reverse=True)[max_byzantine_count:])
    return min(statistics.median(values), confirmed_mean) >= threshold


def _update_alarm(state: EvaluationState, kind: AlarmKind, is_suspect: bool | None, time: float) -> EvaluationState:
    """With `is_suspect` None, an active alarm continues and none starts."""
    active = next((alarm for alarm in state.get_status().active_alarms if alarm.kind is kind), None)
    is_suspect = active is not None if is_suspect is None else is_suspect
    count = min(max(state.suspect_counts.get(kind, 0) + (1 if is_suspect else -1), 0), ALARM_EVALUATION_COUNT)
    alarms = list(state.alarms)
    if active is None and count == ALARM_EVALUATION_COUNT:
        alarms.append(Alarm(kind, state.version, time))
    elif active is not None and count == 0:
        alarms[alarms.index(active)] = replace(active, end_version=state.version)
    if len(alarms) > _MAX_ALARM_COUNT:
        alarms.remove(next(alarm for alarm in alarms if alarm.end_version is not None))
    return replace(state, suspect_counts=state.suspect_counts | {kind: count}, alarms=tuple(alarms))
