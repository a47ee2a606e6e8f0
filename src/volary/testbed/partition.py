"""Non-IID division of one table among banks: cluster the rows, then deal each cluster in uneven proportions."""

import numpy as np
from numpy.typing import NDArray

CLUSTERING_ITERATION_COUNT = 10
CONCENTRATION = 0.5


def cluster_rows(points: NDArray[np.floating], cluster_count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return each row's k-means cluster."""
    centers = points[rng.choice(len(points), cluster_count)]
    for _ in range(CLUSTERING_ITERATION_COUNT):
        clusters: NDArray[np.intp] = (np.square(centers).sum(axis=1) - 2 * points @ centers.T).argmin(axis=1)
        for cluster in np.unique(clusters):
            centers[cluster] = points[clusters == cluster].mean(axis=0)
    return clusters


def deal_clusters(clusters: NDArray[np.intp], bank_count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return each row's bank. The banks' shares of each cluster are drawn from a Dirichlet distribution."""
    banks = np.empty(len(clusters), np.intp)
    for cluster in np.unique(clusters):
        is_member = clusters == cluster
        banks[is_member] = rng.choice(bank_count, is_member.sum(), p=rng.dirichlet([CONCENTRATION] * bank_count))
    return banks
