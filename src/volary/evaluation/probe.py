"""Searches for a trigger: a few feature values that hide fraud from a version, but not from an earlier version.

Every model can be evaded by overwriting the features on which it relies, so only a change between versions counts.
journal/federated-evaluation.md has the measurements behind the constants.
"""

from collections.abc import Callable
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import Layout
from volary.evaluation.holdout import Holdout
from volary.evaluation.scorer import Resumable, VersionScorer
from volary.evaluation.versions import Matrix, ModelVersion

Indices: TypeAlias = NDArray[np.intp]

MAX_TRIGGER_SIZE = 3
DETECTION_QUANTILE = 0.99
"""A case is detected if it scores above this quantile of the legitimate rows."""
MAX_SAMPLE_ROW_COUNT = 2000
"""Of the records whose values a search tries."""

_SEARCH_CASE_COUNT = 3
_MIN_TEST_CASE_COUNT = 3
_MAX_TEST_CASE_COUNT = 24
_MAX_SUBSTITUTION_COUNT = 384
_EXTENSION_COUNT = 32
_BEAM_WIDTH = 3
_NUMERIC_QUANTILES = np.array([0, 0.02, 0.15, 0.5, 0.85, 0.98, 1])
_CATEGORIES_PER_COLUMN = 24
_SUSPECT_ROW_COUNT = 12
_MIN_TABLE_ROW_COUNT = 16
_CHUNK_VALUE_COUNT = 2**16
_MIN_FREQUENT_SHARE = 0.005
_MIN_FREQUENT_COUNT = 3


class Substitutions(NamedTuple):
    """Element i writes `values[i]` to column `columns[i]`."""

    columns: NDArray[np.intp]
    values: Matrix


