"""The reference model on disk: a schema as TOML, and a version as safetensors with its specification."""

import math
from collections import deque
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from volary.configuration import load_config
from volary.files import write_output_file
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.schema_review import prepare_new_schema
from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.adapted import AdaptedModel, create_network, decode_adapted_model
from volary.fraud.model.network import (
    DEFAULT_PARAMETER_COUNT,
    Floats,
    FraudModel,
    decode_specification,
    design_model,
    encode_specification,
)
from volary.model_origin import ADAPTATION_KEY, check_not_adapted, read_model_file
from volary.protocol.errors import InputError
from volary.tensor_files import APPLICATION_KEY, VERSION_KEY, encode_tensors

if TYPE_CHECKING:
    from volary.fraud.input.options import ReadOptions

_MAX_SEED = 2**53
"""A specification with a larger seed cannot be decoded."""


def create_initial_model(
    schema_path: Path,
    seed: int = 0,
    parameter_count: int = DEFAULT_PARAMETER_COUNT,
    sample_paths: Sequence[Path] = (),
    options: "ReadOptions | None" = None,
) -> tuple[dict[str, Floats], bytes]:
    """Return the tensors of version 0 and `Genesis.application` for the TOML schema at `schema_path`."""
    if seed > _MAX_SEED:
        raise InputError(f"seed is {seed}, expected at most {_MAX_SEED}")
    schema = load_new_schema(schema_path)
    specification = design_model(add_sample_statistics(schema, sample_paths, options), parameter_count, seed)
    return FraudModel(specification).tensors, encode_specification(specification)


def load_new_schema(path: Path, predecessor: FeatureSchema | None = None) -> FeatureSchema:
    """`category_format` and `boolean_letters` default to those of `predecessor`, whose embedding rows need them."""
    schema = load_config(path, FeatureSchema)
    if predecessor is not None and schema.category_format is None:
        schema = replace(schema, category_format=predecessor.category_format or 1)
    if predecessor is not None and schema.boolean_letters is None:
        is_default_changed = (predecessor.category_format, schema.category_format) == (2, 3)
        boolean_letters = (
            predecessor.boolean_letters is not False if is_default_changed else predecessor.boolean_letters
        )
        schema = replace(schema, boolean_letters=boolean_letters)
    try:
        return prepare_new_schema(schema)
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def add_sample_statistics(
    schema: FeatureSchema, sample_paths: Sequence[Path], options: "ReadOptions | None" = None
) -> FeatureSchema:
    """Every record of the files counts equally, whatever their order."""
    if not sample_paths:
        return schema
    from volary.fraud.input.tabular import stream_dataset  # pyarrow starts threads, so no forking parent loads it.

    batches = (batch for path in sample_paths for batch in stream_dataset(path, schema, options, has_labels=False))
    schema = add_statistics(schema, batches, sufficient_count=math.inf)
    deque(batches, maxlen=0)  # Report an invalid file even if no column lacks statistics.
    return schema


def save_model(path: Path, model: FraudModel, version: int) -> None:
    metadata = {APPLICATION_KEY: encode_specification(model.specification).decode(), VERSION_KEY: str(version)}
    save_model_with_metadata(path, model, metadata)


def save_model_with_metadata(path: Path, model: FraudModel | AdaptedModel, metadata: dict[str, str]) -> None:
    write_output_file(path, encode_tensors(model.tensors, metadata))


def load_model(path: Path) -> tuple[FraudModel, int | None]:
    """Return the model and, if the file records it, its version number."""
    model, metadata = load_model_with_metadata(path)
    version = metadata.get(VERSION_KEY, "")
    return model, int(version) if version.isdecimal() else None


def load_model_with_metadata(path: Path) -> tuple[FraudModel, dict[str, str]]:
    """Refuse an adapted model."""
    model, metadata = load_scoring_model(path)
    check_not_adapted(path, metadata)
    assert isinstance(model, FraudModel)
    return model, metadata


def load_scoring_model(path: Path) -> tuple[FraudModel | AdaptedModel, dict[str, str]]:
    file = read_model_file(path)
    try:
        if not file.metadata.get(APPLICATION_KEY):
            raise InputError(f"the metadata has no key `{APPLICATION_KEY}`: this is not the reference fraud model")
        specification = decode_specification(file.metadata[APPLICATION_KEY].encode())
        if ADAPTATION_KEY in file.metadata:
            return decode_adapted_model(specification, file.tensors, file.metadata[ADAPTATION_KEY]), file.metadata
        return create_network(specification, file.tensors), file.metadata
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
