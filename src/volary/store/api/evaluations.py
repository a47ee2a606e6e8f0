"""The endpoints of federated evaluation. The combined result is part of the status."""

from dataclasses import dataclass, field

from aiohttp import web

from volary.identity.certificates import Identity
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.evaluation import EvaluationReport
from volary.protocol.roster import Role, Signed
from volary.store.api.messages import create_empty_response, create_json_response, read_message
from volary.store.api.routes import Route
from volary.store.monitoring.evaluation import PEER_PATH, Evaluations
from volary.store.submit.uploads import RateLimiter

REPORTS_PER_SECOND = 20.0
"""Per trainer."""


@dataclass(kw_only=True)
class EvaluationApi:
    evaluations: Evaluations
    verifier: Verifier
    _limiter: RateLimiter = field(default_factory=lambda: RateLimiter("evaluation reports"))

    def list_routes(self) -> list[Route]:
        return [
            Route("POST", "/v1/evaluation", self._add_report, [Role.TRAINER], is_write=True),
            Route("DELETE", "/v1/evaluation", self._reset_state, [Role.ADMIN], is_write=True),
            Route("GET", PEER_PATH, self._get_reports, [Role.REPLICA], requires_ready=False),
        ]

    async def _add_report(self, request: web.Request, caller: Identity) -> web.Response:
        self._limiter.check_rate(caller.member_id, REPORTS_PER_SECOND)
        try:
            report, signer = self.verifier.verify(await read_message(request, Signed), EvaluationReport, Role.TRAINER)
        except SignatureError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error
        if signer.member_id != caller.member_id:
            message = f"the report is signed by {signer.member_id}, expected {caller.member_id}"
            raise RefusalError(Reason.SIGNATURE_INVALID, message)
        return create_json_response(self.evaluations.add_report(caller.member_id, report))

    async def _reset_state(self, request: web.Request, caller: Identity) -> web.Response:
        await self.evaluations.reset_state()
        return create_empty_response()

    async def _get_reports(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=self.evaluations.encode_reports())
