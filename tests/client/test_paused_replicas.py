"""A client on a congested link leaves paused replicas without waiting for its stall timeout."""

import asyncio
import contextlib
import socket
import time

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.client import failover
from volary.client.failover import ReplicaSet
from volary.client.transfer_meter import current_meter
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import UpdateState
from volary.trainer import sender

pytestmark = pytest.mark.integration

URLS = [f"https://127.0.0.1:{port}" for port in range(1, 6)]


@pytest.fixture(autouse=True)
def short_delays(monkeypatch):
    monkeypatch.setattr(failover, "SLOW_LINK_IDLE_SECONDS", 0.04)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 3600)


@pytest.fixture
def replicas(monkeypatch):
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 3600)
    replicas = ReplicaSet(URLS)
    replicas.is_link_slow = True
    return replicas


async def test_call_passes_two_paused_replicas_and_the_next_call_skips_them(replicas):
    urls, attempted_urls = [endpoint.url for endpoint in replicas.rank_endpoints()], []

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        return await asyncio.Future() if url in urls[:2] else url

    for _ in range(2):
        assert await asyncio.wait_for(replicas.call_any(attempt, timeout=30), 30) == urls[2]
    assert attempted_urls == [*urls[:3], urls[2]]
    assert replicas.get_stall_timeout() == failover.STALL_TIMEOUT_SECONDS


@pytest.mark.parametrize("case", ["others fail", "others are idle too"])
async def test_idle_call_continues_without_evidence_against_its_replica(replicas, case):
    first_url, attempted_urls, is_last_tried = replicas.rank_endpoints()[0].url, [], asyncio.Event()

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        if len(attempted_urls) == len(URLS):
            is_last_tried.set()
        if url != first_url and case == "others fail":
            raise UnavailableError("no route")
        await (is_last_tried.wait() if url == first_url else asyncio.Future())
        return url

    assert await replicas.call_any(attempt, timeout=30) == first_url
    assert sorted(attempted_urls) == URLS


@pytest.mark.parametrize("field", ["hold_end", "poll_count"])
async def test_held_or_polled_request_starts_no_other(replicas, field):
    attempted_urls = []

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        for index in range(100):
            setattr(current_meter.get(), field, time.monotonic() + 3600 if field == "hold_end" else index + 1)
            await asyncio.sleep(0.002)

    await replicas.call_any(attempt, timeout=30)
    assert len(attempted_urls) == 1


def test_slow_trainer_submits_although_it_prefers_two_paused_replicas(tmp_path, monkeypatch):
    monkeypatch.setattr(sender, "SLOW_UPLOAD_SECONDS", 0.0)
    monkeypatch.setattr(sender, "LARGE_UPDATE_SIZE", 0)
    with contextlib.ExitStack() as stack:
        # The kernel accepts and acknowledges for a socket that nobody serves, as for a paused process.
        listeners = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2)]
        paused_urls = [f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        cluster = stack.enter_context(run_cluster(tmp_path, parameters=SINGLE_UPDATE))
        trainer = stack.enter_context(RecordedTrainer(cluster, replica_urls=(*cluster.urls, *paused_urls)))
        trainer.synchronize()
        trainer.flat += np.float32(1)
        trainer.submit()
        assert trainer.flush(60).state is UpdateState.MERGED

        monkeypatch.setattr(ReplicaSet, "get_stall_timeout", lambda _: 3600.0)
        monkeypatch.setattr(
            failover.Endpoint, "get_sort_key", lambda endpoint, *_, **__: (endpoint.url in cluster.urls,)
        )
        trainer.flat += np.float32(1)
        trainer.submit()
        assert trainer.flush(60).state is UpdateState.MERGED
