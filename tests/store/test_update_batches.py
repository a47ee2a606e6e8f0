"""A verifier downloads small updates in batches, and singly whatever a batch omits or falsifies."""

import asyncio

import pytest

from tests.support.cluster import AGGREGATOR_ID, Cluster, wait_until
from volary.aggregator import recomputation
from volary.client import store_client
from volary.client.responses import MAX_MESSAGE_SIZE
from volary.client.transport import Request
from volary.protocol.blobs import UPDATE_BATCHES_PATH, BlobKind, verify_blob
from volary.protocol.encoding import encode_object
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.roster import Parameters
from volary.store.api.update_batches import MAX_BATCHES_PER_MEMBER, UpdateBatchApi

pytestmark = pytest.mark.integration

TRAINER_IDS = [f"bank{index}/trainer" for index in range(6)]


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    """Five updates are pending."""
    monkeypatch.setattr(recomputation, "_MIN_BATCHED_COUNT", 2)
    monkeypatch.setattr(recomputation, "MAX_UPDATE_BATCH_SIZE", 3)
    async with Cluster(tmp_path, trainer_ids=TRAINER_IDS, parameters=Parameters(6, 0)) as cluster:
        cluster.update_ids = [
            (await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))).update_id
            for trainer in TRAINER_IDS[:5]
        ]
        yield cluster


async def download_updates(cluster, monkeypatch):
    """Return the IDs of the updates that were requested singly."""
    client, single_ids = await cluster.connect(AGGREGATOR_ID), []
    get_blob = client.get_blob
    monkeypatch.setattr(client, "get_blob", lambda kind, name: single_ids.append(name) or get_blob(kind, name))
    envelopes = await recomputation.read_remote_blobs(client, BlobKind.UPDATE, cluster.update_ids)
    for update_id, envelope in zip(cluster.update_ids, envelopes, strict=True):
        verify_blob(BlobKind.UPDATE, update_id, envelope)
    return single_ids


async def test_batches_hold_the_local_updates(cluster, monkeypatch):
    assert await download_updates(cluster, monkeypatch) == cluster.update_ids[:1]
    client = await cluster.connect(AGGREGATOR_ID)
    assert (await client.get_update_batch(["0" * 64, cluster.update_ids[1]])).keys() == {cluster.update_ids[1]}


async def test_updates_beyond_a_full_batch_are_downloaded_singly(cluster, monkeypatch):
    monkeypatch.setattr("volary.store.blobs.directory.MAX_PACK_BYTES", 1)
    assert await download_updates(cluster, monkeypatch) == [cluster.update_ids[index] for index in (0, 2, 3)]


async def test_a_false_batch_is_not_used(cluster, monkeypatch):
    other_envelope = await cluster.replicas[0].blobs.read_blob(BlobKind.UPDATE, cluster.update_ids[0])

    async def encode_false_updates(_, update_ids):
        return encode_object(dict.fromkeys(update_ids, other_envelope))

    monkeypatch.setattr(UpdateBatchApi, "_encode_updates", encode_false_updates)
    assert await download_updates(cluster, monkeypatch) == cluster.update_ids


async def test_a_replica_without_the_endpoint_serves_single_updates(cluster, monkeypatch):
    monkeypatch.setattr(store_client, "UPDATE_BATCHES_PATH", "/v1/absent")
    assert await download_updates(cluster, monkeypatch) == cluster.update_ids


async def test_one_member_has_few_batches_in_memory(cluster, monkeypatch):
    started_ids, may_finish = [], asyncio.Event()

    async def hold_batch(_, update_ids):
        started_ids.append(update_ids)
        await may_finish.wait()
        return encode_object({})

    monkeypatch.setattr(UpdateBatchApi, "_encode_updates", hold_batch)
    transport = (await cluster.connect(AGGREGATOR_ID))._transport

    def request_batch():
        return transport.send_request(
            cluster.urls[0], Request("POST", UPDATE_BATCHES_PATH, encode_object([]), max_size=MAX_MESSAGE_SIZE), 60
        )

    held = asyncio.gather(*(request_batch() for _ in range(MAX_BATCHES_PER_MEMBER)))
    await wait_until(lambda: len(started_ids) == MAX_BATCHES_PER_MEMBER)
    with pytest.raises(RefusalError) as refusal:
        await request_batch()
    assert refusal.value.reason is Reason.RATE_LIMITED
    may_finish.set()
    await held
