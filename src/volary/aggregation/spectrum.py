"""Flattens the singular values of a merged matrix, whose few largest would otherwise limit the step size.

Small singular values all get nearly the same factor, so a large matrix needs only the subspace of its largest ones
(journal/exact-spectrum.md).
"""

import math
from collections import Counter
from collections.abc import Callable, Sequence

import numpy as np
from blake3 import blake3

from volary.aggregation.arithmetic import divide_or_zero, sum_in_order
from volary.aggregation.exchange import Arrays, Reduction
from volary.aggregation.kernels import Table
from volary.aggregation.matrices import (
    compute_gram,
    compute_inner_product,
    compute_inverse_root,
    estimate_largest_eigenvalue,
    multiply_matrices,
    round_operand,
)
from volary.aggregation.shard import Shard, measure_part
from volary.aggregation.split_matrix import Reducing, SplitMatrix, find_held_values, find_parts, run_alone, run_together
from volary.codec.layout import FloatArray
from volary.codec.slicing import list_weight_matrices

MAX_AMPLIFICATION = 5.0
SUBSPACE_RANK = 60
_PROBE_COUNT = 4
"""Random vectors that measure the singular values outside the subspace."""
_MAX_FULL_RANK = 128
"""Up to this rank, the whole spectrum costs no more than the subspace."""
_BASIS_DAMPING = 2.0**-16
_MIN_THREADED_SIZE = 2**19
"""For smaller matrices, threads only contend for the interpreter lock."""
_MAX_GATHERED_SIZE = 2**17
"""Of all split matrices. Sending more values to every node takes longer than four exchanges."""
_ROWS_PER_PRODUCT = 256
"""Keeps the last product's result in the cache."""


def flatten_spectra(
    shard: Shard, change: FloatArray, seed: bytes = b"", max_amplification: float = MAX_AMPLIFICATION
) -> None:
    """Multiply each singular value s, relative to the largest, by sqrt((1 + d) / (s * s + d)), in place.

    d is `max_amplification` ** -2. No trainer may know `seed` in advance, or it could avoid the subspace. The matrices
    that span several slices cost four exchanges together.
    """
    damping = 1 / (max_amplification * max_amplification)
    _flatten_whole_matrices(shard, change, seed, damping)

    def flatten_split_matrix(tensor: int, shape: tuple[int, int]) -> Reducing[None]:
        held_values = find_held_values(shard, change, tensor)
        matrix = SplitMatrix(shape, find_parts(shard, tensor), held_values, shard.collective.held_slices)
        if held_values:
            yield from _flatten_in_subspace(matrix, seed, damping)
        else:
            for multiply in (matrix.multiply_transposed, matrix.multiply) * 2:
                yield from multiply(np.empty((0, 0)))

    run_together(shard, [flatten_split_matrix(*matrix) for matrix in _list_split_matrices(shard).items()])


def flatten_and_measure(shard: Shard, change: FloatArray, seed: bytes, max_amplification: float) -> Table:
    """Call `flatten_spectra`, and return the result of `Shard.submit_tensor_sums`.

    If the split matrices are small, a condensed shard sends them whole instead, and needs only one exchange.
    """
    shapes, damping = _list_split_matrices(shard), 1 / (max_amplification * max_amplification)
    if not shard.is_condensed or sum(map(math.prod, shapes.values())) > _MAX_GATHERED_SIZE:
        flatten_spectra(shard, change, seed, max_amplification)
        return shard.submit_tensor_sums(change)()
    _flatten_whole_matrices(shard, change, seed, damping)
    results = {tensor: _submit_matrix(shard, change, tensor, seed, damping) for tensor in shapes}
    sums = shard.submit_tensor_sums(change)()
    for tensor, get_result in results.items():
        flattened, sums[:, tensor] = get_result()
        parts = find_parts(shard, tensor)
        for index, values in find_held_values(shard, change, tensor).items():
            values[:] = flattened[parts[index].start :][: len(values)]
    return sums


def _submit_matrix(shard: Shard, change: FloatArray, tensor: int, seed: bytes, damping: float) -> Callable[[], Arrays]:
    """Return a function that returns the flattened matrix and its sums, with the bits that its parts would give."""
    shape, parts = list_weight_matrices(shard.layout)[tensor], find_parts(shard, tensor)

    def combine(partials: Sequence[Arrays]) -> Arrays:
        matrix = np.concatenate([partials[index][0] for index in parts])
        views = {index: matrix[part.start :][: part.size] for index, part in parts.items()}
        run_alone(_flatten_in_subspace(SplitMatrix(shape, parts, views, range(shard.slice_count)), seed, damping))
        return [matrix, sum_in_order(np.array(list(map(measure_part, views.values()))), axis=0)]

    held_values = find_held_values(shard, change, tensor)
    partials = [[held_values[index]] if index in held_values else [] for index in shard.collective.held_slices]
    return shard.collective.submit_reduction(Reduction(partials, combine))


