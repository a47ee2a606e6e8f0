"""A replica stops although its cancellation coincides with the end of an operation that has a timeout."""

import asyncio
from unittest.mock import Mock

import pytest

from tests.support.cluster import Cluster
from volary.store.server.tasks import ReplicaTasks
from volary.store.supervisor.process import _stop_process

pytestmark = pytest.mark.integration


async def test_cancellation_at_the_exit_of_a_child_process_is_propagated():
    async def cancel_caller():
        if not task.cancelling():
            task.cancel()

    async def stop_and_continue():
        await _stop_process(Mock(communicate=cancel_caller))
        await asyncio.sleep(0)

    task = asyncio.create_task(stop_and_continue())
    await asyncio.wait([task])
    assert task.cancelled()


async def test_cancellation_at_the_end_of_the_startup_chain_check_is_propagated(tmp_path, monkeypatch):
    async def cancel_caller():
        task.cancel()

    async with Cluster(tmp_path) as cluster:
        replica = cluster.replicas[0]
        monkeypatch.setattr(replica.chain_repair, "repair_chain", cancel_caller)
        task = asyncio.create_task(ReplicaTasks(replica)._catch_up())
        await asyncio.wait([task])
        assert task.cancelled()
