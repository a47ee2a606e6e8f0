"""Kernels of the reference model, built from native/module.c. No cost depends on the embedding table's row count.

Arrays are C-contiguous, and an output overlaps no other argument. A wrong element type or size, or a row index outside
`table`, raises ValueError before anything is written.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

_Floats: TypeAlias = NDArray[np.float32]
_Indices: TypeAlias = NDArray[np.intp]
_Flags: TypeAlias = NDArray[np.bool_]

def gather_rows(table: _Floats, rows: _Indices, is_visible: _Flags | None, max_norm: float, inputs: _Floats, /) -> None:
    """Fill the last columns of `inputs[i]` with the vectors `table[rows[i]]`, each shortened to `max_norm`.

    A row that is not visible reads as zeros. `table` and `inputs` may also both be float64, for gradient checks.
    """

def sum_row_gradients(
    rows: _Indices, is_visible: _Flags, gradients: _Floats, distinct_rows: _Indices, sums: _Floats, /
) -> int:
    """Group the visible `rows`, whose vectors `gradients` holds in the same order, and return the group count.

    Each output has length `rows.size`, and begins with the groups in order of first occurrence.
    """

def subtract_rows(table: _Floats, rows: _Indices, steps: _Floats, rates: _Floats, max_norm: float, /) -> None:
    """Subtract `rates[i] * steps[i]` from `table[rows[i]]`, and shorten the result to `max_norm`."""

def apply_relu(outputs: _Floats, bias: _Floats, /) -> None:
    """Replace `outputs` with `maximum(outputs + bias, 0)`. Both may also be float64."""

def backpropagate_relu(errors: _Floats, activations: _Floats, /) -> None:
    """Set `errors` to 0 where `activations` is not positive."""
