"""The division of a layout into slices, and of a payload into one piece per slice (docs/formats.md).

Invariant: slices depend on the layout alone. They are part of the format, since trainers sign the hashes of the pieces.
"""

import functools
import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.codec import _native
from volary.codec.layout import Layout
from volary.codec.sparse import check_header, create_payload
from volary.protocol.encoding import Buffer
from volary.protocol.errors import IntegrityError, Reason, RefusalError
from volary.protocol.update import UpdateHeader, compute_slice_root, hash_piece

MIN_SLICED_SIZE = 2**21
"""A smaller layout has one slice."""
MIN_SLICE_SIZE = 2**19
MAX_SLICE_COUNT = 32
MAX_ASPECT_RATIO = 64
"""A longer matrix is a lookup table, whose rows are independent."""


class Part(NamedTuple):
    """The coordinates of one tensor in one slice."""

    tensor: int
    start: int
    """Within the tensor. Only the coordinates of a weight matrix are consecutive."""
    values: slice
    """Within the slice's values."""

    @property
    def size(self) -> int:
        return int(self.values.stop - self.values.start)


@dataclass(frozen=True, eq=False)
class Slice:
    """A set of blocks. Its values are the coordinates of those blocks, in flat order."""

    blocks: NDArray[np.uint32]
    value_offsets: NDArray[np.uint32]
    """Of each block within the slice's values, followed by their number."""
    parts: tuple[Part, ...]
    tensors: NDArray[np.intp]
    """Of each part."""
    block_table: NDArray[np.uint32]
    """An array of the C type BatchBlock: each block's index, the index of its part, and its value offset."""
    flat_offsets: NDArray[np.uint32]
    """Of each block within the flat model."""

    @property
    def size(self) -> int:
        return int(self.value_offsets[-1])

    def convert_to_flat(self, indices: NDArray[np.uint32]) -> NDArray[np.uint32]:
        """Return the flat indices of the increasing `indices` into the slice's values."""
        counts = np.diff(np.searchsorted(indices, self.value_offsets))
        return indices + np.repeat(self.flat_offsets - self.value_offsets[:-1], counts)


def is_lookup_table(shape: tuple[int, ...]) -> bool:
    return len(shape) == 2 and max(shape) > MAX_ASPECT_RATIO * min(shape) > MAX_ASPECT_RATIO


@functools.lru_cache(maxsize=8)
def list_weight_matrices(layout: Layout) -> dict[int, tuple[int, int]]:
    """Return, by tensor index, the matrix shape of each trained tensor that is neither a vector nor a lookup table."""
    shapes = {
        index: (shape[0], math.prod(shape[1:]))
        for index, (_, shape) in enumerate(layout.tensor_shapes)
        if len(shape) > 1 and not layout.is_state[index]
    }
    return {index: shape for index, shape in shapes.items() if min(shape) > 1 and not is_lookup_table(shape)}


