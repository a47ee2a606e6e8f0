"""A token bucket of the seconds that a trainer may spend on holdout scoring."""

REFILL_RATE = 0.06
"""Seconds per second. With the initial balance and one call's overrun, that is at most 8% from 10 minutes on."""
MIN_CAPACITY_SECONDS = 5.0

_MAX_UNCONFIRMED_CALL_SECONDS = 10.0


class ScoringBudget:
    """A call may start while the balance is not negative, so each overrun is repaid before the next call."""

    def __init__(self, now: float) -> None:
        self._capacity_seconds = self._balance_seconds = MIN_CAPACITY_SECONDS
        self._update_time = now
        self._previous_call_seconds = 0.0

    def is_exhausted(self, now: float) -> bool:
        return self._compute_balance(now) < 0

    def can_cover(self, seconds: float, now: float) -> bool:
        """A full bucket covers any duration. Evaluations that fit in one call need no balance in advance."""
        is_short = self._capacity_seconds == MIN_CAPACITY_SECONDS
        return is_short or self._compute_balance(now) >= min(seconds, self._capacity_seconds)

    def has_surplus(self, now: float) -> bool:
        """Return whether the bucket is full, and no long evaluation needs its balance."""
        return self._capacity_seconds == MIN_CAPACITY_SECONDS and self._compute_balance(now) >= MIN_CAPACITY_SECONDS

    def set_capacity(self, evaluation_seconds: float) -> None:
        """An evaluation of this duration can be saved for. It then ends while the store still retains its version."""
        self._capacity_seconds = max(MIN_CAPACITY_SECONDS, evaluation_seconds)

    def charge_call(self, start_time: float, end_time: float) -> None:
        """A single long call may include a suspension of the process, which must not stop the reports for hours."""
        seconds = end_time - start_time
        charged_seconds = min(seconds, max(_MAX_UNCONFIRMED_CALL_SECONDS, self._previous_call_seconds))
        self._balance_seconds = self._compute_balance(start_time) - (1 - REFILL_RATE) * charged_seconds
        self._update_time, self._previous_call_seconds = end_time, seconds

    def _compute_balance(self, now: float) -> float:
        return min(self._balance_seconds + REFILL_RATE * (now - self._update_time), self._capacity_seconds)
