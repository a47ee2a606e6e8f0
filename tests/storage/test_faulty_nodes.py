"""Storage nodes that answer their heartbeat, but hang, lie or collude with a trainer."""

import asyncio
import functools
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.storage.test_distributed_step import commit_on_nodes, intercept_step
from tests.storage.test_requests import sign_update
from tests.support.cluster import wait_until
from tests.support.storage import ShardedCluster
from volary.codec.slicing import hash_pieces, split_payload
from volary.codec.sparse import count_entries, encode_update, get_max_entry_count, get_max_payload_size
from volary.protocol import storage as messages
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.storage import STEPS_PATH, Bundle, Registration, StepProgress
from volary.protocol.update import compute_slice_root, compute_update_id
from volary.storage import step_sessions
from volary.store.commit import sharded_step
from volary.store.shards import nodes, rounds
from volary.store.shards.bundles import create_bundle, select_pieces
from volary.store.shards.calls import StorageCalls
from volary.store.shards.inventories import Inventories

pytestmark = pytest.mark.integration

CALL_NODE = StorageCalls.call_node


@pytest.fixture(autouse=True)
def disable_step_timeout(monkeypatch):
    """No test here may pass because the whole step timed out."""
    monkeypatch.setattr(sharded_step, "STEP_TIMEOUT", 3600.0)


async def withhold_progress(call, progress):
    await asyncio.sleep(messages.HOLD_SECONDS)
    return StepProgress(progress.input_count, [], [])


def intercept_calls(cluster, intercept):
    """The coroutine `intercept(node_id, path)` precedes each call of replica 0 to a storage node."""
    calls = cluster.replicas[0].storage.calls
    call_node = calls.call_node

    async def call_intercepted(node_id, path, *arguments):
        await intercept(node_id, path)
        return await call_node(node_id, path, *arguments)

    calls.call_node = call_intercepted


async def test_a_spare_node_computes_the_slices_of_two_that_hang(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "LAG_SECONDS", 0.2)
    async with ShardedCluster(tmp_path, 5) as cluster:
        for index in (0, 1):
            intercept_step(cluster.nodes[index], withhold_progress)
        await commit_on_nodes(cluster)


async def test_spare_nodes_compute_a_slice_whose_holders_all_hang_and_the_next_step_omits_those(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "LAG_SECONDS", 0.2)
    monkeypatch.setattr(nodes, "STALL_PENALTY_SECONDS", 3600.0)
    async with ShardedCluster(tmp_path, 5) as cluster:
        storage = cluster.replicas[0].storage
        hung_ids = {node_id for node_id, mask in storage.assign_slices().items() if mask & 1}
        record_stall = storage.record_step_stall  # On a loaded machine, other nodes exceed this LAG_SECONDS too.
        storage.record_step_stall = lambda node_id: node_id in hung_ids and record_stall(node_id)
        for index, node in cluster.nodes.items():
            if cluster.get_node_id(index) in hung_ids:
                intercept_step(node, withhold_progress)
        await commit_on_nodes(cluster)
        assert storage.stalled_ids == hung_ids
        monkeypatch.setattr(rounds, "LAG_SECONDS", 3600.0)
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))


