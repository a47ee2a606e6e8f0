import os
import platform
import subprocess
import sys
from fractions import Fraction

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.aggregation.matrices import round_operand
from volary.aggregation.shard import Shard
from volary.aggregation.spectrum import MAX_AMPLIFICATION, flatten_spectra
from volary.codec.layout import Layout

pytestmark = pytest.mark.integration

CORE_TYPES = {"x86_64": ("Nehalem", "Sandybridge"), "aarch64": ("ARMV8", "CORTEXA57")}
HASH_SCRIPT = """
import sys, numpy as np
from volary.aggregation.shard import Shard
from volary.aggregation.spectrum import flatten_spectra
from volary.codec.layout import Layout
from volary.protocol.encoding import compute_hash
layout = Layout([("small", (90, 33)), ("wide", (200, 700)), ("tall", (900, 10, 30))])
integers = np.arange(layout.size) ** 2 % 1009 % (5 + np.arange(layout.size) % 300) - 20
change = integers.astype(np.float32) / np.float32(7)
flatten_spectra(Shard(layout, thread_count=int(sys.argv[1])), change, b"seed")
print(compute_hash((change + np.float32(0)).tobytes()))
"""


def flatten_matrix(matrix):
    change = matrix.astype(np.float32).ravel()
    flatten_spectra(Shard(Layout([("weight", matrix.shape)])), change)
    return change.reshape(matrix.shape).astype(np.float64)


def measure_error(matrix):
    """Relative to the definition, computed by a singular value decomposition."""
    left, values, right = np.linalg.svd(matrix, full_matrices=False)
    damping = MAX_AMPLIFICATION**-2
    expected = left * (values * np.sqrt((1 + damping) / ((values / values[0]) ** 2 + damping))) @ right
    return np.linalg.norm(flatten_matrix(matrix) - expected) / np.linalg.norm(expected)


@pytest.mark.parametrize(
    ("exponent", "subspace_tolerance"), [(0, 0.01), (0.25, 0.15), (0.5, 0.07), (1, 0.01), (2, 0.01)]
)
@pytest.mark.parametrize("shape", [(2, 3), (300, 128), (250, 400)])
def test_flattening_matches_its_definition(shape, exponent, subspace_tolerance):
    tolerance = subspace_tolerance if min(shape) > 128 else 0.01
    left, values, right = np.linalg.svd(np.random.default_rng(0).standard_normal(shape), full_matrices=False)
    assert measure_error(left / np.arange(1, len(values) + 1) ** exponent @ right) < tolerance


@settings(max_examples=40, derandomize=True, deadline=None, database=None)
@given(st.sampled_from([4, 129, 200]), st.integers(4, 200), st.integers(1, 5), st.integers(-120, 100), st.booleans())
def test_flattening_accepts_any_rank_and_magnitude(row_count, column_count, rank, exponent, is_sparse):
    rng = np.random.default_rng(0)
    matrix = rng.standard_normal((row_count, rank)) @ rng.standard_normal((rank, column_count))
    if is_sparse:
        matrix[rank:], matrix[:, rank:] = 0, 0
        assert not flatten_matrix(matrix)[matrix == 0].any()
    assert measure_error(np.ldexp(matrix, exponent)) < 0.02


def test_tables_vectors_state_and_zero_matrices_are_unchanged():
    shapes = {"zero": (200, 200), "table": (999, 4), "bias": (9,), "scalar": (), "empty": (0, 3), "a:state": (5, 5)}
    layout = Layout(shapes.items())
    change = np.random.default_rng(0).standard_normal(layout.size, np.float32)
    change[layout.slices[0]] = 0
    flatten_spectra(Shard(layout), flattened := change.copy())
    assert np.array_equal(flattened, change)


@pytest.mark.parametrize("term_count", [1, 2, 128, 2048, 5000])
def test_product_of_rounded_operands_is_exact(term_count):
    left, right = round_operand(np.random.default_rng(0).uniform(0.99, 1, (2, term_count)), term_count)
    assert Fraction(left @ right) == sum(Fraction(x) * Fraction(y) for x, y in zip(left, right, strict=True))


@pytest.mark.parametrize(
    ("thread_count", "core_type"), list(enumerate([*CORE_TYPES.get(platform.machine(), ()), ""], 1))
)
def test_bytes_do_not_depend_on_the_blas_kernel_or_thread_count(thread_count, core_type):
    variables = {"OPENBLAS_NUM_THREADS": str(thread_count), "OPENBLAS_CORETYPE": core_type}
    command = [sys.executable, "-c", HASH_SCRIPT, str(thread_count)]
    output = subprocess.check_output(command, env=os.environ | variables, text=True)
    assert output[:16] == "dfcb78a92cb5d285"
