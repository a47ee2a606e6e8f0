"""Runs a scenario's faults against the cluster.

Invariant: a node has one fault at a time, and a server's fault lasts until it is ready and its data are repaired.
"""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence

from volary.concurrency import Notifier
from volary.protocol.roster import Role
from volary.testbed.checking.availability import ReplicaAvailability
from volary.testbed.checking.history import FaultEndEvent, NodeEvent, RecoveryStartEvent, read_history
from volary.testbed.cluster.cluster import Cluster
from volary.testbed.cluster.monitor import MONITOR_ID
from volary.testbed.cluster.nodes import Node
from volary.testbed.cluster.probe import ReplicaProbe, open_probes, wait_for_slice_copies
from volary.testbed.faults import disk_faults, fault_sequences, network_faults, process_faults, resource_faults
from volary.testbed.faults.fault import EFFECT_TIMEOUT_SECONDS, RECOVERY_TIMEOUT_SECONDS, Fault, FaultError, InjectFault
from volary.testbed.faults.rollback import roll_back_model
from volary.testbed.faults.schedule import draw_faults, get_last_start_seconds
from volary.testbed.scenario.faults import (
    DISHONEST_TRAINER_KINDS,
    MISUSE_KINDS,
    RELAY_KINDS,
    SEQUENCE_KINDS,
    FaultSpec,
    Kind,
    Target,
)

_MAX_EXTENSION_SECONDS = EFFECT_TIMEOUT_SECONDS + RECOVERY_TIMEOUT_SECONDS
_MID_STEP_KINDS = (Kind.KILL_MID_STEP, Kind.PAUSE_MID_STEP)
_PARTITION_KINDS = (Kind.PARTITION, Kind.PEER_PARTITION, Kind.PARTIAL_PARTITION, Kind.ONE_WAY_PARTITION)
_INJECTORS: dict[Kind, InjectFault] = {
    Kind.KILL: process_faults.kill_node,
    Kind.PAUSE: process_faults.pause_node,
    **dict.fromkeys(_MID_STEP_KINDS, process_faults.interrupt_step),
    Kind.CLOCK_SKEW: process_faults.skew_clock,
    **dict.fromkeys(_PARTITION_KINDS, network_faults.partition_node),
    **dict.fromkeys((Kind.BLOCKED_INBOUND, Kind.BLOCKED_OUTBOUND), network_faults.block_connections),
    Kind.LOST_ACKNOWLEDGEMENT: network_faults.lose_acknowledgements,
    Kind.DROPPED_CONNECTIONS: network_faults.drop_connections,
    Kind.WIPED_DISK: disk_faults.wipe_disk,
    **dict.fromkeys((Kind.OLD_DISK, Kind.ROLLED_BACK_DISK), disk_faults.restore_disk),
    Kind.SEQUENTIAL_WIPES: fault_sequences.wipe_sequentially,
    Kind.UNREACHABLE_PAYLOAD: fault_sequences.isolate_payload,
    Kind.ROLLBACK: roll_back_model,
    Kind.CORRUPTED_BLOB: disk_faults.corrupt_blobs,
    Kind.FULL_DISK: disk_faults.fill_disk,
    **dict.fromkeys(RELAY_KINDS, process_faults.run_dishonest_node),
    **dict.fromkeys(DISHONEST_TRAINER_KINDS, process_faults.run_dishonest_trainer),
    **dict.fromkeys(MISUSE_KINDS, resource_faults.run_misusing_trainer),
    **dict.fromkeys((Kind.SLOW_CONNECTIONS, Kind.SLOW_LINK), resource_faults.slow_network),
    Kind.CPU_SHORTAGE: resource_faults.throttle_replica,
}


def prepare_faults(cluster: Cluster) -> contextlib.AbstractContextManager[None]:
    """Enter the result before the replicas are initialized, and leave it after they have exited."""
    for index, spec in enumerate(cluster.scenario.faults):
        spec.check_members(index, (node.member_id for node in cluster.select_nodes(spec.target.role)))
    return disk_faults.mount_volumes([node for role in Role for node in _list_fillable_nodes(cluster, role)])


def _list_fillable_nodes(cluster: Cluster, role: Role) -> list[Node]:
    """Return the nodes that need a volume of their own. The others keep the machine's disk and its fsync cost."""
    all_specs = (*cluster.scenario.faults, *draw_faults(cluster.scenario))
    specs = [spec for spec in all_specs if spec.kind is Kind.FULL_DISK and spec.target.role is role]
    count = max((spec.count for spec in specs if not spec.members), default=0)
    member_ids = {member_id for spec in specs for member_id in spec.members}
    nodes = cluster.select_nodes(role)
    return [node for index, node in enumerate(nodes) if index < count or node.member_id in member_ids]


