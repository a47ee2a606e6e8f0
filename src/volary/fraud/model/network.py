"""The reference model: one hashed embedding table for all categorical columns, and a ReLU network."""

import math
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Literal, TypeAlias

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.fraud import _native
from volary.fraud.input.dataset import Dataset, RowSelection, select_array_rows
from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN, FeatureSchema, expand_numbers
from volary.fraud.input.standardization import Standardizer
from volary.protocol.encoding import Count, PositiveCount
from volary.protocol.errors import InputError

Floats: TypeAlias = NDArray[np.float32]
EncodedInputs: TypeAlias = tuple[Floats, NDArray[np.intp]]

DEFAULT_PARAMETER_COUNT = 1_000_000
MAX_PARAMETER_COUNT = 1_000_000_000
MAX_HIDDEN_WIDTH = 128
"""Of a model with an embedding table. Wider layers train more slowly, and no better (journal/local-step-speed.md)."""
EMBEDDING_TENSOR = "embedding"
SCORE_OFFSET = 2.0
"""Averaging models of non-IID banks underestimates the odds of fraud: see journal/reference-model.md."""
MAX_LOWEST_SCORE = -1.0
"""Lowers the offset where the features are weak. A record that activates no output unit must not count as fraud."""
MAX_EMBEDDING_NORMS = {1: math.inf, 2: 1.0, 3: 1.0, 4: 1.0}
"""By format version. No bank can contradict a row that only one bank reads, so its effect on a score is bounded."""
FIRST_NON_NEGATIVE_FORMAT = 3
"""From this format version on, the output layer reads the magnitudes of its weights. A backdoor then cannot add a unit
that cancels a pattern, and must weaken the units that the pattern's holders train (journal/backdoor.md)."""
FIRST_STANDARDIZED_FORMAT = 4

_EMBEDDING_DEVIATION = 0.01
INITIAL_OUTPUT_NORM = 2.0
_INITIAL_OUTPUT_BIAS = -4.0
"""With non-negative output weights the bias is the lowest score. At 0, training would deactivate units."""
_SCORING_ROW_COUNT = 1024


