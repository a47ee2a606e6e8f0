"""The step on storage nodes. `check_merged` compares each version with one process's result for whole payloads."""

import asyncio
import itertools
import time

import pytest

from tests.support.storage import ShardedCluster
from volary.protocol.encoding import compute_hash, encode_object
from volary.protocol.errors import UnavailableError
from volary.protocol.placement import select_covered
from volary.protocol.storage import COPIES_PATH, HOLD_SECONDS, StepCall, StepProgress
from volary.store.commit import scheduler, sharded_step
from volary.store.ledger import transactions
from volary.store.ledger.view import InboxValue
from volary.store.retention.slices import SliceMaintenance
from volary.store.shards import nodes, rounds

pytestmark = pytest.mark.integration


async def commit_on_nodes(cluster, whole_count=0):
    """Commit a version whose payloads no replica has fetched for its step."""
    trainer_ids = cluster.trainer_ids[:3]
    whole_ids = [await cluster.submit_update(trainer, is_sliced=False) for trainer in trainer_ids[:whole_count]]
    sliced_ids = await cluster.submit_updates(trainer_ids[whole_count:])
    await cluster.wait_for_outcomes(sliced_ids)
    assert not any(map(cluster.is_on_replica, sliced_ids))
    await cluster.check_merged([*whole_ids, *sliced_ids])


def intercept_step(node, intercept):
    """`intercept(call, progress)` is a coroutine function that returns the node's answer."""
    advance_step = node.sessions.advance_step

    async def advance_intercepted(replica_id, call):
        return await intercept(call, await advance_step(replica_id, call))

    node.sessions.advance_step = advance_intercepted


@pytest.mark.parametrize(("replica_count", "node_count"), [(1, 3), (3, 5), (1, 13)])
async def test_versions_do_not_depend_on_the_number_of_nodes(tmp_path, replica_count, node_count):
    async with ShardedCluster(tmp_path, node_count, replica_count=replica_count) as cluster:
        await commit_on_nodes(cluster)
        await commit_on_nodes(cluster, whole_count=1)


@pytest.mark.parametrize("input_count", [1, 2, 4])
async def test_other_nodes_redo_the_slices_of_two_that_fail_within_the_step(tmp_path, input_count):
    failed_indices = set()

    def create_failure(index):
        async def fail_call(call, progress):
            if len(call.input_hashes) < input_count:
                return progress
            failed_indices.add(index)
            raise UnavailableError("injected")

        return fail_call

    async with ShardedCluster(tmp_path, 5) as cluster:
        for index in (0, 1):
            intercept_step(cluster.nodes[index], create_failure(index))
        await commit_on_nodes(cluster)
        assert failed_indices == {0, 1}


async def test_the_step_copies_only_the_slices_that_have_one_holder_left(tmp_path, monkeypatch):
    async def skip_repair(_):
        pass

    monkeypatch.setattr(SliceMaintenance, "repair_pending_updates", skip_repair)
    monkeypatch.setattr(rounds, "MAX_OPTIONAL_COPY_COUNT", 0)
    monkeypatch.setattr(rounds, "LAG_SECONDS", 3600.0)
    async with ShardedCluster(tmp_path, 5) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        await cluster.stop_nodes(0, 1)
        old_masks = [node.log.get_mask(update_ids[0]) for node in cluster.nodes.values()]
        assert select_covered(old_masks, 2) != 0b1111
        await cluster.wait_for_outcomes([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])
        masks = [node.log.get_mask(update_ids[0]) for node in cluster.nodes.values()]
        assert (select_covered(masks, 2), select_covered(masks, 3)) == (0b1111, select_covered(old_masks, 3))
        assert not any(map(cluster.is_on_replica, update_ids))
        await cluster.check_merged(update_ids)


async def test_a_third_worker_copies_its_slices_if_one_of_the_two_hangs(tmp_path, monkeypatch):
    async def withhold_outputs(call, progress):
        await asyncio.sleep(HOLD_SECONDS)
        return StepProgress(progress.input_count, [], [])

    monkeypatch.setattr(rounds, "MAX_OPTIONAL_COPY_COUNT", -1)
    monkeypatch.setattr(rounds, "LAG_SECONDS", 0.4)
    async with ShardedCluster(tmp_path, 4) as cluster:
        await cluster.stop_nodes(0)
        intercept_step(cluster.nodes[1], withhold_outputs)
        await commit_on_nodes(cluster)


@pytest.mark.parametrize("fault", ["false_output", "withheld_output", "wrong_count", "never_ready"])
async def test_a_lying_node_changes_nothing_even_if_it_answers_first(tmp_path, monkeypatch, fault):
    monkeypatch.setattr("volary.storage.step_sessions._MAX_SMALL_OUTPUT_BYTES", 0)
    lie_count = 0

    async def answer_falsely(call, progress):
        nonlocal lie_count
        lie_count += 1
        false_hashes = [compute_hash(b"false")] * call.mask.bit_count()
        return {
            "false_output": StepProgress(progress.input_count, false_hashes, [b"false"]),
            "withheld_output": progress,
            "wrong_count": StepProgress(progress.input_count, false_hashes * 2, []),
            "never_ready": StepProgress(progress.input_count, [], []),
        }[fault]

    async def answer_late(call, progress):
        await asyncio.sleep(0.05)
        return progress

    async with ShardedCluster(tmp_path, 4) as cluster:
        for index, node in cluster.nodes.items():
            intercept_step(node, answer_late if index else answer_falsely)
        cluster.nodes[0].sessions.get_outputs = lambda _: [b"false"]
        await commit_on_nodes(cluster)
        assert lie_count