async def inject_faults(cluster: Cluster, is_finished: asyncio.Event) -> None:
    """Start at the run's time 0. The launcher cancels the call once it has set `is_finished`."""
    credentials = cluster.consortium.credentials[MONITOR_ID]
    async with open_probes(credentials, cluster.replica_urls, cluster.history) as probes, asyncio.TaskGroup() as tasks:
        injector = _Injector(cluster, probes, tasks)
        scheduled = {tasks.create_task(injector.run_scheduled_fault(spec)): spec for spec in cluster.scenario.faults}
        random_specs = list(draw_faults(cluster.scenario))
        for role in Role:
            tasks.create_task(injector.start_random_faults([spec for spec in random_specs if _get_queue(spec) is role]))
        await asyncio.sleep(cluster.scenario.duration_seconds)
        await injector.wait_for_delayed_faults(scheduled)
        is_finished.set()


def create_fault(spec: FaultSpec, number: int, node: Node, cluster: Cluster, probes: dict[str, ReplicaProbe]) -> Fault:
    rng = random.Random(f"{cluster.scenario.seed} {spec.at_seconds} {node.member_id}")
    return Fault(spec=spec, number=number, node=node, cluster=cluster, probes=probes, rng=rng)


async def run_fault(fault: Fault) -> None:
    """Apply and undo the fault, wait for a server's recovery, and record the result."""
    evidence = recovery_seconds = error = None
    try:
        evidence = await _INJECTORS[fault.spec.kind](fault)
        if fault.node.role in (Role.REPLICA, Role.STORAGE):
            recovery_seconds = await _wait_for_recovery(fault)
    except FaultError as fault_error:
        error = str(fault_error)
    event = FaultEndEvent(fault.spec.kind, fault.node.member_id, fault.number, evidence, recovery_seconds, error)
    fault.cluster.history.record_event(event)


async def _wait_for_recovery(fault: Fault) -> float:
    """Return the seconds until the server is ready. The timeout runs only while the replicas have a quorum.

    One of several machines lacks the other replicas' events, so there `list_fault_errors` applies the limit.
    """
    start_time, member_id = time.monotonic(), fault.node.member_id
    fault.cluster.history.record_event(RecoveryStartEvent(fault.spec.kind, member_id, fault.number))
    while True:
        try:
            async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
                if fault.node.role is Role.STORAGE:
                    await wait_for_slice_copies(fault.probes.values(), member_id)
                else:
                    await fault.probes[member_id].wait_for_recovery()
        except TimeoutError:
            if await asyncio.to_thread(_has_quorum, fault.cluster):
                raise FaultError(f"not ready {RECOVERY_TIMEOUT_SECONDS:.0f} s after the fault's end") from None
        else:
            return time.monotonic() - start_time


def _has_quorum(cluster: Cluster) -> bool:
    availability = ReplicaAvailability(len(cluster.replica_urls))
    for event in read_history(cluster.paths.history):
        if isinstance(event, NodeEvent) and event.role is Role.REPLICA:
            availability.apply_event(event)
    return availability.has_quorum


def _get_queue(spec: FaultSpec) -> Role:
    """Random faults of one queue start in order, each once enough replicas are unaffected."""
    return Role.REPLICA if spec.kind in SEQUENCE_KINDS else spec.target.role