def get_slice_count(layout: Layout) -> int:
    if layout.size < MIN_SLICED_SIZE:
        return 1
    return min(MAX_SLICE_COUNT, 1 << ((layout.size // MIN_SLICE_SIZE).bit_length() - 1))


@functools.lru_cache(maxsize=16)
def create_slices(layout: Layout, slice_count: int) -> tuple[Slice, ...]:
    """`slice_count` is `get_slice_count(layout)`, or 1 for a computation that is not sliced."""
    block_slices = _assign_blocks(layout, slice_count)
    return tuple(_create_slice(layout, np.flatnonzero(block_slices == index)) for index in range(slice_count))


@functools.lru_cache(maxsize=16)
def _assign_blocks(layout: Layout, slice_count: int) -> NDArray[np.intp]:
    """Return each block's slice.

    The blocks of weight matrices form equal consecutive runs, so that few matrices span several slices. All other
    blocks are assigned round-robin, since entries may be concentrated in any region of a table.
    """
    is_matrix = np.isin(layout.block_tensors, list(list_weight_matrices(layout)))
    matrix_block_count = int(is_matrix.sum())
    block_slices = np.empty(layout.block_count, np.intp)
    block_slices[is_matrix] = np.arange(matrix_block_count) * slice_count // max(matrix_block_count, 1)
    block_slices[~is_matrix] = np.arange(layout.block_count - matrix_block_count) % slice_count
    return block_slices


def _create_slice(layout: Layout, blocks: NDArray[np.intp]) -> Slice:
    value_offsets = np.append(0, np.cumsum(np.diff(layout.block_offsets)[blocks], dtype=np.int64))
    tensors, firsts, part_indices = np.unique(layout.block_tensors[blocks], return_index=True, return_inverse=True)
    bounds = value_offsets[np.append(firsts, len(blocks))].tolist()
    starts = layout.block_offsets[blocks[firsts]].tolist()
    parts = (
        Part(tensor, starts[index] - layout.offsets[tensor], slice(bounds[index], bounds[index + 1]))
        for index, tensor in enumerate(tensors.tolist())
    )
    return Slice(
        blocks=blocks.astype(np.uint32),
        value_offsets=value_offsets.astype(np.uint32),
        parts=tuple(parts),
        tensors=tensors.astype(np.intp),
        block_table=np.column_stack([blocks, part_indices, value_offsets[:-1]]).astype(np.uint32),
        flat_offsets=layout.block_offsets[blocks],
    )


def split_payload(layout: Layout, payload: Buffer) -> list[bytes]:
    """Return one piece per slice: a payload with that slice's blocks, which are copied and not decoded.

    Raise RefusalError if the block headers are malformed. `payload` is valid if and only if every piece is.
    """
    slice_count, blocks, view = get_slice_count(layout), _list_blocks(layout, payload), memoryview(payload)
    block_slices = _assign_blocks(layout, slice_count)[blocks[:, 0]]
    pieces = []
    for index in range(slice_count):
        selected = blocks[block_slices == index]
        encoded_blocks = [view[start:stop] for start, stop in selected[:, 1:3].tolist()]
        pieces.append(create_payload(layout, encoded_blocks, int(selected[:, 3].sum())))
    return pieces


def join_pieces(layout: Layout, pieces: Sequence[Buffer]) -> bytes:
    """Invert `split_payload`. Raise RefusalError if no payload splits into `pieces`."""
    if len(pieces) != (slice_count := get_slice_count(layout)):
        raise RefusalError(Reason.PAYLOAD_MALFORMED, f"got {len(pieces)} pieces, the layout has {slice_count} slices")
    blocks = np.concatenate([_list_piece_blocks(layout, index, piece) for index, piece in enumerate(pieces)])
    blocks, views = blocks[np.argsort(blocks[:, 0])], [memoryview(piece) for piece in pieces]
    ranges = zip(_assign_blocks(layout, slice_count)[blocks[:, 0]].tolist(), blocks[:, 1:3].tolist(), strict=True)
    return create_payload(
        layout, [views[index][start:stop] for index, (start, stop) in ranges], int(blocks[:, 3].sum())
    )


def hash_pieces(pieces: Sequence[Buffer]) -> list[bytes]:
    return list(map(hash_piece, pieces))


def compute_payload_root(layout: Layout, payload: Buffer) -> str:
    """Return the `slice_root` of an update with `payload`."""
    return compute_slice_root(hash_pieces(split_payload(layout, payload)))


def verify_piece_hashes(
    layout: Layout, header: UpdateHeader, piece_hashes: Sequence[bytes], pieces: Mapping[int, Buffer]
) -> None:
    """Raise IntegrityError unless `pieces`, by slice index, are those that `header` names."""
    if len(piece_hashes) != get_slice_count(layout) or compute_slice_root(piece_hashes) != header.slice_root:
        raise IntegrityError(f"the {len(piece_hashes)} piece hashes do not have slice_root {header.slice_root!r}")
    for slice_index, piece in pieces.items():
        if not 0 <= slice_index < len(piece_hashes) or hash_piece(piece) != piece_hashes[slice_index]:
            raise IntegrityError(f"the piece of slice {slice_index} does not match its hash")


def _list_piece_blocks(layout: Layout, slice_index: int, piece: Buffer) -> NDArray[np.uint32]:
    blocks = _list_blocks(layout, piece)
    is_foreign = _assign_blocks(layout, get_slice_count(layout))[blocks[:, 0]] != slice_index
    if is_foreign.any():
        raise RefusalError(Reason.PAYLOAD_MALFORMED, f"block {blocks[is_foreign][0, 0]} is not in slice {slice_index}")
    return blocks


def _list_blocks(layout: Layout, payload: Buffer) -> NDArray[np.uint32]:
    """Return a row of (block index, first byte, end byte, entry count) for each block of `payload`."""
    check_header(layout, payload)
    blocks = np.empty((layout.block_count, 4), np.uint32)
    if (block_count := _native.list_blocks(layout.block_offsets, payload, blocks)) < 0:
        raise RefusalError(Reason.PAYLOAD_MALFORMED, "payload has an invalid block header or entry count")
    return blocks[:block_count]
