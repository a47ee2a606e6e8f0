"""The sparse submit of a large model has the bytes and the effects of the dense one."""

from collections import deque
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.client.download import NO_LOOKAHEAD, LocalModel, Position, ScaledDelta
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_delta
from volary.protocol.errors import InputError
from volary.testbed.attacks import Attacker, load_attack
from volary.testbed.cluster.attacker_process import AttackingTrainer
from volary.testbed.models import ModelSettings, create_model
from volary.testbed.synthetic.clusters import ClusterGenerator
from volary.trainer import accumulator
from volary.trainer.base import BaseTrainer, UnmergedPayload
from volary.trainer.parameters import ArrayParameters
from volary.trainer.work_state import StoreStatus

ROW_COUNT, WIDTH = 4001, 7
LAYOUT = Layout([("bias", (5,)), ("empty", (0, 3)), ("scalar", ()), ("table", (ROW_COUNT, WIDTH))])


class FakeConnection:
    def __init__(self, layout, values):
        self.model = LocalModel(SimpleNamespace(tensor_shapes=layout.tensor_shapes), values, Position(0, 0, ""))
        self.model.lookahead = NO_LOOKAHEAD
        self.unmerged_payloads, self.has_pending_update, self.updates = deque(), False, []

    def get_status(self):
        return StoreStatus(self.model.position.version, 12, False, None)

    def wait_until(self, predicate, *_):
        return predicate()

    def queue_update(self, base_version, rebased_version, payload):
        self.updates.append(UnmergedPayload(base_version, payload))
        return str(len(self.updates))

    def report_discard(self, reason):
        self.updates.append(reason)

    def commit_delta(self, delta, factor):
        self.model.advance_position(Position(0, self.model.position.version + 1, ""), delta, ScaledDelta(delta, factor))


class TrackedParameters(ArrayParameters):
    def __init__(self, arrays):
        super().__init__(arrays)
        self.is_written = np.zeros(ROW_COUNT, np.bool_)

    def get_written_rows(self, name):
        return self.is_written if name == "table" else None


class DenseParameters(ArrayParameters):
    def filter_update(self, layout, values):
        """A filter needs the dense update."""


def start_trainer(parameters, layout, values):
    trainer, connection = BaseTrainer(parameters, None), FakeConnection(layout, values)
    with mock.patch.object(accumulator, "MAX_BASE_COPY_SIZE", 0):
        trainer._start_work(connection)
    trainer.synchronize()
    return trainer, connection


def create_change(rng, row_count):
    tensors = LAYOUT.split(change := np.zeros(LAYOUT.size, np.float32))
    tensors["table"][rng.integers(ROW_COUNT, size=row_count)] = rng.standard_normal((row_count, WIDTH))
    tensors["bias"][...] = rng.standard_normal(5) * rng.integers(2)
    return change * np.exp(3 * rng.standard_normal(LAYOUT.size, np.float32) - 6)


def run_operations(adapter_type, operations):
    rng, flat = np.random.default_rng(0), np.zeros(LAYOUT.size, np.float32)
    parameters, states = adapter_type(LAYOUT.split(flat)), []
    trainer, connection = start_trainer(parameters, LAYOUT, rng.standard_normal(LAYOUT.size, np.float32))
    for operation in operations:
        if operation in ("train", "train_densely"):
            flat += (change := create_change(rng, 30 if operation == "train" else 1500))
            if adapter_type is TrackedParameters:
                parameters.is_written |= LAYOUT.split(change)["table"].any(axis=1)
        elif operation == "commit":
            connection.commit_delta(encode_delta(LAYOUT, create_change(rng, 30), 10**4), rng.choice([0, 1, 2.5]))
        elif operation == "lose_deltas":
            connection.model.recent_deltas = None
        elif operation == "restore":
            connection.unmerged_payloads.extend(item for item in connection.updates[-1:] if isinstance(item, tuple))
        else:
            getattr(trainer, operation)()
        states.append((flat.tobytes(), trainer._state))
    return connection.updates, states, (trainer._accumulator.extract_residual() + 0).tobytes()


@settings(max_examples=150, derandomize=True, deadline=None, database=None)
@given(
    st.lists(
        st.sampled_from(
            [["train", "submit"], ["commit", "synchronize"], ["commit"], ["train"], ["synchronize"]] * 3
            + [["submit"], ["train_densely"], ["lose_deltas"], ["restore"], ["flush"]]
        ),
        min_size=8,
        max_size=40,
    )
)
def test_sparse_and_dense_submits_are_equal(groups):
    operations = [operation for group in groups for operation in group]
    expected = run_operations(DenseParameters, operations)
    assert run_operations(ArrayParameters, operations) == expected
    assert run_operations(TrackedParameters, operations) == expected


def test_tracked_submit_reads_only_the_marked_rows_until_a_full_scan():
    flat = np.zeros(LAYOUT.size, np.float32)
    trainer, connection = start_trainer(parameters := TrackedParameters(tensors := LAYOUT.split(flat)), LAYOUT, +flat)
    for recent_deltas in ([], None):
        tensors["table"][[3, 5]], parameters.is_written[3], connection.model.recent_deltas = 1, True, recent_deltas
        trainer.submit()
    assert [np.count_nonzero(decode_payload(update.payload)) for update in connection.updates] == [WIDTH, 2 * WIDTH]


def decode_payload(payload):
    apply_delta(LAYOUT, values := np.zeros(LAYOUT.size, np.float32), payload)
    return values