async def test_all_attempts_on_the_nodes_share_one_timeout(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(sharded_step, "STEP_TIMEOUT", 0.5)
    async with ShardedCluster(tmp_path, 3) as cluster:
        for node in cluster.nodes.values():
            intercept_step(node, withhold_progress)
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
    assert caplog.messages.count("the step failed on the storage nodes") == 1


async def test_the_stall_timeout_excludes_two_nodes_that_send_no_response(tmp_path, monkeypatch):
    """Only the calls to those nodes have the production timeout, which `tolerate_slow_nodes` lifts."""
    monkeypatch.setattr(rounds, "LAG_SECONDS", 3600.0)
    monkeypatch.setattr("volary.store.shards.calls.CALL_TIMEOUT_SECONDS", 3600.0)
    call_tolerantly, release, stalled_ids = StorageCalls.call_node, asyncio.Event(), set()

    async def withhold_response(node_id, call, progress):
        stalled_ids.add(node_id)
        await release.wait()

    async with ShardedCluster(tmp_path, 5) as cluster:
        node_ids = [specification.member_id for specification in cluster.storage_specs[:2]]
        for index, node_id in enumerate(node_ids):
            intercept_step(cluster.nodes[index], functools.partial(withhold_response, node_id))

        def call_node(calls, node_id, path, *arguments):
            is_stalled = node_id in node_ids and path == STEPS_PATH
            return (CALL_NODE if is_stalled else call_tolerantly)(calls, node_id, path, *arguments)

        monkeypatch.setattr(StorageCalls, "call_node", call_node)
        cluster.callback(release.set)
        await commit_on_nodes(cluster)
        assert stalled_ids


async def test_a_replica_computes_the_step_itself_if_two_of_three_nodes_hang(tmp_path, monkeypatch):
    monkeypatch.setattr(rounds, "MAX_LAG_SECONDS", 0.2)
    async with ShardedCluster(tmp_path, 3) as cluster:
        for index in (0, 1):
            intercept_step(cluster.nodes[index], withhold_progress)
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))


async def test_an_output_that_trickles_is_fetched_from_another_node(tmp_path, monkeypatch):
    monkeypatch.setattr(step_sessions, "_MAX_SMALL_OUTPUT_BYTES", 0)
    monkeypatch.setattr(rounds, "DELIVERY_SECONDS", 0.2)
    slow_ids = []

    async def block_first_source(node_id, path):
        if path == messages.OUTPUTS_PATH and node_id == (slow_ids or [node_id])[0]:
            slow_ids.append(node_id)
            await asyncio.Event().wait()

    async with ShardedCluster(tmp_path, 3) as cluster:
        intercept_calls(cluster, block_first_source)
        await commit_on_nodes(cluster)
        assert slow_ids


async def test_a_session_stays_in_use_while_it_waits_for_a_slower_node(tmp_path, monkeypatch):
    """A node ends a session that no replica has called for IDLE_SECONDS, and its outputs with it."""
    monkeypatch.setattr(rounds, "_KEEP_ALIVE_SECONDS", 0.05)
    answer_counts, is_released = [0] * 3, asyncio.Event()

    async def count_answers(call, progress, index):
        answer_counts[index] += bool(progress.output_hashes)
        return await withhold_progress(call, progress) if index and not is_released.is_set() else progress

    async with ShardedCluster(tmp_path, 3) as cluster:
        for index, node in cluster.nodes.items():
            intercept_step(node, lambda call, progress, index=index: count_answers(call, progress, index))
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:3])
        await wait_until(lambda: answer_counts[0] > 3)  # Without repeated calls, each of two attempts makes one.
        is_released.set()
        await cluster.check_merged(update_ids)


async def test_a_node_that_claims_slices_which_it_lacks_changes_nothing(tmp_path):
    async with ShardedCluster(tmp_path, 5) as cluster:
        log = cluster.nodes[0].log
        list_changes = log.list_changes
        log.list_changes = lambda cursor: dict.fromkeys(list_changes(cursor), 2**32 - 1)

        async def read_nothing(masks):
            return [None] * len(masks)

        log.read_bundles = read_nothing
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await cluster.stop_nodes(1, wipe=True)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_a_node_whose_heartbeat_is_late_is_asked_last(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id, storage = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0].storage
        late_id, source_ids, is_released = cluster.get_node_id(0), set(), asyncio.Event()
        cluster.callback(is_released.set)

        async def block_heartbeat(node_id, path):
            if path == messages.READS_PATH:
                source_ids.add(node_id)
            elif node_id == late_id:
                await is_released.wait()

        intercept_calls(cluster, block_heartbeat)
        await wait_until(lambda: storage.inventories.is_overdue(late_id))
        storage.inventories.is_overdue = late_id.__eq__  # On a loaded machine, the others can be late too.
        for _ in range(30):
            assert await storage.fetch_envelope(update_id)
        assert late_id in storage.reachable_ids - source_ids


