"""A node that invents updates takes a bounded share of a replica's event loop."""

import asyncio
from types import SimpleNamespace

import pytest

from volary.protocol.errors import UnavailableError
from volary.protocol.storage import InventoryChanges
from volary.store.shards import inventories

ENTRY_COUNT = 400_000


@pytest.mark.parametrize("is_final_answer_valid", [True, False])
async def test_interim_entries_delay_the_next_poll_however_the_call_ends(monkeypatch, is_final_answer_valid):
    async def call_node(*arguments):
        arguments[-1](InventoryChanges("log", 1, dict.fromkeys(map(str, range(ENTRY_COUNT)), 1), 0, False, False))
        if not is_final_answer_valid:
            raise UnavailableError("the final answer is malformed")
        return InventoryChanges("log", 1, {}, 0, False, False)

    async def record_delay(seconds):
        delay.set_result(seconds)
        await asyncio.Event().wait()

    delay = asyncio.get_running_loop().create_future()
    monkeypatch.setattr(inventories, "time", SimpleNamespace(monotonic=lambda: 0.0))
    monkeypatch.setattr(inventories, "asyncio", SimpleNamespace(**{**vars(asyncio), "sleep": record_delay}))
    membership = SimpleNamespace(
        storage_nodes={"node": None}, denied_fingerprints=(), roster=SimpleNamespace(members=())
    )
    holdings = SimpleNamespace(remove_node=bool, apply_changes=lambda *_: None, failing_ids=set())
    follower = inventories.Inventories(membership, SimpleNamespace(call_node=call_node), holdings, 32)
    await follower.follow_roster()
    try:
        assert await asyncio.wait_for(delay, 60) == pytest.approx(10)
    finally:
        await follower.close()
