"""A repeated `store init` on every founder creates no second store, also while no later replica runs."""

import asyncio
import re
import shutil
from pathlib import Path

import pytest

from tests.store.test_later_replicas import start_later_replica
from tests.support.cluster import Cluster, wait_until
from tests.support.restore import restore_store
from volary.store.server.bootstrap import get_founding_record_path
from volary.store.server.process import initialize_store

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("is_founded_by_release_0_6_0", [False, True])
async def test_wiped_founders_create_no_second_store_while_the_later_replica_is_down(
    tmp_path, is_founded_by_release_0_6_0
):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        if is_founded_by_release_0_6_0:
            await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
            for config in cluster.configs:
                get_founding_record_path(config).unlink()
            await cluster.start_replicas(0, 1)
        later_index = await start_later_replica(cluster)
        head = (await cluster.commit_versions()).head
        await wait_until(lambda: cluster.replicas[later_index].chain.get_hash(head.version))
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        for config in cluster.configs[:later_index]:
            shutil.rmtree(config.data_directory)
            assert not initialize_store(config)
        await cluster.start_replicas(0, 1, wait=False)
        supervisor = (await wait_until(lambda: cluster.replicas.get(0))).supervisor
        expected_reason = f"the directory is empty; no quorum ({cluster.replica_ids[1]}: empty)"
        await wait_until(lambda: expected_reason in (supervisor.wait_reason or ""))

        await restore_store(cluster)
        assert cluster.replicas[0].chain.get_hash(head.version) == head.hash


async def test_deleting_the_founding_records_permits_a_new_store(tmp_path):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        await cluster.commit_versions()
        await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
        for config in cluster.configs:
            shutil.rmtree(config.data_directory)
            get_founding_record_path(config).unlink()
            assert initialize_store(config)
        await cluster.start_replicas(0, 1)
        assert cluster.replicas[0].ledger.view.head.version == 0


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like the first start")
async def test_founders_without_their_records_create_no_second_store_while_the_later_replica_is_down(tmp_path):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        later_index = await start_later_replica(cluster)
        head = (await cluster.commit_versions()).head
        await wait_until(lambda: cluster.replicas[later_index].chain.get_hash(head.version))
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        for config in cluster.configs[:later_index]:
            shutil.rmtree(config.data_directory)
            get_founding_record_path(config).unlink()
            initialize_store(config)
        await cluster.start_replicas(0, 1)
        if cluster.replicas[0].ledger.view.head.version < head.version:
            pytest.fail(f"a second store is ready without version {head.version}")


async def test_one_remaining_founding_record_prevents_a_second_store(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await cluster.commit_versions()
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        for config in cluster.configs[:2]:
            get_founding_record_path(config).unlink()
        for config in cluster.configs:
            shutil.rmtree(config.data_directory)
        assert [initialize_store(config) for config in cluster.configs] == [True, True, False]
        await cluster.start_replicas(0, 1, 2, wait=False)
        supervisor = (await wait_until(lambda: cluster.replicas.get(0))).supervisor
        states = f"{cluster.replica_ids[1]}: initialized, {cluster.replica_ids[2]}: empty"
        await wait_until(lambda: states in (supervisor.wait_reason or ""))
        await asyncio.sleep(2 * supervisor._settings.first_start_seconds)
        assert all(replica.supervisor.pid is None for replica in cluster.replicas.values())


async def test_replica_that_cannot_save_its_founding_record_logs_a_warning(tmp_path, caplog):
    async with Cluster(tmp_path, replica_count=2) as cluster:
        await cluster.stop_replica(0)
        record_directory = get_founding_record_path(cluster.configs[0]).parent
        shutil.rmtree(record_directory)
        record_directory.touch()
        await cluster.start_replicas(0)
        assert any(item.levelname == "WARNING" and str(record_directory) in item.message for item in caplog.records)


def test_shipped_unit_creates_a_writable_directory_for_the_founding_record():
    unit = (Path(__file__).parents[2] / "deploy/volary-store.service").read_text()
    assert re.search(r"^ExecStartPre=-\+.*mkdir -p /etc/volary/store\.founded$", unit, re.MULTILINE)
    assert "ReadWritePaths=-/etc/volary/store.founded" in unit.splitlines()
