"""The work that storage nodes do before and after a step, and the process that drives it at a replica."""

import asyncio
import functools
import signal

import pytest
from msgspec.structs import replace

from tests.storage.test_distributed_step import commit_on_nodes, intercept_step
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.protocol.blobs import BlobKind
from volary.storage import step_sessions
from volary.storage.step_process import Preload, StepChild
from volary.store.commit import sharded_step, step_driver

pytestmark = pytest.mark.integration

INITIALIZE_STEP = sharded_step.ShardedStep.__init__


@pytest.fixture
def preloaded_ids(monkeypatch):
    """Gets an update's ID each time a child has read it. Every node keeps children ready."""
    monkeypatch.setattr(step_sessions, "_MIN_BUSY_BUFFER_SIZE", 0)
    monkeypatch.setattr("volary.storage.node.SCRUB_INTERVAL", 3600.0)
    update_ids, call = [], StepChild.call

    async def call_and_record(child, message, response_type):
        response = await call(child, message, response_type)
        if isinstance(message, Preload):
            update_ids.extend(name for name, _ in message.records)
        return response

    monkeypatch.setattr(StepChild, "call", call_and_record)
    return update_ids


async def test_equal_damage_on_all_disks_after_the_preload_does_not_change_the_version(tmp_path, preloaded_ids):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await wait_until(lambda: len(preloaded_ids) >= 6)
        paths = [path for index in range(3) for path in cluster.get_slice_directory(index).rglob("*.log")]

        def flip_bit():
            for path in paths:
                with path.open("r+b") as file:
                    value = file.read(1 + position)[-1]
                    file.seek(position)
                    file.write(bytes([value ^ 1]))

        position = paths[0].stat().st_size // 4
        flip_bit()
        update_ids.append(await cluster.submit_update(cluster.trainer_ids[2]))
        await cluster.wait_for_outcomes(update_ids)
        flip_bit()
        assert not any(map(cluster.is_on_replica, update_ids))
        await cluster.check_merged(update_ids)


async def test_a_node_reads_the_slices_that_it_took_over_after_the_preload(tmp_path, preloaded_ids):
    async with ShardedCluster(tmp_path, 4) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await wait_until(lambda: len(preloaded_ids) >= 8)
        for node in cluster.nodes.values():
            node.sessions._preloaded_size = step_sessions.MAX_PRELOADED_BYTES
        await cluster.stop_nodes(0, wipe=True)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_a_commit_frees_the_children_keeps_their_outputs_and_fills_the_download_caches(tmp_path, monkeypatch):
    monkeypatch.setattr(step_sessions, "IDLE_SECONDS", 3600.0)
    answers = []

    async def record_answer(call, progress, sessions):
        answers.append((sessions, call, progress))
        return progress

    async with ShardedCluster(tmp_path, 3) as cluster:
        for node in cluster.nodes.values():
            intercept_step(node, functools.partial(record_answer, sessions=node.sessions))
        await commit_on_nodes(cluster)
        gateways = cluster.gateways.values()
        # The first node to finish. A late one may join after the commit, and its session then ends when it is idle.
        outputs = [item for item in answers if item[2].output_hashes]
        sessions, call, progress = max(outputs, key=lambda item: len(item[1].input_hashes))
        await wait_until(lambda: any(key.commit_time and task.done() for key, task in sessions._sessions.items()))
        assert sessions._idle_children
        late_progress = await sessions.advance_step("late/replica", replace(call, inputs=[]))
        assert late_progress.output_hashes == progress.output_hashes
        key = (BlobKind.DELTA, cluster.replicas[0].chain.get_delta_hashes(1, 1)[1], False)
        await wait_until(lambda: all(key in gateway.cache._blobs for gateway in gateways))


async def test_the_driver_gets_from_its_replica_the_blobs_that_have_no_file(tmp_path, monkeypatch):
    monkeypatch.setattr(step_driver, "read_blob_file", lambda *_: None)
    async with ShardedCluster(tmp_path, 3) as cluster:
        await commit_on_nodes(cluster)
        await commit_on_nodes(cluster)


async def test_a_false_header_fails_the_attempt_and_not_the_replica(tmp_path, monkeypatch, caplog):
    request_type = sharded_step.DriverRequest

    def create_false_request(buffer, headers, *fields):
        return request_type(buffer, [(name, replace(item, trainer="bank9/other")) for name, item in headers], *fields)

    monkeypatch.setattr(sharded_step, "DriverRequest", create_false_request)
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
    assert any("FalseEntryError" in getattr(record, "error", "") for record in caplog.records)


async def test_a_version_commits_after_the_driver_process_was_killed_within_its_step(tmp_path, monkeypatch):
    """The process has the default timeouts, so on a loaded machine the replica may compute the step itself."""
    monkeypatch.setattr(sharded_step.ShardedStep, "__init__", INITIALIZE_STEP)
    killed_drivers, has_second_attempt = [], asyncio.Event()
    async with ShardedCluster(tmp_path, 3) as cluster:

        async def kill_first_driver(call, progress):
            driver = cluster.replicas[0].sharded_step._driver
            if not killed_drivers:
                killed_drivers.append(driver)
                driver._process.send_signal(signal.SIGKILL)
            elif driver not in (None, *killed_drivers):
                has_second_attempt.set()
            return progress

        for node in cluster.nodes.values():
            intercept_step(node, kill_first_driver)
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        assert has_second_attempt.is_set()
