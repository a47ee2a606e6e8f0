"""k-means clustering."""

import numpy as np
from numpy.typing import NDArray

CLUSTERING_ITERATION_COUNT = 10


def cluster_rows(points: NDArray[np.floating], cluster_count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return each row's k-means cluster. An empty cluster keeps its center."""
    centers = points[rng.choice(len(points), cluster_count)]
    indicators = np.eye(cluster_count, dtype=points.dtype)
    clusters: NDArray[np.intp] = np.full(len(points), -1)
    for _ in range(CLUSTERING_ITERATION_COUNT):
        previous_clusters = clusters
        clusters = (np.square(centers).sum(axis=1) - points.dot(2 * centers.T)).argmin(axis=1)
        if (clusters == previous_clusters).all():
            break
        sizes = np.bincount(clusters, minlength=cluster_count)[:, None]
        np.divide(indicators.take(clusters, axis=0).T.dot(points), sizes, out=centers, where=sizes > 0)
    return clusters
