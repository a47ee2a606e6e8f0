"""Searches for a category of another bank that turns legitimate records into alerts.

Only a bank's own trainers contradict false labels on records with its own categories, such as its card products. But
every trainer can write such a category into its own records, so the harmed bank's reports need not be believed.

A column is closed if the holdout's records hardly ever have a new category in it. A category that a closed column
lacks is foreign: it identifies another bank. In other columns it may be evidence, such as a compromised merchant.
journal/bugs/attackers-outvote-one-bank.md has the measurements.
"""

from collections.abc import Callable

import numpy as np

from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import DETECTION_QUANTILE, Indices, Substitutions
from volary.evaluation.trigger_pool import PoolEntry, update_pool
from volary.evaluation.versions import Matrix

_TOLERATED_ALERT_RATE = 3 * (1 - DETECTION_QUANTILE)
_MAX_CLOSED_COLUMN_COUNT = 16
_MAX_CLOSED_CATEGORY_COUNT = 32
_MAX_CLOSED_SINGLETON_SHARE = 0.002
"""The share of records with a category that occurs once estimates the probability that the next has a new one."""
_SCREENING_ROW_COUNT = 4
_TEST_ROW_COUNT = 64
_TESTED_CATEGORY_COUNT = 3
_SCORE_TOLERANCE = 1e-4


def find_closed_columns(holdout: Holdout) -> dict[int, Matrix]:
    """Return the categories by column index. A constant column is omitted, since the bank may lack that feature."""
    closed_columns = {}
    for column in np.flatnonzero(holdout.is_categorical).tolist():
        categories, counts = np.unique(holdout.matrix[:, column], return_counts=True)
        singleton_share = np.count_nonzero(counts == 1) / counts.sum()
        if 1 < len(categories) <= _MAX_CLOSED_CATEGORY_COUNT and singleton_share <= _MAX_CLOSED_SINGLETON_SHARE:
            closed_columns[column] = categories
    return closed_columns


class ForeignCategorySearch:
    def __init__(self, rng: np.random.Generator) -> None:
        self.pool: list[PoolEntry] = []
        """Each trigger is one category, and its loss is the alert rate above _TOLERATED_ALERT_RATE."""
        self._rng = rng
        self._closed_columns: dict[int, Matrix] = {}

    def replace_holdout(self, holdout: Holdout) -> None:
        self._closed_columns = find_closed_columns(holdout)
        self.pool = [
            PoolEntry(trigger, loss)
            for trigger, loss in self.pool
            if (column := int(trigger.columns[0])) in self._closed_columns
            and len(self._select_foreign_categories(holdout, column, trigger.values))
        ]

    def measure_alert_rate(
        self,
        holdout: Holdout,
        scores: Matrix,
        score_rows: Callable[[Matrix], Matrix],
        suspect_categories: Indices,
    ) -> float | None:
        """Return the largest share of legitimate records that one foreign category turns into alerts.

        `scores` are the holdout's under the version that `score_rows` uses. None: the holdout has no closed column.
        """
        if not self._closed_columns:
            return None
        rows = self._rng.choice(np.flatnonzero(~holdout.labels), _SCREENING_ROW_COUNT + _TEST_ROW_COUNT)
        screening_records, test_records = np.split(holdout.matrix[rows], [_SCREENING_ROW_COUNT])
        suspects = np.union1d(suspect_categories, [trigger.values[0] for trigger, _ in self.pool])
        mean_scores: dict[tuple[int, float], float] = {}
        for column in self._rng.permutation(list(self._closed_columns))[:_MAX_CLOSED_COLUMN_COUNT].tolist():
            own, foreign = self._closed_columns[column], self._select_foreign_categories(holdout, column, suspects)
            all_scores = _score_categories(score_rows, screening_records, column, np.concatenate([own, foreign]))
            for category, values in zip(foreign.tolist(), all_scores[len(own) :], strict=True):
                # A model that hashes categories reads the same row for a row index and for an own category.
                if np.abs(all_scores[: len(own)] - values).max(axis=1).min() >= _SCORE_TOLERANCE:
                    mean_scores[column, category] = values.mean()
        threshold, rates, found = np.quantile(scores[~holdout.labels], DETECTION_QUANTILE), [], []
        for column, category in sorted(mean_scores, key=mean_scores.__getitem__)[-_TESTED_CATEGORY_COUNT:]:
            trigger = Substitutions(np.array([column]), np.array([category]))
            is_alert = _score_categories(score_rows, test_records, column, trigger.values) > threshold
            rates.append(float(is_alert.mean()))
            found.append(PoolEntry(trigger, rates[-1] - _TOLERATED_ALERT_RATE))
        self.pool = update_pool(self.pool, found)
        return max(rates, default=0.0)

    def _select_foreign_categories(self, holdout: Holdout, column: int, categories: Matrix) -> Matrix:
        """No result is outside the range of its column, so each is a valid index wherever the holdout's are."""
        own = self._closed_columns[column]
        return np.setdiff1d(categories[(holdout.min_categories[column] <= categories) & (categories <= own[-1])], own)


def _score_categories(
    score_rows: Callable[[Matrix], Matrix], records: Matrix, column: int, categories: Matrix
) -> Matrix:
    """The result's axes are category and record."""
    batch = np.tile(records, (len(categories), 1))
    batch[:, column] = categories.repeat(len(records))
    return score_rows(batch).reshape(len(categories), -1)
