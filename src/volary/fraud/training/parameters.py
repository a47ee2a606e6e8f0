"""Presents the reference model to the SDK."""

import numpy as np
from numpy.typing import NDArray

from volary.fraud.model.network import EMBEDDING_TENSOR, FraudModel
from volary.trainer.parameters import ArrayParameters


class ModelParameters(ArrayParameters):
    """For a model whose training marks `is_row_written`. Unguarded, since the optimizer changes only supported rows."""

    def __init__(self, model: FraudModel) -> None:
        super().__init__(model.tensors)
        self._model = model

    def get_written_rows(self, name: str) -> NDArray[np.bool_] | None:
        return self._model.is_row_written if name == EMBEDDING_TENSOR else None
