"""The endpoints for verification reports."""

from dataclasses import dataclass, field

from aiohttp import web
from msgspec.structs import replace

from volary.identity.certificates import Identity
from volary.protocol.messages import QuorumQuery
from volary.protocol.roster import Signed
from volary.protocol.verification import VERIFIER_ROLES, VerificationReports
from volary.store.api.messages import create_empty_response, create_json_response, parse_fields, read_message
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.chain.verifications import Verifications
from volary.store.quorum.certifier import Certifier, retry_if_refuted
from volary.store.submit.uploads import RateLimiter

REPORTS_PER_SECOND = 2.0
"""Per member. Each report is a write to the ledger."""


@dataclass(kw_only=True)
class VerificationApi:
    verifications: Verifications
    certifier: Certifier
    _limiter: RateLimiter = field(default_factory=lambda: RateLimiter("reports"), init=False)

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/v1/verifications", self._get_reports, ANY_ROLE),
            Route("PUT", "/v1/verifications", self._put_report, VERIFIER_ROLES, is_write=True),
        ]

    async def _get_reports(self, request: web.Request, caller: Identity) -> web.Response:
        query = parse_fields(request.query, QuorumQuery)

        async def read_reports() -> VerificationReports:
            reports = await self.verifications.read_reports()
            if not query.needs_quorum:
                return reports
            statement = await self.certifier.certify(self.verifications.describe_reports(query.nonce))
            return replace(reports, statement=statement)

        return create_json_response(await retry_if_refuted(read_reports))

    async def _put_report(self, request: web.Request, caller: Identity) -> web.Response:
        self._limiter.check_rate(caller.member_id, REPORTS_PER_SECOND)
        await self.verifications.save_report(caller, await read_message(request, Signed))
        return create_empty_response()
