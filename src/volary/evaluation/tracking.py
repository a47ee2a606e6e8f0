"""Turns the reports on one version into its quality, the best version and the alarms.

Invariant: a trainer's AUPRC is compared only with its own AUPRC on the same holdout, so it does not matter which
trainers report. Quality is measured from an anchor version. The anchor moves only on a large improvement that holds
without the f most favourable reports, so liars cannot accumulate their bias from version to version.
journal/federated-evaluation.md has the measurements behind the constants.
"""

import bisect
import math
import statistics
from collections.abc import Callable, Collection, Mapping, Sequence

import msgspec
from msgspec.structs import replace

from volary.evaluation.combination import RobustMean, average_without_outliers
from volary.protocol.evaluation import (
    Alarm,
    AlarmKind,
    EvaluationReceipt,
    EvaluationReport,
    EvaluationStatus,
    VersionQuality,
)
from volary.protocol.roster import get_bank

MIN_BANK_COUNT = 3
"""With two banks, each could compute the other's figure from the published one."""
MIN_FRAUD_COUNT = 100
"""In all holdouts together. With a few dozen, the figure can be 20 points off."""
MIN_ALARM_FALL = 0.02
MIN_ALARM_TRIGGER_LOSS = 0.2
ALARM_EVALUATION_COUNT = 3
"""A counter rises with each suspect version and falls with each other one. The alarm starts here and ends at 0."""

_SAMPLING_MARGIN = 0.5
"""Divided by the square root of a fraud count: about three standard errors of a change of AUPRC."""
_MIN_LOCAL_FALL = 0.1
_MIN_ANCHOR_IMPROVEMENT = 0.02
_MAX_UNCONFIRMED_FALL = 0.005
"""Without its f most favourable reports, a new best version may be this far below the previous one."""
_MAX_LEVEL_ERROR = 0.1
"""Between an anchor's quality, which is a sum of changes, and the mean of the trainers' AUPRC."""
_MAX_PENDING_SHIFT = 0.05
"""New holdouts that change the mean AUPRC by at most this, as resampling does, leave the figures unchanged."""
_PROBATION_COUNT = 8
"""A backdoor alarm withdraws a best version from this many last evaluations, since it may hold part of the backdoor."""
_MAX_PROBATION_COUNT = 2 * _PROBATION_COUNT
"""Including the evaluations of `minority_versions`, which do not count for _PROBATION_COUNT."""
_MAX_VERSION_COUNT = 128
_MAX_ALARM_COUNT = 16
_RECENT_TIME_COUNT = 9
_GAIN_UNIT = 1e-4
"""Of `excess_gains` and `pending_shift`. An integer takes 3 bytes, and all baselines must fit in one transaction."""


class Baseline(msgspec.Struct, frozen=True, array_like=True):
    """One trainer's AUPRC at the anchor and at the version of the highest quality."""

    holdout_id: int
    fraud_count: int
    anchor_auprc: float
    peak_auprc: float
    first_version: int = 0
    """The version of this trainer's first baseline, on any holdout. Its AUPRC on earlier versions is an estimate."""
    excess_gains: tuple[int, ...] = ()
    """For each of `gain_versions`: this trainer's gain over the previous best version, minus the consortium's."""
    pending_shift: int = 0
    """The change of `peak_auprc` that this trainer's new holdouts caused, minus the shifts of the figures."""


