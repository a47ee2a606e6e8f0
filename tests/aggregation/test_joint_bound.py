"""The bound on what any f updates move a weight matrix together, on buffers of 40 with f = 10."""

import numpy as np
import pytest

from tests.aggregation.test_sliced_step import draw_participants, generate_honest_payloads, generate_hostile_payloads
from tests.support.slices import SLICED_LAYOUT, run_participants
from tests.support.steps import StepChain, name_trainers
from volary.aggregation.kernels import UpdateBatch
from volary.aggregation.rule8.filter import joint_bound
from volary.aggregation.step import run_step
from volary.aggregation.whitening import DAMPING, compute_whitened_products
from volary.codec.layout import Layout
from volary.codec.sparse import apply_delta, encode_update
from volary.protocol.encoding import compute_hash, encode_object

SHAPE = (64, 56)
LAYOUT = Layout([("weight", SHAPE)])
TRAINER_COUNT, BYZANTINE_COUNT = 40, 10
MINORITY, MAJORITY = slice(BYZANTINE_COUNT), slice(BYZANTINE_COUNT, None)


def normalize_updates(updates):
    return updates / np.linalg.norm(updates, axis=-1, keepdims=True)


def generate_honest_updates(rng, shape=SHAPE):
    """Each has a norm of 1, nearly all of it in three rows and three columns, like updates of banks that differ."""
    row_scales, column_scales = (np.where(np.arange(count) < 3, 1, 0.04) for count in shape)
    updates = rng.standard_normal((TRAINER_COUNT, *shape)) * np.outer(row_scales, column_scales)
    return normalize_updates(updates.reshape(TRAINER_COUNT, -1))


def compute_weights(updates, byzantine_count=BYZANTINE_COUNT, layout=LAYOUT, **arguments):
    trainers = name_trainers(len(updates), arguments.pop("trainers_per_bank", 1))
    chain = StepChain(layout, trainers, byzantine_count, **arguments)
    chain.reset_state(joint_bound.START_ROUNDS)
    chain.commit_updates(dict(enumerate(updates)))
    return np.array([chain.get_weights().get(index, 0.0) for index in range(len(updates))])


def create_push(rng, rank):
    return normalize_updates((rng.standard_normal((SHAPE[0], rank)) @ rng.standard_normal((rank, SHAPE[1]))).ravel())


def add_push(rank=50, strength=0.3, member_count=BYZANTINE_COUNT):
    """Return updates of which the first `member_count` share a push that is too weak for the cohesion limit."""
    rng = np.random.default_rng(0)
    updates = generate_honest_updates(rng)
    updates[:member_count] += strength * create_push(rng, rank)
    return normalize_updates(updates)


def test_honest_updates_keep_their_weight():
    weights = compute_weights(generate_honest_updates(np.random.default_rng(0)))
    assert weights.mean() > 0.98 and weights.min() > 0.7


@pytest.mark.parametrize("rank", [1, 4, 50])
@pytest.mark.parametrize("trainers_per_bank", [1, 2])
def test_weak_push_of_f_updates_loses_most_of_its_weight(rank, trainers_per_bank):
    assert compute_weights(add_push(rank), rule_version=8)[MINORITY].mean() > 0.95
    weights = compute_weights(add_push(rank), trainers_per_bank=trainers_per_bank)
    assert weights[MINORITY].mean() < 0.3 and weights[MAJORITY].mean() > 0.95


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/joint-bound.md")
@pytest.mark.parametrize("shape", [(896, 4), (3584,)], ids=["table", "vector"])
def test_weak_push_of_f_updates_outside_a_weight_matrix_loses_most_of_its_weight(shape):
    assert compute_weights(add_push(), layout=Layout([("weight", shape)]))[MINORITY].mean() < 0.3


def test_stronger_push_gains_no_force():
    strengths = [0.02, 0.04, 0.08, 0.16, 0.32, 0.64]
    forces = [strength * compute_weights(add_push(strength=strength))[MINORITY].sum() for strength in strengths]
    assert max(forces) < 1.2


def test_push_of_one_whole_bank_is_bounded():
    rng = np.random.default_rng(0)
    updates = generate_honest_updates(rng)
    updates[:8] += 0.3 * create_push(rng, 50)
    assert compute_weights(normalize_updates(updates), trainers_per_bank=8)[:8].mean() < 0.5


def test_direction_that_all_updates_share_is_not_limited():
    assert compute_weights(add_push(member_count=TRAINER_COUNT)).mean() > 0.98


def test_updates_that_resemble_many_others_lose_more_than_those():
    rng = np.random.default_rng(0)
    updates = generate_honest_updates(rng)
    small_entries = updates[-10:].reshape(-1, *SHAPE).sum(axis=0)
    small_entries[:3], small_entries[:, :3] = 0, 0
    updates[MINORITY] += 0.6 * normalize_updates(small_entries.ravel())
    weights = compute_weights(normalize_updates(updates))
    assert weights[MINORITY].mean() < 0.1 and weights[-10:].mean() > 0.8


@pytest.mark.parametrize("typical_factor", [0.0, 1e-3], ids=["frozen", "negligible"])
def test_matrix_that_most_updates_hardly_change_limits_nobody(typical_factor):
    layout, rng = Layout([("weight", (40, 40)), ("bias", (2000,))]), np.random.default_rng(0)
    updates = rng.standard_normal((TRAINER_COUNT, layout.size))
    updates[:, layout.slices[0]] *= np.where(np.arange(TRAINER_COUNT) < 5, 0.02, typical_factor)[:, None]
    assert compute_weights(updates, layout=layout).min() == 1


