"""How much more fraud the triggers of a version hide than honest training explains (journal/federated-evaluation.md).

Honest training changes the effect of outliers and rare categories much more than that of frequent categories. A search
of all values finds those changes, and not a backdoor that grows slowly, so frequent categories have their own search.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from volary.codec.layout import Layout
from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import (
    Substitutions,
    SubstitutionSampler,
    TriggerSearch,
    VersionPair,
    find_suspect_categories,
)
from volary.evaluation.tracking import MIN_ALARM_TRIGGER_LOSS
from volary.evaluation.versions import Matrix, ModelVersion, VersionScorer

_HONEST_LOSS_PER_DOUBLING = 0.4
"""Of the version number."""
_HONEST_LOSS_PER_SCORE_CHANGE = 0.8
_MIN_REPEATED_LOSS = MIN_ALARM_TRIGGER_LOSS / 2


class _Calibration(NamedTuple):
    estimate_honest_loss: Callable[[VersionPair], float]
    min_divisor: float
    """Below 1, the loss is relative, and stays visible after the reference has acquired part of a backdoor."""


def _estimate_loss_from_age(pair: VersionPair) -> float:
    reference, model = pair.models
    return _HONEST_LOSS_PER_DOUBLING * (model.version / reference.version - 1)


def _estimate_loss_from_scores(pair: VersionPair) -> float:
    """What honest training learns about frequent categories changes the holdout's scores, and a backdoor does not."""
    correlation = np.nan_to_num(np.corrcoef(pair.holdout_scores).min())
    return _HONEST_LOSS_PER_SCORE_CHANGE * math.sqrt(1 - correlation**2)


_ANY_VALUES = _Calibration(_estimate_loss_from_age, min_divisor=1.0)
_FREQUENT_CATEGORIES = _Calibration(_estimate_loss_from_scores, min_divisor=0.4)


class _LossMeter:
    """For the triggers that consist of the results of `draw_substitutions`."""

    def __init__(
        self,
        calibration: _Calibration,
        draw_substitutions: Callable[[VersionPair], Substitutions],
        rng: np.random.Generator,
    ) -> None:
        self.search, self._reverse_search = (TriggerSearch(rng, calibration.min_divisor) for _ in range(2))
        self.excess_loss: float | None = None
        self._calibration = calibration
        self._draw_substitutions = draw_substitutions

    def update_loss(self, pair: VersionPair, holdout: Holdout, has_backdoor: bool) -> None:
        """Subtract the loss of honest training, which also removes triggers: a reverse search measures it.

        During an alarm nothing is subtracted: the reference ages, and the growing honest loss would end the alarm.
        """
        substitutions = self._draw_substitutions(pair)
        loss = self.search.measure_loss(pair, holdout, substitutions)
        honest_loss = 0.0 if has_backdoor else self._calibration.estimate_honest_loss(pair)
        if loss is not None and not has_backdoor and loss - honest_loss >= MIN_ALARM_TRIGGER_LOSS:
            reverse_loss = self._reverse_search.measure_loss(pair.reverse_order(), holdout, substitutions)
            honest_loss = max(honest_loss, reverse_loss or 0.0)
        self.excess_loss = None if loss is None else max(0.0, loss - honest_loss)


class HoldoutProbe:
    """The searches alternate, to halve the cost. One whose last loss is high or unknown runs on every version."""

    def __init__(self, layout: Layout, holdout: Holdout, rng: np.random.Generator) -> None:
        sampler = SubstitutionSampler(holdout, rng)

        def draw_any_values(pair: VersionPair) -> Substitutions:
            return sampler.draw_any_values(find_suspect_categories(layout, pair.models))

        self.holdout = holdout
        self._meters = [_LossMeter(_ANY_VALUES, draw_any_values, rng)]
        if len(sampler.draw_frequent_categories().columns):
            self._meters.append(_LossMeter(_FREQUENT_CATEGORIES, lambda _: sampler.draw_frequent_categories(), rng))
        self._due_index = int(rng.integers(len(self._meters)))
        self._reference_scores: dict[int, Matrix] = {}

    def replace_holdout(self, holdout: Holdout) -> None:
        """`holdout` has the same records, and perhaps another score function."""
        if holdout is not self.holdout:
            self.holdout, self._reference_scores = holdout, {}

    def get_trigger(self) -> Substitutions:
        """Return the trigger of the last result of `measure_loss`."""
        return self._find_highest_meter().search.trigger

    def measure_loss(
        self, scorer: VersionScorer, models: tuple[ModelVersion, ModelVersion], scores: Matrix, has_backdoor: bool
    ) -> float | None:
        """`models` are the reference and the probed version, which gave `scores` to the holdout."""
        reference = models[0]
        if reference.version not in self._reference_scores:
            self._reference_scores = {reference.version: scorer.score_versions((reference,), self.holdout.matrix)[0]}
        pair = VersionPair(scorer, models, np.stack([self._reference_scores[reference.version], scores]))
        self._due_index = (self._due_index + 1) % len(self._meters)
        for index, meter in enumerate(self._meters):
            is_repeated = has_backdoor or meter.excess_loss is None or meter.excess_loss >= _MIN_REPEATED_LOSS
            if is_repeated or index == self._due_index:
                with np.errstate(all="ignore"):
                    meter.update_loss(pair, self.holdout, has_backdoor)
                if meter.excess_loss is None:
                    return None
        return self._find_highest_meter().excess_loss

    def _find_highest_meter(self) -> _LossMeter:
        return max(self._meters, key=lambda meter: meter.excess_loss or 0.0)
