"""The reference model's native kernels against plain numpy."""

import math

import numpy as np
import pytest

from volary.fraud import _native

TABLE_ROW_COUNT = 50


def limit_norms(vectors, max_norm):
    return vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True) / max_norm, 1)


def create_arguments(width=4, record_count=30):
    """Return valid arguments by function and parameter name."""
    rng, read_count = np.random.default_rng(0), 3 * record_count
    table = rng.standard_normal((TABLE_ROW_COUNT, width), np.float32) / math.sqrt(width)
    table[0] = 0
    rows = rng.integers(TABLE_ROW_COUNT, size=(record_count, 3), dtype=np.intp)
    reads = {"rows": rows, "is_visible": rng.random(rows.shape) < 0.7}
    inputs = np.full((record_count, 2 + 3 * width), 7, np.float32)
    return {
        "gather_rows": {"table": table, **reads, "max_norm": 1.0, "inputs": inputs},
        "sum_row_gradients": {
            **reads,
            "gradients": rng.standard_normal((record_count, 3 * width), np.float32),
            "distinct_rows": np.full(read_count, 7, np.intp),
            "sums": np.full((read_count, width), 7, np.float32),
        },
        "subtract_rows": {
            "table": table,
            "rows": rng.permutation(TABLE_ROW_COUNT)[:20].astype(np.intp),
            "steps": rng.standard_normal((20, width), np.float32),
            "rates": rng.random(20, np.float32),
            "max_norm": 1.0,
        },
        "apply_relu": {"outputs": table, "bias": rng.standard_normal(width, np.float32)},
        "backpropagate_relu": {"errors": table, "activations": rng.standard_normal(table.shape, np.float32)},
    }


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("max_norm", [0.5, 1.0, math.inf])
@pytest.mark.parametrize("width", [1, 4, 7, 28])
def test_gather_matches_numpy(width, max_norm, dtype):
    table, rows, is_visible, _, inputs = create_arguments(width)["gather_rows"].values()
    table, inputs = table.astype(dtype), inputs.astype(dtype)
    for mask, factors in [(None, 1), (is_visible, is_visible[..., None])]:
        _native.gather_rows(table, rows, mask, max_norm, inputs)
        expected = limit_norms(table[rows], max_norm) * factors
        np.testing.assert_allclose(inputs[:, 2:], expected.reshape(len(rows), -1), rtol=10 * np.finfo(dtype).eps)
        assert (inputs[:, :2] == 7).all()


def test_unbounded_gather_copies_any_value_and_hidden_rows_are_zeros():
    table = np.array([[np.inf, 1], [3e38, -1e30], [np.nan, 2], [0, 1e-45]], np.float32)
    rows, inputs = np.arange(4, dtype=np.intp)[:, None], np.empty_like(table)
    _native.gather_rows(table, rows, None, math.inf, inputs)
    np.testing.assert_array_equal(inputs, table)
    _native.gather_rows(table, rows, np.zeros(rows.shape, np.bool_), 1.0, inputs)
    assert not inputs.any()


@pytest.mark.parametrize(("width", "record_count"), [(1, 1), (4, 0), (4, 30), (7, 1000)])
@pytest.mark.parametrize("row_stride", [1, 1 << 20])
def test_gradient_sums_match_numpy(width, record_count, row_stride):
    arguments = create_arguments(width, record_count)["sum_row_gradients"]
    rows, is_visible, gradients, distinct_rows, sums = arguments.values()
    rows *= row_stride
    order = np.argsort(distinct_rows[: _native.sum_row_gradients(*arguments.values())])
    expected_rows, inverse = np.unique(rows[is_visible], return_inverse=True)
    expected_sums = np.zeros((len(expected_rows), width), np.float32)
    np.add.at(expected_sums, inverse, gradients.reshape(*rows.shape, width)[is_visible])
    np.testing.assert_array_equal(distinct_rows[order], expected_rows)
    np.testing.assert_array_equal(sums[order], expected_sums)


@pytest.mark.parametrize("max_norm", [1.0, math.inf])
@pytest.mark.parametrize("width", [1, 4, 7, 28])
def test_subtraction_matches_numpy(width, max_norm):
    table, rows, steps, rates, _ = create_arguments(width)["subtract_rows"].values()
    expected = table.copy()
    expected[rows] = limit_norms(table[rows] - rates[:, None] * steps, max_norm)
    _native.subtract_rows(table, rows, steps, rates, max_norm)
    np.testing.assert_allclose(table, expected, atol=1e-6)


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
@pytest.mark.parametrize("width", [1, 7, 64])
def test_relu_matches_numpy(width, dtype):
    outputs, bias = (array.astype(dtype) for array in create_arguments(width)["apply_relu"].values())
    outputs[:3] = [[np.nan], [np.inf], [-np.inf]]
    expected = np.maximum(outputs + bias, 0)
    _native.apply_relu(outputs, bias)
    np.testing.assert_array_equal(outputs, expected)


@pytest.mark.parametrize("width", [1, 7, 64])
def test_relu_gradient_matches_numpy(width):
    errors, activations = create_arguments(width)["backpropagate_relu"].values()
    activations[1:3] = [[0], [np.nan]]
    expected = errors * (activations > 0)
    _native.backpropagate_relu(errors, activations)
    np.testing.assert_array_equal(errors, expected)


def assert_call_is_refused(function_name, arguments):
    originals = [np.copy(argument) for argument in arguments.values()]
    with pytest.raises(ValueError):
        getattr(_native, function_name)(*arguments.values())
    assert all(map(np.array_equal, arguments.values(), originals))


@pytest.mark.parametrize("function_name", ["gather_rows", "subtract_rows"])
@pytest.mark.parametrize("row", [-1, TABLE_ROW_COUNT, np.iinfo(np.intp).max, np.iinfo(np.intp).min])
def test_row_outside_the_table_is_refused(function_name, row):
    arguments = create_arguments()[function_name]
    arguments["rows"].flat[-1] = row
    assert_call_is_refused(function_name, arguments)


@pytest.mark.parametrize("function_name", create_arguments())
def test_wrong_size_type_or_layout_is_refused(function_name):
    arguments = create_arguments()[function_name]
    for name in arguments.keys() - {"max_norm"}:
        array = arguments[name]
        short_array = array[:, :1].copy() if name == "outputs" else array[:1]
        strided_array = np.repeat(array, 2, axis=0)[::2]
        for invalid_array in (short_array, array[None], array.astype(np.int16), array.astype(float), strided_array):
            assert_call_is_refused(function_name, arguments | {name: invalid_array})
        with pytest.raises(TypeError):
            getattr(_native, function_name)(*(arguments | {name: array.tolist()}).values())


@pytest.mark.parametrize(
    ("function_name", "name"),
    [
        ("gather_rows", "inputs"),
        ("sum_row_gradients", "sums"),
        ("subtract_rows", "table"),
        ("apply_relu", "outputs"),
        ("backpropagate_relu", "errors"),
    ],
)
def test_narrow_or_read_only_output_is_refused(function_name, name):
    arguments = create_arguments()[function_name]
    assert_call_is_refused(function_name, arguments | {name: arguments[name][:, :3].copy()})
    arguments[name].flags.writeable = False
    assert_call_is_refused(function_name, arguments)
