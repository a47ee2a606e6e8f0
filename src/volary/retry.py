"""The one retry helper: exponential backoff with jitter, bounded by a deadline."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from volary.protocol.errors import TRANSIENT_REASONS, RefusalError, UnavailableError

T = TypeVar("T")

SYSTEM_RANDOM = random.SystemRandom()
"""Independent of `random.seed`, with which every trainer's script may set the same seed."""


def is_transient(error: BaseException) -> bool:
    """Return whether repeating the request that raised `error` may succeed."""
    return isinstance(error, UnavailableError) or (
        isinstance(error, RefusalError) and error.reason in TRANSIENT_REASONS
    )


def add_jitter(seconds: float) -> float:
    """Return a duration between half of `seconds` and `seconds`."""
    return SYSTEM_RANDOM.uniform(seconds / 2, seconds)


class Backoff:
    """Delays that double from `initial_delay` to `max_delay`, until `timeout` seconds after the last reset."""

    def __init__(self, timeout: float = math.inf, initial_delay: float = 0.05, max_delay: float = 2.0) -> None:
        self._timeout = timeout
        self._initial_delay = initial_delay
        self._max_delay = max_delay
        self.reset()

    def reset(self) -> None:
        """Restart the deadline and the delays, after progress."""
        self._deadline = time.monotonic() + self._timeout
        self._delay = self._initial_delay

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._deadline

    async def wait(self) -> None:
        """Sleep for the next delay, or until the deadline if that is sooner."""
        await asyncio.sleep(min(add_jitter(self._delay), self._deadline - time.monotonic()))
        self._delay = min(2 * self._delay, self._max_delay)


async def retry_operation(
    operation: Callable[[], Awaitable[T]],
    timeout: float = math.inf,
    *,
    is_retryable: Callable[[Exception], bool] = is_transient,
    max_delay: float = 2.0,
) -> T:
    """Call `operation` until it returns. Raise its error if that is not retryable or `timeout` seconds have passed.

    An attempt in progress is not cancelled: `operation` bounds its own duration.
    """
    backoff = Backoff(timeout, max_delay=max_delay)
    while True:
        try:
            return await operation()
        except Exception as error:
            if not is_retryable(error) or backoff.is_expired:
                raise
        await backoff.wait()
