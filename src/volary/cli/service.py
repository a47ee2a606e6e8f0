"""Runs a long-lived command."""

import asyncio
import contextlib
import signal
from collections.abc import Awaitable, Callable

from volary.event_loop import create_event_loop
from volary.logs import configure_logging


def run_until_signal(service: Callable[[], Awaitable[object]]) -> None:
    """Log as JSON, and cancel `service` on SIGINT or SIGTERM."""

    async def run_service() -> None:
        task = asyncio.ensure_future(service())
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    configure_logging()
    with asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(run_service())
