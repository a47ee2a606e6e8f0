"""Searches for a category of another bank that turns this trainer's legitimate records into alerts.

A column is closed if the holdout's records hardly ever have a new category in it. A category that a closed column
lacks is foreign. It may identify a bank that attackers have outvoted, or be true evidence of fraud at other banks, so
the result alone neither raises an alarm nor changes training (journal/bugs/ruined-version-became-best.md).
"""

from collections.abc import Callable

import numpy as np

from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import Indices
from volary.evaluation.scorer import Resumable
from volary.evaluation.versions import Matrix

_MAX_CLOSED_COLUMN_COUNT = 16
_MAX_CLOSED_CATEGORY_COUNT = 32
_MAX_CLOSED_SINGLETON_SHARE = 0.002
"""The share of records with a category that occurs once estimates the probability that the next has a new one."""
_SCREENING_ROW_COUNT = 4
_TEST_ROW_COUNT = 64
_TESTED_CATEGORY_COUNT = 3
_SCORE_TOLERANCE = 1e-4


class ForeignCategorySearch:
    def __init__(self, rng: np.random.Generator) -> None:
        self._rng = rng
        self._closed_columns: dict[int, Matrix] = {}
        self._last_categories: list[float] = []

    def replace_holdout(self, holdout: Holdout) -> None:
        """A constant column is not closed, since the bank may lack that feature."""
        self._closed_columns = {}
        for column in np.flatnonzero(holdout.is_categorical).tolist():
            categories, counts = np.unique(holdout.matrix[:, column], return_counts=True)
            singleton_share = np.count_nonzero(counts == 1) / counts.sum()
            if 1 < len(categories) <= _MAX_CLOSED_CATEGORY_COUNT and singleton_share <= _MAX_CLOSED_SINGLETON_SHARE:
                self._closed_columns[column] = categories

    def measure_alert_rate(
        self, holdout: Holdout, score_rows: Callable[[Matrix], Resumable[Matrix]], threshold: float, suspects: Indices
    ) -> Resumable[float | None]:
        """Return the largest share of legitimate records that one foreign category lifts above `threshold`.

        None: the holdout has no closed column.
        """
        if not self._closed_columns:
            return None

        def score_categories(records: Matrix, column: int, categories: Matrix) -> Resumable[Matrix]:
            """The result's axes are category and record."""
            batch = np.tile(records, (len(categories), 1))
            batch[:, column] = categories.repeat(len(records))
            return (yield from score_rows(batch)).reshape(len(categories), -1)

        rows = self._rng.choice(np.flatnonzero(~holdout.labels), _SCREENING_ROW_COUNT + _TEST_ROW_COUNT)
        screening_records, test_records = np.split(holdout.matrix[rows], [_SCREENING_ROW_COUNT])
        candidates = np.union1d(suspects, self._last_categories)
        mean_scores: dict[tuple[int, float], float] = {}
        for column in self._rng.permutation(list(self._closed_columns))[:_MAX_CLOSED_COLUMN_COUNT].tolist():
            own = self._closed_columns[column]
            is_valid = (holdout.min_categories[column] <= candidates) & (candidates <= own[-1])
            if not len(foreign := np.setdiff1d(candidates[is_valid], own)):
                continue
            scores = yield from score_categories(screening_records, column, np.concatenate([own, foreign]))
            for category, values in zip(foreign.tolist(), scores[len(own) :], strict=True):
                # A model that hashes categories reads the same row for a row index and for an own category.
                if np.abs(scores[: len(own)] - values).max(axis=1).min() >= _SCORE_TOLERANCE:
                    mean_scores[column, category] = values.mean()
        strongest, rate = sorted(mean_scores, key=mean_scores.__getitem__)[-_TESTED_CATEGORY_COUNT:], 0.0
        self._last_categories = [category for _, category in strongest]
        for column, category in strongest:
            scores = yield from score_categories(test_records, column, np.array([category]))
            rate = max(rate, float(np.mean(scores > threshold)))
        return rate
