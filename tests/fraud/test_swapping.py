import numpy as np
import pytest

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.swapping import SwapSchedule, find_independent_columns

SCHEMA = FeatureSchema(numeric_columns=tuple(f"v{index}" for index in range(12)), categorical_columns=("a", "b"))


def generate_records(seed, fraud_count, legitimate_count):
    """Labels are noise."""
    rng, count = np.random.default_rng(seed), fraud_count + legitimate_count
    numeric, labels = rng.standard_normal((count, 12), np.float32), np.arange(count) < fraud_count
    return Dataset(numeric, rng.integers(3, size=(count, 2), dtype=np.uint32), labels, labels.astype(np.int16) - 1)


def train_model(dataset):
    optimizer = LocalOptimizer(FraudModel(design_model(SCHEMA, 20_000)), dataset, np.random.default_rng(0))
    optimizer.run_steps(1500)
    return optimizer


def measure_probability(optimizer, holdout, trainer_count=1):
    schedule = SwapSchedule(optimizer.model)
    schedule.set_holdout(holdout)
    probabilities = [schedule.measure_probabilities(optimizer.sampler, trainer_count) for _ in range(10)][-1]
    return 0 if probabilities is None else probabilities.max()


@pytest.fixture(scope="module")
def memorizing_optimizer():
    return train_model(generate_records(0, 60, 2000))


def test_memorized_frauds_are_swapped(memorizing_optimizer):
    assert measure_probability(memorizing_optimizer, generate_records(1, 30, 100)) > 0.4


def test_interaction_that_the_holdout_shares_is_not_swapped(memorizing_optimizer):
    assert measure_probability(memorizing_optimizer, memorizing_optimizer.dataset) < 0.05


@pytest.mark.parametrize("is_fraud", [False, True])
def test_columns_that_are_related_in_either_class_are_not_swapped(is_fraud):
    dataset = generate_records(0, 60, 2000)
    dataset.numeric[dataset.labels == is_fraud, 1] = dataset.numeric[dataset.labels == is_fraud, 0]
    schedule = SwapSchedule((optimizer := train_model(dataset)).model)
    schedule.set_holdout(generate_records(1, 30, 100))
    assert np.flatnonzero(schedule.measure_probabilities(optimizer.sampler, 1) == 0).tolist() == [0, 1]


