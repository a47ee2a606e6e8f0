import asyncio

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.protocol.messages import ReplicaHealth
from volary.store.api.peers import PeerApi
from volary.store.peers.latency import select_slow_replicas

pytestmark = pytest.mark.integration


@pytest.mark.parametrize(
    ("delays", "expected"),
    [
        ([0.5], ""),
        ([0.5, 0, 0], "0"),
        ([0.5, 0.5, 0, 0, 0], "01"),
        ([0.1, 0.1, 1.0], ""),
        ([0.015, 0.015, 0.015, 0.04, 0.1], ""),
    ],
)
def test_only_a_replica_far_slower_than_a_majority_is_slow(delays, expected):
    by_id = {str(index): delay for index, delay in enumerate(delays)}
    replicas = [
        ReplicaHealth(
            own, "", "ready", heartbeat_seconds={peer: by_id[own] + by_id[peer] for peer in by_id.keys() - {own}}
        )
        for own in by_id
    ]
    assert select_slow_replicas(replicas) == set(expected)


async def test_slow_leader_transfers_its_leadership(tmp_path, monkeypatch):
    slow_ids, get_health = set(), PeerApi._get_health

    async def get_health_slowly(api, request, caller):
        await asyncio.sleep(0.5 if api.get_health().member_id in slow_ids else 0)
        return await get_health(api, request, caller)

    def list_leader_ids():
        return {replica.member_id for replica in cluster.replicas.values() if replica.supervisor.is_leader}

    monkeypatch.setattr("volary.store.peers.latency.MIN_TENURE_SECONDS", 0)
    monkeypatch.setattr(PeerApi, "_get_health", get_health_slowly)
    async with Cluster(tmp_path, replica_count=3) as cluster:
        slow_ids.update(await wait_until(list_leader_ids))
        await wait_until(lambda: list_leader_ids() - slow_ids, timeout=30)
        assert (await cluster.commit_versions(1)).head.version == 1
