import numpy as np
import pytest

from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import ColumnStatistics, FeatureSchema, Scaling
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.model.warm_start import change_schema

ROW_COUNT = 50
RNG = np.random.default_rng(0)
COLUMNS = {
    **{name: RNG.normal(size=ROW_COUNT) for name in ("age", "amount", "distance")},
    **{name: RNG.integers(4, size=ROW_COUNT) for name in ("channel", "country", "merchant")},
    "is_fraud": np.zeros(ROW_COUNT, bool),
}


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
def test_removed_and_rescaled_columns_count_as_absent(schema):
    model = create_model(create_schema("amount distance", "country merchant"))
    successor = change_schema(model, schema)
    _, embedding_rows = model.encode_inputs(encode_columns(model.specification.schema, COLUMNS))
    model.embedding[embedding_rows[:, 0]] = 0
    expected = compute_scores(model, amount=np.full(ROW_COUNT, np.nan))
    np.testing.assert_allclose(compute_scores(successor), expected, atol=1e-3)


def test_retained_columns_keep_their_statistics():
    old, new = ColumnStatistics(mean=0.5, deviation=0.7), ColumnStatistics(mean=-1, deviation=2)
    model = create_model(create_schema("amount distance", "merchant", statistics={"amount": old}))
    statistics = dict.fromkeys(["distance", "age", "amount"], new)
    successor = change_schema(model, create_schema("distance age amount", "merchant", statistics=statistics))
    assert successor.specification.schema.statistics["age"] == new
    np.testing.assert_allclose(compute_scores(successor), compute_scores(model), atol=1e-3)
