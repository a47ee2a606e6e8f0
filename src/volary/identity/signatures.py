"""Signed objects: ECDSA with SHA-256 over the canonical bytes."""

import functools
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from volary.configuration import Credentials
from volary.identity.certificates import Identity, PrivateKey, PublicKey, encode_certificate, read_identity
from volary.identity.pem import load_certificate, load_private_key
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.roster import Role, Signed

T = TypeVar("T")

_ALGORITHM = ec.ECDSA(hashes.SHA256())
_CERTIFICATE_CACHE_SIZE = 256


def sign_object(value: object, certificate: bytes, private_key: PrivateKey) -> Signed:
    body = encode_object(value)
    return Signed(body, certificate, private_key.sign(body, _ALGORITHM))


class Signer:
    def __init__(self, credentials: Credentials) -> None:
        certificate = load_certificate(credentials.certificate)
        self.certificate = encode_certificate(certificate)
        try:
            self.identity = read_identity(self.certificate)
        except IntegrityError as error:
            raise InputError(f"{credentials.certificate}: {error}") from error
        self._private_key = load_private_key(credentials.private_key, certificate)

    def sign(self, value: object) -> Signed:
        return sign_object(value, self.certificate, self._private_key)


class Verifier:
    """Checks issuer, role and signature. Expiry and revocation are ignored, so that old signatures stay verifiable."""

    def __init__(self, authority_certificate_path: Path) -> None:
        authority_certificate = load_certificate(authority_certificate_path)
        self._check_certificate = functools.lru_cache(_CERTIFICATE_CACHE_SIZE)(
            functools.partial(_check_certificate, authority_certificate)
        )

    def verify(self, signed: Signed, body_type: type[T], role: Role) -> tuple[T, Identity]:
        """Return the decoded body and its signer, or raise IntegrityError."""
        identity, public_key = self._check_certificate(signed.certificate)
        if identity.role is not role:
            raise IntegrityError(f"signer {identity.member_id} has role {identity.role}, expected {role}")
        try:
            public_key.verify(signed.signature, signed.body, _ALGORITHM)
        except InvalidSignature as error:
            raise IntegrityError(f"invalid signature of {identity.member_id} on a {body_type.__name__}") from error
        return decode_object(signed.body, body_type), identity


def _check_certificate(authority_certificate: x509.Certificate, der: bytes) -> tuple[Identity, PublicKey]:
    identity = read_identity(der)
    certificate = x509.load_der_x509_certificate(der)
    try:
        certificate.verify_directly_issued_by(authority_certificate)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm) as error:
        raise IntegrityError(f"the consortium's authority did not issue {identity.member_id}'s certificate") from error
    public_key = certificate.public_key()
    if not isinstance(public_key, PublicKey):
        raise IntegrityError(f"the key of {identity.member_id} is not an ECDSA key")
    return identity, public_key
