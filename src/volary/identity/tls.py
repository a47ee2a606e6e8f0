"""TLS 1.3 contexts that trust the consortium's authority and nothing else."""

import ssl

from volary.configuration import Credentials
from volary.identity.expiry import ExpiryMonitor
from volary.protocol.errors import InputError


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
    ExpiryMonitor(credentials, is_warning_due=True).check_expiry()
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