async def test_a_node_whose_reads_fail_is_asked_last(tmp_path, monkeypatch):
    monkeypatch.setattr(Inventories, "is_overdue", lambda *_: False)
    failure_count = 0

    async with ShardedCluster(tmp_path, 3) as cluster:

        async def fail_reads(node_id, path):
            nonlocal failure_count
            if (node_id, path) == (cluster.get_node_id(0), messages.READS_PATH):
                failure_count += 1
                raise UnavailableError("injected")

        update_id, storage = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0].storage
        intercept_calls(cluster, fail_reads)
        while not failure_count:
            assert await storage.fetch_envelope(update_id)
        for _ in range(30):
            assert await storage.fetch_envelope(update_id)
        assert failure_count == 1


async def test_a_node_whose_reads_trickle_delays_at_most_one_read(tmp_path, monkeypatch):
    monkeypatch.setattr(nodes, "SLOW_READ_SECONDS", 1.0)
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_id, blobs = await cluster.submit_update(cluster.trainer_ids[0]), cluster.replicas[0].blobs
        slow_id, delayed_paths = cluster.get_node_id(0), []

        async def block_reads(node_id, path):
            if (node_id, path) == (slow_id, messages.READS_PATH):
                delayed_paths.append(path)
                await asyncio.Event().wait()

        intercept_calls(cluster, block_reads)
        record_failure = blobs.storage._record_read_failure  # On a loaded machine, the others can be slow too.
        blobs.storage._record_read_failure = lambda node_id: node_id == slow_id and record_failure(node_id)
        blobs.storage.inventories.is_overdue = lambda _: False
        while not delayed_paths:
            assert await blobs.read_without_storing(BlobKind.UPDATE, update_id)
        for _ in range(10):
            assert await blobs.read_without_storing(BlobKind.UPDATE, update_id)
        assert len(delayed_paths) == 1


@pytest.mark.parametrize("is_committed", [False, True])
async def test_a_false_report_does_not_keep_a_wiped_replica_from_fetching_an_update(tmp_path, is_committed):
    """Two nodes report the update, but one has a single slice and the other none."""
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        header, payload = cluster.create_sliced_update(cluster.trainer_ids[0])
        bundle, update_id = (
            create_bundle(cluster.layout, header, sign_update(cluster, header), payload),
            compute_update_id(header),
        )
        await (await cluster.connect(header.trainer)).submit_update(header, payload)
        if is_committed:
            await cluster.check_merged([await cluster.submit_update(key, False) for key in cluster.trainer_ids[1:3]])
        assert await cluster.nodes[0].calls.push_bundle(cluster.get_node_id(1), select_pieces(bundle, 1))
        cluster.nodes[0].log.list_changes = lambda _: {update_id: 0b1111}
        await cluster.stop_replica(2)
        shutil.rmtree(cluster.configs[2].data_directory / "blobs/update")
        await cluster.start_replicas(2)
        await wait_until(lambda: cluster.replicas[2].blobs.directory.payloads.find_location(update_id))


