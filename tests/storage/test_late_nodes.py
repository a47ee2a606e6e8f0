"""A scatter in which some nodes answer late or never, in virtual time."""

import asyncio
import itertools
import math
import random
from types import SimpleNamespace

import pytest

from tests.support.interleaving.loop import VirtualLoop
from volary.codec.layout import Layout
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import assign_slices, select_covered
from volary.storage import scatter

LAYOUT = Layout((("table", (2**24,)),))
FULL_MASK = 2**32 - 1
NODE_IDS = [f"bank{index}/storage" for index in range(6)]
USUAL_MASKS = assign_slices(32, frozenset(NODE_IDS), frozenset(NODE_IDS))


@pytest.fixture(autouse=True)
def tolerate_slow_nodes():
    """Overrides the fixture of conftest.py."""


class Gateway:
    """Node 0. A node that `answers` omits confirms a write after 0.2 s."""

    def __init__(self, monkeypatch):
        self.loop, self.answers, self.written_masks = VirtualLoop(random.Random(0), lambda: 0.0), {}, {}
        monkeypatch.setattr(scatter, "time", SimpleNamespace(monotonic=self.loop.time))
        monkeypatch.setattr(scatter, "select_pieces", lambda _, mask: mask)
        membership = SimpleNamespace(storage_nodes=dict.fromkeys(NODE_IDS))
        self.scatter = scatter.Scatter(LAYOUT, membership, self, NODE_IDS[0])
        self.store_bundle()

    def push_bundle(self, node_id, mask):
        async def write_slices():
            seconds, is_written = self.answers.get(node_id, (0.2, True))
            await asyncio.sleep(seconds)
            self.written_masks[node_id] = self.written_masks.get(node_id, 0) | mask * is_written
            return is_written

        return asyncio.create_task(write_slices())

    def store_bundle(self, is_congested=False):
        """Return the seconds until the update was durable, and the pacer's sample."""
        start_time, self.written_masks, durable_seconds = self.loop.time(), {}, []

        def check_copies():
            assert select_covered(self.written_masks.values(), 3) == FULL_MASK
            durable_seconds.append(self.loop.time() - start_time)

        sample = self.loop.run_until_complete(self.scatter.store_bundle(None, None, check_copies, is_congested))
        return pytest.approx((*durable_seconds, sample))


@pytest.fixture
def gateway(monkeypatch):
    return Gateway(monkeypatch)


def test_punctual_nodes_get_only_their_usual_slices(gateway):
    assert (gateway.store_bundle(), gateway.written_masks) == ((0.2, 0.2), USUAL_MASKS)


@pytest.mark.parametrize("late_ids", [NODE_IDS[:1], NODE_IDS[1:2], *itertools.combinations(NODE_IDS[:3], 2)])
def test_late_nodes_delay_no_acknowledgement_but_get_their_slices_and_slow_the_pacer(gateway, late_ids):
    gateway.answers = dict.fromkeys(late_ids, (2.2, True))
    assert gateway.store_bundle() == (0.65, 2.0)
    assert all(gateway.written_masks[node_id] == USUAL_MASKS[node_id] for node_id in late_ids)
    assert gateway.scatter.count_working_nodes() == 6


@pytest.mark.parametrize("is_congested", [False, True])
def test_nodes_that_fail_do_not_slow_the_pacer_and_are_replaced(gateway, is_congested):
    gateway.answers = dict.fromkeys(NODE_IDS[1:3], (2.0, False))
    assert gateway.store_bundle() == (0.65, 0.45)
    assert gateway.store_bundle(is_congested) == (0.2, 0.2)
    replaced_mask = USUAL_MASKS[NODE_IDS[1]] | USUAL_MASKS[NODE_IDS[2]]
    assert (gateway.written_masks[NODE_IDS[0]] & replaced_mask == replaced_mask) == is_congested


def test_a_node_that_never_answers_is_left_out_after_5_seconds(gateway):
    gateway.answers = {NODE_IDS[1]: (3600, True)}
    assert gateway.store_bundle() == (0.65, 4.8)
    assert gateway.scatter.count_working_nodes() == 5


def test_any_delays_and_failures_end_with_three_copies_or_an_error(monkeypatch):
    rng = random.Random(0)
    for _ in range(300):
        gateway = Gateway(monkeypatch)
        gateway.answers = {key: (math.exp(rng.uniform(-3, 3)), rng.random() < 0.7) for key in NODE_IDS}
        try:
            assert len(gateway.store_bundle(rng.random() < 0.5).expected) == 2
        except UnavailableError:
            assert sum(is_written for _, is_written in gateway.answers.values()) < 3
