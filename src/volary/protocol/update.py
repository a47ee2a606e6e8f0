"""Update identity, and the envelope in which replicas store an update under its ID."""

import zlib
from collections.abc import Sequence
from typing import Annotated, TypeAlias

import msgspec
from blake3 import blake3

from volary.protocol.encoding import Buffer, Count, Hash, PositiveCount, compute_hash, decode_object, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.roster import Signature

Nonce: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{32})?\Z")]
SliceRoot: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{64})?\Z")]

_Pieces: TypeAlias = Annotated[list[memoryview], msgspec.Meta(max_length=32)]

_LENGTH_SIZE = 2
_DIGEST_SIZE = 32
_PIECE_FIELD_SIZE = 4
_ENTRY_COUNT_FIELD = slice(-8, -4)
"""The low half of a payload's last field."""


class UpdateHeader(msgspec.Struct, frozen=True, array_like=True):
    trainer: str
    """Member ID, `<bank>/<name>`."""
    sequence: PositiveCount
    """1 for a trainer's first acknowledged update, then consecutive."""
    base_version: Count
    payload_hash: Hash
    nonce: Nonce = ""
    """Random. Without it, whoever can guess the payload can find the trainer from the update's ID."""
    rebased_version: Count = 0
    """The version that the work was last moved onto. A lower value than `base_version` stands for `base_version`."""
    slice_root: SliceRoot = ""
    """Names each piece of the payload, so that a node verifies a piece without the others (codec/slicing.py)."""


class UpdateStatement(msgspec.Struct, frozen=True, tag=True):
    """What a trainer signs. The ID covers the header, and with it the payload."""

    update_id: Hash


class _SignedHeader(UpdateHeader, frozen=True, array_like=True):
    """The ID does not cover the signature, so that has its own checksum. A reader of `UpdateHeader` skips both."""

    signature: Signature | None = None
    signature_checksum: int | None = None


class BufferEntry(msgspec.Struct, frozen=True, array_like=True):
    """What the step knows about an acknowledged update besides its payload."""

    update_id: str
    trainer: str
    base_version: int


def _encode_header(header: UpdateHeader) -> bytes:
    """Trailing fields at their defaults are omitted, as in the releases that lacked them."""
    *fields, nonce, rebased_version, slice_root = msgspec.structs.astuple(header)
    optional_fields = [nonce, rebased_version, slice_root]
    while optional_fields and not optional_fields[-1]:
        optional_fields.pop()
    return encode_object([*fields, *optional_fields])


def hash_piece(piece: Buffer) -> bytes:
    """Return the digest, the size and the stated entry count, with which one piece's holder checks the limits."""
    return blake3(piece).digest() + len(piece).to_bytes(_PIECE_FIELD_SIZE, "little") + piece[_ENTRY_COUNT_FIELD]


def sum_piece_fields(piece_hashes: Sequence[bytes]) -> tuple[int, int]:
    """Return the total size and the total entry count. The step rejects a piece that states a false count."""
    fields = [int.from_bytes(piece_hash[_DIGEST_SIZE:], "little") for piece_hash in piece_hashes]
    modulus = 1 << 8 * _PIECE_FIELD_SIZE
    return sum(field % modulus for field in fields), sum(field // modulus for field in fields)


def compute_slice_root(piece_hashes: Sequence[bytes]) -> str:
    return compute_hash(encode_object(list(piece_hashes)))


def compute_update_id(header: UpdateHeader) -> str:
    return compute_hash(_encode_header(header))


def compute_signature_checksum(signature: Signature) -> int:
    """Finds damage on a disk, without the cost of verifying the signature at every read."""
    return zlib.crc32(signature.certificate + signature.signature)


def encode_envelope(header: UpdateHeader, payload: Buffer, signature: Signature | None = None) -> bytes:
    if signature is None:
        encoded_header = _encode_header(header)
    else:
        fields = [*msgspec.structs.astuple(header), signature, compute_signature_checksum(signature)]
        encoded_header = encode_object(fields)
    return b"".join((len(encoded_header).to_bytes(_LENGTH_SIZE, "little"), encoded_header, payload))


def decode_envelope(envelope: Buffer) -> tuple[UpdateHeader, memoryview]:
    """Split an envelope without copying the payload and without checking its hash."""
    header_data, payload = _split_envelope(envelope)
    return decode_object(header_data, UpdateHeader), payload


def decode_pieces(body: Buffer) -> list[memoryview]:
    """In a store, the envelope of a header with `slice_root` holds the encoded list of pieces instead of the payload.

    A node that holds some pieces cannot check `payload_hash`, so only the root defines such an update's content.
    """
    return decode_object(body, _Pieces)


def read_envelope_signature(envelope: Buffer) -> Signature | None:
    """Raise IntegrityError if the signature is damaged. It is not verified."""
    header = decode_object(_split_envelope(envelope)[0], _SignedHeader)
    if header.signature_checksum != (header.signature and compute_signature_checksum(header.signature)):
        raise IntegrityError(f"the signature in an update of {header.trainer} does not match its checksum")
    return header.signature


def _split_envelope(envelope: Buffer) -> tuple[memoryview, memoryview]:
    view = memoryview(envelope)
    header_end = _LENGTH_SIZE + int.from_bytes(view[:_LENGTH_SIZE], "little")
    return view[_LENGTH_SIZE:header_end], view[header_end:]
