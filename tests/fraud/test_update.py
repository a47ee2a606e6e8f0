import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.update import (
    EMBEDDING_NORM,
    MAX_EMBEDDING_SCALE,
    MAX_LAYER_SCALE,
    MEAN_STEP_HORIZON,
    PATH_STEP_COUNT,
    RELATIVE_NORM,
    UpdateBuilder,
)
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=20_000)
DATASET = GENERATOR.generate_trainer_data(0, 0)
SPECIFICATION = design_model(add_statistics(GENERATOR.schema, [DATASET]), 30_000)
BASE = FraudModel(SPECIFICATION)


def compute_update(
    step_count, seed=0, dataset=DATASET, base=BASE.flat, version=None, trainer_count=1, is_warm_start=False
):
    """Return the update as a model, whose tensors are the changes."""
    optimizer = LocalOptimizer(FraudModel(SPECIFICATION, base.copy()), dataset, np.random.default_rng(seed))
    controller = UpdateController(optimizer, is_warm_start=is_warm_start)
    if version is not None:
        controller.record_version(version)
    controller.set_trainer_count(trainer_count)
    controller.start_update()
    optimizer.run_steps(step_count)
    controller.finish_update()
    return FraudModel(SPECIFICATION, optimizer.model.flat - base)


@pytest.mark.parametrize("step_count", [4, 1000])
def test_norms_of_an_update_do_not_depend_on_its_step_count(step_count, monkeypatch):
    monkeypatch.setattr("volary.fraud.training.update.MAX_LAYER_SCALE", 200)
    update = compute_update(step_count)
    for (_, change), (_, weight) in zip(update.layers, BASE.layers, strict=True):
        assert np.linalg.norm(change) == pytest.approx(RELATIVE_NORM * np.linalg.norm(weight), rel=0.1)
    assert np.linalg.norm(update.embedding) == pytest.approx(EMBEDDING_NORM, rel=0.2), (
        "only the bound on a row's norm shortens it"
    )


@pytest.mark.parametrize("step_count", [4, 1000])
def test_update_of_short_steps_is_a_multiple_of_their_mean(step_count):
    builder = UpdateBuilder(model := FraudModel(SPECIFICATION), correction_share=1.0)
    for _ in range(step_count):
        builder.correct_step(step := np.full_like(model.dense, 1e-3), 128)
        model.dense -= step
    builder.finish_update()
    np.testing.assert_allclose(BASE.dense - model.dense, MAX_LAYER_SCALE * 1e-3, rtol=0.05)


@pytest.mark.parametrize(("version_count", "expected_weight"), [(0, 32), (1, 16), (3, 4)])
def test_each_new_version_halves_the_weight_of_the_earlier_steps(version_count, expected_weight):
    """32 steps have the value 0.001, and 10 after `version_count` new versions -0.002."""
    builder = UpdateBuilder(model := FraudModel(SPECIFICATION), correction_share=1.0)
    for step_count, value in ((32, 1e-3), (10, -2e-3)):
        for _ in range(version_count):
            builder.discount_steps()
        for _ in range(step_count):
            builder.correct_step(step := np.full_like(model.dense, value), 128)
            model.dense -= step
            builder.add_row_steps(np.array([3]), np.full_like(model.embedding[:1], value), np.ones(1, np.float32))
    builder.release_rows(np.array([3]))
    builder.finish_update()
    expected_mean = (expected_weight * 1e-3 - 10 * 2e-3) / (expected_weight + 10)
    np.testing.assert_allclose(BASE.dense - model.dense, MAX_LAYER_SCALE * expected_mean, rtol=0.01)
    np.testing.assert_allclose((BASE.embedding - model.embedding)[3], MAX_EMBEDDING_SCALE * expected_mean, rtol=0.01)


@pytest.mark.parametrize(
    ("version", "trainer_count", "expected_factor"),
    [(0, 1200, 3.0), (25, 1200, 1.5), (50, 1200, 1.0), (10**9, 1200, 1.0), (0, 50, 2.0), (0, 24, 1.0)],
)
def test_first_updates_of_a_large_roster_are_longer(version, trainer_count, expected_factor):
    """With one step, the local path cannot change the direction."""
    update, regular = compute_update(1, version=version, trainer_count=trainer_count), compute_update(1)
    is_below_max_norm = np.linalg.norm(regular.embedding, axis=1) < 0.3
    assert regular.dense.any() and regular.embedding[is_below_max_norm].any()
    np.testing.assert_allclose(update.dense, expected_factor * regular.dense, atol=2e-6)
    expected_rows = expected_factor * regular.embedding[is_below_max_norm]
    np.testing.assert_allclose(update.embedding[is_below_max_norm], expected_rows, atol=2e-6)


def test_first_update_of_a_warm_start_is_regular():
    update = compute_update(8, version=0, trainer_count=1200, is_warm_start=True)
    np.testing.assert_array_equal(update.dense, compute_update(8).dense)


