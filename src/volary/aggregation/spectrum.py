"""Flattens the singular values of a merged matrix, whose few largest would otherwise limit the step size.

Small singular values all get nearly the same factor, so a large matrix needs only the subspace of its largest ones
(journal/exact-spectrum.md).
"""

import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from blake3 import blake3

from volary.aggregation.arithmetic import divide_or_zero
from volary.aggregation.kernels import Table
from volary.aggregation.matrices import (
    compute_gram,
    compute_inner_product,
    compute_inverse_root,
    estimate_largest_eigenvalue,
    multiply_matrices,
    round_operand,
)
from volary.codec.layout import FloatArray, Layout

MAX_AMPLIFICATION = 5.0
MAX_ASPECT_RATIO = 64
"""A longer matrix is a lookup table, whose rows are independent."""
SUBSPACE_RANK = 60
_PROBE_COUNT = 4
"""Random vectors that measure the singular values outside the subspace."""
_MAX_FULL_RANK = 128
"""Up to this rank, the whole spectrum costs no more than the subspace."""
_BASIS_DAMPING = 2.0**-16
_MIN_THREADED_SIZE = 2**19
"""For smaller matrices, threads only contend for the interpreter lock."""
_ROWS_PER_PRODUCT = 256
"""Keeps the last product's result in the cache."""


def flatten_spectra(
    layout: Layout,
    change: FloatArray,
    seed: bytes = b"",
    thread_count: int = 1,
    max_amplification: float = MAX_AMPLIFICATION,
) -> None:
    """Multiply each singular value s, relative to the largest, by sqrt((1 + d) / (s * s + d)), in place.

    d is `max_amplification` ** -2. No trainer may know `seed` in advance, or it could avoid the subspace.
    """
    damping = 1 / (max_amplification * max_amplification)
    matrices = [
        tensor.reshape(len(tensor), -1)
        for tensor, is_state in zip(layout.split(change).values(), layout.is_state, strict=True)
        if tensor.ndim > 1 and tensor.size and not is_state
    ]
    with ThreadPoolExecutor(thread_count) as executor:
        large_matrices = [matrix for matrix in matrices if matrix.size >= _MIN_THREADED_SIZE]
        list(executor.map(lambda matrix: _flatten_matrix(matrix, seed, damping), large_matrices))
    for matrix in matrices:
        if matrix.size < _MIN_THREADED_SIZE:
            _flatten_matrix(matrix, seed, damping)


def is_lookup_table(shape: tuple[int, ...]) -> bool:
    return len(shape) == 2 and max(shape) > MAX_ASPECT_RATIO * min(shape) > MAX_ASPECT_RATIO


def _flatten_matrix(matrix: FloatArray, seed: bytes, damping: float) -> None:
    rank, length = sorted(matrix.shape)
    if rank == 1 or is_lookup_table(matrix.shape) or not 0 < max(matrix.max(), -matrix.min()) < math.inf:
        return
    if rank > _MAX_FULL_RANK:
        _flatten_in_subspace(matrix, seed, damping)
        return
    matrix = matrix if len(matrix) == length else matrix.T
    rounded = round_operand(matrix, length)
    gram = rounded.T @ rounded
    matrix[:] = multiply_matrices(rounded, _compute_factors(gram / estimate_largest_eigenvalue(gram), damping))


def _flatten_in_subspace(matrix: FloatArray, seed: bytes, damping: float) -> None:
    """Find the largest singular values by one subspace iteration. All others get the factor of their typical one."""
    length, column_count = max(matrix.shape), SUBSPACE_RANK + _PROBE_COUNT
    rounded = round_operand(matrix, length)
    random_values = np.frombuffer(blake3(seed).digest(len(matrix) * column_count), np.int8) + 0.5
    sample = rounded.T @ round_operand(random_values.reshape(-1, column_count), length)
    image = rounded @ round_operand(_orthonormalize(sample[:, :SUBSPACE_RANK]), length)
    basis = _orthonormalize(rounded.T @ round_operand(image, length))
    probes = sample[:, SUBSPACE_RANK:]
    probes = probes - multiply_matrices(basis, multiply_matrices(basis.T, probes))
    image, probe_image = np.hsplit(
        rounded @ round_operand(np.hstack([basis, _normalize(probes)]), length), [SUBSPACE_RANK]
    )
    if not (gram := compute_gram(image)).any():
        return
    largest = estimate_largest_eigenvalue(gram)
    tail_factor = _compute_factors(
        np.full((1, 1), compute_inner_product(probe_image, probe_image) / largest), damping
    ).item()
    factors = _compute_factors(gram / largest, damping) - tail_factor * np.eye(SUBSPACE_RANK)
    left, right = (round_operand(part, SUBSPACE_RANK) for part in (multiply_matrices(image, factors), basis.T))
    for start in range(0, len(matrix), _ROWS_PER_PRODUCT):
        rows = slice(start, start + _ROWS_PER_PRODUCT)
        matrix[rows] *= np.float32(tail_factor)
        matrix[rows] += (left[rows] @ right).astype(np.float32)


def _compute_factors(relative_gram: Table, damping: float) -> Table:
    return math.sqrt(1 + damping) * compute_inverse_root(relative_gram, damping)


def _normalize(matrix: Table) -> Table:
    return divide_or_zero(matrix, math.sqrt(compute_inner_product(matrix, matrix)))


def _orthonormalize(columns: Table) -> Table:
    """Directions below about 1/256 of the largest shrink towards 0, so `columns` may have any rank."""
    gram = compute_gram(columns)
    if not gram.any():
        return columns
    peak = float(gram.max())
    return multiply_matrices(columns, compute_inverse_root(gram / peak, _BASIS_DAMPING)) / math.sqrt(peak)