@pytest.mark.parametrize("shape", [SHAPE, (90, 40)], ids=["unhashed", "hashed"])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_banks_with_inputs_that_the_others_lack_keep_their_weight(shape, is_transposed):
    """Six updates also have eight rows, in which they share a pattern."""
    rng = np.random.default_rng(0)
    updates = generate_honest_updates(rng, shape).reshape(-1, *shape)
    own_rows = (rng.standard_normal((6, 8, shape[1])) + 0.3 * rng.standard_normal((8, shape[1]))) * 0.04
    own_rows[..., 3:] *= 0.04
    updates[:, -8:], updates[:6, -8:] = 0, 2 * own_rows
    updates = updates.transpose(0, 2, 1) if is_transposed else updates
    layout = Layout([("weight", updates.shape[1:])])
    assert compute_weights(normalize_updates(updates.reshape(TRAINER_COUNT, -1)), layout=layout)[:6].mean() > 0.9


def test_small_buffer_has_no_bound():
    count = joint_bound.MIN_BYZANTINE_COUNT - 1
    updates = add_push(member_count=count)[: 4 * count]
    assert compute_weights(updates, count).tolist() == compute_weights(updates, count, rule_version=8).tolist()


def test_products_match_a_floating_point_whitening():
    shape, rng = (40, 30), np.random.default_rng(0)
    layout, scales = Layout([("weight", shape)]), rng.uniform(0.5, 2, TRAINER_COUNT)
    payloads = [encode_update(layout, update) for update in generate_honest_updates(rng, shape)]
    updates = np.zeros((TRAINER_COUNT, layout.size), np.float32)
    for update, payload in zip(updates, payloads, strict=True):
        apply_delta(layout, update, payload)
    updates = np.clip(updates, -0.4, 0.4)

    def compute_whitener(matrices):
        vectors = np.linalg.eigh(np.einsum("kij,klj->il", matrices, matrices))[1].T
        energies = np.sort(np.square(vectors @ matrices).sum(axis=2), axis=0)[TRAINER_COUNT // 2]
        return vectors / np.sqrt(energies / energies.mean() + DAMPING)[:, None]

    units = normalize_updates(updates).reshape(-1, *shape)
    whitened = compute_whitener(units) @ updates.reshape(-1, *shape) @ compute_whitener(units.transpose(0, 2, 1)).T
    rows = scales[:, None] * whitened.reshape(TRAINER_COUNT, -1)
    (batch,), limits = UpdateBatch(layout, payloads).slice_batches, np.full(TRAINER_COUNT, 0.4)
    products, norms = (
        compute_whitened_products(batch, 0, scales, limits, b""),
        np.linalg.norm(rows, axis=1),
    )
    errors = np.abs(products - rows @ rows.T) / np.outer(norms, norms)
    assert np.triu(errors, 1).max() < 0.05
    assert errors.diagonal().max() < 0.2, "the rounding errors add to each squared norm"


def test_every_grouping_gives_the_same_bytes_with_no_further_exchange(monkeypatch):
    rng, count, byzantine_count = np.random.default_rng(0), 14, joint_bound.MIN_BYZANTINE_COUNT
    chain = StepChain(SLICED_LAYOUT, name_trainers(count + 4, 2), byzantine_count, delta_byte_budget=50_000)
    chain.reset_state(joint_bound.START_ROUNDS)
    honest = generate_honest_payloads(SLICED_LAYOUT, rng, count)
    monkeypatch.setattr(joint_bound, "BANK_TOLERANCE", 0.5)  # Every weight then depends on the loads.
    for hostile_count in (0, 2, 4):
        payloads = honest + generate_hostile_payloads(SLICED_LAYOUT, rng, hostile_count)
        inputs = chain.create_input(dict(enumerate(payloads)))
        participants = draw_participants(inputs, rng)
        results, log = run_participants(participants)
        assert set(results) == {run_step(inputs)}
        with monkeypatch.context() as patch:
            patch.setattr(joint_bound, "MAX_PART_COUNT", 0)
            unbounded, unbounded_log = run_participants(participants)
        assert len(log.combined) == len(unbounded_log.combined)
        assert results[0].delta != unbounded[0].delta
        chain.commit_input(inputs)


def run_integer_chain(rule_version):
    """24 rounds with a shared push and a trainer that turns. Integer updates are equal on every machine."""
    layout, rng = Layout([("table", (200, 2)), ("weight", SHAPE)]), np.random.default_rng(0)
    chain = StepChain(layout, name_trainers(48, 2), 12, rule_version=rule_version)
    scales = np.outer(*(np.where(np.arange(count) < 3, 25, 1) for count in SHAPE)).ravel()
    own_directions, push = rng.integers(-9, 10, (48, layout.size)), rng.integers(-30, 31, layout.size)
    for version in range(48):
        own_directions[-1] *= -1 if version == 24 else 1
        updates = own_directions + rng.integers(-9, 10, own_directions.shape)
        updates[:, layout.slices[0]] *= 300 * (rng.integers(4, size=(48, 400)) == 0)
        updates[:, layout.slices[1]] *= scales
        updates[:6] += push
        chain.commit_updates(dict(enumerate(updates / 2**16)))
    return compute_hash(encode_object(chain.manifest))[:16]


@pytest.mark.parametrize(("rule_version", "expected"), [(8, "84688e0dd316f147"), (9, "a20e7f8abd443689")])
def test_chain_hash_matches_the_rule_version(rule_version, expected):
    """That of rule version 8 is from release 0.8.0."""
    assert run_integer_chain(rule_version) == expected
