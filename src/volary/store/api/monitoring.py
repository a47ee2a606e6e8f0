"""Status and metrics. They work before the replica has caught up."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from volary.identity.certificates import Identity
from volary.protocol.attribution import AttributionScope, get_attribution_scope
from volary.protocol.messages import Status
from volary.store.api.messages import (
    create_json_response,
)
from volary.store.api.routes import ANY_ROLE, Route


@dataclass(kw_only=True)
class MonitoringApi:
    read_status: Callable[[AttributionScope], Awaitable[Status]]
    registry: CollectorRegistry

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/status", self._get_status, ANY_ROLE, requires_ready=False),
            Route("GET", "/metrics", self._get_metrics, ANY_ROLE, requires_ready=False),
        ]

    async def _get_status(self, request: web.Request, caller: Identity) -> web.Response:
        return create_json_response(await self.read_status(get_attribution_scope(caller.member_id, caller.role)))

    async def _get_metrics(self, request: web.Request, caller: Identity) -> web.Response:
        body = generate_latest(self.registry)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})