def _list_split_matrices(shard: Shard) -> dict[int, tuple[int, int]]:
    part_counts = Counter(part.tensor for model_slice in shard.all_slices for part in model_slice.parts)
    return {tensor: shape for tensor, shape in list_weight_matrices(shard.layout).items() if part_counts[tensor] > 1}


def _flatten_whole_matrices(shard: Shard, change: FloatArray, seed: bytes, damping: float) -> None:
    shapes, split_shapes = list_weight_matrices(shard.layout), _list_split_matrices(shard)
    matrices = [
        values.reshape(shapes[tensor])
        for tensor, values in shard.list_parts(change)
        if tensor in shapes and tensor not in split_shapes
    ]
    large_matrices = [matrix for matrix in matrices if matrix.size >= _MIN_THREADED_SIZE]
    shard.map_in_threads(lambda matrix: _flatten_matrix(matrix, seed, damping), large_matrices)
    for matrix in matrices:
        if matrix.size < _MIN_THREADED_SIZE:
            _flatten_matrix(matrix, seed, damping)


class _LocalMatrix:
    """Like SplitMatrix, without reductions."""

    def __init__(self, matrix: FloatArray) -> None:
        self.shape, self._matrix, self._rounded = matrix.shape, matrix, round_operand(matrix, max(matrix.shape))

    def multiply(self, operand: Table) -> Reducing[Table]:
        yield from ()
        return self._rounded @ operand

    def multiply_transposed(self, operand: Table) -> Reducing[Table]:
        yield from ()
        return self._rounded.T @ operand

    def scale_and_add(self, factor: float, left: Table, right: Table) -> None:
        for start in range(0, len(left), _ROWS_PER_PRODUCT):
            rows = slice(start, start + _ROWS_PER_PRODUCT)
            self._matrix[rows] *= np.float32(factor)
            self._matrix[rows] += (left[rows] @ right).astype(np.float32)


def _flatten_matrix(matrix: FloatArray, seed: bytes, damping: float) -> None:
    rank, length = sorted(matrix.shape)
    if not 0 < max(matrix.max(), -matrix.min()) < math.inf:
        return
    if rank > _MAX_FULL_RANK:
        next(_flatten_in_subspace(_LocalMatrix(matrix), seed, damping), None)
        return
    matrix = matrix if len(matrix) == length else matrix.T
    rounded = round_operand(matrix, length)
    gram = rounded.T @ rounded
    matrix[:] = multiply_matrices(rounded, _compute_factors(gram / estimate_largest_eigenvalue(gram), damping))


def _flatten_in_subspace(matrix: _LocalMatrix | SplitMatrix, seed: bytes, damping: float) -> Reducing[None]:
    """Find the largest singular values by one subspace iteration. All others get the factor of their typical one."""
    length, column_count = max(matrix.shape), SUBSPACE_RANK + _PROBE_COUNT
    random_values = np.frombuffer(blake3(seed).digest(matrix.shape[0] * column_count), np.int8) + 0.5
    sample = yield from matrix.multiply_transposed(round_operand(random_values.reshape(-1, column_count), length))
    image = yield from matrix.multiply(round_operand(_orthonormalize(sample[:, :SUBSPACE_RANK]), length))
    basis = _orthonormalize((yield from matrix.multiply_transposed(round_operand(image, length))))
    probes = sample[:, SUBSPACE_RANK:]
    probes = probes - multiply_matrices(basis, multiply_matrices(basis.T, probes))
    images = yield from matrix.multiply(round_operand(np.hstack([basis, _normalize(probes)]), length))
    image, probe_image = np.hsplit(images, [SUBSPACE_RANK])
    if not (gram := compute_gram(image)).any():
        return
    largest = estimate_largest_eigenvalue(gram)
    tail_factor = _compute_factors(
        np.full((1, 1), compute_inner_product(probe_image, probe_image) / largest), damping
    ).item()
    factors = _compute_factors(gram / largest, damping) - tail_factor * np.eye(SUBSPACE_RANK)
    left, right = (round_operand(part, SUBSPACE_RANK) for part in (multiply_matrices(image, factors), basis.T))
    matrix.scale_and_add(tail_factor, left, right)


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
