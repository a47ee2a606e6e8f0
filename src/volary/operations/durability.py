"""The part of an audit that checks how many replicas hold each version."""

import asyncio
import time
from dataclasses import dataclass

from volary.client.store_client import StoreClient
from volary.protocol.messages import Status
from volary.protocol.version_ranges import format_ranges

INVENTORY_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class DurabilityProblem:
    code: str
    """`unrecoverable` or `under_replicated`."""
    version: int
    message: str
    is_failure: bool
    """Fewer than a majority of the replicas hold the versions."""


async def find_durability_problems(client: StoreClient) -> list[DurabilityProblem]:
    """A replica reports no copies until its first inventory, so a failure waits for the missing inventories."""
    deadline = time.monotonic() + INVENTORY_TIMEOUT_SECONDS
    while True:
        problems = _list_problems(status := await client.get_status())
        is_final = all(health.inventory for health in status.replicas) or time.monotonic() > deadline
        if is_final or not any(problem.is_failure for problem in problems):
            return problems
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


def _list_problems(status: Status) -> list[DurabilityProblem]:
    problems = [
        DurabilityProblem("unrecoverable", first, f"no replica holds {format_ranges(((first, last),))}", True)
        for first, last in status.unrecoverable_versions
    ]
    replica_count = len(status.replicas)
    for copies in status.under_replicated_versions:
        versions = format_ranges(copies.ranges)
        message = f"{copies.copy_count} of {replica_count} replicas are known to hold {versions}"
        is_failure = 2 * copies.copy_count <= replica_count
        problems.append(DurabilityProblem("under_replicated", copies.first, message, is_failure))
    return problems
