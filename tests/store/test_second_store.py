"""An open fault: `store init` on every founder creates a second store while no later replica runs."""

import asyncio
import contextlib
import shutil

import pytest

from tests.store.test_later_replicas import start_later_replica
from tests.support.cluster import Cluster, wait_until
from volary.store.server import initialize_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/replicas-with-an-old-roster.md")
async def test_wiped_founders_create_no_second_store_while_the_later_replica_is_down(tmp_path):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        later_index = await start_later_replica(cluster)
        head = (await cluster.commit_versions()).head
        await wait_until(lambda: cluster.replicas[later_index].chain.get_hash(head.version))
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        for config in cluster.configs[:later_index]:
            shutil.rmtree(config.data_directory)
            initialize_store(config)
        with contextlib.suppress(TimeoutError):
            await cluster.start_replicas(0, 1)
        for replica in cluster.replicas.values():
            assert not replica.publisher.is_caught_up or replica.ledger.view.head.version >= head.version