@pytest.mark.parametrize(
    ("relation", "expected"),
    [
        ("none", []),
        ("copied_records", []),
        ("few_values", list(range(14))),
        ("weak", [0, 1]),
        ("periodic", [0, 1]),
        ("spread", [0, 1]),
        ("sum", [0, 1, 2]),
        ("nulls", [0, 1]),
        ("amount_by_merchant", [0, 12]),
        ("categories", [12, 13]),
    ],
)
def test_dependent_columns_are_found(relation, expected):
    dataset, rng = generate_records(0, 0, 4000), np.random.default_rng(1)
    numeric, merchants = dataset.numeric, rng.integers(1000, size=len(dataset))
    dataset.categorical[:, 0] = merchants
    match relation:
        case "copied_records":
            dataset = dataset.select_rows(np.concatenate([np.arange(len(dataset)), np.arange(800) // 4]))
        case "few_values":
            numeric[:] = np.sign(numeric[:, :1])
        case "weak":
            numeric[:, 1] += 0.2 * numeric[:, 0]
        case "periodic":
            numeric[:, 1] = np.sin(20 * numeric[:, 0])
        case "spread":
            numeric[:, 1] *= numeric[:, 0]
        case "sum":
            numeric[:, 2] = numeric[:, 0] + numeric[:, 1]
        case "nulls":
            numeric[merchants < 200, :2] = np.nan
            dataset.categorical[:, 0] = rng.permutation(merchants)
        case "amount_by_merchant":
            numeric[:, 0] += rng.standard_normal(1000)[merchants]
        case "categories":
            dataset.categorical[:, 1] = rng.integers(50, size=1000)[merchants]
    assert np.flatnonzero(~find_independent_columns(dataset, np.arange(len(dataset)), rng)).tolist() == expected


@pytest.mark.parametrize("is_numeric", [False, True])
@pytest.mark.parametrize(
    "share",
    [0.01, 0.005, pytest.param(0.0005, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="too rare"))],
)
def test_dependence_within_a_rare_category_or_a_tail_is_found(share, is_numeric):
    dataset = generate_records(2, 0, 50_000)
    is_rare = dataset.numeric[:, 1] > np.quantile(dataset.numeric[:, 1], 1 - share)
    dataset.numeric[is_rare, 0] -= 6
    if not is_numeric:
        dataset.categorical[is_rare, 0] = 3
        dataset.numeric[:, 1] = np.random.default_rng(3).standard_normal(len(dataset))
    is_independent = find_independent_columns(dataset, np.arange(len(dataset)), np.random.default_rng(0))
    assert np.flatnonzero(~is_independent).tolist() == [0, 1 if is_numeric else 12]


def test_trainer_with_few_legitimate_records_swaps_nothing():
    assert measure_probability(train_model(generate_records(0, 60, 500)), generate_records(1, 30, 100)) == 0


@pytest.mark.parametrize("holdout", [None, generate_records(1, 0, 0), generate_records(1, 1, 100)])
def test_nothing_is_swapped_without_two_held_out_frauds(memorizing_optimizer, holdout):
    assert measure_probability(memorizing_optimizer, holdout) == 0


def test_nothing_is_swapped_in_a_consortium_with_many_frauds(memorizing_optimizer):
    assert measure_probability(memorizing_optimizer, generate_records(1, 30, 100), trainer_count=2000) == 0


def test_overflowing_version_does_not_end_the_swaps(memorizing_optimizer):
    model = FraudModel(memorizing_optimizer.model.specification, np.full_like(memorizing_optimizer.model.flat, 1e30))
    schedule = SwapSchedule(model)
    schedule.set_holdout(generate_records(1, 30, 100))
    assert schedule.measure_probabilities(memorizing_optimizer.sampler, 1) is None
    model.flat[:] = memorizing_optimizer.model.flat
    assert schedule.measure_probabilities(memorizing_optimizer.sampler, 1).max() > 0.1


def test_only_the_steps_of_an_update_swap(memorizing_optimizer):
    controller = UpdateController(memorizing_optimizer)
    controller.set_holdout(generate_records(1, 30, 100))
    controller.start_update()
    assert memorizing_optimizer.swap_probabilities.max() > 0.1
    controller.finish_update()
    assert memorizing_optimizer.swap_probabilities is None


@pytest.mark.parametrize("fraud_count", [0, 40])
def test_swapped_values_keep_their_class_column_and_support(fraud_count):
    dataset = generate_records(0, fraud_count, 4000)
    dataset.numeric[:, :11] = np.where(dataset.labels, 1.0, -1.0)[:, None] * np.linspace(0.1, 1.1, 11)
    groups = np.arange(len(dataset)) % 2
    dataset.categorical[:] = np.where(dataset.labels, 10, 0)[:, None] + groups[:, None] + [0, 100]
    dataset.categorical[: fraud_count // 10, 0] = 500  # Four frauds do not support a category.
    model, sampler = FraudModel(design_model(SCHEMA, 20_000)), BatchSampler(dataset, 128, np.random.default_rng(0))
    (plain,) = sampler.draw_batches(model, 1)
    batches = list(sampler.draw_batches(model, 40, swap_probabilities=np.full(14, 0.5, np.float32)))
    for batch in batches:
        np.testing.assert_array_equal(batch.features[:, :11], plain.features[:, :11])
        np.testing.assert_array_equal(batch.is_released, batch.is_visible & (batch.embedding_rows != 500))
        assert ((batch.embedding_rows[:, 1] >= 110) == batch.labels).all()
    rows = np.concatenate([batch.embedding_rows[~batch.labels] for batch in batches])
    assert np.mean(rows[:, 0] != rows[:, 1] - 100) == pytest.approx((1 - 0.5**2) / 2, abs=0.03)
