import asyncio
from unittest.mock import AsyncMock

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.protocol.messages import ReplicaHealth
from volary.store.api.peers import PeerApi
from volary.store.metadata.etcd import EtcdMetadataStore
from volary.store.peers.latency import LeaderPlacement, select_slow_replicas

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


@pytest.mark.parametrize(("read_seconds", "expected"), [(0.02, []), (0.4, ["1"]), (None, ["1"])])
async def test_leader_with_slow_heartbeats_stays_while_etcd_is_fast_for_the_others(monkeypatch, read_seconds, expected):
    replicas = [
        ReplicaHealth("0", "", "ready", is_metadata_leader=True, heartbeat_seconds={"1": 0.5, "2": 0.5}),
        ReplicaHealth("1", "", "ready", heartbeat_seconds={"0": 0.5, "2": 0.01}, ledger_read_seconds=read_seconds),
        ReplicaHealth("2", "", "ready", heartbeat_seconds={"0": 0.5, "1": 0.01}, ledger_read_seconds=read_seconds),
    ]
    monkeypatch.setattr("volary.store.peers.latency.MIN_TENURE_SECONDS", -1)
    await LeaderPlacement(lambda: replicas, transfer_leadership := AsyncMock()).resign_if_slow()
    assert [call.args[0] for call in transfer_leadership.await_args_list] == expected


async def test_slow_leader_transfers_its_leadership(tmp_path, monkeypatch):
    slow_ids, get_health = set(), PeerApi._get_health
    read_ranges = EtcdMetadataStore._read_ranges

    async def get_health_slowly(api, request, caller):
        await asyncio.sleep(0.5 if api.get_health().member_id in slow_ids else 0)
        return await get_health(api, request, caller)

    async def read_slowly(store, *arguments, **options):
        """Each read from the quorum crosses the leader's link."""
        await asyncio.sleep(0.6 if slow_ids and list_leader_ids() & slow_ids and not options["is_local"] else 0)
        return await read_ranges(store, *arguments, **options)

    def list_leader_ids():
        return {replica.member_id for replica in cluster.replicas.values() if replica.supervisor.is_leader}

    monkeypatch.setattr("volary.store.peers.latency.MIN_TENURE_SECONDS", 0)
    monkeypatch.setattr(PeerApi, "_get_health", get_health_slowly)
    monkeypatch.setattr(EtcdMetadataStore, "_read_ranges", read_slowly)
    async with Cluster(tmp_path, replica_count=3) as cluster:
        slow_ids.update(await wait_until(list_leader_ids))
        await wait_until(lambda: list_leader_ids() - slow_ids, timeout=30)
        assert (await cluster.commit_versions(1)).head.version == 1
