import socket

import pytest

from tests.support.cluster import OBSERVER_ID, Cluster

pytestmark = pytest.mark.integration


async def test_replica_serves_with_a_python_that_lacks_tcp_notsent_lowat(tmp_path, monkeypatch, caplog):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    async with Cluster(tmp_path) as cluster:
        client = await cluster.connect(OBSERVER_ID, timeout=10)
        assert (await client.poll_head(-1, timeout=0)).head.version == 0
    assert "AttributeError" not in caplog.text
