"""Runs a scenario's fault schedule against the cluster."""

import asyncio
import random

from volary.protocol.roster import Role
from volary.testbed.cluster import Cluster
from volary.testbed.faults.spec import FaultSpec
from volary.testbed.history import FaultEvent


async def inject_faults(cluster: Cluster) -> None:
    """Start at the run's time 0. The launcher cancels the call when the scenario's duration has elapsed."""
    rng = random.Random(cluster.scenario.seed)
    async with asyncio.TaskGroup() as tasks:
        for fault in cluster.scenario.faults:
            tasks.create_task(_kill_nodes(cluster, fault, rng))


async def _kill_nodes(cluster: Cluster, fault: FaultSpec, rng: random.Random) -> None:
    await asyncio.sleep(fault.at_seconds)
    candidates = [node for node in cluster.select_nodes(Role(fault.target)) if node.is_up]
    nodes = rng.sample(candidates, min(fault.count, len(candidates)))
    for node in nodes:
        cluster.record_fault(FaultEvent(fault.kind, node.member_id))
    await asyncio.gather(*(node.kill_process() for node in nodes))
    if fault.duration_seconds is not None:
        await asyncio.sleep(fault.duration_seconds)
        for node in nodes:
            node.start_process()
