"""A bounded history of samples of the parameters, which is dense in the recent past. No I/O."""

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray

CAPACITY = 256
_HULL_ITERATION_COUNT = 300


def create_point_type(sample_size: int) -> np.dtype[np.void]:
    return np.dtype(
        [
            ("time", "<i8"),  # Counts the points that were ever added.
            ("parent_hash", "<u4"),  # Of the sample that preceded this one.
            ("step_length", "<f4"),  # Of the longest training step near this point.
            ("values", "<f4", (sample_size,)),
        ]
    )


class Trail:
    def __init__(self, sample_size: int, points: NDArray[np.void] | None = None) -> None:
        """`points` are those of an earlier trail."""
        self._storage = np.zeros(CAPACITY, create_point_type(sample_size))
        self._count = 0 if points is None else len(points)
        if points is not None:
            self._storage[: self._count] = points
        self.time = int(self.points["time"].max(initial=0))

    @property
    def points(self) -> NDArray[np.void]:
        """A writable view, in no order."""
        return self._storage[: self._count]

    def find_copies(self, values: FloatArray, index: int) -> NDArray[np.void]:
        """Return the points that equal `values`. The search is fast if few of them equal it at `index`."""
        candidates = self.points[self.points["values"][:, index] == values[index]]
        copies: NDArray[np.void] = candidates[(candidates["values"] == values).all(1)]
        return copies

    def add_point(self, values: FloatArray, parent_hash: int = 0) -> None:
        """A full trail drops the point that leaves the smallest gap relative to its age."""
        index, self.time = self._count, self.time + 1
        if index == CAPACITY:
            order = np.argsort(times := self._storage["time"])
            times = times[order]
            index = order[1 + np.argmin((times[2:] - times[:-2]) / (self.time - times[1:-1]))]
        else:
            self._count += 1
        self._storage[index] = self.time, parent_hash, 0, values


def compute_distances(points: FloatArray, values: FloatArray) -> FloatArray:
    differences = points - values
    distances: FloatArray = np.sqrt(np.einsum("ij,ij->i", differences, differences))
    return distances


def compute_hull_distance(points: FloatArray, values: FloatArray) -> float:
    """Return the distance from `values` to the nearest weighted average of `points`, by the Frank-Wolfe method."""
    differences = (points - values).astype(np.float64)
    products = differences @ differences.T
    index = np.argmin(products.diagonal())
    gradient, square = products[index], products[index, index]
    for _ in range(_HULL_ITERATION_COUNT):
        index = np.argmin(gradient)
        if (gap := square - gradient[index]) <= 1e-3 * square:
            break
        curvature = square - 2 * gradient[index] + products[index, index]
        share = min(1.0, gap / curvature) if curvature > 0 else 1.0
        gradient = (1 - share) * gradient + share * products[index]
        square += share * (share * curvature - 2 * gap)
    return float(np.sqrt(max(square, 0.0)))
