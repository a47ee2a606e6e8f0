"""Conversion between payloads and bundles of slices, and the check that a bundle is its trainer's. No I/O."""

from collections.abc import Sequence

import msgspec

from volary.codec.layout import Layout
from volary.codec.slicing import get_slice_count, hash_pieces, split_payload, verify_piece_hashes
from volary.codec.sparse import create_payload, get_max_entry_count, get_max_payload_size
from volary.protocol.encoding import Buffer, compute_hash, encode_object
from volary.protocol.errors import IntegrityError
from volary.protocol.placement import create_mask
from volary.protocol.roster import Signature
from volary.protocol.storage import Bundle
from volary.protocol.update import (
    UpdateHeader,
    compute_update_id,
    decode_envelope,
    decode_pieces,
    encode_envelope,
    read_envelope_signature,
    sum_piece_fields,
)


def get_full_mask(layout: Layout) -> int:
    return (1 << get_slice_count(layout)) - 1


def create_bundle(layout: Layout, header: UpdateHeader, signature: Signature, payload: Buffer) -> Bundle:
    """Return the bundle of every slice. It is not verified."""
    pieces = split_payload(layout, payload)
    return Bundle(
        header, signature, hash_pieces(pieces), [(index, memoryview(item)) for index, item in enumerate(pieces)]
    )


def get_bundle_mask(layout: Layout, bundle: Bundle) -> int:
    return create_mask(dict(bundle.pieces)) if bundle.header.slice_root else get_full_mask(layout)


def select_pieces(bundle: Bundle, mask: int) -> Bundle:
    """An update without `slice_root` stays whole, since no part of it can be verified."""
    if not bundle.header.slice_root:
        return bundle
    pieces = [(index, piece) for index, piece in bundle.pieces if mask >> index & 1]
    return msgspec.structs.replace(bundle, pieces=pieces)


def merge_bundles(bundles: Sequence[Bundle]) -> Bundle:
    """`bundles` are verified, and of one update."""
    pieces = {index: piece for bundle in bundles for index, piece in bundle.pieces}
    return msgspec.structs.replace(bundles[0], pieces=sorted(pieces.items()))


def verify_pieces(layout: Layout, bundle: Bundle) -> str:
    """Return the ID of the update that the pieces belong to, or raise IntegrityError. The signature is not checked."""
    header = bundle.header
    if not (pieces := dict(bundle.pieces)) or len(pieces) < len(bundle.pieces):
        raise IntegrityError(f"a bundle of {header.trainer} has no piece, or one twice")
    if header.slice_root:
        verify_piece_hashes(layout, header, bundle.piece_hashes, pieces)
    elif pieces.keys() != {0} or compute_hash(pieces[0]) != header.payload_hash:
        raise IntegrityError(f"a bundle of {header.trainer} does not have payload_hash {header.payload_hash}")
    return compute_update_id(header)


def check_update_limits(layout: Layout, bundle: Bundle) -> None:
    """Raise IntegrityError if the whole update has too many bytes or entries. `verify_pieces` has accepted `bundle`."""
    piece_hashes = bundle.piece_hashes if bundle.header.slice_root else hash_pieces([bundle.pieces[0][1]])
    size, entry_count = sum_piece_fields(piece_hashes)
    size -= (len(piece_hashes) - 1) * len(create_payload(layout, [], 0))  # Each piece has a header and a trailer.
    max_size, max_count = get_max_payload_size(layout), get_max_entry_count(layout)
    if size > max_size or entry_count > max_count:
        message = f"has {size} bytes and {entry_count} entries, the limits are {max_size} and {max_count}"
        raise IntegrityError(f"an update of {bundle.header.trainer} {message}")


def encode_bundle_envelope(bundle: Bundle) -> bytes:
    """`bundle` has every slice."""
    pieces = [piece for _, piece in sorted(bundle.pieces)]
    return encode_envelope(
        bundle.header, encode_object(pieces) if bundle.header.slice_root else pieces[0], bundle.signature
    )


def decode_bundle_envelope(envelope: Buffer) -> Bundle:
    """Invert `encode_bundle_envelope`. Raise IntegrityError if the update has no signature."""
    header, body = decode_envelope(envelope)
    if (signature := read_envelope_signature(envelope)) is None:
        raise IntegrityError(f"an update of {header.trainer} has no signature")
    if not header.slice_root:
        return Bundle(header, signature, [], [(0, body)])
    pieces = decode_pieces(body)
    return Bundle(header, signature, hash_pieces(pieces), list(enumerate(pieces)))
