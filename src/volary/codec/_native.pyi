"""Native kernels, built from native/*.c. Each releases the GIL and raises ValueError on inconsistent sizes.

A status is 0 (valid), 1 (malformed) or 2 (not finite). Arrays are C-contiguous.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.protocol.encoding import Buffer

_Floats: TypeAlias = NDArray[np.float32]
_Indices: TypeAlias = NDArray[np.uint32]

def check_payload(block_offsets: _Indices, payload: Buffer, /) -> tuple[int, int]:
    """Return the status and the entry count of the blocks between header and trailer."""

def decode_payload(block_offsets: _Indices, payload: Buffer, indices: _Indices, values: _Floats, /) -> None: ...
def add_payload(block_offsets: _Indices, payload: Buffer, model: _Floats, sign: float, /) -> None: ...
def select_entries(
    residual: _Floats,
    parameters: _Floats,
    base: _Floats,
    decay: float,
    first_index: int,
    indices: _Indices,
    values: _Floats,
    count: int,
    limit: int,
    threshold: int,
    /,
) -> tuple[int, int, int]:
    """Append the entries of decay * residual + (parameters - base) whose magnitude bits reach `threshold`.

    Whenever the arrays fill, keep the `limit` largest and raise the threshold. Return (status, count, threshold).
    `parameters` and `base` may both be empty.
    """

def retain_largest(indices: _Indices, values: _Floats, limit: int, /) -> int:
    """Move the `limit` largest entries to the front, in index order, and return their count."""

def update_residual(residual: _Floats, parameters: _Floats, base: _Floats, decay: float, /) -> None: ...
def encode_body(block_offsets: _Indices, indices: _Indices, values: _Floats, min_value_width: int, /) -> bytes:
    """Return the blocks and the trailer."""
