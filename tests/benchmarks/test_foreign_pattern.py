"""A pattern that few banks have labelled, on one central model, so that the aggregation rule has no part in it."""

import dataclasses

import numpy as np
import pytest

from benchmarks.foreign_pattern import FALSE_POSITIVE_RATE, add_pattern
from volary.evaluation.blending import fit_blend
from volary.evaluation.ranking import rank_scores
from volary.fraud.adaptation.adaptation import adapt_model
from volary.fraud.adaptation.boosting import train_trees
from volary.fraud.adaptation.records import BankRecords
from volary.fraud.input.dataset import concatenate_datasets, encode_columns
from volary.fraud.input.holdout import NEWEST_COPY_COUNT, HoldoutSplit
from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.testbed.synthetic import create_generator

BANK_COUNT, LABELLING_BANK_COUNT, TRAINED_FRAUD_COUNT = 8, 3, 15
OTHER_BANKS = range(LABELLING_BANK_COUNT, BANK_COUNT)
GENERATOR = create_generator("payments", seed=1, bank_count=BANK_COUNT)


def generate_records(bank, trainer, pattern_count):
    """Return the bank's records, and `pattern_count` frauds of the new pattern."""
    columns = GENERATOR.generate_trainer_columns(bank, trainer)[0]
    rows = np.flatnonzero(~columns["is_fraud"])[:pattern_count]
    add_pattern(GENERATOR, columns, rows, np.random.default_rng([bank, trainer]))
    records = encode_columns(GENERATOR.schema, columns)
    return records.select_rows(np.setdiff1d(np.arange(len(records)), rows)), records.select_rows(rows)


def measure_recall(model, bank):
    records, frauds = generate_records(bank, 1, 200)
    threshold = rank_scores(model.compute_scores(records), records.labels).find_threshold(FALSE_POSITIVE_RATE)
    return np.mean(model.compute_scores(frauds) > threshold)


@pytest.fixture(scope="module")
def shared():
    parts = []
    for bank in range(BANK_COUNT):
        records, frauds = generate_records(bank, 0, TRAINED_FRAUD_COUNT * (bank < LABELLING_BANK_COUNT))
        parts += [records, *[frauds] * (1 + NEWEST_COPY_COUNT)]
    model = FraudModel(design_model(add_statistics(GENERATOR.schema, parts), 50_000))
    config = OptimizerConfig(name="adam", learning_rate=0.002)
    LocalOptimizer(model, concatenate_datasets(parts), np.random.default_rng(0), config).run_steps(1000)
    return model


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/adaptation.md")
def test_pattern_of_three_banks_is_caught_at_the_others(shared):
    assert np.mean([measure_recall(shared, bank) for bank in OTHER_BANKS]) > 0.8


@pytest.mark.parametrize("bank", OTHER_BANKS[1:3])
def test_variant_without_categories_raises_the_recall_of_an_adapted_model(shared, bank):
    (training, _), (validation, _) = generate_records(bank, 0, 0), generate_records(bank, 2, 0)
    records, rng = BankRecords(training, validation, 1.0, HoldoutSplit(), False), np.random.default_rng(0)
    model = adapt_model(shared, train_trees(records, rng), records, rng)
    scores = [component.compute_scores(validation) for component in model.components]
    without_variant = dataclasses.replace(model, blend=fit_blend(scores, validation.labels, 1.0))
    assert measure_recall(model, bank) > measure_recall(without_variant, bank) + 0.05
