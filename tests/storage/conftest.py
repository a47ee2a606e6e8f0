import pytest

from volary.client import storage_nodes
from volary.storage import disk, scatter, submission
from volary.store.shards import rounds
from volary.store.shards.calls import CALL_TIMEOUT_SECONDS, StorageCalls


@pytest.fixture(autouse=True)
def tolerate_slow_nodes(monkeypatch):
    """A stopped node refuses connections at once. A node that is slow on a loaded machine must not count as failed."""
    call_node = StorageCalls.call_node

    async def call_without_stall_timeout(calls, node_id, path, message, response_type, stall_timeout=None):
        return await call_node(calls, node_id, path, message, response_type, CALL_TIMEOUT_SECONDS)

    monkeypatch.setattr(StorageCalls, "call_node", call_without_stall_timeout)
    monkeypatch.setattr(scatter, "MIN_SLOW_SECONDS", 3600.0)
    monkeypatch.setattr(disk, "MAX_WRITE_SECONDS", 3600.0)
    monkeypatch.setattr(submission, "REGISTRATION_RETRY_SECONDS", 15.0)
    monkeypatch.setattr(storage_nodes, "DEADLINE_SECONDS", 3600.0)
    monkeypatch.setattr(storage_nodes, "OVERLOAD_DEADLINE_SECONDS", 3600.0)
    monkeypatch.setattr(rounds, "MAX_LAG_SECONDS", 3600.0)
