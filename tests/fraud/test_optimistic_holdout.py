"""Splits by time whose figure exceeds that on later records, after an episode of fraud has ended."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.fraud.test_bank_history import FIRST_TIME, compute_average_precision, train_model
from volary.fraud.input.dataset import concatenate_datasets, encode_columns
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.records.loader import DataConfig, LocalData

OPEN_FAULT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/holdout-split.md")

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))
MAX_EXCESS = 0.05


def generate_columns(rng, days, merchant_count, compromised_days):
    """The amount is a lasting sign of fraud. On `compromised_days`, so is the first twentieth of the merchants."""
    record_days = np.repeat(days, 500)
    merchants = rng.integers(merchant_count, size=len(record_days))
    is_fraud = rng.random(len(record_days)) < 0.02
    is_compromised = (20 * merchants < merchant_count) & np.isin(record_days, compromised_days)
    return {
        "amount": rng.normal(size=len(record_days)) + 1.5 * is_fraud,
        "merchant": merchants,
        "time": FIRST_TIME + 86_400 * record_days + rng.integers(86_400, size=len(record_days)),
        "is_fraud": is_fraud | (is_compromised & (rng.random(len(record_days)) < 0.8)),
    }


def measure_excess(directory, bank_day_counts, merchant_count, compromised_days):
    """Return how far the first bank's held-out AUPRC exceeds that on its next 20 days."""
    rng, banks = np.random.default_rng(0), []
    for index, day_count in enumerate(bank_day_counts):
        columns = generate_columns(rng, range(day_count), merchant_count, compromised_days)
        pq.write_table(pa.table(columns), path := directory / f"{index}.parquet")
        banks.append(LocalData(DataConfig(path=path, time_column="time", label_maturity_days=0), SCHEMA, rng).load())
    model = FraudModel(design_model(SCHEMA, 10_000))
    train_model(model, concatenate_datasets([records.training for records in banks]), 500)
    later_days = range(bank_day_counts[0], bank_day_counts[0] + 20)
    later = encode_columns(SCHEMA, generate_columns(rng, later_days, merchant_count, compromised_days))
    held_out_auprc, later_auprc = (
        compute_average_precision(records.labels, model.compute_scores(records))
        for records in (banks[0].holdout, later)
    )
    return held_out_auprc - later_auprc


@OPEN_FAULT
def test_figure_holds_after_the_first_episode_of_a_column_with_few_values(tmp_path):
    assert measure_excess(tmp_path, [60], 20, range(45, 60)) < MAX_EXCESS


@OPEN_FAULT
def test_figure_holds_if_another_bank_has_later_records_of_the_same_merchants(tmp_path):
    assert measure_excess(tmp_path, [60, 140], 200, range(45, 60)) < MAX_EXCESS


def test_figure_holds_if_the_records_of_all_banks_end_together(tmp_path):
    assert measure_excess(tmp_path, [60, 60], 200, range(45, 60)) < MAX_EXCESS
