"""Runs the planned faults of one machine's nodes."""

import asyncio
import contextlib
import itertools
import time
from collections import defaultdict
from collections.abc import Sequence

from volary.testbed.checking.history import FaultEndEvent
from volary.testbed.cluster.cluster import Cluster
from volary.testbed.cluster.monitor import MONITOR_ID
from volary.testbed.cluster.nodes import Node
from volary.testbed.cluster.probe import ReplicaProbe, open_probes, wait_for_slice_copies
from volary.testbed.faults.disk_faults import mount_volumes
from volary.testbed.faults.injection import create_fault, run_fault
from volary.testbed.machines.schedule import RECOVERY_SECONDS, PlannedFault, needs_all_slices, needs_ready_majority
from volary.testbed.scenario.faults import Kind

_LEADER_CHECK_SECONDS = 2.0
"""Machines look for the leader this long before its fault, so that none finds its successor."""


async def sleep_until(unix_time: float) -> None:
    await asyncio.sleep(unix_time - time.time())


def mount_planned_volumes(cluster: Cluster, faults: Sequence[PlannedFault]) -> contextlib.AbstractContextManager[None]:
    member_ids = {member_id for fault in faults if fault.spec.kind is Kind.FULL_DISK for member_id in fault.member_ids}
    return mount_volumes([node for node in cluster.local_nodes if node.member_id in member_ids])


async def inject_planned_faults(cluster: Cluster, faults: Sequence[PlannedFault], start_time: float) -> None:
    """A node has one fault at a time: a later one waits."""
    locks: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    async def inject_fault(planned: PlannedFault, node: Node) -> None:
        spec, fault_time = planned.spec, start_time + planned.spec.at_seconds
        await sleep_until(fault_time - _LEADER_CHECK_SECONDS)
        if planned.is_at_leader and not await _is_leader(probes[node.member_id]):
            return
        await sleep_until(fault_time)
        async with locks[node.member_id]:
            target_ids = [node.member_id] if planned.is_at_leader else planned.member_ids
            if node.process is None:
                error = "the node was not running"
            elif needs_ready_majority(spec) and not await _wait_for_majority(probes, target_ids):
                error = "not injected, because too few other replicas were ready"
            elif needs_all_slices(spec) and not await _wait_for_copies(probes):
                error = "not injected, because slices lacked copies"
            else:
                await run_fault(create_fault(spec, planned.number, node, cluster, probes))
                return
            cluster.history.record_event(FaultEndEvent(spec.kind, node.member_id, planned.number, error=error))

    credentials = cluster.consortium.credentials[MONITOR_ID]
    async with open_probes(credentials, cluster.replica_urls, cluster.history) as probes, asyncio.TaskGroup() as tasks:
        for planned, node in itertools.product(faults, cluster.local_nodes):
            if node.member_id in planned.member_ids:
                tasks.create_task(inject_fault(planned, node))


async def _is_leader(probe: ReplicaProbe) -> bool:
    with contextlib.suppress(TimeoutError):
        return await asyncio.wait_for(probe.is_leader(), _LEADER_CHECK_SECONDS)
    return False


async def _wait_for_copies(probes: dict[str, ReplicaProbe]) -> bool:
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(wait_for_slice_copies(probes.values()), RECOVERY_SECONDS)
        return True
    return False


async def _wait_for_majority(probes: dict[str, ReplicaProbe], target_ids: Sequence[str]) -> bool:
    """The timeout ends before the next planned disk fault is due, so two never start together."""
    tasks = [asyncio.create_task(probes[member_id].wait_for_recovery()) for member_id in probes.keys() - target_ids]
    try:
        for recovery in itertools.islice(asyncio.as_completed(tasks, timeout=RECOVERY_SECONDS), len(probes) // 2 + 1):
            await recovery
    except TimeoutError:
        return False
    finally:
        for task in tasks:
            task.cancel()
    return True
