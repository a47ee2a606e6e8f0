"""Replicas that cannot reach the storage nodes, after a restart of everything or behind a firewall."""

import asyncio

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.storage import ShardedCluster
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.storage import READS_PATH
from volary.store.commit import committer
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError
from volary.store.submit import payload_repair

pytestmark = pytest.mark.integration

UNKNOWN_IDS = [compute_hash(b"%d" % index) for index in range(200)]


@pytest.mark.parametrize("peer", ["current", "unreadable", "old_release"])
async def test_a_search_for_many_updates_needs_one_request_per_peer(tmp_path, monkeypatch, peer):
    fetch_resource, paths = Peers.fetch_resource, []

    async def record_request(peers, member_id, path, *arguments):
        paths.append(path)
        is_unknown_path = peer == "old_release" and path == "/v1/peer/searches"
        return None if is_unknown_path else await fetch_resource(peers, member_id, path, *arguments)

    async with Cluster(tmp_path, replica_count=3) as cluster:
        blobs = cluster.replicas[0].blobs
        monkeypatch.setattr(Peers, "fetch_resource", record_request)
        payloads = cluster.replicas[1].blobs.directory.payloads
        payloads.is_absent = lambda _: peer != "unreadable"
        select_missing = payloads.select_missing
        payloads.select_missing = lambda names: select_missing(names) - {UNKNOWN_IDS[0]}
        expected = {
            "current": dict.fromkeys(UNKNOWN_IDS[1:], BlobDestroyedError),
            "unreadable": dict.fromkeys(UNKNOWN_IDS[1:], BlobMissingError),
            "old_release": {},
        }[peer]

        async def has_expected_errors():
            """On a loaded machine, a peer can miss a heartbeat."""
            return {
                name: type(error) for name, error in (await blobs.find_missing_updates(UNKNOWN_IDS)).items()
            } == expected

        await wait_until(has_expected_errors)
        assert await cluster.replicas[0].repair.fetch_payloads(UNKNOWN_IDS[1:]) == UNKNOWN_IDS[1:]
        assert any("/blobs/update/" in path for path in paths) == (peer == "old_release")


async def test_a_restarted_replica_serves_and_waits_for_the_nodes_before_it_searches(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2)
        monkeypatch.setattr(payload_repair, "NODE_GRACE_SECONDS", 3600.0)
        await cluster.start_replicas(0)
        replica = cluster.replicas[0]
        assert await replica.repair.fetch_payloads([update_id]) == [update_id]
        assert not replica.outcomes.missing_since
        await cluster.start_nodes(0)
        await cluster.start_nodes(1, 2)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_step_defers_many_updates_after_one_search(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.ledger.transactions.MAX_BATCH_SIZE", 1)
    trainer_ids = [f"bank{index}/trainer" for index in range(6)]
    async with ShardedCluster(tmp_path, 3, trainer_ids=trainer_ids) as cluster:
        update_ids = await cluster.submit_updates(trainer_ids[:2])
        await cluster.stop_replica(0)
        await cluster.stop_nodes(0, 1, 2)
        await cluster.start_replicas(0)
        replica = cluster.replicas[0]
        await wait_until(lambda: len(replica.repair.select_unreachable(update_ids)) == 2)
        exclude_payloads, counts, seal_buffer = replica.committer._exclude_payloads, [], replica.committer.seal_buffer
        replica.committer._exclude_payloads = lambda *item: counts.append(len(item[1])) or exclude_payloads(*item)
        replica.committer.seal_buffer = lambda: asyncio.sleep(0)
        merged_ids = [await cluster.submit_update(trainer, False) for trainer in trainer_ids[2:5]]
        replica.committer.seal_buffer = seal_buffer
        await cluster.check_merged(merged_ids)
        assert counts == [2]


async def test_a_replica_without_a_route_to_the_nodes_forms_a_majority(tmp_path, monkeypatch):
    monkeypatch.setattr(committer, "ASSEMBLY_DELAY_SECONDS", 0.5)

    async def fail_call(*_):
        raise UnavailableError("no route")

    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        cluster.replicas[0].storage.calls.call_node = fail_call
        await wait_until(lambda: not cluster.replicas[0].storage.reachable_ids)
        await cluster.stop_replica(2)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2], False)])


@pytest.mark.parametrize("is_slow", [False, True])
async def test_a_replica_whose_route_passes_heartbeats_but_no_slices_forms_a_majority(tmp_path, monkeypatch, is_slow):
    monkeypatch.setattr(committer, "ASSEMBLY_DELAY_SECONDS", 0.5)
    monkeypatch.setattr("volary.store.shards.nodes.SLOW_READ_SECONDS", 0.5)

    async def fail_read(*_):
        await asyncio.sleep(3600 if is_slow else 0)
        raise UnavailableError("the response has stalled")

    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        cluster.replicas[0].storage.calls.read_bundles = fail_read
        cluster.replicas[0].sharded_step.is_preferred = lambda *_: False
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await cluster.stop_replica(2)
        update_ids.append(await cluster.submit_update(cluster.trainer_ids[2]))
        assert {outcome.state for outcome in await cluster.wait_for_outcomes(update_ids)} == {"merged"}


@pytest.mark.parametrize("direction", ["request", "response"])
async def test_nodes_whose_route_drops_large_packets_are_unreachable_until_it_is_repaired(tmp_path, direction):
    async def drop_large_packets(node_id, path, message, *arguments):
        response = await call_node(node_id, path, message, *arguments)
        if len(encode_object(message if direction == "request" else response)) > 1300 or path == READS_PATH:
            raise UnavailableError("no progress")
        return response

    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        storage = cluster.replicas[0].storage
        call_node, storage.calls.call_node = storage.calls.call_node, drop_large_packets
        assert await storage.fetch_envelope(update_id) is None
        await wait_until(lambda: not storage.reachable_ids)
        await wait_until(lambda: update_id in cluster.replicas[0].outcomes.missing_since)
        assert not storage.is_active
        storage.calls.call_node = call_node
        await wait_until(lambda: storage.is_active)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


@pytest.mark.parametrize(("node_count", "indices"), [(4, (0,)), (3, (0,)), (3, (0, 1, 2))])
async def test_the_status_counts_committed_updates_that_have_lost_copies(tmp_path, node_count, indices):
    async with ShardedCluster(tmp_path, node_count) as cluster:
        await cluster.wait_for_outcomes(await cluster.submit_updates(cluster.trainer_ids[:3]))
        maintenance = cluster.replicas[0].slice_maintenance
        await wait_until(lambda: maintenance.get_status().under_replicated_count == 0)
        await cluster.stop_nodes(*indices, wipe=True)
        if len(indices) == 3:
            await cluster.start_nodes(*indices)
        await wait_until(lambda: maintenance.get_status().under_replicated_count == 3)
