"""Authentication, authorization and the translation of errors into refusals.

Invariant: every request needs a certificate that the current roster lists, and a role that its route names.
"""

import asyncio
import errno
import logging
from collections import Counter
from dataclasses import dataclass

from aiohttp import web
from aiohttp.typedefs import Handler

from volary.identity.certificates import Identity, read_fingerprint, read_identity
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import Refusal
from volary.protocol.roster import Role
from volary.store.api.messages import create_json_response
from volary.store.api.routes import Route, check_role
from volary.store.commit.publisher import Publisher
from volary.store.ledger.membership import Membership
from volary.store.ledger.transactions import Ledger
from volary.store.metrics import Metrics

MAX_REQUESTS_PER_MEMBER = 64
"""In progress at one replica. Replicas are exempt."""
MAX_CONNECTIONS_PER_CERTIFICATE = 2 * MAX_REQUESTS_PER_MEMBER
"""Each can hold an unread response and take a turn on the event loop. A further one replaces the oldest."""

_STATUS_BY_REASON = {
    Reason.CERTIFICATE_REQUIRED: 401,
    Reason.NOT_A_MEMBER: 403,
    Reason.ROLE_FORBIDDEN: 403,
    Reason.NOT_FOUND: 404,
    Reason.NOT_RETAINED: 410,
    Reason.PAYLOAD_TOO_LARGE: 413,
    Reason.RATE_LIMITED: 429,
    Reason.DISK_FULL: 507,
    **dict.fromkeys((Reason.UNAVAILABLE, Reason.HALTED), 503),
    **dict.fromkeys((Reason.FUTURE_BASE, Reason.TOO_STALE, Reason.SEQUENCE_MISMATCH, Reason.UPDATE_PENDING), 409),
    **dict.fromkeys((Reason.OFFSET_MISMATCH, Reason.UPLOAD_INTERRUPTED, Reason.BUFFER_NOT_FULL), 409),
    **dict.fromkeys((Reason.PROPOSAL_MISMATCH, Reason.ROSTER_CONFLICT, Reason.REPORT_CONFLICT), 409),
}

logger = logging.getLogger(__name__)


@dataclass
class _Caller:
    identity: Identity
    fingerprint: str
    was_admitted: bool = False


class AccessControl:
    def __init__(self, membership: Membership, ledger: Ledger, publisher: Publisher, metrics: Metrics) -> None:
        self._membership = membership
        self._ledger = ledger
        self._publisher = publisher
        self._metrics = metrics
        self._callers: dict[asyncio.Transport, _Caller] = {}
        self._connections: dict[str, list[asyncio.Transport]] = {}
        """By certificate fingerprint, oldest first."""
        self._prune_size = 0
        self._request_counts: Counter[str] = Counter()
        membership.listeners.append(self._close_revoked_connections)

    def get_identity(self, request: web.Request) -> Identity:
        return self._get_caller(request).identity

    def guard_route(self, route: Route) -> web.RouteDef:
        async def handle_if_allowed(request: web.Request) -> web.StreamResponse:
            caller = self._get_caller(request).identity
            check_role(request, caller, route.roles)
            if route.requires_ready:
                self._publisher.check_ready()
            return await route.handler(request, caller)

        return web.route(route.method, route.path, handle_if_allowed)

    @web.middleware
    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            return await self._run_as_member(request, handler)
        except RefusalError as error:
            refusal = Refusal(error.reason, error.message, error.expected)
        except UnavailableError as error:
            refusal = Refusal(Reason.UNAVAILABLE, str(error))
        except web.HTTPClientError as error:
            refusal = Refusal(Reason.NOT_FOUND if error.status == 404 else Reason.BAD_REQUEST, error.text or "")
        except ConnectionError:
            refusal = Refusal(Reason.UNAVAILABLE, "the connection was lost")
        except Exception as error:
            logger.exception("request failed", extra={"method": request.method, "path": request.path})
            is_disk_full = isinstance(error, OSError) and error.errno == errno.ENOSPC
            refusal = Refusal(Reason.DISK_FULL if is_disk_full else Reason.UNAVAILABLE, type(error).__name__)
        self._metrics.refusals.labels(refusal.reason).inc()
        return create_json_response(refusal, _STATUS_BY_REASON.get(refusal.reason, 400))

    async def _run_as_member(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        caller = self._get_caller(request)
        member_id = caller.identity.member_id
        if not self._is_member(caller):
            await self._check_newest_roster(caller)
        caller.was_admitted = True
        if self._request_counts[member_id] >= MAX_REQUESTS_PER_MEMBER and caller.identity.role is not Role.REPLICA:
            raise RefusalError(Reason.RATE_LIMITED, f"{member_id} has {MAX_REQUESTS_PER_MEMBER} requests in progress")
        self._request_counts[member_id] += 1
        try:
            return await handler(request)
        finally:
            self._request_counts[member_id] -= 1

    def _is_member(self, caller: _Caller) -> bool:
        identity = caller.identity
        return self._membership.has_certificate(identity.member_id, identity.role, caller.fingerprint)

    async def _check_newest_roster(self, caller: _Caller) -> None:
        """A member that was just added may be ahead of this replica's view."""
        self._publisher.check_ready()
        await self._ledger.refresh(barrier=False)
        if not self._is_member(caller):
            message = f"the roster does not list this certificate of {caller.identity.member_id}"
            raise RefusalError(Reason.NOT_A_MEMBER, message)

    def _get_caller(self, request: web.Request) -> _Caller:
        transport = request.transport
        if transport is None:
            raise ConnectionResetError
        if transport not in self._callers:
            certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
            if certificate is None:
                raise RefusalError(Reason.CERTIFICATE_REQUIRED, "present a certificate of the consortium")
            try:
                caller = _Caller(read_identity(certificate), read_fingerprint(certificate))
            except IntegrityError as error:
                raise RefusalError(Reason.NOT_A_MEMBER, str(error)) from error
            if len(self._callers) >= self._prune_size:
                self._callers = {key: value for key, value in self._callers.items() if not key.is_closing()}
                # A closed transport that is still listed keeps its 256 KiB TLS buffer allocated.
                self._prune_size = 8 + len(self._callers) * 17 // 16
            self._callers[transport] = caller
            if caller.identity.role is not Role.REPLICA:
                self._limit_connections(caller.fingerprint, transport)
        return self._callers[transport]

    def _limit_connections(self, fingerprint: str, transport: asyncio.Transport) -> None:
        connections = [other for other in self._connections.get(fingerprint, ()) if not other.is_closing()]
        if len(connections) >= MAX_CONNECTIONS_PER_CERTIFICATE:
            connections.pop(0).abort()
        self._connections[fingerprint] = [*connections, transport]

    def _close_revoked_connections(self) -> None:
        for transport, caller in self._callers.items():
            if caller.was_admitted and not self._is_member(caller) and not transport.is_closing():
                transport.abort()
