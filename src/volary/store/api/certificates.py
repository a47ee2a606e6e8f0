"""The endpoint at which replicas sign statements, and those that only return a quorum certificate."""

import asyncio
from dataclasses import dataclass, field
from typing import Annotated

import msgspec
from aiohttp import web

from volary.identity.certificates import Identity
from volary.protocol.attribution import AttributionScope
from volary.protocol.encoding import encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.messages import QuorumQuery
from volary.protocol.roster import Role, Signed
from volary.protocol.statements import ModelStatement, OutcomeStatement
from volary.store.api.messages import create_json_response, parse_fields, read_message, read_object
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.transactions import Ledger
from volary.store.quorum.certifier import MODEL_TIMEOUT_SECONDS, Certifier, retry_if_refuted
from volary.store.quorum.confirmation import Confirmations
from volary.store.quorum.verdicts import MAX_BATCH_SIZE, STATEMENTS_PATH
from volary.store.submit.submission import RESPONSE_SECONDS
from volary.store.submit.uploads import RateLimiter

MODELS_PER_SECOND = 10.0
"""Per member."""

_MAX_BATCH_BYTES = 2**20
_Bodies = Annotated[list[bytes], msgspec.Meta(max_length=MAX_BATCH_SIZE)]


async def certify_model(certifier: Certifier, statement: ModelStatement) -> Signed:
    """Raise RefusalError `rate_limited` while the signers rebuild the version, so that the client waits here."""
    try:
        return await asyncio.wait_for(certifier.certify_once(statement, MODEL_TIMEOUT_SECONDS), RESPONSE_SECONDS)
    except TimeoutError:
        raise RefusalError(Reason.RATE_LIMITED, f"version {statement.version} is being rebuilt; ask again") from None


async def certify_outcome(
    certifier: Certifier,
    ledger: Ledger,
    outcomes: Outcomes,
    update_id: str,
    scope: AttributionScope,
    nonce: str,
    min_version: int = 0,
) -> Signed:
    async def certify_current_outcome() -> Signed:
        outcome = scope.redact_outcome(await outcomes.find_outcome(update_id, min_version))
        return await certifier.certify(OutcomeStatement(ledger.view.control.epoch, outcome, nonce, min_version))

    return await retry_if_refuted(certify_current_outcome)


@dataclass(kw_only=True)
class CertificateApi:
    ledger: Ledger
    certifier: Certifier
    confirmations: Confirmations
    _model_limiter: RateLimiter = field(default_factory=lambda: RateLimiter("model certificates"), init=False)

    def list_routes(self) -> list[Route]:
        return [
            Route("POST", STATEMENTS_PATH, self._sign_statements, [Role.REPLICA]),
            Route("GET", "/v1/state", self._get_state, ANY_ROLE),
            Route("POST", "/v1/model-certificates", self._certify_model, ANY_ROLE),
        ]

    async def _sign_statements(self, request: web.Request, caller: Identity) -> web.Response:
        bodies: list[bytes] = await read_object(request, _Bodies, _MAX_BATCH_BYTES)
        try:
            return web.Response(body=encode_object(await self.confirmations.answer_statements(bodies)))
        except IntegrityError as error:
            raise RefusalError(Reason.BAD_REQUEST, str(error)) from error

    async def _get_state(self, request: web.Request, caller: Identity) -> web.Response:
        nonce = parse_fields(request.query, QuorumQuery).nonce
        return create_json_response(await self.certifier.certify_state(self.ledger, nonce))

    async def _certify_model(self, request: web.Request, caller: Identity) -> web.Response:
        self._model_limiter.check_rate(caller.member_id, MODELS_PER_SECOND)
        return create_json_response(await certify_model(self.certifier, await read_message(request, ModelStatement)))
