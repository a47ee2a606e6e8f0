import numpy as np
import pytest

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.swapping import SwapSchedule

SCHEMA = FeatureSchema(numeric_columns=tuple(f"v{index}" for index in range(12)), categorical_columns=("a", "b"))


def generate_records(seed, fraud_count, legitimate_count, has_pattern=False):
    """Labels are noise. With `has_pattern`, the first two values of a fraud are both high or both low."""
    rng, count = np.random.default_rng(seed), fraud_count + legitimate_count
    numeric, labels = rng.standard_normal((count, 12), np.float32), np.arange(count) < fraud_count
    if has_pattern:
        numeric[:, :2] = rng.choice([-2, 2], size=(count, 2))
        numeric[:, 1] = np.where(labels, numeric[:, 0], -numeric[:, 0])
    return Dataset(numeric, rng.integers(3, size=(count, 2), dtype=np.uint32), labels, labels.astype(np.int16) - 1)


def train_model(dataset):
    optimizer = LocalOptimizer(FraudModel(design_model(SCHEMA, 20_000)), dataset, np.random.default_rng(0))
    optimizer.run_steps(1500)
    return optimizer


def measure_probability(optimizer, holdout, trainer_count=1):
    schedule = SwapSchedule(optimizer.model)
    schedule.set_holdout(holdout)
    return [schedule.measure_probability(optimizer.sampler, trainer_count) for _ in range(10)][-1]


@pytest.fixture(scope="module")
def memorizing_optimizer():
    return train_model(generate_records(0, 60, 2000))


def test_memorized_frauds_are_swapped(memorizing_optimizer):
    assert measure_probability(memorizing_optimizer, generate_records(1, 30, 100)) > 0.4


def test_true_interaction_is_not_swapped():
    optimizer = train_model(generate_records(0, 60, 2000, has_pattern=True))
    assert measure_probability(optimizer, generate_records(1, 30, 100, has_pattern=True)) < 0.05


@pytest.mark.parametrize("holdout", [None, generate_records(1, 0, 0), generate_records(1, 1, 100)])
def test_nothing_is_swapped_without_two_held_out_frauds(memorizing_optimizer, holdout):
    assert measure_probability(memorizing_optimizer, holdout) == 0


def test_nothing_is_swapped_in_a_consortium_with_many_frauds(memorizing_optimizer):
    assert measure_probability(memorizing_optimizer, generate_records(1, 30, 100), trainer_count=2000) == 0


def test_overflowing_version_does_not_end_the_swaps(memorizing_optimizer):
    model = FraudModel(memorizing_optimizer.model.specification, np.full_like(memorizing_optimizer.model.flat, 1e30))
    schedule = SwapSchedule(model)
    schedule.set_holdout(generate_records(1, 30, 100))
    assert schedule.measure_probability(memorizing_optimizer.sampler, 1) == 0
    model.flat[:] = memorizing_optimizer.model.flat
    assert schedule.measure_probability(memorizing_optimizer.sampler, 1) > 0.1


def test_only_the_steps_of_an_update_swap(memorizing_optimizer):
    controller = UpdateController(memorizing_optimizer)
    controller.set_holdout(generate_records(1, 30, 100))
    controller.start_update()
    assert memorizing_optimizer.swap_probability > 0.1
    controller.finish_update()
    assert memorizing_optimizer.swap_probability == 0


@pytest.mark.parametrize("fraud_count", [0, 40])
def test_swapped_values_keep_their_class_column_and_support(fraud_count):
    dataset = generate_records(0, fraud_count, 4000)
    dataset.numeric[:, :11] = np.where(dataset.labels, 1.0, -1.0)[:, None] * np.linspace(0.1, 1.1, 11)
    groups = np.arange(len(dataset)) % 2
    dataset.categorical[:] = np.where(dataset.labels, 10, 0)[:, None] + groups[:, None] + [0, 100]
    dataset.categorical[: fraud_count // 10, 0] = 500  # Four frauds do not support a category.
    model, sampler = FraudModel(design_model(SCHEMA, 20_000)), BatchSampler(dataset, 128, np.random.default_rng(0))
    (plain,) = sampler.draw_batches(model, 1)
    batches = list(sampler.draw_batches(model, 40, swap_probability=0.5))
    for batch in batches:
        np.testing.assert_array_equal(batch.features[:, :11], plain.features[:, :11])
        np.testing.assert_array_equal(batch.is_released, batch.is_visible & (batch.embedding_rows != 500))
        assert ((batch.embedding_rows[:, 1] >= 110) == batch.labels).all()
    rows = np.concatenate([batch.embedding_rows[~batch.labels] for batch in batches])
    assert np.mean(rows[:, 0] != rows[:, 1] - 100) == pytest.approx((1 - 0.5**2) / 2, abs=0.03)
