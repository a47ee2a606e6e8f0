"""Tells a slow or dead replica from a slow link of the client, by briefly running the same call at another replica.

On a shared bottleneck both transfers get similar rates, so the first one continues (journal/overload.md).
"""

import asyncio
import contextvars
import itertools
import math
import time
from collections.abc import Callable, Coroutine, Iterator, Sequence
from typing import Any, Generic, TypeVar

from volary.concurrency import cancel_tasks

Target = TypeVar("Target")
T = TypeVar("T")

TRIAL_SECONDS = 1.5
SILENCE_SECONDS = 0.3
"""A call that gets no TCP acknowledgement for this long also starts at the next replica, as in RFC 8305.

The kernel of an overloaded replica still acknowledges, so overload causes no such calls.
"""
_SAMPLE_COUNT = 4
_MIN_SAMPLE_BYTES = 1024
_IDLE_SAMPLE_WEIGHT = 0.2
"""A call that waits is probably queued at an overloaded store, where a second call would add to the load."""
_MIN_PACED_SAMPLE_BYTES = 48 * 1024
"""A download that arrives in whole slices waits for the replica's rate limit, not for a slow link."""
MIN_SPEEDUP = 4
_MIN_TRIAL_BYTES = 32 * 1024
"""More than a handshake, so a small call changes replicas only by finishing."""
_SETUP_BYTES = 8 * 1024
"""A call that has transferred more is past its handshake and the replica's time to the first byte."""


class TransferMeter:
    """The progress of the requests of one task, which the transport reports."""

    def __init__(self) -> None:
        self.finished_size = 0
        self.get_current_size: Callable[[], int] = int
        self.is_silent: Callable[[], bool] = bool
        """Whether the server's host has acknowledged no packet of the current request."""
        self.is_download = False
        self.is_held = False
        """The server may hold the current request, so its duration says nothing about the server."""
        self.hold_end = 0.0
        """The monotonic time until which the server may send nothing."""
        self.poll_count = 0
        """The answered polls of an upload's progress, which a proxy hides from the kernel."""

    def get_progress(self) -> tuple[int, int]:
        return self.get_size(), self.poll_count

    def get_size(self) -> int:
        return self.finished_size + self.get_current_size()


current_meter: contextvars.ContextVar[TransferMeter] = contextvars.ContextVar("current_meter")


class Attempt(Generic[Target, T]):
    def __init__(self, call: Callable[[Target], Coroutine[Any, Any, T]], target: Target) -> None:
        self.target = target
        self.meter = TransferMeter()
        self.start_time = time.monotonic()
        context = contextvars.copy_context()
        context.run(current_meter.set, self.meter)
        self.task = asyncio.create_task(call(target), context=context)

    def has_succeeded(self) -> bool:
        return self.task.done() and self.task.exception() is None

    def has_response(self) -> bool:
        return self.has_succeeded() if self.task.done() else not self.meter.is_silent()

    async def wait_until_overdue(self, seconds: float) -> None:
        """Return when the task is done or has transferred bytes for `seconds`."""
        interval, size = seconds / _SAMPLE_COUNT, self.meter.get_size()
        sample_weight = 0.0
        while sample_weight < _SAMPLE_COUNT and not self.task.done():
            await asyncio.wait([self.task], timeout=None if self.meter.is_held else interval)
            previous_size, size = size, self.meter.get_size()
            is_paced = self.meter.is_download and size - previous_size >= _MIN_PACED_SAMPLE_BYTES
            sample_weight += _IDLE_SAMPLE_WEIGHT if is_paced or size - previous_size < _MIN_SAMPLE_BYTES else 1


async def run_hedged(
    call: Callable[[Target], Coroutine[Any, Any, T]],
    target: Target,
    alternatives: Sequence[Target],
    delay: float,
    on_silence: Callable[[Target], None],
) -> Attempt[Target, T]:
    """Return the finished attempt. While `call(target)` runs, try one of `alternatives` after each doubling `delay`.

    `on_silence` is called with each target that was still silent when a later one had responded.
    """
    attempts = [Attempt(call, target)]
    try:
        index = await _race_until_response(attempts, (Attempt(call, alternative) for alternative in alternatives))
        for attempt in attempts[:index]:
            if not attempt.task.done():
                on_silence(attempt.target)
        attempts.insert(0, attempts.pop(index))
        await cancel_tasks(attempt.task for attempt in attempts[1:])
        del attempts[1:]
        initial_delay = delay
        for alternative in itertools.cycle(alternatives):
            await attempts[0].wait_until_overdue(delay)
            if attempts[0].task.done():
                return attempts[0]
            if alternative is not attempts[0].target:
                attempts.append(Attempt(call, alternative))
                # The first trial has no setup time: it is the one that an overloaded store receives from every client.
                await _wait_for_setup(attempts[0], attempts[1], delay - initial_delay)
                if await _run_trial(*attempts):
                    attempts.reverse()
                await cancel_tasks([attempts.pop().task])
            delay *= 2
        await asyncio.wait([attempts[0].task])
        return attempts[0]
    except asyncio.CancelledError:
        await cancel_tasks(attempt.task for attempt in attempts)
        raise


async def _race_until_response(attempts: list[Attempt[Target, T]], new_attempts: Iterator[Attempt[Target, T]]) -> int:
    """Extend `attempts` while all are silent. Return the index of the first one with a response, or 0 if none has."""
    while True:
        for _ in range(_SAMPLE_COUNT):  # Counting samples gives a lagging event loop the iterations to connect.
            await asyncio.wait([attempts[0].task], timeout=SILENCE_SECONDS / _SAMPLE_COUNT)
            if attempts[0].task.done():
                return 0
            for index, attempt in enumerate(attempts):
                if attempt.has_response():
                    return index
        if (new_attempt := next(new_attempts, None)) is None:
            return 0
        attempts.append(new_attempt)


async def _wait_for_setup(first: Attempt[Target, T], second: Attempt[Target, T], timeout: float) -> None:
    """Return when `second` has begun its transfer, when either attempt is done, or after `timeout` seconds."""
    interval = TRIAL_SECONDS / _SAMPLE_COUNT
    for _ in range(math.ceil(timeout / interval)):
        await asyncio.wait([first.task, second.task], timeout=interval, return_when=asyncio.FIRST_COMPLETED)
        if first.task.done() or second.task.done() or second.meter.get_size() > _SETUP_BYTES:
            return


async def _run_trial(first: Attempt[Target, T], second: Attempt[Target, T]) -> bool:
    """Return whether `second` replaces `first`."""
    first_size, second_size = first.meter.get_size(), second.meter.get_size()
    await asyncio.wait([first.task, second.task], timeout=TRIAL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
    if second.task.done():
        return second.task.exception() is None
    required_size = max(_MIN_TRIAL_BYTES, MIN_SPEEDUP * (first.meter.get_size() - first_size))
    return not first.task.done() and second.meter.get_size() - second_size > required_size
