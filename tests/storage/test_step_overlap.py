"""The work that storage nodes do before and after a step, and the process that drives it at a replica."""

import asyncio
import functools
import shutil
import signal
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.storage.test_distributed_step import commit_on_nodes, intercept_step
from tests.support.cluster import Cluster, wait_until
from tests.support.storage import ShardedCluster
from volary.aggregator.recomputation import list_entries
from volary.identity.pem import load_authority
from volary.identity.provisioning import MemberSpec, provision_member
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Manifest, VersionRecord
from volary.protocol.encoding import decode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.messages import SealedBuffer
from volary.protocol.roster import Role
from volary.storage import step_sessions
from volary.storage.slice_log import SliceLog
from volary.storage.step_process import Preload, StepChild
from volary.store.blobs.payload_log import get_segment_path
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
        await wait_until(
            lambda: (
                (states := [task.done() for key, task in sessions._sessions.items() if key.commit_time]) and all(states)
            )
        )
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


async def test_a_false_entry_does_not_end_the_process_of_the_local_step(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions()
        replica = cluster.replicas[0]
        manifest = decode_object(*replica.chain.get_manifests(1, 1), Manifest)
        record = decode_object(await replica.blobs.read_blob(BlobKind.CHAIN, manifest.record_hash), VersionRecord)
        entries = list(list_entries(record))
        entries = (replace(entries[0], trainer=entries[1].trainer), replace(entries[1], trainer=entries[0].trainer))
        child = await replica.step_process.start()
        with pytest.raises(UnavailableError, match="is listed for"):
            await replica.step_process.run_step(SealedBuffer(manifest.parent, manifest.seal, entries))
        assert await replica.step_process.start() is child


async def test_a_restarted_driver_has_the_credentials_with_which_its_replica_started(tmp_path, monkeypatch):
    monkeypatch.setattr(sharded_step.ShardedStep, "__init__", INITIALIZE_STEP)
    calls = []
    async with ShardedCluster(tmp_path, 3) as cluster:

        async def record_call(call, progress):
            calls.append(call)
            return progress

        for node in cluster.nodes.values():
            intercept_step(node, record_call)
        authority = load_authority(cluster.consortium.directory)
        renewed, _ = provision_member(
            tmp_path / "renewed", authority, MemberSpec(cluster.replica_ids[0], Role.REPLICA, cluster.urls[0])
        )
        for name in ("certificate", "private_key"):
            shutil.copyfile(getattr(renewed, name), getattr(cluster.configs[0].credentials, name))
        step = cluster.replicas[0].sharded_step
        await step.prepare_driver()
        await step.close()
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        assert calls


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bugs/preload-hid-damaged-slices.md")
async def test_a_step_notices_damage_of_the_disk_after_the_preload(tmp_path, preloaded_ids, monkeypatch):
    monkeypatch.setattr(SliceLog, "scrub_records", AsyncMock())
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await wait_until(lambda: len(preloaded_ids) >= 6)
        log = cluster.nodes[0].log
        [(_, location)] = log.locate_records(update_ids[0], -1)
        with get_segment_path(log.directory, location.segment).open("r+b") as file:
            file.seek(location.offset)
            file.write(bytes(location.size))
        update_ids.append(await cluster.submit_update(cluster.trainer_ids[2]))
        await cluster.wait_for_outcomes(update_ids)
        if not log._records.corrupt_record_count:
            pytest.fail("the node still counts the damaged record as a copy")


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
