"""The driver's own process, late-node handling and every default timeout together.

On a loaded machine the store may fall back to the replicas, so only what must hold on either path is asserted.
"""

import asyncio

import pytest

from tests.storage.test_distributed_step import intercept_step
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def tolerate_slow_nodes():
    """Overrides the fixture of conftest.py."""


def hold_writes(node):
    """The node then answers its heartbeats, and confirms no write."""
    store_bundles = node.log.store_bundles

    async def store_when_empty(bundles):
        await (asyncio.Event().wait() if (bundles := list(bundles)) else store_bundles(bundles))

    node.log.store_bundles = store_when_empty


async def test_updates_that_were_acknowledged_beside_a_late_node_survive_the_loss_of_two_others(tmp_path):
    async with ShardedCluster(tmp_path, 6, replica_count=3) as cluster:
        hold_writes(cluster.nodes[0])
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        assert all(cluster.count_copies(name) >= 3 or cluster.is_on_replica(name) for name in update_ids)
        await cluster.stop_nodes(1, 2, wipe=True)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_driver_processes_commit_recomputable_versions_beside_a_node_with_false_outputs(tmp_path):
    calls = []

    async def falsify_outputs(call, progress):
        calls.append(call)
        return type(progress)(progress.input_count, ["0" * 64] * len(progress.output_hashes), [])

    async def commit_version():
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        return calls

    async with ShardedCluster(tmp_path, 4, replica_count=3) as cluster:
        intercept_step(cluster.nodes[0], falsify_outputs)
        await wait_until(commit_version, timeout=180)
        assert not any(task.done() for task in cluster._tasks.values())
