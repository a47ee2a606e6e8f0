"""Status and metrics. They work before the replica has caught up."""

from dataclasses import dataclass

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, generate_latest

from volary.identity.certificates import Identity
from volary.protocol.attribution import get_attribution_scope
from volary.store.api.messages import (
    create_json_response,
)
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.monitoring.metrics import TrainerCollector
from volary.store.monitoring.status import StatusReporter


@dataclass(kw_only=True)
class MonitoringApi:
    reporter: StatusReporter
    registry: CollectorRegistry

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/status", self._get_status, ANY_ROLE, requires_ready=False),
            Route("GET", "/metrics", self._get_metrics, ANY_ROLE, requires_ready=False),
        ]

    async def _get_status(self, request: web.Request, caller: Identity) -> web.Response:
        scope = get_attribution_scope(caller.member_id, caller.role)
        return create_json_response(await self.reporter.read_status(scope))

    async def _get_metrics(self, request: web.Request, caller: Identity) -> web.Response:
        scope = get_attribution_scope(caller.member_id, caller.role)
        trainers = self.reporter.list_trainers(scope, self.reporter.get_status(scope)).trainers
        body = generate_latest(self.registry) + generate_latest(TrainerCollector(trainers))
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})
