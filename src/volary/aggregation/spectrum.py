"""Flattens the singular values of a merged matrix, whose few largest would otherwise limit the step size."""

import numpy as np

from volary.codec.layout import FloatArray, Layout

MAX_AMPLIFICATION = 5.0
MAX_ASPECT_RATIO = 64
"""A longer matrix is a lookup table, whose rows are independent."""


def flatten_spectra(layout: Layout, change: FloatArray) -> None:
    """Multiply each singular value s, relative to the largest, by sqrt((1 + d) / (s * s + d)), in place."""
    damping = 1 / (MAX_AMPLIFICATION * MAX_AMPLIFICATION)
    for tensor in layout.split(change).values():
        matrix = tensor.reshape(tensor.shape[0], -1) if tensor.ndim > 1 else tensor.reshape(-1, 1)
        matrix = matrix if matrix.shape[0] >= matrix.shape[1] else matrix.T
        if matrix.shape[1] > 1 and len(matrix) <= MAX_ASPECT_RATIO * matrix.shape[1] and matrix.any():
            energies, vectors = np.linalg.eigh(matrix.T.astype(np.float64) @ matrix)
            factors = np.sqrt((1 + damping) / (energies / energies[-1] + damping))
            matrix[:] = matrix @ (vectors * factors @ vectors.T)
