"""The remote aggregator: seals, computes and proposes through the HTTP API. It keeps no state between steps."""

import functools
import logging
from collections.abc import Sequence
from typing import NoReturn

from volary.aggregator.worker import compute_version
from volary.client.store_client import StoreClient
from volary.concurrency import map_concurrently, run_periodically
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import Proposal

SEAL_RETRY_INTERVAL = 1.0

logger = logging.getLogger(__name__)


async def read_remote_blobs(client: StoreClient, kind: BlobKind, names: Sequence[str]) -> list[bytes]:
    return await map_concurrently(functools.partial(client.get_blob, kind), names, concurrency=8)


async def propose_next_version(client: StoreClient, thread_count: int) -> int:
    """Run one step and return its version. Raise RefusalError if the buffer is not full or the store disagrees."""
    buffer = await client.request_seal()
    result = await compute_version(buffer, functools.partial(read_remote_blobs, client), thread_count)
    proposal = Proposal(buffer.seal, compute_hash(result.manifest))
    await client.propose_version(proposal)
    logger.info("proposal accepted", extra={"version": buffer.seal.version, "hash": proposal.manifest_hash})
    return buffer.seal.version


async def run_aggregator(client: StoreClient, thread_count: int) -> NoReturn:
    async def propose_if_full() -> None:
        try:
            await propose_next_version(client, thread_count)
        except RefusalError as error:
            if error.reason is not Reason.BUFFER_NOT_FULL:
                raise

    await run_periodically(propose_if_full, SEAL_RETRY_INTERVAL)
