"""TLS 1.3 contexts that trust the consortium's authority and nothing else."""

import logging
import ssl
from datetime import UTC, datetime, timedelta
from pathlib import Path

from volary.configuration import Credentials
from volary.identity.pem import load_certificate
from volary.protocol.errors import InputError

_EXPIRY_WARNING_PERIOD = timedelta(days=30)

logger = logging.getLogger(__name__)


def create_server_context(credentials: Credentials, *, require_certificate: bool = False) -> ssl.SSLContext:
    """By default a client may omit its certificate, so that the server can refuse it with a reason code."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, credentials)
    context.verify_mode = ssl.CERT_REQUIRED if require_certificate else ssl.CERT_OPTIONAL
    context.num_tickets = 0  # No client resumes a session, and tickets are a sixth of a handshake's cost.
    return context


def create_client_context(credentials: Credentials) -> ssl.SSLContext:
    """The server name selects the peer's role: see `REPLICA_DNS_NAME` and `get_relay_dns_name`."""
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT, credentials)
    context.hostname_checks_common_name = False
    return context


def _create_context(protocol: int, credentials: Credentials) -> ssl.SSLContext:
    _check_expiry(credentials.certificate)
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    try:
        context.load_verify_locations(credentials.authority_certificate)
    except OSError as error:
        raise InputError(f"{credentials.authority_certificate}: cannot load the authority: {error}") from error
    try:
        context.load_cert_chain(credentials.certificate, credentials.private_key)
    except OSError as error:
        raise InputError(
            f"{credentials.private_key}: cannot load it as the key of {credentials.certificate}: {error}"
        ) from error
    return context


def _check_expiry(path: Path) -> None:
    expiry_time = load_certificate(path).not_valid_after_utc
    remaining_time = expiry_time - datetime.now(UTC)
    if remaining_time <= timedelta(0):
        raise InputError(f"{path}: the certificate expired on {expiry_time:%Y-%m-%d}; renew it")
    if remaining_time < _EXPIRY_WARNING_PERIOD:
        logger.warning("%s: the certificate expires on %s; renew it", path, f"{expiry_time:%Y-%m-%d}")
