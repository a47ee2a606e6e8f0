"""The endpoints for verification reports."""

from dataclasses import dataclass, field

from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.roster import Signed
from volary.protocol.verification import VERIFIER_ROLES
from volary.store.api.messages import create_empty_response, create_json_response, read_message
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.chain.verifications import Verifications
from volary.store.submit.uploads import RateLimiter

REPORTS_PER_SECOND = 2.0
"""Per member. Each report is a write to the ledger."""


@dataclass(kw_only=True)
class VerificationApi:
    verifications: Verifications
    _limiter: RateLimiter = field(default_factory=lambda: RateLimiter("reports"), init=False)

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/verifications", self._get_reports, ANY_ROLE),
            Route("PUT", "/v1/verifications", self._put_report, VERIFIER_ROLES, is_write=True),
        ]

    async def _get_reports(self, request: web.Request, caller: Identity) -> web.Response:
        return create_json_response(await self.verifications.read_reports())

    async def _put_report(self, request: web.Request, caller: Identity) -> web.Response:
        self._limiter.check_rate(caller.member_id, REPORTS_PER_SECOND)
        await self.verifications.save_report(caller, await read_message(request, Signed))
        return create_empty_response()
