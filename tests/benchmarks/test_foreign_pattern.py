"""A pattern that few banks have labelled, on one central model, so that the aggregation rule has no part in it."""

import numpy as np
import pytest

from benchmarks.foreign_pattern import FALSE_POSITIVE_RATE, add_pattern
from volary.evaluation.ranking import rank_scores
from volary.fraud.input.dataset import concatenate_datasets, encode_columns
from volary.fraud.input.holdout import NEWEST_COPY_COUNT
from volary.fraud.input.standardization import add_statistics
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.testbed.synthetic import create_generator

BANK_COUNT, LABELLING_BANK_COUNT, TRAINED_FRAUD_COUNT = 8, 3, 15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/adaptation.md")
def test_pattern_of_three_banks_is_caught_at_the_others():
    generator, rng = create_generator("payments", seed=1, bank_count=BANK_COUNT), np.random.default_rng(0)

    def generate_records(bank, trainer, pattern_count):
        columns = generator.generate_trainer_columns(bank, trainer)[0]
        add_pattern(generator, columns, rows := np.flatnonzero(~columns["is_fraud"])[:pattern_count], rng)
        records = encode_columns(generator.schema, columns)
        return records.select_rows(np.setdiff1d(np.arange(len(records)), rows)), records.select_rows(rows)

    parts = []
    for bank in range(BANK_COUNT):
        records, frauds = generate_records(bank, 0, TRAINED_FRAUD_COUNT * (bank < LABELLING_BANK_COUNT))
        parts += [records, *[frauds] * (1 + NEWEST_COPY_COUNT)]
    model = FraudModel(design_model(add_statistics(generator.schema, parts), 50_000))
    config = OptimizerConfig(name="adam", learning_rate=0.002)
    LocalOptimizer(model, concatenate_datasets(parts), rng, config).run_steps(1000)
    recalls = []
    for bank in range(LABELLING_BANK_COUNT, BANK_COUNT):
        records, frauds = generate_records(bank, 1, 200)
        threshold = rank_scores(model.compute_scores(records), records.labels).find_threshold(FALSE_POSITIVE_RATE)
        recalls.append(np.mean(model.compute_scores(frauds) > threshold))
    assert np.mean(recalls) > 0.8
