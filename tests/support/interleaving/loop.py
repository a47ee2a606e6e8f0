"""An event loop with virtual time, on which a seed decides when every thread job and message completes."""

import asyncio
import contextvars
import heapq
import itertools
from collections import deque

current_process = contextvars.ContextVar("current_process", default=None)


class Process:
    """Owns every task that is created in `context`, and their descendants."""

    def __init__(self):
        self.is_alive = True
        self.tasks = []
        self.context = contextvars.Context()
        self.context.run(current_process.set, self)

    def kill(self):
        self.is_alive = False
        for task in self.tasks:
            task.cancel()


class VirtualLoop(asyncio.AbstractEventLoop):
    """`draw_delay()` returns the seconds that one thread job or message takes."""

    def __init__(self, rng, draw_delay):
        self.draw_delay = draw_delay
        self.event_count = 0
        self._rng = rng
        self._now = 0.0
        self._ready = deque()
        self._timers = []
        self._timer_numbers = itertools.count()
        self._callback_errors = []

    def run_until_complete(self, coroutine):
        asyncio._set_running_loop(self)
        try:
            task = self.create_task(coroutine)
            while True:
                while self._ready:
                    if not (handle := self._ready.popleft()).cancelled():
                        handle._run()
                if self._callback_errors:
                    raise self._callback_errors.pop()
                if task.done():
                    return task.result()
                when, _, handle = heapq.heappop(self._timers)
                if not handle.cancelled():
                    self._now = max(self._now, when)
                    self.event_count += 1
                    self._ready.append(handle)
        finally:
            asyncio._set_running_loop(None)

    def time(self):
        return self._now

    def get_debug(self):
        return False

    def is_closed(self):
        return False

    def create_future(self):
        return asyncio.Future(loop=self)

    def create_task(self, coro, *, name=None, context=None):
        task = asyncio.Task(coro, loop=self, context=context)
        if process := context.get(current_process) if context is not None else current_process.get():
            process.tasks.append(task)
        return task

    def call_soon(self, callback, *args, context=None):
        self._ready.append(handle := asyncio.Handle(callback, args, self, context))
        return handle

    def call_at(self, when, callback, *args, context=None):
        handle = asyncio.Handle(callback, args, self, context)
        heapq.heappush(self._timers, (when, next(self._timer_numbers), handle))
        return handle

    def call_later(self, delay, callback, *args, context=None):
        return self.call_at(self._now + delay, callback, *args, context=context)

    def call_exception_handler(self, context):
        """Report errors of callbacks. Errors of futures that nobody awaits are expected after a crash."""
        if "handle" in context:
            self._callback_errors.append(context["exception"])

    def run_in_executor(self, executor, func, *args):
        """Run the job at once or after a delay. As on a thread, cancellation does not stop it, but a crash does."""
        future, process = self.create_future(), current_process.get()

        def run_job():
            if process.is_alive:
                resolve_future(future, func(*args))

        if self._rng.random() < 0.6:
            run_job()
        else:
            self.call_later(self.draw_delay(), run_job)
        return future


def resolve_future(future, result):
    if not future.done():
        (future.set_exception if isinstance(result, Exception) else future.set_result)(result)
