"""Non-IID division of one table among banks: each cluster of rows is dealt in uneven proportions."""

import numpy as np
from numpy.typing import NDArray

CONCENTRATION = 0.5


def deal_clusters(clusters: NDArray[np.intp], bank_count: int, rng: np.random.Generator) -> NDArray[np.intp]:
    """Return each row's bank. The banks' shares of each cluster are drawn from a Dirichlet distribution."""
    banks = np.empty(len(clusters), np.intp)
    for cluster in np.unique(clusters):
        is_member = clusters == cluster
        banks[is_member] = rng.choice(bank_count, is_member.sum(), p=rng.dirichlet([CONCENTRATION] * bank_count))
    return banks
