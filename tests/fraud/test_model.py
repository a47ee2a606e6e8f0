import dataclasses
from pathlib import Path

import msgspec
import numpy as np
import pytest
import safetensors.numpy

from volary.codec.layout import Layout
from volary.fraud.evaluation.metrics import evaluate_model
from volary.fraud.input.dataset import encode_columns
from volary.fraud.input.schema import FeatureSchema, Scaling, compute_text_keys, expand_numbers, hash_categories
from volary.fraud.model.files import create_initial_model, load_model, save_model
from volary.fraud.model.network import (
    MAX_EMBEDDING_NORMS,
    FraudModel,
    decode_specification,
    design_model,
    encode_specification,
)
from volary.fraud.training.loss import FRAUD_WEIGHT, MAX_LOGIT_ERROR, SLOPE_PER_LOGIT, compute_errors
from volary.fraud.training.optimizer import LocalOptimizer, OptimizerConfig
from volary.protocol.errors import InputError

MIXED = FeatureSchema(numeric_columns=("amount",), categorical_columns=("merchant", "country"))
NUMERIC = FeatureSchema(numeric_columns=("amount",))
CATEGORICAL = FeatureSchema(categorical_columns=("merchant",))


def create_dataset(schema, scale=1.0, seed=0, row_count=4000):
    """Fraud has 3 times the amount, and uses merchants 0 to 4."""
    rng = np.random.default_rng(seed)
    labels = rng.random(row_count) < 0.03
    columns = {
        "amount": scale * rng.lognormal(0, 0.2, row_count) * np.where(labels, 3, 1),
        "merchant": np.where(labels, rng.integers(5, size=row_count), rng.integers(5, 200, row_count)),
        "country": rng.integers(2, size=row_count),
        "is_fraud": labels,
    }
    return encode_columns(schema, columns)


def create_optimizer(dataset, schema=MIXED, name="sgd"):
    model = FraudModel(design_model(schema, 10_000))
    return LocalOptimizer(model, dataset, np.random.default_rng(0), OptimizerConfig(name=name))


@pytest.mark.parametrize("schema", [MIXED, NUMERIC, CATEGORICAL])
@pytest.mark.parametrize("parameter_count", [30_000, 1_000_000, 50_000_000])
def test_model_has_the_requested_size(schema, parameter_count):
    specification = design_model(schema, parameter_count)
    assert parameter_count <= specification.parameter_count < 1.02 * parameter_count
    assert decode_specification(encode_specification(specification)) == specification


def test_parameters_beyond_a_million_go_to_the_embedding_table():
    assert design_model(MIXED, 50_000_000).hidden_widths == design_model(MIXED, 1_000_000).hidden_widths == (128, 64)


@pytest.mark.parametrize("parameter_count", [0, 1000, 10**12])
def test_impossible_size_is_refused(parameter_count):
    with pytest.raises(InputError, match="parameter_count"):
        design_model(MIXED, parameter_count)


def test_version_zero_depends_only_on_the_seed_and_matches_the_codec_layout():
    first, second, other = (FraudModel(design_model(MIXED, 10_000, seed)) for seed in (1, 1, 2))
    assert first.flat.tobytes() == second.flat.tobytes() != other.flat.tobytes()
    assert np.array_equal(Layout.from_tensors(first.tensors).flatten(first.tensors), first.flat)


def test_category_hashes_never_change():
    """Banks on different releases must select the same embedding rows."""
    assert hash_categories("Merchant", np.array([0, -1])).tolist() == [2134453823, 2069219330]
    assert compute_text_keys([""]).tobytes().hex() == "af1349b9f5f9a1a6"


def test_features_are_bounded_and_distinguish_missing_from_zero():
    values = np.array([np.nan, 0, 1e-300, -1e9, 1.7e308])
    schema = FeatureSchema(numeric_columns=("amount",), scaling={"amount": Scaling(unit=1e-3)})
    features = expand_numbers(encode_columns(schema, {"amount": values}).numeric)
    assert (np.abs(features) <= 2).all()
    assert features[:2].tolist() == [[0, 0, 1], [0, 0, 0]]


def test_loss_is_convex_and_its_slope_grows_up_to_a_limit():
    logits = np.linspace(-30, 30, 601, dtype=np.float32)
    legitimate, fraud = (compute_errors(logits, np.full(len(logits), label)) for label in (False, True))
    assert (np.diff(legitimate) >= 0).all()
    max_slope = 1 + SLOPE_PER_LOGIT * MAX_LOGIT_ERROR
    assert legitimate[[0, 300, 500, 600]] == pytest.approx([0, 0.5, max_slope, max_slope], abs=1e-5)
    assert fraud == pytest.approx(-FRAUD_WEIGHT * legitimate[::-1], abs=1e-5)


