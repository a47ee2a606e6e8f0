"""The part of an audit that checks how many replicas hold each version."""

from dataclasses import dataclass

from volary.client.store_client import StoreClient
from volary.protocol.version_ranges import format_ranges


@dataclass(frozen=True)
class DurabilityProblem:
    code: str
    """`unrecoverable` or `under_replicated`."""
    version: int
    message: str
    is_failure: bool
    """Fewer than a majority of the replicas hold the versions."""


async def find_durability_problems(client: StoreClient) -> list[DurabilityProblem]:
    status = await client.get_status()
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
