"""Argument handling that both metadata back ends share."""

from collections.abc import Iterable, Sequence

from volary.store.metadata.interface import MAX_BATCH_SIZE, Transaction


def check_batch(transactions: Sequence[Transaction]) -> None:
    """Raise ValueError unless the results of `transactions` are independent of their order."""
    if len(transactions) > MAX_BATCH_SIZE:
        raise ValueError(f"the batch has {len(transactions)} transactions, the limit is {MAX_BATCH_SIZE}")
    writers: dict[str, int] = {}
    for index, transaction in enumerate(transactions):
        for key, _ in transaction.puts:
            if key in writers:
                raise ValueError(f"key {key!r} is written twice in one batch")
            writers[key] = index
    for index, transaction in enumerate(transactions):
        for comparison in transaction.comparisons:
            if writers.get(comparison.key, index) != index:
                raise ValueError(f"key {comparison.key!r} is compared and written by different transactions")


def compute_key_ranges(prefixes: Iterable[str]) -> list[tuple[bytes, bytes]]:
    """Return sorted, disjoint, half-open ranges of UTF-8 keys that cover exactly the keys under `prefixes`."""
    starts: list[bytes] = []
    for prefix in sorted(prefix.encode() for prefix in prefixes):
        if not starts or not prefix.startswith(starts[-1]):
            starts.append(prefix)
    # UTF-8 never contains the byte 0xff, and etcd refuses an empty key.
    return [(start or b"\0", start + b"\xff") for start in starts]
