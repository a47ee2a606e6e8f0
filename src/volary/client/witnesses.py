"""Keeps a witness within the size that a replica accepts, since a client sends it before its first request."""

import contextlib

import msgspec
from msgspec.structs import replace

from volary.identity.signatures import Verifier
from volary.protocol.errors import IntegrityError
from volary.protocol.messages import Witness
from volary.protocol.roster import Role, Signature, Signed

MAX_WITNESS_SIZE = 2**16


def remove_invalid_cosignatures(verifier: Verifier, signed: Signed) -> Signed:
    """Keep one valid signature of each replica."""
    signatures: dict[bytes, Signature] = {}
    for signature in signed.cosignatures:
        with contextlib.suppress(IntegrityError):
            verifier.verify_signature(signed, signature, Role.REPLICA)
            signatures[signature.certificate] = signature
    return replace(signed, cosignatures=tuple(signatures.values()))


def encode_witness(verifier: Verifier, witness: Witness) -> bytes:
    """A saved witness may be padded, and a manifest may list thousands of updates. The signed statements suffice."""
    if len(body := msgspec.json.encode(witness)) <= MAX_WITNESS_SIZE:
        return body
    head, acknowledgement = (
        signed and remove_invalid_cosignatures(verifier, signed) for signed in (witness.head, witness.acknowledgement)
    )
    body = msgspec.json.encode(Witness(head, acknowledgement, witness.manifest))
    return body if len(body) <= MAX_WITNESS_SIZE else msgspec.json.encode(Witness(head, acknowledgement))
