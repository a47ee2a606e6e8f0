"""Faults that signal a process, or restart it with a changed behavior."""

import contextlib
import os
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator
from pathlib import Path

from volary.identity.genesis import read_initial_roster
from volary.protocol.roster import Role
from volary.store.supervisor.run_record import get_record_path
from volary.testbed.faults import behaviors, dishonest_trainer
from volary.testbed.faults.fault import Fault, FaultError, wait_for_effect
from volary.testbed.scenario.faults import Kind, Target

_RELAY_EFFECT_TIMEOUT_SECONDS = 100.0
"""The fault restarts the relay. A peer whose request fails then skips it for up to 30 s, or 60 s if repeated."""
_STEP_POLL_SECONDS = 0.002
_STEP_SLICE_SECONDS = 0.001
_CLOCK_OFFSETS = (-86_400, -3600, -30, 30, 3600, 86_400)
_COMMAND_MARKERS = {Target.ETCD: b"--data-dir", Target.STEP: b"volary.store.commit.step_process"}


def _read_state(process_id: int) -> str:
    """Return the state letter of proc(5), or X for a process that is gone."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def _find_child(group_id: int, target: Target) -> int | None:
    for process_id in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError):
            is_in_group = os.getpgid(process_id) == group_id
            if is_in_group and _COMMAND_MARKERS[target] in Path(f"/proc/{process_id}/cmdline").read_bytes():
                return process_id
    return None


def send_signal(process_id: int, signal_number: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(process_id, signal_number)


def _is_computing(step_process_id: int) -> bool:
    """A step process has an event loop only while it computes a version."""
    with contextlib.suppress(OSError):
        return any("eventpoll" in os.readlink(path) for path in Path(f"/proc/{step_process_id}/fd").iterdir())
    return False


async def _stop_in_step(step_process_id: int) -> None:
    """The process runs only in short slices, or a whole step could pass between two polls of a busy event loop."""

    def run_slice() -> bool:
        send_signal(step_process_id, signal.SIGCONT)
        time.sleep(_STEP_SLICE_SECONDS)
        send_signal(step_process_id, signal.SIGSTOP)
        return _is_computing(step_process_id)

    while True:
        await wait_for_effect(run_slice, "a step in progress", 10 * _STEP_SLICE_SECONDS)
        await wait_for_effect(lambda: _read_state(step_process_id) == "T", "state T", _STEP_POLL_SECONDS)
        if _is_computing(step_process_id):
            return


@contextlib.asynccontextmanager
async def _stop_child(fault: Fault, target: Target) -> AsyncIterator[int]:
    group_id = await fault.get_process_id()
    process_id = await wait_for_effect(lambda: _find_child(group_id, target), f"a {target} process")
    try:
        if target is Target.STEP:
            await _stop_in_step(process_id)
        else:
            send_signal(process_id, signal.SIGSTOP)
            await wait_for_effect(lambda: _read_state(process_id) == "T", "state T", _STEP_POLL_SECONDS)
        yield process_id
    finally:
        if _read_state(process_id) == "T":
            send_signal(process_id, signal.SIGCONT)


async def kill_node(fault: Fault) -> str:
    if (target := fault.spec.target) in _COMMAND_MARKERS:
        async with _stop_child(fault, target) as process_id:
            fault.record_start()
            send_signal(process_id, signal.SIGKILL)
            await wait_for_effect(lambda: _read_state(process_id) in "XZ", "the exit of the process")
        return f"{target} process {process_id} exited"
    fault.record_start()
    await fault.node.kill_process()
    if (exit_code := fault.node.exit_events[-1].exit_code) != -signal.SIGKILL:
        raise FaultError(f"the exit code is {exit_code}, expected {-signal.SIGKILL}")
    evidence = f"exit code {exit_code}"
    if fault.node.role is Role.REPLICA and fault.spec.count == fault.cluster.scenario.store.replica_count:
        evidence += _delete_run_record(fault)
    await fault.wait_for_end()
    fault.node.start_process()
    return evidence


def _delete_run_record(fault: Fault) -> str:
    """Killing every replica stands for a power loss, so each must pass the start gate."""
    initial_roster = read_initial_roster(fault.cluster.consortium.genesis_directory)
    with contextlib.suppress(FileNotFoundError):
        get_record_path(initial_roster, 0, fault.node.member_id).unlink()
        return ", and its record in shared memory was deleted"
    return ""


async def pause_node(fault: Fault) -> str:
    if (target := fault.spec.target) in _COMMAND_MARKERS:
        async with _stop_child(fault, target) as process_id:
            fault.record_start()
            with fault.mark_outage(fault.node):
                await fault.wait_for_end()
        return f"{target} process {process_id} had state T"
    fault.record_start()
    async with hold_paused(fault) as process_id:
        await fault.wait_for_end()
    return f"process {process_id} had state T"


@contextlib.asynccontextmanager
async def hold_paused(fault: Fault) -> AsyncIterator[int]:
    """Stop the node and its children inside the block, and yield its process ID."""
    process_id = await fault.get_process_id()
    fault.node.pause_process()
    try:
        await wait_for_effect(lambda: _read_state(process_id) == "T", "state T")
        yield process_id
    finally:
        fault.node.resume_process()


async def interrupt_step(fault: Fault) -> str:
    """Kill or pause a whole node after it has received a sealed buffer and before it has a result."""
    inject = kill_node if fault.spec.kind is Kind.KILL_MID_STEP else pause_node
    if fault.node.role is Role.REPLICA and not fault.cluster.scenario.store.uses_storage_nodes:
        async with _stop_child(fault, Target.STEP):
            return f"{await inject(fault)}, with a step in progress"
    async with _patch_process(fault):
        process_id = await fault.get_process_id()
        await wait_for_effect(lambda: _read_state(process_id) == "T", "a step in progress")
        evidence = await inject(fault)
    return f"{evidence}, with a step in progress"


def _patch_process(fault: Fault, value: float = 0) -> contextlib.AbstractAsyncContextManager[None]:
    spec = fault.node.spec
    entry_point = f"{behaviors.__name__}:run_with_behavior"
    return fault.replace_process(entry_point, fault.spec.kind, str(value), spec.entry_point, *spec.arguments)


async def skew_clock(fault: Fault) -> str:
    offset, list_records = fault.rng.choice(_CLOCK_OFFSETS), fault.follow_log(behaviors.EFFECT_MESSAGE)
    fault.record_start()
    async with _patch_process(fault, offset):
        [record] = await wait_for_effect(list_records, "a log record")
        if abs((observed_offset := record["time"] - time.time()) - offset) > abs(offset) / 2:
            raise FaultError(f"the node's clock is off by {observed_offset:.0f} s, expected {offset} s")
        await fault.wait_for_end()
    return f"the node's log was off by {observed_offset:+.0f} s"


async def run_dishonest_node(fault: Fault) -> str:
    list_records = fault.follow_log(behaviors.EFFECT_MESSAGE)
    fault.record_start()
    async with _patch_process(fault):
        await wait_for_effect(list_records, "a dishonest action", timeout=_RELAY_EFFECT_TIMEOUT_SECONDS)
        await fault.wait_for_end()
    return count_effects(list_records())


async def run_dishonest_trainer(fault: Fault) -> str:
    node, list_records = fault.node, fault.follow_log(behaviors.EFFECT_MESSAGE)
    arguments = (
        fault.spec.kind,
        str(node.config_path),
        str(fault.cluster.paths.history),
        str(fault.rng.getrandbits(32)),
    )
    fault.record_start()
    with fault.mark_outage(node):
        async with fault.replace_process(f"{dishonest_trainer.__name__}:run_dishonest_trainer", *arguments):
            await wait_for_effect(list_records, "a dishonest request")
            await fault.wait_for_end()
    return count_effects(list_records())


def count_effects(records: list[dict[str, str]]) -> str:
    counts = Counter(record["effect"] for record in records)
    return ", ".join(f"{effect}: {count}" for effect, count in sorted(counts.items()))
