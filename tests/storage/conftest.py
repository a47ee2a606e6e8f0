import pytest

from tests.support.step_driver import run_drivers_inline
from volary.client import storage_nodes
from volary.storage import disk, node, scatter, submission
from volary.store.commit import sharded_step
from volary.store.shards import nodes, rounds
from volary.store.shards.calls import CALL_TIMEOUT_SECONDS, StorageCalls
from volary.store.submit import payload_repair


@pytest.fixture(autouse=True)
def tolerate_slow_nodes(monkeypatch):
    """A stopped node refuses connections at once. A node that is slow on a loaded machine must not count as failed.

    test_default_timeouts.py checks the default values.
    """
    run_drivers_inline(monkeypatch)
    call_node = StorageCalls.call_node

    async def call_without_stall_timeout(calls, node_id, path, message, response_type, stall_timeout=None, *arguments):
        return await call_node(calls, node_id, path, message, response_type, CALL_TIMEOUT_SECONDS, *arguments)

    monkeypatch.setattr(StorageCalls, "call_node", call_without_stall_timeout)
    monkeypatch.setattr(scatter, "MIN_SLOW_SECONDS", 3600.0)
    monkeypatch.setattr(scatter, "MIN_LATE_SECONDS", 3600.0)
    monkeypatch.setattr(disk, "MAX_WRITE_SECONDS", 3600.0)
    monkeypatch.setattr(submission, "REGISTRATION_RETRY_SECONDS", 15.0)
    monkeypatch.setattr(storage_nodes, "DEADLINE_SECONDS", 3600.0)
    monkeypatch.setattr(storage_nodes, "OVERLOAD_DEADLINE_SECONDS", 3600.0)
    monkeypatch.setattr(node, "MAX_SERVER_ROSTER_AGE_SECONDS", 3600.0)
    monkeypatch.setattr(payload_repair, "NODE_GRACE_SECONDS", 0.0)
    monkeypatch.setattr(sharded_step, "STEP_TIMEOUT", 120.0)
    monkeypatch.setattr(nodes, "STALL_PENALTY_SECONDS", 0.0)
    monkeypatch.setattr(nodes, "SLOW_READ_SECONDS", 3600.0)
    monkeypatch.setattr(rounds, "MAX_LAG_SECONDS", 3600.0)
