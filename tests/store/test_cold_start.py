"""Ordinary failures end without an operator, within the 60 s of promise 5, under the production timers."""

import asyncio
import shutil

import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.gate_model import GateModel

pytestmark = pytest.mark.integration

MAX_COMMIT_GAP_SECONDS = 60


async def restart_and_commit(cluster, *indices):
    head = (await cluster.commit_versions()).head
    await asyncio.gather(*map(cluster.stop_replica, indices))
    async with asyncio.timeout(MAX_COMMIT_GAP_SECONDS):
        await cluster.start_replicas(*indices)
        assert (await cluster.commit_versions()).manifest.parent == head.hash


def count_saved_members(cluster):
    return {len(replica.supervisor._directory.marker.members) for replica in cluster.replicas.values()}


async def test_store_commits_after_a_power_loss_and_after_reboots_beside_a_long_absent_replica(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        await restart_and_commit(cluster, 0, 1, 2)
        await cluster.stop_replica(2)
        await wait_until(lambda: count_saved_members(cluster) == {2})
        await restart_and_commit(cluster, 0)
        await restart_and_commit(cluster, 0, 1)
        await cluster.start_replicas(2)
        await cluster.stop_replica(0)
        await cluster.commit_versions()


async def test_empty_replacement_of_a_destroyed_replica_ends_the_wait(tmp_path):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        head = (await cluster.commit_versions()).head
        await asyncio.gather(*map(cluster.stop_replica, range(3)))
        await cluster.start_replicas(0, 1, wait=False)
        supervisor = (await wait_until(lambda: cluster.replicas.get(0))).supervisor
        await wait_until(lambda: f"waiting for {cluster.replica_ids[2]}, which" in (supervisor.wait_reason or ""))
        shutil.rmtree(cluster.configs[2].data_directory)
        await cluster.start_replicas(2)
        assert (await cluster.commit_versions()).manifest.parent == head.hash


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an intact disk cannot be told from a reverted one")
def test_majority_with_intact_disks_commits_after_a_power_loss_from_which_one_replica_does_not_return():
    model = GateModel(replica_count=3, faulty_count=0, seed=0)
    if not model.recover_store():
        pytest.fail("the store did not start")
    for node in model.nodes:
        node.fence()
    entry_count = len(model.history)
    model.pass_gates(model.nodes[:2])
    model.write_entry(model.nodes[:2])
    assert len(model.history) > entry_count
