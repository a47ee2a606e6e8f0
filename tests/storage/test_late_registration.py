"""Some replicas have released an update as abandoned when the others acknowledge it."""

import time
from types import SimpleNamespace

import pytest

from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.identity.signatures import Signer
from volary.protocol.roster import Signature
from volary.protocol.storage import Registration
from volary.protocol.update import UpdateStatement, compute_update_id
from volary.store.retention import slices
from volary.store.shards.bundles import create_bundle

pytestmark = pytest.mark.integration


async def store_and_release(cluster):
    """Return an update that every node holds, and that replica 0 has released."""
    header, payload = cluster.create_sliced_update(trainer := cluster.trainer_ids[0])
    update_id = compute_update_id(header)
    signed = Signer(cluster.consortium.credentials[trainer]).sign(UpdateStatement(update_id))
    signature = Signature(signed.certificate, signed.signature)
    for node in cluster.nodes.values():
        await node.log.store_bundles([(update_id, create_bundle(cluster.layout, header, signature, payload))])
    await wait_until(lambda: all(item.storage.holdings.is_durable(update_id) for item in cluster.replicas.values()))
    cluster.replicas[0].storage.inventories.release_updates([update_id])
    await wait_until(lambda: all(node.log._entries[update_id].releaser_ids for node in cluster.nodes.values()))
    return update_id, Registration(header, signature, len(payload), is_stored=True)


def list_releasers(cluster, update_id):
    return [key for node in cluster.nodes.values() for key in node.log._entries[update_id].releaser_ids]


async def test_a_released_update_is_not_taken_for_absent(tmp_path):
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        update_id, _ = await store_and_release(cluster)
        storage, unknown_id = cluster.replicas[0].storage, "0" * 64
        assert await wait_until(lambda: storage.select_absent([update_id, unknown_id])) == {unknown_id}


async def test_a_replica_takes_back_its_release_of_an_update_that_the_others_acknowledge(tmp_path):
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        update_id, registration = await store_and_release(cluster)
        client = await cluster.connect(cluster.get_node_id(0), 1)

        async def register_update():
            rotations = [(await client.register_updates([registration], index))[0] for index in range(3)]
            return any(result.acknowledgement for result in rotations)

        await wait_until(register_update)
        await wait_until(lambda: cluster.replicas[0].storage.holdings.is_durable(update_id))
        assert not list_releasers(cluster, update_id)
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_restarted_replica_counts_no_copy_that_it_has_released(tmp_path):
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        update_id, _ = await store_and_release(cluster)
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)
        await wait_until(lambda: cluster.replicas[0].storage.holdings.is_durable(update_id))
        assert not list_releasers(cluster, update_id)


async def test_a_replica_with_an_old_view_releases_no_update_as_abandoned(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        replica, update_id = cluster.replicas[0], "0" * 64
        holdings, ledger = replica.storage.holdings, SimpleNamespace(view=replica.ledger.view)
        holdings.apply_changes(cluster.get_node_id(0), {update_id: 1}, now := time.monotonic())
        monkeypatch.setattr(replica.slice_maintenance, "_ledger", ledger)
        monkeypatch.setattr(slices, "ABANDONED_SECONDS", 0.0)
        for view_time, is_kept in ((now - 1, True), (now + 1, False)):
            ledger.view_time = view_time
            await replica.slice_maintenance.release_updates()
            assert (update_id in holdings.change_times) == is_kept
