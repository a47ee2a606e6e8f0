"""Where labels are mature and where the holdout's window lies, from the records' times (no I/O).

See journal/holdout-split.md.
"""

import math
from dataclasses import dataclass
from datetime import date, timedelta
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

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
_MAX_FUTURE_SHARE = 0.9
"""If more records are dated after the clock, all dates are shifted or the clock is wrong, so it is ignored."""
_MIN_GAP_DAYS = 21
_MIN_GAP_RATIO = 10
_MIN_INNER_GAP_RATIO = 1.5
"""To the longest gap that has many records on both sides, as between periodic samples."""
_MIN_OLDER_SHARE = 0.1
_MAX_ISOLATED_DAYS = 14
_MAX_ISOLATED_SHARE = 0.25
_PENDING_PERIOD_DAYS = 7
_MIN_MATURE_SHARE = 0.25
_TAIL_DAYS = (7, 30)
"""Whole weeks, or nearly, since the fraud rate depends on the hour and the weekday."""
_MIN_DEFICIT_DEVIATIONS = 3.5
_PENDING_DEFICIT_SHARE = 0.5
_LASTING_DEFICIT_SHARE = 0.25
_NEGLIGIBLE_DEFICIT_SHARE = 0.1
_MIN_RECOVERED_SHARE = 0.8
_BIN_COUNT = 100
_UNLABELLED_SHARE_TOLERANCE = 0.05
_MIN_LABELLED_RATIO = 0.5
_MIN_CONSTANT_BIN_COUNT = 2
_MAX_FRAUD_EXCESS = 1.25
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
    max_valid_time: int
    """Later records count as misdated, and are not in the sample."""
    max_clock_time: int
    """No correct time is later, in any time zone. UNLIMITED_TIME if the clock is ignored."""
    has_isolated_records: bool = False
    """Whether some count as misdated only because they follow a gap. They may also follow a real outage."""

    @property
    def newest_time(self) -> int:
        return _get_newest_time(self.times)

    def has_short_history(self) -> bool:
        """Return whether the default maturity period would cover most legitimate records."""
        times = self.times[self.labels == Label.LEGITIMATE]
        mature_count = np.count_nonzero(times < self.newest_time - DEFAULT_MATURITY_DAYS * _DAY)
        return bool(mature_count < _MIN_MATURE_SHARE * len(times))

    def _count_tail_frauds(self) -> list[tuple[float, int]]:
        """For each of _TAIL_DAYS, return the fraud count that the older records' rate predicts, and the actual one."""
        is_labelled = (self.labels != Label.UNKNOWN) & (self.times < self.labelled_end)
        times, is_fraud = self.times[is_labelled], self.labels[is_labelled] == Label.FRAUD
        old_count, counts = len(times) // 2, []
        for day_count in _TAIL_DAYS if old_count else ():
            if (start := int(np.count_nonzero(times <= _get_newest_time(times) - day_count * _DAY))) >= old_count:
                counts.append((float(is_fraud[:old_count].mean()) * (len(times) - start), int(is_fraud[start:].sum())))
        return counts

    def has_fraud_deficit(self, min_share: float = _PENDING_DEFICIT_SHARE) -> bool:
        """Return whether the last days lack over `min_share` of the usual frauds, as pending labels cause."""
        return any(
            expected - actual > max(min_share * expected, _MIN_DEFICIT_DEVIATIONS * math.sqrt(expected))
            for expected, actual in self._count_tail_frauds()
        )

    def may_have_pending_labels(self) -> bool:
        """Return whether the last days have a large deficit of frauds, or each of _TAIL_DAYS a smaller one."""
        deficits = [actual < (1 - _LASTING_DEFICIT_SHARE) * count for count, actual in self._count_tail_frauds()]
        is_lasting = sum(deficits) == len(_TAIL_DAYS)
        return self.has_fraud_deficit(_LASTING_DEFICIT_SHARE if is_lasting else _PENDING_DEFICIT_SHARE)

    def has_usual_fraud_rate(self) -> bool:
        """Return whether the last days have enough frauds to show a deficit, and show none."""
        min_count = (_MIN_DEFICIT_DEVIATIONS / _PENDING_DEFICIT_SHARE) ** 2
        is_testable = any(expected >= min_count for expected, _ in self._count_tail_frauds())
        return is_testable and not self.has_fraud_deficit(_NEGLIGIBLE_DEFICIT_SHARE)

    def has_recovered_fraud_rate(self) -> bool:
        """Return whether the last days have about the usual fraud count. An insignificant deficit is no evidence."""
        counts = self._count_tail_frauds()
        return bool(counts) and all(actual >= _MIN_RECOVERED_SHARE * expected for expected, actual in counts)

    def find_period_start(self, maturity_days: float) -> int:
        """The period ends at the newest record, since the labels of an export are no newer than the export."""
        return self.newest_time - round(maturity_days * _DAY)

    def find_mature_end(self, maturity_days: float) -> int:
        end = self.find_period_start(maturity_days) if maturity_days else UNLIMITED_TIME
        return max(MISSING_TIME + 1, min(end, self.labelled_end))

    @cached_property
    def labelled_end(self) -> int:
        """The time from which unknown labels are pending, so that the known ones overrepresent frauds.

        A higher share of unknown labels that does not distort the fraud rate, as of declined payments, ends nothing.
        """
        starts = np.unique(self.times[:: math.ceil(len(self.times) / _BIN_COUNT)])
        bins = starts.searchsorted(self.times, "right") - 1
        legitimate_counts, fraud_counts, unknown_counts = (
            np.bincount(bins[self.labels == label], minlength=len(starts)) for label in Label
        )
        if not legitimate_counts.any():
            return UNLIMITED_TIME
        shares = legitimate_counts / np.maximum(1, legitimate_counts + unknown_counts)
        usual_share = np.quantile(shares[legitimate_counts > 0], 0.75)
        is_usual = (legitimate_counts > 0) & (shares >= usual_share - _UNLABELLED_SHARE_TOLERANCE)
        if (index := np.flatnonzero(is_usual)[-1] + 1) == len(starts):
            return UNLIMITED_TIME
        end_index = len(starts)
        if shares[-1] < (min_share := _MIN_LABELLED_RATIO * usual_share):
            end_index = index + _count_constant_shares(shares[index:], min_share)
        usual_odds = fraud_counts[:index].sum() / legitimate_counts[:index].sum()
        unusual_bins = slice(index, end_index)
        is_distorted = (
            usual_share > _MAX_FRAUD_EXCESS * shares[end_index - 1]
            and fraud_counts[unusual_bins].sum()
            > _MAX_FRAUD_EXCESS * usual_odds * legitimate_counts[unusual_bins].sum()
        )
        if is_distorted and starts[index] > self.find_period_start(DEFAULT_MATURITY_DAYS):
            return int(starts[index])
        return int(starts[end_index]) if end_index < len(starts) else UNLIMITED_TIME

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


