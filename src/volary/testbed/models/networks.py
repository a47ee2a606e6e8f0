"""The stock PyTorch networks. All have about `parameter_count` parameters."""

import math
from collections.abc import Callable

import torch
from torch import nn

from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN
from volary.testbed.models.interface import ModelSettings
from volary.testbed.models.pytorch import TorchModel

EMBEDDING_WIDTH = 8
EMBEDDING_DEVIATION = 0.01
MLP_EMBEDDING_SHARE = 0.75
RESIDUAL_EMBEDDING_SHARE = 0.1
RESIDUAL_BLOCK_COUNT = 3
GRU_EMBEDDING_SHARE = 0.75


class TabularNetwork(nn.Module):
    """One hashed embedding table for all categorical columns, then `hidden` and a linear output."""

    def __init__(self, row_count: int, hidden: nn.Module, output_width: int) -> None:
        super().__init__()
        self.embedding = nn.Embedding(row_count, EMBEDDING_WIDTH)
        nn.init.normal_(self.embedding.weight, std=EMBEDDING_DEVIATION)
        self.hidden = hidden
        self.output = nn.Linear(output_width, 1)

    def forward(self, features: torch.Tensor, categories: torch.Tensor) -> torch.Tensor:
        embedded = self.embedding(categories % self.embedding.num_embeddings).flatten(1)
        logits: torch.Tensor = self.output(self.hidden(torch.cat([features, embedded], dim=1)))
        return logits


class ResidualBlock(nn.Module):
    def __init__(self, width: int) -> None:
        super().__init__()
        self.layers = nn.Sequential(nn.LayerNorm(width), nn.Linear(width, width), nn.ReLU(), nn.Linear(width, width))

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        return inputs.add(self.layers(inputs))


class CategoryGru(nn.Module):
    """Reads the embedded categories as a sequence. The first `feature_count` inputs set its initial state."""

    def __init__(self, feature_count: int, width: int) -> None:
        super().__init__()
        self.initial_state = nn.Sequential(nn.Linear(feature_count, width), nn.ReLU())
        self.gru = nn.GRU(EMBEDDING_WIDTH, width, batch_first=True)
        self._feature_count = feature_count

    def forward(self, inputs: torch.Tensor) -> torch.Tensor:
        state: torch.Tensor = self.initial_state(inputs[:, : self._feature_count])
        if inputs.shape[1] > self._feature_count:
            sequence = inputs[:, self._feature_count :].reshape(len(inputs), -1, EMBEDDING_WIDTH)
            state = state + self.gru(sequence, state[None])[1][0]
        return state


def create_mlp(settings: ModelSettings) -> TorchModel:
    """Embeddings and two hidden layers with BatchNorm."""

    def create_layers(input_width: int, width: int) -> list[nn.Module]:
        blocks = [
            (nn.Linear(size, width, bias=False), nn.BatchNorm1d(width), nn.ReLU()) for size in (input_width, width)
        ]
        return [layer for block in blocks for layer in block]

    return _create_model(settings, MLP_EMBEDDING_SHARE, 1, create_layers)


def create_residual_network(settings: ModelSettings) -> TorchModel:
    """Residual blocks with LayerNorm. Dense matrices hold nine tenths of the parameters."""

    def create_layers(input_width: int, width: int) -> list[nn.Module]:
        blocks = [ResidualBlock(width) for _ in range(RESIDUAL_BLOCK_COUNT)]
        return [nn.Linear(input_width, width), *blocks, nn.LayerNorm(width), nn.ReLU()]

    return _create_model(settings, RESIDUAL_EMBEDDING_SHARE, 2 * RESIDUAL_BLOCK_COUNT, create_layers)


def create_gru(settings: ModelSettings) -> TorchModel:
    """Embeddings and a GRU over the categorical columns."""
    feature_count = len(settings.schema.numeric_columns) * FEATURES_PER_NUMERIC_COLUMN
    return _create_model(settings, GRU_EMBEDDING_SHARE, 3, lambda _, width: [CategoryGru(feature_count, width)])


def _create_model(
    settings: ModelSettings,
    embedding_share: float,
    square_matrix_count: int,
    create_layers: Callable[[int, int], list[nn.Module]],
) -> TorchModel:
    """The width solves `square_matrix_count` * width ** 2 + input_width * width = dense_count."""
    numeric_count, categorical_count = len(settings.schema.numeric_columns), len(settings.schema.categorical_columns)
    row_count = math.ceil(embedding_share * settings.parameter_count / EMBEDDING_WIDTH) if categorical_count else 1
    dense_count = settings.parameter_count - row_count * EMBEDDING_WIDTH
    input_width = numeric_count * FEATURES_PER_NUMERIC_COLUMN + categorical_count * EMBEDDING_WIDTH
    root = math.sqrt(input_width**2 + 4 * square_matrix_count * dense_count)
    width = math.ceil((root - input_width) / (2 * square_matrix_count))
    torch.manual_seed(settings.seed)
    return TorchModel(TabularNetwork(row_count, nn.Sequential(*create_layers(input_width, width)), width), settings)
