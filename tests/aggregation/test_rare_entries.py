"""The bound of rule version 7 on the entries of a lookup table or another matrix that few updates change."""

import numpy as np
import pytest

from tests.support.codec_reference import generate_values
from tests.support.steps import Version7Chain, name_trainers
from volary.aggregation.kernels import UpdateBatch
from volary.aggregation.step import run_step
from volary.codec.layout import BLOCK_SIZE, Layout
from volary.codec.sparse import apply_delta, encode_update
from volary.protocol.encoding import compute_hash

LAYOUT = Layout([("table", (BLOCK_SIZE, 2)), ("weight", (2000,))])
WEIGHT = LAYOUT.slices[1]
TARGET = BLOCK_SIZE + 5


def create_updates(update_count, target_values):
    """The first updates have `target_values` at TARGET. Each other one changes a table entry of its own."""
    updates = np.zeros((update_count, LAYOUT.size), np.float32)
    updates[:, WEIGHT] = np.random.default_rng(0).normal(0, 0.1, (update_count, 2000))
    updates[: len(target_values), TARGET] = target_values
    other_indices = np.arange(len(target_values), update_count)
    updates[other_indices, other_indices] = 1
    return dict(enumerate(updates))


def measure_target_change(update_count, target_values):
    """Return the change at TARGET, relative to that of an entry that only the last update changes."""
    chain = Version7Chain(LAYOUT, name_trainers(update_count), update_count // 4)
    change = chain.commit_updates(create_updates(update_count, target_values))
    return change[TARGET] / change[update_count - 1]


@pytest.mark.parametrize("update_count", [8, 40, 120])
def test_f_updates_change_a_rare_entry_as_much_as_one(update_count):
    assert measure_target_change(update_count, [100] * (update_count // 4)) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize("update_count", [8, 40, 120])
def test_one_update_cancels_f_others_in_a_rare_entry(update_count):
    assert measure_target_change(update_count, [100] * (update_count // 4) + [-1]) == pytest.approx(0, abs=0.05)


def test_entry_that_over_2f_updates_change_is_their_mean():
    assert measure_target_change(40, [1] * 21) == pytest.approx(40, rel=0.05)


def test_rare_entries_keep_their_rate_in_a_larger_buffer():
    chains = [Version7Chain(LAYOUT, name_trainers(count), count // 4) for count in (120, 240)]
    changes = [chain.commit_updates(create_updates(len(chain.trainers), []))[0] for chain in chains]
    assert changes[0] == pytest.approx(changes[1], rel=0.05)


def measure_matrix_change(update_count, target_values, byzantine_count=None):
    """Like `measure_target_change`, in a matrix. Its one changed row is not affected by the flattening.

    The updates with `target_values` change one entry of the matrix, and the others about half of its entries.
    """
    layout, rng = Layout([("matrix", (2, 128)), ("weight", (2000,))]), np.random.default_rng(0)
    updates = np.zeros((update_count, layout.size), np.float32)
    updates[:, layout.slices[1]] = rng.normal(0, 0.1, (update_count, 2000))
    updates[: len(target_values), 0] = target_values
    other_indices = np.arange(len(target_values), update_count)
    updates[other_indices, 1:128] = 0.01
    updates[:, update_count - 1] = 0
    updates[other_indices, other_indices] = 1
    chain = Version7Chain(layout, name_trainers(update_count), byzantine_count or update_count // 4)
    change = chain.commit_updates(dict(enumerate(updates)))
    return change[0] / change[update_count - 1]


@pytest.mark.parametrize(("update_count", "group_count"), [(8, 1), (40, 1), (120, 3)])
def test_f_updates_change_a_rare_matrix_entry_as_much_as_one_per_group(update_count, group_count):
    assert measure_matrix_change(update_count, [100] * (update_count // 4)) == pytest.approx(group_count, rel=0.05)


def test_matrix_entry_that_over_2f_updates_change_is_their_sum():
    assert measure_matrix_change(44, [1] * 21, byzantine_count=10) == pytest.approx(21, rel=0.05)


def test_f_sparse_updates_do_not_disable_the_matrix_bound_in_a_small_buffer():
    assert measure_matrix_change(5, [1] * 3, byzantine_count=3) == pytest.approx(1, rel=0.05)


def measure_matrix_progress(rule, byzantine_count, shape):
    """Return a matrix's change along the gradient of 12 trainers, which each send their largest 1.5% of its entries."""
    layout, rng = Layout([("matrix", shape)]), np.random.default_rng(0)
    gradient = rng.standard_normal(layout.size)
    updates = gradient + 0.7 * rng.standard_normal((12, layout.size))
    updates *= np.abs(updates) > np.quantile(np.abs(updates), 0.985, axis=1, keepdims=True)
    chain = Version7Chain(layout, name_trainers(12), byzantine_count, rule)
    return chain.commit_updates(dict(enumerate(updates))) @ gradient


@pytest.mark.parametrize(("byzantine_count", "shape"), [(1, (256, 256)), (3, (256, 256)), (3, (16, 4096))])
def test_matrix_with_sparse_updates_keeps_its_rate(byzantine_count, shape):
    progress, unfiltered_progress = (
        measure_matrix_progress(rule, byzantine_count, shape) for rule in ("default", "unfiltered")
    )
    assert progress / unfiltered_progress > 0.85


@pytest.mark.parametrize("thread_count", [1, 3])
def test_delta_has_the_same_bytes_everywhere(thread_count):
    """The hash of a released rule version never changes."""
    chain = Version7Chain(LAYOUT, name_trainers(8), 2, rule_version=7)
    payloads = chain.encode_updates({index: generate_values(LAYOUT.size, index, 24) for index in range(8)})
    assert compute_hash(run_step(chain.create_input(payloads), thread_count).delta)[:16] == "e608d89b978e84e0"


@pytest.mark.parametrize("thread_count", [1, 3])
def test_delta_of_a_densely_updated_matrix_has_the_same_bytes_everywhere(thread_count):
    """The hash of a released rule version never changes."""
    layout = Layout([("matrix", (16, 32)), ("table", (BLOCK_SIZE, 2))])
    updates = np.zeros((8, layout.size), np.float32)
    for index, update in enumerate(updates):
        values = generate_values(512, index, 24)
        update[:512] = np.where(np.abs(values) > np.median(np.abs(values)), values, 0)
    chain = Version7Chain(layout, name_trainers(8), 2, rule_version=7)
    payloads = chain.encode_updates(dict(enumerate(updates)))
    assert compute_hash(run_step(chain.create_input(payloads), thread_count).delta)[:16] == "7c33d03ec0f6d10e"


@pytest.mark.parametrize("group_count", [1, 3, 61])
@pytest.mark.parametrize("seed", range(8))
def test_kernel_equals_the_dense_definition(seed, group_count):
    rng, update_count, max_contributor_count = np.random.default_rng(seed), 60, seed % 4
    values = rng.normal(0, 10.0 ** rng.integers(-8, 8), (update_count, LAYOUT.size)).astype(np.float32)
    payloads = [encode_update(LAYOUT, row) for row in values]
    values.fill(0)
    for row, payload in zip(values, payloads, strict=True):
        apply_delta(LAYOUT, row, payload)
    scales = rng.uniform(0, 2, (update_count, 2)) * (rng.random((update_count, 2)) < 0.8)
    limits = rng.choice([0, 0.5, 0.9, 2], (update_count, 2)) * np.abs(values).max()
    merged = rng.normal(size=LAYOUT.size).astype(np.float32)
    tensor_indices = np.repeat([0, 1], [WEIGHT.start, WEIGHT.stop - WEIGHT.start])
    entry_scales, entry_limits = (table.astype(np.float32)[:, tensor_indices] for table in (scales, limits))
    terms = np.clip(values, -entry_limits, entry_limits) * entry_scales
    is_rare = np.count_nonzero((values != 0) & (entry_scales > 0), axis=0) <= max_contributor_count
    groups = [terms[index::group_count] for index in range(group_count)]
    bounded = sum(group.max(axis=0, initial=0) + group.min(axis=0, initial=0) for group in groups)
    expected = np.where(is_rare, bounded, merged)
    batch = UpdateBatch(LAYOUT, payloads, thread_count=1 + seed % 3)
    batch.clip_rare_entries(scales, limits, max_contributor_count, merged, group_count)
    assert 0 < is_rare.mean() < 1
    assert np.array_equal(merged, expected)


@pytest.mark.parametrize("max_deviation", [0.0, 0.5, 3.0, 8.0, 100.0])
def test_entries_within_the_deviation_are_unchanged(max_deviation):
    """The kernel skips blocks whose entries cannot exceed it."""
    rng = np.random.default_rng(0)
    batch = UpdateBatch(LAYOUT, [encode_update(LAYOUT, rng.normal(size=LAYOUT.size)) for _ in range(5)])
    merged, extremes = rng.uniform(-5, 5, LAYOUT.size).astype(np.float32), np.zeros(LAYOUT.size, np.float32)
    batch.clip_rare_entries(1.0, 100.0, 5, extremes)
    expected = np.clip(merged, extremes - np.float32(max_deviation), extremes + np.float32(max_deviation))
    assert np.array_equal(merged, expected) == (max_deviation == 100)
    batch.clip_rare_entries(1.0, 100.0, 5, merged, max_deviations=max_deviation)
    assert np.array_equal(merged, expected)
