"""A trainer's side of the evaluation: which versions it scores, and the report on each."""

import math
from collections.abc import Callable

import numpy as np
from msgspec import UNSET

from volary.codec.layout import Layout
from volary.evaluation.compared_versions import ComparedVersions
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.defence_probe import DefenceProbe
from volary.evaluation.holdout import Holdout
from volary.evaluation.holdout_scores import HoldoutScores
from volary.evaluation.probe import VersionPair, find_suspect_categories
from volary.evaluation.scorer import Resumable, VersionScorer
from volary.evaluation.tracking import ALARM_EVALUATION_COUNT, MIN_ALARM_TRIGGER_LOSS
from volary.evaluation.trigger_loss import HoldoutProbe
from volary.evaluation.versions import ModelVersion
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt, EvaluationReport
from volary.protocol.version_ranges import VersionRanges, count_versions, subtract_ranges

INTERVAL_SECONDS = 15.0
VERSION_INTERVAL = 16
MAX_TIME_SHARE = 0.04
"""Of a trainer's time, for each of the two intervals."""

_MIN_REFERENCE_VERSION = 8
_MAX_REFERENCE_RATIO = 2
_MAX_REFERENCE_SPACING = 64
_REFERENCE_SPACING_SHARE = 1 / 8


def is_evaluation_due(
    version: int, seal_time: float, parent_seal_time: float, cost_seconds: float = 0.0, idle_seconds: float = math.inf
) -> bool:
    """Select the first version of each interval of seal time, and every VERSION_INTERVAL-th if those are closer.

    `cost_seconds` is the duration of an evaluation and `idle_seconds` the time since the last. A trainer that needs
    more time doubles its interval, so the versions that it selects are among those that faster trainers select.
    """
    min_interval = cost_seconds / MAX_TIME_SHARE
    interval = INTERVAL_SECONDS * 2.0 ** math.ceil(math.log2(max(1.0, min_interval / INTERVAL_SECONDS)))
    is_new_interval = seal_time // interval > parent_seal_time // interval
    is_fast = (seal_time - parent_seal_time) * VERSION_INTERVAL < INTERVAL_SECONDS
    return is_new_interval or (is_fast and version % VERSION_INTERVAL == 0 and idle_seconds >= min_interval)


