"""k-means clustering."""

import numpy as np
from numpy.typing import NDArray

CLUSTERING_ITERATION_COUNT = 10


def cluster_rows(points: NDArray[np.floating], cluster_count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return each row's k-means cluster."""
    centers = points[rng.choice(len(points), cluster_count)]
    for _ in range(CLUSTERING_ITERATION_COUNT):
        clusters: NDArray[np.intp] = (np.square(centers).sum(axis=1) - 2 * points @ centers.T).argmin(axis=1)
        for cluster in np.unique(clusters):
            centers[cluster] = points[clusters == cluster].mean(axis=0)
    return clusters
