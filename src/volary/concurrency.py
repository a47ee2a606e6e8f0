"""Batching, change notification and periodic tasks on one event loop."""

import asyncio
import contextlib
import logging
import sqlite3
from collections import deque
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Generic, NoReturn, TypeVar

from volary.protocol.errors import RefusalError, UnavailableError

Item = TypeVar("Item")
Result = TypeVar("Result")

RETRYABLE_ERRORS = (UnavailableError, RefusalError, OSError, sqlite3.OperationalError)
REQUEST_STAGGER_SECONDS = 0.05
"""For batches that are requests to another process. A request costs about ten times as much CPU time as an item."""

_TIMER_RESOLUTION = 0.001

logger = logging.getLogger(__name__)


class Batcher(Generic[Item, Result]):
    """Group commit: items that arrive while `concurrency` batches run form the next batch. It never waits for more.

    An item is always handled by a call of `process` that starts after the item was enqueued. While a batch runs,
    another starts only if it is full or `stagger_seconds` after the last start, so the request rate does not grow with
    the rate of items. A caller that waits for each result is never delayed, unless `staggers_if_idle`.
    """

    def __init__(
        self,
        process: Callable[[list[Item]], Awaitable[Sequence[Result]]],
        *,
        concurrency: int,
        max_batch_size: int,
        get_size: Callable[[Item], int] = lambda _: 1,
        stagger_seconds: float = 0.0,
        staggers_if_idle: bool = False,
    ) -> None:
        self._process = process
        self._concurrency = concurrency
        self._max_batch_size = max_batch_size
        self._get_size = get_size
        self._queue: deque[tuple[Item, asyncio.Future[Result]]] = deque()
        self._workers: set[asyncio.Task[None]] = set()
        self._stagger_seconds = stagger_seconds
        self._staggers_if_idle = staggers_if_idle
        self._next_start_time = 0.0
        self._active_count = self._running_count = 0
        self.queued_size = 0

    def enqueue(self, item: Item) -> asyncio.Future[Result]:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._queue.append((item, future))
        self.queued_size += self._get_size(item)
        if self._active_count < self._concurrency:
            self._active_count += 1
            worker = asyncio.create_task(self._drain_queue())
            self._workers.add(worker)
            worker.add_done_callback(self._workers.discard)
        return future

    async def close(self) -> None:
        for _, future in self._queue:
            future.cancel()
        self._queue.clear()
        await cancel_tasks(self._workers)

    def _take_batch(self) -> list[tuple[Item, asyncio.Future[Result]]]:
        batch, size = [], 0
        while self._queue and size < self._max_batch_size:
            batch.append(self._queue.popleft())
            size += self._get_size(batch[-1][0])
        self.queued_size -= size
        return batch

    async def _drain_queue(self) -> None:
        loop = asyncio.get_running_loop()
        try:
            while self._queue:
                delay = self._next_start_time - loop.time()
                is_staggered = self._running_count or self._staggers_if_idle
                if is_staggered and self.queued_size < self._max_batch_size and delay > _TIMER_RESOLUTION:
                    await asyncio.sleep(delay)
                else:
                    self._next_start_time = loop.time() + self._stagger_seconds
                    await self._run_batch(self._take_batch())
        finally:
            self._active_count -= 1

    async def _run_batch(self, batch: list[tuple[Item, asyncio.Future[Result]]]) -> None:
        self._running_count += 1
        try:
            results = await self._process([item for item, _ in batch])
            for (_, future), result in zip(batch, results, strict=True):
                if not future.done():
                    future.set_result(result)
        except Exception as error:
            for _, future in batch:
                if not future.done():
                    future.set_exception(error)
        finally:
            self._running_count -= 1
            for _, future in batch:
                if not future.done():
                    future.cancel()


def _wake_waiters(waiters: Iterable[asyncio.Future[None]]) -> None:
    for waiter in waiters:
        if not waiter.done():
            waiter.set_result(None)


class Notifier:
    """Wakes every task that is waiting at the time of the call."""

    def __init__(self) -> None:
        self._waiters: set[asyncio.Future[None]] = set()
        self.notification_count = 0

    def notify_all(self) -> None:
        self.notification_count += 1
        _wake_waiters(self._waiters)

    async def wait(self, timeout: float) -> None:
        waiter: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._waiters.add(waiter)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    await waiter
        finally:
            self._waiters.discard(waiter)


class PacedNotifier(Notifier):
    """Wakes `batch_size` tasks at a time, so that other work runs between them."""

    def __init__(self, batch_size: int, interval: float) -> None:
        super().__init__()
        self._batch_size = batch_size
        self._interval = interval
        self._due_waiters: deque[asyncio.Future[None]] = deque()

    def notify_all(self) -> None:
        self.notification_count += 1
        is_waking = bool(self._due_waiters)
        self._due_waiters.extend(self._waiters)
        self._waiters.clear()
        if not is_waking:
            self._wake_batch()

    def _wake_batch(self) -> None:
        _wake_waiters([self._due_waiters.popleft() for _ in range(min(self._batch_size, len(self._due_waiters)))])
        if self._due_waiters:
            asyncio.get_running_loop().call_later(self._interval, self._wake_batch)


def retrieve_exception(task: asyncio.Task[Result]) -> None:
    """Keep asyncio from logging the error of a shielded task whose callers were all cancelled."""
    if not task.cancelled():
        task.exception()


async def cancel_tasks(tasks: Iterable[asyncio.Task[Result]]) -> None:
    task_list = list(tasks)
    for task in task_list:
        task.cancel()
    await asyncio.gather(*task_list, return_exceptions=True)


async def run_until_error(*loops: Awaitable[None]) -> NoReturn:
    """The first error cancels the other loops, and is raised."""
    tasks = [asyncio.ensure_future(loop) for loop in loops]
    try:
        await asyncio.gather(*tasks)
    finally:
        await cancel_tasks(tasks)
    raise AssertionError("a background task returned")


async def map_concurrently(
    function: Callable[[Item], Awaitable[Result]], items: Iterable[Item], concurrency: int = 16
) -> list[Result]:
    """Return the results in the order of `items`. The first error cancels the remaining calls and is raised."""
    results: dict[int, Result] = {}
    item_list = list(items)
    iterator = enumerate(item_list)

    async def run_worker() -> None:
        for index, item in iterator:
            results[index] = await function(item)

    workers = [asyncio.create_task(run_worker()) for _ in range(min(concurrency, len(item_list)))]
    try:
        await asyncio.gather(*workers)
    finally:
        await cancel_tasks(workers)
    return [results[index] for index in range(len(results))]


async def run_periodically(
    action: Callable[[], Awaitable[None]], interval: float, trigger: Notifier | None = None
) -> NoReturn:
    """Repeat `action` after `interval` seconds, or sooner on `trigger`. An outage is logged once and retried."""
    last_error = None
    while True:
        try:
            notification_count = trigger and trigger.notification_count
            await action()
            last_error = None
            if trigger and trigger.notification_count != notification_count:  # It fired during the action.
                await asyncio.sleep(0)
                continue
        except RETRYABLE_ERRORS as error:
            if str(error) != last_error:
                logger.warning("task will retry", extra={"task": action.__qualname__, "error": str(error)})
            last_error = str(error)
        await (asyncio.sleep(interval) if trigger is None else trigger.wait(interval))
