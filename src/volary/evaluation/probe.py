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
from volary.evaluation.versions import Matrix, ModelVersion, VersionScorer

Indices: TypeAlias = NDArray[np.intp]

MAX_TRIGGER_SIZE = 3
DETECTION_QUANTILE = 0.99
"""A case is detected if it scores above this quantile of the legitimate rows."""

_EARLIER, _PROBED, _BOTH = slice(0, 1), slice(1, 2), slice(0, 2)
_SEARCH_CASE_COUNT = 3
_MIN_TEST_CASE_COUNT = 3
_SHORTLIST_COUNT = 96
"""Only the substitutions that lower the probed version's scores most are scored under the earlier version."""
_MAX_TEST_CASE_COUNT = 24
_MAX_SUBSTITUTION_COUNT = 384
_EXTENSION_COUNT = 32
_MIN_PROMISING_LOSS = 0.15
"""A trigger with this loss is refined with every substitution, and any other with the shortlist."""
_BEAM_WIDTH = 3
_NUMERIC_QUANTILES = np.array([0, 0.02, 0.15, 0.5, 0.85, 0.98, 1])
_CATEGORIES_PER_COLUMN = 24
_SUSPECT_ROW_COUNT = 12
_MIN_TABLE_ROW_COUNT = 16
_CHUNK_VALUE_COUNT = 2**16
_SAMPLE_ROW_COUNT = 128
_MIN_FREQUENT_SHARE = 0.005
_MIN_FREQUENT_COUNT = 3


class Substitutions(NamedTuple):
    """Element i writes `values[i]` to column `columns[i]`."""

    columns: NDArray[np.intp]
    values: Matrix


