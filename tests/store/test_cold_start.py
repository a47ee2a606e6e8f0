"""A cold start with the product's own waits, which `tests/conftest.py` shortens for other replicas in this process."""

import asyncio

import pytest

from tests.support.cluster import Cluster, wait_until
from volary.store.supervisor.settings import SupervisorSettings

pytestmark = pytest.mark.integration


@pytest.fixture
def shorten_cold_start():
    """Overrides the fixture of that name."""


async def test_majority_commits_after_a_cold_start_without_the_third_replica(tmp_path):
    def is_waiting():
        reasons = [replica.supervisor.wait_reason or "" for replica in cluster.replicas.values()]
        return any(f"waiting up to {SupervisorSettings().unvouched_start_seconds:.0f} s" in text for text in reasons)

    async with Cluster(tmp_path, replica_count=3) as cluster:
        head = (await cluster.commit_versions()).head
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        await asyncio.gather(cluster.start_replicas(0, 1), wait_until(is_waiting))
        assert (await cluster.commit_versions()).manifest.parent == head.hash
