"""A storage node is not reported as ready while one of its two processes hangs."""

import asyncio
import contextlib

import pytest

from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.protocol.errors import UnavailableError
from volary.protocol.monitoring import StorageNodeHealth
from volary.storage import dispatch, gateway
from volary.storage.node import _supervise_gateway

HEALTH = StorageNodeHealth("a/storage", "", "ready", 0)


async def test_the_gateway_counts_as_stalled_until_it_answers():
    with contextlib.ExitStack() as stack:
        channel, gateway_channel = map(stack.enter_context, dispatch.create_channel())
        monitor, received = dispatch.GatewayMonitor(channel), []
        for _ in range(dispatch.MAX_UNANSWERED_COUNT + 1):
            assert not monitor.is_stalled()
            monitor.send_health(HEALTH, frozenset())
        assert monitor.is_stalled()
        async with dispatch.receive_connections(gateway_channel, lambda *item: received.append(item), asyncio.Protocol):
            await wait_until(lambda: received)
        monitor.send_health(HEALTH, frozenset())
        assert not monitor.is_stalled()


async def test_a_gateway_that_hangs_is_replaced_and_one_that_fails_ends_the_node(monkeypatch):
    monkeypatch.setattr(dispatch, "_HANG_POLL_SECONDS", 0.001)
    start_count = 0

    async def run_gateway():
        nonlocal start_count
        if (start_count := start_count + 1) > 1:
            raise UnavailableError("exited")
        for _ in range(dispatch.RESTART_UNANSWERED_COUNT + 1):
            monitor.send_health(HEALTH, frozenset())
        await asyncio.Event().wait()

    with contextlib.ExitStack() as stack:
        channel, _ = map(stack.enter_context, dispatch.create_channel())
        monitor = dispatch.GatewayMonitor(channel)
        with pytest.raises(UnavailableError, match="exited"):
            await _supervise_gateway(run_gateway, monitor)


@pytest.mark.integration
async def test_each_process_reports_that_the_other_is_stalled(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        admin, storage = await cluster.get_client(cluster.admin_id), cluster.replicas[0].storage

        async def read_status_in_state(state):
            status = await admin.get_status()
            return {node.state for node in status.storage.nodes} == {state} and status

        with monkeypatch.context() as patch:
            patch.setattr(dispatch, "MAX_UNANSWERED_COUNT", -1)
            status = await wait_until(lambda: read_status_in_state("gateway_stalled"))
            assert "storage_node_not_ready" in {problem.code for problem in status.health.problems}
            assert storage.is_active
        await wait_until(lambda: read_status_in_state("ready"))

        with monkeypatch.context() as patch:
            patch.setattr(gateway, "MAX_HEALTH_AGE_SECONDS", 0.1)
            patch.setattr(cluster.nodes[0].gateway_monitor, "send_health", lambda *_: None)
            await wait_until(lambda: cluster.gateways[0].get_health().state == "unreachable")
        await wait_until(lambda: cluster.gateways[0].get_health().state == "ready")