class EvaluationState(msgspec.Struct, frozen=True, kw_only=True):
    reset_version: int = 0
    version: int = 0
    """Reports on this version and on earlier ones are no longer used."""
    anchor_auprc: float = 0.0
    peak_auprc: float = 0.0
    baselines: dict[str, Baseline] = msgspec.field(default_factory=dict)
    gain_versions: tuple[int, ...] = ()
    """The versions that became the best after the first of `candidates`."""
    provisional_trainers: tuple[str, ...] = ()
    """Their baselines derive from a harmed version. Harm differs between banks, so these can be far off."""
    suspect_counts: dict[AlarmKind, int] = msgspec.field(default_factory=dict)
    versions: tuple[VersionQuality, ...] = ()
    candidates: tuple[VersionQuality, ...] = ()
    """The best version comes last, after those that would replace it. Retention keeps them all."""
    alarms: tuple[Alarm, ...] = ()
    recent_times: tuple[tuple[int, float], ...] = ()
    minority_versions: tuple[int, ...] = ()
    """Recent versions in which more than f trainers found a trigger, but too few for an alarm."""
    has_few_frauds: bool = False

    def get_status(self) -> EvaluationStatus:
        best = _clip_figure(self.candidates[-1]) if self.candidates else None
        versions = tuple(map(_clip_figure, self.versions))
        return EvaluationStatus(versions, best, self.alarms, self.recent_times, self.has_few_frauds)

    def list_recent_times(self) -> tuple[tuple[int, float], ...]:
        """A state that release 0.6.0 wrote has only `versions`."""
        return self.recent_times or tuple((item.version, item.time) for item in self.versions[-_RECENT_TIME_COUNT:])

    def create_receipt(self, rollback_versions: Collection[int] = ()) -> EvaluationReceipt:
        status, max_reference_version = self.get_status(), None
        start_versions = {alarm.kind: alarm.version for alarm in status.active_alarms}
        if (start := start_versions.get(AlarmKind.BACKDOOR)) is not None:
            max_reference_version = start - 1
        reset_version = max([self.reset_version, *rollback_versions])
        best_version = status.best.version if status.best else None
        return EvaluationReceipt(best_version, tuple(start_versions), reset_version, max_reference_version)


def has_quorum(trainers: Collection[str], max_byzantine_count: int) -> bool:
    return len(trainers) > 2 * max_byzantine_count and len(set(map(get_bank, trainers))) >= MIN_BANK_COUNT


def apply_reports(
    state: EvaluationState,
    reports: Mapping[str, EvaluationReport],
    max_byzantine_count: int,
    time: float,
    is_retained: bool = True,
) -> EvaluationState:
    """`reports` are a quorum's, by trainer, on one version. That version can become the best only if `is_retained`."""
    state = replace(state, version=next(iter(reports.values())).version)
    if not state.versions:
        level = _average([(report, 0.0) for report in reports.values()], max_byzantine_count, RobustMean).value
        state = _add_baselines(replace(state, anchor_auprc=level, peak_auprc=level), reports, level)
    state = _add_measured_baselines(state, reports)
    if shift := _compute_level_shift(state, max_byzantine_count):
        state = _shift_figures(_reduce_pending_shifts(state, shift), shift)
    paired = {trainer: report for trainer, report in reports.items() if _has_baseline(state, trainer, report)}
    if not has_quorum(paired, max_byzantine_count):
        return _add_baselines(state, reports, state.versions[-1].auprc)
    reliable = {trainer: report for trainer, report in paired.items() if trainer not in state.provisional_trainers}
    provisional, has_reliable_quorum = sorted(paired.keys() - reliable), has_quorum(reliable, max_byzantine_count)
    paired = reliable if has_reliable_quorum else paired
    anchor_pairs = [(report, state.baselines[trainer].anchor_auprc) for trainer, report in paired.items()]
    peak_pairs = [(report, state.baselines[trainer].peak_auprc) for trainer, report in paired.items()]
    local_fall_count = sum(has_local_fall(report, state.baselines[key].peak_auprc) for key, report in reliable.items())
    is_regression = _is_regression(peak_pairs, local_fall_count, max_byzantine_count)
    state = _update_alarm(state, AlarmKind.REGRESSION, is_regression, time)
    state = _track_triggers(state, reports.values(), max_byzantine_count, time)
    change = _average(anchor_pairs, max_byzantine_count)
    auprc = state.anchor_auprc + change.value
    state = _add_baselines(state, reports, auprc)
    if has_reliable_quorum or not _is_harmed(state, auprc):
        state = _set_baselines(state, reports, {trainer: (auprc, reports[trainer].auprc) for trainer in provisional})
    is_confirmed = _average(peak_pairs, max_byzantine_count).is_confirmed_above(-_MAX_UNCONFIRMED_FALL)
    is_improved = not state.candidates or (round(auprc, 4) > state.candidates[-1].auprc and is_confirmed)
    is_improved |= _average(peak_pairs, max_byzantine_count, RobustMean).is_positive_without_clipping()
    is_best = is_improved and is_retained and not any(state.suspect_counts.values())
    is_anchor = is_best and change.is_confirmed_above(_MIN_ANCHOR_IMPROVEMENT)
    level = _estimate_level(state, reports, change.value, max_byzantine_count)
    state = replace(state, has_few_frauds=_has_few_frauds(state, auprc - level, max_byzantine_count))
    if is_anchor:
        # The part of `correction` that the previous anchor needs too is no change of quality, so all figures get it.
        correction = _compute_level_correction(auprc, level)
        anchor_level = _estimate_level(state, {}, 0.0, max_byzantine_count)
        shift = statistics.median([0.0, correction, _compute_level_correction(state.anchor_auprc, anchor_level)])
        state, auprc = _shift_figures(state, shift), auprc + correction
    quality = VersionQuality(state.version, time, round(min(max(auprc, 0.0), 1.0), 4), len(paired))
    if is_best:
        state = _record_best(state, reports, quality, is_anchor)
    state = replace(state, recent_times=(*state.list_recent_times(), (state.version, time))[-_RECENT_TIME_COUNT:])
    return _prune_candidates(_append_figure(state, quality))


