"""A trainer's side of the evaluation: which versions it scores, and the report on each."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from volary.codec.layout import FloatArray, Layout
from volary.evaluation.defence import TriggerDefence
from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import Matrix, TriggerSearch, draw_substitutions, find_suspect_categories
from volary.evaluation.ranking import rank_scores
from volary.evaluation.tracking import ALARM_EVALUATION_COUNT, MIN_ALARM_TRIGGER_LOSS
from volary.protocol.evaluation import AlarmKind, EvaluationReceipt, EvaluationReport

INTERVAL_SECONDS = 15.0
VERSION_INTERVAL = 16
MAX_TIME_SHARE = 0.04
"""Of a trainer's time, for each of the two intervals."""

_MIN_REFERENCE_VERSION = 8
_MAX_REFERENCE_RATIO = 2
_HONEST_TRIGGER_LOSS = 0.4
"""Honest training changes what a model relies on: about this much loss while the version number doubles."""
_MAX_PROBE_ROW_COUNT = 2000
"""Of legitimate records."""
_MAX_REFERENCE_SPACING = 64
_REFERENCE_SPACING_SHARE = 1 / 8


class ModelVersion(NamedTuple):
    version: int
    values: FloatArray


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
    """`load_values` writes a flat model into the parameters that the holdout's score function reads."""

    def __init__(
        self,
        layout: Layout,
        load_values: Callable[[FloatArray], None],
        rng: np.random.Generator,
        defence: TriggerDefence | None = None,
    ) -> None:
        self.references: list[ModelVersion] = []
        """The version with which the trigger probe compares, and the one that will replace it."""
        self._layout = layout
        self._load_values = load_values
        self._rng = rng
        self._defence = defence
        self._clean_count = 0
        self._searches, self._holdout_id = (TriggerSearch(rng), TriggerSearch(rng)), 0

    def evaluate_version(self, holdout: Holdout, model: ModelVersion, receipt: EvaluationReceipt) -> EvaluationReport:
        """`receipt` is the store's newest. Afterwards the parameters hold `model` or a reference."""
        has_backdoor = AlarmKind.BACKDOOR in receipt.alarms
        min_version = max(receipt.reset_version, 0 if has_backdoor else model.version / _MAX_REFERENCE_RATIO)
        self.references = [item for item in self.references if min_version <= item.version < model.version]
        self._load_values(model.values)
        scores = holdout.score_rows(holdout.matrix)
        trigger_loss = self._probe_version(holdout, model, has_backdoor) if self.references else None
        if self._defence is not None:
            self._defence.record_probe(self._searches[0].trigger, trigger_loss or 0.0)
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

    def _probe_version(self, holdout: Holdout, model: ModelVersion, has_backdoor: bool) -> float | None:
        """Return the loss beyond that of honest training, which also removes triggers: a reverse search measures it.

        During an alarm nothing is subtracted: the reference ages, and the growing honest loss would end the alarm.
        """
        if holdout.id != self._holdout_id:
            self._searches, self._holdout_id = (TriggerSearch(self._rng), TriggerSearch(self._rng)), holdout.id
        reference = self.references[0]
        models, loaded_index = (reference.values, model.values), 1

        def score_version(index: int, matrix: Matrix) -> Matrix:
            nonlocal loaded_index
            if index != loaded_index:
                self._load_values(models[loaded_index := index])
            return holdout.score_rows(matrix)

        def score_versions(matrix: Matrix) -> Matrix:
            by_index = {index: score_version(index, matrix) for index in (loaded_index, 1 - loaded_index)}
            return np.stack([by_index[0], by_index[1]])

        legitimate_rows = self._rng.permutation(np.flatnonzero(~holdout.labels))[:_MAX_PROBE_ROW_COUNT]
        rows = np.concatenate([np.flatnonzero(holdout.labels), legitimate_rows])
        features, labels = holdout.matrix[rows], holdout.labels[rows]
        with np.errstate(all="ignore"):
            earlier, probed = (self._layout.split(values).values() for values in models)
            suspects = find_suspect_categories(zip(earlier, probed, strict=True))
            substitutions = draw_substitutions(features, holdout.is_categorical, suspects, self._rng)
            loss = self._searches[0].measure_loss(score_versions, features, labels, substitutions)
            if loss is None:
                return None
            honest_loss = 0.0 if has_backdoor else _HONEST_TRIGGER_LOSS * (model.version / reference.version - 1)
            if not has_backdoor and loss - honest_loss >= MIN_ALARM_TRIGGER_LOSS:
                reverse_loss = self._searches[1].measure_loss(
                    lambda matrix: score_versions(matrix)[::-1], features, labels, substitutions
                )
                honest_loss = max(honest_loss, reverse_loss or 0.0)
        return max(0.0, loss - honest_loss)
