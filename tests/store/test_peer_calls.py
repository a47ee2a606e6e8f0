"""Which server answers for a peer, and how long a transfer between replicas may take."""

import asyncio
import contextlib
import os

import pytest
from msgspec.structs import replace

from tests.support.cluster import Cluster, wait_until
from tests.support.no_storage import NoStorageNodes
from tests.support.proxy import Proxy
from tests.support.trainers import change_roster
from volary.identity.roster import add_members
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.roster import Member, Role
from volary.store.blobs.directory import Blob, BlobDirectory
from volary.store.ledger.membership import Membership
from volary.store.peers import calls as peers_module
from volary.store.peers.calls import Peers
from volary.store.peers.replication import BlobMissingError, ReplicatedBlobs

pytestmark = pytest.mark.integration

CALLER_ID, PEER_ID = "store0/replica", "store1/replica"


@pytest.fixture
async def cluster(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        yield cluster


@contextlib.asynccontextmanager
async def open_caller(cluster, chain_id="", **peer_fields):
    """Yield the peers and blobs of a caller with an empty disk. Its roster has one peer, with `peer_fields`."""
    consortium = cluster.consortium
    members = {key: member for key, member in consortium.roster.members.items() if key != "store2/replica"}
    members[PEER_ID] = replace(members[PEER_ID], **peer_fields)
    signed = Signer(consortium.credentials[cluster.admin_id]).sign(replace(consortium.roster, members=members))
    membership = Membership(cluster.directory / "absent", signed, verifier=None)
    peers = Peers(CALLER_ID, membership, create_client_context(consortium.credentials[CALLER_ID]), chain_id)
    blobs = ReplicatedBlobs(
        CALLER_ID,
        BlobDirectory(cluster.directory / os.urandom(4).hex()),
        membership,
        peers,
        lambda _: None,
        NoStorageNodes(),
    )
    try:
        yield peers, blobs
    finally:
        await blobs.close()
        await peers.close()


def create_blob(size=100, kind=BlobKind.DELTA):
    data = os.urandom(size)
    return Blob(kind, compute_hash(data), memoryview(data))


async def test_only_the_listed_certificate_of_the_same_chain_answers_for_a_peer(cluster):
    wrong_servers = [
        {"url": cluster.urls[0]},
        {"url": cluster.urls[2]},
        {"fingerprints": (compute_hash(b"the certificate that replaced the running one"),)},
        {"chain_id": "successor"},
        {"url": "https://store..localhost:1"},
    ]
    for options in wrong_servers:
        async with open_caller(cluster, **options) as (peers, blobs):
            with pytest.raises(UnavailableError) as failure:
                await blobs.read_blob(BlobKind.DELTA, create_blob().name)
            assert not isinstance(failure.value, BlobMissingError)
            with pytest.raises(UnavailableError, match="2 must"):
                await blobs.store_on_majority(blob := create_blob())
            for replica in cluster.replicas.values():
                assert await replica.blobs.read_locally(blob.kind, blob.name) is None
            with pytest.raises(UnavailableError):
                await peers.call_supervisor(PEER_ID, encode_object({}))
            await peers.send_heartbeats()
            await wait_until(lambda: peers.get_health(PEER_ID).state == "unreachable")
    async with open_caller(cluster) as (_, blobs):
        with pytest.raises(BlobMissingError):
            await blobs.read_blob(BlobKind.DELTA, create_blob().name)
        await blobs.store_on_majority(create_blob())


async def test_open_connection_is_not_used_after_its_certificate_is_revoked(cluster):
    async with open_caller(cluster) as (peers, blobs):
        await blobs.store_on_majority(create_blob())
        replicas = peers._membership.replicas
        replicas[PEER_ID] = replace(replicas[PEER_ID], fingerprints=(compute_hash(b"renewed"),))
        with pytest.raises(UnavailableError):
            await blobs.store_on_majority(create_blob())


async def test_roster_with_an_unresolvable_host_is_refused(cluster):
    member = Member(Role.REPLICA, (compute_hash(b""),), "https://store..localhost:1", cluster.reserve_url())
    with pytest.raises(RefusalError, match="label") as refusal:
        await change_roster(cluster, lambda roster: add_members(roster, {"store3/replica": member}))
    assert refusal.value.reason is Reason.ROSTER_INVALID


async def test_slow_push_is_sent_once_and_a_retry_counts_the_stored_copy(cluster):
    blob = create_blob(2**20)
    async with Proxy(cluster.urls[1]) as link, open_caller(cluster, url=link.url) as (_, blobs):
        link.bytes_per_second = len(blob.data) / (peers_module._PUSH_STALL_SECONDS + 1)
        await asyncio.gather(blobs.store_on_majority(blob), blobs.store_on_majority(blob))
        await blobs.store_on_majority(blob)
        assert len(blob.data) < link.byte_counts["up"] < 1.2 * len(blob.data)


async def test_pushes_that_are_queued_behind_a_stall_fail_without_being_sent(cluster, monkeypatch):
    monkeypatch.setattr(peers_module, "_PUSH_STALL_SECONDS", 0.2)
    async with Proxy(cluster.urls[1]) as link, open_caller(cluster, url=link.url) as (peers, _):
        link.is_paused = True
        pushes = [peers.push_blob(PEER_ID, create_blob(200_000)) for _ in range(100)]
        assert await asyncio.gather(*pushes) == [False] * 100
        assert link.connection_count <= peers_module.PUSH_CONCURRENCY
        monkeypatch.undo()
        link.is_paused = False
        assert await peers.push_blob(PEER_ID, create_blob())
