"""The HTTP protocol of one connection."""

from aiohttp import web

from volary.protocol.errors import Reason
from volary.protocol.messages import Refusal
from volary.store.api.connections import Connection
from volary.store.api.messages import create_json_response


def _find_connection(request: web.BaseRequest) -> Connection | None:
    protocol = request.transport and not request.transport.is_closing() and request.transport.get_protocol()
    return protocol if isinstance(protocol, Connection) else None


async def stop_interim_responses(request: web.BaseRequest, response: web.StreamResponse) -> None:
    """For `Application.on_response_prepare`."""
    if connection := _find_connection(request):
        connection.stop_interim_responses()


class RefusingRequestHandler(web.RequestHandler):
    """aiohttp answers a parser error and an unknown `Expect` header in plain text, before any middleware runs."""

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if isinstance(resp, web.Response) and 400 <= resp.status < 500 and resp.content_type == "text/plain":
            resp = create_json_response(Refusal(Reason.BAD_REQUEST, resp.text or resp.reason), 400)
            resp.force_close()
        await stop_interim_responses(request, resp)
        try:
            return await super().finish_response(request, resp, start_time)
        finally:
            if connection := _find_connection(request):
                connection.end_request()
