"""The server learning rate and the staleness discount. No update can change the rate (journal/step-size.md)."""

import numpy as np

from volary.aggregation.kernels import Table

INITIAL_LEARNING_RATE = 3.0
FINAL_LEARNING_RATE = 1.2
ANNEALING_ROUNDS = 15.0
"""The rate is then halfway between the two."""
MAX_FRESH_ROUNDS = 0.8
"""The age of a synchronizing trainer's update on a slow link."""


def compute_learning_rate(elapsed_rounds: float) -> float:
    """Return the step per round, in merged updates."""
    return FINAL_LEARNING_RATE + (INITIAL_LEARNING_RATE - FINAL_LEARNING_RATE) / (1 + elapsed_rounds / ANNEALING_ROUNDS)


def compute_staleness_discounts(staleness: Table, round_share: float) -> Table:
    """Return weights inversely proportional to the age, as is the largest rate that is stable under that delay."""
    return MAX_FRESH_ROUNDS / np.maximum(staleness * round_share, MAX_FRESH_ROUNDS)