class ModelSpecification(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Everything but the weights. `format_version` also fixes the feature transforms, the hash and the forward pass."""

    format_version: Literal[1, 2, 3, 4] = 3
    schema: FeatureSchema
    embedding_row_count: Count
    embedding_width: Count
    hidden_widths: tuple[PositiveCount, PositiveCount]
    seed: Count

    def __post_init__(self) -> None:
        if bool(self.schema.categorical_columns) != bool(self.embedding_row_count * self.embedding_width):
            raise ValueError("the embedding table must be empty if and only if `categorical_columns` is empty")

    @property
    def input_width(self) -> int:
        numeric_width = len(self.schema.numeric_columns) * FEATURES_PER_NUMERIC_COLUMN
        return numeric_width + len(self.schema.categorical_columns) * self.embedding_width

    @property
    def tensor_shapes(self) -> tuple[tuple[str, tuple[int, ...]], ...]:
        """(name, shape) in flat order, which is also the order by name."""
        shapes: list[tuple[str, tuple[int, ...]]] = []
        if self.embedding_row_count:
            shapes.append((EMBEDDING_TENSOR, (self.embedding_row_count, self.embedding_width)))
        for index, shape in enumerate(pairwise((self.input_width, *self.hidden_widths, 1))):
            shapes += [(f"layer{index}.bias", shape[1:]), (f"layer{index}.weight", shape)]
        return tuple(shapes)

    @property
    def parameter_count(self) -> int:
        return sum(math.prod(shape) for _, shape in self.tensor_shapes)


def design_model(
    schema: FeatureSchema,
    parameter_count: int = DEFAULT_PARAMETER_COUNT,
    seed: int = 0,
    max_hidden_width: int = MAX_HIDDEN_WIDTH,
) -> ModelSpecification:
    """Size the model to `parameter_count`, rounded up to a whole embedding row or hidden unit.

    The embedding table takes most parameters. Without categorical columns the hidden layers take them all.
    """
    if not 1000 <= parameter_count <= MAX_PARAMETER_COUNT:
        raise InputError(f"parameter_count is {parameter_count}, expected 1000 to {MAX_PARAMETER_COUNT}")
    if seed < 0:
        raise InputError(f"seed is {seed}, expected 0 or more")

    def specify(row_count: int, embedding_width: int, hidden_widths: tuple[int, int]) -> ModelSpecification:
        return ModelSpecification(
            format_version=4 if schema.statistics else 3,
            schema=schema,
            embedding_row_count=row_count,
            embedding_width=embedding_width,
            hidden_widths=hidden_widths,
            seed=seed,
        )

    if not schema.categorical_columns:
        linear_term = len(schema.numeric_columns) * FEATURES_PER_NUMERIC_COLUMN + 3
        width = math.ceil((math.sqrt(linear_term**2 + 4 * parameter_count) - linear_term) / 2)
        return specify(0, 0, (width, width))
    embedding_width = 4 * max(1, round(parameter_count ** (1 / 3) / 50))
    width = min(32 * max(2, round(math.sqrt(parameter_count) / 256)), max_hidden_width)
    dense_count = specify(1, embedding_width, (width, width // 2)).parameter_count - embedding_width
    if 2 * dense_count > parameter_count:
        raise InputError(f"parameter_count is {parameter_count}, this schema needs at least {2 * dense_count}")
    return specify(math.ceil((parameter_count - dense_count) / embedding_width), embedding_width, (width, width // 2))


def compute_initial_gain(specification: ModelSpecification) -> float:
    """Return the expected product of the layers' weight norms in version 0 of the current formats."""
    return INITIAL_OUTPUT_NORM * math.prod(math.sqrt(2 * width) for width in specification.hidden_widths)


def encode_specification(specification: ModelSpecification) -> bytes:
    """Return the JSON text that `Genesis.application` holds."""
    return msgspec.json.encode(specification, order="deterministic")


def decode_specification(application: bytes) -> ModelSpecification:
    try:
        return msgspec.json.decode(application, type=ModelSpecification)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"`application` does not specify the reference fraud model: {error}") from error