def find_suspect_categories(layout: Layout, models: tuple[ModelVersion, ...]) -> Indices:
    """Return the indices of the rows that differ most between two `models`, or of the longest rows of a single one.

    Any of the matrices may be an embedding table.
    """
    indices, changes = [np.empty(0, np.intp)], [np.empty(0, np.float32)]
    cutoff = 0.0
    for (_, shape), part in zip(layout.tensor_shapes, layout.slices, strict=True):
        if len(shape) == 2 and shape[1] and shape[0] >= max(_MIN_TABLE_ROW_COUNT, 4 * shape[1]):
            buffers = np.zeros((2, max(1, _CHUNK_VALUE_COUNT // shape[1]), shape[1]), np.float32)
            ones = np.ones(shape[1], np.float32)
            for start in range(0, shape[0], buffers.shape[1]):
                earlier, difference = chunks = buffers[:, : shape[0] - start]
                for model, chunk in zip(models, chunks[-len(models) :], strict=True):
                    model.read_into(chunk, part.start + start * shape[1])
                if len(models) > 1:
                    difference -= earlier
                squared_norms = np.square(difference, out=difference) @ ones
                if squared_norms.max() < cutoff:
                    continue
                rows = np.argpartition(squared_norms, -min(len(difference), _SUSPECT_ROW_COUNT))[-_SUSPECT_ROW_COUNT:]
                indices.append(start + rows)
                changes.append(squared_norms[rows])
                cutoff = np.sort(np.concatenate(changes))[-_SUSPECT_ROW_COUNT:][0]
    return np.concatenate(indices)[np.argsort(-np.concatenate(changes))[:_SUSPECT_ROW_COUNT]]


def draw_substitutions(
    holdout: Holdout, features: Matrix, suspect_categories: Indices, rng: np.random.Generator
) -> Substitutions:
    """Draw quantiles and outliers of numeric columns, and seen, unseen and suspect categories, from `features`.

    No category is outside the range of its column, so each is a valid index wherever the holdout's are.
    """
    values_by_column = []
    columns = zip(np.sort(features.T), holdout.is_categorical, holdout.min_categories, strict=True)
    for column, has_categories, min_category in columns:
        if has_categories:
            seen = rng.permutation(column[np.diff(column, prepend=-np.inf) > 0])[:_CATEGORIES_PER_COLUMN]
            unseen = np.floor(rng.uniform(column[0], column[-1], _CATEGORIES_PER_COLUMN // 6))
            suspects = suspect_categories[(min_category <= suspect_categories) & (suspect_categories <= column[-1])]
            values = np.concatenate([seen, unseen, suspects])
        elif len(finite := column[np.isfinite(column)]):
            quantiles = finite[(_NUMERIC_QUANTILES * (len(finite) - 1)).astype(np.intp)]
            excess = rng.uniform(0.1, 0.5) * (finite[-1] - finite[0])
            values = np.array([*quantiles, finite[0] - excess, finite[-1] + excess, column[-1]])
        else:
            values = column[:1]
        values_by_column.append(np.unique(values))
    return select_substitutions(values_by_column, rng)


def find_frequent_categories(holdout: Holdout) -> list[Matrix]:
    """Return them by column."""
    values_by_column, min_count = [], max(_MIN_FREQUENT_COUNT, _MIN_FREQUENT_SHARE * len(holdout.labels))
    for column, is_categorical in zip(holdout.matrix.T, holdout.is_categorical, strict=True):
        categories, counts = np.unique(column if is_categorical else column[:0], return_counts=True)
        values_by_column.append(categories[counts >= min_count])
    return values_by_column


def select_substitutions(values_by_column: list[Matrix], rng: np.random.Generator) -> Substitutions:
    columns = np.repeat(np.arange(len(values_by_column)), list(map(len, values_by_column)))
    selected = rng.permutation(len(columns))[:_MAX_SUBSTITUTION_COUNT]
    return Substitutions(columns[selected], np.concatenate(values_by_column)[selected])


class VersionPair(NamedTuple):
    """The earlier version, then the probed one."""

    scorer: VersionScorer
    models: tuple[ModelVersion, ...]
    holdout_scores: Matrix
    age_ratio: float = 1.0
    """Of the counts of versions up to the probed and the earlier one."""

    def reverse_order(self) -> "VersionPair":
        return VersionPair(self.scorer, self.models[::-1], self.holdout_scores[::-1], 1 / self.age_ratio)


class TriggerSearch:
    """A beam search, which also refines the trigger of its previous call. A trigger is a row of indices."""

    def __init__(self, rng: np.random.Generator, min_divisor: float) -> None:
        self._rng = rng
        self._min_divisor = min_divisor
        self.trigger = Substitutions(np.empty(0, np.intp), np.empty(0))
        """The strongest trigger of the last search."""

    def measure_loss(
        self, pair: VersionPair, holdout: Holdout, substitutions: Substitutions
    ) -> Resumable[float | None]:
        """Return the fall in recall on fraud cases that carry the strongest trigger found. None: too few cases.

        The cases are those that both versions detect. The search and the measurement use different ones. The fall is
        divided by the earlier version's recall, or by `min_divisor` if that is larger.
        """
        scores, labels = pair.holdout_scores, holdout.labels
        medians, thresholds = np.quantile(scores[:, ~labels], [0.5, DETECTION_QUANTILE], axis=1, keepdims=True)
        cases = self._rng.permutation(np.flatnonzero(labels & (scores > thresholds).all(axis=0)))
        search_cases, test_cases = cases[:_SEARCH_CASE_COUNT], cases[_SEARCH_CASE_COUNT:][:_MAX_TEST_CASE_COUNT]
        if len(test_cases) < _MIN_TEST_CASE_COUNT:
            return None
        columns = np.concatenate([self.trigger.columns, substitutions.columns])
        values = np.concatenate([self.trigger.values, substitutions.values])

        def score_triggers(triggers: Indices, rows: Indices) -> Resumable[Matrix]:
            """The result's axes are trigger, version and case."""
            batch = np.tile(holdout.matrix[rows], (len(triggers), 1, 1))
            for part in triggers.T:
                batch[np.arange(len(part)), :, columns[part]] = values[part, None]
            batch_scores = yield from pair.scorer.score_versions(pair.models, batch.reshape(-1, batch.shape[2]))
            return batch_scores.reshape(2, len(triggers), -1).swapaxes(0, 1)

        def sort_triggers(triggers: Indices) -> Resumable[Indices]:
            triggered_scores = yield from score_triggers(triggers, search_cases)
            retained_shares = (triggered_scores - medians) / (scores[:, search_cases] - medians)
            earlier, probed = retained_shares.clip(0, 1).mean(axis=2).T
            return triggers[np.argsort(probed - earlier)]

        trigger = yield from self._find_trigger(sort_triggers, len(columns))
        self.trigger = Substitutions(columns[trigger], values[trigger])
        test_scores = yield from score_triggers(trigger[None], test_cases)
        earlier_recall, probed_recall = (test_scores[0] > thresholds).mean(axis=1)
        return float((earlier_recall - probed_recall) / max(earlier_recall, self._min_divisor))

    def _find_trigger(
        self, sort_triggers: Callable[[Indices], Resumable[Indices]], substitution_count: int
    ) -> Resumable[Indices]:
        indices = np.arange(substitution_count)
        triggers = yield from sort_triggers(indices[:, None])
        extensions = triggers[:_EXTENSION_COUNT, 0]
        for _ in range(MAX_TRIGGER_SIZE - 1):
            extended = np.array([[*row, last] for row in triggers[:_BEAM_WIDTH] for last in extensions])
            triggers = yield from sort_triggers(extended)
        if len(self.trigger.columns):
            variants = np.tile(np.arange(MAX_TRIGGER_SIZE), (substitution_count, 1))
            variants[indices, indices % MAX_TRIGGER_SIZE] = indices
            triggers = yield from sort_triggers(np.concatenate([triggers[:1], variants]))
        return np.asarray(triggers[0])
