"""The versions that an evaluation compares. The user's model holds one at a time, and the others may be in files."""

from collections.abc import Callable
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray

Matrix: TypeAlias = NDArray[np.float64]


class StoredValues(Protocol):
    def read_into(self, target: FloatArray, offset: int) -> None: ...


class ModelVersion(NamedTuple):
    version: int
    values: FloatArray | StoredValues

    def read_into(self, target: FloatArray, offset: int) -> None:
        """Fill the contiguous array `target` with the flat model's values from index `offset` on."""
        if isinstance(self.values, np.ndarray):
            target[...] = self.values[offset : offset + target.size].reshape(target.shape)
        else:
            self.values.read_into(target, offset)


class VersionScorer:
    """Scores rows under several versions, and loads a version only if the model holds another."""

    def __init__(self, load_version: Callable[[ModelVersion], None], score_rows: Callable[[Matrix], Matrix]) -> None:
        self._load_version = load_version
        self._score_rows = score_rows
        self._loaded: ModelVersion | None = None

    def score_versions(self, models: tuple[ModelVersion, ...], matrix: Matrix) -> Matrix:
        """Return one row of scores for each of `models`."""
        scores = np.empty((len(models), len(matrix)))
        for index, model in sorted(enumerate(models), key=lambda item: item[1] is not self._loaded):
            if model is not self._loaded:
                self._load_version(model)
                self._loaded = model
            scores[index] = self._score_rows(matrix)
        return scores