def _count_constant_shares(shares: NDArray[np.float64], min_share: float) -> int:
    """Return how many leading `shares` keep one level of at least `min_share`, or 0 if they fall steadily."""
    shares = shares[: np.flatnonzero(shares >= min_share).max(initial=-1) + 1]
    if len(shares) < _MIN_CONSTANT_BIN_COUNT:
        return 0
    older_share, newer_share = map(np.median, np.array_split(shares, 2))
    if older_share - newer_share > _UNLABELLED_SHARE_TOLERANCE or newer_share < min_share:
        return 0
    return int(np.flatnonzero(shares >= newer_share - _UNLABELLED_SHARE_TOLERANCE)[-1]) + 1


def _get_newest_time(sorted_times: Times) -> int:
    return int(sorted_times[int(_NEWEST_QUANTILE * (len(sorted_times) - 1))])


def format_day(time: int) -> str:
    return str(date(1970, 1, 1) + timedelta(max(0, time // _DAY)))


def _find_isolated_start(sorted_times: Times) -> int:
    """Return the index from which a few days' records follow a long gap, as a wrong year or month causes."""
    days, starts, counts = np.unique(sorted_times // _DAY, return_index=True, return_counts=True)
    if not len(gaps := np.diff(days)):
        return len(sorted_times)
    max_count = min(_MAX_ISOLATED_DAYS * float(np.median(counts)), _MAX_ISOLATED_SHARE * len(sorted_times))
    is_last = len(sorted_times) - starts[1:] < max_count
    inner_gap = gaps[~is_last & (starts[1:] >= _MIN_OLDER_SHARE * len(sorted_times))].max(initial=0)
    min_gap = max(_MIN_GAP_DAYS, _MIN_GAP_RATIO * float(np.median(gaps)), _MIN_INNER_GAP_RATIO * inner_gap)
    is_isolated = is_last & (gaps > min_gap)
    return int(starts[1:][is_isolated].min(initial=len(sorted_times)))


def create_timeline(times: Times, labels: Labels, stride: int, unix_time: float) -> Timeline | None:
    """Return None unless most records have a time. The clock, `unix_time`, serves only to detect wrong dates."""
    rows = np.flatnonzero(times != MISSING_TIME)
    if 2 * len(rows) <= len(times):
        return None
    rows = rows[times[rows].argsort()]
    sorted_times, max_clock_time = times[rows], int(unix_time // 60) + _DAY
    if np.mean(sorted_times > max_clock_time) > _MAX_FUTURE_SHARE:
        max_clock_time = UNLIMITED_TIME
    max_time = min(max_clock_time, int(sorted_times[len(rows) * 9 // 10]) + _MAX_DAYS_AHEAD * _DAY)
    sorted_times = sorted_times[sorted_times <= max_time]
    if is_isolated := (count := _find_isolated_start(sorted_times)) < len(sorted_times):
        max_time = int(sorted_times[count - 1]) + _MIN_GAP_DAYS * _DAY
    return Timeline(sorted_times[:count], labels[rows[:count]], stride, max_time, max_clock_time, is_isolated)
