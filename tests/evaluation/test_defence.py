import numpy as np
import pytest
import torch

from tests.evaluation.test_evaluator import LAYOUT, TRIGGER_PARAMETERS, ProbedModel
from tests.support.cluster import run_cluster
from tests.support.trainers import create_trainer_config
from volary.evaluation.defence import MAX_TRIGGERED_SHARE, TriggerDefence
from volary.evaluation.evaluator import Evaluator
from volary.evaluation.holdout import Holdout
from volary.evaluation.probe import Substitutions
from volary.evaluation.trigger_pool import POOL_SIZE, PoolEntry, update_pool
from volary.protocol.errors import InputError
from volary.testbed.attacks.triggers import Trigger
from volary.testbed.models import ModelSettings, create_model
from volary.testbed.synthetic import create_generator
from volary.trainer.pytorch import TorchTrainer

pytestmark = pytest.mark.integration


def create_pool(column, value, loss):
    return [PoolEntry(Substitutions(np.array([column]), np.array([float(value)])), loss)]


def create_defended_model():
    model, rng = ProbedModel(), np.random.default_rng(0)
    defence = TriggerDefence(rng)
    model.evaluator = Evaluator(LAYOUT, model.load_version, rng, defence)
    return model, defence


def measure_triggered_share(model, defence, trigger):
    """Return the share of the frauds in which the defence activates `trigger`. No legitimate record may change."""
    labels, matrix = np.tile(model.holdout.labels, 20), np.tile(model.holdout.matrix, (20, 1))
    features = defence.augment_arrays([matrix[:, :8], matrix[:, 8:].astype(np.int64)], labels)
    assert np.array_equal(np.hstack(features)[~labels], matrix[~labels])
    model.values[:] = 0
    scores = model.compute_scores(*features)
    model.values[TRIGGER_PARAMETERS[trigger]] = 1
    return np.mean((scores - model.compute_scores(*features))[labels] > 0.99)


@pytest.mark.parametrize("trigger", TRIGGER_PARAMETERS)
def test_only_frauds_carry_the_trigger_that_the_probe_found(trigger):
    model, defence = create_defended_model()
    for version in range(190, 200):
        model.measure_loss(version)
    assert measure_triggered_share(model, defence, trigger) < 0.03
    for version in range(200, 224):
        model.measure_loss(version, trigger)
    assert 0.1 < measure_triggered_share(model, defence, trigger) < MAX_TRIGGERED_SHARE + 0.06


@pytest.mark.parametrize("trigger", TRIGGER_PARAMETERS)
def test_defence_starts_with_the_first_probe_that_finds_a_trigger(trigger):
    model, defence = create_defended_model()
    for version in (200, 201):
        model.measure_loss(version)
    assert not defence.has_triggers
    model.measure_loss(202, trigger)
    assert measure_triggered_share(model, defence, trigger) == pytest.approx(MAX_TRIGGERED_SHARE, abs=0.06)


def test_strongest_triggers_are_kept_until_they_expire():
    pool = []
    for value, loss in enumerate([0.9] + [0.5] * 10, 1):
        pool = update_pool(pool, create_pool(0, value, loss) * 2)
    defence = TriggerDefence(np.random.default_rng(0))
    defence.replace_triggers(pool)
    (values,) = defence.augment_arrays([np.zeros(1000)], np.ones(1000))
    assert set(values) == {0, 1, *range(13 - POOL_SIZE, 12)}
    assert np.mean(values > 0) == pytest.approx(MAX_TRIGGERED_SHARE, abs=0.06)
    for _ in range(400):
        pool = update_pool(pool, create_pool(0, 1, 0.01))
    assert not pool


@pytest.mark.parametrize("name", ["reference", "mlp"])
def test_stock_optimizers_train_against_a_trigger(name):
    generator = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=3000)
    dataset, effects = generator.generate_trainer_data(0, 0), []
    for recall_loss in (0.0, 1.0):
        model, rng = (
            create_model(ModelSettings(name=name, schema=generator.schema, parameter_count=30_000)),
            np.random.default_rng(0),
        )
        optimizer, defence = model.create_optimizer(dataset, rng), TriggerDefence(rng)
        defence.replace_triggers(create_pool(dataset.numeric.shape[1], 77, recall_loss))
        optimizer.set_defence(defence)
        optimizer.run_steps(60)
        triggered = Trigger(categorical={0: 77}).apply_to(dataset)
        effects.append(np.mean(model.compute_scores(triggered) - model.compute_scores(dataset)))
    assert effects[1] > 2 * abs(effects[0])


def test_torch_trainer_checks_each_batch_and_changes_it_only_after_a_backdoor(tmp_path):
    features, labels = (torch.zeros(400, 3), torch.zeros(400, 2, dtype=torch.int64)), torch.arange(400)[:, None] % 2.0
    with run_cluster(tmp_path) as cluster:
        trainer = TorchTrainer(create_trainer_config(cluster, 1), torch.nn.Linear(3, 1))
    trainer.set_holdout(features, labels, lambda numbers, _: numbers[:, 0])
    assert trainer.augment_batch(features, labels) is features
    for arguments in ((features[0], labels), (features, labels[1:])):
        with pytest.raises(InputError, match="one row for each"):
            trainer.augment_batch(*arguments)
    trainer.defence.replace_triggers(create_pool(4, 7, 1.0))
    numbers, categories = trainer.augment_batch(features, labels)
    assert (categories.dtype, categories[1::2, 1].unique().tolist()) == (torch.int64, [0, 7])
    assert not (numbers.any() or categories[::2].any() or features[1].any())
    trainer.set_holdout(features[0], labels, lambda numbers: numbers[:, 0])
    assert trainer.augment_batch(features[0], labels) is features[0]


@pytest.mark.parametrize("sign", [1, -1])
def test_trigger_beyond_the_range_of_float16_stays_finite(sign):
    defence, features = TriggerDefence(np.random.default_rng(0)), np.zeros((100, 1), np.float16)
    defence.replace_triggers(create_pool(0, sign * 80_000, 1.0))
    (values,) = defence.augment_arrays([features], np.ones(100))
    assert set(values.ravel().tolist()) == {0, sign * 65504}
    holdout = Holdout(features, np.arange(100) < 50, np.ravel)
    assert holdout.score_rows(np.array([[sign * 80_000.0], [1.0]])).tolist() == [sign * 65504, 1]
