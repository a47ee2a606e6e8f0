"""Requests a rollback, and checks one for an audit."""

import asyncio
from collections.abc import Callable

from volary.client.download import fetch_ancestor
from volary.client.heads import VerifiedHead
from volary.client.store_client import POLL_SECONDS, StoreClient
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.health import MAX_COMMIT_GAP_SECONDS
from volary.protocol.messages import RollbackRequest

_MAX_ARRIVAL_GAP_SECONDS = 10.0


async def roll_back(
    client: StoreClient, restored_version: int, save_version: Callable[[int], None] | None = None
) -> int:
    """Return the committed version that has the parameters of `restored_version`."""
    head = await _wait_for_slow_buffer(client)
    return await commit_rollback(client, RollbackRequest(restored_version, head.head.version), save_version)


async def commit_rollback(
    client: StoreClient, request: RollbackRequest, save_version: Callable[[int], None] | None = None
) -> int:
    """`save_version` gets the new version as soon as the store has accepted `request`, before its commit."""
    version = await client.request_rollback(request)
    if save_version is not None:
        save_version(version)
    try:
        async with asyncio.timeout(MAX_COMMIT_GAP_SECONDS):
            while (head := await client.poll_head(version - 1, POLL_SECONDS)).head.version < version:
                continue
    except (TimeoutError, UnavailableError) as error:
        message = f"the rollback is accepted as version {version}, which commits once a majority of the replicas is up"
        raise UnavailableError(message) from error
    rollback = (await fetch_ancestor(client, head, version)).rollback if version > request.head_version else None
    if rollback is None or rollback.version != request.version:
        raise IntegrityError(f"version {version} does not restore version {request.version}")
    return version


async def _wait_for_slow_buffer(client: StoreClient) -> VerifiedHead:
    """Let a buffer that slow trainers are filling commit first. Filling it twice would take over 60 s."""
    head = await client.poll_head()
    if ((await client.get_status()).seconds_since_commit or 0.0) >= MAX_COMMIT_GAP_SECONDS:
        return head
    while head.response.is_starving:
        previous, head = head, await client.poll_head(head.head.version, _MAX_ARRIVAL_GAP_SECONDS)
        if head.head != previous.head or head.response.pending_count <= previous.response.pending_count:
            break
    return head
