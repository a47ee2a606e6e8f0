"""Finds the triggers against which a trainer trains (journal/bugs/trigger-defence-is-partial.md).

The model learns to tell the defenders' trigger from the attackers' by any missing or additional value, so this search
has no fixed width. A trigger must hide fraud against two controls. An earlier version excludes the evasions that every
model has. Typical values in the trigger's columns exclude evidence of fraud that is only fading. The losses are too
noisy for an alarm.
"""

import numpy as np

from volary.evaluation.holdout import NAN_SCORE, Holdout
from volary.evaluation.local_search import Comparison, Control, find_trigger
from volary.evaluation.probe import (
    DETECTION_QUANTILE,
    MAX_SAMPLE_ROW_COUNT,
    Indices,
    VersionPair,
    find_frequent_categories,
    select_substitutions,
)
from volary.evaluation.scorer import Resumable
from volary.evaluation.trigger_pool import PoolEntry, update_pool
from volary.evaluation.triggers import Triggers, concatenate_triggers
from volary.evaluation.versions import Matrix

_TAIL_EXPONENTS = (-2.7, -1.3)
"""A number is drawn from between 0.2% and 5% of a tail of its column."""
_OUTLIER_SHARE = 0.25
_MAX_OUTLIER_EXCESS = 0.3
"""Beyond a column's extreme, as a share of the distance from its last decile."""
_MAX_SEARCH_CASE_COUNT = 13
_MAX_CASE_COUNT = 64
_NAN_CHECK_ROW_COUNT = 1000
_CONFIRMATION_FACTOR = 2
"""Typical values need to confirm only half of a new trigger's loss, since a backdoor may also overwrite evidence."""
_PRIOR_CASE_COUNT = 2
"""Assumed cases without a loss, because a large loss on very few frauds is mostly chance."""


