"""A server that starts before its volume is mounted does not report a lost disk."""

import errno
import os
import re
import shutil
from pathlib import Path

import pytest

from tests.support.cluster import Cluster
from tests.support.storage import ShardedCluster
from volary.protocol.errors import InputError
from volary.store.server.bootstrap import check_mount_point, get_founding_record_path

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


@pytest.mark.parametrize("is_linked", [False, True])
async def test_replica_refuses_to_start_without_a_volume_that_holds_only_etcd(tmp_path, monkeypatch, is_linked):
    cluster = Cluster(tmp_path, replica_count=3)
    try:
        (etcd_path := (config := cluster.configs[0]).data_directory / "etcd").parent.mkdir(parents=True)
        (mount_point := tmp_path / "volume" if is_linked else etcd_path).mkdir()
        if is_linked:
            etcd_path.symlink_to(mount_point / "etcd")
        mount_points, is_mount = {mount_point.resolve()}, os.path.ismount
        monkeypatch.setattr(os.path, "ismount", lambda path: path in mount_points or is_mount(path))
        check_mount_point(config)
        mount_points.clear()
        with pytest.raises(InputError, match=f"nothing is mounted at {mount_point.resolve()}"):
            check_mount_point(config)
        mount_points.add(mount_point.resolve())
        check_mount_point(config)
    finally:
        await cluster.aclose()


@pytest.mark.parametrize("fault", ["failed_volume", "old_files"])
async def test_start_without_the_volume_is_refused_and_keeps_the_saved_mount_point(tmp_path, monkeypatch, fault):
    cluster = Cluster(tmp_path, replica_count=3)
    try:
        (directory := (config := cluster.configs[0]).data_directory.resolve()).mkdir(parents=True)
        mount_points, is_mount, read_status = {directory}, os.path.ismount, os.stat
        monkeypatch.setattr(os.path, "ismount", lambda path: path in mount_points or is_mount(path))
        check_mount_point(config)
        mount_points.clear()  # `ismount` is false after any error.

        def fail_on_volume(path, **options):
            if Path(path).is_relative_to(directory):
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return read_status(path, **options)

        with monkeypatch.context() as patch:
            if fault == "failed_volume":
                patch.setattr(os, "stat", fail_on_volume)
            else:
                (directory / "etcd" / "member").mkdir(parents=True)
            with pytest.raises(InputError, match=f"nothing is mounted at {directory}"):
                check_mount_point(config)
        shutil.rmtree(directory)
        with pytest.raises(InputError, match=f"nothing is mounted at {directory}"):
            check_mount_point(config)
    finally:
        await cluster.aclose()


@pytest.mark.parametrize("remedy", ["mount", "new_volume", "deleted_record"])
async def test_storage_node_refuses_to_start_until_its_volume_is_mounted_or_declared_lost(
    tmp_path, monkeypatch, remedy
):
    cluster = ShardedCluster(tmp_path, 1)
    (directory := cluster.get_slice_directory(0).resolve()).mkdir(parents=True)
    mount_points, is_mount = {directory}, os.path.ismount
    monkeypatch.setattr(os.path, "ismount", lambda path: path in mount_points or is_mount(path))
    async with cluster:
        await cluster.stop_nodes(0)
        volume = directory.rename(tmp_path / "volume")
        directory.mkdir()
        mount_points.clear()
        with pytest.raises(InputError, match=f"nothing is mounted at {directory}") as error:
            await cluster.start_nodes(0)
        assert not list(directory.glob("*"))
        if remedy == "deleted_record":
            os.unlink(re.search(r"delete (\S+)", str(error.value))[1])
        else:
            mount_points.add(directory)
        if remedy == "mount":
            volume.replace(directory)
        await cluster.start_nodes(0)
