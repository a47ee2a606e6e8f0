import numpy as np
import pytest

from tests.support.slices import SLICED_LAYOUT
from volary.aggregation.shard import Shard
from volary.aggregation.sketches import Sketches, SlicedSketches
from volary.aggregation.voter_cosines import submit_voter_cosines

WIDTH = 2048


def create_sketches(rows, slice_units, thread_count=1):
    """`rows` is [slice, update, column]."""
    shard = Shard(SLICED_LAYOUT, len(rows), thread_count=thread_count, is_condensed=True)
    norms = np.maximum(np.linalg.norm(rows, axis=2, keepdims=True), 1e-9)
    parts = map(Sketches, np.rint(30_000 * rows / norms).astype(np.int16), slice_units)
    return SlicedSketches(shard, list(parts), rows.shape[2])


@pytest.mark.parametrize(("row_count", "voter_count"), [(1, 1), (7, 7), (9, 2), (131, 70), (300, 256)])
@pytest.mark.parametrize("width", [8, WIDTH])
def test_one_slice_has_the_bits_of_all_products(row_count, voter_count, width):
    rng = np.random.default_rng(row_count)
    rows = rng.standard_normal((1, row_count, width)) * (rng.random((1, row_count, 1)) < 0.9)
    sketches = create_sketches(rows, np.ldexp(1.0, rng.integers(-40, 40, (1, row_count))), thread_count=3)
    voters = np.sort(rng.permutation(row_count)[:voter_count])
    expected = sketches.submit_cosines(sketches.select_rows(voters))()
    assert submit_voter_cosines(sketches, voters, row_count)().tobytes() == expected.tobytes()


@pytest.mark.parametrize("cosine", [0, 0.02, 0.3, 0.8, 0.9, 0.99, 0.999])
@pytest.mark.parametrize("first_unit", [1, 1024], ids=["equal_slices", "one_large_slice"])
def test_rounding_error_is_below_that_of_the_sketches(cosine, first_unit):
    rng, row_count, voters = np.random.default_rng(0), 60, np.arange(1, 60, 2)
    common, noise = rng.standard_normal((4, 1, WIDTH)), rng.standard_normal((4, row_count, WIDTH))
    units = np.ones((4, row_count))
    units[0] = first_unit
    sketches = create_sketches(np.sqrt(cosine) * common + np.sqrt(1 - cosine) * noise, units)
    expected = sketches.submit_cosines(sketches.select_rows(voters))()
    errors = submit_voter_cosines(sketches, voters, row_count)() - expected
    sketch_error = (1 - cosine**2) / np.sqrt(WIDTH * (4 if first_unit == 1 else 1))
    assert np.sqrt(np.mean(errors**2)) < 0.6 * sketch_error + 2**-16


def test_copies_and_unrelated_updates_keep_their_exact_cosines():
    rows = np.zeros((4, 5, WIDTH))
    rows[:, 0, :100] = rows[:, 1, :100] = rows[:, 2, 100:200] = np.random.default_rng(0).standard_normal((4, 100))
    rows[:, 3] = -rows[:, 0]
    sketches = create_sketches(rows, np.outer([1, 2, 4, 64], [1, 8, 1, 1, 1]).astype(float))
    assert submit_voter_cosines(sketches, np.array([1]), 5)()[:, 0].tolist() == [1, 1, 0, -1, 0]
