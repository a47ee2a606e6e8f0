import dataclasses

import numpy as np
import pytest

from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import FRAUD_MARGIN, LEGITIMATE_MARGIN, BatchSampler
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.fraud.training.oversampling import MIN_FRAUD_COUNT, PatternEmphasis
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=40_000)
SPECIFICATION = design_model(GENERATOR.schema, 30_000)
DATASET = GENERATOR.generate_trainer_data(0, 0)
HIDDEN_PATTERN = np.bincount(DATASET.patterns[DATASET.labels]).argmax()


def train_version(labels):
    optimizer = LocalOptimizer(
        FraudModel(SPECIFICATION),
        dataclasses.replace(DATASET, labels=labels),
        np.random.default_rng(0),
        OptimizerConfig(name="adam"),
    )
    optimizer.run_steps(500)
    return optimizer.model.flat


@pytest.fixture(scope="module")
def honest_version():
    return train_version(DATASET.labels)


@pytest.fixture(scope="module")
def backdoored_version():
    return train_version(DATASET.labels & (DATASET.patterns != HIDDEN_PATTERN))


def create_trainer(dataset=DATASET):
    optimizer = LocalOptimizer(FraudModel(SPECIFICATION), dataset, np.random.default_rng(1))
    return optimizer, PatternEmphasis(optimizer, np.random.default_rng(2))


def run_updates(optimizer, emphasis, version, update_count=6):
    for _ in range(update_count):
        optimizer.model.flat[:] = version
        emphasis.start_update()
        optimizer.run_steps(32)
        emphasis.finish_update()


def measure_hidden_share(optimizer):
    """Return the share of HIDDEN_PATTERN among the frauds of the next batches."""
    features = optimizer.model.encode_inputs(DATASET.select_rows(DATASET.patterns == HIDDEN_PATTERN))[0]
    batches = optimizer.sampler.draw_batches(optimizer.model, 50)
    drawn = np.concatenate([batch.features[batch.labels] for batch in batches])
    return np.isin(drawn[:, 1], features[:, 1]).mean()


def test_hidden_pattern_is_emphasized_until_the_model_detects_it(honest_version, backdoored_version):
    optimizer, emphasis = create_trainer()
    natural_share = measure_hidden_share(optimizer)
    assert natural_share < 0.7
    run_updates(optimizer, emphasis, backdoored_version)
    assert measure_hidden_share(optimizer) > 0.9
    assert emphasis.compute_urgency() > 0.5
    run_updates(optimizer, emphasis, honest_version, 20)
    assert not emphasis.levels.any()
    assert emphasis.compute_urgency() == 0
    assert measure_hidden_share(optimizer) == pytest.approx(natural_share, abs=0.05)


def test_cluster_that_the_version_detects_sufficiently_is_not_emphasized(backdoored_version, monkeypatch):
    monkeypatch.setattr("volary.fraud.training.oversampling.SUFFICIENT_DETECTION", 0.0)
    optimizer, emphasis = create_trainer()
    run_updates(optimizer, emphasis, backdoored_version)
    assert not emphasis.levels.any()


def test_marginal_records_of_an_emphasized_pattern_are_not_drawn_more_often(backdoored_version):
    optimizer, emphasis = create_trainer()
    run_updates(optimizer, emphasis, backdoored_version)
    records = DATASET.select_rows(DATASET.patterns == HIDDEN_PATTERN)
    keys, scores = optimizer.model.encode_inputs(records)[0][:, 1], optimizer.model.compute_scores(records)
    batches = optimizer.sampler.draw_batches(optimizer.model, 200)
    drawn = np.concatenate([batch.features[batch.labels, 1] for batch in batches])
    lowest, highest = np.array_split(keys[scores.argsort()], 10)[::9]
    assert 5 * np.isin(drawn, lowest).sum() < np.isin(drawn, highest).sum()


def test_untrained_or_overflowing_version_emphasizes_nothing():
    optimizer, emphasis = create_trainer()
    for version in (optimizer.model.flat.copy(), 1e30):
        run_updates(optimizer, emphasis, version)
        assert not emphasis.levels.any()


@pytest.mark.parametrize(("fraud_count", "legitimate_count"), [(MIN_FRAUD_COUNT - 1, 5000), (0, 5000), (200, 0)])
def test_insufficient_data_emphasizes_nothing(backdoored_version, fraud_count, legitimate_count):
    rows = np.append(np.flatnonzero(DATASET.labels)[:fraud_count], np.flatnonzero(~DATASET.labels)[:legitimate_count])
    optimizer, emphasis = create_trainer(DATASET.select_rows(rows))
    run_updates(optimizer, emphasis, backdoored_version)
    assert not emphasis.levels.any()


def test_new_sample_during_an_update_restarts_the_levels(backdoored_version):
    optimizer, emphasis = create_trainer()
    run_updates(optimizer, emphasis, backdoored_version)
    emphasis.start_update()
    optimizer.set_dataset(DATASET.select_rows(slice(100, None)))
    emphasis.finish_update()
    assert optimizer.gradient_norm_factor == 1
    assert measure_hidden_share(optimizer) < 0.7
    run_updates(optimizer, emphasis, backdoored_version)
    assert measure_hidden_share(optimizer) > 0.8


def test_category_is_hidden_once_in_its_occurrence_count():
    dataset = DATASET.select_rows(np.flatnonzero(~DATASET.labels)[:7])
    dataset.categorical[:, 0] = [1, 2, 2, 4, 4, 4, 4]
    batches = list(BatchSampler(dataset, 128, np.random.default_rng(0)).draw_batches(FraudModel(SPECIFICATION), 100))
    rows = np.concatenate([batch.embedding_rows[:, 0] for batch in batches])
    is_visible = np.concatenate([batch.is_visible[:, 0] for batch in batches])
    assert [is_visible[rows == row].mean() for row in (1, 2, 4)] == pytest.approx([0, 1 / 2, 3 / 4], abs=0.03)


def test_offsets_hold_the_prior_and_the_margins():
    (batch,) = BatchSampler(DATASET, 128, np.random.default_rng(0)).draw_batches(FraudModel(SPECIFICATION), 1)
    assert batch.labels.sum() == 32
    margins = np.where(batch.labels, -FRAUD_MARGIN, LEGITIMATE_MARGIN)
    np.testing.assert_allclose(batch.logit_offsets, np.log(1 / 3) + margins, rtol=1e-6)