@pytest.mark.parametrize("format_version", [2, 3])
def test_gradients_match_finite_differences(format_version):
    model = FraudModel(msgspec.structs.replace(design_model(MIXED, 10_000), format_version=format_version))
    model.tensors["layer2.weight"][::2] *= -1
    optimizer = LocalOptimizer(model, create_dataset(MIXED, row_count=512), np.random.default_rng(0))
    gradient = np.zeros_like(model.flat)
    (batch,) = optimizer.sampler.draw_batches(model, 1)
    batch.is_visible[::3, 0] = False
    features, rows, is_visible, labels, logit_offsets, *_ = batch
    layers = model.split_layers(gradient[model.embedding.size :])
    input_gradient = optimizer.compute_gradients(batch, layers).reshape(*rows.shape, -1)
    np.add.at(FraudModel(model.specification, gradient).embedding, rows[is_visible], input_gradient[is_visible])

    def compute_logits(flat):
        outputs = FraudModel(model.specification, flat).compute_activations(features, rows, is_visible)[-1]
        return outputs[:, 0] + logit_offsets

    def compute_loss(flat):
        """To first order in the logits."""
        return np.mean(compute_errors(compute_logits(model.flat), labels) * compute_logits(flat))

    for name in model.tensors:
        direction = FraudModel(model.specification, np.zeros(model.flat.size))
        direction.tensors[name][:] = np.random.default_rng(0).normal(0, 1e-8, model.tensors[name].shape)
        difference = compute_loss(model.flat + direction.flat) - compute_loss(model.flat - direction.flat)
        assert difference / 2 == pytest.approx(gradient @ direction.flat, rel=1e-3), name


@pytest.mark.parametrize("name", ["sgd", "adam"])
@pytest.mark.parametrize(("schema", "scale"), [(MIXED, 1), (CATEGORICAL, 1), (NUMERIC, 1), (NUMERIC, 1e9)])
def test_training_separates_imbalanced_classes_at_any_scale(name, schema, scale):
    optimizer = create_optimizer(create_dataset(schema, scale), schema, name)
    optimizer.run_steps(300)
    metrics = evaluate_model(optimizer.model, create_dataset(schema, scale, seed=1))
    assert metrics.auprc > 0.95
    assert metrics.balanced_accuracy > 0.95


@pytest.mark.parametrize("name", ["sgd", "adam"])
def test_update_touches_only_embedding_rows_of_repeated_categories(name):
    dataset = create_dataset(MIXED, row_count=50)
    optimizer = create_optimizer(dataset, name=name)
    model = optimizer.model
    update = FraudModel(model.specification, optimizer.compute_update(model.flat.copy()))
    hashes, counts = np.unique(dataset.categorical, return_counts=True)
    assert counts.min() == 1
    assert set(np.flatnonzero(update.embedding.any(axis=1))) == set(hashes[counts > 1] % len(model.embedding))


@pytest.mark.parametrize("label", [False, True])
def test_data_with_one_class_trains_towards_it(label):
    dataset = create_dataset(MIXED)
    optimizer = create_optimizer(dataclasses.replace(dataset, labels=np.full(len(dataset), label)))
    optimizer.run_steps(50)
    assert ((optimizer.model.compute_scores(dataset) > 0) == label).all()


def test_overflowing_model_gives_a_finite_update():
    optimizer = create_optimizer(create_dataset(MIXED))
    assert np.isfinite(optimizer.compute_update(np.full_like(optimizer.model.flat, 1e30))).all()


def test_model_file_of_format_version_1_keeps_its_scores():
    """Release 0.2.0 wrote the file and computed the scores. Its embedding rows are longer than version 2 allows."""
    model, _ = load_model(Path(__file__).parent / "data" / "model_1.safetensors")
    assert np.median(np.linalg.norm(model.embedding, axis=1)) > MAX_EMBEDDING_NORMS[2]
    scores = model.compute_scores(create_dataset(MIXED, row_count=3))
    assert scores == pytest.approx([1.6649919, 2.5979421, 1.7294455], rel=1e-5)
    model.embedding *= 1e20
    assert np.isfinite(model.compute_scores(create_dataset(MIXED, row_count=3))).all()


