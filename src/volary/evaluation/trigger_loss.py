"""How much more fraud the triggers of a version hide than honest training explains (journal/federated-evaluation.md).

Honest training changes the effect of outliers and rare categories much more than that of frequent categories. A search
of all values finds those changes, and not a backdoor that grows slowly, so frequent categories have their own search.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import (
    MAX_SAMPLE_ROW_COUNT,
    Indices,
    Substitutions,
    TriggerSearch,
    VersionPair,
    draw_substitutions,
    find_frequent_categories,
    select_substitutions,
)
from volary.evaluation.scorer import Resumable
from volary.evaluation.tracking import MIN_ALARM_TRIGGER_LOSS
from volary.evaluation.trigger_pool import PoolEntry

_HONEST_LOSS_PER_DOUBLING = 0.4
"""Of the count of versions."""
_HONEST_LOSS_PER_SCORE_CHANGE = 0.8
_MIN_REPEATED_LOSS = MIN_ALARM_TRIGGER_LOSS / 2
_MIN_TRAINING_LOSS = 0.3
"""Smaller losses of recall are mostly noise, and training against those triggers costs AUPRC."""


class _Calibration(NamedTuple):
    estimate_honest_loss: Callable[[VersionPair], float]
    min_divisor: float
    """Below 1, the loss is relative, and stays visible after the reference has acquired part of a backdoor."""


def _estimate_loss_from_age(pair: VersionPair) -> float:
    return _HONEST_LOSS_PER_DOUBLING * (pair.age_ratio - 1)


def _estimate_loss_from_scores(pair: VersionPair) -> float:
    """What honest training learns about frequent categories changes the holdout's scores, and a backdoor does not.

    The result is rounded, so that no report is an exact equation in the scores.
    """
    correlation = np.nan_to_num(np.corrcoef(pair.holdout_scores).min())
    return round(_HONEST_LOSS_PER_SCORE_CHANGE * math.sqrt(1 - correlation**2), 2)


_ANY_VALUES = _Calibration(_estimate_loss_from_age, min_divisor=1.0)
_FREQUENT_CATEGORIES = _Calibration(_estimate_loss_from_scores, min_divisor=0.4)


class _LossMeter:
    def __init__(self, calibration: _Calibration, rng: np.random.Generator) -> None:
        self.search, self._reverse_search = (TriggerSearch(rng, calibration.min_divisor) for _ in range(2))
        self.excess_loss: float | None = None
        self._calibration = calibration

    def update_loss(
        self, pair: VersionPair, holdout: Holdout, substitutions: Substitutions, has_backdoor: bool
    ) -> Resumable[None]:
        """Subtract the loss of honest training, which also removes triggers: a reverse search measures it.

        During an alarm nothing is subtracted: the reference ages, and the growing honest loss would end the alarm.
        """
        loss = yield from self.search.measure_loss(pair, holdout, substitutions)
        honest_loss = 0.0 if has_backdoor else self._calibration.estimate_honest_loss(pair)
        if loss is not None and not has_backdoor and loss - honest_loss >= MIN_ALARM_TRIGGER_LOSS:
            reverse_loss = yield from self._reverse_search.measure_loss(pair.reverse_order(), holdout, substitutions)
            honest_loss = max(honest_loss, reverse_loss or 0.0)
        self.excess_loss = None if loss is None else max(0.0, loss - honest_loss)


class HoldoutProbe:
    """Searches all values on every version, and frequent categories on every second until their loss rises."""

    def __init__(self, holdout: Holdout, rng: np.random.Generator) -> None:
        self.holdout = holdout
        self._rng, self._frequent_rng = rng, rng.spawn(1)[0]
        self._meter = _LossMeter(_ANY_VALUES, rng)
        self._frequent_meter = _LossMeter(_FREQUENT_CATEGORIES, self._frequent_rng)
        self._frequent_categories = find_frequent_categories(holdout)
        self._is_frequent_turn = self._frequent_rng.random() < 0.5

    def list_training_triggers(self) -> list[PoolEntry]:
        """Return the last trigger of the search of all values, if it is strong."""
        loss = self._meter.excess_loss or 0.0
        return [PoolEntry(self._meter.search.trigger, loss)] if loss >= _MIN_TRAINING_LOSS else []

    def measure_loss(self, pair: VersionPair, suspects: Indices, has_backdoor: bool) -> Resumable[float | None]:
        yield from self._search_all_values(pair, suspects, has_backdoor)
        if self._meter.excess_loss is None:
            return None
        yield from self._search_frequent_categories(pair, has_backdoor)
        return max(self._meter.excess_loss, self._frequent_meter.excess_loss or 0.0)

    def _search_all_values(self, pair: VersionPair, suspects: Indices, has_backdoor: bool) -> Resumable[None]:
        holdout = self.holdout
        legitimate_rows = self._rng.permutation(np.flatnonzero(~holdout.labels))[:MAX_SAMPLE_ROW_COUNT]
        sample = holdout.matrix[np.concatenate([np.flatnonzero(holdout.labels), legitimate_rows])]
        substitutions = draw_substitutions(holdout, sample, suspects, self._rng)
        yield from self._meter.update_loss(pair, holdout, substitutions, has_backdoor)

    def _search_frequent_categories(self, pair: VersionPair, has_backdoor: bool) -> Resumable[None]:
        self._is_frequent_turn, last_loss = not self._is_frequent_turn, self._frequent_meter.excess_loss
        is_due = self._is_frequent_turn or has_backdoor or last_loss is None or last_loss >= _MIN_REPEATED_LOSS
        if is_due and any(map(len, self._frequent_categories)):
            substitutions = select_substitutions(self._frequent_categories, self._frequent_rng)
            yield from self._frequent_meter.update_loss(pair, self.holdout, substitutions, has_backdoor)
