"""An aggregator's reads of slices, and the rate of a node's downloads."""

import pytest
from msgspec.structs import replace

from tests.support.cluster import AGGREGATOR_ID
from tests.support.storage import ShardedCluster
from volary.aggregator.recomputation import read_remote_blobs
from volary.client import sliced_updates
from volary.client.failover import Endpoint
from volary.identity.certificates import STORAGE_DNS_NAME
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import UnavailableError

pytestmark = pytest.mark.integration


def fail_read(bundle):
    raise UnavailableError("injected")


FALSE_ANSWERS = {
    "nothing": lambda bundle: None,
    "error": fail_read,
    "pieces": lambda bundle: replace(bundle, pieces=[(index, piece[1:]) for index, piece in bundle.pieces]),
    "indices": lambda bundle: replace(bundle, pieces=[(-1, piece) for _, piece in bundle.pieces]),
    "header": lambda bundle: replace(bundle, header=replace(bundle.header, sequence=9)),
    "signature": lambda bundle: replace(bundle, signature=replace(bundle.signature, signature=b"false")),
}


async def test_an_aggregator_gets_the_same_envelopes_whatever_the_nodes_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(sliced_updates, "MAX_SLICE_READ_COUNT", 1)
    async with ShardedCluster(tmp_path, 5) as cluster:
        sliced_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        update_ids = [*sliced_ids, await cluster.submit_update(cluster.trainer_ids[2], is_sliced=False)]
        await cluster.wait_for_outcomes(update_ids)
        client = await cluster.get_client(AGGREGATOR_ID)
        expected = {name: await client.get_blob(BlobKind.UPDATE, name) for name in update_ids}
        await cluster.stop_nodes(0)
        assert (await client.get_sliced_updates(update_ids)).items() >= {(key, expected[key]) for key in sliced_ids}
        assert await read_remote_blobs(client, BlobKind.UPDATE, update_ids[::-1]) == [*expected.values()][::-1]
        for falsify in FALSE_ANSWERS.values():

            async def read_false_slices(url, body, falsify=falsify):
                bundles = await cluster.nodes[int(url)].log.read_bundles(decode_object(body, list[tuple[str, int]]))
                return encode_object([bundle and falsify(bundle) for bundle in bundles])

            endpoints = [Endpoint(str(index)) for index in cluster.nodes]
            assert not await sliced_updates.assemble_updates(endpoints, read_false_slices, client.verifier, sliced_ids)


async def test_downloads_get_what_the_uploads_leave_of_the_link(tmp_path):
    async with ShardedCluster(tmp_path, 1) as cluster:
        gateway, shares = cluster.gateways[0], []
        link_rate = gateway.follower.config.link_bytes_per_second
        for upload_share in (0.0, 0.1, 0.3):
            gateway.submissions.pacer.get_throughput = lambda share=upload_share: share * link_rate
            await gateway.maintain_resources()
            shares.append(gateway.api.downloads.fixed_rate / link_rate)
    assert shares == pytest.approx([0.75, 0.45, 0.25])


async def test_first_download_uses_the_prepared_connection(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.wait_for_outcomes(await cluster.submit_updates(cluster.trainer_ids[:3]))
        client = await cluster.get_client(cluster.trainer_ids[0])
        await client._storage_transport.aclose()
        client._storage_transport = client._create_transport(STORAGE_DNS_NAME)
        pool = client._storage_transport._pool
        await client.prepare_download(lambda: not any(pool._idle.values()))
        [connection] = pool._connections
        await client.get_blob(BlobKind.DELTA, (await client.poll_head()).manifest.delta_hash)
        assert connection.is_reused
