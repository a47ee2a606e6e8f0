"""A replica can occupy only a bounded part of its peers' disks and memory with data that no version names."""

from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.support.archiving import shorten_segments, wait_until_archived
from tests.support.cluster import Cluster
from tests.support.trainers import revoke_member, sign_as_admin
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request, Transport
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.signatures import Signer
from volary.identity.tls import create_client_context
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError
from volary.protocol.roster import Signature
from volary.protocol.update import UpdateStatement, compute_update_id, encode_envelope
from volary.store.api import push_quota
from volary.store.blobs.directory import Blob
from volary.store.config import RetentionConfig
from volary.store.retention.collection import MAX_CANDIDATE_COUNT
from volary.store.segments.encoding import (
    BLOCK_VERSION_COUNT,
    MAX_RECORD_BYTES,
    decompress_items,
    encode_block,
    unpack_block,
)

pytestmark = pytest.mark.integration

BLOB_SIZE = push_quota._MIN_CHARGE_BYTES


async def is_push_accepted(cluster, kind, data):
    """Push to replica 0 with its own key, which the quota treats like a peer's."""
    transport = Transport(create_client_context(cluster.configs[0].credentials), REPLICA_DNS_NAME)
    request = Request(
        "POST",
        "/v1/peer/blobs",
        encode_object([Blob(kind, compute_hash(data), memoryview(data))]),
        max_size=MAX_MESSAGE_SIZE,
    )
    try:
        await transport.send_request(cluster.urls[0], request, 60)
    except RefusalError as error:
        is_stored = await cluster.replicas[0].blobs.read_locally(kind, compute_hash(data)) is not None
        return is_stored or "no version names" not in error.message
    finally:
        await transport.aclose()
    return True


@pytest.mark.parametrize("kind", [BlobKind.CHAIN, BlobKind.DELTA])
async def test_quota_ends_the_pushes_until_it_expires(tmp_path, monkeypatch, kind):
    monkeypatch.setitem(push_quota.MAX_CHARGED_BYTES, kind, 3 * BLOB_SIZE)
    async with Cluster(tmp_path) as cluster:
        assert [await is_push_accepted(cluster, kind, bytes([index])) for index in range(5)] == [True] * 3 + [False] * 2
        await cluster.commit_versions(2)
        assert not await is_push_accepted(cluster, kind, b"later")
        assert not await is_push_accepted(cluster, BlobKind.CHUNK, b"chunk")
        monkeypatch.setattr(push_quota, "CHARGE_SECONDS", 0)
        assert await is_push_accepted(cluster, kind, b"later")


async def test_blobs_that_a_version_names_are_refunded(tmp_path, monkeypatch):
    monkeypatch.setitem(push_quota.MAX_CHARGED_BYTES, BlobKind.CHAIN, 2 * BLOB_SIZE)
    async with Cluster(tmp_path) as cluster:
        for _ in range(3):
            head = await cluster.commit_versions()
            for name in (head.head.hash, head.manifest.record_hash):
                data = await cluster.replicas[0].blobs.read_blob(BlobKind.CHAIN, name)
                assert await is_push_accepted(cluster, BlobKind.CHAIN, data)
        assert await is_push_accepted(cluster, BlobKind.CHAIN, bytes(2 * BLOB_SIZE))


async def test_exhausted_quota_stops_no_commit_and_no_revocation(tmp_path, monkeypatch):
    for kind in (BlobKind.CHAIN, BlobKind.DELTA):
        monkeypatch.setitem(push_quota.MAX_CHARGED_BYTES, kind, 0)
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await revoke_member(cluster, cluster.trainer_ids[3])
        assert (await cluster.commit_versions(2)).head.version == 2
        signed = sign_as_admin(cluster, replace(cluster.consortium.roster, number=9))
        for data in (
            encode_object(replace(signed, cosignatures=(Signature(b"padding", b""),))),
            encode_object(cluster.replicas[0].signer.sign(cluster.consortium.roster)),
        ):
            assert not await is_push_accepted(cluster, BlobKind.CHAIN, data)


@pytest.mark.parametrize("base_version", [0, 2**40])
async def test_only_the_newest_updates_with_one_sequence_number_are_kept(tmp_path, base_version):
    async with Cluster(tmp_path) as cluster:
        replica, trainer, update_ids = cluster.replicas[0], cluster.trainer_ids[0], []
        header, payload = cluster.create_update(trainer, 1, base_version)
        for index in range(MAX_CANDIDATE_COUNT + 4):
            update_ids.append(compute_update_id(variant := replace(header, nonce=f"{index:032x}")))
            signed = Signer(cluster.consortium.credentials[trainer]).sign(UpdateStatement(update_ids[-1]))
            envelope = encode_envelope(variant, payload, Signature(signed.certificate, signed.signature))
            replica.blobs.verify_peer_blob(blob := Blob(BlobKind.UPDATE, update_ids[-1], memoryview(envelope)))
            await replica.blobs.store_locally(blob)
        for _ in range(2):
            await replica.collector.collect_payloads()
        assert await replica.blobs.list_local_names(BlobKind.UPDATE) == set(update_ids[4:])


@pytest.mark.parametrize("fault", ["large content", "large record", "many records", "trailing bytes"])
def test_oversized_block_is_refused(fault):
    part = {
        "large content": lambda: encode_block([b"\1" * MAX_RECORD_BYTES] * (BLOCK_VERSION_COUNT + 1)),
        "large record": lambda: encode_block([b"\1" * (MAX_RECORD_BYTES + 1)]),
        "many records": lambda: encode_block([b"\1"] * (BLOCK_VERSION_COUNT + 1)),
        "trailing bytes": lambda: encode_block([b"\1"]) + bytes(2**16),
    }[fault]()
    with pytest.raises(IntegrityError, match="a part of a segment"):
        unpack_block(part)


async def test_padded_part_of_a_peer_is_not_accepted(tmp_path, monkeypatch):
    shorten_segments(monkeypatch)
    async with Cluster(tmp_path, retention=RetentionConfig(update_versions=2, snapshot_interval=2)) as cluster:
        first_head = await cluster.commit_versions()
        await cluster.commit_versions(7)
        await wait_until_archived(cluster, first_head.response.manifest)
        segments = cluster.replicas[0].segments
        part = await segments.directory.read_part(segment := segments.catalog.segments[0], 1)

        async def read_from_peer(body):
            with monkeypatch.context() as patch:
                patch.setattr(segments.directory, "read_part", AsyncMock(side_effect=UnavailableError("unreadable")))
                patch.setattr(segments._peers, "fetch_from_any", lambda _, verify_body: verify_body(body))
                return (await segments.read_part(segment, 1, decompress_items))[0]

        assert await read_from_peer(part) == part
        with pytest.raises(IntegrityError, match="bytes of content"):
            await read_from_peer(part + bytes(2**20))
