"""How often each trainer submits, relative to a typical trainer. Nothing here depends on a trainer's claims."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import sum_in_order
from volary.aggregation.kernels import Table
from volary.aggregation.state import RuleState

ROUND_LENGTH_RATE = 0.3
MAX_ROUND_SHARE = 0.5


class Arrivals(NamedTuple):
    clock: int
    round_length: float
    intervals: Table
    """Rounds since each trainer's previous update. For its first: since version 0, and at least 1."""

    @property
    def round_share(self) -> float:
        """The time that this buffer stands for, in rounds. The cap keeps a step on a backlog stable."""
        return min(MAX_ROUND_SHARE, len(self.intervals) / self.round_length)

    @property
    def masses(self) -> Table:
        """Each update's share of one vote. A trainer has one vote per round, however often it submits."""
        return np.minimum(self.intervals, 1.0)


def measure_arrivals(state: RuleState, previous_clocks: NDArray[np.int64], byzantine_count: int) -> Arrivals:
    """The round length follows the mean interval without the `byzantine_count` shortest and longest."""
    update_count = len(previous_clocks)
    clock = state.clock + update_count
    intervals = np.where(previous_clocks > 0, clock - previous_clocks, state.round_length).astype(np.float64)
    trimmed_count = max(byzantine_count, update_count // 4)
    typical_intervals = np.sort(intervals)[trimmed_count : update_count - trimmed_count]
    typical_interval = float(sum_in_order(typical_intervals)) / len(typical_intervals)
    round_length = state.round_length + ROUND_LENGTH_RATE * (typical_interval - state.round_length)
    elapsed_rounds = (clock - previous_clocks) / round_length
    min_intervals = np.where(previous_clocks > 0, 0.0, 1.0)
    return Arrivals(clock, round_length, np.maximum(elapsed_rounds, min_intervals))
