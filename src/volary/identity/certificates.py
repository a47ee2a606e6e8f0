"""Keys, signing requests and certificates, all ECDSA P-256.

The issuer decides every field of a certificate except the public key. The subject is O=bank, OU=role,
CN=<bank>/<name>. Only replicas carry host names, so ordinary host name verification proves the replica role.
"""

import base64
import functools
import ipaddress
import re
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID, PublicKeyAlgorithmOID

from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.roster import Role

PrivateKey = ec.EllipticCurvePrivateKey
PublicKey = ec.EllipticCurvePublicKey

ROLE_DOMAIN = "volary.invalid"
REPLICA_DNS_NAME = f"replica.{ROLE_DOMAIN}"
"""A DNS name in every replica certificate and in no other. It never resolves."""
STORAGE_DNS_NAME = f"{Role.STORAGE}.{ROLE_DOMAIN}"
"""Likewise for storage nodes."""

DEFAULT_VALIDITY_DAYS = 365
AUTHORITY_VALIDITY_DAYS = 20 * 365
MAX_MEMBER_ID_LENGTH = 64
"""The X.509 limit on a common name."""
CERTIFICATE_CACHE_SIZE = 16_384
"""A replica verifies the updates of every trainer."""

_MAX_CACHED_CERTIFICATE_SIZE = 2048
_CLOCK_SKEW_ALLOWANCE = timedelta(days=1)
_ORIGINAL_URI_PREFIX = "data:application/pkix-cert;base64,"
NAME_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]*"
_MEMBER_ID_PATTERN = re.compile(f"({NAME_PATTERN})/({NAME_PATTERN})")
_PARSE_ERRORS = (
    *(ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion),
    *(x509.ExtensionNotFound, x509.DuplicateExtension, x509.UnsupportedGeneralNameType),
)
_HOST_PATTERN = re.compile(r"[a-z0-9][a-z0-9._-]{0,252}")


@dataclass(frozen=True, slots=True)
class Identity:
    bank: str
    name: str
    role: Role

    @property
    def member_id(self) -> str:
        return f"{self.bank}/{self.name}"


@dataclass(frozen=True, slots=True)
class Authority:
    certificate: x509.Certificate
    private_key: PrivateKey


def parse_member_id(member_id: str) -> tuple[str, str]:
    """Return (bank, name), each safe as a path component, in a URL and in a log, or raise InputError."""
    match = _MEMBER_ID_PATTERN.fullmatch(member_id) if len(member_id) <= MAX_MEMBER_ID_LENGTH else None
    if match is None:
        raise InputError(
            f"member ID {member_id[:100]!r} must be <bank>/<name>, at most {MAX_MEMBER_ID_LENGTH} characters; each "
            "part starts with an ASCII letter or digit and holds only those, '.', '_' and '-'"
        )
    return match[1], match[2]


def get_relay_dns_name(bank: str) -> str:
    """Return the DNS name that the certificates of the trainers of `bank` carry, and no other. It never resolves."""
    return f"{compute_hash(bank.encode())[:32]}.trainer.{ROLE_DOMAIN}"


def encode_certificate(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.DER)


def compute_fingerprint(certificate: x509.Certificate) -> str:
    """Return the hash under which a roster lists `certificate`. An extended certificate has that of its original."""
    return compute_hash(encode_certificate(_find_original(certificate)))


def read_fingerprint(der: bytes) -> str:
    """Like `compute_fingerprint`, for a DER certificate. The issuer is not checked."""
    return _get_cached_fingerprint(der) if len(der) <= _MAX_CACHED_CERTIFICATE_SIZE else _parse_fingerprint(der)


def _parse_fingerprint(der: bytes) -> str:
    try:
        return compute_fingerprint(x509.load_der_x509_certificate(der))
    except _PARSE_ERRORS:
        return compute_hash(der)


_get_cached_fingerprint = functools.lru_cache(CERTIFICATE_CACHE_SIZE)(_parse_fingerprint)


def is_renewal_of(der: bytes, reference_der: bytes) -> bool:
    """Return whether `der` has the subject of `reference_der` and a later issue time. The issuers are not checked."""
    certificate, reference = (_find_original(x509.load_der_x509_certificate(data)) for data in (der, reference_der))
    is_later = certificate.not_valid_before_utc > reference.not_valid_before_utc
    return is_later and certificate.subject == reference.subject


def can_substitute(certificate: x509.Certificate, required: x509.Certificate) -> bool:
    """Return whether `certificate` has the subject, the key and every host name of `required`."""
    has_names = set(_get_alternative_names(certificate)) >= set(_get_alternative_names(required))
    return has_names and (certificate.subject, certificate.public_key()) == (required.subject, required.public_key())


def _find_original(certificate: x509.Certificate) -> x509.Certificate:
    for uri in _get_alternative_names(certificate).get_values_for_type(x509.UniformResourceIdentifier):
        original = x509.load_der_x509_certificate(base64.b64decode(uri.removeprefix(_ORIGINAL_URI_PREFIX)))
        is_comparable = _has_ec_key(original) and _has_ec_key(certificate) and original.subject == certificate.subject
        if is_comparable and original.public_key() == certificate.public_key():
            return original
    return certificate


def _has_ec_key(value: x509.Certificate | x509.CertificateSigningRequest) -> bool:
    """Check it before `public_key()`: loading a Diffie-Hellman key runs a primality test that can take minutes."""
    algorithm_oid: x509.ObjectIdentifier = value.public_key_algorithm_oid  # type: ignore[union-attr]
    return algorithm_oid == PublicKeyAlgorithmOID.EC_PUBLIC_KEY


