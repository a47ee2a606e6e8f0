"""Virtual time. A task is a greenlet, so a training loop blocks as it does in production, and runs are repeatable."""

import heapq
import itertools
from collections.abc import Callable

from greenlet import getcurrent, greenlet

_MIN_TIMEOUT_SECONDS = 1e-6
"""A shorter timeout could be lost to rounding, and a loop that waits for a deadline would never reach it."""


class VirtualClock:
    """Callbacks for equal times run in the order of their registration. An error in a task ends `run_until`."""

    def __init__(self) -> None:
        self.now = 0.0
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._event_numbers = itertools.count()
        self._scheduler = getcurrent()
        self._tasks: list[greenlet] = []

    def call_later(self, delay: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (self.now + delay, next(self._event_numbers), callback))

    def start_task(self, function: Callable[[], None], delay: float = 0.0) -> greenlet:
        self._tasks.append(task := greenlet(function, self._scheduler))
        self.call_later(delay, task.switch)
        return task

    def suspend_task(self) -> None:
        """Return when a callback switches to the calling task."""
        self._scheduler.switch()

    def sleep(self, seconds: float) -> None:
        self.call_later(seconds, getcurrent().switch)
        self.suspend_task()

    def run_until(self, end_time: float) -> None:
        while self._events and self._events[0][0] <= end_time:
            self.now, _, callback = heapq.heappop(self._events)
            callback()

    def close(self) -> None:
        """End every task: the garbage collector does not free a suspended greenlet."""
        for task in self._tasks:
            task.throw()
        self._events.clear()


class VirtualCondition:
    """A condition variable on which one task waits."""

    def __init__(self, clock: VirtualClock) -> None:
        self._clock = clock
        self._waiter: greenlet | None = None

    def notify_change(self) -> None:
        self._clock.call_later(0.0, self._resume_waiter)

    def wait_until(self, predicate: Callable[[], bool], timeout: float | None) -> bool:
        if predicate():
            return True
        deadline = float("inf")
        if timeout is not None:
            timeout = max(timeout, _MIN_TIMEOUT_SECONDS)
            deadline = self._clock.now + timeout
            self._clock.call_later(timeout, self._resume_waiter)
        self._waiter = getcurrent()
        try:
            while self._clock.now < deadline:
                self._clock.suspend_task()
                if predicate():
                    return True
            return False
        finally:
            self._waiter = None

    def _resume_waiter(self) -> None:
        if self._waiter is not None:
            self._waiter.switch()
