"""A bank's adapted model: the shared version, a fine-tuned copy of it, and the bank's own trees."""

from collections.abc import Mapping
from dataclasses import dataclass, fields
from functools import cached_property
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import Layout
from volary.evaluation.blending import Blend
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.holdout import Fingerprints
from volary.fraud.model.network import Floats, FraudModel, ModelSpecification
from volary.fraud.model.trees import TreeModel
from volary.model_origin import SHARED_PREFIX
from volary.protocol.errors import InputError
from volary.tensor_files import select_prefixed

COMPONENT_NAMES = ("shared", "fine_tuned", "trees")

_TRAINED_FRAUDS_TENSOR = "trained/frauds"


class AdaptationMetadata(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1
    blend: Blend

    def __post_init__(self) -> None:
        shared_counts = [len(term.weights) for term in self.blend.shared]
        if len(self.blend.fitted.weights) != len(COMPONENT_NAMES) or shared_counts not in ([], [1], [1, 1]):
            raise ValueError(f"expected {len(COMPONENT_NAMES)} `fitted` weights and up to two `shared` terms of one")


def create_variants(shared: FraudModel) -> list[FraudModel]:
    """Return `shared` with every category hidden, if it has both kinds of columns.

    A version ties a new pattern in the numbers to the categories of the banks that labelled it (journal/adaptation.md).
    """
    specification = shared.specification
    if not (specification.schema.numeric_columns and specification.schema.categorical_columns):
        return []
    flat = np.concatenate([np.zeros(specification.embedding_width, np.float32), shared.dense])
    return [FraudModel(msgspec.structs.replace(specification, embedding_row_count=1), flat)]


@dataclass(frozen=True)
class AdaptedModel:
    """A score above 0 means that fraud is likelier than for the bank's average record."""

    shared: FraudModel
    fine_tuned: FraudModel
    trees: TreeModel
    blend: Blend
    trained_frauds: Fingerprints
    """Sorted. Those of the frauds on which `fine_tuned` and `trees` have trained."""

    @property
    def specification(self) -> ModelSpecification:
        return self.shared.specification

    @property
    def components(self) -> tuple[FraudModel | TreeModel, ...]:
        return self.shared, self.fine_tuned, self.trees

    @cached_property
    def variants(self) -> list[FraudModel]:
        return create_variants(self.shared)

    @property
    def tensors(self) -> dict[str, NDArray[Any]]:
        return {
            f"{prefix}/{name}": tensor
            for prefix, component in zip(COMPONENT_NAMES, self.components, strict=True)
            for name, tensor in component.tensors.items()
        } | {_TRAINED_FRAUDS_TENSOR: self.trained_frauds}

    def compute_scores(self, dataset: Dataset) -> Floats:
        return self.blend.compute_scores(
            [component.compute_scores(dataset) for component in self.components],
            [variant.compute_scores(dataset) for variant in self.variants],
        )

    def encode_adaptation(self) -> str:
        return msgspec.json.encode(AdaptationMetadata(blend=self.blend)).decode()


def create_network(specification: ModelSpecification, tensors: Mapping[str, NDArray[Any]]) -> FraudModel:
    return FraudModel(specification, Layout(specification.tensor_shapes).flatten(tensors))


def decode_blend(adaptation: str) -> Blend:
    try:
        return msgspec.json.decode(adaptation, type=AdaptationMetadata).blend
    except msgspec.DecodeError as error:
        raise InputError(f"metadata `adaptation`: {error}") from error


def decode_trees(tensors: Mapping[str, NDArray[Any]]) -> TreeModel:
    """`tensors` are all those of an adapted model's file."""
    tree_tensors = select_prefixed(tensors, "trees/")
    if tree_tensors.keys() != (expected_names := {field.name for field in fields(TreeModel)}):
        raise InputError(f"the trees have the tensors {sorted(tree_tensors)}, expected {sorted(expected_names)}")
    return TreeModel(**tree_tensors)


def decode_adapted_model(
    specification: ModelSpecification, tensors: Mapping[str, NDArray[Any]], adaptation: str
) -> AdaptedModel:
    blend, schema = decode_blend(adaptation), specification.schema
    shared, fine_tuned = (
        create_network(specification, select_prefixed(tensors, prefix)) for prefix in (SHARED_PREFIX, "fine_tuned/")
    )
    trees = decode_trees(tensors)
    trees.check_tensors(len(schema.numeric_columns), len(schema.categorical_columns))
    frauds = tensors.get(_TRAINED_FRAUDS_TENSOR)
    if frauds is None or frauds.ndim != 1 or frauds.dtype != np.uint64:
        raise InputError(f"expected the tensor {_TRAINED_FRAUDS_TENSOR!r} as a vector of uint64")
    return AdaptedModel(shared, fine_tuned, trees, blend, frauds)
