"""A replica that starts before its volume is mounted does not report a lost disk."""

import os
import shutil

import pytest

from tests.support.cluster import Cluster
from volary.protocol.errors import InputError
from volary.store.server.bootstrap import get_founding_record_path

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("remedy", ["mount", "new_volume", "deleted_record", "nested_mount"])
async def test_replica_refuses_to_start_until_its_volume_is_mounted_or_declared_lost(tmp_path, monkeypatch, remedy):
    cluster = Cluster(tmp_path, replica_count=3)
    (directory := cluster.configs[0].data_directory.resolve()).mkdir(parents=True, exist_ok=True)
    mount_points, is_mount = {directory}, os.path.ismount
    monkeypatch.setattr(os.path, "ismount", lambda path: path in mount_points or is_mount(path))
    async with cluster:
        await cluster.stop_replica(0)
        volume = directory.rename(tmp_path / "volume")
        if remedy != "nested_mount":  # Its mount point is on another late volume.
            directory.mkdir()
        mount_points.clear()
        with pytest.raises(InputError, match=f"nothing is mounted at {directory}"):
            await cluster.start_replicas(0)
        assert not list(directory.glob("*"))
        if remedy == "deleted_record":
            get_founding_record_path(cluster.configs[0]).with_suffix(".mount").unlink()
        else:
            mount_points.add(directory)
        if remedy in ("mount", "nested_mount"):
            shutil.rmtree(directory, ignore_errors=True)
            volume.rename(directory)
        await cluster.start_replicas(0)
        assert (directory / "etcd" / "member" / "wal").is_dir()
