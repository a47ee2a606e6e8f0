"""A replica that lacks many blobs fetches them in batches."""

import asyncio
from unittest import mock

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import UnavailableError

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
