"""The HTTPS server of a replica or a storage node."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator

from aiohttp import web
from aiohttp.http import HttpProcessingError

from volary.store.api.connections import MAX_UNADMITTED_BYTES, Acceptor, Connections
from volary.store.api.http_protocol import RefusingRequestHandler, stop_interim_responses
from volary.store.api.metered_socket import MAX_READ_SIZE

KEEPALIVE_SECONDS = 300.0

_http_logger = logging.getLogger(f"{__name__}.http")
# Any client can send malformed requests, and their tracebacks would fill the disk.
_http_logger.addFilter(lambda record: not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError)))


@contextlib.asynccontextmanager
async def serve_application(app: web.Application, connections: Connections, accept: Acceptor) -> AsyncIterator[None]:
    app.on_response_prepare.append(stop_interim_responses)
    runner = web.AppRunner(app, handler_cancellation=True, shutdown_timeout=0.5)
    await runner.setup()

    def create_handler() -> RefusingRequestHandler:
        assert runner.server is not None
        return RefusingRequestHandler(
            runner.server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            keepalive_timeout=KEEPALIVE_SECONDS,
            max_line_size=MAX_UNADMITTED_BYTES,
            max_field_size=MAX_UNADMITTED_BYTES,
            read_bufsize=MAX_READ_SIZE,
            logger=_http_logger,
        )

    try:
        async with connections.listen(create_handler, accept):
            yield
    finally:
        await runner.cleanup()
