"""Signed objects: ECDSA with SHA-256 over the canonical bytes.

Invariant: a signature holds for one chain only, although a model and its successors share their certificates.

A replica signs a batch of bodies once, over their Merkle root. The path of each body then follows the DER signature.
Each body is paired with a random leaf, or a path would confirm guesses of the others, such as who sent an update.
"""

import contextlib
import functools
import itertools
import secrets
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from volary.configuration import Credentials
from volary.identity.certificates import (
    CERTIFICATE_CACHE_SIZE,
    Identity,
    PrivateKey,
    PublicKey,
    encode_certificate,
    is_issued_by,
    read_fingerprint,
    read_identity,
)
from volary.identity.pem import load_certificate, load_private_key
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError
from volary.protocol.merkle import NODE_SIZE, MerkleTree, compute_root
from volary.protocol.quorum import Quorum
from volary.protocol.roster import Epoch, Role, Signature, Signed
from volary.protocol.update import UpdateStatement

T = TypeVar("T")

_ALGORITHM = ec.ECDSA(hashes.SHA256())
_UPDATE_CACHE_SIZE = 2048
"""An update is verified at its admission, its registration and each retry."""
_BATCH_CACHE_SIZE = 256
_MAX_PATH_SIZE = 16 * NODE_SIZE
_BATCH_PREFIX = b"\xff"
"""No body and no result of `_bind_to_chain` starts with it."""


class SignatureError(IntegrityError):
    """The issuer, role, signature or chain is wrong. A body that does not decode is a plain IntegrityError."""


class MissingQuorumError(SignatureError):
    """The first signature is valid, but too few members of the quorum have signed."""


def sign_object(value: object, certificate: bytes, private_key: PrivateKey, chain_id: str = "") -> Signed:
    body = encode_object(value)
    return Signed(body, certificate, private_key.sign(_bind_to_chain(body, chain_id), _ALGORITHM), chain_id)


def _bind_to_chain(body: bytes, chain_id: str) -> bytes:
    """Return the bytes to sign. No body starts with a zero byte, so the two forms cannot be confused."""
    return b"\0" + encode_object(chain_id) + body if chain_id else body


def sign_epoch(epoch: Epoch, authority_key: PrivateKey, chain_id: str) -> Epoch:
    return replace(epoch, signature=authority_key.sign(_encode_epoch(epoch, chain_id), _ALGORITHM))


def _encode_epoch(epoch: Epoch, chain_id: str) -> bytes:
    """The first byte differs from that of a certificate, which the same key signs."""
    return _bind_to_chain(encode_object(replace(epoch, signature=b"")), chain_id)


class Signer:
    def __init__(self, credentials: Credentials, chain_id: str = "") -> None:
        self.chain_id = chain_id
        certificate = load_certificate(credentials.certificate)
        self.certificate = encode_certificate(certificate)
        try:
            self.identity = read_identity(self.certificate)
        except IntegrityError as error:
            raise InputError(f"{credentials.certificate}: {error}") from error
        self._private_key = load_private_key(credentials.private_key, certificate)

    def sign(self, value: object, chain_id: str | None = None) -> Signed:
        return sign_object(value, self.certificate, self._private_key, self.chain_id if chain_id is None else chain_id)

    def sign_body(self, body: bytes) -> bytes:
        """Return this member's signature for a `Signed` with `body`."""
        return self._private_key.sign(_bind_to_chain(body, self.chain_id), _ALGORITHM)

    def sign_bodies(self, bodies: Sequence[bytes]) -> list[bytes]:
        """Like `sign_body` for each, at the cost of one signature here and of one check at each `Verifier`."""
        if len(bodies) <= 1:
            return list(map(self.sign_body, bodies))
        pairs = [(_bind_to_chain(body, self.chain_id), secrets.token_bytes(NODE_SIZE)) for body in bodies]
        tree = MerkleTree(itertools.chain.from_iterable(pairs))
        signature = self._private_key.sign(_BATCH_PREFIX + tree.root, _ALGORITHM)
        return [b"".join([signature, *tree.list_siblings(2 * index)]) for index in range(len(bodies))]


