"""The dashboard on a loopback port, for a browser that holds no certificate and does not trust the authority."""

import contextlib
import secrets
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from msgspec.structs import replace

from volary.client.responses import decode_json
from volary.client.store_client import StoreClient
from volary.operations.status import confirm_status
from volary.protocol.errors import Reason, RefusalError, VolaryError
from volary.store.dashboard.routes import DashboardDocument, add_page_routes


@contextlib.asynccontextmanager
async def serve_viewer(client: StoreClient, port: int) -> AsyncIterator[str]:
    """Yield the page's URL. Its random path keeps out other users of the machine and pages of other sites."""

    async def get_document(_: web.Request) -> bytes:
        try:
            document = decode_json(await client.get_dashboard(), DashboardDocument)
            return msgspec.json.encode(replace(document, status=await confirm_status(client, document.status)))
        except VolaryError as error:
            is_refused = isinstance(error, RefusalError) and error.reason is Reason.NOT_A_MEMBER
            raise (web.HTTPForbidden if is_refused else web.HTTPBadGateway)(text=str(error)) from error

    app, prefix = web.Application(), f"/{secrets.token_urlsafe(16)}"
    add_page_routes(app, get_document, prefix)
    runner = web.AppRunner(app, access_log=None, handler_cancellation=True, shutdown_timeout=1.0)
    await runner.setup()
    try:
        await web.TCPSite(runner, "127.0.0.1", port).start()
        yield f"http://127.0.0.1:{runner.addresses[0][1]}{prefix}/"
    finally:
        await runner.cleanup()
