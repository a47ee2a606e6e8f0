"""A trainer's side of the evaluation: which versions it scores, and the report on each."""

import math
from collections.abc import Callable

import numpy as np

from volary.codec.layout import Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.holdout import Holdout
from volary.evaluation.ranking import rank_scores
from volary.evaluation.tracking import ALARM_EVALUATION_COUNT, MIN_ALARM_TRIGGER_LOSS
from volary.evaluation.trigger_loss import HoldoutProbe
from volary.evaluation.versions import ModelVersion, VersionScorer
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt, EvaluationReport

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
        self._layout = layout
        self._load_version = load_version
        self._rng = rng
        self._defence = defence
        self._clean_count = 0
        self._probe: HoldoutProbe | None = None

    def evaluate_version(self, holdout: Holdout, model: ModelVersion, receipt: EvaluationReceipt) -> EvaluationReport:
        """`receipt` is the store's newest. Afterwards the parameters hold `model` or a reference."""
        has_backdoor = AlarmKind.BACKDOOR in receipt.alarms
        min_version = max(receipt.reset_version, 0 if has_backdoor else model.version / _MAX_REFERENCE_RATIO)
        self.references = [item for item in self.references if min_version <= item.version < model.version]
        if self._probe is None or self._probe.holdout.id != holdout.id:
            self._probe = HoldoutProbe(self._layout, holdout, self._rng)
        self._probe.replace_holdout(holdout)
        scorer, trigger_loss = VersionScorer(self._load_version, holdout.score_rows), None
        [scores] = scorer.score_versions((model,), holdout.matrix)
        if self.references:
            trigger_loss = self._probe.measure_loss(scorer, (self.references[0], model), scores, has_backdoor)
        if self._defence is not None:
            trigger, recall_loss = self._probe.get_training_trigger()
            self._defence.record_probe(trigger, recall_loss if self.references else 0.0)
        if not receipt.alarms and (trigger_loss or 0) < MIN_ALARM_TRIGGER_LOSS:
            self._advance_references(model)
        auprc = rank_scores(scores.astype(np.float32), holdout.labels).compute_auprc(holdout.legitimate_weight)
        return EvaluationReport(model.version, holdout.id, holdout.fraud_count, auprc, trigger_loss)

    def _advance_references(self, model: ModelVersion) -> None:
        self._clean_count += 1
        spacing = min(_MAX_REFERENCE_SPACING, _REFERENCE_SPACING_SHARE * model.version)
        is_due = not self.references or (
            self._clean_count >= ALARM_EVALUATION_COUNT and model.version >= self.references[-1].version + spacing
        )
        if is_due and model.version >= _MIN_REFERENCE_VERSION:
            self.references, self._clean_count = [*self.references[-1:], model], 0
