import dataclasses
import functools

import numpy as np
import pytest

from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FEATURES_PER_NUMERIC_COLUMN, FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.memorization import MemorizationMeter
from volary.fraud.training.optimizer import LocalOptimizer

SCHEMA = FeatureSchema(numeric_columns=tuple(f"v{index}" for index in range(12)), categorical_columns=("a", "b"))


def generate_records(seed, fraud_count, legitimate_count):
    """Labels are noise."""
    rng, count = np.random.default_rng(seed), fraud_count + legitimate_count
    numeric, labels = rng.standard_normal((count, 12), np.float32), np.arange(count) < fraud_count
    return Dataset(numeric, rng.integers(3, size=(count, 2), dtype=np.uint32), labels, labels.astype(np.int16) - 1)


TRAINING, HOLDOUT = generate_records(0, 60, 2000), generate_records(1, 30, 100)


@pytest.fixture(scope="module")
def memorizing_optimizer():
    optimizer = LocalOptimizer(FraudModel(design_model(SCHEMA, 20_000)), TRAINING, np.random.default_rng(0))
    optimizer.run_steps(1500)
    return optimizer


def measure_strength(optimizer, holdout):
    meter = MemorizationMeter(optimizer.model)
    meter.set_holdout(holdout)
    return [meter.measure_strength(optimizer.sampler, 1) for _ in range(10)][-1]


def start_update(model, holdout, dataset=TRAINING, has_weight_decay=True, trainer_count=1):
    """Return the optimizer and the controller of a copy of `model`."""
    optimizer = LocalOptimizer(FraudModel(model.specification, model.flat.copy()), dataset, np.random.default_rng(0))
    optimizer.has_weight_decay, optimizer.trainer_count = has_weight_decay, trainer_count
    (controller := UpdateController(optimizer)).set_holdout(holdout)
    controller.start_update()
    return optimizer, controller


def compute_first_weight(model, holdout, **arguments):
    optimizer, controller = start_update(model, holdout, **arguments)
    optimizer.run_steps(1)
    controller.finish_update()
    return optimizer.model.layers[0][1]


def test_memorized_frauds_raise_the_strength(memorizing_optimizer):
    assert measure_strength(memorizing_optimizer, HOLDOUT) > 0.55


def test_interaction_that_the_holdout_shares_does_not_raise_the_strength(memorizing_optimizer):
    assert measure_strength(memorizing_optimizer, TRAINING) < 0.05


@pytest.mark.parametrize("holdout", [None, generate_records(1, 0, 0), generate_records(1, 1, 100)])
def test_strength_is_zero_without_two_held_out_frauds(memorizing_optimizer, holdout):
    assert measure_strength(memorizing_optimizer, holdout) == 0


@pytest.mark.parametrize(("fraud_count", "trainer_count"), [(800, 100), (5, 101), (60, 1200)])
def test_large_consortium_trains_as_without_a_holdout(memorizing_optimizer, fraud_count, trainer_count):
    frauds, legitimate = np.flatnonzero(TRAINING.labels), np.flatnonzero(~TRAINING.labels)
    dataset = TRAINING.select_rows(np.concatenate([np.resize(frauds, fraud_count), legitimate]))
    compute_weight = functools.partial(compute_first_weight, memorizing_optimizer.model, dataset=dataset)
    plain = compute_weight(None, trainer_count=trainer_count)
    np.testing.assert_array_equal(compute_weight(HOLDOUT, trainer_count=trainer_count), plain)
    assert not np.array_equal(compute_weight(HOLDOUT), compute_weight(None))


def test_strength_is_zero_if_the_scores_overflow(memorizing_optimizer):
    model = FraudModel(memorizing_optimizer.model.specification, memorizing_optimizer.model.flat * np.float32(1e20))
    assert start_update(model, HOLDOUT)[0].l1_strength == 0


def test_model_without_weight_decay_has_no_penalty(memorizing_optimizer):
    weights = [
        compute_first_weight(memorizing_optimizer.model, item, has_weight_decay=False) for item in (HOLDOUT, None)
    ]
    np.testing.assert_array_equal(*weights)


def test_penalty_spares_the_weights_of_a_column_that_the_trainer_leaves_null(memorizing_optimizer):
    model, dataset = memorizing_optimizer.model, dataclasses.replace(TRAINING, numeric=TRAINING.numeric.copy())
    dataset.numeric[:, 0] = np.nan
    penalized, plain = (compute_first_weight(model, holdout, dataset=dataset) for holdout in (HOLDOUT, None))
    assert np.abs(penalized[1:12]).sum() < np.abs(plain[1:12]).sum()
    np.testing.assert_array_equal(penalized[0], model.layers[0][1][0])


def test_batches_of_a_memorizing_model_hold_only_real_records(memorizing_optimizer):
    """A combination of values that no legitimate record has can be the sign of fraud."""
    optimizer, _ = start_update(memorizing_optimizer.model, HOLDOUT)
    records = {row.tobytes() for row in optimizer.model.encode_inputs(TRAINING)[0]}
    assert {row.tobytes() for batch in optimizer.draw_batches(8) for row in batch.features} <= records


def test_penalty_spares_a_unit_that_no_record_of_the_trainer_activates(memorizing_optimizer):
    model = FraudModel(memorizing_optimizer.model.specification, memorizing_optimizer.model.flat.copy())
    bias, weight = model.layers[0]
    bias[0] = -1000
    penalized, plain = (compute_first_weight(model, holdout) for holdout in (HOLDOUT, None))
    assert not np.array_equal(penalized, plain)
    row_count = len(SCHEMA.numeric_columns) * FEATURES_PER_NUMERIC_COLUMN
    np.testing.assert_array_equal(penalized[:row_count, 0], weight[:row_count, 0])
