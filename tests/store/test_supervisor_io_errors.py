"""An I/O error that ends leaves the etcd directory trusted."""

import asyncio
import errno
import os

import pytest

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster

pytestmark = pytest.mark.integration


async def test_majority_starts_when_fdatasync_works_again(tmp_path, monkeypatch):
    def fail_sync(_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    async with EtcdCluster(tmp_path) as cluster:
        first, second, third = await cluster.start()
        await cluster.kill_and_remove(third)
        await first.put("saved")
        await asyncio.gather(*(replica.kill() for replica in cluster))
        with monkeypatch.context() as patch:
            patch.setattr(os, "fdatasync", fail_sync)
            first.start()
            second.start()
            await wait_until(lambda: all("suspect" in (item.supervisor.wait_reason or "") for item in (first, second)))
        assert await first.read_keys() == {"saved"}
        assert first.supervisor.rejoin_count == second.supervisor.rejoin_count == 0
