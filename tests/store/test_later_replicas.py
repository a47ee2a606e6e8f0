"""Replicas whose roster is older than the replicas that run."""

import asyncio
import shutil
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace

from tests.store.test_replica_membership import edit_roster
from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import EtcdCluster
from tests.support.restore import restore_store
from tests.support.trainers import change_roster
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.identity.roster import add_members, revoke_members
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Role, Signed
from volary.store.ledger.membership import Membership
from volary.store.ledger.view import Control
from volary.store.peers.calls import Peers
from volary.store.server.bootstrap import get_founding_record_path
from volary.store.server.process import initialize_store
from volary.store.server.tasks import ReplicaTasks
from volary.store.supervisor import initialize_member

pytestmark = pytest.mark.integration


async def start_later_replica(cluster):
    spec = MemberSpec("later/replica", Role.REPLICA, cluster.reserve_url(), cluster.reserve_url())
    directory = cluster.consortium.directory
    cluster.consortium.credentials[spec.member_id], member = provision_member(
        directory, load_authority(directory), spec
    )
    await change_roster(cluster, lambda roster: add_members(roster, {spec.member_id: member}))
    cluster.configs.append(cluster.create_store_config(spec))
    await cluster.start_replicas(index := len(cluster.configs) - 1)
    return index


async def test_wiped_founders_create_no_second_store_and_rejoin_a_later_replica(tmp_path):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        later_index = await start_later_replica(cluster)
        head = (await cluster.commit_versions()).head
        await wait_until(lambda: cluster.replicas[later_index].chain.get_hash(head.version))
        await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
        for config in cluster.configs[:2]:
            shutil.rmtree(config.data_directory)
            get_founding_record_path(config).unlink()
            initialize_store(config)
        for index in (0, 1):
            await cluster.start_replicas(index, wait=False)
            supervisor = (await wait_until(lambda index=index: cluster.replicas.get(index))).supervisor
            await wait_until(
                lambda supervisor=supervisor: "later/replica: running" in (supervisor.wait_reason or ""), 20
            )
            assert supervisor.pid is None and "store init" not in supervisor.wait_reason

        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        shutil.rmtree(cluster.configs[0].data_directory)
        await restore_store(cluster, indices=(0, later_index))
        assert cluster.replicas[0].chain.get_hash(head.version) == head.hash


async def test_replica_that_missed_a_move_gets_the_roster_from_the_new_replica(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await change_roster(cluster, lambda roster: revoke_members(roster, [cluster.trainer_ids[3]]))
        await wait_until(lambda: cluster.replicas[2].membership.roster.number == 1)
        await cluster.stop_replica(2)
        await wait_until(lambda: all(item.get_health().state == "ready" for item in cluster.replicas.values()))
        roster = cluster.replicas[0].membership.roster
        await change_roster(cluster, lambda roster: revoke_members(roster, [cluster.replica_ids[2]]))
        later_index = await start_later_replica(cluster)
        member = {cluster.replica_ids[2]: roster.members[cluster.replica_ids[2]]}
        await change_roster(cluster, lambda roster: add_members(roster, member))
        await wait_until(lambda: cluster.replicas[later_index].membership.roster.number == 4)
        await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
        await cluster.start_replicas(2, wait=False)
        await wait_until(lambda: 2 in cluster.replicas and cluster.replicas[2].membership.roster.number == 4, 30)


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path) as cluster:
        yield cluster


@pytest.mark.parametrize("is_admin_listed", [False, True])
async def test_announced_roster_of_an_unknown_admin_is_adopted_only_after_its_parents(cluster, is_admin_listed):
    replica, directory = cluster.replicas[0], cluster.consortium.directory
    await change_roster(cluster, lambda roster: revoke_members(roster, [cluster.trainer_ids[3]]))
    saved_data = replica.membership.data
    credentials, member = provision_member(directory, load_authority(directory), MemberSpec("later/admin", Role.ADMIN))
    await change_roster(cluster, lambda roster: add_members(roster, {"later/admin": member} if is_admin_listed else {}))
    roster = replace(replica.membership.roster, number=3, parent=replica.membership.hash)
    data = encode_object(Signer(credentials).sign(roster, replica.signer.chain_id))

    membership = Membership(cluster.directory / "roster", decode_object(saved_data, Signed), replica.verifier)
    membership.record_announcement("later/replica", "https://later.example:7443", replica.signer.chain_id)

    async def answer_request(url, path, *_):
        assert url == "https://later.example:7443"
        return data if path == "/v1/peer/roster" else await replica.blobs.read_blob(BlobKind.CHAIN, path.split("/")[-1])

    peers = Peers(replica.member_id, membership, create_client_context(credentials), replica.signer.chain_id)
    peers._request = answer_request
    await peers.discover_roster((), replica.verifier)
    await peers.close()
    assert membership.roster.number == (3 if is_admin_listed else 1)


