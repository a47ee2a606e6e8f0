"""Ends calls to a paused replica before their stall timeout, which grows to tens of seconds on a congested link.

A paused replica's kernel still acknowledges packets, so only a comparison with the other replicas reveals it early.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine
from typing import Any, TypeVar

from volary.client.hedging import Attempt, current_meter
from volary.concurrency import cancel_tasks
from volary.protocol.errors import UnavailableError

T = TypeVar("T")

IDLE_SECONDS = 4.0
"""A call without progress for this long starts a comparison, and its result is reused for as long."""
MIN_GRACE_SECONDS = 2.0
"""After the first answer, the other replicas have this long, or as long again as that answer took."""
_SAMPLE_COUNT = 4


class UnresponsiveError(UnavailableError):
    """The call made no progress, and its replica did not answer a probe that another answered."""


class LivenessCheck:
    """`probe(url)` returns when that replica has answered a small request."""

    def __init__(self, probe: Callable[[str], Coroutine[Any, Any, object]]) -> None:
        self._probe = probe
        self._lock = asyncio.Lock()
        self._unresponsive_urls: frozenset[str] = frozenset()
        self._expiry_time = 0.0

    async def watch_call(
        self, call: Awaitable[T], url: str, urls: Collection[str], on_failure: Callable[[str], None]
    ) -> T:
        """Return the result of `call` to `url`. `on_failure` is called with each of `urls` that misses a probe."""
        call_task = asyncio.ensure_future(call)
        watch_task = asyncio.create_task(self._wait_until_unresponsive(url, urls, on_failure))
        tasks: list[Any] = [call_task, watch_task]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            if call_task.done():
                return call_task.result()
            watch_task.result()
            raise UnresponsiveError("no progress, and no answer to a probe that another replica answered")
        finally:
            await cancel_tasks(tasks)

    async def _wait_until_unresponsive(
        self, url: str, urls: Collection[str], on_failure: Callable[[str], None]
    ) -> None:
        meter, idle_count = current_meter.get(), 0
        while True:
            progress = meter.get_progress()
            await asyncio.sleep(IDLE_SECONDS / _SAMPLE_COUNT)
            is_idle = meter.get_progress() == progress and time.monotonic() > meter.hold_end
            idle_count = idle_count + 1 if is_idle else 0
            if idle_count < _SAMPLE_COUNT:
                continue
            async with self._lock:
                if time.monotonic() >= self._expiry_time:
                    self._unresponsive_urls = await self._find_unresponsive_urls(urls)
                    self._expiry_time = time.monotonic() + IDLE_SECONDS
                    for unresponsive_url in self._unresponsive_urls:
                        on_failure(unresponsive_url)
            if url in self._unresponsive_urls and meter.get_progress() == progress:
                return
            idle_count = 0

    async def _find_unresponsive_urls(self, urls: Collection[str]) -> frozenset[str]:
        """Return none if no replica answers, since the client's own link is then the likely cause."""
        start_time, probes = time.monotonic(), {url: Attempt(self._probe, url) for url in urls}
        pending = {probe.task for probe in probes.values()}
        try:
            while pending:
                done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                if any(task.exception() is None for task in done):
                    if pending:
                        await asyncio.wait(pending, timeout=max(MIN_GRACE_SECONDS, time.monotonic() - start_time))
                    return frozenset(url for url, probe in probes.items() if not probe.has_succeeded())
            return frozenset()
        finally:
            await cancel_tasks(probe.task for probe in probes.values())