async def test_a_replica_abandons_the_step_of_a_version_that_the_others_have_committed(tmp_path, monkeypatch):
    monkeypatch.setattr(sharded_step, "STEP_TIMEOUT", 3600.0)
    monkeypatch.setattr(scheduler, "SPARE_SIGNER_DELAY_SECONDS", 0.0)
    async with ShardedCluster(tmp_path, 3, replica_count=3) as cluster:
        late_replica, has_started = cluster.replicas[0], asyncio.Event()
        for node in cluster.nodes.values():

            async def advance_step(replica_id, call, advance_honestly=node.sessions.advance_step):
                if replica_id != late_replica.member_id and has_started.is_set():
                    return await advance_honestly(replica_id, call)
                if replica_id == late_replica.member_id:
                    has_started.set()
                await asyncio.sleep(HOLD_SECONDS)
                return StepProgress(len(call.input_hashes), [], [])

            node.sessions.advance_step = advance_step
        await commit_on_nodes(cluster)
        seal = late_replica.ledger.view.seal
        await asyncio.wait_for(late_replica.committer.compute_sealed_buffer(seal), 60)  # It queues behind that step.


async def test_a_replica_with_false_inputs_does_not_change_the_step_of_another(tmp_path):
    async def add_false_input(call, progress, node):
        false_call = StepCall(call.mask, [*call.input_hashes, compute_hash(b"false")], [b"false"])
        if progress.output_hashes and len(call.input_hashes) == 3:
            with pytest.raises(UnavailableError):
                while True:
                    await type(node.sessions).advance_step(node.sessions, "adversary/replica", false_call)
        return progress

    async with ShardedCluster(tmp_path, 3) as cluster:
        for node in cluster.nodes.values():
            intercept_step(node, lambda call, progress, node=node: add_false_input(call, progress, node))
        await commit_on_nodes(cluster)


async def test_a_replica_computes_the_step_itself_if_no_two_nodes_agree(tmp_path):
    async def disagree(call, progress, index):
        output = encode_object(index)
        return StepProgress(progress.input_count, [compute_hash(output)] * call.mask.bit_count(), [output])

    async with ShardedCluster(tmp_path, 3) as cluster:
        for index, node in cluster.nodes.items():
            intercept_step(node, lambda call, progress, index=index: disagree(call, progress, index))
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))


async def test_a_slice_that_rotted_on_two_disks_is_copied_from_the_third(tmp_path):
    async with ShardedCluster(tmp_path, 3) as cluster:
        update_ids = await cluster.submit_updates(cluster.trainer_ids[:2])
        for index in (0, 1):
            for path in cluster.get_slice_directory(index).rglob("*.log"):
                data = bytearray(path.read_bytes())
                data[len(data) // 4] ^= 1
                path.write_bytes(data)
        await cluster.check_merged([*update_ids, await cluster.submit_update(cluster.trainer_ids[2])])


async def test_inbox_entries_of_release_0_7_0_lack_the_header(tmp_path, monkeypatch):
    monkeypatch.setattr(transactions, "InboxValue", lambda *fields: InboxValue(*fields[:3]))
    async with ShardedCluster(tmp_path, 3) as cluster:
        await cluster.check_merged(await cluster.submit_updates(cluster.trainer_ids[:3]))
        assert not any(entry.header for entry in cluster.replicas[0].ledger.view.inbox.values())


@pytest.mark.parametrize("failing_indices", [{1}, {0, 1, 2}])
async def test_the_last_holder_is_asked_again_only_if_it_has_delivered_something(
    tmp_path, monkeypatch, failing_indices
):
    monkeypatch.setattr(nodes, "MAX_BATCH_SIZE", 1)
    monkeypatch.setattr(nodes, "_COPY_CONCURRENCY", 1)
    async with ShardedCluster(tmp_path, 2) as cluster:
        storage, call_indices, delivered_ids = cluster.replicas[0].storage, itertools.count(), []
        masks, call_node = {name * 64: 1 for name in "abc"}, storage.calls.call_node

        async def answer_order(node_id, path, order, *arguments):
            if path != COPIES_PATH:
                return await call_node(node_id, path, order, *arguments)
            if is_delivered := next(call_indices) not in failing_indices:
                delivered_ids.extend(order.masks)
            return is_delivered

        monkeypatch.setattr(storage.calls, "call_node", answer_order)
        storage.holdings.apply_changes(cluster.get_node_id(0), masks, time.monotonic())
        is_complete = await storage.copy_slices(cluster.get_node_id(1), masks)
        assert (is_complete, delivered_ids) == ((True, list(masks)) if failing_indices == {1} else (False, []))
