"""A storage node that answers, but cannot do its work, is treated like one that is down."""

import asyncio
import errno
import threading

import pytest

from tests.storage.test_faulty_nodes import intercept_calls
from tests.storage.test_requests import sign_update
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.client import storage_nodes
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.storage import disk, scatter, submission
from volary.store.shards.bundles import create_bundle

pytestmark = pytest.mark.integration


def get_node_state(cluster, index):
    nodes = cluster.replicas[0].storage.inventories.list_health()
    return next(node.state for node in nodes if node.member_id == cluster.get_node_id(index))


@pytest.mark.parametrize("fault", ["cut_off", "withheld_report"])
async def test_a_holder_that_the_replicas_do_not_hear_of_is_replaced(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(submission, "REGISTRATION_RETRY_SECONDS", 5.0)

    async def fail_calls(node_id, path):
        if node_id == cluster.get_node_id(0):
            raise UnavailableError("no route")

    async with ShardedCluster(tmp_path, 5) as cluster:
        if fault == "cut_off":
            intercept_calls(cluster, fail_calls)
        else:
            cluster.nodes[0].log.list_changes = lambda *_: {}
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        client, replica = await cluster.get_client(header.trainer), cluster.replicas[0]
        update_id = (await client.submit_update(header, payload)).update_id
        assert cluster.nodes[0].log.get_mask(update_id)
        assert replica.storage.holdings.is_durable(update_id)


@pytest.mark.parametrize("fault", ["hung_write", "failed_write", "deleted_directory"])
async def test_a_node_that_cannot_write_is_not_ready_until_it_can(tmp_path, monkeypatch, fault):
    is_repaired = threading.Event()

    def block_write():
        if fault == "failed_write" and not is_repaired.is_set():
            raise OSError(errno.EROFS, "read-only")
        is_repaired.wait()

    async with ShardedCluster(tmp_path, 3) as cluster:
        cluster.callback(is_repaired.set)
        log = cluster.nodes[0].log
        with monkeypatch.context() as patch:
            patch.setattr(disk, "FAILURE_SECONDS", 3600.0)
            if fault == "deleted_directory":
                log.directory.rename(tmp_path / "unmounted")
            else:
                patch.setattr(disk, "MAX_WRITE_SECONDS", 0.5)
                log.disk._write_probe = block_write
            await wait_until(lambda: get_node_state(cluster, 0) == "disk_failing")
            assert not await cluster.nodes[1].calls.push_bundle(cluster.get_node_id(0), create_signed_bundle(cluster))
            assert cluster.is_on_replica(await cluster.submit_update(cluster.trainer_ids[0]))
        if fault == "deleted_directory":
            (tmp_path / "unmounted").rename(log.directory)
        is_repaired.set()
        await wait_until(lambda: {get_node_state(cluster, index) for index in range(3)} == {"ready"})
        assert cluster.count_copies(await cluster.submit_update(cluster.trainer_ids[1])) == 3


def create_signed_bundle(cluster):
    header, payload = cluster.create_sliced_update(cluster.trainer_ids[3])
    return create_bundle(cluster.layout, header, sign_update(cluster, header), payload)


@pytest.mark.parametrize("fault", ["busy", "silent"])
async def test_an_upload_goes_to_the_replicas_at_its_deadline(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(storage_nodes, "DEADLINE_SECONDS", 1.0)
    is_released = asyncio.Event()

    async def withhold_acknowledgement(*_):
        if fault == "silent":
            await is_released.wait()
        raise RefusalError(Reason.RATE_LIMITED, "queued")

    async with ShardedCluster(tmp_path, 3) as cluster:
        cluster.callback(is_released.set)
        for gateway in cluster.gateways.values():
            gateway.submissions.submit_update = withhold_acknowledgement
        assert cluster.is_on_replica(await cluster.submit_update(cluster.trainer_ids[0]))


async def test_a_slow_node_of_three_makes_a_gateway_refuse_new_uploads(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        for gateway in cluster.gateways.values():
            gateway.scatter._suspend_node(cluster.get_node_id(0), 3600.0)
        assert cluster.is_on_replica(await cluster.submit_update(cluster.trainer_ids[0]))
        assert not any(len(node.log) for node in cluster.nodes.values())


async def test_an_update_that_was_acknowledged_without_a_late_node_survives_two_failures(tmp_path, monkeypatch):
    monkeypatch.setattr(scatter, "MIN_LATE_SECONDS", 0.0)
    async with ShardedCluster(tmp_path, 5) as cluster:
        is_released = asyncio.Event()
        cluster.callback(is_released.set)
        cluster.nodes[0].log.store_bundles = lambda _: is_released.wait()
        update_id = await cluster.submit_update(cluster.trainer_ids[0])
        assert cluster.count_copies(update_id) >= 3
        assert not cluster.is_on_replica(update_id)
        await cluster.stop_nodes(1, 2, wipe=True)
        del cluster.nodes[0].log.store_bundles
        is_released.set()
        await cluster.check_merged([update_id, *await cluster.submit_updates(cluster.trainer_ids[1:3])])


async def test_a_registration_during_the_scatter_is_acknowledged_only_after_the_last_copy(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        is_released, log, results = asyncio.Event(), cluster.nodes[0].log, []
        cluster.callback(is_released.set)
        store_bundles = log.store_bundles

        async def store_when_released(bundles):
            await is_released.wait()
            await store_bundles(bundles)

        def record_results(register_updates):
            async def register_and_record(*arguments):
                results.extend(new_results := await register_updates(*arguments))
                return new_results

            return register_and_record

        log.store_bundles = store_when_released
        for client in (gateway.follower.client for gateway in cluster.gateways.values()):
            client.register_updates = record_results(client.register_updates)
        submit = asyncio.create_task(cluster.submit_update(cluster.trainer_ids[0]))
        await wait_until(lambda: results)
        assert results[0].refusal.reason is Reason.UNAVAILABLE
        assert not cluster.replicas[0].ledger.view.pending
        is_released.set()
        assert cluster.count_copies(await submit) == 3
