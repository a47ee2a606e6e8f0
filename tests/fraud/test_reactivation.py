import numpy as np
import pytest

from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.fraud.training.reactivation import PROBE_ROW_COUNT, reactivate_units
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=5000)
SPECIFICATION = design_model(GENERATOR.schema, 30_000)
DATASET = GENERATOR.generate_trainer_data(0, 0)


def draw_probes(model):
    return BatchSampler(DATASET, 128, np.random.default_rng(0)).draw_sample(model, PROBE_ROW_COUNT)


def measure_active_shares(model, layer_index):
    return (model.compute_activations(*model.encode_inputs(DATASET))[layer_index + 1] > 0).mean(axis=0)


@pytest.mark.parametrize("layer_index", [0, 1])
def test_updates_reactivate_a_unit_that_has_no_gradient(layer_index):
    model, rng = FraudModel(SPECIFICATION), np.random.default_rng(0)
    model.layers[layer_index][0][5] = -30
    optimizer = LocalOptimizer(model, DATASET, rng)
    optimizer.run_steps(100)
    assert measure_active_shares(model, layer_index)[5] == 0
    controller = UpdateController(optimizer, rng)
    for _ in range(20):
        controller.start_update()
        controller.finish_update()
    assert measure_active_shares(model, layer_index)[5] > 0


def test_units_that_are_often_active_are_unchanged():
    model, original = FraudModel(SPECIFICATION), FraudModel(SPECIFICATION)
    is_often_active = measure_active_shares(model, 0) > 0.2
    reactivate_units(model, draw_probes(model))
    assert is_often_active.sum() > 20
    assert np.array_equal(model.layers[0][1][:, is_often_active], original.layers[0][1][:, is_often_active])


def test_overflowing_model_stays_finite():
    model = FraudModel(SPECIFICATION)
    model.dense *= 1e30
    reactivate_units(model, draw_probes(model))
    assert np.isfinite(model.flat).all()
