"""A wiped replica answers its peers before it has created its snapshot directory."""

import pytest

from tests.support.cluster import Cluster
from volary.protocol.errors import UnavailableError
from volary.store.retention.snapshots import Snapshots

pytestmark = pytest.mark.integration


async def test_snapshot_is_unavailable_before_the_directory_exists(tmp_path):
    async with Cluster(tmp_path) as cluster:
        replica = cluster.replicas[0]
        snapshots = Snapshots(tmp_path / "absent", cluster.layout, replica.chain, replica.blobs, replica.peers, None)
        with pytest.raises(UnavailableError, match="not stored yet"):
            await snapshots.find_intact_snapshot(0)
