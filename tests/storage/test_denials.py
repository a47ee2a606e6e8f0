"""A revocation that a restore has lost holds at the storage nodes too."""

from types import SimpleNamespace

import pytest

from tests.storage.test_requests import send_request
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.protocol import storage as messages
from volary.protocol.blobs import BlobKind
from volary.storage.denials import Denials
from volary.store.peers.replication import BlobDestroyedError, BlobMissingError
from volary.store.recovery.lost_revocations import LostRosterReceiver


def deny_members(cluster, monkeypatch, *member_ids):
    members = cluster.consortium.roster.members
    fingerprints = frozenset(item for member_id in member_ids for item in members[member_id].fingerprints)
    monkeypatch.setattr(
        LostRosterReceiver, "apply_revocations", lambda self: self.membership.deny_certificates(fingerprints)
    )
    return fingerprints


def test_one_replica_of_three_neither_adds_nor_hides_a_denial():
    results = []
    denials = Denials(SimpleNamespace(replicas=["a", "b", "c"], majority_size=2, deny_certificates=results.append))
    denials.record_report("a", frozenset({"honest"}))
    assert not denials.is_known
    for replica_id in "bc":
        denials.record_report(replica_id, frozenset({"revoked"}))
    assert (results, denials.is_known) == ([set(), set(), {"revoked"}], True)


@pytest.mark.integration
async def test_a_denied_node_receives_nothing_and_denied_members_are_refused(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 4) as cluster:
        node_id, trainer = cluster.get_node_id(3), cluster.trainer_ids[3]
        fingerprints = deny_members(cluster, monkeypatch, node_id, trainer)
        memberships = [cluster.gateways[index].follower.membership for index in range(3)]
        await wait_until(lambda: all(item.denied_fingerprints == fingerprints for item in memberships))
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
        await cluster.check_merged(update_ids)
        assert (len(cluster.nodes[3].log), min(map(cluster.count_copies, update_ids))) == (0, 3)
        client = await cluster.get_client(cluster.trainer_ids[0])
        assert set(client.storage.nodes.urls) == {spec.url for spec in cluster.storage_specs[:3]}
        assert (await send_request(cluster, trainer, "GET", "/v1/status", [])).status == 503
        response = await send_request(cluster, node_id, "POST", messages.READS_PATH, [messages.SLICE_PROTOCOL])
        assert response.status == 503


@pytest.mark.integration
async def test_an_update_on_denied_nodes_is_not_destroyed(tmp_path, monkeypatch):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id, replica = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0]
        deny_members(cluster, monkeypatch, *map(cluster.get_node_id, range(3)))
        await wait_until(lambda: not replica.storage.holdings.masks)
        with pytest.raises(BlobMissingError) as error:
            await replica.blobs.read_blob(BlobKind.UPDATE, update_id)
        assert not isinstance(error.value, BlobDestroyedError)