def test_model_file_of_format_version_2_keeps_its_scores():
    """Release 0.4.0 wrote the file and computed the scores. Half of its output weights are negative."""
    model, _ = load_model(Path(__file__).parent / "data" / "model_2.safetensors")
    scores = model.compute_scores(create_dataset(MIXED, row_count=3))
    assert scores == pytest.approx([1.9168073, 2.238609, 1.8242267], rel=1e-5)


def test_negative_output_weights_cannot_lower_a_score():
    model, dataset = FraudModel(design_model(MIXED, 10_000)), create_dataset(MIXED, row_count=50)
    expected = model.compute_scores(dataset)
    model.tensors["layer2.weight"][::2] *= -1
    assert np.ptp(expected) > 0
    assert np.array_equal(model.compute_scores(dataset), expected)


def test_records_without_evidence_are_legitimate_even_if_half_of_the_frauds_have_none():
    rng = np.random.default_rng(0)
    labels = rng.random(20_000) < 0.03
    merchants = labels & (rng.random(len(labels)) < 0.5)
    dataset = encode_columns(CATEGORICAL, {"merchant": merchants.astype(int), "is_fraud": labels})
    optimizer = create_optimizer(dataset, CATEGORICAL)
    optimizer.run_steps(1000)
    assert np.array_equal(optimizer.model.compute_scores(dataset) > 0, merchants)


def test_embedding_row_beyond_the_maximum_norm_has_no_further_effect():
    dataset, scores = create_dataset(MIXED, row_count=50), []
    for factor in (10, 1e4, 1e9):
        model = FraudModel(design_model(MIXED, 10_000))
        model.embedding *= factor
        scores.append(model.compute_scores(dataset))
    assert not np.allclose(scores[0], scores[1], atol=0.01)
    np.testing.assert_allclose(scores[1], scores[2], atol=1e-5)


def test_training_shortens_the_long_embedding_rows_that_it_reads():
    dataset = create_dataset(MIXED)
    optimizer = create_optimizer(dataset)
    optimizer.model.embedding *= 1e4
    optimizer.run_steps(1)
    country_rows = optimizer.model.encode_inputs(dataset)[1][:, MIXED.categorical_columns.index("country")]
    assert np.linalg.norm(optimizer.model.embedding[country_rows], axis=1) == pytest.approx(MAX_EMBEDDING_NORMS[2])


def test_model_file_round_trip_from_a_toml_schema(tmp_path):
    schema_path = tmp_path / "schema.toml"
    schema_path.write_text('numeric_columns = ["amount"]\n[scaling.amount]\nunit = 100.0\n')
    tensors, application = create_initial_model(schema_path, 3, 10_000)
    save_model(tmp_path / "model.safetensors", FraudModel(decode_specification(application)), 7)
    model, version = load_model(tmp_path / "model.safetensors")
    assert (version, model.specification.schema.scaling["amount"].unit) == (7, 100)
    assert all(np.array_equal(model.tensors[name], tensor) for name, tensor in tensors.items())


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", "numeric_columns"),
        ('numeric_columns = ["a"]\ncategorical_columns = ["A"]', "more than once"),
        ('numeric_columns = ["is_fraud"]', "is_fraud"),
        ('numeric_columns = ["a"]\nscaling.b.unit = 2.0', "'b'"),
        ('numeric_columns = ["a"]\nscaling.a.unit = 0.0', "unit"),
        ('categorical_columns = ["card_number"]', "allow_identifiers"),
        ('numeric = ["a"]', "`numeric`"),
    ],
)
def test_invalid_schema_names_the_cause(tmp_path, text, expected):
    (tmp_path / "schema.toml").write_text(text)
    with pytest.raises(InputError, match=expected):
        create_initial_model(tmp_path / "schema.toml")


def test_foreign_model_files_are_refused(tmp_path):
    path = tmp_path / "model.safetensors"
    model = FraudModel(design_model(MIXED, 10_000))
    future_specification = msgspec.structs.replace(model.specification, format_version=5)
    for application, expected in [
        (b"", "application"),
        (encode_specification(future_specification), "format_version"),
        (encode_specification(design_model(MIXED, 20_000)), "tensor 'embedding"),
    ]:
        safetensors.numpy.save_file(model.tensors, path, {"application": application.decode()})
        with pytest.raises(InputError, match=expected):
            load_model(path)
    path.write_bytes(path.read_bytes()[:-1])
    with pytest.raises(InputError, match=path.name):
        load_model(path)
