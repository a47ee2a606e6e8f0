"""Selects the categories whose embedding rows an update may have (journal/category-support.md).

Invariant: a category is supported if it has enough distinct frauds at the trainer, or is frequent among the
legitimate records. The row of any other category is absent from the updates, whether it had no fraud or a few.
"""

import numpy as np
from numpy.typing import NDArray

FRAUD_COUNT_RANGE = (5, 10)
"""A category needs FREQUENT_SHARE of the trainer's frauds, within this. A small trainer would otherwise teach none."""
FREQUENT_SHARE = 0.01
"""A category is frequent at this share of the legitimate records, or where enough frauds are expected."""


def find_supported_entries(
    categories: NDArray[np.integer],
    labels: NDArray[np.bool_],
    distinct_fraud_rows: NDArray[np.integer],
    fraud_keys: NDArray[np.integer] | None = None,
) -> NDArray[np.bool_]:
    """Return a mask shaped like `categories`, which is indexed [record, column].

    `fraud_keys` has one value for each of `distinct_fraud_rows`. Frauds with equal keys count once for a category.
    """
    key_indices = (
        np.arange(len(distinct_fraud_rows)) if fraud_keys is None else np.unique(fraud_keys, return_inverse=True)[1]
    )
    mask, is_legitimate = np.empty(categories.shape, np.bool_), ~labels
    min_count = int(np.clip(FREQUENT_SHARE * len(distinct_fraud_rows), *FRAUD_COUNT_RANGE))
    share = min(FREQUENT_SHARE, min_count / max(1, len(distinct_fraud_rows)))
    frequent_count = max(min_count, share * int(is_legitimate.sum()))
    for index, column in enumerate(categories.T):
        values, inverse = np.unique(column, return_inverse=True)
        fraud_values = np.unique(key_indices * len(values) + inverse[distinct_fraud_rows]) % max(1, len(values))
        is_supported = np.bincount(fraud_values, minlength=len(values)) >= min_count
        is_supported |= np.bincount(inverse[is_legitimate], minlength=len(values)) >= frequent_count
        mask[:, index] = is_supported.take(inverse)
    return mask
