"""The roster of an upgraded consortium, and the rosters that a client trusts."""

import asyncio
import contextlib
from urllib.parse import urlencode

import msgspec
import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.faulty_replica import FaultyReplica
from tests.support.trainers import change_roster
from volary.aggregation.registry import RULE_VERSION
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.identity import provisioning
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import SubmitQuery, UpdateState
from volary.protocol.roster import Roster, Signed
from volary.protocol.update import compute_update_id, encode_envelope
from volary.store.blobs.directory import Blob
from volary.store.ledger.view import LedgerHead

pytestmark = pytest.mark.integration


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Its first roster is one that release 0.7.0 wrote."""
    monkeypatch.setattr(provisioning, "Roster", lambda *fields, requires_certificates: Roster(*fields))
    async with Cluster(tmp_path, replica_count=3) as cluster:
        yield cluster


async def submit_unsigned_update(cluster, trainer, base_version):
    header, payload = cluster.create_update(trainer, 1, base_version)
    query = SubmitQuery(1, base_version, header.payload_hash, len(payload), rebased_version=base_version)
    path = f"/v1/updates/{compute_update_id(header)}?{urlencode(msgspec.structs.asdict(query))}"
    body = await (await cluster.connect(trainer))._call(Request("PUT", path, payload, max_size=MAX_MESSAGE_SIZE))
    assert msgspec.json.decode(body, type=Signed).cosignatures == ()
    return compute_update_id(header)


def require_certificates(cluster):
    return change_roster(cluster, lambda roster: replace(roster, requires_certificates=True))


def list_health(cluster):
    return [item for replica in cluster.replicas.values() for item in replica.list_replica_health()]


async def wait_for_heartbeats(cluster):
    await wait_until(lambda: all(item.state == "ready" for item in list_health(cluster)))


async def test_unsigned_update_is_merged_if_it_precedes_the_requirement_and_refused_after_it(cluster):
    update_id = await submit_unsigned_update(cluster, cluster.trainer_ids[3], 0)
    await wait_until(lambda: all(item.confirmations.is_stored(update_id) for item in cluster.replicas.values()))
    await wait_for_heartbeats(cluster)
    await require_certificates(cluster)
    await cluster.commit_versions()
    assert (await (await cluster.connect(cluster.admin_id)).get_outcome(update_id)).state is UpdateState.MERGED
    for replica in cluster.replicas.values():
        assert (await replica.ledger.refresh()).head.certificate
    with pytest.raises(RefusalError, match="has no signature") as error:
        await submit_unsigned_update(cluster, cluster.trainer_ids[3], 1)
    assert error.value.reason is Reason.SIGNATURE_INVALID


async def test_chain_continues_from_versions_without_a_certificate(cluster):
    await cluster.commit_versions(2)
    assert not cluster.replicas[0].ledger.view.head.certificate
    await wait_for_heartbeats(cluster)
    await require_certificates(cluster)
    await cluster.stop_replica(2)
    assert (await cluster.commit_versions(2)).head.version == 4
    assert (await cluster.replicas[0].ledger.refresh()).head.certificate


async def test_requirement_needs_every_replica_and_cannot_be_unset(cluster):
    await cluster.stop_replica(2)
    await wait_until(lambda: all(len(item.peers.list_reachable_peers()) == 1 for item in cluster.replicas.values()))
    with pytest.raises(RefusalError, match=f"upgrade or start {cluster.replica_ids[2]}"):
        await require_certificates(cluster)
    await cluster.start_replicas(2)
    await wait_for_heartbeats(cluster)
    await require_certificates(cluster)
    with pytest.raises(RefusalError, match="cannot be unset"):
        await change_roster(cluster, lambda roster: replace(roster, requires_certificates=msgspec.UNSET))


async def test_health_names_the_missing_requirement(cluster):
    async def has_warning():
        return "certificates_not_required" in [item.code for item in (await admin.get_status()).health.problems]

    admin = await cluster.connect(cluster.admin_id, 0)
    assert await has_warning()
    await wait_for_heartbeats(cluster)
    await require_certificates(cluster)
    await cluster.replicas[0].ledger.refresh()
    assert not await has_warning()


async def test_replica_cannot_forge_an_update_of_a_trainer_that_has_signed_one(cluster):
    await cluster.commit_versions()
    header, payload = cluster.create_update(trainer := cluster.trainer_ids[0], 2, 1)
    blob = Blob(BlobKind.UPDATE, compute_update_id(header), memoryview(encode_envelope(header, payload)))
    signed_id = compute_update_id(cluster.create_update(trainer)[0])
    await wait_for_heartbeats(cluster)
    await cluster.replicas[1].blobs.read_blob(BlobKind.UPDATE, signed_id)
    assert not await cluster.replicas[0].peers.push_blob(cluster.replica_ids[1], blob)


async def test_rule_version_waits_for_the_requirement(cluster, monkeypatch):
    """Until then, an aggregator may run release 0.7.0, which could never verify the later rule's versions."""
    with monkeypatch.context() as patch:
        patch.setattr("volary.store.commit.rule_adoption.RULE_VERSION", 7)
        patch.setattr("volary.store.server.replica.RULE_VERSION", 7)
        await wait_until(lambda: {item.rule_version for item in list_health(cluster)} == {7})
        await cluster.commit_versions()
    await wait_until(lambda: {item.rule_version for item in list_health(cluster)} == {RULE_VERSION})
    assert (await cluster.commit_versions()).manifest.seal.rule_version == 7
    await require_certificates(cluster)
    await wait_until(lambda: all(item.ledger.view.roster.requires_certificates for item in cluster.replicas.values()))
    await wait_until(lambda: {item.rule_version for item in list_health(cluster)} == {RULE_VERSION})
    assert (await cluster.commit_versions()).manifest.seal.rule_version == RULE_VERSION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="trainers of release 0.7.0 cannot sign")
