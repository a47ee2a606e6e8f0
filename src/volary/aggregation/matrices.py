"""Matrix functions that give the same bits with every BLAS build, instruction set and thread count.

Each operand of a product is first rounded to a multiple of one power of two, with so few bits that every partial sum
fits in the 53 bits of a float64. BLAS then never rounds, so its order of additions does not matter.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, sum_in_order
from volary.codec import _native

_SIGNIFICAND_BITS = 53
_SQUARING_COUNT = 8
_MAX_ITERATION_FACTOR = 2.25
"""A factor near 3 converges faster, but maps the largest eigenvalue near 0, where it loses its precision."""
_ROOT_TOLERANCE = 1e-4


def round_operand(matrix: NDArray[np.floating[Any]], term_count: int, out: Table | None = None) -> Table:
    """Round `matrix`, so that a sum of `term_count` products with another such matrix is exact. `out` is contiguous."""
    bit_count = (_SIGNIFICAND_BITS - (term_count - 1).bit_length()) // 2
    if out is None and matrix.flags.f_contiguous and not matrix.flags.c_contiguous:
        return round_operand(matrix.T, term_count).T
    rounded = np.empty(matrix.shape) if out is None else out
    _native.round_values(np.ascontiguousarray(matrix), bit_count, rounded)
    return rounded


def multiply_matrices(left: Table, right: Table) -> Table:
    return round_operand(left, len(right)) @ round_operand(right, len(right))


def compute_gram(matrix: Table) -> Table:
    """Return the dot products of the columns."""
    rounded = round_operand(matrix, len(matrix))
    return rounded.T @ rounded


def compute_inner_product(left: Table, right: Table) -> float:
    return float(sum_in_order((left * right).ravel()))


def estimate_largest_eigenvalue(gram: Table) -> float:
    """`gram` is not zero. The estimate is at most 2% too low."""
    power = gram
    for _ in range(_SQUARING_COUNT):
        power = compute_gram(power / power.max())
    return compute_inner_product(gram, power) / float(sum_in_order(power.diagonal()))


def compute_inverse_root(gram: Table, damping: float) -> Table:
    """Return (gram + damping * I) ** -0.5 by the scaled Newton-Schulz iteration.

    `damping` must exceed the rounding error, which is below 2**-17 of the largest entry for up to 128 rows.
    """
    identity = np.eye(len(gram))
    upper_bound = math.sqrt(compute_inner_product(gram, gram)) + damping
    root, inverse_root, lower_bound = (gram + damping * identity) / upper_bound, identity, damping / upper_bound
    while lower_bound < 1 - _ROOT_TOLERANCE:
        factor = min(3 / (1 + math.sqrt(lower_bound) + lower_bound), _MAX_ITERATION_FACTOR)
        step = (3 * identity - factor * multiply_matrices(inverse_root, root)) * (math.sqrt(factor) / 2)
        root, inverse_root = multiply_matrices(root, step), multiply_matrices(step, inverse_root)
        scaled_bound = factor * lower_bound
        lower_bound = scaled_bound * (3 - scaled_bound) * (3 - scaled_bound) / 4
    return inverse_root / math.sqrt(upper_bound)
