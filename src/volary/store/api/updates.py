"""The endpoints that accept updates and report their outcomes."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from aiohttp import web

from volary.identity.certificates import Identity
from volary.identity.signatures import Signer
from volary.protocol.attribution import get_attribution_scope
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import (
    MAX_WARM_UP_BYTES,
    QuorumQuery,
    SubmitQuery,
    UploadProgress,
)
from volary.protocol.roster import Role, Signature
from volary.protocol.update import UpdateHeader
from volary.store.api.access import get_connection, get_peer_certificate
from volary.store.api.certificates import certify_outcome
from volary.store.api.messages import (
    UpdatePath,
    create_empty_response,
    create_json_response,
    parse_fields,
    read_chunks,
)
from volary.store.api.routes import ANY_ROLE, Route
from volary.store.chain.outcomes import Outcomes
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.monitoring.contacts import Contacts
from volary.store.monitoring.metrics import Metrics
from volary.store.quorum.certifier import Certifier
from volary.store.submit.signatures import UpdateSignatures
from volary.store.submit.submission import Submissions
from volary.store.submit.uploads import RateLimiter, Uploads

MIN_SUBMITS_PER_SECOND = 1.0
"""Per trainer, however large `max_trainers_per_bank` is."""


def parse_submit(request: web.Request, trainer: str) -> tuple[str, SubmitQuery, UpdateHeader, Signature | None]:
    """Return the update's ID and its parts as the request states them. Nothing is verified."""
    update_id, query = parse_fields(request.match_info, UpdatePath).update_id, parse_fields(request.query, SubmitQuery)
    optional_fields = query.nonce, query.rebased_version, query.slice_root
    header = UpdateHeader(trainer, query.sequence, query.base_version, query.payload_hash, *optional_fields)
    signature = Signature(get_peer_certificate(request), bytes.fromhex(query.signature)) if query.signature else None
    return update_id, query, header, signature


async def discard_body(request: web.Request, caller: Identity) -> web.Response:
    await read_chunks(request, MAX_WARM_UP_BYTES)
    return create_empty_response()


@dataclass(kw_only=True)
class UpdateApi:
    submissions: Submissions
    uploads: Uploads
    outcomes: Outcomes
    membership: Membership
    check_free_space: Callable[[], None]
    ledger: Ledger
    signer: Signer
    certifier: Certifier
    update_signatures: UpdateSignatures
    metrics: Metrics
    contacts: Contacts
    is_slow: Callable[[], bool]
    bank_submits_per_second: int
    _submit_limiter: RateLimiter = field(default_factory=lambda: RateLimiter("submits"), init=False)

    def list_routes(self) -> list[Route]:
        return [
            Route("PUT", "/v1/updates/{update_id}", self._submit_update, [Role.TRAINER], is_write=True),
            Route("GET", "/v1/updates/{update_id}", self._get_outcome, ANY_ROLE),
            Route("GET", "/v1/uploads/{update_id}", self._get_upload_progress, [Role.TRAINER]),
            Route("POST", "/v1/warm-up", discard_body, [Role.TRAINER], requires_ready=False),
        ]

    async def _submit_update(self, request: web.Request, caller: Identity) -> web.Response:
        trainer = caller.member_id
        self.contacts.record_trainer(trainer)
        trainers_per_bank = self.membership.roster.parameters.max_trainers_per_bank
        submit_rate = max(MIN_SUBMITS_PER_SECOND, self.bank_submits_per_second / trainers_per_bank)
        self._submit_limiter.check_rate(trainer, submit_rate)
        update_id, query, header, signature = parse_submit(request, trainer)
        receive_time = None

        async def receive_payload() -> bytes:
            nonlocal receive_time
            self.check_free_space()
            size, body = query.payload_size, request.content
            payload = await self.uploads.receive_payload(trainer, update_id, query.offset, size, body)
            receive_time = time.monotonic()
            self.metrics.received_bytes.inc(len(payload))
            return payload

        try:
            self.update_signatures.verify_signature(update_id, trainer, signature)
        except IntegrityError as error:
            raise RefusalError(Reason.SIGNATURE_INVALID, str(error)) from error
        try:
            acknowledgement = await self.submissions.submit_update(
                update_id, header, query, receive_payload, signature, get_connection(request).send_interim_response
            )
        except RefusalError as error:
            # A client waits at a busy replica, which is right only if the others are no faster.
            if error.reason is Reason.RATE_LIMITED and self.is_slow():
                raise UnavailableError(f"this replica is slower than the others: {error.message}") from error
            raise
        signed = await self.certifier.certify(acknowledgement) if signature else self.signer.sign(acknowledgement)
        if receive_time is not None:
            self.metrics.acknowledgement_seconds.observe(time.monotonic() - receive_time)
        return create_json_response(signed)

    async def _get_outcome(self, request: web.Request, caller: Identity) -> web.Response:
        update_id = parse_fields(request.match_info, UpdatePath).update_id
        query, scope = parse_fields(request.query, QuorumQuery), get_attribution_scope(caller.member_id, caller.role)
        if not query.needs_quorum:
            outcome = await self.outcomes.find_outcome(update_id, query.min_version)
            return create_json_response(scope.redact_outcome(outcome))
        signed = await certify_outcome(
            self.certifier, self.ledger, self.outcomes, update_id, scope, query.nonce, query.min_version
        )
        return create_json_response(signed)

    async def _get_upload_progress(self, request: web.Request, caller: Identity) -> web.Response:
        update_id = parse_fields(request.match_info, UpdatePath).update_id
        offset = self.uploads.get_offset(caller.member_id, update_id)
        return create_json_response(UploadProgress(offset))