async def test_replica_cannot_forge_an_update_before_the_requirement(cluster):
    header, payload = cluster.create_update(cluster.trainer_ids[0])
    blob = Blob(BlobKind.UPDATE, compute_update_id(header), memoryview(encode_envelope(header, payload)))
    await wait_for_heartbeats(cluster)
    assert not await cluster.replicas[0].peers.push_blob(cluster.replica_ids[1], blob)


@pytest.mark.parametrize("is_wiped", [False, True])
async def test_unsigned_update_is_fetched_from_its_only_remaining_holder(cluster, is_wiped):
    """Replica 2 held the second copy. With `is_wiped`, it answers that it lacks the update."""
    header, payload = cluster.create_update(cluster.trainer_ids[0])
    blob = Blob(BlobKind.UPDATE, compute_update_id(header), memoryview(encode_envelope(header, payload)))
    await wait_for_heartbeats(cluster)
    await cluster.replicas[0].blobs.store_locally(blob)
    if not is_wiped:
        await cluster.stop_replica(2)
    assert await cluster.replicas[1].blobs.read_blob(BlobKind.UPDATE, blob.name) == blob.data


async def test_concurrent_unsigned_updates_are_merged_beside_a_stopped_replica(cluster):
    await cluster.stop_replica(2)
    submits = [submit_unsigned_update(cluster, trainer, 0) for trainer in cluster.trainer_ids[:3]]
    update_ids, admin = await asyncio.gather(*submits), await cluster.connect(cluster.admin_id)
    await wait_until(lambda: cluster.replicas[0].ledger.view.head.version == 1)
    assert {(await admin.get_outcome(update_id)).state for update_id in update_ids} == {UpdateState.MERGED}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a commit needs no certificate yet")
async def test_replica_cannot_forge_a_commit_before_the_requirement(cluster, monkeypatch):
    parent, adversary = await cluster.commit_versions(), FaultyReplica(cluster.replicas[0], monkeypatch)
    await wait_for_heartbeats(cluster)
    seal = replace(parent.manifest.seal, version=2)
    data = encode_object(replace(parent.manifest, version=2, parent=parent.head.hash, seal=seal))
    await adversary.replica.blobs.store_on_majority(Blob(BlobKind.CHAIN, compute_hash(data), memoryview(data)))
    await adversary.write_ledger(head=LedgerHead(2, compute_hash(data), seal.cut), seal=seal)
    await (replica := cluster.replicas[1]).ledger.refresh()
    with contextlib.suppress(UnavailableError):
        await replica.chain_verifier.verify_head()
        pytest.fail("an honest replica signs a version that no step has computed")
