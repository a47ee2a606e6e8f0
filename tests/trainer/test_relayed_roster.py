"""A relay that never delivers the roster does not keep a trainer from following it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.trainers import revoke_member
from volary.concurrency import cancel_tasks
from volary.trainer import follower

pytestmark = pytest.mark.integration


async def test_trainer_downloads_a_roster_that_its_relay_withholds(tmp_path, monkeypatch):
    monkeypatch.setattr(follower, "ROSTER_RELAY_SECONDS", 0.01)
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0])
        await client.follow_roster((await client.poll_head()).response.roster_hash)
        await revoke_member(cluster, cluster.trainer_ids[1])
        shared = Mock(client=client, head=await client.poll_head(), save_record=AsyncMock(), wait_until=wait_until)
        shared.call_store = lambda _, operation: operation()
        relay = SimpleNamespace(fetch_blob=lambda *_: asyncio.Event().wait())
        cluster.push_async_callback(
            cancel_tasks, [asyncio.create_task(follower.follow_roster(shared, relay, asyncio.Event()))]
        )
        await wait_until(lambda: client.roster.number == 1)
