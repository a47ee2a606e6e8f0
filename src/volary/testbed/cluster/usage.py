"""Records what this machine's nodes use, from /proc, and the steps that its replicas log."""

import asyncio
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from volary.protocol.roster import Role, get_bank
from volary.testbed.checking.history import LineFollower, StepEvent, UsageEvent
from volary.testbed.cluster.cluster import Cluster
from volary.testbed.network import Traffic

_MIN_SAMPLE_SECONDS = 0.5
_SAMPLE_SECONDS_PER_NODE = 0.025
"""Keeps the sampling below 2% of a core."""
_EVENT_SECONDS = 5.0
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


class _Status(NamedTuple):
    state: str
    parent_id: int
    own_seconds: float
    reaped_seconds: float


class TreeSample(NamedTuple):
    """Of one process and its descendants."""

    process_id: int
    cpu_seconds: float
    main_thread_seconds: float
    thread_states: frozenset[str]


class _Sample(NamedTuple):
    time: float
    trees: dict[str, TreeSample]
    traffic: dict[str, Traffic]
    machine_ticks: list[int]


def _read_statuses(directory: str) -> dict[int, _Status]:
    """Return the processes of /proc, or the threads of /proc/PID/task. Omit those that exit meanwhile."""
    statuses = {}
    with contextlib.suppress(OSError):
        for name in filter(str.isdigit, os.listdir(directory)):
            with contextlib.suppress(OSError, IndexError), open(f"{directory}/{name}/stat", "rb") as file:
                fields = file.read().rpartition(b")")[2].split()
                own, reaped = ((int(fields[index]) + int(fields[index + 1])) / _TICKS_PER_SECOND for index in (11, 13))
                statuses[int(name)] = _Status(fields[0].decode(), int(fields[1]), own, reaped)
    return statuses


def sample_process_trees(process_ids: Mapping[str, int]) -> dict[str, TreeSample]:
    """Return a sample for each key of `process_ids` whose process exists."""
    processes, child_ids, samples = _read_statuses("/proc"), defaultdict(list), {}
    for process_id, status in processes.items():
        child_ids[status.parent_id].append(process_id)
    for name, root_id in process_ids.items():
        tree_ids = [root_id]
        for process_id in tree_ids:
            tree_ids += child_ids[process_id]
        threads = {key: item for index in tree_ids for key, item in _read_statuses(f"/proc/{index}/task").items()}
        if root_id in processes and root_id in threads:
            cpu_seconds = sum(processes[index].own_seconds + processes[index].reaped_seconds for index in tree_ids)
            states = frozenset(thread.state for thread in threads.values())
            samples[name] = TreeSample(root_id, cpu_seconds, threads[root_id].own_seconds, states)
    return samples


def parse_steps(replica_id: str, log_lines: Iterable[bytes]) -> Iterator[StepEvent]:
    for line in log_lines:
        with contextlib.suppress(msgspec.DecodeError):  # A kill can leave half a line.
            if b'"message":"step ended"' in line:
                fields = msgspec.json.decode(line)
                yield StepEvent(replica_id, fields["version"], fields["seconds"], time=fields["time"])


def _summarize_samples(samples: Sequence[_Sample]) -> Iterator[UsageEvent]:
    """Omit nodes that started or stopped between the samples."""
    first, last = samples[0], samples[-1]
    ticks = np.subtract(last.machine_ticks, first.machine_ticks).tolist()
    requested_ticks, stolen_ticks = sum(ticks) - ticks[3] - ticks[4], ticks[7]
    for member_id, start in first.trees.items():
        if (end := last.trees.get(member_id)) is None or end.process_id != start.process_id:
            continue
        states = [sample.trees.get(member_id, end).thread_states for sample in samples[1:]]
        before, after = (sample.traffic.get(get_bank(member_id), Traffic(0, 0)) for sample in (first, last))
        yield UsageEvent(
            member_id,
            seconds=round(last.time - first.time, 2),
            cpu_seconds=round(end.cpu_seconds - start.cpu_seconds, 2),
            main_thread_seconds=round(end.main_thread_seconds - start.main_thread_seconds, 2),
            running_share=round(sum("R" in item for item in states) / len(states), 2),
            disk_share=round(sum("D" in item for item in states) / len(states), 2),
            sent_bytes=after.sent_bytes - before.sent_bytes,
            received_bytes=after.received_bytes - before.received_bytes,
            machine_busy_share=round(requested_ticks / max(1, sum(ticks)), 2),
            machine_stolen_share=round(stolen_ticks / max(1, requested_ticks), 2),
        )


async def record_usage(cluster: Cluster) -> None:
    """Run until cancelled."""
    nodes, samples = cluster.local_nodes, list[_Sample]()
    logs = {node.member_id: LineFollower(Path(node.spec.log_path)) for node in nodes if node.role is Role.REPLICA}
    while nodes:
        futures = {node.member_id: node.process.process_id for node in nodes if node.process is not None}
        process_ids = {member_id: future.result() for member_id, future in futures.items() if future.done()}
        trees = await asyncio.to_thread(sample_process_trees, process_ids)
        machine_ticks = list(map(int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9]))
        samples.append(_Sample(time.monotonic(), trees, cluster.network.read_traffic(), machine_ticks))
        if samples[-1].time - samples[0].time >= _EVENT_SECONDS:
            for usage in _summarize_samples(samples):
                cluster.history.record_event(usage)
            del samples[:-1]
        for replica_id, log in logs.items():
            for step in parse_steps(replica_id, log.read_lines()):
                cluster.history.record_event(step)
        await asyncio.sleep(max(_MIN_SAMPLE_SECONDS, _SAMPLE_SECONDS_PER_NODE * len(nodes)))