class _Injector:
    def __init__(self, cluster: Cluster, probes: dict[str, ReplicaProbe], tasks: asyncio.TaskGroup) -> None:
        self._cluster = cluster
        self._probes = probes
        self._tasks = tasks
        self._rng = random.Random(cluster.scenario.seed)
        self._start_time = time.monotonic()
        self._numbers = itertools.count(1)
        self._affected_ids: set[str] = set()
        self._released = Notifier()

    async def run_scheduled_fault(self, spec: FaultSpec) -> None:
        """On a slow machine a disk fault waits for earlier ones, since damaging a majority loses the store."""
        await asyncio.sleep(spec.at_seconds)
        is_limited = spec.kind in SEQUENCE_KINDS or (spec.can_destroy_data and not spec.members)
        nodes = await (self._select_minority(spec) if is_limited else self._select_nodes(spec))
        await asyncio.gather(*self._start_fault(spec, nodes))

    async def wait_for_delayed_faults(self, scheduled: Mapping[asyncio.Task[None], FaultSpec]) -> None:
        """Extend the run for each fault that was to end within it, or a slow machine would skip that fault."""
        end_seconds = self._cluster.scenario.duration_seconds
        tasks = [
            task
            for task, spec in scheduled.items()
            if spec.duration_seconds is not None and spec.at_seconds + spec.duration_seconds < end_seconds
        ]
        if not tasks:
            return
        _, unfinished_tasks = await asyncio.wait(tasks, timeout=_MAX_EXTENSION_SECONDS)
        for task in unfinished_tasks:
            spec, error = scheduled[task], f"not finished {_MAX_EXTENSION_SECONDS:.0f} s after `duration_seconds`"
            self._cluster.history.record_event(FaultEndEvent(spec.kind, spec.target, next(self._numbers), error=error))

    async def start_random_faults(self, specs: Sequence[FaultSpec]) -> None:
        for spec in specs:
            await asyncio.sleep(self._start_time + spec.at_seconds - time.monotonic())
            nodes = await self._select_minority(spec)
            if nodes and time.monotonic() - self._start_time <= get_last_start_seconds(self._cluster.scenario):
                self._start_fault(spec, nodes)

    async def _select_minority(self, spec: FaultSpec) -> list[Node]:
        """Wait until `spec` spares a majority. Another fault may start during the selection, which is then repeated."""
        while True:
            if self._is_majority_spared(spec):
                nodes = await self._select_nodes(spec)
                if self._is_majority_spared(spec):
                    return nodes
            await self._released.wait(1.0)

    def _is_majority_spared(self, spec: FaultSpec) -> bool:
        """Return whether the store tolerates `spec` with the current faults, or it is the only one at its role."""
        if spec.kind in SEQUENCE_KINDS:
            return self._affected_ids.isdisjoint(self._probes)
        tolerated_count = self._cluster.scenario.store.get_tolerated_failure_count(spec.target.role)
        affected_count = sum(self._cluster.nodes[name].role is spec.target.role for name in self._affected_ids)
        return tolerated_count is None or affected_count <= max(0, tolerated_count - spec.count)

    async def _select_nodes(self, spec: FaultSpec) -> list[Node]:
        """Wait, for at most EFFECT_TIMEOUT_SECONDS, until a suitable node has no other fault."""
        deadline = time.monotonic() + EFFECT_TIMEOUT_SECONDS
        while True:
            candidates = await self._list_candidates(spec)
            candidates = [node for node in candidates if node.is_up and node.member_id not in self._affected_ids]
            if candidates or time.monotonic() > deadline:
                return self._rng.sample(candidates, min(len(spec.members) or spec.count, len(candidates)))
            await self._released.wait(0.2)

    async def _list_candidates(self, spec: FaultSpec) -> list[Node]:
        nodes = self._cluster.select_nodes(spec.target.role)
        if spec.members:
            return [node for node in nodes if node.member_id in spec.members]
        if spec.kind is Kind.FULL_DISK:
            return _list_fillable_nodes(self._cluster, spec.target.role)
        if spec.target in (Target.LEADER, Target.ETCD):
            return await self._filter_replicas(nodes, ReplicaProbe.is_leader)
        needs_step = spec.target is Target.STEP or (spec.target is Target.REPLICA and spec.kind in _MID_STEP_KINDS)
        if needs_step and spec.count == 1:
            return await self._filter_replicas(nodes, ReplicaProbe.has_upcoming_step) or nodes
        return nodes

    async def _filter_replicas(
        self, nodes: Sequence[Node], predicate: Callable[[ReplicaProbe], Awaitable[bool]]
    ) -> list[Node]:
        """Return the replicas without a fault whose probe satisfies `predicate`."""
        nodes = [node for node in nodes if node.member_id not in self._affected_ids]
        flags = await asyncio.gather(*(predicate(self._probes[node.member_id]) for node in nodes))
        return list(itertools.compress(nodes, flags))

    def _start_fault(self, spec: FaultSpec, nodes: Sequence[Node]) -> list[asyncio.Task[None]]:
        number, tasks = next(self._numbers), []
        if not nodes:
            event = FaultEndEvent(spec.kind, spec.target, number, error=f"no {spec.target} was available")
            self._cluster.history.record_event(event)
        for node in nodes:
            self._affected_ids |= self._list_affected_ids(spec, node)
            fault = create_fault(spec, number, node, self._cluster, self._probes)
            tasks.append(self._tasks.create_task(self._run_fault(fault)))
        return tasks

    def _list_affected_ids(self, spec: FaultSpec, node: Node) -> set[str]:
        return {node.member_id, *(self._probes if spec.kind in SEQUENCE_KINDS else ())}

    async def _run_fault(self, fault: Fault) -> None:
        await run_fault(fault)
        self._affected_ids -= self._list_affected_ids(fault.spec, fault.node)
        self._released.notify_all()
