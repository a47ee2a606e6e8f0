"""Records that trained under a wrong, early date, and that a corrected file has moved into the holdout's window."""

from collections.abc import Callable, Iterable

import numpy as np

from volary.fraud.input.holdout import Fingerprints, HoldoutSplit, RecordKeys, is_member
from volary.fraud.input.schema import mix_bits


def _hash_with_times(keys: RecordKeys, sorted_fingerprints: Fingerprints) -> tuple[Fingerprints, Fingerprints]:
    """For the records that `sorted_fingerprints` lists, return their fingerprints and a hash of each with its time."""
    rows = is_member(keys.fingerprints, sorted_fingerprints)
    return keys.fingerprints[rows], mix_bits(keys.fingerprints[rows]) + keys.times[rows].astype(np.uint64)


def find_redated_records(
    removed_keys: list[RecordKeys],
    split: HoldoutSplit,
    earlier_reserved: Fingerprints,
    read_keys: Callable[[], Iterable[RecordKeys]],
) -> Fingerprints:
    """Return the newly reserved records that a removed file had at a time at which no present file has them.

    `removed_keys` are records that could train. An equal record that is still at its time is another transaction.
    """
    empty = np.empty(0, np.uint64)
    if not removed_keys:
        return empty
    reserved = np.concatenate(
        [empty, *(keys.fingerprints[split.assign_roles(keys).is_reserved] for keys in read_keys())]
    )
    newly_reserved = np.sort(reserved[~is_member(reserved, earlier_reserved)])
    matches = [_hash_with_times(keys, newly_reserved) for keys in removed_keys]
    fingerprints, hashes = map(np.concatenate, zip(*matches, strict=True))
    if not len(candidates := np.unique(fingerprints)):
        return empty
    present_hashes = np.concatenate([_hash_with_times(keys, candidates)[1] for keys in read_keys()])
    return np.unique(fingerprints[~np.isin(hashes, present_hashes)])