def test_reference_training_marks_every_row_that_it_writes():
    generator = ClusterGenerator(0, 4, (), 20_000)
    dataset = generator.generate_trainer_data(0, 0)
    model = create_model(ModelSettings(schema=generator.schema, parameter_count=200_000))
    network, optimizer = model.network, model.create_optimizer(dataset, np.random.default_rng(0))
    for is_update in (False, True, True):
        network.embedding[...] = previous = (
            np.random.default_rng(1).normal(0, 0.3, network.embedding.shape).astype("f4")
        )
        network.is_row_written.fill(False)
        if is_update:
            optimizer.start_update()
        optimizer.run_steps(8)
        if is_update:
            optimizer.finish_update()
        is_changed = (network.embedding != previous).any(axis=1)
        assert is_changed.any() and model.parameters.get_written_rows("embedding")[is_changed].all()


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_value_that_is_not_finite_changes_nothing(value):
    flat = np.zeros(LAYOUT.size, np.float32)
    trainer, connection = start_trainer(ArrayParameters(LAYOUT.split(flat)), LAYOUT, np.ones_like(flat))
    flat[[0, -1]] = 3, value
    with pytest.raises(InputError, match="'table' has 1 NaN"):
        trainer.submit()
    flat[-1] = 1
    trainer.submit()
    assert [decode_payload(update.payload).sum() for update in connection.updates] == [2]


@pytest.mark.parametrize("failure", ["before_queue", "after_queue", "write"])
def test_failed_submit_sends_the_work_once(failure):
    flat = np.zeros(LAYOUT.size, np.float32)
    trainer, connection = start_trainer(parameters := ArrayParameters(LAYOUT.split(flat)), LAYOUT, np.ones_like(flat))
    queue_update = connection.queue_update

    def fail_queue(*arguments):
        if failure == "after_queue":
            connection.has_pending_update = bool(queue_update(*arguments))
        raise KeyboardInterrupt

    flat[[0, -1]] += 2
    target = (parameters, "write_tensor") if failure == "write" else (connection, "queue_update")
    with (
        mock.patch.object(*target, side_effect=KeyboardInterrupt if failure == "write" else fail_queue),
        pytest.raises(KeyboardInterrupt),
    ):
        trainer.submit()
    connection.has_pending_update = False
    trainer.synchronize()
    flat[1] += 2
    trainer.submit()
    sent = sum(decode_payload(update.payload) for update in connection.updates)
    assert dict(zip(np.flatnonzero(sent), sent[sent != 0], strict=True)) == {0: 2, 1: 2, LAYOUT.size - 1: 2}
    assert (flat == 1).all()


@pytest.mark.parametrize("value", [1.0, np.nan])
def test_fused_rebase_equals_the_separate_passes(value):
    results = []
    for order in "CF":
        rng = np.random.default_rng(0)
        tensors = {name: np.zeros(shape, np.float32, order) for name, shape in LAYOUT.tensor_shapes}
        work = accumulator.WorkAccumulator(LAYOUT, ArrayParameters(tensors))
        work.load_model(model := rng.standard_normal(LAYOUT.size, np.float32))
        tensors["table"][...] += LAYOUT.split(create_change(rng, 1500))["table"]
        tensors["table"][9, 3] = value
        for _ in range(3):
            apply_delta(LAYOUT, model, delta := encode_delta(LAYOUT, create_change(rng, 1500), 10**4))
            assert work.rebase_work(model, None, ScaledDelta(delta, 1.7))
            results.append(np.nan_to_num(LAYOUT.flatten(tensors)))
        tensors["table"][9, 3] = 0
        results.append(work.extract_residual() * (np.arange(LAYOUT.size) != 6 + 9 * WIDTH + 3))
    np.testing.assert_array_equal(results[:4], results[4:])


def test_entrywise_attack_has_the_same_payloads():
    attacker, results = AttackingTrainer.__new__(AttackingTrainer), []
    attacker._attacker, attacker._get_progress = (
        Attacker(load_attack("sign_flip"), LAYOUT.tensor_shapes, 0, 1, 0),
        float,
    )
    for is_sparse in (False, attacker.accepts_sparse_drafts):
        rng, flat = np.random.default_rng(0), np.zeros(LAYOUT.size, np.float32)
        trainer, connection = start_trainer(ArrayParameters(LAYOUT.split(flat)), LAYOUT, flat + 1)
        trainer._encoder, trainer._accepts_sparse_drafts = mock.Mock(wraps=attacker.encode_draft), is_sparse
        for row_count in (30, 1500, 30):
            flat += create_change(rng, row_count)
            trainer.submit()
        results.append(connection.updates)
    assert trainer._encoder.call_args.args[0].indices is not None and results[0] == results[1]


def test_first_tracked_submit_has_the_saved_residual():
    flat, residual = np.zeros((2, LAYOUT.size), np.float32)
    residual[-1] = 2
    trainer, connection = BaseTrainer(TrackedParameters(LAYOUT.split(flat)), None), FakeConnection(LAYOUT, flat + 1)
    with mock.patch.object(accumulator, "MAX_BASE_COPY_SIZE", 0):
        trainer._start_work(connection, residual=residual)
    trainer.synchronize()
    flat[0] += 2
    trainer.submit()
    assert np.flatnonzero(decode_payload(connection.updates[0].payload)).tolist() == [0, LAYOUT.size - 1]
