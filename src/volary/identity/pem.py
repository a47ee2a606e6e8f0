"""PEM files. A missing or malformed file is an InputError that names it."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.types import PrivateKeyTypes, PublicKeyTypes

from volary.identity.certificates import Authority, PrivateKey
from volary.protocol.errors import InputError

T = TypeVar("T")

AUTHORITY_CERTIFICATE_NAME = "authority.crt"
AUTHORITY_KEY_NAME = "authority.key"


def encode_pem(value: x509.Certificate | x509.CertificateSigningRequest | PrivateKey) -> bytes:
    if isinstance(value, PrivateKey):
        return value.private_bytes(
            serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        )
    return value.public_bytes(serialization.Encoding.PEM)


def load_certificate(path: Path) -> x509.Certificate:
    return _load_file(path, x509.load_pem_x509_certificate, "certificate")


def load_signing_request(path: Path) -> x509.CertificateSigningRequest:
    return _load_file(path, x509.load_pem_x509_csr, "signing request")


def load_public_key(private_key_path: Path) -> PublicKeyTypes:
    return _read_private_key(private_key_path).public_key()


def _read_private_key(path: Path) -> PrivateKeyTypes:
    return _load_file(path, lambda data: serialization.load_pem_private_key(data, None), "private key")


def load_private_key(path: Path, certificate: x509.Certificate) -> PrivateKey:
    """Load the key at `path`, which must belong to `certificate`."""
    private_key = _read_private_key(path)
    if not isinstance(private_key, PrivateKey) or private_key.public_key() != certificate.public_key():
        raise InputError(f"{path}: not the private key of certificate {certificate.subject.rfc4514_string()}")
    return private_key


def load_authority(directory: Path) -> Authority:
    certificate = load_certificate(directory / AUTHORITY_CERTIFICATE_NAME)
    return Authority(certificate, load_private_key(directory / AUTHORITY_KEY_NAME, certificate))


def _load_file(path: Path, parse: Callable[[bytes], T], description: str) -> T:
    try:
        return parse(path.read_bytes())
    except OSError as error:
        raise InputError(f"{path}: cannot read the {description}: {error.strerror}") from error
    except (ValueError, TypeError, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise InputError(f"{path}: not an unencrypted PEM {description}") from error