@pytest.mark.parametrize("is_sliced", [True, False])
async def test_a_node_and_a_trainer_cannot_store_an_update_above_the_size_limit(tmp_path, is_sliced):
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        max_size = get_max_payload_size(cluster.layout)
        if is_sliced:  # Each piece is below the limit.
            pieces = [piece.ljust(max_size // 2) for piece in split_payload(cluster.layout, payload)]
            header = replace(header, slice_root=compute_slice_root(piece_hashes := hash_pieces(pieces)))
        else:
            pieces, piece_hashes = [bytes(max_size + 1)], []
            header = replace(header, payload_hash=compute_hash(pieces[0]))
        bundle = Bundle(header, sign_update(cluster, header), piece_hashes, list(enumerate(map(memoryview, pieces))))
        assert not await cluster.nodes[0].calls.push_bundle(cluster.get_node_id(1), select_pieces(bundle, 1))
        assert not cluster.nodes[1].log.get_mask(compute_update_id(header))


def create_sliced_bundle(cluster, header, pieces):
    header = replace(header, slice_root=compute_slice_root(piece_hashes := hash_pieces(pieces)))
    return Bundle(header, sign_update(cluster, header), piece_hashes, list(enumerate(map(memoryview, pieces))))


async def test_a_node_and_a_trainer_cannot_merge_an_update_above_the_entry_limit(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, _ = cluster.create_update(cluster.trainer_ids[0])
        values, entry_count = np.zeros(cluster.layout.size, np.float32), get_max_entry_count(cluster.layout) + 1
        values[:: cluster.layout.size // entry_count][:entry_count] = 1
        payload = encode_update(cluster.layout, values, density=0.016)
        assert count_entries(cluster.layout, payload) == entry_count
        assert len(payload) <= get_max_payload_size(cluster.layout)
        pieces = split_payload(cluster.layout, payload)
        bundle = select_pieces(create_sliced_bundle(cluster, header, pieces), 1)
        assert not await cluster.nodes[0].calls.push_bundle(cluster.get_node_id(1), bundle)

        bundle = create_sliced_bundle(cluster, header, [pieces[0][:-8] + bytes(8), *pieces[1:]])  # It states 0 entries.
        await cluster.gateways[0].scatter.store_bundle(bundle)
        await cluster.register_update(Registration(bundle.header, bundle.signature, len(payload), is_stored=True))
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[1:3]))
        (outcome,) = await cluster.wait_for_outcomes([compute_update_id(bundle.header)])
        assert (outcome.state, outcome.reason) == ("rejected", Reason.PAYLOAD_MALFORMED)


@pytest.mark.parametrize("fault", ["repeated_report", "stalled_copy"])
async def test_a_node_cannot_postpone_the_repair_of_other_nodes(tmp_path, fault):
    async with ShardedCluster(tmp_path, 4) as cluster:
        update_id, log = await cluster.submit_update(cluster.trainer_ids[0]), cluster.nodes[0].log
        list_changes, has_stalled = log.list_changes, asyncio.Event()

        async def stall_copies(node_id, path):
            if (node_id, path) == (cluster.get_node_id(0), messages.COPIES_PATH):
                has_stalled.set()
                await asyncio.Event().wait()

        if fault == "repeated_report":
            log.list_changes = lambda _: list_changes(0)
        else:
            intercept_calls(cluster, stall_copies)
        await cluster.stop_nodes(1, wipe=True)
        await wait_until(lambda: fault == "repeated_report" or has_stalled.is_set())
        await wait_until(lambda: [cluster.nodes[index].log.get_mask(update_id) for index in (2, 3)] == [0b1111] * 2)
        await cluster.stop_nodes(2, wipe=True)
        await cluster.start_nodes(2)
        await wait_until(lambda: cluster.nodes[2].log.get_mask(update_id) == 0b1111)


async def test_malformed_pieces_of_a_node_and_a_trainer_are_rejected_as_an_audit_recomputes(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        header, payload = cluster.create_update(cluster.trainer_ids[0])
        bundle = create_sliced_bundle(cluster, header, split_payload(cluster.layout, payload)[::-1])
        header, update_id, signature = bundle.header, compute_update_id(bundle.header), bundle.signature
        await cluster.gateways[0].scatter.store_bundle(bundle)
        await cluster.register_update(Registration(header, signature, len(payload), is_stored=True))
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[1:3]))
        (outcome,) = await cluster.wait_for_outcomes([update_id])
        assert (outcome.state, outcome.reason) == ("rejected", Reason.PAYLOAD_MALFORMED)


async def test_a_node_that_claims_overload_does_not_keep_a_trainer_from_the_replicas(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.client.storage_nodes._TIMEOUT_SECONDS", 0.5)
    monkeypatch.setattr("volary.client.storage_nodes._BUSY_SECONDS", 1.0)

    async def claim_overload(*_):
        raise RefusalError(Reason.RATE_LIMITED, "false")

    async with ShardedCluster(tmp_path, 3) as cluster:
        cluster.gateways[0].submissions.submit_update = claim_overload
        client = await cluster.get_client(cluster.trainer_ids[0])  # Its head still shows the nodes as active.
        await cluster.stop_nodes(1)
        acknowledgement = await client.submit_update(*cluster.create_sliced_update(cluster.trainer_ids[0]))
        assert cluster.is_on_replica(acknowledgement.update_id)