@pytest.mark.parametrize("signer_id", ["former/admin", "consortium/admin"])
async def test_listed_url_cannot_present_a_roster_that_does_not_descend_from_the_own_one(cluster, signer_id):
    replica, directory, credentials = cluster.replicas[0], cluster.consortium.directory, cluster.consortium.credentials
    spec = MemberSpec("former/admin", Role.ADMIN)
    credentials[spec.member_id], member = provision_member(directory, load_authority(directory), spec)
    await change_roster(cluster, lambda roster: add_members(roster, {spec.member_id: member}))
    fork = replace(replica.membership.roster, number=3, parent=replica.membership.hash)
    await change_roster(cluster, lambda roster: revoke_members(roster, [spec.member_id]))
    membership = Membership(cluster.directory / "own", decode_object(replica.membership.data, Signed), replica.verifier)
    peers = Peers(replica.member_id, membership, create_client_context(credentials[signer_id]), "")
    peers._request = AsyncMock(return_value=encode_object(Signer(credentials[signer_id]).sign(fork)))
    await peers.discover_roster(["https://seed.example:7443"], replica.verifier)
    await peers.close()
    assert peers._request.called and membership.data == replica.membership.data


async def test_chains_with_equal_addresses_have_different_etcd_clusters(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = cluster
        cluster_ids = set()
        for chain_id in ("first successor", "second successor"):
            initialize_member(replica.config)
            replica.start()
            replica.supervisor._cluster_name = chain_id
            await replica.wait_until_voter()
            cluster_ids.add(
                (await replica.supervisor._gateway.call("maintenance/status", {}, dict))["header"]["cluster_id"]
            )
            await replica.kill()
            replica.wipe()
        assert len(cluster_ids) == 2


@pytest.mark.parametrize("case", ["reverted", "recovered", "diverged"])
async def test_sole_replica_adopts_no_roster_of_an_abandoned_history(tmp_path, monkeypatch, case):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        founder, later_id = cluster.replicas[0], cluster.replica_ids[1]
        roster, parent = founder.membership.roster, founder.membership.hash
        await edit_roster(cluster, lambda roster: revoke_members(roster, [later_id]), replica_index=0)
        await cluster.stop_replica(1)
        await cluster.commit_versions()
        first_number, parent = (1, parent) if case == "diverged" else (2, founder.membership.hash)
        signer, responses = Signer(cluster.consortium.credentials[cluster.admin_id]), {}
        for number in range(first_number, 4):
            data = encode_object(signer.sign(replace(roster, number=number, parent=parent), founder.signer.chain_id))
            parent = compute_hash(data)
            responses["/v1/peer/roster"] = responses[f"/v1/peer/blobs/{BlobKind.CHAIN}/{parent}"] = data
        own_roster = decode_object(founder.membership.data, Signed)
    membership = Membership(tmp_path / "sole-roster", own_roster, founder.verifier)
    membership.record_announcement(later_id, url := roster.members[later_id].url, own_roster.chain_id)
    responses["/v1/peer/health"] = msgspec.json.encode(ReplicaHealth(later_id, url, "ready"))
    peers = Peers(founder.member_id, membership, create_client_context(founder.config.credentials), own_roster.chain_id)
    monkeypatch.setattr(peers, "_request", AsyncMock(side_effect=lambda _, path, *__: responses[path]))
    replica = Mock(peers=peers, membership=membership, verifier=founder.verifier)
    replica.publisher.is_ready, replica.supervisor.has_conflicting_peer = True, False
    replica.config.seed_urls = ()
    replica.ledger.view.control = Control(epoch=int(case == "recovered"))
    try:
        await ReplicaTasks._discover_roster(Mock(_replica=replica))
    finally:
        await peers.close()
    assert membership.roster.number == (3 if case == "reverted" else 1)


async def test_sole_replica_adopts_a_newer_roster_only_from_a_serving_replica(tmp_path, monkeypatch):
    """The founder's state equals that after a revert to before the store grew."""
    async with Cluster(tmp_path, replica_count=2) as cluster:
        founder, later_id = cluster.replicas[0], cluster.replica_ids[1]
        members = founder.membership.roster.members
        await edit_roster(cluster, lambda roster: revoke_members(roster, [later_id]), replica_index=0)
        await cluster.stop_replica(1)
        await cluster.commit_versions()
        roster = replace(founder.membership.roster, number=2, parent=founder.membership.hash, members=members)
        signed = Signer(cluster.consortium.credentials[cluster.admin_id]).sign(roster, founder.signer.chain_id)
        state, paths = "no_quorum", []

        async def answer_request(url, path, *_):
            paths.append(path)
            if path == "/v1/peer/health":
                return msgspec.json.encode(ReplicaHealth(later_id, url, state))
            if path == "/v1/peer/roster" and founder.publisher.is_ready:
                return encode_object(signed)
            raise UnavailableError(f"{path} is not served")

        monkeypatch.setattr(founder.peers, "_request", answer_request)
        context = create_client_context(cluster.consortium.credentials[later_id])
        peers = Peers(
            later_id, Membership(tmp_path / "later-roster", signed, founder.verifier), context, signed.chain_id
        )

        async def send_heartbeats_until(condition):
            async with asyncio.timeout(30):
                while not condition():
                    await peers.send_heartbeats()
                    await asyncio.sleep(0.1)

        try:
            await send_heartbeats_until(lambda: paths.count("/v1/peer/health") >= 2)
            assert founder.membership.roster.number == 1
            state = "ready"
            await send_heartbeats_until(lambda: founder.membership.roster.number == 2)
        finally:
            await peers.close()
