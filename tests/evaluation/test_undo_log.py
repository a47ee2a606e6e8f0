"""An evaluation reads a version through an undo log, and the reference model scores it without being written."""

import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest

from volary.client.download import NO_LOOKAHEAD, LocalModel, Position
from volary.codec.layout import Layout
from volary.codec.snapshot import describe_snapshot
from volary.codec.sparse import encode_delta
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.versions import ModelVersion
from volary.fraud.evaluation.holdout import describe_holdout
from volary.protocol.errors import IntegrityError
from volary.protocol.evaluation import EvaluationReceipt
from volary.testbed.data.holdout import split_holdout
from volary.testbed.models import ModelSettings, create_model
from volary.testbed.synthetic.clusters import ClusterGenerator
from volary.trainer import model_files
from volary.trainer.model_files import ModelFile
from volary.trainer.model_history import HistoryValues, ModelHistory
from volary.trainer.parameters import ArrayParameters
from volary.trainer.reference_files import ReferenceFiles

SIZE = 10_007


def create_local_model(shapes=(("weight", (SIZE,)),)):
    model = LocalModel(SimpleNamespace(tensor_shapes=shapes))
    model.values[:] = np.random.default_rng(0).standard_normal(len(model.values))
    return model


def add_change(model, change):
    model.advance_position(Position(0, 0, ""), encode_delta(model.layout, change, 10**6), NO_LOOKAHEAD)


def change_entries(model, indices):
    change = np.zeros_like(model.values)
    change[indices] = 1
    add_change(model, change)


def read_log(log):
    return values if log.read_ranges(np.zeros(1, np.intp), values := np.empty(SIZE, np.float32)) else None


def test_each_log_keeps_its_version():
    model, rng, versions = create_local_model(), np.random.default_rng(1), []
    for _ in range(5):
        versions.append((model.values.copy(), model.create_undo_log()))
        change_entries(model, [0, SIZE - 1, *rng.integers(SIZE, size=20)])
    for expected, log in versions:
        assert log.is_recording and np.array_equal(read_log(log), expected)
        starts = np.array([0, SIZE - 21, *rng.integers(SIZE - 21, size=500)], np.intp)
        rows = np.empty((len(starts), 21), np.float32)
        assert log.read_ranges(starts, rows)
        assert np.array_equal(rows, expected[starts[:, None] + np.arange(21)])
    for start in (-1, SIZE - 20):
        with pytest.raises(ValueError, match="requires"):
            log.read_ranges(np.array([start], np.intp), rows[0])


@pytest.mark.parametrize(
    "change_model",
    [
        lambda model: change_entries(model, slice(None)),
        lambda model: model.pass_lost_version(encode_delta(model.layout, model.values, 10**6)),
    ],
)
def test_large_change_leaves_a_copy_until_the_log_is_closed(change_model):
    model = create_local_model()
    expected, log = model.values.copy(), model.create_undo_log()
    change_entries(model, [5])
    assert log.get_copy() is None
    change_model(model)
    change_entries(model, [5000])
    assert np.array_equal(read_log(log), expected) and np.array_equal(log.get_copy(), expected)
    model.close_undo_logs()
    assert read_log(log) is None and log.get_copy() is None


@pytest.mark.parametrize("is_rollback", [False, True])
def test_replaced_model_leaves_no_copy_and_the_history_has_the_versions(tmp_path, is_rollback):
    model, versions = create_local_model(), []
    model.on_version = (history := ModelHistory(tmp_path, model, 512)).record_version
    model.set_position(Position(0, 0, ""), NO_LOOKAHEAD)
    rollback = SimpleNamespace(version=0, model_hash=describe_snapshot(0, model.values).model_hash)
    for version in range(1, 4):
        (change := np.zeros(SIZE, np.float32))[version] = 1
        model.advance_position(Position(0, version, ""), encode_delta(model.layout, change, 10**6), NO_LOOKAHEAD)
        versions.append((model.values.copy(), HistoryValues(history, model.layout, version, model.create_undo_log())))
    if is_rollback:
        history.restore_version(Position(0, 4, ""), rollback)
        assert model.position.version == 4
    else:
        model.write_chunk(0, bytes(4 * SIZE))
    for expected, stored in versions:
        assert not stored.has_copy
        stored.read_into(values := np.empty(SIZE, np.float32), 0)
        assert np.array_equal(values, expected)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_rollback_accepts_an_empty_delta_file_only_with_the_right_hash(tmp_path, is_truncated):
    """Release 0.8.0 wrote such a file for a version without a change."""
    model = create_local_model()
    (history := ModelHistory(tmp_path, model, 512)).record_version(0, None)
    (tmp_path / "1.delta").touch()
    rollback = SimpleNamespace(version=1, model_hash=describe_snapshot(1, model.values + is_truncated).model_hash)
    change_entries(model, [5])
    history.restore_version(position := Position(0, 3, ""), rollback)
    assert model.position == (None if is_truncated else position)


