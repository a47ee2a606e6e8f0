"""A client on a congested link leaves paused replicas without waiting for its stall timeout."""

import asyncio
import contextlib
import socket

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer
from volary.client import failover, hedging, liveness
from volary.client.failover import ReplicaSet
from volary.client.liveness import LivenessCheck
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import UpdateState
from volary.trainer import sender

pytestmark = pytest.mark.integration

URLS = [f"https://127.0.0.1:{port}" for port in range(1, 6)]


@pytest.fixture(autouse=True)
def short_delays(monkeypatch):
    monkeypatch.setattr(liveness, "IDLE_SECONDS", 0.04)
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 3600)


@pytest.fixture
def replicas(monkeypatch):
    monkeypatch.setattr(liveness, "MIN_GRACE_SECONDS", 0.01)
    return ReplicaSet(URLS)


async def test_call_leaves_a_paused_replica_and_skips_another(replicas):
    urls, attempted_urls = [endpoint.url for endpoint in replicas.rank_endpoints()], []

    async def answer(url):
        if url in urls[:2]:
            await asyncio.Future()
        return url

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        return await answer(url)

    replicas.liveness_check = LivenessCheck(answer)
    assert await asyncio.wait_for(replicas.call_any(attempt, timeout=30), 30) == urls[2]
    assert attempted_urls == [urls[0], urls[2]]
    assert replicas.get_stall_timeout() == failover.STALL_TIMEOUT_SECONDS


@pytest.mark.parametrize("case", ["replica answers probes", "no replica answers", "call progresses during probes"])
async def test_idle_call_continues_without_evidence_against_its_replica(replicas, case):
    first_url, meters, probe_count, is_probed = replicas.rank_endpoints()[0].url, [], 0, asyncio.Event()

    async def probe(url):
        nonlocal probe_count
        probe_count += 1
        if probe_count > 3 * len(URLS):
            is_probed.set()
        if case == "no replica answers":
            raise UnavailableError("no route")
        if case == "call progresses during probes" and url == first_url:
            meters[0].poll_count += 1
            await asyncio.Future()

    async def attempt(url, stall_timeout):
        meters.append(hedging.current_meter.get())
        await is_probed.wait()
        return url

    replicas.liveness_check = LivenessCheck(probe)
    assert await replicas.call_any(attempt, timeout=30) == first_url
    assert len(meters) == 1


async def test_held_request_starts_no_probe(replicas):
    probed_urls = []

    async def probe(url):
        probed_urls.append(url)

    async def attempt(url, stall_timeout):
        hedging.current_meter.get().hold_end = float("inf")
        await asyncio.sleep(5 * liveness.IDLE_SECONDS)

    replicas.liveness_check = LivenessCheck(probe)
    await replicas.call_any(attempt, timeout=30)
    assert probed_urls == []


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
