"""Scores rows in batches of bounded duration, between which the caller can suspend an evaluation."""

import math
import time
from collections.abc import Callable, Generator
from typing import TypeAlias, TypeVar

import numpy as np

from volary.evaluation.holdout import BATCH_ROW_COUNT, Holdout
from volary.evaluation.versions import Matrix, ModelVersion

_Result = TypeVar("_Result")
Resumable: TypeAlias = Generator[None, None, _Result]
"""A computation that yields after each call of the score function. It must not yield inside a context manager."""

_MIN_BATCH_ROW_COUNT = 4
_MAX_BATCH_SECONDS = 1.0


class VersionScorer:
    """Scores rows under several versions, and loads a version only if the model holds another."""

    def __init__(self, load_version: Callable[[ModelVersion], None], holdout: Holdout, is_timed: bool) -> None:
        """Without `is_timed` the batches have a constant size, so the scores are reproducible."""
        self.loaded_model: ModelVersion | None = None
        """Set it to None when the parameters have changed."""
        self.total_seconds = 0.0
        """Spent in the score function."""
        self._load_version = load_version
        self._holdout = holdout
        self._is_timed = is_timed
        self._batch_row_count = _MIN_BATCH_ROW_COUNT if is_timed else BATCH_ROW_COUNT
        self._min_call_seconds = math.inf

    def score_versions(self, models: tuple[ModelVersion, ...], matrix: Matrix) -> Resumable[Matrix]:
        """Return one row of scores for each of `models`."""
        scores = np.empty((len(models), len(matrix)))
        for index, model in sorted(enumerate(models), key=lambda item: item[1] is not self.loaded_model):
            start = 0
            while start < len(matrix):
                if model is not self.loaded_model:
                    self._load_version(model)
                    self.loaded_model = model
                end = start + self._batch_row_count
                scores[index, start:end] = self._score_batch(matrix[start:end])
                start = end
                yield
        return scores

    def _score_batch(self, batch: Matrix) -> Matrix:
        start_time = time.monotonic()
        scores = self._holdout.score_rows(batch)
        self.total_seconds += (seconds := time.monotonic() - start_time)
        if self._is_timed:
            self._resize_batches(len(batch), seconds)
        return scores

    def _resize_batches(self, row_count: int, seconds: float) -> None:
        """Smaller batches do not reduce a fixed cost per call, so a batch may take a multiple of the shortest call."""
        self._min_call_seconds = min(self._min_call_seconds, seconds)
        max_seconds = max(_MAX_BATCH_SECONDS, 3 * self._min_call_seconds)
        if row_count == self._batch_row_count and 2 * seconds <= max_seconds:
            self._batch_row_count = min(2 * row_count, BATCH_ROW_COUNT)
        elif seconds > max_seconds:
            self._batch_row_count = max(int(row_count * max_seconds / seconds), _MIN_BATCH_ROW_COUNT)
