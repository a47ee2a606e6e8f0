"""Random numbers that an attacker cannot predict: a ChaCha20 key stream, with a new key from the system in each call.

No state outlives a call, so no seed, fork or restored snapshot of an idle process repeats the numbers.
"""

import os

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms
from numpy.typing import NDArray

_CHUNK_SIZE = 1 << 16


def draw_uniform(count: int) -> NDArray[np.float64]:
    """Return `count` multiples of 2**-53 in (0, 1]."""
    encryptor = Cipher(algorithms.ChaCha20(os.urandom(32), bytes(16)), mode=None).encryptor()
    words = np.frombuffer(encryptor.update(bytes(8 * count)), np.uint64)
    return np.asarray(((words >> np.uint64(11)).view(np.int64) + 1) * 2.0**-53, np.float64)


def add_gaussian_noise(values: NDArray[np.float32], deviation: float) -> None:
    """Change the one-dimensional `values` in place, by the Box-Muller transform.

    The sum has 53 bits and is rounded to 24, so its low bits do not show which value the noise was added to.
    """
    for start in range(0, len(values), _CHUNK_SIZE):
        chunk = values[start : start + _CHUNK_SIZE]
        radii, angles = draw_uniform(len(chunk) + len(chunk) % 2).reshape(2, -1)
        points = deviation * np.sqrt(-2 * np.log(radii)) * np.exp(2j * np.pi * angles)
        chunk[:] = chunk + points.view(np.float64)[: len(chunk)]
