"""The size and the time that a peer's response may take, and how a slow peer is bypassed."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import NamedTuple, TypeVar

from volary.client.responses import MAX_DOCUMENT_SIZE, MAX_RESPONSE_SIZE
from volary.client.transport import StallError
from volary.concurrency import cancel_tasks

T = TypeVar("T")


class CallLimits(NamedTuple):
    max_size: int
    """Of the response body."""
    timeout: float
    """Of the whole call, whatever its progress."""


MESSAGE_LIMITS = CallLimits(2**20, 10.0)
DOCUMENT_LIMITS = CallLimits(MAX_DOCUMENT_SIZE, 20.0)
"""For a response that grows with the members or the versions."""
BATCH_LIMITS = CallLimits(MAX_RESPONSE_SIZE, 20.0)
"""For blobs that the caller can also fetch with `BLOB_LIMITS`."""
BLOB_LIMITS = CallLimits(MAX_RESPONSE_SIZE, 120.0)
"""Use it only within `find_first_result`, since the timeout exceeds the allowed gap between commits."""

MAX_BYTES_PER_PEER = MAX_RESPONSE_SIZE + 2 * MAX_DOCUMENT_SIZE
"""Of all unfinished responses of one peer. Its requests, with their responses, have a second budget of this size."""
MIN_CALL_BYTES = 2**17
"""Each call counts at least this much, which limits their number."""
HEDGE_DELAY_SECONDS = 3.0
_MAX_HEDGED_CALL_COUNT = 2


class DeadlineError(StallError):
    """A call did not end within its `CallLimits.timeout`."""


async def find_first_result(
    ask_peer: Callable[[str], Coroutine[object, object, T | None]], peers: Iterable[str]
) -> T | None:
    """Ask `peers` in order until one result is not None. After HEDGE_DELAY_SECONDS, a second peer is asked too."""
    remaining_peers = list(peers)
    tasks: set[asyncio.Task[T | None]] = set()
    try:
        while remaining_peers or tasks:
            if remaining_peers and len(tasks) < _MAX_HEDGED_CALL_COUNT:
                tasks.add(asyncio.create_task(ask_peer(remaining_peers.pop(0))))
            done, _ = await asyncio.wait(tasks, timeout=HEDGE_DELAY_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                tasks.remove(task)
                if (result := task.result()) is not None:
                    return result
        return None
    finally:
        await cancel_tasks(tasks)
