"""An update's ID does not cover its trainer's signature, so each copy of that can be damaged or false."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID, Cluster
from volary.aggregator.recomputation import fetch_encoded_manifest, find_mismatch
from volary.client.store_client import StoreClient
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Signature
from volary.protocol.update import (
    UpdateHeader,
    compute_update_id,
    decode_envelope,
    encode_envelope,
    read_envelope_signature,
)
from volary.store.peers.replication import BlobMissingError


def test_every_flipped_bit_of_a_signed_envelope_is_detected():
    header = UpdateHeader("bank/trainer", 1, 0, compute_hash(b"payload"), nonce="0" * 32, rebased_version=1)
    envelope = encode_envelope(header, b"payload", Signature(b"certificate", b"signature"))
    verify_blob(BlobKind.UPDATE, compute_update_id(header), envelope)
    for index in range(8 * len(envelope)):
        damaged = bytearray(envelope)
        damaged[index // 8] ^= 1 << index % 8
        with pytest.raises(IntegrityError):
            verify_blob(BlobKind.UPDATE, compute_update_id(header), damaged)


def falsify_signature(envelope):
    signature = read_envelope_signature(envelope)
    return encode_envelope(*decode_envelope(envelope), replace(signature, signature=signature.signature[::-1]))


def serve_copies(monkeypatch, replica, copy):
    read_blob = replica.blobs.read_blob

    async def read_copy(kind, name):
        if kind is BlobKind.UPDATE and copy == "missing":
            raise BlobMissingError(f"no update {name}")
        data = await read_blob(kind, name)
        return falsify_signature(data) if kind is BlobKind.UPDATE and copy == "false" else data

    monkeypatch.setattr(replica.blobs, "read_blob", read_copy)


@pytest.mark.integration
async def test_only_false_signatures_at_a_majority_make_a_version_wrong(tmp_path, monkeypatch):
    async def recompute_version(*copies):
        with monkeypatch.context() as patch:
            for replica, copy in zip(cluster.replicas.values(), copies, strict=True):
                serve_copies(patch, replica, copy)
            return await find_mismatch(client, await fetch_encoded_manifest(client, 1), 1)

    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        # A forwarder's URL is no fourth replica.
        urls = (*cluster.urls, cluster.urls[2].replace("127.0.0.1", "localhost"))
        config = replace(cluster.get_client_config(AGGREGATOR_ID), replica_urls=urls)
        client = await cluster.enter_async_context(StoreClient(config))
        await client.get_roster()
        assert len(client.replicas.urls) == 4
        assert await recompute_version("false", "false", "intact") is None
        with pytest.raises(RefusalError) as raised:
            await recompute_version("false", "missing", "missing")
        assert raised.value.reason is Reason.NOT_RETAINED
        assert "no valid signature" in await recompute_version("false", "false", "missing")
