"""The reference model as an ONNX graph, from unscaled numbers and category keys to scores and probabilities."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, DTypeLike
from onnx import ModelProto, TensorProto, helper, numpy_helper

from volary.evaluation.blending import LinearScore
from volary.fraud.input.dataset import allocate_dataset
from volary.fraud.input.schema import MAX_SCALED_VALUE, MIXING_ROUNDS, FeatureSchema, compute_column_salts
from volary.fraud.input.standardization import INPUT_SCALE, MAX_DEVIATIONS, Standardizer
from volary.fraud.model.adapted import AdaptedModel
from volary.fraud.model.network import Floats, FraudModel
from volary.fraud.model.trees import LEAF_COUNT, MISSING_NUMBER, TREE_DEPTH, TreeModel
from volary.fraud.scoring.calibration import Calibration
from volary.fraud.scoring.scorer import CATEGORIES_INPUT, NUMBERS_INPUT, Scorer

_OPERATOR_SET = 18
_LOGARITHMIC_MAGNITUDE = 1e8
"""Above it, asinh(x) equals log(2x) in float64."""


class _Graph:
    """Each method returns the name of the value that it adds."""

    def __init__(self) -> None:
        self.proto = helper.make_graph([], "volary", [], [])

    def add_constant(self, values: ArrayLike, element_type: DTypeLike = np.float32) -> str:
        name = f"constant{len(self.proto.initializer)}"
        self.proto.initializer.append(numpy_helper.from_array(np.asarray(values, element_type), name))
        return name

    def add_node(self, operator: str, *inputs: str, **attributes: Any) -> str:
        name = f"{operator}{len(self.proto.node)}"
        self.proto.node.append(helper.make_node(operator, inputs, [name], **attributes))
        return name

    def add_input(self, name: str, element_type: int, columns: tuple[str, ...]) -> str:
        shape: list[str | int] = ["record", len(columns)]
        self.proto.input.append(helper.make_tensor_value_info(name, element_type, shape, ", ".join(columns)))
        return name

    def add_output(self, name: str, column: str) -> str:
        self.proto.node.append(helper.make_node("Squeeze", [column, self.add_constant([1], np.int64)], [name]))
        self.proto.output.append(helper.make_tensor_value_info(name, TensorProto.FLOAT, ["record"]))
        return name


class _Inputs(NamedTuple):
    """The names of the arrays of a `Dataset`. A name is empty if the schema has no such column."""

    compressed: str
    is_missing: str
    hashes: str


def _add_inputs(graph: _Graph, schema: FeatureSchema) -> _Inputs:
    compressed, is_missing = _add_compressed_numbers(graph, schema) if schema.numeric_columns else ("", "")
    return _Inputs(
        compressed, is_missing, _add_hashes(graph, schema.categorical_columns) if schema.categorical_columns else ""
    )


def _add_compressed_numbers(graph: _Graph, schema: FeatureSchema) -> tuple[str, str]:
    """`compress_numbers`. onnxruntime has no Asinh for float64, so it is built from Log."""
    node, constant = graph.add_node, graph.add_constant
    offsets, units, one, bound, maximum = (
        constant(value, np.float64) for value in (*schema.list_scalings(), 1, _LOGARITHMIC_MAGNITUDE, MAX_SCALED_VALUE)
    )
    numbers = graph.add_input(NUMBERS_INPUT, TensorProto.DOUBLE, schema.numeric_columns)
    is_missing = node("IsNaN", node("Cast", numbers, to=TensorProto.FLOAT))
    scaled = node("Div", node("Sub", numbers, offsets), units)
    magnitudes = node("Min", node("Abs", scaled), maximum)
    bounded = node("Min", magnitudes, bound)
    argument = node("Add", bounded, node("Sqrt", node("Add", node("Mul", bounded, bounded), one)))
    argument = node("Mul", argument, node("Max", node("Div", magnitudes, bound), one))
    compressed = node("Cast", node("Mul", node("Sign", scaled), node("Log", argument)), to=TensorProto.FLOAT)
    return compressed, is_missing


def _add_numeric_features(
    graph: _Graph, standardizer: Standardizer | None, compressed: str, is_missing: str
) -> list[str]:
    node, constant = graph.add_node, graph.add_constant
    if standardizer is not None:
        return _add_standardized_features(graph, standardizer, compressed, is_missing)
    blocks = [
        node("Clip", node("Mul", compressed, constant(0.25)), constant(-2), constant(2)),
        node("Sin", compressed),
        node("Sub", constant(1), node("Cos", compressed)),
    ]
    return [node("Where", is_missing, constant(fill), block) for fill, block in zip((0, 0, 1), blocks, strict=True)]


def _add_standardized_features(
    graph: _Graph, standardizer: Standardizer, compressed: str, is_missing: str
) -> list[str]:
    node, constant = graph.add_node, graph.add_constant
    scores = node("Div", node("Sub", compressed, constant(standardizer.means)), constant(standardizer.deviations))
    scores = node(
        "Clip", node("Where", is_missing, constant(0), scores), constant(-MAX_DEVIATIONS), constant(MAX_DEVIATIONS)
    )
    tails = node("Relu", node("Sub", node("Abs", scores), constant(1)))
    blocks = [scores, tails, node("Where", is_missing, constant(0.5), constant(0))]
    return [node("Mul", block, constant(INPUT_SCALE)) for block in blocks]


def _add_hashes(graph: _Graph, columns: tuple[str, ...]) -> str:
    """`hash_categories`."""
    node, constant = graph.add_node, graph.add_constant

    def apply_wrapping(operator: str, state: str, operand: ArrayLike) -> str:
        """Older runtimes add and multiply only signed integers, which gives the same bits."""
        signed_operand = constant(np.asarray(operand, np.uint64).view(np.int64), np.int64)
        result = node(operator, node("Cast", state, to=TensorProto.INT64), signed_operand)
        return node("Cast", result, to=TensorProto.UINT64)

    def shift_right(state: str, bit_count: int) -> str:
        return node("BitShift", state, constant(bit_count, np.uint64), direction="RIGHT")

    keys = graph.add_input(CATEGORIES_INPUT, TensorProto.INT64, columns)
    state = apply_wrapping("Add", keys, compute_column_salts(columns))
    for shift, factor in MIXING_ROUNDS:
        state = apply_wrapping("Mul", node("BitwiseXor", state, shift_right(state, shift)), factor)
    return node("Cast", shift_right(state, 32), to=TensorProto.INT64)


def _add_table_rows(graph: _Graph, table: Floats, hashes: str) -> str:
    indices = graph.add_node("Mod", hashes, graph.add_constant(len(table), np.int64))
    return graph.add_node("Gather", graph.add_constant(table), indices)


def _add_embeddings(graph: _Graph, model: FraudModel, hashes: str) -> list[str]:
    node, constant = graph.add_node, graph.add_constant
    rows = _add_table_rows(graph, model.embedding, hashes)
    if math.isfinite(model.max_row_norm):
        norms, max_norm = node("ReduceL2", rows, constant([2], np.int64)), constant(model.max_row_norm)
        rows = node("Mul", rows, node("Div", max_norm, node("Max", norms, max_norm)))
    return [node("Flatten", rows)]


def _add_network_scores(graph: _Graph, model: FraudModel, inputs: _Inputs) -> str:
    node, constant = graph.add_node, graph.add_constant
    schema = model.specification.schema
    blocks = (
        _add_numeric_features(graph, model.standardizer, inputs.compressed, inputs.is_missing)
        if inputs.compressed
        else []
    )
    blocks += _add_embeddings(graph, model, inputs.hashes) if inputs.hashes else []
    activations = node("Concat", *blocks, axis=1)
    for bias, weight in model.layers[:-1]:
        activations = node("Relu", node("Gemm", activations, constant(weight), constant(bias)))
    bias, weight = model.layers[-1]
    weight = np.abs(weight) if model.is_output_non_negative else weight
    record = model.encode_inputs(allocate_dataset(schema, 1))
    offset = model.score_chunks([record]) - model.compute_activations(*record)[-1][0]
    return node("Add", node("Gemm", activations, constant(weight), constant(bias)), constant(offset))


def _add_tree_scores(graph: _Graph, trees: TreeModel, inputs: _Inputs) -> str:
    node, constant = graph.add_node, graph.add_constant
    blocks = (
        [node("Where", inputs.is_missing, constant(MISSING_NUMBER), inputs.compressed)] if inputs.compressed else []
    )
    if inputs.hashes:
        blocks.append(node("Flatten", _add_table_rows(graph, trees.category_statistics, inputs.hashes)))
    features, tree_count = node("Concat", *blocks, axis=1), len(trees.leaf_values)
    feature_indices, thresholds = constant(trees.feature_indices.ravel(), np.int64), constant(trees.thresholds.ravel())
    tree_starts = constant(np.arange(tree_count) * LEAF_COUNT, np.int64)
    shape = node("Concat", node("Shape", features, end=1), constant([tree_count], np.int64), axis=0)
    nodes = node("Expand", constant(1, np.int64), shape)
    for _ in range(TREE_DEPTH):
        indices = node("Add", tree_starts, nodes)
        values = node("GatherElements", features, node("Gather", feature_indices, indices), axis=1)
        is_above = node("Greater", values, node("Gather", thresholds, indices))
        nodes = node("Add", node("Add", nodes, nodes), node("Cast", is_above, to=TensorProto.INT64))
    leaves = node("Sub", node("Add", tree_starts, nodes), constant(LEAF_COUNT, np.int64))
    return node("ReduceSum", node("Gather", constant(trees.leaf_values.ravel()), leaves), constant([1], np.int64))


def _add_adapted_scores(graph: _Graph, model: AdaptedModel, inputs: _Inputs) -> str:
    node, constant = graph.add_node, graph.add_constant
    components = [_add_network_scores(graph, network, inputs) for network in (model.shared, model.fine_tuned)]
    components.append(_add_tree_scores(graph, model.trees, inputs))

    def add_linear_score(score: LinearScore, columns: str) -> str:
        return node("Gemm", columns, constant(np.array(score.weights)[:, None]), constant([score.bias]))

    scores = add_linear_score(model.blend.fitted, node("Concat", *components, axis=1))
    for term, network in zip(model.blend.shared, [model.shared, *model.variants], strict=False):
        column = components[0] if network is model.shared else _add_network_scores(graph, network, inputs)
        shared = add_linear_score(term, column)
        distances = node("Abs", node("Sub", scores, shared))
        scores = node("Add", node("Max", scores, shared), node("Softplus", node("Neg", distances)))
    return scores


def _add_probabilities(graph: _Graph, scores: str, calibration: Calibration) -> str:
    """A sum of ramps, one between each two points. A ramp of height 0 comes first, so that there is at least one."""
    node, constant = graph.add_node, graph.add_constant
    points, lowest = np.array([calibration.scores[0] - 1, *calibration.scores]), calibration.probabilities[0]
    ramps = node("Div", node("Sub", scores, constant(points[:-1])), constant(np.diff(points)))
    heights = np.diff(calibration.probabilities, prepend=lowest)[:, None]
    return node("Gemm", node("Clip", ramps, constant(0), constant(1)), constant(heights), constant([lowest]))


def build_onnx_model(scorer: Scorer, metadata: Mapping[str, str]) -> ModelProto:
    graph = _Graph()
    inputs = _add_inputs(graph, scorer.schema)
    if isinstance(scorer.model, AdaptedModel):
        scores = _add_adapted_scores(graph, scorer.model, inputs)
    else:
        scores = _add_network_scores(graph, scorer.model, inputs)
    graph.add_output("score", scores)
    if scorer.calibration is not None:
        graph.add_output("probability", _add_probabilities(graph, scores, scorer.calibration))
    operator_sets = [helper.make_opsetid("", _OPERATOR_SET)]
    model = helper.make_model_gen_version(graph.proto, opset_imports=operator_sets, producer_name="volary")
    helper.set_model_props(model, dict(sorted(metadata.items())))
    return model
