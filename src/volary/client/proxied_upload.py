"""Moves an upload through a proxy away from a slow replica.

A proxy sends all that it has accepted, even after a cancellation. So the trial of another replica is a short request,
and not a second upload as in `hedging`.
"""

import asyncio
import time
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

from volary.client.failover import Endpoint, ReplicaSet
from volary.client.hedging import MIN_SPEEDUP
from volary.client.transport import Request, Transport
from volary.concurrency import cancel_tasks
from volary.protocol.errors import VolaryError

T = TypeVar("T")

MEASUREMENT_SECONDS = 3.0
"""The first rate is measured over this time. It doubles once every other replica has lost a trial."""
MAX_REMAINING_SECONDS = 20.0
"""An upload that ends sooner gets no trial, since that would take the bandwidth of a slow bank's other uploads."""
TRIAL_SIZE = 2**17

_OFFSET_GRANULARITY = 2**14
"""A replica receives whole TLS records."""
_TRIAL_WAIT_SECONDS = 3.0
"""Extends a trial's stall timeout, since the proxy's buffers hide its progress."""


class _Sample(NamedTuple):
    url: str
    time: float
    offset: int


class ProxiedUpload:
    """One upload of `size` bytes. Without a proxy no offset is recorded, and it has no effect."""

    def __init__(self, replicas: ReplicaSet, transport: Transport, size: int) -> None:
        self._replicas = replicas
        self._transport = transport
        self._size = size
        self._samples: asyncio.Queue[_Sample] = asyncio.Queue()

    def record_offset(self, url: str, offset: int) -> None:
        """Note that the replica at `url` holds `offset` bytes."""
        self._samples.put_nowait(_Sample(url, time.monotonic(), offset))

    async def run_upload(self, upload: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Return the result of `upload()`, which is restarted whenever the order of the replicas has changed."""
        while True:
            tasks = asyncio.create_task(upload()), asyncio.create_task(self._demote_slow_replicas())
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                if tasks[0].done():
                    return tasks[0].result()
                tasks[1].result()
            finally:
                await cancel_tasks(tasks)

    async def _demote_slow_replicas(self) -> None:
        """Return once a replica has won a trial. The upload's replica and those that lost then count as slow."""
        seconds, slow_urls = MEASUREMENT_SECONDS, set[str]()
        while True:
            last, rate = await self._measure_rate(seconds)
            if (remaining_size := self._size - last.offset) <= MAX_REMAINING_SECONDS * rate:
                continue
            slow_urls.add(last.url)
            endpoints = self._replicas.rank_endpoints(is_urgent=True)
            if (candidate := next((item for item in endpoints if item.url not in slow_urls), None)) is None:
                seconds, slow_urls = 2 * seconds, set()
            elif await self._run_trial(candidate, rate * max(MIN_SPEEDUP, self._size / remaining_size)):
                for endpoint in endpoints:
                    if endpoint.url in slow_urls:
                        endpoint.record_slowness()
                return
            else:
                slow_urls.add(candidate.url)

    async def _measure_rate(self, seconds: float) -> tuple[_Sample, float]:
        """Return the newest sample, and an upper bound on its replica's bytes per second in the next `seconds`."""
        self._samples = asyncio.Queue()
        first = last = await self._samples.get()
        while last.time - first.time < seconds:
            last = await self._samples.get()
            if last.url != first.url or last.offset < first.offset:
                first = last
        return last, (last.offset - first.offset + _OFFSET_GRANULARITY) / (last.time - first.time)

    async def _run_trial(self, endpoint: Endpoint, min_rate: float) -> bool:
        async def send_padding(size: int) -> None:
            request = Request("POST", "/v1/warm-up", bytes(size), wait_seconds=_TRIAL_WAIT_SECONDS)
            await self._transport.send_request(endpoint.url, request, self._replicas.get_stall_timeout())

        try:
            await send_padding(0)
            await asyncio.wait_for(send_padding(TRIAL_SIZE), TRIAL_SIZE / min_rate)
        except (VolaryError, TimeoutError):
            return False
        endpoint.record_success()
        endpoint.slowness_end = 0.0
        return True