class Evaluator:
    """`load_version` writes a version into the parameters that the holdout's score function reads."""

    def __init__(
        self,
        layout: Layout,
        load_version: Callable[[ModelVersion], None],
        rng: np.random.Generator,
        defence: TriggerDefence | None = None,
    ) -> None:
        self.references: list[ModelVersion] = []
        """The version with which the trigger probe compares, and the one that will replace it."""
        self.restored_model: ModelVersion | None = None
        """The version of the last rollback. It is the next reference: a later one may hold the backdoor again."""
        self.lost_versions: VersionRanges = ()
        """The numbers that a restore has skipped."""
        self.private_hash = 0
        """Of the tensors that the score function reads besides a version. Earlier scores hold only while it stays."""
        self.compared = ComparedVersions()
        self._layout = layout
        self._load_version = load_version
        self._rng = rng
        self._defence = defence
        self._rollbacks: tuple[tuple[int, int], ...] = ()
        self._clean_count = 0
        self._probe: HoldoutProbe | None = None
        self._defence_probe = DefenceProbe(rng.spawn(1)[0])
        self._scores: HoldoutScores | None = None
        self._scored_hash = self._function_change_count = 0
        self._suspended: tuple[ModelVersion, Resumable[EvaluationReport]] | None = None

    def evaluate_version(
        self, holdout: Holdout, model: ModelVersion, receipt: EvaluationReceipt | None
    ) -> EvaluationReport:
        """Afterwards the parameters hold `model` or an earlier version."""
        report = self.continue_evaluation(holdout, model, receipt, is_time_exhausted=None)
        assert report is not None
        return report

    def continue_evaluation(
        self,
        holdout: Holdout,
        model: ModelVersion,
        receipt: EvaluationReceipt | None,
        is_time_exhausted: Callable[[], bool] | None,
    ) -> EvaluationReport | None:
        """Return None if the time ends first. A further call with the same `holdout` and `model` resumes the work.

        `receipt` is the store's newest. Without one an alarm may be active, so the references are not used or replaced.
        """
        suspended, self._suspended = self._suspended, None
        if self._scores is None or self._scores.holdout is not holdout or self._scored_hash != self.private_hash:
            self._scored_hash = self.private_hash
            if self._scores is not None and self._scores.holdout.score_function != holdout.score_function:
                self._function_change_count += 1
            scorer = VersionScorer(self._load_version, holdout, is_timed=is_time_exhausted is not None)
            self._scores, suspended = HoldoutScores(holdout, scorer, self._rng), None
        if suspended is None or suspended[0] is not model:
            suspended = model, self._compute_report(self._scores, model, receipt)
        try:
            with np.errstate(all="ignore"):
                next(suspended[1])
                while is_time_exhausted is None or not is_time_exhausted():
                    next(suspended[1])
        except StopIteration as stop:
            report: EvaluationReport = stop.value
            return report
        finally:
            self._scores.scorer.loaded_model = None
        self._suspended = suspended
        return None

    def _compute_report(
        self, scores: HoldoutScores, model: ModelVersion, receipt: EvaluationReceipt | None
    ) -> Resumable[EvaluationReport]:
        holdout, holdout_id = scores.holdout, scores.holdout.id ^ self.private_hash ^ self._function_change_count
        earlier_versions = self.compared.select_versions(holdout_id, model.version, receipt)
        for item in self.compared.list_unscored_models(earlier_versions):
            yield from scores.compute_scores([item])
            self.compared.add_auprc(item.version, (yield from scores.measure_auprc(item, is_newest=False))[0])
        peak_auprc = self.compared.update_peak(receipt)
        self._rollbacks = receipt.rollbacks if receipt else self._rollbacks
        receipt = None if receipt is None or self._precedes_rollback(receipt) else receipt
        references = self._select_references(model, receipt) if receipt else []
        is_new_holdout = self._probe is None or self._probe.holdout.id != holdout.id
        has_backdoor = receipt is not None and AlarmKind.BACKDOOR in receipt.alarms
        probed = [
            item for item in references if has_backdoor or self._get_age_ratio(item, model) <= _MAX_REFERENCE_RATIO
        ]
        models = (*probed[:1], model)
        yield from scores.compute_scores(models)
        auprc, sampling_error = yield from scores.measure_auprc(model, is_newest=True)
        if self._probe is None or is_new_holdout:
            self._probe = HoldoutProbe(holdout, self._rng)
            self._defence_probe.replace_holdout(holdout)
        self._probe.holdout = holdout
        trigger_loss = yield from self._run_probes(self._probe, scores, models, receipt)
        self.references = references if receipt else self.references
        if not (receipt.alarms if receipt else self.references) and (trigger_loss or 0) < MIN_ALARM_TRIGGER_LOSS:
            self._advance_references(model)
        self.compared.add_auprc(model.version, auprc)
        self.compared.add_model(model)
        return EvaluationReport(
            model.version,
            holdout_id,
            holdout.fraud_count,
            auprc,
            trigger_loss,
            self.compared.list_auprcs(earlier_versions),
            holdout.split,
            peak_auprc or UNSET,
            sampling_error or UNSET,
        )

    def _precedes_rollback(self, receipt: EvaluationReceipt) -> bool:
        """Such a receipt allows references that the rollback has undone."""
        restored = self.restored_model
        return restored is not None and restored.version > max(receipt.reset_version, receipt.evaluated_version)

    def drop_unreadable_versions(self) -> None:
        """Any of the earlier versions may be the unreadable one, so each call drops a further reference."""
        self.references, self.compared.models, self.restored_model = self.references[1:], {}, None

    def _run_probes(
        self,
        probe: HoldoutProbe,
        scores: HoldoutScores,
        models: tuple[ModelVersion, ...],
        receipt: EvaluationReceipt | None,
    ) -> Resumable[float | None]:
        """Return the trigger loss of the last of `models`, and update the defence."""
        holdout, trigger_loss = scores.holdout, None
        if receipt and len(models) > 1:
            holdout_scores = np.stack(list(map(scores.get_scores, models)))
            pair = VersionPair(scores.scorer, models, holdout_scores, self._get_age_ratio(*models))
            changed_rows = find_suspect_categories(self._layout, models)
            trigger_loss = yield from probe.measure_loss(pair, changed_rows, AlarmKind.BACKDOOR in receipt.alarms)
            if self._defence is not None:
                suspects = changed_rows
                if self._defence_probe.is_search_due:
                    suspects = np.union1d(find_suspect_categories(self._layout, models[-1:]), changed_rows)
                yield from self._defence_probe.update_triggers(pair, holdout, suspects, probe.list_training_triggers())
        # `set_holdout` may have changed the columns while this evaluation was suspended.
        if self._defence is not None and self._defence.column_count in (None, holdout.matrix.shape[1]):
            self._defence.replace_triggers(self._defence_probe.pool)
        return trigger_loss

    def _select_references(self, model: ModelVersion, receipt: EvaluationReceipt) -> list[ModelVersion]:
        """An alarm needs a reference from before it, however old."""
        if receipt.max_reference_version is not None:
            min_version, max_version, max_ratio = 0, min(receipt.max_reference_version, model.version - 1), math.inf
        else:
            min_version, max_version = receipt.reset_version, model.version - 1
            max_ratio = math.inf if receipt.alarms else _MAX_REFERENCE_RATIO
        models, restored = self.references, self.restored_model
        if restored is not None and all(item.version < restored.version for item in models):
            models = [*models, restored]
        else:
            self.restored_model = None
        return [
            item
            for item in models
            if min_version <= item.version <= max_version
            and subtract_ranges([(item.version, item.version)], self.lost_versions)
            and self._get_age_ratio(item, model) <= max_ratio
        ]

    def _get_age(self, model: ModelVersion) -> int:
        """Return the number of versions that have trained `model`. Those that a rollback undid have not."""
        ancestors, last_version = [], model.version
        for rollback_version, restored_version in reversed(self._rollbacks):
            if rollback_version <= last_version:
                ancestors.append((rollback_version + 1, last_version))
                last_version = restored_version
        ranges = [(first, last) for first, last in [(1, last_version), *ancestors[::-1]] if first <= last]
        return count_versions(subtract_ranges(ranges, self.lost_versions))

    def _get_age_ratio(self, reference: ModelVersion, model: ModelVersion) -> float:
        return self._get_age(model) / max(1, self._get_age(reference))

    def _advance_references(self, model: ModelVersion) -> None:
        self._clean_count += 1
        spacing = min(_MAX_REFERENCE_SPACING, _REFERENCE_SPACING_SHARE * self._get_age(model))
        is_due = not self.references or (
            self._clean_count >= ALARM_EVALUATION_COUNT
            and self._get_age(model) >= self._get_age(self.references[-1]) + spacing
        )
        if is_due and self._get_age(model) >= _MIN_REFERENCE_VERSION:
            self.references, self._clean_count = [*self.references[-1:], model], 0
