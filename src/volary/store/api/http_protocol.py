"""The HTTP protocol of one connection."""

from aiohttp import web

from volary.protocol.errors import Reason
from volary.protocol.messages import Refusal
from volary.store.api.messages import create_json_response


class RefusingRequestHandler(web.RequestHandler):
    """aiohttp answers a parser error and an unknown `Expect` header in plain text, before any middleware runs."""

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        if isinstance(resp, web.Response) and 400 <= resp.status < 500 and resp.content_type == "text/plain":
            resp = create_json_response(Refusal(Reason.BAD_REQUEST, resp.text or resp.reason), 400)
            resp.force_close()
        return await super().finish_response(request, resp, start_time)
