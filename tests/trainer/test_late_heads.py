"""A trainer leaves a replica whose heads come well after another trainer of its bank has asked for their deltas."""

import asyncio
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from volary.client.failover import Endpoint, ReplicaSet
from volary.client.relay_server import BlobCache
from volary.protocol.blobs import BlobKind
from volary.protocol.roster import Parameters
from volary.trainer import follower, late_heads


@pytest.mark.parametrize(
    ("request_time", "download_seconds", "expected"),
    [(None, 0, False), (109.8, 0, False), (109, 0.1, True), (109, 1, False), (50, 0, True), (50, 10, False)],
)
def test_delay_counts_from_the_later_of_poll_and_request(request_time, download_seconds, expected):
    request_times = {"other": 0} | ({"delta": request_time} if request_time else {})
    check = late_heads.LateHeadCheck(SimpleNamespace(request_times=request_times, download_seconds=download_seconds))
    endpoints = [Endpoint("first"), Endpoint("second")]
    for endpoint in endpoints:
        check.check_poll(endpoint, SimpleNamespace(delta_hash="delta"), 100, 110)
    assert [endpoint.slowness_end > 0 for endpoint in endpoints] == [expected, False]


@pytest.mark.parametrize("uses_storage", [False, True])
async def test_next_poll_starts_at_another_replica(monkeypatch, uses_storage):
    def create_head(version):
        response = SimpleNamespace(parameters=Parameters(480, 1), is_starving=False, outcome=None)
        return Mock(head=Mock(version=version), manifest=Mock(delta_hash=str(version)), response=response)

    async def poll_head(after, *_):
        nonlocal offset
        polled_urls.append(client.replicas.rank_endpoints()[0].url)
        if after:
            raise asyncio.CancelledError
        await cache.get_blob(BlobKind.DELTA, "1")
        offset = 100
        return create_head(1)

    offset, polled_urls = 0, []
    monkeypatch.setattr(follower, "time", SimpleNamespace(monotonic=lambda: time.monotonic() + offset))
    client = Mock(replicas=ReplicaSet("abc"), poll_head=poll_head, get_blob=AsyncMock(return_value=b"delta"))
    client.storage.is_used, cache = uses_storage, BlobCache(client, 100)
    shared = Mock(client=client, head=create_head(0), outbox=None, save_record=AsyncMock(), wait_until=AsyncMock())
    shared.call_store = lambda _, operation: operation()
    with pytest.raises(asyncio.CancelledError):
        await follower.follow_head(shared, Mock(), Mock(cache=cache))
    assert len(set(polled_urls)) == 1 + uses_storage