class Verifier:
    """Checks issuer, role and signature. Expiry and revocation are ignored, so that old signatures stay verifiable."""

    def __init__(self, authority_certificate_path: Path, chain_id: str | None = None) -> None:
        """With `chain_id` None, the first object that verifies selects the chain."""
        self.chain_id = chain_id
        authority_certificate = load_certificate(authority_certificate_path)
        self._authority_key = authority_certificate.public_key()
        self._check_certificate = functools.lru_cache(CERTIFICATE_CACHE_SIZE)(
            functools.partial(_check_certificate, authority_certificate)
        )
        self._check_batch_signature = functools.lru_cache(_BATCH_CACHE_SIZE)(
            functools.partial(_check_signature, self._check_certificate)
        )
        self._find_update_signer = functools.lru_cache(_UPDATE_CACHE_SIZE)(self._verify_update_signature)

    def verify(self, signed: Signed, body_type: type[T], role: Role) -> tuple[T, Identity]:
        """Return the decoded body and its signer, or raise IntegrityError."""
        identity = self.verify_signature(signed, Signature(signed.certificate, signed.signature), role)
        if self.chain_id is None:
            self.chain_id = signed.chain_id
        if signed.chain_id != self.chain_id:
            actual, expected = _describe_chain(signed.chain_id), _describe_chain(self.chain_id)
            raise SignatureError(f"the {body_type.__name__} belongs to {actual}, expected {expected}")
        return decode_object(signed.body, body_type), identity

    def verify_epoch(self, epoch: Epoch, chain_id: str) -> None:
        """Raise SignatureError unless the authority has signed `epoch`."""
        assert isinstance(self._authority_key, PublicKey)
        try:
            self._authority_key.verify(epoch.signature, _encode_epoch(epoch, chain_id), _ALGORITHM)
        except InvalidSignature as error:
            raise SignatureError(f"the consortium's authority did not sign epoch {epoch.number}") from error

    def verify_quorum(self, signed: Signed, body_type: type[T], quorum: Quorum) -> T:
        """Return the decoded body if `quorum.threshold` distinct members of `quorum` have signed it."""
        body, _ = self.verify(signed, body_type, quorum.role)
        signer_ids = {quorum.find_signer(read_fingerprint(signed.certificate))} - {None}
        for signature in signed.cosignatures:
            if len(signer_ids) < quorum.threshold:
                signer_ids |= {self.find_quorum_signer(signed, signature, quorum)} - {None}
        if len(signer_ids) < quorum.threshold:
            raise MissingQuorumError(
                f"the {body_type.__name__} has valid signatures of {len(signer_ids)} of the roster's "
                f"{len(quorum.fingerprints)} replicas, expected {quorum.threshold}"
            )
        return body

    def find_quorum_signer(self, signed: Signed, signature: Signature, quorum: Quorum) -> str | None:
        """Return the member of `quorum` whose valid signature on the body of `signed` is `signature`."""
        with contextlib.suppress(IntegrityError):
            if member_id := quorum.find_signer(read_fingerprint(signature.certificate)):
                self.verify_signature(signed, signature, quorum.role)
                return member_id
        return None

    def verify_update(self, update_id: str, trainer: str, signature: Signature) -> None:
        """Raise IntegrityError unless `trainer` has signed the update."""
        if (signer_id := self._find_update_signer(update_id, signature, self.chain_id or "")) != trainer:
            raise SignatureError(f"update {update_id} of {trainer} is signed by {signer_id}")

    def _verify_update_signature(self, update_id: str, signature: Signature, chain_id: str) -> str:
        unsigned = Signed(encode_object(UpdateStatement(update_id)), b"", b"", chain_id)
        return self.verify_signature(unsigned, signature, Role.TRAINER).member_id

    def verify_certificate(self, certificate: bytes, role: Role) -> Identity:
        identity, _ = self._check_certificate(certificate)
        if identity.role is not role:
            raise SignatureError(f"signer {identity.member_id} has role {identity.role}, expected {role}")
        return identity

    def verify_signature(self, signed: Signed, signature: Signature, role: Role) -> Identity:
        """Return the signer if `signature` covers the body and `chain_id` of `signed`, or raise IntegrityError."""
        identity = self.verify_certificate(signature.certificate, role)
        data, message = signature.signature, _bind_to_chain(signed.body, signed.chain_id)
        der_size = 2 + sum(data[1:2])
        if role is Role.REPLICA and der_size < len(data) <= der_size + _MAX_PATH_SIZE:
            siblings = (data[start : start + NODE_SIZE] for start in range(der_size, len(data), NODE_SIZE))
            message = _BATCH_PREFIX + compute_root(message, siblings)
            self._check_batch_signature(signature.certificate, data[:der_size], message)
        else:
            _check_signature(self._check_certificate, signature.certificate, data, message)
        return identity


def _check_signature(
    check_certificate: Callable[[bytes], tuple[Identity, PublicKey]],
    certificate: bytes,
    signature: bytes,
    message: bytes,
) -> None:
    identity, public_key = check_certificate(certificate)
    try:
        public_key.verify(signature, message, _ALGORITHM)
    except InvalidSignature as error:
        raise SignatureError(f"invalid signature of {identity.member_id}") from error


def _describe_chain(chain_id: str) -> str:
    return f"successor model {chain_id!r}" if chain_id else "the consortium's first model"


def _check_certificate(authority_certificate: x509.Certificate, der: bytes) -> tuple[Identity, PublicKey]:
    identity = read_identity(der)
    certificate = x509.load_der_x509_certificate(der)
    if not is_issued_by(certificate, authority_certificate):
        raise SignatureError(f"the consortium's authority did not issue {identity.member_id}'s certificate")
    public_key = certificate.public_key()
    if not isinstance(public_key, PublicKey):
        raise SignatureError(f"the key of {identity.member_id} is not an ECDSA key")
    return identity, public_key
