"""Authentication, authorization and the translation of errors into refusals.

Invariant: every request needs a certificate that the current roster lists, and a role that its route names.
"""

import errno
import logging
import sqlite3
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import KW_ONLY, dataclass
from typing import cast
from urllib.parse import unquote

from aiohttp import web
from aiohttp.typedefs import Handler
from cryptography import x509
from prometheus_client import Counter

from volary.identity.certificates import Identity, read_fingerprint, read_identity
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import CHAIN_HEADER, HOLD_HEADER, Refusal
from volary.store.api.connections import MAX_UNADMITTED_BYTES, Connection
from volary.store.api.interim_responses import parse_hold_seconds
from volary.store.api.messages import create_json_response
from volary.store.api.routes import SERVER_ROLES, Route, check_role
from volary.store.ledger.membership import Membership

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
    **dict.fromkeys((Reason.OFFSET_MISMATCH, Reason.UPLOAD_INTERRUPTED), 409),
    **dict.fromkeys((Reason.ROSTER_CONFLICT, Reason.REPORT_CONFLICT), 409),
}

logger = logging.getLogger(__name__)


def get_connection(request: web.Request) -> Connection:
    if request.transport is None or request.transport.is_closing():
        raise ConnectionResetError
    return cast(Connection, request.transport.get_protocol())


def get_peer_certificate(request: web.Request) -> bytes:
    certificate: bytes | None = request.get_extra_info("ssl_object").getpeercert(binary_form=True)
    if certificate is None:
        raise RefusalError(Reason.CERTIFICATE_REQUIRED, "present a certificate of the consortium")
    return certificate


def _describe_failure(error: Exception) -> str:
    """Name the cause of a storage error, but no path or other detail that only the replica's log should hold."""
    cause = error.strerror if isinstance(error, OSError) else str(error) if isinstance(error, sqlite3.Error) else None
    return f"{type(error).__name__}: {cause}" if cause else type(error).__name__


def _get_header_size(request: web.Request) -> int:
    field_size = sum(len(name) + len(value) + len(": \r\n") for name, value in request.raw_headers)
    return len(f"{request.method} {request.raw_path} HTTP/1.1\r\n\r\n") + field_size


@dataclass
class AccessControl:
    """For a replica or a storage node."""

    chain_id: str
    membership: Membership
    _: KW_ONLY
    check_ready: Callable[[], None]
    refresh_roster: Callable[[Identity, Mapping[str, str]], Awaitable[None]]
    """Receives a caller whose certificate the roster does not list, and the query. The caller may be a new member."""
    refusals: Counter
    check_writable: Callable[[], None] = lambda: None
    record_certificate: Callable[[str, x509.Certificate], None] = lambda member_id, certificate: None

    def get_identity(self, request: web.Request) -> Identity:
        return get_connection(request).caller or read_identity(get_peer_certificate(request))

    def guard_route(self, route: Route) -> web.RouteDef:
        async def handle_if_allowed(request: web.Request) -> web.StreamResponse:
            caller = self.get_identity(request)
            check_role(request, caller, route.roles)
            if route.requires_ready:
                self.check_ready()
            if route.is_write:
                self.check_writable()
            return await route.handler(request, caller)

        return web.route(route.method, route.path, handle_if_allowed)

    @web.middleware
    async def handle_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_admitted = False
        try:
            connection = get_connection(request)
            self._check_chain(request)
            caller = connection.caller or await self._authenticate_caller(request, connection)
            if "Transfer-Encoding" in request.headers:
                raise RefusalError(Reason.BAD_REQUEST, "Transfer-Encoding is not accepted: send Content-Length")
            if (header_size := _get_header_size(request)) > MAX_UNADMITTED_BYTES:
                message = f"the headers have {header_size} bytes, the limit is {MAX_UNADMITTED_BYTES}"
                raise RefusalError(Reason.BAD_REQUEST, message)
            hold_seconds = parse_hold_seconds(request.headers.get(HOLD_HEADER))
            connection.admit_request(header_size, request.content_length or 0, hold_seconds)
            is_admitted = True
            if caller.role in SERVER_ROLES:
                return await handler(request)
            return await connection.queue.run_metered(caller.member_id, handler(request))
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
            refusal = Refusal(Reason.DISK_FULL if is_disk_full else Reason.UNAVAILABLE, _describe_failure(error))
        self.refusals.labels(refusal.reason).inc()
        response = create_json_response(refusal, _STATUS_BY_REASON.get(refusal.reason, 400))
        if not is_admitted:
            response.force_close()
        return response

    def _check_chain(self, request: web.Request) -> None:
        """Successors share their certificates. The refusal is transient, so that the client tries its other URLs."""
        if CHAIN_HEADER in request.headers and (chain_id := unquote(request.headers[CHAIN_HEADER])) != self.chain_id:
            raise UnavailableError(f"this replica serves another model than that of chain_id {chain_id[:128]!r}")

    async def _authenticate_caller(self, request: web.Request, connection: Connection) -> Identity:
        certificate = get_peer_certificate(request)
        try:
            caller, fingerprint = read_identity(certificate), read_fingerprint(certificate)
        except IntegrityError as error:
            raise RefusalError(Reason.NOT_A_MEMBER, str(error)) from error
        if not self.membership.has_certificate(caller.member_id, caller.role, fingerprint):
            await self.refresh_roster(caller, request.query)
        if not self.membership.has_certificate(caller.member_id, caller.role, fingerprint):
            raise RefusalError(Reason.NOT_A_MEMBER, f"the roster does not list this certificate of {caller.member_id}")
        connection.admit_member(caller, fingerprint)
        self.record_certificate(caller.member_id, x509.load_der_x509_certificate(certificate))
        return caller
