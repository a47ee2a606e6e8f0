"""The event loop of every long-running process."""

import asyncio
import gc
from typing import Any

import uvloop


def create_event_loop() -> asyncio.AbstractEventLoop:
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_handle_exception)
    return loop


def tune_collector(_server: object) -> None:
    """Call it once a server has started."""
    gc.freeze()
    # At the default of 700, requests reach the oldest generation, and collections take 15% of a busy core.
    gc.set_threshold(50_000, 5, 5)


def _handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """If a connection is cancelled as its TLS handshake ends, uvloop still writes to it and reports a fatal error."""
    is_write_after_close = (
        context.get("message") == "Fatal error on SSL protocol"
        and isinstance(context.get("exception"), RuntimeError)
        and str(context["exception"]).endswith("the handler is closed")
    )
    if not is_write_after_close:
        loop.default_exception_handler(context)
