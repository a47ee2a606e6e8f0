"""Sequences of faults that involve every replica, and damage no more than a minority of the disks at a time."""

import asyncio
import contextlib
import os
import re
import shutil
from collections.abc import AsyncIterator, Iterable

import msgspec

from volary.protocol.blobs import BlobKind
from volary.protocol.messages import Outcome, UpdateState
from volary.protocol.roster import Role
from volary.testbed.checking.checker import MAX_COMMIT_GAP_SECONDS
from volary.testbed.checking.history import AckEvent, LineFollower, OutcomeEvent
from volary.testbed.cluster.nodes import Node
from volary.testbed.faults.disk_faults import clear_directory
from volary.testbed.faults.fault import RECOVERY_TIMEOUT_SECONDS, Fault, FaultError, wait_for_effect

_ACKNOWLEDGEMENT_POLL_SECONDS = 0.002
_MAX_ATTEMPT_COUNT = 4
_ENVELOPE_OFFSET = 48
"""From an update's ID in a payload log to a byte of its envelope."""


async def _start_replicas(fault: Fault, nodes: Iterable[Node]) -> None:
    """Return once every running replica is ready."""
    for node in nodes:
        node.start_process()
    for node in fault.cluster.select_nodes(Role.REPLICA):
        try:
            if node.is_up:
                await asyncio.wait_for(fault.probes[node.member_id].wait_for_recovery(), RECOVERY_TIMEOUT_SECONDS)
        except TimeoutError:
            raise FaultError(f"{node.member_id} is not ready after {RECOVERY_TIMEOUT_SECONDS:.0f} s") from None


async def _kill_nodes(nodes: Iterable[Node]) -> None:
    await asyncio.gather(*(node.kill_process() for node in nodes))


async def wipe_sequentially(fault: Fault) -> str:
    replicas = fault.cluster.select_nodes(Role.REPLICA)
    fault.record_start()
    file_count = 0
    for node in fault.rng.sample(replicas, len(replicas)):
        await node.kill_process()
        file_count += await asyncio.to_thread(clear_directory, node.data_directory)
        await _start_replicas(fault, [node])
    return f"{file_count} files were deleted at {len(replicas)} replicas"


async def isolate_payload(fault: Fault) -> str:
    """Leave the only intact copy of the trainer's next update on a replica that is down, with the trainer down too."""
    fault.record_start()
    for _ in range(_MAX_ATTEMPT_COUNT):
        outcome = await _isolate_next_payload(fault)
        # Otherwise the update was committed before the replicas were killed.
        if outcome.is_payload_missing or outcome.reason in ("stale", "payload_unavailable"):
            return f"update {outcome.update_id} was {outcome.reason or 'deferred'} when its only holder returned"
    raise FaultError(f"no update lost its payload in {_MAX_ATTEMPT_COUNT} attempts")


async def _isolate_next_payload(fault: Fault) -> Outcome:
    replicas = fault.cluster.select_nodes(Role.REPLICA)
    holder, *others = fault.rng.sample(replicas, len(replicas))
    try:
        await _kill_nodes(others[: len(others) // 2])
        update_id = await _wait_for_pending_update(fault, holder)
        await _kill_nodes([fault.node, *replicas])
        for node in others:
            _corrupt_payload(node, update_id)
            node.start_process()
        probe = fault.probes[others[0].member_id]
        async with _run_without_payloads(holder):
            # A replica that is still at the gate when the holder stops again could wait for it.
            await asyncio.gather(*(fault.probes[node.member_id].wait_for_outcome(update_id) for node in others))
        await _wait_for_merge(fault, await probe.wait_for_head_version())
        await asyncio.sleep(fault.spec.duration_seconds or 0)
        outcome = await probe.wait_for_outcome(update_id)
        await _start_replicas(fault, [holder])
    finally:
        for node in (*replicas, fault.node):
            node.start_process()
    return outcome


@contextlib.asynccontextmanager
async def _run_without_payloads(node: Node) -> AsyncIterator[None]:
    """A cold start waits for every replica, so the holder takes part in it with its payloads moved aside."""
    path = node.data_directory / "blobs" / BlobKind.UPDATE
    hidden_path = path.rename(node.data_directory / "hidden")
    try:
        node.start_process()
        yield
    finally:
        await node.kill_process()
        shutil.rmtree(path, ignore_errors=True)
        hidden_path.rename(path)


async def _wait_for_pending_update(fault: Fault, replica: Node) -> str:
    """An acknowledgement can follow the commit, as when a restarted trainer repeats its last update."""
    follower = LineFollower(fault.cluster.paths.history)

    def find_update_id() -> str | None:
        lines = [line for line in follower.read_lines() if line.startswith(b'{"event":"ack"')]
        events = [msgspec.json.decode(line, type=AckEvent) for line in lines]
        return next((event.update_id for event in events if event.trainer == fault.node.member_id), None)

    for _ in range(_MAX_ATTEMPT_COUNT):
        update_id = await wait_for_effect(find_update_id, "an acknowledgement", _ACKNOWLEDGEMENT_POLL_SECONDS)
        if (await fault.probes[replica.member_id].wait_for_outcome(update_id)).state is UpdateState.PENDING:
            break
    return update_id


async def _wait_for_merge(fault: Fault, head_version: int) -> None:
    """Clients can learn of a merge long after it, so only one in a version above `head_version` counts."""
    follower = LineFollower(fault.cluster.paths.history)

    def has_new_merge() -> bool:
        lines = [line for line in follower.read_lines() if line.startswith(b'{"event":"outcome"')]
        events = [msgspec.json.decode(line, type=OutcomeEvent) for line in lines]
        return any(event.state is UpdateState.MERGED and (event.version or 0) > head_version for event in events)

    await wait_for_effect(has_new_merge, "a merged update", timeout=MAX_COMMIT_GAP_SECONDS)


def _corrupt_payload(node: Node, update_id: str) -> None:
    """A repeated submit leaves several records of one update."""
    for path in (node.data_directory / "blobs" / BlobKind.UPDATE).iterdir():
        with path.open("r+b") as file:
            content = file.read()
            for match in re.finditer(re.escape(bytes.fromhex(update_id)), content):
                offset = match.start() + _ENVELOPE_OFFSET
                os.pwrite(file.fileno(), bytes(byte ^ 1 for byte in content[offset : offset + 1]), offset)
