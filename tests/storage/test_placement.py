import itertools
import random

import pytest

from volary.protocol.placement import assign_local_replacements, assign_slices, list_slices, select_covered
from volary.store.shards.holdings import Holdings


def create_nodes(count):
    return frozenset(f"bank{index}/storage" for index in range(count))


@pytest.mark.parametrize(("slice_count", "node_count"), list(itertools.product((1, 4, 32), (3, 4, 5, 8, 14, 40))))
def test_any_two_failures_move_only_their_own_copies_and_keep_the_balance(slice_count, node_count):
    node_ids = create_nodes(node_count)
    initial = assign_slices(slice_count, node_ids, node_ids)
    for failed_ids in [(), *itertools.islice(itertools.combinations(sorted(node_ids), 2), 100)]:
        available_ids = node_ids.difference(failed_ids)
        masks, copy_count = assign_slices(slice_count, node_ids, available_ids), min(3, len(available_ids))
        assert masks.keys() <= available_ids
        assert all(sum(mask >> index & 1 for mask in masks.values()) == copy_count for index in range(slice_count))
        assert all(not initial.get(node_id, 0) & ~masks.get(node_id, 0) for node_id in available_ids)
        required = assign_slices(slice_count, node_ids, available_ids, 2)
        assert all(not mask & ~masks[node_id] for node_id, mask in required.items())
        assert select_covered(required.values(), min(2, copy_count)) == 2**slice_count - 1
        mean_count = slice_count * copy_count / len(available_ids)
        assert max(mask.bit_count() for mask in masks.values()) < mean_count + (2 if failed_ids else 1)


@pytest.mark.parametrize(("slice_count", "node_count"), list(itertools.product((1, 4, 32), (5, 8, 14))))
def test_local_replacements_leave_three_copies_of_which_the_step_finds_two(slice_count, node_count):
    node_ids = create_nodes(node_count)
    for local_id, *failed_ids in itertools.islice(itertools.permutations(sorted(node_ids), 3), 200):
        available_ids = node_ids.difference(failed_ids)
        masks = assign_local_replacements(slice_count, node_ids, available_ids, local_id)
        required, usual = (assign_slices(slice_count, node_ids, available_ids, count) for count in (2, 3))
        assert masks.keys() <= available_ids
        assert all(sum(mask >> index & 1 for mask in masks.values()) == 3 for index in range(slice_count))
        assert all(not mask & ~masks[node_id] for node_id, mask in required.items())
        optional_masks = (mask & ~required.get(node_id, 0) for node_id, mask in masks.items() if node_id != local_id)
        assert all(not mask & ~required.get(local_id, 0) for mask in optional_masks)
        assert assign_local_replacements(slice_count, node_ids, available_ids, failed_ids[0]) == usual


def test_coverage_equals_a_count_per_slice():
    rng = random.Random(0)
    for _ in range(200):
        masks, copy_count = [rng.getrandbits(8) for _ in range(rng.randrange(7))], rng.randint(1, 3)
        expected = [index for index in range(8) if sum(mask >> index & 1 for mask in masks) >= copy_count]
        assert list_slices(select_covered(masks, copy_count)) == expected


def test_scans_that_skip_durable_updates_equal_a_count_per_slice():
    rng, holdings, node_ids, update_ids = random.Random(0), Holdings(0b11, 9), "abcde", ["x", "y"]
    for _ in range(3000):
        if (choice := rng.random()) < 0.9:
            holdings.apply_changes(rng.choice(node_ids), {rng.choice(update_ids): rng.choice([0, 1, 2, 3, 3, 3])}, 0.0)
        elif choice < 0.97:
            holdings.remove_node(rng.choice(node_ids))
        else:
            holdings.remove_update(rng.choice(update_ids))
        copy_count, included_ids = rng.randint(1, 3), rng.sample(node_ids, rng.randint(2, 5))
        covered = [
            select_covered([holdings.get_mask(key, name) for key in included_ids], copy_count) for name in update_ids
        ]
        expected = {name: 0b11 & ~mask for name, mask in zip(update_ids, covered, strict=True) if mask != 0b11}
        assert holdings.find_scarce_slices(update_ids, copy_count, included_ids) == expected


def test_one_node_cannot_make_an_update_durable_or_fill_the_memory():
    holdings = Holdings(0b11, max_update_count=2)
    for _ in range(3):
        holdings.apply_changes("adversary", {"a": 0xFF, "b": 0b11, "c": 0b11}, 0.0)
    assert not holdings.is_corroborated("a")
    holdings.apply_changes("first", {"a": 0b11}, 0.0)
    holdings.apply_changes("second", {"a": 0b01}, 0.0)
    assert not holdings.is_durable("a")
    assert holdings.change_times.keys() == {"a", "b"}
    holdings.apply_changes("third", {"a": 0b10}, 0.0)
    assert holdings.is_durable("a")
    holdings.remove_node("adversary")
    assert not holdings.is_durable("a")
    assert (holdings.change_times.keys(), holdings.is_corroborated("a")) == ({"a"}, True)


@pytest.mark.parametrize("node_count", [12, 14, 16, 24])
def test_two_failures_leave_few_slices_with_one_copy(node_count):
    masks = assign_slices(32, create_nodes(node_count), create_nodes(node_count))
    assert max((first & second).bit_count() for first, second in itertools.combinations(masks.values(), 2)) <= 3
