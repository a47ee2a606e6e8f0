"""Restores of a store on etcd: lost majorities, surviving disks, and a disk from before the restore."""

import shutil

import numpy as np
import pytest

from tests.support.cluster import Cluster
from tests.support.restore import (
    create_backup,
    create_path,
    lose_disks,
    restore_store,
    stop_replicas,
    wait_for_copies,
    wait_until_ready,
)
from tests.support.trainers import download_model
from volary.store.recovery.etcd_replay import read_etcd_states
from volary.store.server.process import initialize_store

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("replica_count", [3, 5])
async def test_one_surviving_disk_restores_everything_and_the_epoch_tolerates_a_lost_disk(tmp_path, replica_count):
    async with Cluster(tmp_path, replica_count=replica_count) as cluster:
        await cluster.commit_versions(2)
        backup = await create_backup(cluster, 1)
        await cluster.commit_versions(2)
        await (await cluster.connect(cluster.admin_id)).pin_version(3)
        await cluster.replicas[0].ledger.refresh()
        await wait_for_copies(cluster, 4)
        models = [await download_model(cluster, version) for version in range(5)]
        await lose_disks(cluster, *range(1, replica_count))
        report = await restore_store(cluster, backup)
        assert (report.restored_version, report.pins, report.losses) == (4, [3], [])
        await cluster.commit_versions()
        await wait_until_ready(cluster)

        await cluster.stop_replica(0)
        shutil.rmtree(cluster.configs[0].data_directory)
        assert not initialize_store(cluster.configs[0])
        await cluster.start_replicas(0)
        assert (await cluster.commit_versions()).head.version == report.epoch + 2
        await wait_until_ready(cluster)
        for version, model in enumerate(models):
            assert np.array_equal(await cluster.replicas[0].archive.build_model(version), model)


async def test_replica_with_a_disk_from_before_the_restore_retires_it_and_joins(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        backup = await create_backup(cluster)
        await cluster.commit_versions(2)
        await wait_for_copies(cluster, 3)
        await stop_replicas(cluster)
        directory = cluster.configs[2].data_directory
        old_disk = directory.rename(create_path(cluster, "old"))
        await lose_disks(cluster)
        epoch = (await restore_store(cluster, backup)).epoch
        await cluster.commit_versions()
        await cluster.stop_replica(2)
        shutil.rmtree(directory)
        old_disk.rename(directory)
        await cluster.start_replicas(2)
        assert (await cluster.commit_versions()).head.version == epoch + 2
        await wait_until_ready(cluster)
        assert cluster.replicas[2].chain.get_hash(3) is None
        (retired,) = directory.glob("retired-*")
        assert any((retired / "etcd").iterdir())


async def test_writes_that_only_the_log_of_etcd_holds_survive_a_restore(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await wait_for_copies(cluster, 1)
        await stop_replicas(cluster)
        directories = [config.data_directory for config in cluster.configs]
        paths = [directory / name for directory in directories for name in ("ledger", "etcd/member/snap/db")]
        old_files = {path: path.read_bytes() for path in paths}
        await cluster.start_replicas(0, 1, 2)
        await cluster.commit_versions(2)
        await (await cluster.connect(cluster.admin_id)).pin_version(2)
        client = await cluster.connect(trainer := cluster.trainer_ids[3])
        acknowledgement = await client.submit_update(*cluster.create_update(trainer, base_version=3))
        await stop_replicas(cluster)
        expected = [sorted(read_etcd_states(directory / "etcd/member")[-1]) for directory in directories]
        for path, data in old_files.items():
            path.write_bytes(data)
        assert [sorted(read_etcd_states(directory / "etcd/member")[-1]) for directory in directories] == expected
        report = await restore_store(cluster)
        assert (report.restored_version, report.pins, report.losses) == (3, [2], [])
        assert (await client.get_outcome(acknowledgement.update_id)).version == report.epoch
