"""Honest trainers that differ from the others, and so lose weight."""

import datetime

import numpy as np
import pytest

from benchmarks import private_learning
from tests.testbed.test_honest_runs import generate_noisy_records, simulate_banks
from volary.fraud.input.dataset import Dataset
from volary.fraud.input.schema import FeatureSchema
from volary.protocol.privacy import PrivacyPolicy

pytestmark = [
    pytest.mark.simulation,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md"),
]

MIN_WEIGHT = 0.95


def generate_device_records(rng, row_count, has_devices):
    """A fraud shifts three columns. With `has_devices`, half of them shift the last three, which are otherwise null."""
    labels, numeric = rng.random(row_count) < 0.02, rng.standard_normal((row_count, 15), np.float32)
    patterns = np.where(has_devices & (rng.random(row_count) < 0.5), 4, rng.integers(4, size=row_count))
    numeric += np.float32(2.2) * (labels[:, None] & (np.arange(15) // 3 == patterns[:, None]))
    numeric[:, 12:] = numeric[:, 12:] if has_devices else np.nan
    return Dataset(numeric, rng.integers(50, size=(row_count, 1), dtype=np.uint32), labels, labels.astype(np.int16) - 1)


def test_banks_that_fill_columns_which_the_others_leave_null_keep_their_weight():
    rng, names = np.random.default_rng(0), tuple(f"v{index}" for index in range(15))
    schema = FeatureSchema(numeric_columns=names, categorical_columns=("country",))
    datasets = [generate_device_records(rng, 10_000, index < 9) for index in range(60)]
    fields = {"bank_count": 20, "trainers_per_bank": 3, "duration_seconds": 250.0, "checkpoint_count": 1}
    result = simulate_banks(datasets, generate_device_records(rng, 2000, True), schema, local_step_count=16, **fields)
    assert result.average_weight(range(9)) > MIN_WEIGHT


def test_trainer_with_far_more_records_than_the_others_keeps_its_weight_under_privacy(monkeypatch):
    rng, model = np.random.default_rng(0), private_learning.PrivateModel
    datasets = [generate_noisy_records(rng, 20_000) for _ in range(8)]
    factors = [200] + [10] * 7
    class_counts = {id(item): factor * np.bincount(item.labels) for item, factor in zip(datasets, factors, strict=True)}
    monkeypatch.setattr(model, "class_counts", class_counts)
    start_time = datetime.datetime.fromtimestamp(0, datetime.UTC)
    monkeypatch.setattr(model, "policy", PrivacyPolicy(start_time=start_time, lifetime_hours=0.25))
    monkeypatch.setattr(private_learning, "SAMPLE_ROW_COUNTS", (1536, 256))
    fields = {"bank_count": 8, "trainers_per_bank": 1, "duration_seconds": 800.0, "checkpoint_count": 1}
    result = simulate_banks(datasets, datasets[0], model=f"{model.__module__}:{model.__name__}", **fields)
    assert result.average_weight([0]) > MIN_WEIGHT
