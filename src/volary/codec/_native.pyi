"""Native kernels, built from native/*.c. Each releases the GIL and raises ValueError on inconsistent sizes.

A status is 0 (valid), 1 (malformed) or 2 (not finite). Arrays are C-contiguous.
"""

from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.protocol.encoding import Buffer

_Floats: TypeAlias = NDArray[np.float32]
_Indices: TypeAlias = NDArray[np.uint32]
_Rows: TypeAlias = NDArray[np.int16]
_Table: TypeAlias = NDArray[np.float64]
_Batch: TypeAlias = tuple[_Indices, _Indices, int, tuple[Buffer, ...], _Indices, NDArray[np.uint16] | None, int, int]
"""(block_offsets, blocks, tensor_count, payloads, positions, spans, start, stop); see native/batch.h."""
_Flags: TypeAlias = NDArray[np.bool_]
_Sketches: TypeAlias = tuple[_Rows, _Table, _Table]
"""(rows, units, norms); see Rows in native/tables.h."""

def check_payload(block_offsets: _Indices, payload: Buffer, /) -> tuple[int, int]:
    """Return the status and the entry count of the blocks between header and trailer."""

def list_blocks(block_offsets: _Indices, payload: Buffer, extents: _Indices, /) -> int:
    """Fill a row of (index, start, stop, entry_count) per block. Return their number, or -1 for an invalid header."""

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

def count_magnitudes(values: _Floats, histogram: _Indices, /) -> None: ...
def update_residual(residual: _Floats, parameters: _Floats, base: _Floats, decay: float, /) -> None: ...
def compute_checksum(values: _Floats, first_index: int, /) -> int:
    """Return 64 bits. Those of a tensor's parts add up, modulo 2**64."""

def add_parameters(offsets: _Floats, parameters: _Floats, /) -> None:
    """Add `parameters` to `offsets`. A sum that is not finite becomes 0."""

def subtract_parameters(offsets: _Floats, parameters: _Floats, first_index: int, decay: float, /) -> int:
    """Set `offsets` to decay * offsets - parameters, and return the checksum of `parameters`."""

def find_changes(
    offsets: _Floats, parameters: _Floats, model: _Floats, first_index: int, indices: _Indices, values: _Floats, /
) -> tuple[int, int] | None:
    """Write the entries of offsets + parameters that are not 0, or where `parameters` has other bits than `model`.

    The rows of `values` receive that sum, `parameters` and `model`.
    Return their count and the checksum of `model`, or None if they may not fit, with a margin of 1,024 entries.
    """

def transfer_entries(
    offsets: _Floats, parameters: _Floats, indices: _Indices, values: _Floats, factor: float, /
) -> int:
    """Add factor * values to `parameters`, subtract each rounded change from `offsets`, and return the checksum's."""

def rebase_parameters(
    offsets: _Floats,
    parameters: _Floats,
    base: _Floats,
    model: _Floats,
    indices: _Indices,
    values: _Floats,
    factor: float,
    /,
) -> int:
    """Move `parameters` from `base` onto model + factor * values, keep offsets + parameters; return the checksum."""

def save_lines(values: _Floats, slots: _Indices, saved: _Floats, indices: _Indices, line_count: int, /) -> int | None:
    """Append the unsaved lines of `indices` to `saved`. Return its new line count, or None if it is full."""

def read_ranges(values: _Floats, slots: _Indices, saved: _Floats, starts: NDArray[np.intp], output: _Floats, /) -> None:
    """Fill equal parts of `output` with the values from each of `starts`, as they were before their lines changed."""

def encode_body(
    block_offsets: _Indices, indices: _Indices, values: _Floats, min_width: int, range_width: int, /
) -> bytes:
    """Return the blocks and the trailer."""

def measure_body(
    block_offsets: _Indices, indices: _Indices, values: _Floats, min_width: int, range_width: int, /
) -> int:
    """Return the length of `encode_body`'s result."""