class FraudModel:
    """`tensors` are views of `flat`. A score above 0 predicts fraud."""

    def __init__(self, specification: ModelSpecification, flat: Floats | None = None) -> None:
        """Wrap `flat` without a copy, or create the seeded version 0."""
        self.specification = specification
        self.flat = np.zeros(specification.parameter_count, np.float32) if flat is None else flat
        if self.flat.shape != (specification.parameter_count,):
            raise InputError(f"flat has shape {self.flat.shape}, expected ({specification.parameter_count},)")
        shapes = dict(specification.tensor_shapes)
        parts = np.split(self.flat, np.cumsum([math.prod(shape) for shape in shapes.values()])[:-1])
        self.tensors = {name: part.reshape(shapes[name]) for name, part in zip(shapes, parts, strict=True)}
        self.embedding = self.tensors.get(EMBEDDING_TENSOR, np.zeros((1, 0), self.flat.dtype))
        self.is_row_written = np.zeros(len(self.embedding), np.bool_)
        """Training marks each row of `embedding` that it changes. The SDK looks for work in no other row."""
        self.max_row_norm = MAX_EMBEDDING_NORMS[specification.format_version]
        self.is_output_non_negative = specification.format_version >= FIRST_NON_NEGATIVE_FORMAT
        is_standardized = specification.format_version >= FIRST_STANDARDIZED_FORMAT
        self.standardizer = Standardizer(specification.schema) if is_standardized else None
        self.expand_numbers = self.standardizer.expand_numbers if self.standardizer else expand_numbers
        self.dense = self.flat[self.embedding.size :]
        """Every parameter outside the embedding table."""
        self.layers = self.split_layers(self.dense)
        if flat is None:
            self._initialize_weights()

    def _initialize_weights(self) -> None:
        """Uniform draws need no transcendental function, so every machine computes the same bytes."""
        rng = np.random.Generator(np.random.PCG64(self.specification.seed))
        weights = [weight for _, weight in self.layers]
        deviations = [math.sqrt(scale / len(weight)) for scale, weight in zip((2, 2, 0.25), weights, strict=True)]
        for tensor, deviation in zip([self.embedding, *weights], [_EMBEDDING_DEVIATION, *deviations], strict=True):
            rng.random(dtype=np.float32, out=tensor)
            tensor -= 0.5
            tensor *= deviation * math.sqrt(12)
        if self.is_output_non_negative:
            weights[-1].fill(INITIAL_OUTPUT_NORM / math.sqrt(len(weights[-1])))
            self.layers[-1][0].fill(_INITIAL_OUTPUT_BIAS)

    def split_layers(self, dense: Floats) -> list[tuple[Floats, Floats]]:
        """Return (bias, weight) views per layer of a vector shaped like `self.dense`."""
        layers, start = [], 0
        for input_width, width in pairwise((self.specification.input_width, *self.specification.hidden_widths, 1)):
            block = dense[start : start + (input_width + 1) * width].reshape(-1, width)
            layers.append((block[0], block[1:]))
            start += block.size
        return layers

    def encode_inputs(self, dataset: Dataset, rows: RowSelection = slice(None)) -> EncodedInputs:
        """Return the numeric features and embedding row indices of `rows` of `dataset`."""
        numeric, categorical = select_array_rows(dataset.numeric, rows), select_array_rows(dataset.categorical, rows)
        row_count = len(self.embedding)
        embedding_rows = categorical - categorical // row_count * row_count  # numpy vectorizes `//`, but not `%`.
        return self.expand_numbers(numeric), embedding_rows.astype(np.intp, order="C")

    def compute_activations(
        self, features: Floats, embedding_rows: NDArray[np.intp], is_visible: NDArray[np.bool_] | None = None
    ) -> list[Floats]:
        """Return the input of each layer, then the outputs as one column. Rows that are not visible read as zeros."""
        inputs = np.empty((len(features), len(self.layers[0][1])), self.flat.dtype)
        inputs[:, : features.shape[1]] = features
        _native.gather_rows(self.embedding, embedding_rows, is_visible, self.max_row_norm, inputs)
        activations = [inputs]
        for bias, weight in self.layers[:-1]:
            activations.append(activations[-1].dot(weight))
            _native.apply_relu(activations[-1], bias)
        bias, weight = self.layers[-1]
        return [*activations, activations[-1].dot(np.abs(weight) if self.is_output_non_negative else weight) + bias]

    def encode_chunks(self, dataset: Dataset) -> Iterator[EncodedInputs]:
        """Encode `dataset` for `score_chunks`. The result does not depend on the weights."""
        for start in range(0, len(dataset), _SCORING_ROW_COUNT):
            yield self.encode_inputs(dataset, slice(start, start + _SCORING_ROW_COUNT))

    @property
    def score_offset(self) -> float:
        """A score is the last layer's output plus this."""
        max_offset = MAX_LOWEST_SCORE - self.layers[-1][0].item() if self.is_output_non_negative else math.inf
        return min(SCORE_OFFSET, max_offset)

    def score_chunks(self, chunks: Iterable[EncodedInputs]) -> Floats:
        """Return one score per row. A model whose weights overflow gives NaN or infinite scores."""
        with np.errstate(over="ignore", invalid="ignore"):
            outputs = [self.compute_activations(*chunk)[-1][:, 0] for chunk in chunks]
            scores = np.concatenate([np.empty(0, np.float32), *outputs], dtype=np.float32)
            scores += self.score_offset
        return scores

    def compute_scores(self, dataset: Dataset) -> Floats:
        return self.score_chunks(self.encode_chunks(dataset))
