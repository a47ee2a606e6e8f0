"""An exponential moving average of a rate."""

import math
import time

_TIME_CONSTANT_SECONDS = 0.1
"""About the duration of one update's pushes, so that downloads yield the link while those need it."""


class RateMeter:
    def __init__(self) -> None:
        self._rate = self._time = 0.0

    def add_amount(self, amount: float) -> None:
        self._rate, self._time = self.get_rate() + amount / _TIME_CONSTANT_SECONDS, time.monotonic()

    def get_rate(self) -> float:
        """Return the recent amount per second."""
        return self._rate * math.exp((self._time - time.monotonic()) / _TIME_CONSTANT_SECONDS)
