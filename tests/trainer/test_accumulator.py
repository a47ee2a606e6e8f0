from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.client.download import ScaledDelta
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta, encode_with_feedback
from volary.trainer import accumulator as accumulator_module
from volary.trainer.accumulator import WorkAccumulator
from volary.trainer.parameters import ArrayParameters

LAYOUT = Layout([("scalar", ()), ("empty", (0, 3)), ("weight", (100, 90))])


def create_accumulator(dtype=np.float32):
    flat = np.zeros(LAYOUT.size, dtype)
    return WorkAccumulator(LAYOUT, ArrayParameters(LAYOUT.split(flat))), flat


@settings(max_examples=40, derandomize=True, deadline=None, database=None)
@given(
    st.lists(st.sampled_from(["train", "load", "rebase", "send", "refuse"]), max_size=12),
    st.sampled_from(["f2", "f4", "f8"]),
)
def test_sent_plus_residual_equals_work(operations, dtype):
    rng = np.random.default_rng(0)
    accumulator, flat = create_accumulator(dtype)
    accumulator.load_model(rng.standard_normal(LAYOUT.size, np.float32))
    work, sent = np.zeros(LAYOUT.size), np.zeros(LAYOUT.size, np.float32)
    for operation in operations:
        model = rng.standard_normal(LAYOUT.size, np.float32)
        if operation == "train":
            work -= flat
            flat += 0.1 * model
            work += flat
        elif operation == "rebase":
            assert accumulator.rebase_work(model, None)
        elif operation == "load":
            accumulator.load_model(model)
        else:
            with accumulator.collect_work(model) as values:
                payload = encode_with_feedback(LAYOUT, values)
            apply_delta(LAYOUT, sent, payload) if operation == "send" else accumulator.restore_payload(payload)
    np.testing.assert_allclose(sent + accumulator.extract_residual(), work, atol=1e-5)


