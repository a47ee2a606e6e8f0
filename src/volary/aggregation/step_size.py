"""The server learning rate and the staleness discount (journal/step-size.md)."""

import numpy as np

from volary.aggregation.arithmetic import compute_median
from volary.aggregation.kernels import Table

INITIAL_LEARNING_RATE = 3.0
FINAL_LEARNING_RATE = 1.2
ANNEALING_ROUNDS = 15.0
"""The rate is then halfway between the two."""
MAX_MEDIAN_AGE = 0.4
"""In rounds, like the next. Beyond it, the largest stable rate falls with the square of the buffer's median age, and
beyond one round in proportion to it (journal/bugs/unsynchronized-loop-oscillates.md)."""
MAX_UNDISCOUNTED_AGE = 1.5
"""Above the age of a synchronizing trainer's update on the slowest link."""


def compute_learning_rate(elapsed_rounds: float, ages: Table) -> float:
    """Return the step per round, in merged updates. `ages` are the rounds since each update's work was last rebased."""
    rate = FINAL_LEARNING_RATE + (INITIAL_LEARNING_RATE - FINAL_LEARNING_RATE) / (1 + elapsed_rounds / ANNEALING_ROUNDS)
    age = max(compute_median(ages), MAX_MEDIAN_AGE)
    return rate * (MAX_MEDIAN_AGE / age) * (MAX_MEDIAN_AGE / min(age, 1.0))


def compute_staleness_discounts(ages: Table, max_age: float = MAX_UNDISCOUNTED_AGE) -> Table:
    return max_age / np.maximum(ages, max_age)
