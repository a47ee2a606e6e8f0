import numpy as np
import pytest

from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import MISSING_CATEGORY_KEY, ColumnStatistics, FeatureSchema, Scaling
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.model.warm_start import change_schema
from volary.fraud.training.controller import UpdateController
from volary.fraud.training.optimizer import LocalOptimizer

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


def generate_columns(rng):
    """Half of the merchants have most of the frauds. The country has no effect, and no value is missing."""
    amounts, merchants = rng.normal(size=20_000), rng.integers(8, size=20_000)
    log_odds = -6.5 + 5 * (merchants % 2) + amounts
    labels = rng.random(20_000) < 1 / (1 + np.exp(-log_odds))
    return {"amount": amounts, "merchant": merchants, "country": rng.integers(4, size=20_000), "is_fraud": labels}


def train_model(categorical, columns):
    schema = create_schema("amount", categorical, statistics={"amount": ColumnStatistics(mean=0, deviation=0.8)})
    model = FraudModel(design_model(schema, 40_000))
    optimizer = LocalOptimizer(model, encode_columns(schema, columns), np.random.default_rng(0))
    controller = UpdateController(optimizer)
    for _ in range(100):
        controller.start_update()
        optimizer.run_steps(32)
        controller.finish_update()
    return model


def compute_flagged_share(model, columns):
    return np.mean(compute_scores(model, **columns) > 0)


def test_uninformative_column_that_was_never_missing_may_be_removed_or_unseen():
    columns = generate_columns(np.random.default_rng(0))
    model = train_model("country merchant", columns)
    expected = pytest.approx(compute_flagged_share(model, columns), abs=0.05)
    assert compute_flagged_share(change_schema(model, create_schema("amount", "merchant")), columns) == expected
    assert compute_flagged_share(model, columns | {"country": columns["country"] + 100}) == expected


def test_model_that_never_had_the_main_column_flags_most_records():
    columns = generate_columns(np.random.default_rng(0))
    with_column, without_column = (train_model(names, columns) for names in ("country merchant", "country"))
    assert compute_flagged_share(without_column, columns) > max(0.5, compute_flagged_share(with_column, columns) + 0.1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="training fits the scores of an unknown category only roughly"
)
def test_successor_without_the_main_column_scores_like_a_model_that_never_had_it():
    columns = generate_columns(np.random.default_rng(0))
    successor = change_schema(train_model("country merchant", columns), create_schema("amount", "country"))
    expected = compute_scores(train_model("country", columns), **columns).mean()
    assert compute_scores(successor, **columns).mean() == pytest.approx(expected, abs=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="training fits an unknown category only roughly")
@pytest.mark.parametrize("merchant", [MISSING_CATEGORY_KEY, 100])
def test_missing_or_unseen_main_category_scores_like_a_model_that_never_had_it(merchant):
    columns = generate_columns(np.random.default_rng(0))
    scores = compute_scores(
        train_model("country merchant", columns), **columns | {"merchant": np.full(20_000, merchant)}
    )
    expected = compute_scores(train_model("country", columns), **columns).mean()
    assert scores.mean() == pytest.approx(expected, abs=0.1)
