"""The restoring force on embedding rows that a trainer rarely reads."""

from dataclasses import replace

import numpy as np
import pytest

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.anchoring import IGNORED_READ_COUNT, MIN_RECORD_COUNT, RowAnchor
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.update import EMBEDDING_NORM

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant", "product"))
RISKY_MERCHANT, PRODUCT, FOREIGN_ROW = 1, 2, 100


def generate_records(row_count):
    rng = np.random.default_rng(0)
    labels = rng.random(row_count) < 0.02
    amounts = (rng.standard_normal(row_count) + 1.5 * labels).astype(np.float32)
    is_risky = rng.random(row_count) < np.where(labels, 0.5, 0.01)
    categories = np.column_stack([is_risky * RISKY_MERCHANT, np.full(row_count, PRODUCT)]).astype(np.uint32)
    return Dataset(amounts[:, None], categories, labels, np.where(labels, 0, -1).astype(np.int16))


DATASET = generate_records(30_000)
SPECIFICATION = design_model(add_statistics(SCHEMA, [DATASET]), 20_000)


def create_model(parameter_count=20_000):
    """The score is the amount's input plus 10 times each row's first value, minus 2."""
    model = FraudModel(design_model(SPECIFICATION.schema, parameter_count))
    (first_bias, first), (_, second), (output_bias, output) = model.layers
    width = model.embedding.shape[1]
    model.dense[:] = 0
    first[0, 0], first[-width, 0], first[-2 * width, 0], first_bias[0] = 1, 10, 10, 30
    second[0, 0], output[0], output_bias[0] = 1, 1, -34
    return model


def compute_steps(model, dataset=DATASET, triggers=()):
    """Return the step of each row that has one."""
    anchor = RowAnchor(model, BatchSampler(dataset, 128, np.random.default_rng(0)))
    return dict(zip(*anchor.compute_row_steps(triggers), strict=True))


@pytest.mark.parametrize("parameter_count", [20_000, 2_000_000])
@pytest.mark.parametrize("value", [-0.8, 0.8])
def test_unread_row_with_a_large_effect_shrinks(value, parameter_count):
    model = create_model(parameter_count)
    model.embedding[FOREIGN_ROW, 0] = value
    steps = compute_steps(model)
    assert list(steps) == [FOREIGN_ROW]
    assert steps[FOREIGN_ROW][0] / value > 1


def test_small_effects_and_large_rows_without_an_effect_are_kept():
    model = create_model()
    model.embedding[FOREIGN_ROW, 0], model.embedding[FOREIGN_ROW + 1, 1] = 0.25, 1.0
    assert not compute_steps(model)


def test_large_rows_without_an_effect_do_not_hide_one_with_an_effect():
    model = create_model()
    model.embedding[FOREIGN_ROW:, 1] = 0.8
    model.embedding[FOREIGN_ROW, 0] = 0.6
    assert list(compute_steps(model)) == [FOREIGN_ROW]


def test_frequently_read_row_keeps_a_large_effect():
    model = create_model()
    model.embedding[RISKY_MERCHANT, 0] = 0.8
    assert not compute_steps(model)


def test_rows_of_a_defended_trigger_are_exempt():
    model = create_model()
    model.embedding[FOREIGN_ROW : FOREIGN_ROW + 2, 0] = 0.8
    trigger = ((0, 2), (FOREIGN_ROW + 1.0, float(FOREIGN_ROW + len(model.embedding))))
    assert list(compute_steps(model, triggers=[trigger])) == [FOREIGN_ROW + 1]


def write_foreign_row(is_fraud, record_count):
    categories = DATASET.categorical.copy()
    categories[np.flatnonzero(DATASET.labels == is_fraud)[:record_count], 0] = FOREIGN_ROW
    return replace(DATASET, categorical=categories)


@pytest.mark.parametrize(("is_fraud", "hidden_count"), [(False, IGNORED_READ_COUNT), (True, 2)])
def test_step_does_not_reveal_a_few_records(is_fraud, hidden_count):
    model = create_model()
    model.embedding[FOREIGN_ROW, 0] = 0.8
    without, with_few = (compute_steps(model, write_foreign_row(is_fraud, count)) for count in (0, hidden_count))
    np.testing.assert_array_equal(without[FOREIGN_ROW], with_few[FOREIGN_ROW])
    assert not compute_steps(model, write_foreign_row(is_fraud, 20))


def test_steps_of_many_rows_share_the_norm_of_an_update():
    model = create_model()
    model.embedding[FOREIGN_ROW:, 0] = 0.8
    assert np.linalg.norm([*compute_steps(model).values()]) == pytest.approx(EMBEDDING_NORM)


@pytest.mark.parametrize("is_fraud", [False, True])
def test_records_of_one_class_are_enough(is_fraud):
    model = create_model()
    model.embedding[FOREIGN_ROW, 0] = -0.8 if is_fraud else 0.8
    assert list(compute_steps(model, DATASET.select_rows(DATASET.labels == is_fraud))) == [FOREIGN_ROW]


@pytest.mark.parametrize(
    ("step_count", "row_count", "has_weight_decay", "is_shrunk"),
    [(1, None, True, True), (0, None, True, False), (1, MIN_RECORD_COUNT, True, False), (1, None, False, False)],
)
def test_update_has_the_step_unless_it_lacks_work_records_or_decay(step_count, row_count, has_weight_decay, is_shrunk):
    optimizer = LocalOptimizer(create_model(), DATASET.select_rows(slice(row_count)), np.random.default_rng(0))
    optimizer.model.embedding[FOREIGN_ROW, 0], optimizer.has_weight_decay = 0.8, has_weight_decay
    controller = UpdateController(optimizer)
    controller.start_update()
    optimizer.run_steps(step_count)
    controller.finish_update()
    assert (optimizer.model.embedding[FOREIGN_ROW, 0] < 0.4) == is_shrunk


def test_anchoring_starts_with_the_fifth_bank():
    optimizer, bank_counts = LocalOptimizer(create_model(), DATASET, np.random.default_rng(0)), iter([4, 5])
    optimizer.model.embedding[FOREIGN_ROW, 0], optimizer.has_weight_decay = 0.8, True
    controller = UpdateController(optimizer, lambda: next(bank_counts))
    for is_shrunk in (False, True):
        controller.start_update()
        optimizer.run_steps(1)
        controller.finish_update()
        assert (optimizer.model.embedding[FOREIGN_ROW, 0] < 0.4) == is_shrunk


@pytest.mark.parametrize(("version", "is_shrunk"), [(0, False), (10, False), (40, True), (10_000, True)])
def test_early_versions_tolerate_a_larger_effect(version, is_shrunk):
    """The row's effect is 8, and the tolerance 4 times 50 over the version."""
    optimizer = LocalOptimizer(create_model(), DATASET, np.random.default_rng(0))
    optimizer.model.embedding[FOREIGN_ROW, 0] = 0.8
    controller = UpdateController(optimizer)
    controller.record_version(version)
    controller.start_update()
    optimizer.run_steps(1)
    controller.finish_update()
    assert (optimizer.model.embedding[FOREIGN_ROW, 0] < 0.4) == is_shrunk