def _append_figure(state: EvaluationState, quality: VersionQuality) -> EvaluationState:
    """Half of the figures may precede a long alarm, since the trainers' references then relate new holdouts to them."""
    versions = [*state.versions, quality]
    if len(versions) > _MAX_VERSION_COUNT:
        start_version = min((alarm.version for alarm in state.get_status().active_alarms), default=0)
        earlier_count = sum(item.version < start_version for item in versions)
        del versions[0 if earlier_count > _MAX_VERSION_COUNT // 2 else earlier_count]
    return replace(state, versions=tuple(versions))


def _average(
    pairs: Collection[tuple[EvaluationReport, float]],
    max_byzantine_count: int,
    compute_mean: Callable[[Sequence[float], Sequence[int], int], RobustMean] = average_without_outliers,
) -> RobustMean:
    """Average the change of each report from its baseline AUPRC."""
    changes = [report.auprc - baseline for report, baseline in pairs]
    return compute_mean(changes, [report.fraud_count for report, _ in pairs], max_byzantine_count)


def _estimate_level(
    state: EvaluationState, reports: Mapping[str, EvaluationReport], change: float, max_byzantine_count: int
) -> float:
    """Average every trainer's AUPRC. A trainer without a report is assumed to be `change` above its anchor."""
    values = [
        reports[key].auprc if key in reports else item.anchor_auprc + change for key, item in state.baselines.items()
    ]
    return RobustMean(values, [item.fraud_count for item in state.baselines.values()], max_byzantine_count).value


def _compute_level_correction(figure: float, level: float) -> float:
    """Return the smallest change that brings `figure` within _MAX_LEVEL_ERROR of `level`."""
    return min(max(figure, level - _MAX_LEVEL_ERROR), level + _MAX_LEVEL_ERROR) - figure


def _compute_level_shift(state: EvaluationState, max_byzantine_count: int) -> float:
    """Return the mean `pending_shift`, as far as it moves `peak_auprc` towards the mean of the trainers' AUPRC.

    The latter mean alone would let liars move the figures, because honest banks differ widely in AUPRC.
    """
    baselines = {key: item for key, item in state.baselines.items() if key not in state.provisional_trainers}
    if not has_quorum(baselines, max_byzantine_count) or _has_few_frauds(state, math.inf, max_byzantine_count):
        return 0.0
    fraud_counts = [item.fraud_count for item in baselines.values()]
    shifts = [_GAIN_UNIT * item.pending_shift for item in baselines.values()]
    offsets = [item.peak_auprc - state.peak_auprc for item in baselines.values()]
    means = [RobustMean(values, fraud_counts, max_byzantine_count).value for values in (shifts, offsets)]
    shift = round(statistics.median([0.0, *means]), 4)
    return shift if abs(shift) > _MAX_PENDING_SHIFT else 0.0


def _reduce_pending_shifts(state: EvaluationState, shift: float) -> EvaluationState:
    baselines = {
        trainer: replace(item, pending_shift=item.pending_shift - round(shift / _GAIN_UNIT))
        for trainer, item in state.baselines.items()
    }
    return replace(state, baselines=baselines)


def _shift_figures(state: EvaluationState, shift: float) -> EvaluationState:
    """Add `shift` to each of the consortium's figures. None is clipped to [0, 1], so every difference is preserved."""
    return replace(
        state,
        anchor_auprc=state.anchor_auprc + shift,
        peak_auprc=state.peak_auprc + shift,
        versions=tuple(replace(item, auprc=round(item.auprc + shift, 4)) for item in state.versions),
        candidates=tuple(replace(item, auprc=round(item.auprc + shift, 4)) for item in state.candidates),
    )


def _clip_figure(quality: VersionQuality) -> VersionQuality:
    return replace(quality, auprc=min(max(quality.auprc, 0.0), 1.0))


def _has_few_frauds(state: EvaluationState, level_error: float, max_byzantine_count: int) -> bool:
    """The f largest holdouts count as much as the next. Larger holdouts do not correct an earlier `level_error`."""
    counts = sorted((baseline.fraud_count for baseline in state.baselines.values()), reverse=True)
    fraud_count = sum(min(count, counts[max_byzantine_count]) for count in counts)
    return fraud_count < MIN_FRAUD_COUNT or (state.has_few_frauds and abs(level_error) > _MAX_LEVEL_ERROR)


def _has_baseline(state: EvaluationState, trainer: str, report: EvaluationReport) -> bool:
    return trainer in state.baselines and state.baselines[trainer].holdout_id == report.holdout_id


def _add_baselines(state: EvaluationState, reports: Mapping[str, EvaluationReport], auprc: float) -> EvaluationState:
    """A new holdout is assumed to have changed as the consortium's quality has, so it cannot start or end an alarm."""
    added = {key: (auprc, report.auprc) for key, report in reports.items() if not _has_baseline(state, key, report)}
    return _set_baselines(state, reports, added)


def _add_measured_baselines(state: EvaluationState, reports: Mapping[str, EvaluationReport]) -> EvaluationState:
    """Base a new holdout on an earlier version with a known figure, so that a change since then is measured."""
    figures, added = {quality.version: quality.auprc for quality in (*state.candidates, *state.versions)}, {}
    for trainer, report in reports.items():
        pairs = [(figures[version], auprc) for version, auprc in report.earlier_auprcs if version in figures]
        if pairs and not _has_baseline(state, trainer, report):
            added[trainer] = max(pairs)
    return _set_baselines(state, reports, added)


def _set_baselines(
    state: EvaluationState, reports: Mapping[str, EvaluationReport], pairs: Mapping[str, tuple[float, float]]
) -> EvaluationState:
    """`pairs` has, by trainer, the consortium's figure and the holdout's AUPRC for one version."""
    baselines = dict(state.baselines)
    provisional = [trainer for trainer in state.provisional_trainers if trainer in baselines and trainer not in pairs]
    for trainer, (figure, own_auprc) in pairs.items():
        report, offset = reports[trainer], own_auprc - figure
        previous = baselines.get(trainer)
        shift = state.peak_auprc + offset - previous.peak_auprc + _GAIN_UNIT * previous.pending_shift if previous else 0
        baselines[trainer] = Baseline(
            report.holdout_id,
            report.fraud_count,
            state.anchor_auprc + offset,
            state.peak_auprc + offset,
            first_version=previous.first_version if previous else report.version,
            excess_gains=previous.excess_gains if previous else (0,) * len(state.gain_versions),
            pending_shift=round(shift / _GAIN_UNIT),
        )
        if _is_harmed(state, figure):
            provisional.append(trainer)
    return replace(state, baselines=baselines, provisional_trainers=tuple(provisional))


def _is_harmed(state: EvaluationState, figure: float) -> bool:
    """A baseline from such a version can be wrong by enough to look like a local fall."""
    return figure <= state.peak_auprc - _MIN_LOCAL_FALL


def _record_best(
    state: EvaluationState, reports: Mapping[str, EvaluationReport], quality: VersionQuality, is_anchor: bool
) -> EvaluationState:
    baselines = {}
    for trainer, baseline in state.baselines.items():
        expected_auprc = baseline.peak_auprc + quality.auprc - state.peak_auprc
        auprc = reports[trainer].auprc if trainer in reports else expected_auprc
        baselines[trainer] = replace(
            baseline,
            anchor_auprc=auprc if is_anchor else baseline.anchor_auprc,
            peak_auprc=auprc,
            excess_gains=(*baseline.excess_gains, round((auprc - expected_auprc) / _GAIN_UNIT)),
        )
    return replace(
        state,
        anchor_auprc=quality.auprc if is_anchor else state.anchor_auprc,
        peak_auprc=quality.auprc,
        baselines=baselines,
        candidates=(*state.candidates, quality),
        gain_versions=(*state.gain_versions, quality.version),
    )


def _prune_candidates(state: EvaluationState) -> EvaluationState:
    recent = [item.version for item in state.versions[-_MAX_PROBATION_COUNT:]]
    counted = [version for version in recent if version not in state.minority_versions]
    first_version = counted[-_PROBATION_COUNT] if len(counted) >= _PROBATION_COUNT else recent[0]
    settled = tuple(candidate for candidate in state.candidates if candidate.version < first_version)
    candidates = state.candidates[max(0, len(settled) - 1) :]
    has_backdoor = any(alarm.kind is AlarmKind.BACKDOOR for alarm in state.get_status().active_alarms)
    pruned = replace(state, candidates=candidates[:1] if has_backdoor else candidates)
    if pruned.candidates[-1:] != state.candidates[-1:]:
        pruned = move_baselines_to_best(pruned)
    return _prune_gains(pruned)


def _prune_gains(state: EvaluationState) -> EvaluationState:
    """Keep the gains after the first candidate, up to the best version."""
    first, last = (state.candidates[0].version, state.candidates[-1].version) if state.candidates else (0, 0)
    kept = slice(bisect.bisect(state.gain_versions, first), bisect.bisect(state.gain_versions, last))
    baselines = {key: replace(item, excess_gains=item.excess_gains[kept]) for key, item in state.baselines.items()}
    return replace(state, baselines=baselines, gain_versions=state.gain_versions[kept])


def move_baselines_to_best(state: EvaluationState) -> EvaluationState:
    """A version that is no longer the best must not remain the standard of the regression alarm."""
    best, baselines = state.candidates[-1], {}
    for trainer, baseline in state.baselines.items():
        excess_gain = _GAIN_UNIT * sum(baseline.excess_gains[bisect.bisect(state.gain_versions, best.version) :])
        own_auprc = baseline.peak_auprc + best.auprc - state.peak_auprc - excess_gain
        baselines[trainer] = replace(baseline, anchor_auprc=own_auprc, peak_auprc=own_auprc)
    return _prune_gains(replace(state, anchor_auprc=best.auprc, peak_auprc=best.auprc, baselines=baselines))


def has_local_fall(report: EvaluationReport, baseline_auprc: float) -> bool:
    """Return whether one holdout's AUPRC has fallen by far more than its sampling error."""
    return baseline_auprc - report.auprc > _MIN_LOCAL_FALL + 2 * _SAMPLING_MARGIN / math.sqrt(report.fraud_count)


def _is_regression(
    pairs: Collection[tuple[EvaluationReport, float]], local_fall_count: int, max_byzantine_count: int
) -> bool:
    """Either a mean has fallen, or more than f trainers each see a fall so large that the means would clip it.

    Liars bias the mean without outliers less. If nobody lies, the outliers may be the harmed banks.
    """
    means = [_average(pairs, max_byzantine_count), _average(pairs, max_byzantine_count, RobustMean)]
    return any(map(_has_mean_fallen, means)) or local_fall_count > max_byzantine_count


def _has_mean_fallen(change: RobustMean) -> bool:
    min_fall = max(MIN_ALARM_FALL, _SAMPLING_MARGIN / math.sqrt(change.effective_fraud_count))
    return change.value <= -min_fall and change.is_confirmed_below(-min_fall / 2)


def _track_triggers(
    state: EvaluationState, reports: Collection[EvaluationReport], max_byzantine_count: int, time: float
) -> EvaluationState:
    losses = [report.trigger_loss for report in reports if report.trigger_loss is not None]
    has_trigger = _is_confirmed_high(losses, MIN_ALARM_TRIGGER_LOSS, max_byzantine_count)
    if not has_trigger and sum(loss >= MIN_ALARM_TRIGGER_LOSS for loss in losses) > max_byzantine_count:
        state = replace(state, minority_versions=(*state.minority_versions, state.version)[-_MAX_PROBATION_COUNT:])
    return _update_alarm(state, AlarmKind.BACKDOOR, has_trigger, time)


def _is_confirmed_high(values: Collection[float], threshold: float, max_byzantine_count: int) -> bool | None:
    """The median reaches `threshold`, as does the mean without the f highest. None if liars could be the majority."""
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
