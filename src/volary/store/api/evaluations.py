"""The endpoints of federated evaluation. The combined result is part of the status."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass, field

from aiohttp import web

from volary.identity.certificates import Identity
from volary.identity.signatures import SignatureError, Verifier
from volary.protocol.encoding import encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.roster import Role, Signed
from volary.store.api.messages import create_empty_response, create_json_response, read_message, read_object
from volary.store.api.routes import Route
from volary.store.monitoring.evaluation import PROPOSAL_PATH, REPORTS_PATH, Evaluations, Reset
from volary.store.monitoring.report_pool import ReportCursor, verify_report
from volary.store.submit.uploads import RateLimiter

REPORTS_PER_SECOND = 20.0
"""Per trainer."""


@contextlib.contextmanager
def _refuse_invalid_message() -> Iterator[None]:
    try:
        yield
    except SignatureError as error:
        raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
    except IntegrityError as error:
        raise RefusalError(Reason.BAD_REQUEST, str(error)) from error


@dataclass(kw_only=True)
class EvaluationApi:
    evaluations: Evaluations
    verifier: Verifier
    _limiter: RateLimiter = field(default_factory=lambda: RateLimiter("evaluation reports"))

    def list_routes(self) -> list[Route]:
        return [
            Route("POST", "/v1/evaluation", self._add_report, [Role.TRAINER], is_write=True),
            Route("DELETE", "/v1/evaluation", self._reset_state, [Role.ADMIN], is_write=True),
            Route("POST", REPORTS_PATH, self._get_reports, [Role.REPLICA], requires_ready=False),
            Route("GET", PROPOSAL_PATH, self._get_proposal, [Role.REPLICA], requires_ready=False),
        ]

    async def _add_report(self, request: web.Request, caller: Identity) -> web.Response:
        self._limiter.check_rate(caller.member_id, REPORTS_PER_SECOND)
        with _refuse_invalid_message():
            report = verify_report(self.verifier, await read_message(request, Signed))
            if report.trainer != caller.member_id:
                raise SignatureError(f"the report is signed by {report.trainer}, expected {caller.member_id}")
        return create_json_response(self.evaluations.add_report(report))

    async def _reset_state(self, request: web.Request, caller: Identity) -> web.Response:
        if not request.can_read_body:
            raise RefusalError(Reason.BAD_REQUEST, "a reset needs the admin's signature; upgrade `volary`")
        with _refuse_invalid_message():
            await self.evaluations.apply_change(Reset(await read_message(request, Signed)))
        return create_empty_response()

    async def _get_reports(self, request: web.Request, caller: Identity) -> web.Response:
        cursor = await read_object(request, ReportCursor)
        return web.Response(body=encode_object(self.evaluations.pool.get_page(cursor)))

    async def _get_proposal(self, request: web.Request, caller: Identity) -> web.Response:
        return web.Response(body=self.evaluations.proposal_data)
