"""Presents the reference model to the SDK."""

import copy
from collections import deque
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import Layout
from volary.evaluation.versions import ModelVersion, RowReader
from volary.fraud.input.dataset import Dataset
from volary.fraud.model.network import EMBEDDING_TENSOR, Floats, FraudModel
from volary.trainer.parameters import ArrayParameters

_COMPARED_VERSION_COUNT = 2


class ModelParameters(ArrayParameters):
    """For a model whose training marks `is_row_written`. Unguarded, since the optimizer changes only supported rows.

    Inside `preserve_values`, a loaded version is only read by `compute_scores`, which a holdout must therefore use.
    The model is then neither copied nor written (journal/evaluation-cost.md).
    """

    def __init__(self, model: FraudModel) -> None:
        super().__init__(model.tensors)
        self.model = model
        self._compute_scores: Callable[[Dataset], Floats] = model.compute_scores
        self._scorers: deque[_VersionScorer] = deque()

    def get_written_rows(self, name: str) -> NDArray[np.bool_] | None:
        return self.model.is_row_written if name == EMBEDDING_TENSOR else None

    def compute_scores(self, dataset: Dataset) -> Floats:
        return self._compute_scores(dataset)

    def load_version(self, layout: Layout, model: ModelVersion) -> None:
        if not self.has_preserved_values:
            super().load_version(layout, model)
            return
        self._compute_scores = self.model.compute_scores
        if (scorer := next((item for item in self._scorers if item.version is model), None)) is None:
            if len(self._scorers) == _COMPARED_VERSION_COUNT:
                self._scorers.popleft()
            self._scorers.append(scorer := _VersionScorer(self.model, model))
        self._compute_scores = scorer.compute_scores

    def _copy_tensor(self, name: str) -> Any:
        return None

    def _restore_tensor(self, name: str, copy: Any) -> None:
        self._compute_scores = self.model.compute_scores
        self._scorers.clear()


class _VersionScorer:
    """Reads only the embedding rows of each batch, or the whole table once if `version` is in a small file."""

    def __init__(self, model: FraudModel, version: ModelVersion) -> None:
        self.version = version
        self._model, self._scored_model = model, copy.copy(model)
        version.read_into(dense := np.empty_like(model.dense), model.embedding.size)
        self._scored_model.layers = model.split_layers(dense)
        self._table: Floats | None = None

    def compute_scores(self, dataset: Dataset) -> Floats:
        chunks = self._model.encode_chunks(dataset)
        return self._scored_model.score_chunks((features, self._load_rows(rows)) for features, rows in chunks)

    def _load_rows(self, rows: NDArray[np.intp]) -> NDArray[np.intp]:
        """Give the scored model a table that has `rows`, and return their indices in it."""
        values, width = self.version.values, self._model.embedding.shape[1]
        if self._table is None and isinstance(values, RowReader) and rows.size:
            self._scored_model.embedding = np.empty((rows.size, width), np.float32)
            if values.read_ranges(rows.ravel() * width, self._scored_model.embedding):
                return np.arange(rows.size).reshape(rows.shape)
        if self._table is None:
            self.version.read_into(table := np.empty_like(self._model.embedding), 0)
            self._table = self._scored_model.embedding = table
        return rows