def test_ranges_beyond_the_end_of_a_file_are_an_error(tmp_path, monkeypatch):
    monkeypatch.setattr(model_files, "MIN_RANGE_READ_FILE_SIZE", 0)
    file = ModelFile.create_temporary(tmp_path, np.zeros(10, np.float32))
    with pytest.raises(IntegrityError, match="ends before byte 44"):
        file.read_ranges(np.array([7, 0], np.intp), np.empty((2, 4), np.float32))


def test_reference_is_saved_without_a_copy_in_memory(tmp_path):
    layout = Layout([("weight", (size := 2**23 + 5,))])
    reference = ModelVersion(7, ModelFile.create_temporary(tmp_path, expected := np.arange(size, dtype=np.float32)))
    tracemalloc.start()
    try:
        ReferenceFiles(tmp_path, layout).save_references([reference])
        assert tracemalloc.get_traced_memory()[1] < expected.nbytes / 2
    finally:
        tracemalloc.stop()
    assert np.array_equal(np.fromfile(tmp_path / "references.1" / "7", np.float32), expected)


def test_malformed_delta_changes_no_log():
    model = create_local_model()
    log = model.create_undo_log()
    with pytest.raises(IntegrityError):
        model.pass_lost_version(encode_delta(model.layout, model.values, 10**6)[:-20])
    assert log.is_recording and np.array_equal(read_log(log), model.values)


def test_reference_model_reports_the_same_figures_without_a_write(tmp_path, monkeypatch):
    generator = ClusterGenerator(0, 4, (), 40_000)
    sample = split_holdout(generator.generate_trainer_data(0, 0), generator.schema)
    settings = ModelSettings(schema=generator.schema, parameter_count=400_000)
    trained = create_model(settings)
    optimizer = trained.create_optimizer(sample.training, np.random.default_rng(0))
    local_model, copied_versions, logged_versions = create_local_model(trained.layout.tensor_shapes), [], []
    local_model.values[:] = trained.network.flat
    for version in range(100, 104):
        optimizer.run_steps(300 if version == 100 else 10)
        add_change(local_model, trained.network.flat - local_model.values)
        copied_versions.append(ModelVersion(version, local_model.values.copy()))
        values = HistoryValues(None, trained.layout, version, local_model.create_undo_log())
        logged_versions.append(ModelVersion(version, values))
    assert all(item.values.undo_log.is_recording for item in logged_versions)

    def evaluate_versions(parameters, compute_scores, versions):
        holdout, reports = Holdout(*describe_holdout(sample, compute_scores)), []
        evaluator = Evaluator(trained.layout, lambda item: parameters.load_version(trained.layout, item), create_rng())
        for version in versions:
            with parameters.preserve_values():
                reports.append(evaluator.evaluate_version(holdout, version, EvaluationReceipt(None, (), 0)))
        return reports

    model = create_model(settings)
    expected = evaluate_versions(ArrayParameters(model.network.tensors), model.network.compute_scores, copied_versions)
    assert expected[-1].trigger_loss is not None and expected[-1].auprc > 0.2
    own_scores = model.compute_scores(sample.holdout)
    model.parameters.write_tensor = None
    for versions in (logged_versions, copied_versions):
        assert evaluate_versions(model.parameters, model.compute_scores, versions) == expected
        assert np.array_equal(model.compute_scores(sample.holdout), own_scores)

    def read_part(file, target, offset):
        assert target.size < model.network.embedding.size
        read_into(file, target, offset)

    read_into = ModelFile.read_into
    files = [ModelVersion(item.version, ModelFile.create_temporary(tmp_path, item.values)) for item in copied_versions]
    assert evaluate_versions(model.parameters, model.compute_scores, files) == expected
    monkeypatch.setattr(model_files, "MIN_RANGE_READ_FILE_SIZE", 0)
    monkeypatch.setattr(ModelFile, "read_into", read_part)
    assert evaluate_versions(model.parameters, model.compute_scores, files) == expected


def create_rng():
    return np.random.default_rng(2)
