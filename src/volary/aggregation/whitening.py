"""The products of a buffer's updates in one weight matrix, in a metric that has no preferred direction.

Honest updates spend their norm in the few directions in which banks differ, so their plain products are large and hide
a weak push in any other direction. Whitened, they are as small as those of random vectors (journal/joint-bound.md).

Invariant: every operand of a matrix product holds integers, and has rows or columns with a norm below 2**12. Each
partial sum is then exact in float32, so the bits do not depend on the BLAS build.
"""

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, divide_or_zero, sum_in_order
from volary.aggregation.slice_kernels import SliceBatch
from volary.codec import _native
from volary.codec.layout import FloatArray
from volary.codec.slicing import list_weight_matrices

MAX_ORDER = 64
"""A matrix is hashed into at most this many rows and columns. The cost is proportional to the cube."""
DAMPING = 0.03
"""Of the mean energy of a direction."""
RARE_ENTRY_FACTOR = 0.1
"""Of an entry whose row or column most updates omit, as for an input that most banks leave null. Its median energy is
0, so the whitening would otherwise amplify it most, and penalize the banks that have that input."""

_INTEGER_NORM = 3800.0
"""Four roundings of MAX_ORDER ** 2 entries and two rounded rotations add at most 192 to it."""
_CORRELATION_TOLERANCE = 0.01
_CELL_SIGN_BIT = 1 << 15


def compute_whitened_products(batch: SliceBatch, tensor: int, scales: Table, limits: Table, seed: bytes) -> FloatArray:
    """Return [update, update] for the slice's part of `tensor`.

    Update k enters as scales[k] * clip(value, +-limits[k]). No trainer may know `seed` in advance, or it could push in
    the null space of the hash.
    """
    matrices, norms = _fold_updates(batch, tensor, limits, seed)
    update_count, row_count, column_count = matrices.shape
    transposed = matrices.transpose(0, 2, 1)
    left, right = (_compute_eigenvectors(grams) for grams in (matrices @ transposed, transposed @ matrices))
    rotated = _scale_and_round(matrices.reshape(-1, column_count) @ right.T, 1 / _INTEGER_NORM)
    rotated = _scale_and_round(left @ rotated.reshape(matrices.shape), 1 / _INTEGER_NORM)
    energies = np.square(rotated)
    factors = np.outer(
        _compute_factors(energies @ np.ones(column_count, np.float32)),
        _compute_factors(np.ones(row_count, np.float32) @ energies),
    )
    rows = _scale_and_round(rotated, factors / factors.max()).reshape(update_count, -1)
    units = (scales * norms * (factors.max() / _INTEGER_NORM)).astype(np.float32)
    products: FloatArray = rows @ rows.T
    products *= units[:, None]
    products *= units
    return products


def _fold_updates(batch: SliceBatch, tensor: int, limits: Table, seed: bytes) -> tuple[FloatArray, Table]:
    """Return each update's sketch as integers of _INTEGER_NORM, and the sketch's own norm.

    Rows and columns are hashed separately, so a sketch keeps the principal directions of both sides.
    """
    part_index = batch.model_slice.tensors.tolist().index(tensor)
    part, width = batch.model_slice.parts[part_index], list_weight_matrices(batch.layout)[tensor][1]
    first_column = part.start % width
    height = -(-(first_column + part.size) // width)
    shape = min(height, MAX_ORDER), min(width, MAX_ORDER)
    # The sum of two sign bits is their exclusive or.
    cells = np.add.outer(_hash_indices(seed + b"rows", height, shape[1]), _hash_indices(seed + b"columns", width, 1))
    cells = cells.ravel()[first_column : first_column + part.size]
    entries = batch.decode_blocks(np.flatnonzero(batch.model_slice.block_table[:, 1] == part_index))
    offsets = [indices.astype(np.intp) + (first_column - part.values.start) for indices, _ in entries]
    factors = _compute_entry_factors(offsets, height, width)
    limits = np.minimum(limits, np.finfo(np.float32).max).astype(np.float32)
    matrices = np.empty((batch.update_count, *shape), np.float32)
    norms = []
    for (indices, values), positions, limit, matrix in zip(entries, offsets, limits, matrices, strict=True):
        scaled = np.maximum(np.minimum(values, limit), -limit) * factors.take(positions)
        norms.append(_native.fold_entries(indices, scaled, part.values.start, cells, limit, _INTEGER_NORM, matrix))
    return matrices, np.array(norms)


def _compute_entry_factors(offsets: list[NDArray[np.intp]], height: int, width: int) -> FloatArray:
    """`offsets` are each update's entries in a flat matrix. Return 1 or RARE_ENTRY_FACTOR for each of its values."""
    has_row, has_column = np.zeros((len(offsets), height), np.bool_), np.zeros((len(offsets), width), np.bool_)
    for index, positions in enumerate(offsets):
        rows = positions // width
        has_row[index][rows] = has_column[index][positions - rows * width] = True
    is_common = np.logical_and.outer(*(2 * mask.sum(axis=0) >= len(offsets) for mask in (has_row, has_column)))
    return np.where(is_common.ravel(), np.float32(1), np.float32(RARE_ENTRY_FACTOR))


def _hash_indices(seed: bytes, count: int, stride: int) -> NDArray[np.uint16]:
    """Return `stride` times one of MAX_ORDER equally full buckets for each index, plus a random sign bit."""
    keys = np.frombuffer(blake3(seed).digest(4 * count), "<u4")
    buckets = np.argsort(keys >> 1, kind="stable") % MAX_ORDER
    return np.asarray(buckets * stride + (keys & 1) * _CELL_SIGN_BIT, np.uint16)


def _compute_eigenvectors(grams: FloatArray) -> FloatArray:
    """Return those of the sum of `grams`, as rows of integers of _INTEGER_NORM."""
    gram = grams.sum(axis=0, dtype=np.float64)
    vectors = np.eye(len(gram))
    _native.diagonalize_gram(gram, vectors, len(gram), _CORRELATION_TOLERANCE)
    return np.rint(vectors * _INTEGER_NORM).astype(np.float32)


def _compute_factors(energies: FloatArray) -> Table:
    """`energies` are [update, direction]. Attackers cannot supply their median, so no push whitens itself."""
    typical = np.sort(energies, axis=0)[len(energies) // 2].astype(np.float64)
    return np.asarray(1 / np.sqrt(divide_or_zero(typical * len(typical), sum_in_order(typical)) + DAMPING))


def _scale_and_round(values: FloatArray, factors: Table | float) -> FloatArray:
    values *= np.asarray(factors, np.float32)
    return np.rint(values, out=values)