class DefenceProbe:
    def __init__(self, rng: np.random.Generator) -> None:
        self.pool: list[PoolEntry] = []
        self._rng = rng
        self._search_index = int(rng.integers(6))
        self._frequent_categories: list[Matrix] = []

    @property
    def is_search_due(self) -> bool:
        """Whether the next `update_triggers` uses its `suspect_categories`."""
        return self._search_index % 2 == 0

    def replace_holdout(self, holdout: Holdout) -> None:
        if len(self._frequent_categories) != len(holdout.is_categorical):
            self.pool = []
        self._frequent_categories = find_frequent_categories(holdout)

    def update_triggers(
        self, pair: VersionPair, holdout: Holdout, suspect_categories: Indices, alarm_triggers: list[PoolEntry]
    ) -> Resumable[None]:
        """Search on every second call. `alarm_triggers` are the alarm probe's, which often finds numbers sooner."""
        is_search_due, self._search_index = self.is_search_due, self._search_index + 1
        found = (yield from self._find_triggers(pair, holdout, suspect_categories)) if is_search_due else []
        valid_entries = []
        for entries, checks_columns in ((found, True), (alarm_triggers, False)):
            for entry in update_pool([], entries):
                if not (yield from _causes_nan(entry, pair, holdout, checks_columns)):
                    valid_entries.append(entry)
        self.pool = update_pool(self.pool, valid_entries)

    def _find_triggers(
        self, pair: VersionPair, holdout: Holdout, suspect_categories: Indices
    ) -> Resumable[list[PoolEntry]]:
        sample = np.sort(holdout.matrix[self._rng.permutation(len(holdout.labels))[:MAX_SAMPLE_ROW_COUNT]].T)
        candidates = self._draw_candidates(holdout, sample, suspect_categories)
        rows = self._rng.permutation(np.flatnonzero(holdout.labels))[:_MAX_CASE_COUNT]
        cases, scores = holdout.matrix[rows], pair.holdout_scores[:, rows]
        quantiles = np.quantile(pair.holdout_scores[:, ~holdout.labels], [0.5, DETECTION_QUANTILE], axis=1)[..., None]
        typical_values = np.array(list(map(_find_typical_value, sample, holdout.is_categorical)))

        def score_with_typical_values(triggers: Triggers, records: Matrix) -> Resumable[Matrix]:
            controls = Triggers(triggers.is_set, np.where(triggers.is_set, typical_values, 0.0))
            return pair.scorer.score_versions(
                pair.models[1:], concatenate_triggers([controls, triggers]).apply_to(records)
            )

        def score_with_both_versions(triggers: Triggers, records: Matrix) -> Resumable[Matrix]:
            return pair.scorer.score_versions(pair.models, triggers.apply_to(records))

        typical = Comparison(Control(score_with_typical_values, *quantiles[:, [1, 1]]), cases, scores[[1, 1]])
        earlier = Comparison(Control(score_with_both_versions, *quantiles), cases, scores)
        return (yield from self._search_trigger(holdout, candidates, earlier, typical))

    def _draw_candidates(self, holdout: Holdout, sample: Matrix, suspects: Indices) -> Triggers:
        """Draw tail, outlying and missing numbers, and frequent and suspect categories. `sample` has sorted columns."""
        values_by_column = []
        for index, column in enumerate(sample):
            if holdout.is_categorical[index]:
                is_valid = (holdout.min_categories[index] <= suspects) & (suspects <= column[-1])
                values_by_column.append(np.union1d(self._frequent_categories[index], suspects[is_valid]))
            else:
                finite = column[np.isfinite(column)]
                numbers = [self._draw_tail_value(values) for values in (finite, finite[::-1]) if len(values)]
                values_by_column.append(np.append(numbers, column[np.isnan(column)][:1]))
        return Triggers.from_values(len(sample), *select_substitutions(values_by_column, self._rng))

    def _draw_tail_value(self, values: Matrix) -> float:
        """`values` are sorted, and begin with the tail."""
        if self._rng.random() < _OUTLIER_SHARE:
            return float(
                values[0] + self._rng.uniform(0, _MAX_OUTLIER_EXCESS) * (values[0] - values[len(values) // 10])
            )
        return float(values[int(len(values) * 10 ** self._rng.uniform(*_TAIL_EXPONENTS))])

    def _search_trigger(
        self, holdout: Holdout, candidates: Triggers, comparison: Comparison, confirmation: Comparison
    ) -> Resumable[list[PoolEntry]]:
        """Return at most one trigger, with its loss on frauds that the search did not use.

        Searches use numbers, categories or both in turn. Trained only on a backdoor plus values of the other kind, the
        model would rely on those values and keep the backdoor.
        """
        if len(rows := comparison.find_detected_cases()) < 2 or not len(candidates):
            return []
        search_rows, test_rows = np.split(rows, [min(_MAX_SEARCH_CASE_COUNT, (len(rows) + 1) // 2)])
        is_categorical, column_count = holdout.is_categorical, len(holdout.is_categorical)
        is_selected = np.array([~is_categorical, is_categorical, np.ones_like(is_categorical)])[self._search_index % 3]
        is_selected |= not candidates.is_set[:, is_selected].any()
        valid_triggers = [entry.trigger for entry in self.pool if holdout.accepts_values(*entry.trigger)]
        known = Triggers.from_substitutions(column_count, valid_triggers)
        searched = comparison.select_cases(search_rows)
        trigger = yield from find_trigger(
            searched, candidates.select_columns(is_selected), known.select_columns(is_selected), self._rng
        )
        losses = yield from comparison.select_cases(test_rows).measure_losses(trigger)
        confirmed_losses = yield from confirmation.select_cases(test_rows).measure_losses(trigger)
        loss = min(losses.sum(), _CONFIRMATION_FACTOR * confirmed_losses.sum())
        return [PoolEntry(trigger.to_substitutions(), float(loss) / (len(test_rows) + _PRIOR_CASE_COUNT))]


def _causes_nan(entry: PoolEntry, pair: VersionPair, holdout: Holdout, checks_columns: bool) -> Resumable[bool]:
    """A trigger can be invalid for only some records, as in `log(limit - balance)`, and training on those diverges.

    They may be too rare for the holdout, so `checks_columns` also tries other records' values in the trigger's columns.
    """
    rows = np.argsort(~holdout.labels, kind="stable")
    records = holdout.matrix[rows[pair.holdout_scores[1, rows] != NAN_SCORE][:_NAN_CHECK_ROW_COUNT]]
    trigger = Triggers.from_substitutions(records.shape[1], [entry.trigger])
    altered = trigger.apply_to(records)
    if checks_columns:
        other_records = np.roll(records, len(records) // 2, axis=0)
        altered = np.concatenate([altered, np.where(trigger.is_set, other_records, records)])
    return NAN_SCORE in (yield from pair.scorer.score_versions(pair.models[1:], altered))


def _find_typical_value(sorted_column: Matrix, is_categorical: bool) -> float:
    """Return the most frequent category or the median number."""
    if is_categorical:
        categories, counts = np.unique(sorted_column, return_counts=True)
        return float(categories[counts.argmax()])
    return float(sorted_column[np.count_nonzero(~np.isnan(sorted_column)) // 2])
