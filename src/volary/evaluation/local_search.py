"""A local search for the trigger, of any width, that hides fraud best.

Overwriting the evidence of a fraud hides it from every model, so a trigger's effect is measured against a control.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from volary.evaluation.probe import Indices
from volary.evaluation.scorer import Resumable
from volary.evaluation.triggers import Triggers, concatenate_triggers
from volary.evaluation.versions import Matrix

_SCREENING_CASE_COUNT = 3
_SEARCH_CASE_COUNT = 10
_SHORTLIST_SIZE = 16
_STEP_COUNT = 3
_MAX_ADDED_COUNT = 6
"""Of values in one step. A later search can extend the result."""
_MIN_LOSS_PER_VALUE = 0.02
_RESTART_SHARE = 0.4
"""Of the searches, which begin with no value. The others continue from the strongest known trigger."""


@dataclass(frozen=True)
class Control:
    """Row 0 of each array is for the control, and row 1 for the trigger under the probed version."""

    score_triggers: Callable[[Triggers, Matrix], Resumable[Matrix]]
    medians: Matrix
    """Of the legitimate records' scores."""
    thresholds: Matrix
    """A case is detected above this score."""


@dataclass(frozen=True)
class Comparison:
    control: Control
    cases: Matrix
    scores: Matrix
    """Of the cases without a trigger."""

    def select_cases(self, rows: slice | Indices) -> "Comparison":
        return replace(self, cases=self.cases[rows], scores=self.scores[:, rows])

    def find_detected_cases(self) -> Indices:
        return np.flatnonzero((self.scores > self.control.thresholds).all(axis=0))

    def measure_losses(self, triggers: Triggers) -> Resumable[Matrix]:
        """Return the lost share of the margin over the median legitimate score, by trigger and case."""
        scores = (yield from self.control.score_triggers(triggers, self.cases)).reshape(2, len(triggers), -1)
        medians = self.control.medians[:, None]
        retained_shares = ((scores - medians) / (self.scores[:, None] - medians)).clip(0, 1)
        return np.asarray(retained_shares[0] - retained_shares[1])


def find_trigger(
    comparison: Comparison, candidates: Triggers, known: Triggers, rng: np.random.Generator
) -> Resumable[Triggers]:
    """Each step adds the best values or removes one. `comparison` has a case, and each of `candidates` one value."""
    screening = comparison.select_cases(slice(-_SCREENING_CASE_COUNT, None))
    comparison = comparison.select_cases(slice(_SEARCH_CASE_COUNT))
    trigger = strongest = Triggers.create_empty(comparison.cases.shape[1])
    if len(known):
        strongest = yield from _select_strongest(comparison, known)
        if rng.random() >= _RESTART_SHARE:
            variants = strongest.omit_each_value()
            trigger = variants[rng.integers(len(variants), size=1)]
    order = yield from _rank_triggers(screening, trigger.combine_with(candidates))
    shortlist = concatenate_triggers([candidates[order[:_SHORTLIST_SIZE]], strongest.split_values()])
    for step in range(_STEP_COUNT):
        if step:
            shortlist = shortlist[(yield from _rank_triggers(comparison, trigger.combine_with(shortlist)))]
        extensions = trigger.combine_with(shortlist[:_MAX_ADDED_COUNT].accumulate_values())
        variants = concatenate_triggers([trigger, trigger.omit_each_value(), extensions])
        trigger = yield from _select_strongest(comparison, variants)
    return trigger


def _select_strongest(comparison: Comparison, triggers: Triggers) -> Resumable[Triggers]:
    return triggers[(yield from _rank_triggers(comparison, triggers))[:1]] if len(triggers) > 1 else triggers


def _rank_triggers(comparison: Comparison, triggers: Triggers) -> Resumable[Indices]:
    losses = yield from comparison.measure_losses(triggers)
    penalties = _MIN_LOSS_PER_VALUE * triggers.is_set.sum(axis=1)
    return np.argsort((penalties - losses.mean(axis=1)).round(3), kind="stable")
