"""Malformed replica URLs."""

import msgspec
import pytest

from tests.support.cluster import Cluster
from tests.support.trainers import revoke_member
from volary.client.replica_list import ReplicaList
from volary.client.store_client import StoreClient
from volary.protocol.errors import InputError, RefusalError

pytestmark = pytest.mark.integration

MALFORMED_URLS = [
    "https://a..localhost:1",
    f"https://{'a' * 64}.localhost:1",
    "https://[::1:1",
    "https://localhost:99999",
]


async def test_malformed_configured_url_is_an_error_that_names_the_key(tmp_path):
    cluster = Cluster(tmp_path)
    config = cluster.get_client_config(cluster.admin_id)
    await cluster.aclose()
    for url in MALFORMED_URLS:
        with pytest.raises(InputError, match="replica_urls"):
            StoreClient(msgspec.structs.replace(config, replica_urls=(url,)))
    for url in ("https://localhost", "https://[::1]", "https://[::1]:7443/"):
        assert StoreClient(msgspec.structs.replace(config, replica_urls=(url,))).replicas.urls == (url.rstrip("/"),)


async def test_malformed_url_of_a_roster_is_an_unreachable_replica(tmp_path):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.admin_id)
        client.replace_replica_list(ReplicaList(urls=frozenset([*MALFORMED_URLS, *cluster.urls])))
        for endpoint in client.replicas.rank_endpoints():
            endpoint.rank = float(endpoint.url in cluster.urls)
        assert (await client.poll_head()).head.version == 0
        assert client.replicas.failure_count == len(MALFORMED_URLS)


async def test_refusal_is_final_although_fallback_urls_are_blocked(tmp_path):
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(cluster.trainer_ids[0], timeout=0)
        client.replace_replica_list(ReplicaList(urls=frozenset(cluster.reserve_url() for _ in range(3))))
        await revoke_member(cluster, cluster.trainer_ids[0])
        with pytest.raises(RefusalError, match="not_a_member"):
            await client.poll_head()
