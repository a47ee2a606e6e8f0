"""Encodes the blocks of state tensors with the format's whole range of magnitudes.

A state tensor has no residual, and its entries may have different units, so an entry that is omitted for being far
below its block's largest would never be sent. The native encoder spans at most 15.5 octaves, but a block's header can
hold a larger step. Such a block is therefore encoded with its range divided by 8, and its step is then multiplied by 8.
"""

import numpy as np

from volary.codec import _native
from volary.codec.layout import Layout
from volary.codec.selection import Selection

_OCTAVE = 2**23
_MIN_MAGNITUDE, _MAX_MAGNITUDE, _SIGN_BIT = (127 - 64) * _OCTAVE, (127 + 32) * _OCTAVE, 2**31
"""Bit patterns of float32, as in native/codec.h."""
_TOP_UNIT = 2**7
_RANGE_FACTOR = 8
_MIN_WIDTH, _RANGE_WIDTH = 9, 6
"""The levels of 9 bits are under half an octave apart over all 96 octaves."""
_STEP_FIELD = slice(10, 13)
_COUNT_SIZE = 8


def encode_body(layout: Layout, selection: Selection, min_width: int, range_width: int) -> bytes:
    """Like `_native.encode_body`, but `range_width` omits no entry of a state tensor."""
    indices, values = selection
    state_blocks = np.flatnonzero(layout.is_state[layout.block_tensors])
    starts, ends = (np.searchsorted(indices, layout.block_offsets[state_blocks + offset]) for offset in (0, 1))
    max_range, bodies, position = (2 ** (range_width - 1) - 1) * _OCTAVE // 2, list[bytes](), 0

    def encode_until(end: int) -> bytes:
        part = slice(position, end)
        return _native.encode_body(layout.block_offsets, indices[part], values[part], min_width, range_width)

    for start, end in zip(starts, ends, strict=True):
        if start < end and np.ptp(np.abs(values[start:end]).view(np.uint32)) > max_range:
            block = Selection(indices[start:end], values[start:end])
            bodies += [encode_until(start), _encode_wide_block(layout, block, max(min_width, _MIN_WIDTH))]
            position = end
    if not bodies:
        return encode_until(len(indices))
    bodies.append(encode_until(len(indices)))
    entry_count = sum(int.from_bytes(body[-_COUNT_SIZE:], "little") for body in bodies)
    return b"".join([*(body[:-_COUNT_SIZE] for body in bodies), entry_count.to_bytes(_COUNT_SIZE, "little")])


def measure_body(layout: Layout, selection: Selection, min_width: int, range_width: int) -> int:
    """Return the length of `encode_body`'s result."""
    if layout.is_state.any():
        return len(encode_body(layout, selection, min_width, range_width))
    return _native.measure_body(layout.block_offsets, *selection, min_width, range_width)


def _encode_wide_block(layout: Layout, block: Selection, min_width: int) -> bytes:
    bits = block.values.view(np.uint32)
    magnitudes = np.minimum(bits % _SIGN_BIT, _MAX_MAGNITUDE)
    top, is_kept = magnitudes.max() // _TOP_UNIT * _TOP_UNIT, magnitudes >= _MIN_MAGNITUDE
    narrowed = top - (top - np.minimum(magnitudes, top)) // _RANGE_FACTOR | bits & _SIGN_BIT
    entries = block.indices[is_kept], narrowed[is_kept].view(np.float32)
    body = bytearray(_native.encode_body(layout.block_offsets, *entries, min_width, _RANGE_WIDTH))
    if is_kept.any():
        body[_STEP_FIELD] = (_RANGE_FACTOR * int.from_bytes(body[_STEP_FIELD], "little")).to_bytes(3, "little")
    return bytes(body)
