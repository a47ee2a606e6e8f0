import numpy as np
import pytest

from volary.fraud.input.dataset import allocate_dataset, concatenate_datasets
from volary.fraud.input.holdout import NEWEST_COPY_COUNT
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.batches import BatchSampler
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer
from volary.privacy.support import FRAUD_COUNT_RANGE

SCHEMA = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant",))
COMMON_MERCHANT, MERCHANT = 1, 2
MIN_FRAUD_COUNT, MAX_FRAUD_COUNT = FRAUD_COUNT_RANGE


def create_records(merchant, fraud_count, legitimate_count):
    records = allocate_dataset(SCHEMA, fraud_count + legitimate_count)
    records.numeric[:] = np.random.default_rng(merchant).standard_normal(records.numeric.shape)
    records.categorical[:], records.labels[:fraud_count] = merchant, True
    return records


def list_changed_rows(*parts):
    """The common merchant has one fraud per 20 legitimate records."""
    model = FraudModel(design_model(SCHEMA, 20_000))
    dataset, base = concatenate_datasets([create_records(COMMON_MERCHANT, 200, 4000), *parts]), model.embedding.copy()
    optimizer = LocalOptimizer(model, dataset, np.random.default_rng(0))
    controller = UpdateController(optimizer)
    controller.start_update()
    optimizer.run_steps(100)
    controller.finish_update()
    return np.flatnonzero((model.embedding != base).any(axis=1)).tolist()


@pytest.mark.parametrize("fraud_count", [0, 1, MIN_FRAUD_COUNT - 1])
def test_update_omits_merchant_with_few_frauds(fraud_count):
    assert list_changed_rows(create_records(MERCHANT, fraud_count, 30)) == [COMMON_MERCHANT]


@pytest.mark.parametrize(("fraud_count", "legitimate_count"), [(MIN_FRAUD_COUNT, 0), (0, 50)])
def test_update_has_merchant_with_many_frauds_or_legitimate_records(fraud_count, legitimate_count):
    assert list_changed_rows(create_records(MERCHANT, fraud_count, legitimate_count)) == [COMMON_MERCHANT, MERCHANT]


@pytest.mark.parametrize("fraud_count", [MAX_FRAUD_COUNT - 1, MAX_FRAUD_COUNT])
def test_trainer_with_more_frauds_needs_more_of_a_merchant(fraud_count):
    rows = list_changed_rows(create_records(3, 5000, 100_000), create_records(MERCHANT, fraud_count, 0))
    assert (MERCHANT in rows) == (fraud_count == MAX_FRAUD_COUNT)


def test_copies_of_the_newest_frauds_count_once():
    frauds = create_records(MERCHANT, MIN_FRAUD_COUNT - 1, 0)
    assert list_changed_rows(*[frauds] * (1 + NEWEST_COPY_COUNT)) == [COMMON_MERCHANT]


def test_oversampled_fraud_counts_once():
    assert list_changed_rows(*[create_records(MERCHANT, 1, 0)] * 100) == [COMMON_MERCHANT]


def list_released_merchants(numeric_columns, frauds):
    """`frauds` has the merchant and the card of each. All have the same numbers."""
    schema = FeatureSchema(numeric_columns=numeric_columns, categorical_columns=("merchant", "card"))
    records = allocate_dataset(schema, len(frauds) + 1000)
    records.numeric[:], records.categorical[:] = 1, COMMON_MERCHANT
    records.categorical[: len(frauds)], records.labels[: len(frauds)] = frauds, True
    sampler = BatchSampler(records, 256, np.random.default_rng(0))
    batch = sampler.draw_sample(FraudModel(design_model(schema, 20_000)), 256)
    return [COMMON_MERCHANT] + [MERCHANT] * bool(batch.is_released[batch.labels, 0].any())


def test_copies_with_substituted_identifiers_count_once():
    assert list_released_merchants(("amount",), [(MERCHANT, card) for card in range(100)]) == [COMMON_MERCHANT]


def test_many_equal_frauds_support_their_merchant_without_numeric_columns():
    assert list_released_merchants((), [(MERCHANT, 7)] * 100) == [COMMON_MERCHANT, MERCHANT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="copies cannot be told from distinct equal records")
def test_oversampled_fraud_counts_once_without_numeric_columns():
    assert list_released_merchants((), [(MERCHANT, 7)] * 25) == [COMMON_MERCHANT]
