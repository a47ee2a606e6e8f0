"""Round-robin sharing of one resource, such as CPU time or bandwidth, among accounts.

Invariant: a queue starts about `iteration_quanta` of work per iteration of the event loop. Commits, replication and
etcd calls pass through no queue, so their delay does not depend on the number of clients (journal/overload.md).
"""

import asyncio
import heapq
import itertools
import time
import types
from collections import deque
from collections.abc import Awaitable, Callable, Generator
from dataclasses import dataclass, field
from typing import Any, TypeVar

T = TypeVar("T")

QUANTA_PER_ITERATION = 4
_MAX_STEPS_PER_ITERATION = 64
"""Bounds the steps that are charged only after their task has resumed."""
_MAX_ACCOUNT_COUNT = 2**16
_STEP_OVERHEAD_SECONDS = 50e-6
"""What the event loop and aiohttp spend on a step, outside its measurement."""
_MAX_STEP_SECONDS = 0.02
"""A longer step contains a garbage collection, which its account did not cause."""


@dataclass(slots=True)
class _Account:
    number: int
    usage: float = 0.0
    """In quanta. The integer part is the round in which the account is served next."""
    steps: deque[Callable[[], None]] = field(default_factory=deque)


def measure_step_seconds(start_thread_time: float) -> float:
    """Return the CPU cost of a step that began when `time.thread_time()` was `start_thread_time`."""
    return min(time.thread_time() - start_thread_time, _MAX_STEP_SECONDS) + _STEP_OVERHEAD_SECONDS


class FairQueue:
    """Each account gets `quantum` per round, and all together `cost_per_second` at most.

    Within a round, an account keeps its position until `run_metered` ends, and then goes last. If accounts alternated
    step by step, all requests of a burst would finish after their timeouts. In a fixed order, the last ones would.
    """

    def __init__(
        self,
        cost_per_second: float,
        quantum: float,
        burst_seconds: float = 0.02,
        iteration_quanta: int = QUANTA_PER_ITERATION,
    ) -> None:
        self._iteration_quanta = iteration_quanta
        self._quantum = quantum
        self.cost_per_second = cost_per_second
        self._burst_seconds = burst_seconds
        self._accounts: dict[str, _Account] = {}
        self._backlog: list[tuple[int, int, _Account]] = []
        """A heap of the accounts that have steps. An entry's round is out of date if the account was charged since."""
        self._account_numbers = itertools.count()
        self._round = 0
        self._iteration_usage = 0.0
        self._next_time = 0.0
        self._dispatch_handle: asyncio.Handle | None = None

    def has_backlog(self) -> bool:
        return bool(self._backlog)

    def enqueue_step(self, key: str, step: Callable[[], None], is_urgent: bool = False) -> None:
        """`step` calls `charge_account` itself. With `is_urgent` it precedes the other steps of its account.

        It runs before this call returns if the account's share and the rate allow it.
        """
        if self._admit_step(key):
            step()
            return
        account = self._get_account(key)
        if not account.steps:
            self._add_to_backlog(account)
        (account.steps.appendleft if is_urgent else account.steps.append)(step)

    def _admit_step(self, key: str) -> bool:
        """Return whether a step of `key` may run now, because no queued step belongs to an earlier round."""
        if self._dispatch_handle is None:
            self._dispatch_handle = asyncio.get_running_loop().call_soon(self._dispatch_steps)
        account = self._get_account(key)
        if account.steps:
            return False
        account.usage = max(account.usage, self._round - 1)  # An idle account precedes the backlogged ones.
        if not self._has_capacity() or (self._backlog and int(account.usage) > self._backlog[0][0]):
            return False
        self._round = max(self._round, int(account.usage))
        return True

    def charge_account(self, key: str, cost: float, iteration_cost: float | None = None) -> None:
        """A negative `cost` is a refund. Only `iteration_cost`, by default all, counts towards `iteration_quanta`."""
        seconds = cost / self.cost_per_second
        self._get_account(key).usage += cost / self._quantum
        self._iteration_usage += max(0.0, cost if iteration_cost is None else iteration_cost) / self._quantum
        self._next_time = max(self._next_time, time.monotonic() - self._burst_seconds) + seconds

    def acquire_share(self, key: str, cost: float = 0.0) -> asyncio.Future[None]:
        """The result is done once `key` may use `cost`. If it is cancelled before, nothing is charged."""
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def grant_share() -> None:
            if not future.done():
                self.charge_account(key, cost)
                future.set_result(None)

        self.enqueue_step(key, grant_share)
        return future

    @types.coroutine
    def run_metered(self, key: str, awaitable: Awaitable[T]) -> Generator[Any, None, T]:
        """Await `awaitable`, making each of its resumptions a step that is charged its CPU seconds.

        It must hold no lock that a background task needs, since it may wait behind the other steps of `key`.
        """
        error: BaseException | None = None
        coroutine = awaitable.__await__()
        try:
            while True:
                try:
                    if error is None and not self._admit_step(key):
                        yield from self.acquire_share(key)
                except asyncio.CancelledError as cancellation:
                    error = cancellation
                start_time = time.thread_time()
                try:
                    awaited = coroutine.send(None) if error is None else coroutine.throw(error)
                except StopIteration as stop:
                    result: T = stop.value
                    return result
                finally:
                    error = None
                    self.charge_account(key, measure_step_seconds(start_time))
                try:
                    yield awaited
                except (Exception, asyncio.CancelledError) as thrown:
                    error = thrown
        finally:
            self._get_account(key).number = next(self._account_numbers)
            coroutine.close()

    def _get_account(self, key: str) -> _Account:
        if key not in self._accounts:
            if len(self._accounts) >= _MAX_ACCOUNT_COUNT + len(self._backlog):
                self._accounts = {name: account for name, account in self._accounts.items() if account.steps}
            self._accounts[key] = _Account(next(self._account_numbers))
        return self._accounts[key]

    def _add_to_backlog(self, account: _Account) -> None:
        heapq.heappush(self._backlog, (int(account.usage), account.number, account))

    def _has_capacity(self) -> bool:
        return self._iteration_usage < self._iteration_quanta and time.monotonic() >= self._next_time

    def _dispatch_steps(self) -> None:
        loop = asyncio.get_running_loop()
        self._iteration_usage = max(0.0, self._iteration_usage - self._iteration_quanta)
        try:
            for _ in range(_MAX_STEPS_PER_ITERATION):
                if not (self._backlog and self._has_capacity()):
                    break
                self._pop_step()()
        finally:
            if not self._backlog:
                self._dispatch_handle = None
            elif (delay := self._next_time - time.monotonic()) > 0:
                # uvloop rounds a delay to milliseconds, and would poll for a shorter one.
                self._dispatch_handle = loop.call_later(delay + 0.001, self._dispatch_steps)
            else:
                self._dispatch_handle = loop.call_soon(self._dispatch_steps)

    def _pop_step(self) -> Callable[[], None]:
        while True:
            round_number, _, account = heapq.heappop(self._backlog)
            if round_number >= int(account.usage):
                break
            self._add_to_backlog(account)
        self._round = max(self._round, round_number)
        step = account.steps.popleft()
        if account.steps:
            self._add_to_backlog(account)
        return step
