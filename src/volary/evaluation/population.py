"""Estimates the AUPRC on more legitimate records than every evaluation can score.

At a fraud rate of 0.1%, the AUPRC depends on the highest thousandth of the legitimate scores, of which a uniform sample
has a handful. So one pass scores all records, and keeps each with a probability that falls with its rank. A kept record
stands for the inverse of that probability, which makes the counts of false positives unbiased for any version.
"""

import logging
import math
import time
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.evaluation.holdout import Population
from volary.evaluation.scorer import Resumable, VersionScorer
from volary.evaluation.versions import Matrix, ModelVersion
from volary.protocol.errors import InputError

logger = logging.getLogger(__name__)

Scores: TypeAlias = NDArray[np.floating[Any]]

_CERTAIN_RANK = 4000
"""Every record up to this rank is kept. Of 4 million, about 32,000 are."""
_MAX_TIME_SHARE = 0.02
"""Of the trainer's time, for the passes. Between them, later versions are scored on the same sample."""


class WeightedScores(NamedTuple):
    scores: Matrix
    weights: Matrix
    """The number of legitimate records for which each score stands."""


def compute_sampling_weights(scores: Scores, sorted_scores: Scores, rows_per_score: float) -> Matrix:
    """Return the inverse of each record's probability of being kept. `sorted_scores` are those of a uniform sample."""
    ranks = rows_per_score * (len(sorted_scores) - sorted_scores.searchsorted(scores))
    return np.asarray(np.maximum(1, ranks / _CERTAIN_RANK))


class PopulationSampler:
    def __init__(self, population: Population, scorer: VersionScorer, rng: np.random.Generator) -> None:
        self._population = population
        self._scorer = scorer
        self._rng = rng
        self._rows: Matrix | None = None
        self._weights: Matrix = np.empty(0)
        self._next_pass_time = -math.inf

    def score_version(
        self, model: ModelVersion, uniform_scores: Matrix, is_newest: bool
    ) -> Resumable[WeightedScores | None]:
        """`uniform_scores` are those of a uniform sample under `model`. Return None if no pass has succeeded.

        An earlier version gets a pass of its own, since its false positives may differ much from the newest one's.
        """
        if not is_newest or time.monotonic() >= self._next_pass_time:
            try:
                sample, seconds = yield from self._draw_sample(model, np.sort(uniform_scores))
                self._next_pass_time = time.monotonic() + seconds / _MAX_TIME_SHARE if is_newest else -math.inf
                return sample
            except InputError as error:
                logger.warning("cannot read all held-out records, so a sample of them is scored: %s", error)
        if self._rows is None:
            return None
        return WeightedScores((yield from self._scorer.score_versions((model,), self._rows))[0], self._weights)

    def _draw_sample(self, model: ModelVersion, sorted_scores: Matrix) -> Resumable[tuple[WeightedScores, float]]:
        """Also return the duration, without the pauses of the evaluation."""
        rows_per_score, start_seconds = self._population.row_count / len(sorted_scores), self._scorer.total_seconds
        parts, read_seconds, read_start_time = [], 0.0, time.monotonic()
        for arrays in self._population.stream_features():
            rows = np.concatenate(arrays, axis=1, dtype=np.float64)
            read_seconds += time.monotonic() - read_start_time
            scores = (yield from self._scorer.score_versions((model,), rows))[0]
            read_start_time = time.monotonic()
            weights = compute_sampling_weights(scores, sorted_scores, rows_per_score)
            is_kept = self._rng.random(len(rows)) * weights < 1
            parts.append((rows[is_kept], scores[is_kept], weights[is_kept]))
        self._rows, scores, self._weights = map(np.concatenate, zip(*parts, strict=True))
        return WeightedScores(scores, self._weights), read_seconds + self._scorer.total_seconds - start_seconds
