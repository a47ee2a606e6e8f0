"""Where labels are mature and where the holdout's window lies, from the records' times alone (no clock, no I/O).

See journal/holdout-split.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from volary.fraud.input.dataset import Label, Labels
from volary.fraud.input.holdout import (
    MISSING_TIME,
    UNLIMITED_TIME,
    WINDOW_RESERVED_SHARE,
    PendingShares,
    Times,
    TimeWindow,
)

DEFAULT_MATURITY_DAYS = 120
"""The card networks' usual limit for a dispute."""
MAX_MATURITY_DAYS = 3650
MAX_SAMPLE_COUNT = 2_000_000
MISSING_TIMES_PROBLEM = "`label_maturity_days` needs a `time_column` in which most records have a date"

_DAY = 24 * 60
_NEWEST_QUANTILE = 0.999
"""Not the maximum, which one wrong date would move."""
_MAX_DAYS_AHEAD = 5 * 365
"""Of the 90th percentile. A later time is a placeholder, such as 9999-12-31, or a mistake."""
_PENDING_PERIOD_DAYS = 7
_MIN_MATURE_SHARE = 0.25
_TAIL_DAYS = (7, 30)
"""Whole weeks, or nearly, since the fraud rate depends on the hour and the weekday."""
_MIN_DEFICIT_DEVIATIONS = 3.5
_BIN_COUNT = 100
_UNLABELLED_SHARE_TOLERANCE = 0.05
_MAX_WINDOW_SHARE = 1 / 3
_MAX_WINDOW_DAYS = 28
"""Also of the gap before it. Banks with long histories of different lengths thus hold out the same weeks."""
_MIN_WINDOW_FRAUD_COUNT = 400


@dataclass(frozen=True)
class Timeline:
    """A uniform sample of the records that have a time, sorted by it."""

    times: Times
    labels: Labels
    stride: int
    """Records per sampled record."""

    @property
    def newest_time(self) -> int:
        return _get_newest_time(self.times)

    def has_short_history(self) -> bool:
        """Return whether the default maturity period would cover most legitimate records."""
        times = self.times[self.labels == Label.LEGITIMATE]
        mature_count = np.count_nonzero(times < self.newest_time - DEFAULT_MATURITY_DAYS * _DAY)
        return bool(mature_count < _MIN_MATURE_SHARE * len(times))

    def _has_fraud_deficit(self) -> bool:
        """Return whether the last days have under half the fraud rate of the older records, as pending labels cause."""
        is_labelled = (self.labels != Label.UNKNOWN) & (self.times < self._find_labelled_end())
        times, is_fraud = self.times[is_labelled], self.labels[is_labelled] == Label.FRAUD
        old_count = len(times) // 2
        for day_count in _TAIL_DAYS if old_count else ():
            if (start := int(np.count_nonzero(times <= _get_newest_time(times) - day_count * _DAY))) >= old_count:
                expected, actual = is_fraud[:old_count].mean() * (len(times) - start), is_fraud[start:].sum()
                if expected - actual > max(expected / 2, _MIN_DEFICIT_DEVIATIONS * math.sqrt(expected)):
                    return True
        return False

    def select_maturity_days(self, configured_days: float | None, is_default_waived: bool) -> float:
        """The default period is never waived if the last days lack frauds."""
        if configured_days is not None:
            return configured_days
        return 0 if is_default_waived and not self._has_fraud_deficit() else DEFAULT_MATURITY_DAYS

    def find_mature_end(self, maturity_days: float) -> int:
        """The period ends at the newest record, since the labels of an export are no newer than the export."""
        end = self.newest_time - round(maturity_days * _DAY) if maturity_days else UNLIMITED_TIME
        return max(MISSING_TIME + 1, min(end, self._find_labelled_end()))

    def _find_labelled_end(self) -> int:
        """Return the time after which more labels than usual are unknown, so that frauds are overrepresented."""
        starts = np.unique(self.times[:: math.ceil(len(self.times) / _BIN_COUNT)])
        bins = starts.searchsorted(self.times, "right") - 1
        legitimate_counts, unknown_counts = (
            np.bincount(bins[self.labels == label], minlength=len(starts))
            for label in (Label.LEGITIMATE, Label.UNKNOWN)
        )
        if not legitimate_counts.any():
            return UNLIMITED_TIME
        shares = np.where(legitimate_counts, unknown_counts / np.maximum(1, legitimate_counts + unknown_counts), np.inf)
        max_share = np.quantile(shares[legitimate_counts > 0], 0.25) + _UNLABELLED_SHARE_TOLERANCE
        return int([*starts[1:], UNLIMITED_TIME][np.flatnonzero(shares <= max_share)[-1]])

    def plan_pending_shares(self, mature_end: int) -> PendingShares | None:
        """Return the shares that give each week after `mature_end` the fraud rate of the final records.

        If its confirmed frauds trained alone, whatever is new in that week would be learned as a sign of fraud.
        """
        start = int(self.times.searchsorted(mature_end))
        legitimate_count, fraud_count = np.bincount(self.labels[:start], minlength=len(Label))[: Label.UNKNOWN]
        if not fraud_count or start == len(self.times):
            return None
        period = _PENDING_PERIOD_DAYS * _DAY
        indices = (self.times[start:].astype(np.int64) - mature_end) // period
        frauds = np.bincount(indices, self.labels[start:] == Label.FRAUD)
        shares = frauds * (legitimate_count / fraud_count) / np.maximum(1, np.bincount(indices) - frauds)
        return PendingShares((mature_end + period * np.arange(len(shares))).astype(np.int32), shares)

    def plan_window(self, fraction: float, mature_end: int) -> TimeWindow | None:
        """Return the newest mature records as the window, after a gap of as many. None: the times order too few."""
        is_final = (self.labels != Label.UNKNOWN) & (self.times < mature_end)
        times, fraud_times = self.times[is_final], self.times[is_final & (self.labels == Label.FRAUD)]
        count = int(len(times) * min(fraction / WINDOW_RESERVED_SHARE, _MAX_WINDOW_SHARE))
        # Within one day, as with times that have a placeholder date, a window would select by the hour, a feature.
        if not count or times[-count] == times[0] or int(times[-1]) - int(times[0]) < _DAY:
            return None
        start, fraud_count = int(times[-count]), math.ceil(_MIN_WINDOW_FRAUD_COUNT / self.stride)
        if len(fraud_times) >= fraud_count:
            start = max(start, min(_get_newest_time(times) - _MAX_WINDOW_DAYS * _DAY, int(fraud_times[-fraud_count])))
        return TimeWindow(max(int(times[-2 * count]), start - _MAX_WINDOW_DAYS * _DAY, int(times[0]) + 1), start)


def _get_newest_time(sorted_times: Times) -> int:
    return int(sorted_times[int(_NEWEST_QUANTILE * (len(sorted_times) - 1))])


def create_timeline(times: Times, labels: Labels, stride: int = 1) -> Timeline | None:
    """Return None unless most records have a time."""
    rows = np.flatnonzero(times != MISSING_TIME)
    rows = rows[times[rows].argsort()]
    if len(rows):
        rows = rows[times[rows] <= np.int64(times[rows[len(rows) * 9 // 10]]) + _MAX_DAYS_AHEAD * _DAY]
    return Timeline(times[rows], labels[rows], stride) if 2 * len(rows) > len(times) else None
