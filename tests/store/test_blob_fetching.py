"""A replica that lacks many blobs fetches them in batches."""

import asyncio
import time
from unittest import mock

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError
from volary.store.peers import replication
from volary.store.submit import payload_repair
from volary.store.submit.payload_repair import PayloadRepair

pytestmark = pytest.mark.integration

BLOBS = {compute_hash(data): data for data in (b"%d" % index for index in range(40))}


@pytest.mark.parametrize("is_partitioned", [True, False], ids=["partitioned", "empty"])
async def test_batch_that_one_peer_does_not_deliver_goes_to_another(tmp_path, is_partitioned):
    async def fetch_resource(peer, path, limits, body=None):
        assert body is not None, "a blob is fetched singly"
        names = decode_object(body, list[str])
        if peer == "intact":
            delivered_names.update(names)
            return encode_object([BLOBS[name] for name in names])
        await wait_until(lambda: len(delivered_names) + len(names) == len(BLOBS))
        await asyncio.sleep(0.1)
        reachable_peers.remove(peer)
        if is_partitioned:
            raise UnavailableError("timeout")
        return encode_object([None] * len(names))

    reachable_peers, delivered_names = ["faulty", "intact"], set()
    peers = mock.Mock(fetch_resource=fetch_resource, list_reachable_peers=reachable_peers.copy)
    async with Cluster(tmp_path) as cluster:
        blobs = cluster.replicas[0].blobs
        with mock.patch.object(blobs, "_peers", peers):
            assert await blobs.fetch_missing(BlobKind.CHAIN, BLOBS) == {}
        assert not await blobs.select_missing(BlobKind.CHAIN, BLOBS)


def create_slow_peer(monkeypatch, get_blob, get_seconds, batch_sizes):
    """A request for `count` blobs advances the clock of the repair by `get_seconds(count)`."""

    async def fetch_resource(peer, path, limits, body=None):
        assert body is not None, "a blob is fetched singly"
        batch_sizes.append(len(names := decode_object(body, list[str])))
        return encode_object(list(map(get_blob, names)))

    monkeypatch.setattr(
        replication, "time", mock.Mock(wraps=time, monotonic=lambda: sum(map(get_seconds, batch_sizes)))
    )
    return mock.Mock(fetch_resource=fetch_resource, list_reachable_peers=lambda: ["slow"])


@pytest.mark.parametrize(
    ("get_seconds", "expected_sizes"),
    [(lambda count: 1.5, [1, 4, 16, 19]), (lambda count: 0.75 * count, [1, 4, 8, 8, 8, 8, 3])],
    ids=["overloaded peer", "slow link"],
)
async def test_batches_grow_despite_latency_and_stay_within_the_deadline(
    tmp_path, monkeypatch, get_seconds, expected_sizes
):
    async with Cluster(tmp_path) as cluster:
        blobs, batch_sizes = cluster.replicas[0].blobs, []
        with mock.patch.object(blobs, "_peers", create_slow_peer(monkeypatch, BLOBS.get, get_seconds, batch_sizes)):
            assert await blobs.fetch_missing(BlobKind.CHAIN, BLOBS) == {}
        assert batch_sizes == expected_sizes


async def test_a_starting_replica_fetches_pending_payloads_in_batches(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_repair, "_MAX_SINGLE_SEARCH_COUNT", 1)
    monkeypatch.setattr(PayloadRepair, "repair_pending_payloads", lambda _: asyncio.sleep(0))
    async with Cluster(tmp_path) as cluster:
        replica, envelopes, batch_sizes = cluster.replicas[0], {}, []
        for trainer in cluster.trainer_ids[:2]:
            update_id = (
                await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
            ).update_id
            envelopes[update_id] = await replica.blobs.read_locally(BlobKind.UPDATE, update_id)
        await replica.blobs.delete_locally(BlobKind.UPDATE, envelopes)
        with mock.patch.object(replica.blobs, "_peers", create_slow_peer(monkeypatch, envelopes.get, int, batch_sizes)):
            await replica.repair.fetch_pending_payloads()
        assert not await replica.blobs.select_missing(BlobKind.UPDATE, envelopes)
