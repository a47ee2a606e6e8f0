"""Resolves host names for a connection pool.

Invariant: a host has at most one lookup at a time, and it outlives the requests that wait for it. So a resolver that is
slower than their timeout still lets a later request connect, and occupies one thread for each host.
"""

import asyncio
import concurrent.futures
import contextlib
import socket
import threading
import time
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

from volary.concurrency import cancel_tasks, retrieve_exception

AddressInfo: TypeAlias = tuple[int, int, int, str, tuple[Any, ...]]
"""An item of the result of `socket.getaddrinfo`."""

CACHE_SECONDS = 10.0


class _Lookup(NamedTuple):
    addresses: Sequence[AddressInfo]
    expiry_time: float


async def get_addresses(host: str, port: int) -> Sequence[AddressInfo]:
    """The pool of uvloop runs only two lookups at a time, and that of asyncio delays the exit of the process."""
    future = concurrent.futures.Future[Sequence[AddressInfo]]()
    future.set_running_or_notify_cancel()

    def run_lookup() -> None:
        try:
            future.set_result(socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_lookup, name="volary-resolver", daemon=True).start()
    return await asyncio.wrap_future(future)


async def _look_up_host(host: str, port: int) -> _Lookup:
    return _Lookup(await get_addresses(host, port), time.monotonic() + CACHE_SECONDS)


def _is_usable(task: asyncio.Task[_Lookup]) -> bool:
    if not task.done():
        return True
    return not task.cancelled() and task.exception() is None and time.monotonic() < task.result().expiry_time


class Resolver:
    def __init__(self) -> None:
        self._lookups: dict[tuple[str, int], asyncio.Task[_Lookup]] = {}

    async def aclose(self) -> None:
        await cancel_tasks(self._lookups.values())

    async def resolve_host(self, host: str, port: int) -> Sequence[AddressInfo]:
        """Raise OSError if the lookup fails, or if `aclose` ends it. An IP address needs no thread."""
        with contextlib.suppress(socket.gaierror):
            return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
        if (task := self._lookups.get((host, port))) is None or not _is_usable(task):
            task = self._lookups[host, port] = asyncio.create_task(_look_up_host(host, port))
            task.add_done_callback(retrieve_exception)
        if not task.done():
            await asyncio.wait([task])
        if task.cancelled():
            raise ConnectionAbortedError(f"the client was closed during the lookup of {host}")
        return task.result().addresses
