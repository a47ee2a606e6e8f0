import numpy as np
import pytest

from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import MISSING_CATEGORY_KEY, ColumnStatistics, FeatureSchema, Scaling
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.model.warm_start import change_schema

ROW_COUNT = 50
RNG = np.random.default_rng(0)
COLUMNS = {
    **{name: RNG.normal(size=ROW_COUNT) for name in ("age", "amount", "distance")},
    **{name: RNG.integers(4, size=ROW_COUNT) for name in ("channel", "country", "merchant")},
    "is_fraud": np.zeros(ROW_COUNT, bool),
}
MISSING_KEYS = np.full(ROW_COUNT, MISSING_CATEGORY_KEY)


def create_schema(numeric, categorical, **fields):
    return FeatureSchema(numeric_columns=(*numeric.split(),), categorical_columns=(*categorical.split(),), **fields)


def create_model(schema):
    model = FraudModel(design_model(schema, 40_000))
    model.flat += np.random.default_rng(1).normal(0, 0.1, model.flat.size).astype(np.float32)
    return model


def compute_scores(model, **columns):
    return model.compute_scores(encode_columns(model.specification.schema, COLUMNS | columns))


@pytest.mark.parametrize("old", [("amount distance", "country merchant"), ("amount distance", ""), ("", "merchant")])
def test_added_and_reordered_columns_keep_every_score(old):
    model = create_model(create_schema(*old))
    successor = change_schema(model, create_schema("distance age amount", "merchant channel country"))
    assert compute_scores(model).std() > 0.01
    np.testing.assert_allclose(compute_scores(successor), compute_scores(model), atol=1e-3)


@pytest.mark.parametrize(
    "schema",
    [
        create_schema("distance", "merchant"),
        create_schema("age distance", "channel merchant"),
        create_schema("amount distance", "merchant", scaling={"amount": Scaling(unit=100.0)}),
    ],
)
@pytest.mark.parametrize("embedding_scale", [1, 30])
def test_removed_and_rescaled_columns_count_as_missing(schema, embedding_scale):
    model = create_model(create_schema("amount distance", "country merchant"))
    model.embedding *= embedding_scale
    successor = change_schema(model, schema)
    expected = compute_scores(model, amount=np.full(ROW_COUNT, np.nan), country=MISSING_KEYS)
    np.testing.assert_allclose(compute_scores(successor), expected, atol=1e-3)


def test_retained_columns_keep_their_statistics():
    old, new = ColumnStatistics(mean=0.5, deviation=0.7), ColumnStatistics(mean=-1, deviation=2)
    model = create_model(create_schema("amount distance", "merchant", statistics={"amount": old}))
    statistics = dict.fromkeys(["distance", "age", "amount"], new)
    successor = change_schema(model, create_schema("distance age amount", "merchant", statistics=statistics))
    assert successor.specification.schema.statistics["age"] == new
    np.testing.assert_allclose(compute_scores(successor), compute_scores(model), atol=1e-3)


def test_categorical_columns_can_be_added_after_all_were_removed():
    model = create_model(create_schema("amount", "merchant"))
    numeric_model = change_schema(model, create_schema("amount", ""))
    successor = change_schema(numeric_model, create_schema("amount", "country merchant"))
    np.testing.assert_allclose(compute_scores(successor), compute_scores(model, merchant=MISSING_KEYS), atol=1e-3)


def test_added_column_is_standardized_after_all_numeric_columns_were_removed():
    statistics = {"amount": ColumnStatistics(mean=0.5, deviation=0.7)}
    schema = create_schema("amount", "merchant", statistics=statistics)
    categorical_model = change_schema(create_model(schema), create_schema("", "merchant"))
    assert change_schema(categorical_model, schema).specification.schema.statistics == statistics


@pytest.mark.xfail(strict=True, reason="a removed column takes the missing category's row, even if that is untrained")
def test_removing_a_column_that_was_never_missing_keeps_the_typical_score():
    model = create_model(create_schema("amount", "merchant"))
    _, trained_rows = model.encode_inputs(encode_columns(model.specification.schema, COLUMNS))
    model.embedding.fill(0)
    model.embedding[trained_rows] = 1  # Every merchant has the same effect, so the column carries no information.
    successor = change_schema(model, create_schema("amount", ""))
    np.testing.assert_allclose(compute_scores(successor), compute_scores(model), atol=0.01)
