"""The sensitivity of a step, and a canary audit that measures the guarantee over a partition's lifetime."""

import dp_accounting
import msgspec
import numpy as np
import pytest

from tests.support.privacy import create_policy
from volary.fraud.input.dataset import allocate_dataset, concatenate_datasets
from volary.fraud.input.schema import FeatureSchema
from volary.fraud.model.network import FraudModel, design_model
from volary.fraud.training.private import gradient, training
from volary.fraud.training.private.gradient import sum_clipped_gradients
from volary.privacy.budget import Claim, Ledger
from volary.protocol.privacy import SECONDS_PER_DAY

SCHEMA = FeatureSchema(numeric_columns=("amount", "age"), categorical_columns=("merchant", "country", "device"))
SPECIFICATION = design_model(SCHEMA, 9000)
RATE = gradient.DEFAULT_LEGITIMATE_RATE
TRIAL_COUNT = 800


def create_records(row_count, scale=1.0, category_count=5):
    rng, records = np.random.default_rng(row_count), allocate_dataset(SCHEMA, row_count)
    records.numeric[:] = scale * rng.standard_normal(records.numeric.shape)
    records.categorical[:] = rng.integers(category_count, size=records.categorical.shape)
    records.labels[::2] = True
    return records


@pytest.mark.parametrize("model_scale", [0, 1, 30, 1e12, 1e30])
@pytest.mark.parametrize("category_count", [1, 1000])
@pytest.mark.parametrize("record_scale", [1, 50])
def test_record_changes_the_sum_by_at_most_one_whatever_the_model(model_scale, category_count, record_scale):
    model, records = FraudModel(SPECIFICATION), create_records(20, record_scale, category_count)
    model.flat *= model_scale
    model.layers[0][1][-4:] = model.layers[0][1][-8:-4] = 10 * model.layers[0][1][-12:-8]
    total = sum_clipped_gradients(model, records, RATE)
    for index in range(len(records)):
        neighbour = records.select_rows(np.arange(len(records)) != index)
        assert np.linalg.norm(total - sum_clipped_gradients(model, neighbour, RATE)) <= 1


@pytest.mark.parametrize("format_version", [2, 3])
def test_record_adds_the_gradient_of_its_score(format_version):
    model, fraud = FraudModel(msgspec.structs.replace(SPECIFICATION, format_version=format_version)), create_records(1)
    model.layers[-1][1][::2] *= -1
    total = sum_clipped_gradients(model, fraud, RATE)
    total[: model.embedding.size] /= gradient.EMBEDDING_WEIGHT
    features, rows = model.encode_inputs(fraud)

    def compute_slope(direction):
        models = (FraudModel(model.specification, model.flat + sign * direction) for sign in (1, -1))
        return np.subtract(*(item.compute_activations(features, rows)[-1].item() for item in models))

    directions = np.random.default_rng(0).normal(0, 1e-8, (8, total.size))
    ratios = directions @ total / list(map(compute_slope, directions))
    assert ratios == pytest.approx(np.full(8, ratios[0]), rel=1e-3)
    assert ratios[0] < 0


def measure_separation(policy, step_rate):
    """Return the distance of an optimal attacker's scores with and without a canary, in standard deviations.

    The attacker knows all other records, and reads each noisy sum. The ledger is lost halfway through the lifetime.
    """
    model, others, canary = FraudModel(SPECIFICATION), create_records(6), create_records(1, 5, 1000)
    direction, sampling = sum_clipped_gradients(model, canary, RATE), gradient.PrivateSampling(step_rate=step_rate)
    assert np.linalg.norm(direction) > 0.99, "the canary is a worst case"
    claims, ledger = [], Ledger(policy)
    for now in (20, 50, 99, 150):
        ledger, claim = (Ledger(policy).skip_time(50.001) if now == 99 else ledger).claim_time(now)
        claims += [claim] * bool(claim.select_records(np.zeros(1))[0])

    def compute_score(records):
        sums = (training.compute_noisy_sum(model, records, sampling, claim) for claim in claims)
        return direction @ sum(claim.share * total for claim, total in zip(claims, sums, strict=True))

    absent, present = (
        np.array([compute_score(records) for _ in range(TRIAL_COUNT)])
        for records in (others, concatenate_datasets([others, canary]))
    )
    return (present.mean() - absent.mean()) / np.sqrt((present.var() + absent.var()) / 2)


def compute_epsilon_bounds(policy, step_rate=1.0):
    """Return the range of epsilon within three standard errors."""
    separations = measure_separation(policy, step_rate) + np.array([-3, 3]) * np.sqrt(2 / TRIAL_COUNT)
    return [dp_accounting.get_epsilon_gaussian(1 / separation, policy.delta) for separation in separations]


def test_canary_audit_agrees_with_the_policy(seeded_noise):
    lower, upper = compute_epsilon_bounds(create_policy(0, 100))
    assert 1 < lower < 3 < upper


def test_canary_audit_of_sampled_steps_stays_within_the_policy(seeded_noise):
    assert compute_epsilon_bounds(create_policy(0, 100), step_rate=0.5)[0] < 3


def test_sampled_step_reads_its_share_of_the_records(seeded_noise):
    model, records = FraudModel(SPECIFICATION), create_records(20_000)
    claim, sampling = Claim(create_policy(0, 100), 0, 100), gradient.PrivateSampling(step_rate=0.25)
    expected, total = (
        sum_clipped_gradients(model, records, RATE),
        training.compute_noisy_sum(model, records, sampling, claim),
    )
    assert total @ expected / (expected @ expected) == pytest.approx(0.25, rel=0.05)


@pytest.mark.parametrize(("start_time", "expected_factor"), [(0, 1), (99, 1), (90 * SECONDS_PER_DAY, 0.1)])
def test_step_on_a_later_partition_is_shorter(start_time, expected_factor):
    model, claim = FraudModel(SPECIFICATION), Claim(create_policy(0, 100), start_time, 1)
    base = model.embedding.copy()
    gradient.apply_noisy_sum(model, np.ones_like(model.flat), claim.step_factor)
    assert np.linalg.norm(model.embedding - base) == pytest.approx(expected_factor * gradient.EMBEDDING_NORM, rel=1e-3)


def test_canary_audit_detects_half_of_the_noise(seeded_noise, monkeypatch):
    add_noise = training.add_gaussian_noise
    monkeypatch.setattr(training, "add_gaussian_noise", lambda values, deviation: add_noise(values, deviation / 2))
    assert compute_epsilon_bounds(create_policy(0, 100))[0] > 3
