"""The part of an audit that checks how many replicas hold each version."""

import asyncio
import time
from dataclasses import dataclass

from volary.client.store_client import StoreClient
from volary.protocol.messages import Status
from volary.protocol.version_ranges import format_ranges

INVENTORY_TIMEOUT_SECONDS = 30.0
_POLL_INTERVAL_SECONDS = 0.2
_STATUS_TIMEOUT_SECONDS = 5.0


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
        problems = _list_problems(status := await _fetch_median_status(client))
        is_final = all(health.inventory for health in status.replicas) or time.monotonic() > deadline
        if is_final or not any(problem.is_failure for problem in problems):
            return problems
        await asyncio.sleep(_POLL_INTERVAL_SECONDS)


async def _fetch_median_status(client: StoreClient) -> Status:
    """No quorum signs the copies, so one replica of three must neither invent nor hide a failure."""

    def get_severity(status: Status) -> tuple[int, int]:
        problems = _list_problems(status)
        return sum(problem.is_failure for problem in problems), len(problems)

    answers = await client.list_statuses(_STATUS_TIMEOUT_SECONDS)
    statuses = sorted((status for status in answers if status.is_current), key=get_severity)
    return statuses[len(statuses) // 2] if statuses else await client.get_status()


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
