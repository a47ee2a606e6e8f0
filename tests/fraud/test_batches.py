from dataclasses import replace

import numpy as np
import pytest

from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import (
    FRAUD_MARGIN,
    LEGITIMATE_MARGIN,
    MAX_BANK_OFFSET,
    REFERENCE_FRAUD_ODDS,
    BatchSampler,
)
from volary.testbed.synthetic import create_generator

GENERATOR = create_generator("clusters", seed=0, bank_count=4, slow_banks=[3], mean_record_count=40_000)
SPECIFICATION = design_model(GENERATOR.schema, 30_000)
DATASET = GENERATOR.generate_trainer_data(0, 0)


def test_category_is_hidden_once_in_its_occurrence_count():
    dataset = DATASET.select_rows(np.flatnonzero(~DATASET.labels)[:7])
    dataset.categorical[:, 0] = [1, 2, 2, 4, 4, 4, 4]
    batches = list(BatchSampler(dataset, 128, np.random.default_rng(0)).draw_batches(FraudModel(SPECIFICATION), 100))
    rows = np.concatenate([batch.embedding_rows[:, 0] for batch in batches])
    is_visible = np.concatenate([batch.is_visible[:, 0] for batch in batches])
    assert [is_visible[rows == row].mean() for row in (1, 2, 4)] == pytest.approx([0, 1 / 2, 3 / 4], abs=0.03)


def test_category_of_a_sampled_legitimate_row_counts_for_all_its_records():
    dataset = replace(DATASET.select_rows(np.flatnonzero(~DATASET.labels)[:1]), legitimate_weight=4.0)
    batch = BatchSampler(dataset, 128, np.random.default_rng(0)).draw_sample(FraudModel(SPECIFICATION), 4000)
    assert batch.is_visible.mean() == pytest.approx(3 / 4, abs=0.03)


@pytest.mark.parametrize(("odds_factor", "bank_offset"), [(1, 0), (3, np.log(3)), (0.001, -MAX_BANK_OFFSET)])
def test_offsets_hold_the_prior_the_margins_and_the_fraud_odds_of_the_bank(odds_factor, bank_offset):
    weight = DATASET.labels.sum() / (~DATASET.labels).sum() / (odds_factor * REFERENCE_FRAUD_ODDS)
    sampler = BatchSampler(replace(DATASET, legitimate_weight=weight), 128, np.random.default_rng(0))
    (batch,) = sampler.draw_batches(FraudModel(SPECIFICATION), 1)
    assert batch.labels.sum() == 32
    margins = np.where(batch.labels, -FRAUD_MARGIN, LEGITIMATE_MARGIN)
    np.testing.assert_allclose(batch.logit_offsets, np.log(1 / 3) + margins - bank_offset, atol=0.02)