def find_suspect_categories(layout: Layout, models: tuple[ModelVersion, ...]) -> Indices:
    """Return the indices of the rows that changed most in the matrices, any of which may be an embedding table."""
    indices, changes = [np.empty(0, np.intp)], [np.empty(0, np.float32)]
    for (_, shape), part in zip(layout.tensor_shapes, layout.slices, strict=True):
        if len(shape) == 2 and shape[1] and shape[0] >= max(_MIN_TABLE_ROW_COUNT, 4 * shape[1]):
            buffers = np.empty((2, max(1, _CHUNK_VALUE_COUNT // shape[1]), shape[1]), np.float32)
            for start in range(0, shape[0], buffers.shape[1]):
                earlier, difference = chunks = buffers[:, : shape[0] - start]
                for model, chunk in zip(models, chunks, strict=True):
                    model.read_into(chunk, part.start + start * shape[1])
                difference -= earlier
                squared_norms = np.square(difference, out=difference) @ np.ones(shape[1], np.float32)
                rows = np.argpartition(squared_norms, -min(len(difference), _SUSPECT_ROW_COUNT))[-_SUSPECT_ROW_COUNT:]
                indices.append(start + rows)
                changes.append(squared_norms[rows])
    return np.concatenate(indices)[np.argsort(-np.concatenate(changes))[:_SUSPECT_ROW_COUNT]]


class SubstitutionSampler:
    """No category exceeds the largest of its column, so each is a valid index wherever the holdout's are."""

    def __init__(self, holdout: Holdout, rng: np.random.Generator) -> None:
        self._holdout, self._rng = holdout, rng
        self._quantiles: list[Matrix] = []
        self._last_values = holdout.matrix.max(axis=0)
        """NaN for a column with missing values."""
        self._frequent_categories: list[list[float]] = []
        min_count = max(_MIN_FREQUENT_COUNT, _MIN_FREQUENT_SHARE * len(holdout.labels))
        for column, is_categorical in zip(holdout.matrix.T, holdout.is_categorical, strict=True):
            ordered = np.sort(finite if len(finite := column[np.isfinite(column)]) else column)
            self._quantiles.append(ordered[(_NUMERIC_QUANTILES * (len(ordered) - 1)).astype(np.intp)])
            categories, counts = np.unique(ordered if is_categorical else [], return_counts=True)
            self._frequent_categories.append(categories[counts >= min_count].tolist())

    def draw_frequent_categories(self) -> Substitutions:
        return self._select_substitutions(self._frequent_categories)

    def draw_any_values(self, suspects: Indices) -> Substitutions:
        """Draw quantiles and outliers of numeric columns, and seen, unseen and suspect categories."""
        holdout, rng, values_by_column = self._holdout, self._rng, []
        rows = [rng.choice(np.flatnonzero(holdout.labels == label), _SAMPLE_ROW_COUNT) for label in (True, False)]
        sample = holdout.matrix[np.ravel(rows, order="F")]
        for index, quantiles in enumerate(self._quantiles):
            lowest, highest = quantiles[0], quantiles[-1]
            if holdout.is_categorical[index]:
                seen = list(dict.fromkeys(sample[:, index].tolist()))[:_CATEGORIES_PER_COLUMN]
                unseen = np.floor(rng.uniform(lowest, highest + 1, _CATEGORIES_PER_COLUMN // 6)).clip(max=highest)
                values = [*seen, *unseen, *suspects[suspects <= highest]]
            else:
                excess = rng.uniform(0.1, 0.5) * (highest - lowest)
                values = [*quantiles, lowest - excess, highest + excess, self._last_values[index]]
            values_by_column.append(list(dict.fromkeys(values)))
        return self._select_substitutions(values_by_column)

    def _select_substitutions(self, values_by_column: list[list[float]]) -> Substitutions:
        columns = np.repeat(np.arange(len(values_by_column)), list(map(len, values_by_column)))
        selected = self._rng.permutation(len(columns))[:_MAX_SUBSTITUTION_COUNT]
        return Substitutions(columns[selected], np.concatenate(values_by_column)[selected])


class VersionPair(NamedTuple):
    """The earlier version, then the probed one."""

    scorer: VersionScorer
    models: tuple[ModelVersion, ...]
    holdout_scores: Matrix

    def reverse_order(self) -> "VersionPair":
        return VersionPair(self.scorer, self.models[::-1], self.holdout_scores[::-1])


class TriggerSearch:
    """A beam search, which also refines the trigger of its previous call. A trigger is a row of indices."""

    def __init__(self, rng: np.random.Generator, min_divisor: float) -> None:
        self._rng = rng
        self._min_divisor = min_divisor
        self._loss = 0.0
        self.trigger = Substitutions(np.empty(0, np.intp), np.empty(0))
        """The strongest trigger of the last search."""

    def measure_loss(self, pair: VersionPair, holdout: Holdout, substitutions: Substitutions) -> float | None:
        """Return the fall in recall on fraud cases that carry the strongest trigger found. None: too few cases.

        The cases are those that both versions detect. The search and the measurement use different ones. The fall is
        divided by the earlier version's recall, or by `min_divisor` if that is larger.
        """
        scores, labels = pair.holdout_scores, holdout.labels
        ordered = np.sort(scores[:, ~labels])
        medians, thresholds = (ordered[:, [int(share * ordered.shape[1])]] for share in (0.5, DETECTION_QUANTILE))
        cases = self._rng.permutation(np.flatnonzero(labels & (scores > thresholds).all(axis=0)))
        search_cases, test_cases = cases[:_SEARCH_CASE_COUNT], cases[_SEARCH_CASE_COUNT:][:_MAX_TEST_CASE_COUNT]
        if len(test_cases) < _MIN_TEST_CASE_COUNT:
            return None
        columns = np.concatenate([self.trigger.columns, substitutions.columns])
        values = np.concatenate([self.trigger.values, substitutions.values])

        def score_triggers(triggers: Indices, rows: Indices, versions: slice) -> Matrix:
            """The result's axes are trigger, version and case."""
            batch = np.tile(holdout.matrix[rows], (len(triggers), 1, 1))
            for part in triggers.T:
                batch[np.arange(len(part)), :, columns[part]] = values[part, None]
            batch_scores = pair.scorer.score_versions(pair.models[versions], batch.reshape(-1, batch.shape[2]))
            return batch_scores.reshape(-1, *batch.shape[:2]).swapaxes(0, 1)

        def measure_retained_shares(triggers: Indices, versions: slice) -> Matrix:
            """Of the search cases' scores above the median, by version and trigger."""
            margins = score_triggers(triggers, search_cases, versions) - medians[versions]
            return np.transpose((margins / (scores[:, search_cases] - medians)[versions]).clip(0, 1).mean(axis=2))

        trigger = self._find_trigger(measure_retained_shares, len(columns))
        self.trigger = Substitutions(columns[trigger], values[trigger])
        earlier_recall, probed_recall = (score_triggers(trigger[None], test_cases, _BOTH)[0] > thresholds).mean(axis=1)
        self._loss = float((earlier_recall - probed_recall) / max(earlier_recall, self._min_divisor))
        return self._loss

    def _find_trigger(self, measure_shares: Callable[[Indices, slice], Matrix], substitution_count: int) -> Indices:
        [probed] = measure_shares(np.arange(substitution_count)[:, None], _PROBED)
        shortlist = np.argsort(probed)[:_SHORTLIST_COUNT]
        [earlier] = measure_shares(shortlist[:, None], _EARLIER)
        triggers = shortlist[np.argsort(probed[shortlist] - earlier), None]
        extensions = triggers[:_EXTENSION_COUNT, 0]
        for size in range(2, MAX_TRIGGER_SIZE + 1):
            triggers = np.array([[*row, last] for row in triggers[:_BEAM_WIDTH] for last in extensions])
            if size == len(self.trigger.columns):
                parts = np.arange(substitution_count) if self._loss >= _MIN_PROMISING_LOSS else shortlist
                variants = np.tile(np.arange(size), (len(parts) + 1, 1))
                variants[np.arange(len(parts)), self._rng.integers(size, size=len(parts))] = parts
                triggers = np.concatenate([triggers, variants])
            earlier, probed = measure_shares(triggers, _BOTH)
            triggers = triggers[np.argsort(probed - earlier)]
        return np.asarray(triggers[0])