def _get_alternative_names(certificate: x509.Certificate) -> x509.SubjectAlternativeName:
    return certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value


def read_identity(der: bytes) -> Identity:
    """Return the identity that a DER certificate states, or raise IntegrityError. The issuer is not checked."""
    try:
        subject = x509.load_der_x509_certificate(der).subject
        (common_name,) = subject.get_attributes_for_oid(NameOID.COMMON_NAME)
        (role,) = subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
        return Identity(*parse_member_id(str(common_name.value)), Role(str(role.value)))
    except (*_PARSE_ERRORS, InputError) as error:
        raise IntegrityError(f"not a member certificate: {error}") from error


def create_private_key() -> PrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def create_authority() -> Authority:
    private_key = create_private_key()
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(private_key.public_key())
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"Volary authority {key_identifier.digest.hex()}")])
    certificate = (
        _create_builder(subject, subject, private_key.public_key(), AUTHORITY_VALIDITY_DAYS, is_authority=True)
        .add_extension(key_identifier, critical=False)
        .sign(private_key, hashes.SHA256())
    )
    return Authority(certificate, private_key)


def create_signing_request(private_key: PrivateKey, member_id: str) -> x509.CertificateSigningRequest:
    parse_member_id(member_id)
    subject = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, member_id)])
    return x509.CertificateSigningRequestBuilder().subject_name(subject).sign(private_key, hashes.SHA256())


def read_signing_request(request: x509.CertificateSigningRequest) -> tuple[str, PublicKey]:
    """Return the requested member ID and public key. Every other field of the request is ignored."""
    public_key = request.public_key() if _has_ec_key(request) else None
    if not isinstance(public_key, PublicKey) or not isinstance(public_key.curve, ec.SECP256R1):
        raise InputError("the signing request's key must be ECDSA P-256")
    if not request.is_signature_valid:
        raise InputError("the signing request's signature does not match its key")
    common_names = request.subject.get_attributes_for_oid(NameOID.COMMON_NAME)
    member_id = ",".join(str(attribute.value) for attribute in common_names)
    parse_member_id(member_id)
    return member_id, public_key


def issue_certificate(
    authority: Authority,
    identity: Identity,
    public_key: PublicKey,
    hosts: Sequence[str] = (),
    validity_days: int = DEFAULT_VALIDITY_DAYS,
) -> x509.Certificate:
    """Issue a client and server certificate. `hosts` are a replica's DNS names and IP addresses."""
    parse_member_id(identity.member_id)
    subject = x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATION_NAME, identity.bank),
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, identity.role.value),
            x509.NameAttribute(NameOID.COMMON_NAME, identity.member_id),
        ]
    )
    return _sign_certificate(authority, subject, public_key, _list_alternative_names(identity, hosts), validity_days)


def extend_certificate(
    authority: Authority, certificate: x509.Certificate, validity_days: int = DEFAULT_VALIDITY_DAYS
) -> x509.Certificate:
    """Issue `certificate` again with a new validity period. The result embeds the original and keeps its key and
    fingerprint, so no roster changes, and revoking either revokes both."""
    is_member_certificate = certificate != authority.certificate and is_issued_by(certificate, authority.certificate)
    public_key = certificate.public_key() if is_member_certificate else None
    if not isinstance(public_key, PublicKey):
        raise InputError(f"{certificate.subject.rfc4514_string()} is not a member certificate of this consortium")
    original = _find_original(certificate)
    uri = _ORIGINAL_URI_PREFIX + base64.b64encode(encode_certificate(original)).decode()
    names = [*_get_alternative_names(original), x509.UniformResourceIdentifier(uri)]
    return _sign_certificate(authority, original.subject, public_key, names, validity_days)


def is_issued_by(certificate: x509.Certificate, authority_certificate: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority_certificate)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm):
        return False
    return True


def _sign_certificate(
    authority: Authority, subject: x509.Name, public_key: PublicKey, names: list[x509.GeneralName], validity_days: int
) -> x509.Certificate:
    usage = x509.ExtendedKeyUsage([ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH])
    key_identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority.private_key.public_key())
    return (
        _create_builder(subject, authority.certificate.subject, public_key, validity_days, is_authority=False)
        .add_extension(usage, critical=False)
        .add_extension(key_identifier, critical=False)
        .add_extension(x509.SubjectAlternativeName(names), critical=False)
        .sign(authority.private_key, hashes.SHA256())
    )


def _create_builder(
    subject: x509.Name, issuer: x509.Name, public_key: PublicKey, validity_days: int, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_ALLOWANCE)
        .not_valid_after(now + timedelta(days=validity_days))
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
    )


def _list_alternative_names(identity: Identity, hosts: Sequence[str]) -> list[x509.GeneralName]:
    if identity.role is Role.REPLICA:
        unique_hosts = dict.fromkeys([*hosts, "localhost", "127.0.0.1"])
        return [x509.DNSName(REPLICA_DNS_NAME), *map(_parse_host, unique_hosts)]
    if hosts:
        raise InputError(f"only a replica certificate carries hosts; {identity.member_id} has role {identity.role}")
    if identity.role is Role.TRAINER:
        return [x509.DNSName(get_relay_dns_name(identity.bank))]
    return [x509.DNSName(f"{identity.role}.{ROLE_DOMAIN}")]


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        if not _HOST_PATTERN.fullmatch(host) or host.rstrip(".").endswith(ROLE_DOMAIN):
            raise InputError(f"host {host!r} must be an IP address or a DNS name outside {ROLE_DOMAIN}") from None
        return x509.DNSName(host)