@pytest.mark.parametrize("max_base_copy_size", [0, LAYOUT.size])
@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("work", [0, 0.25])
def test_rebase_keeps_the_work_in_the_parameters(monkeypatch, max_base_copy_size, order, work):
    monkeypatch.setattr(accumulator_module, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    rng = np.random.default_rng(0)
    tensors = {name: np.zeros(shape, np.float32, order) for name, shape in LAYOUT.tensor_shapes}
    accumulator, model = WorkAccumulator(LAYOUT, ArrayParameters(tensors)), rng.standard_normal(LAYOUT.size, np.float32)
    accumulator.load_model(model)
    for tensor in tensors.values():
        tensor += work
    for _ in range(3):
        deltas = [encode_delta(LAYOUT, rng.standard_normal(LAYOUT.size), size) for size in (0, 1000, 20_000)]
        for delta in deltas:
            apply_delta(LAYOUT, model, delta)
        assert accumulator.rebase_work(model, deltas)
        np.testing.assert_allclose(LAYOUT.flatten(tensors), model + work, rtol=0, atol=1e-4 * work)
    assert accumulator.has_work() == bool(work)
    assert accumulator.rebase_work(model, None) == bool(max_base_copy_size)
    np.testing.assert_allclose(accumulator.extract_residual(), work, rtol=0, atol=1e-4 * work)


@pytest.mark.parametrize("max_base_copy_size", [0, LAYOUT.size])
@pytest.mark.parametrize("dtype", ["f2", "f4"])
def test_a_change_of_any_single_parameter_is_work(monkeypatch, max_base_copy_size, dtype):
    monkeypatch.setattr(accumulator_module, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    rng, (accumulator, flat) = np.random.default_rng(0), create_accumulator(dtype)
    model, delta = np.zeros(LAYOUT.size, np.float32), encode_delta(LAYOUT, rng.standard_normal(LAYOUT.size), 1000)
    for index in rng.integers(LAYOUT.size, size=20):
        accumulator.load_model(model)
        for change in (0, 1):
            flat[index] += change
            apply_delta(LAYOUT, model, delta)
            assert accumulator.rebase_work(model, [delta])
            assert accumulator.has_work() == bool(change)


def test_residual_decays_once_per_update():
    accumulator, flat = create_accumulator()
    model = np.ones(LAYOUT.size, np.float32)
    accumulator.load_model(model)
    for expected in (1, 1.9, 2.71):
        flat += 1
        with accumulator.collect_work(model, 0.9) as values:
            np.testing.assert_allclose(values, expected, rtol=1e-6)
        accumulator.load_model(model)


@pytest.mark.parametrize("error_type", [ValueError, KeyboardInterrupt])
def test_interruption_never_turns_the_model_into_work(error_type):
    accumulator, flat = create_accumulator()
    model = np.full(LAYOUT.size, 5, np.float32)
    accumulator.load_model(model)
    flat += 1
    with pytest.raises(error_type), accumulator.collect_work(model, 0.9):
        raise error_type
    assert (accumulator.extract_residual() == 1).all()


@settings(max_examples=40, derandomize=True, deadline=None, database=None)
@given(
    st.lists(st.tuples(st.booleans(), st.integers(0, 3), st.sampled_from([0, 1.5, 3])), min_size=1, max_size=6),
    st.sampled_from([0, 10**6]),
    st.sampled_from([("f2", 0.1), ("f4", 1e-4)]),
)
def test_lookahead_is_replaced_skips_state_tensors_and_is_never_work(steps, max_base_copy_size, precision):
    layout, rng = Layout([("weight", (30, 20)), ("running_mean", (20,))]), np.random.default_rng(0)
    dtype, tolerance = precision
    flat, is_trained = np.zeros(layout.size, dtype), np.arange(layout.size) < 600
    with mock.patch.object(accumulator_module, "MAX_BASE_COPY_SIZE", max_base_copy_size):
        accumulator = WorkAccumulator(layout, ArrayParameters(layout.split(flat)))
    model, work = rng.standard_normal(layout.size, np.float32), np.zeros(layout.size)
    delta = encode_delta(layout, rng.standard_normal(layout.size), 400)
    accumulator.load_model(model, ScaledDelta(delta, 2))
    for is_training, delta_count, factor in steps:
        if is_training:
            work -= flat
            flat[:600] += 0.25
            work += flat
        deltas = [encode_delta(layout, rng.standard_normal(layout.size), 400) for _ in range(delta_count)]
        for delta in deltas:
            apply_delta(layout, model, delta)
        apply_delta(layout, change := np.zeros_like(model), delta)
        assert accumulator.rebase_work(model, deltas, ScaledDelta(delta, factor))
        np.testing.assert_allclose(flat, model + factor * change * is_trained + work, rtol=0, atol=tolerance)
        assert accumulator.has_work() == work.any()
    np.testing.assert_allclose(accumulator.extract_residual(), work, rtol=0, atol=1e-4 * work.any())


@pytest.mark.parametrize("max_base_copy_size", [0, 10**6])
def test_state_tensors_rebase_as_values_and_leave_no_residual(monkeypatch, max_base_copy_size):
    monkeypatch.setattr(accumulator_module, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    layout, flat = Layout([("weight", (1,)), ("running_mean", (2,))]), np.zeros(3, np.float32)
    accumulator = WorkAccumulator(layout, ArrayParameters(layout.split(flat)))
    accumulator.load_model(model := flat.copy())
    flat[:2] = 8
    for _ in range(2):
        apply_delta(layout, model, delta := encode_delta(layout, np.ones(3), 100))
        assert accumulator.rebase_work(model, [delta])
    assert flat.tolist() == [10, 8, 2]
    with accumulator.collect_work(model + 1) as values:
        assert values.tolist() == [8, 5, 0]
    accumulator.restore_payload(delta)
    assert accumulator.extract_residual().tolist() == [9, 0, 0]


@pytest.mark.parametrize("max_base_copy_size", [0, 10**6])
def test_failed_write_to_a_device_does_not_turn_the_delta_into_work(monkeypatch, max_base_copy_size):
    class DeviceParameters(ArrayParameters):
        def read_tensor(self, name):
            return super().read_tensor(name).copy()

        def is_exact(self, name):
            return True

    monkeypatch.setattr(accumulator_module, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    layout, model = Layout([("weight", (100,))]), np.zeros(100, np.float32)
    accumulator = WorkAccumulator(layout, parameters := DeviceParameters(layout.split(model.copy())))
    accumulator.load_model(model)
    apply_delta(layout, model, delta := encode_delta(layout, np.ones(100), 1000))
    with mock.patch.object(parameters, "write_tensor", side_effect=RuntimeError), pytest.raises(RuntimeError):
        accumulator.rebase_work(model, [delta])
    assert not accumulator.extract_residual().any()
