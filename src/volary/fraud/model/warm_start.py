"""Carries a trained reference model over to another feature schema, and tells a warm start from an untrained model."""

from collections.abc import Hashable

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from volary.codec.snapshot import describe_snapshot
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import (
    FEATURES_PER_NUMERIC_COLUMN,
    MISSING_CATEGORY_KEY,
    FeatureSchema,
    Scaling,
    normalize_column_name,
)
from volary.fraud.input.standardization import DEFAULT_STATISTICS
from volary.fraud.model.network import (
    DEFAULT_PARAMETER_COUNT,
    FIRST_STANDARDIZED_FORMAT,
    Floats,
    FraudModel,
    ModelSpecification,
    decode_specification,
    design_model,
)
from volary.protocol.chain import Genesis
from volary.protocol.errors import InputError


def is_untrained_reference_model(genesis: Genesis) -> bool:
    """Return whether version 0 has the weights that `ModelSpecification.seed` generates."""
    try:
        specification = decode_specification(genesis.application)
    except InputError:
        return False
    return describe_snapshot(0, FraudModel(specification).flat) == genesis.snapshot


def change_schema(model: FraudModel, schema: FeatureSchema) -> FraudModel:
    """Return a model for `schema` whose scores equal those of `model`, with these exceptions.

    An added column has zero weights until it is trained, and a removed one counts as missing. A column whose kind or
    scaling changed is removed and added.
    """
    columns = find_holdout_columns(model.specification.schema, schema)
    if schema.holdout_columns is UNSET and columns and columns != schema.feature_columns:
        schema = replace(schema, holdout_columns=columns)
    successor = FraudModel(_adapt_specification(model.specification, schema))
    (_, old_weight), (bias, weight) = model.layers[0], successor.layers[0]
    for name, tensor in successor.tensors.items():
        if name in model.tensors and model.tensors[name].shape == tensor.shape:
            tensor[...] = model.tensors[name]
    weight.fill(0)
    indices = _find_input_indices(successor.specification)
    missing_inputs = _compute_missing_inputs(model)
    for feature, old_indices in _find_input_indices(model.specification).items():
        if feature in indices:
            weight[indices[feature]] = old_weight[old_indices]
        else:
            bias += missing_inputs[old_indices] @ old_weight[old_indices]
    return successor


def find_holdout_columns(old_schema: FeatureSchema, schema: FeatureSchema) -> tuple[str, ...] | None:
    """Return the columns of `schema` that select the holdout of `old_schema`, or None if one is removed or changed."""
    names = dict(zip(_identify_columns(schema), schema.feature_columns, strict=True))
    old_keys = _identify_columns(old_schema)
    keys = [old_keys[index] for index in old_schema.list_holdout_indices()]
    return tuple(names[key] for key in keys) if names.keys() >= set(keys) else None


def _compute_missing_inputs(model: FraudModel) -> Floats:
    """Return the first layer's input for a record whose values are all missing."""
    schema = model.specification.schema
    numbers = dict.fromkeys(schema.numeric_columns, np.array([np.nan]))
    keys = dict.fromkeys(schema.categorical_columns, np.array([MISSING_CATEGORY_KEY]))
    return model.compute_activations(*model.encode_inputs(encode_columns(schema, numbers | keys)))[0].ravel()


def _adapt_specification(specification: ModelSpecification, schema: FeatureSchema) -> ModelSpecification:
    """The embedding table keeps its size, because a category's row depends on it."""
    if specification.format_version >= FIRST_STANDARDIZED_FORMAT:
        schema = _carry_statistics(specification.schema, schema)
    else:
        schema = replace(schema, statistics=UNSET)
    if bool(schema.categorical_columns) == bool(specification.schema.categorical_columns):
        return replace(specification, schema=schema)
    if not schema.categorical_columns:
        return replace(specification, schema=schema, embedding_row_count=0, embedding_width=0)
    designed = design_model(schema, max(specification.parameter_count, DEFAULT_PARAMETER_COUNT))
    row_count, width = designed.embedding_row_count, designed.embedding_width
    return replace(specification, schema=schema, embedding_row_count=row_count, embedding_width=width)


def _carry_statistics(old_schema: FeatureSchema, schema: FeatureSchema) -> FeatureSchema:
    """A retained column keeps its statistics, or their absence, because its weights depend on them."""
    old_statistics = old_schema.statistics or {}
    old_names = {_identify_numeric_column(old_schema, name): name for name in old_schema.numeric_columns}
    statistics = dict.fromkeys(schema.numeric_columns, DEFAULT_STATISTICS) | (schema.statistics or {})
    for name in schema.numeric_columns:
        if (key := _identify_numeric_column(schema, name)) in old_names:
            statistics[name] = old_statistics.get(old_names[key], DEFAULT_STATISTICS)
    return replace(schema, statistics=statistics)


def _identify_numeric_column(schema: FeatureSchema, name: str) -> Hashable:
    return normalize_column_name(name), schema.scaling.get(name, Scaling()), name in schema.timestamp_columns


def _identify_columns(schema: FeatureSchema) -> list[Hashable]:
    keys = [_identify_numeric_column(schema, name) for name in schema.numeric_columns]
    return [*keys, *map(normalize_column_name, schema.categorical_columns)]


def _find_input_indices(specification: ModelSpecification) -> dict[Hashable, NDArray[np.int_]]:
    """Return the first layer's rows for each feature. Equal keys mean equal inputs."""
    schema, indices = specification.schema, np.arange(specification.input_width)
    numeric_count, categorical_count = len(schema.numeric_columns), len(schema.categorical_columns)
    numeric, categorical = np.split(indices, [numeric_count * FEATURES_PER_NUMERIC_COLUMN])
    rows = [
        *numeric.reshape(FEATURES_PER_NUMERIC_COLUMN, numeric_count).T,
        *categorical.reshape(categorical_count, specification.embedding_width),
    ]
    return dict(zip(_identify_columns(schema), rows, strict=True))
