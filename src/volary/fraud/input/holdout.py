"""Which records train, which are held out, and which wait.

Invariant: a record trains only if it is not reserved, and is held out only if it is. A record is reserved by a hash of
its features and by its time, so files, row order and labels do not matter. See journal/holdout-split.md.
"""

from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.fraud.input.dataset import Dataset, Label, Labels
from volary.fraud.input.schema import mix_bits

Fingerprints: TypeAlias = NDArray[np.uint64]
Times: TypeAlias = NDArray[np.int32]
"""Minutes since 1970."""

DEFAULT_HOLDOUT_FRACTION = 0.1
WINDOW_RESERVED_SHARE = 0.5
"""Of the records in and after the window. The others teach new patterns at once."""
NEWEST_COPY_COUNT = 4
"""How many more times the newest records train."""
MISSING_TIME = -(2**31)
UNLIMITED_TIME = 2**31 - 1

_STEPS_PER_UNIT = 1024
"""Numbers count to about 0.1%, so that storing them as float32 or with fewer digits rarely changes a fingerprint."""
_MISSING_STEP = 2**24


def compute_fingerprints(dataset: Dataset, column_indices: list[int] | None = None) -> Fingerprints:
    """Hash the features of each record. The result must be the same in every release."""
    steps = np.nan_to_num(np.rint(dataset.numeric * _STEPS_PER_UNIT), copy=False, nan=_MISSING_STEP)
    words = np.concatenate([steps.astype(np.int32).view(np.uint32), dataset.categorical], axis=1, dtype=np.uint64)
    if column_indices is not None:
        words = words.take(column_indices, axis=1)
    factors = mix_bits(np.arange(1, words.shape[1] + 2, dtype=np.uint64)) | np.uint64(1)
    return mix_bits(words @ factors[1:] + factors[0])


def is_member(values: Fingerprints, sorted_values: Fingerprints) -> NDArray[np.bool_]:
    if not len(sorted_values):
        return np.zeros(len(values), np.bool_)
    order, result = values.argsort(), np.empty(len(values), np.bool_)
    values = values.take(order)  # A search for sorted values misses the cache far less often.
    result[order] = sorted_values.take(sorted_values.searchsorted(values), mode="clip") == values
    return result


class RecordKeys(NamedTuple):
    """All that the split needs to know about records."""

    fingerprints: Fingerprints
    times: Times
    labels: Labels


class TimeWindow(NamedTuple):
    recent_start: int
    """Records from this time on train without their identifiers, which would reveal the window's fraud episodes."""
    start: int
    """The holdout is drawn from this time up to `HoldoutSplit.mature_end`."""


class PendingShares(NamedTuple):
    """By period, the share of the pending records that train as legitimate, as the confirmed frauds' counterpart."""

    starts: Times
    shares: NDArray[np.float64]

    def select_records(self, keys: RecordKeys) -> NDArray[np.bool_]:
        shares = np.append(0, self.shares).take(self.starts.searchsorted(keys.times, "right"))
        return np.asarray(mix_bits(keys.fingerprints) < shares * 2.0**64)


class Roles(NamedTuple):
    is_reserved: NDArray[np.bool_]
    is_held_out: NDArray[np.bool_]
    is_training: NDArray[np.bool_]


@dataclass(frozen=True)
class HoldoutSplit:
    fraction: float = DEFAULT_HOLDOUT_FRACTION
    trained_fingerprints: Fingerprints = field(default_factory=lambda: np.empty(0, np.uint64))
    """Sorted. Records that are not reserved, because an earlier split may have given them to training."""
    column_indices: list[int] | None = None
    """`FeatureSchema.list_holdout_indices`. None selects every column."""
    window: TimeWindow | None = None
    """None reserves `fraction` of all records, whatever their time."""
    mature_end: int = UNLIMITED_TIME
    """From this time on, a record that is labelled legitimate may still be reported as fraud."""
    pending_shares: PendingShares | None = None
    """Its periods are after `mature_end`."""

    def assign_roles(self, keys: RecordKeys) -> Roles:
        share = self.fraction if self.window is None else WINDOW_RESERVED_SHARE
        is_reserved = keys.fingerprints < np.uint64(int(share * 2**64))
        if self.window is not None:
            is_reserved &= keys.times >= self.window.start
        if len(self.trained_fingerprints):
            is_reserved[is_reserved] = ~is_member(keys.fingerprints[is_reserved], self.trained_fingerprints)
        is_final = (keys.labels != np.uint8(Label.UNKNOWN)) & (keys.times < self.mature_end)
        is_usable = is_final | (keys.labels == np.uint8(Label.FRAUD))
        if self.pending_shares is not None and not is_usable.all():
            is_usable |= self.pending_shares.select_records(keys)
        return Roles(is_reserved, is_reserved & is_final, ~is_reserved & is_usable)

    def is_held_out(self, dataset: Dataset) -> NDArray[np.bool_]:
        """For records without times."""
        fingerprints = compute_fingerprints(dataset, self.column_indices)
        times = np.full(len(dataset), MISSING_TIME, np.int32)
        return self.assign_roles(RecordKeys(fingerprints, times, dataset.labels.view(np.uint8))).is_held_out