def test_local_path_grows_with_the_root_of_the_length_factor():
    steps = np.ones((2, BASE.dense.size), np.float32)
    for step, length_factor in zip(steps, (1.0, 4.0), strict=True):
        builder = UpdateBuilder(BASE, correction_share=1.0)
        builder.length_factor = length_factor
        builder.correct_step(step, 128)
    np.testing.assert_allclose(steps[1], 2 * steps[0])


def test_builder_holds_no_copy_of_the_table():
    model, rng = FraudModel(design_model(SPECIFICATION.schema, 10_000_000)), np.random.default_rng(0)
    expected = model.embedding.copy()
    batches = [rng.choice(np.arange(0, len(expected), 100), 500, replace=False) for _ in range(20)]
    gradients = rng.normal(0, 1e-5, (len(batches), 500, expected.shape[1])).astype(np.float32)
    tracemalloc.start()
    try:
        builder = UpdateBuilder(model, correction_share=1.0)
        for rows, gradient in zip(batches, gradients, strict=True):
            builder.correct_step(np.zeros_like(model.dense), 128)
            builder.add_row_steps(rows, gradient, np.ones(len(rows), np.float32))
            builder.release_rows(rows)
            expected[rows] -= gradient * MAX_EMBEDDING_SCALE / len(batches)
        builder.finish_update()
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_bytes < expected.nbytes / 2
    np.testing.assert_allclose(model.embedding, expected, atol=1e-7)


def test_update_of_one_batch_is_shorter():
    assert np.linalg.norm(compute_update(1).flat) == pytest.approx(np.linalg.norm(compute_update(4).flat) / 2, rel=0.05)


def test_more_steps_make_an_update_more_precise():
    trained = LocalOptimizer(FraudModel(SPECIFICATION), GENERATOR.generate_trainer_data(1, 0), np.random.default_rng(0))
    trained.run_steps(200)
    distances = []
    for step_count in (4, 64, 1024):
        first, second = (compute_update(step_count, seed, base=trained.model.flat).flat for seed in (0, 1))
        distances.append(np.linalg.norm(first - second))
    assert distances[0] > distances[1] > distances[2]


def test_parameters_do_not_follow_a_persistent_step():
    builder, applied_sum = UpdateBuilder(BASE, correction_share=1.0), 0.0
    for _ in range(20 * MEAN_STEP_HORIZON):
        builder.correct_step(step := np.ones_like(BASE.dense), 128)
        applied_sum += step[0]
    assert applied_sum < MEAN_STEP_HORIZON


def test_path_of_many_steps_is_that_of_few():
    """The loss is quadratic, with its minimum at 1."""
    positions = []
    for step_count in (PATH_STEP_COUNT, 25 * PATH_STEP_COUNT):
        builder = UpdateBuilder(FraudModel(SPECIFICATION), correction_share=1.0)
        for curvature in (0, 0.02):
            position = 0.0
            for _ in range(step_count):
                builder.correct_step(step := np.full_like(BASE.dense, curvature * (position - 1)), 128)
                position -= step[0]
            builder.finish_update()
        positions.append(position)
    assert positions[1] == pytest.approx(positions[0], rel=0.05)


@pytest.mark.parametrize("step_size", [0.0, 1e-9])
def test_update_vanishes_with_the_gradients(step_size):
    builder = UpdateBuilder(model := FraudModel(SPECIFICATION), correction_share=1.0)
    builder.correct_step(step := np.full_like(model.dense, step_size), 1024)
    model.dense -= step
    builder.finish_update()
    np.testing.assert_allclose(model.flat, BASE.flat, atol=1e-6)


def test_category_of_many_frauds_changes_more_than_that_of_one():
    """Both categories occur in 20 records, so they are equally often hidden."""
    dataset = replace(DATASET, categorical=DATASET.categorical.copy())
    frauds, legitimate = np.flatnonzero(dataset.labels), np.flatnonzero(~dataset.labels)
    unused_rows = np.setdiff1d(np.arange(len(BASE.embedding)), dataset.categorical[frauds] % len(BASE.embedding))
    dataset.categorical[[*frauds[:10], *legitimate[:10]], 0] = unused_rows[0]
    dataset.categorical[[frauds[10], *legitimate[10:29]], 0] = unused_rows[1]
    many, one = np.linalg.norm(compute_update(200, dataset=dataset).embedding[unused_rows[:2]], axis=1)
    assert many / 10 > 2 * one


def test_steps_outside_an_update_are_plain():
    rngs = [np.random.default_rng(0) for _ in range(2)]
    plain, controlled = (LocalOptimizer(FraudModel(SPECIFICATION), DATASET, rng) for rng in rngs)
    controller = UpdateController(controlled)
    controller.start_update()
    controlled.run_steps(20)
    controller.finish_update()
    rngs[1].bit_generator.state = rngs[0].bit_generator.state
    np.testing.assert_array_equal(controlled.compute_update(BASE.flat), plain.compute_update(BASE.flat))
