"""Which nodes copy slices for a step, in virtual time."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

import pytest

from tests.support.interleaving.loop import VirtualLoop
from volary.protocol.encoding import compute_hash
from volary.protocol.placement import select_covered
from volary.protocol.storage import StepProgress
from volary.store.shards import rounds
from volary.store.shards.step_nodes import NodeStates, StepNodes

NODE_IDS = [f"storage{index}/node" for index in range(14)]
UPDATE_COUNT = 2000


@pytest.fixture
def loop(monkeypatch):
    loop = VirtualLoop(random.Random(0), lambda: 0.0)
    monkeypatch.setattr(rounds, "time", SimpleNamespace(monotonic=loop.time))
    return loop


def create_nodes(failed_ids):
    """Each node holds its usual slices of every update."""
    nodes = StepNodes(32, NodeStates(dict.fromkeys(NODE_IDS), frozenset(NODE_IDS) - failed_ids), frozenset(), {})
    nodes.held_mask_counts = {node_id: [(nodes.get_usual_mask(node_id), UPDATE_COUNT)] for node_id in NODE_IDS}
    return nodes


def list_copies(loop, nodes, copy_seconds):
    """Run one round, and return the node and the slices of each copy."""
    copies = []

    async def provide_slices(node_id, mask):
        copies.append((node_id, mask))
        await asyncio.sleep(copy_seconds)

    async def call_node(node_id, path, call, *_):
        return await asyncio.sleep(1, StepProgress(1, [compute_hash(b"")] * call.mask.bit_count(), [b""]))

    async def run_round():
        calls = SimpleNamespace(call_node=call_node, round_trip_seconds={})
        with contextlib.closing(rounds.Rounds(nodes, calls, provide_slices)) as step:
            await step.run_round(b"input")
        await asyncio.sleep(2)

    loop.run_until_complete(run_round())
    return copies


def test_a_long_copy_does_not_make_its_slice_lag(loop):
    nodes = create_nodes({NODE_IDS[0], NODE_IDS[6]})
    scarce_mask = nodes.get_usual_mask(NODE_IDS[0]) & nodes.get_usual_mask(NODE_IDS[6])
    copies = list_copies(loop, nodes, 0.8 * rounds.LAG_SECONDS)
    assert sum(mask for _, mask in copies) == scarce_mask != 0


def test_a_node_that_lacks_many_updates_copies_only_the_slices_without_two_other_holders(loop):
    nodes = create_nodes({NODE_IDS[0]})
    usual_mask = nodes.get_usual_mask(slow_id := NODE_IDS[5])
    nodes.held_mask_counts[slow_id] = [(usual_mask, UPDATE_COUNT // 2), (0, UPDATE_COUNT // 2)]
    other_masks = map(nodes.get_usual_mask, nodes.states.ready_ids - {slow_id})
    scarce_mask = usual_mask & ~select_covered(other_masks, 2)
    assert 0 != scarce_mask != usual_mask
    assert list_copies(loop, nodes, 1) == [(slow_id, scarce_mask)]
