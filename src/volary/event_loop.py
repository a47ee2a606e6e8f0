"""The event loop of every long-running process."""

import asyncio
from typing import Any

import uvloop


def create_event_loop() -> asyncio.AbstractEventLoop:
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(_handle_exception)
    return loop


def _handle_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """If a connection is cancelled as its TLS handshake ends, uvloop still writes to it and reports a fatal error."""
    is_write_after_close = (
        context.get("message") == "Fatal error on SSL protocol"
        and isinstance(context.get("exception"), RuntimeError)
        and str(context["exception"]).endswith("the handler is closed")
    )
    if not is_write_after_close:
        loop.default_exception_handler(context)
