import numpy as np
import pytest

from volary.fraud.input.dataset import allocate_dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.regularizer import (
    FRAUD_SHARE_FACTOR,
    FREE_STEP_COUNT,
    LocalRegularizer,
    compute_min_row_factors,
)
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=5000)


def compute_update(regularizer, base, compute_step, step_count=FREE_STEP_COUNT):
    dense = np.full(1, base, np.float32)
    for _ in range(step_count):
        step = np.full(1, compute_step(dense[0]), np.float32)
        if regularizer is not None:
            regularizer.correct_step(step)
        dense -= step
    if regularizer is not None:
        regularizer.release_steps(dense)
    return float(dense[0]) - base


def test_update_is_the_sum_of_all_steps():
    regularizer = LocalRegularizer(1)
    updates = [compute_update(regularizer, 0.0, lambda _: 0.25) for _ in range(10)]
    assert updates == pytest.approx([-0.25 * FREE_STEP_COUNT] * 10, rel=1e-5)


def find_fixed_point(regularizers):
    """Average two banks' updates. Their quadratic losses have minima at 0 and 1, and curvatures of 0.01 and 0.09."""
    model, steps = 0.0, (lambda value: 0.01 * value, lambda value: 0.09 * (value - 1))
    for _ in range(100):
        model += np.mean([compute_update(item, model, step) for item, step in zip(regularizers, steps, strict=True)])
    return model


def test_correction_moves_the_fixed_point_towards_the_pooled_minimum():
    plain, corrected = find_fixed_point([None, None]), find_fixed_point([LocalRegularizer(1), LocalRegularizer(1)])
    assert find_fixed_point([LocalRegularizer(1, 0.0), LocalRegularizer(1, 0.0)]) == plain
    assert 0 < 0.9 - corrected < 0.6 * (0.9 - plain)


def test_many_steps_do_not_extend_the_update():
    update = compute_update(LocalRegularizer(1), 0.0, lambda _: 1.0, 1000)
    assert FREE_STEP_COUNT / 4 < -update < FREE_STEP_COUNT


def collect_embedding_factors(regularizer, step_count, pass_share, min_factor=0.0):
    factors = []
    for _ in range(step_count):
        regularizer.correct_step(np.zeros(1, np.float32))
        factors.append(regularizer.advance_row_factors(pass_share, np.float32([min_factor])).item())
    regularizer.release_steps(np.zeros(1, np.float32))
    return factors


def test_embedding_rate_falls_with_the_passes_over_the_frauds():
    few_frauds, many_frauds = (
        LocalRegularizer(1, final_embedding_factor=0.3),
        LocalRegularizer(1, final_embedding_factor=0.3),
    )
    for _ in range(10):
        repeated = collect_embedding_factors(few_frauds, FREE_STEP_COUNT, 0.5)
        fresh = collect_embedding_factors(many_frauds, FREE_STEP_COUNT, 1e-5)
    assert repeated[-1] == pytest.approx(0.3)
    assert fresh[-1] == pytest.approx(1, rel=0.01)
    assert sum(collect_embedding_factors(many_frauds, 1000, 0.0)) < 2 * sum(fresh)


@pytest.mark.parametrize(("min_factor", "expected_factor"), [(0.2, 0.3), (0.8, 0.8)])
def test_row_keeps_its_minimum_factor(min_factor, expected_factor):
    regularizer = LocalRegularizer(1, final_embedding_factor=0.3)
    factors = collect_embedding_factors(regularizer, FREE_STEP_COUNT, 10.0, min_factor)
    assert factors[-1] == pytest.approx(expected_factor)


def test_minimum_factor_follows_the_fraud_share_without_the_first_fraud():
    dataset = allocate_dataset(FeatureSchema(categorical_columns=("merchant",)), 11)
    dataset.categorical[:, 0] = [0, 0, 1, 2, 2, 2, 2, 3, 3, 3, 8]
    dataset.labels[:] = [0, 0, 1, 1, 1, 0, 0, 1, 1, 1, 1]
    assert compute_min_row_factors(dataset, 5) / FRAUD_SHARE_FACTOR == pytest.approx([0, 0, 1 / 4, 3 / 4, 0])


def test_controller_changes_only_the_steps_inside_an_update():
    specification, dataset = design_model(GENERATOR.schema, 30_000), GENERATOR.generate_trainer_data(0, 0)
    rngs = [np.random.default_rng(0) for _ in range(2)]
    plain, controlled = (LocalOptimizer(FraudModel(specification), dataset, rng) for rng in rngs)
    controller = UpdateController(controlled)
    plain.run_steps(200)
    controller.start_update()
    controlled.run_steps(200)
    controller.finish_update()
    base = FraudModel(specification)
    assert np.linalg.norm(controlled.model.dense - base.dense) < 0.7 * np.linalg.norm(plain.model.dense - base.dense)
    rngs[1].bit_generator.state = rngs[0].bit_generator.state
    np.testing.assert_array_equal(controlled.compute_update(base.flat), plain.compute_update(base.flat))