def index_updates(batch: _Batch, header: bytes, entry_counts: NDArray[np.uint16], is_valid: _Flags, /) -> None:
    """Read the block headers of updates start to stop, and fill their rows of positions, entry_counts and is_valid."""

def decode_updates(batch: _Batch, indices: _Indices, values: _Floats, /) -> None: ...
def scan_updates(batch: _Batch, statistics: _Table, is_valid: _Flags, is_marked: _Flags, marks: _Flags, /) -> None:
    """Decode the valid updates among start to stop, fill their statistics, and clear is_valid on a malformed block."""

def measure_updates(batch: _Batch, transforms: _Table, statistics: _Table, /) -> None:
    """Add the statistics of the clipped, unscaled values of each tensor whose scale is positive."""

def sketch_updates(
    batch: _Batch,
    transforms: _Table,
    hashes: _Indices,
    stored_count: int,
    probe: _Rows,
    results: tuple[_Rows, _Table, NDArray[np.int32], NDArray[np.int32]],
    /,
) -> None:
    """Each row of `hashes` is (column key, sign key, width). `results` is (rows, units, squared_norms, products)."""

def merge_updates(batch: _Batch, transforms: _Table, floors: _Table, merged: _Floats, /) -> None:
    """Merge blocks start to stop of all updates."""

def clip_rare_entries(
    batch: _Batch, transforms: _Table, max_contributor_count: int, group_count: int, bounds: _Floats, merged: _Floats, /
) -> None:
    """Clip the rare entries in blocks start to stop of `merged`."""

def multiply_rows(left: _Rows, right: _Rows, width: int, products: NDArray[np.int32], /) -> None: ...
def compare_rows(left: _Sketches, right: _Sketches, width: int, is_rounded: bool, cosines: _Rows | _Table, /) -> None:
    """`cosines` is int16 if `is_rounded`."""

def compare_pairs(
    sketches: _Sketches,
    width: int,
    pair_range: tuple[_Indices, int, int, int],
    code_table: bytes,
    cosines: NDArray[np.uint8] | _Table,
    /,
) -> None:
    """`pair_range` is (order, voter_count, start, stop). `cosines` is uint8 unless `code_table` is empty."""

def add_pairs(
    codes: NDArray[np.uint8], levels: _Floats, factors: _Floats, voter_count: int, sums: _Floats, /
) -> None: ...
def add_cosines(cosines: _Rows, left_factors: _Floats, right_factors: _Floats, sums: _Floats, /) -> None: ...
def sum_rows(
    rows: _Rows, coefficients: NDArray[np.int32], groups: _Indices, width: int, sums: NDArray[np.int64], /
) -> None: ...
def sum_in_order(values: _Table, term_count: int, inner_count: int, sums: _Table, /) -> None: ...
def round_values(values: _Floats | _Table, bit_count: int, rounded: _Table, /) -> None: ...
def measure_chunks(values: _Floats, chunks: _Indices, sums: _Table, /) -> None:
    """For each row (start, stop, term_count) of `chunks`, write the absolute sum and the squared norm."""

def encode_sort_keys(values: _Table, width: int, keys: NDArray[np.uint64], /) -> None: ...
def compute_trimmed_means(
    values: _Table, weights: _Table, sorted_keys: NDArray[np.uint64], width: int, trimmed_share: float, means: _Table, /
) -> None:
    """`sorted_keys` is the result of `encode_sort_keys` with each row sorted, and is overwritten."""

def fold_entries(
    indices: _Indices,
    values: _Floats,
    first_index: int,
    cells: NDArray[np.uint16],
    limit: float,
    target_norm: float,
    folded: _Floats,
    /,
) -> float:
    """Sum the clipped values by cells[index - first_index], whose highest bit negates a value. Return the sums' norm.

    `folded` receives the sums, scaled to `target_norm` and rounded to integers.
    """

def diagonalize_gram(gram: _Table, vectors: _Table, order: int, tolerance: float, /) -> None:
    """Rotate the symmetric `gram` until no correlation exceeds `tolerance`, and the rows of `vectors` with it."""
