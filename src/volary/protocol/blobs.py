"""Kinds of immutable objects, and the check that bytes match their name."""

from enum import StrEnum

from volary.protocol.encoding import Buffer, compute_hash
from volary.protocol.errors import IntegrityError
from volary.protocol.update import (
    compute_slice_root,
    compute_update_id,
    decode_envelope,
    decode_pieces,
    hash_piece,
    read_envelope_signature,
)

UPDATE_BATCHES_PATH = "/v1/update-batches"
"""A POST of `list[update ID]` returns `dict[update ID, envelope]`, with any of them. Both are stored objects."""
MAX_UPDATE_BATCH_SIZE = 32


class BlobKind(StrEnum):
    CHAIN = "chain"
    """Manifests, version records, signed rosters and the genesis. Kept forever."""
    DELTA = "delta"
    CHUNK = "chunk"
    """A slice of a snapshot: little-endian float32 values."""
    UPDATE = "update"
    """An envelope, named by its update ID. Only replicas and aggregators may read it."""


def verify_blob(kind: BlobKind, name: str, data: Buffer) -> None:
    """Raise IntegrityError unless `data` is the object that `name` identifies, with no damaged byte."""
    if kind is BlobKind.UPDATE:
        header, body = decode_envelope(data)
        read_envelope_signature(data)
        if header.slice_root:
            is_intact = compute_slice_root(list(map(hash_piece, decode_pieces(body)))) == header.slice_root
        else:
            is_intact = compute_hash(body) == header.payload_hash
        is_intact &= compute_update_id(header) == name
    else:
        is_intact = compute_hash(data) == name
    if not is_intact:
        raise IntegrityError(f"{kind} blob {name} does not match its hash")
