"""Measures how far each update turns against its own trainer's earlier updates (journal/repayment.md).

Banks differ, so an honest trainer keeps asking for the same direction even at convergence. A negated update asks for
the opposite from its first buffer on, whichever public directions it omits.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, compute_trimmed_mean, divide_or_zero, sum_in_order
from volary.aggregation.evidence import TRIMMED_SHARE
from volary.aggregation.exchange import Arrays
from volary.aggregation.interface import RuleInput
from volary.aggregation.sketches import Sketches, SlicedSketches, submit_slice_sum
from volary.protocol.chain import Seal

DIRECTION_WIDTH = 256
DIRECTION_TYPE = np.dtype([("mean", "<f2", DIRECTION_WIDTH)])
"""The moving average of a trainer's unit sketches."""
MAX_TRAINER_COUNT = 64
"""A larger roster stores no directions, which bounds the record. There, a few trainers have little weight."""
MIN_TOLERATED_TURN = 0.1
"""A negated cosine with the mean. Honest updates have -0.2 to -0.8, and the sketch's standard error is 0.06."""
NOISE_NORM, FULL_NORM = 0.3, 0.5
"""The first is about that of a mean of unrelated sketches. A turn counts fully against a mean of the second norm."""
MAX_TYPICAL_NOISE_NORM = 0.36
"""The typical trainer's mean has 0.33 under privacy noise, and otherwise 0.4 to 0.8 from MEAN_ROUNDS on."""
TURN_PER_SQUARED_SPREAD = 8.0
"""Where all cosines are large, the updates span few dimensions, and honest ones turn too."""
MEAN_ROUNDS, HELD_MEAN_ROUNDS = 5.0, 150.0
VERSION_8_HELD_MEAN_ROUNDS = 50.0
"""A negated update then ends its own turn in about half of the runs (journal/joint-bound.md)."""
MAX_FOLLOWED_DEFICIT = 0.5
"""The share of the expected response that a trainer may lack. At this value, its held mean stands still."""


def has_directions(inputs: RuleInput) -> bool:
    """Under privacy noise, only the least noisy trainer follows an oscillation of the model, and so it turns."""
    return len(inputs.roster_trainers) <= MAX_TRAINER_COUNT and not inputs.is_private


def are_directions_noise(rows: NDArray[np.void], votes: Table, seal: Seal, elapsed_rounds: float) -> bool:
    """Whether most trainers send noise, as under their own privacy policies. It hides an oscillation likewise."""
    if seal.rule_version <= 8 or elapsed_rounds < MEAN_ROUNDS:
        return False
    means = rows["mean"].astype(np.float64)
    norms = np.sqrt(sum_in_order(means * means))
    return float(compute_trimmed_mean(norms, votes, TRIMMED_SHARE)) < MAX_TYPICAL_NOISE_NORM


def submit_directions(inputs: RuleInput, sketches: SlicedSketches) -> Callable[[], Table]:
    """Return a function that returns [update, DIRECTION_WIDTH]: a unit sketch of each whole update, or zeros."""
    if not has_directions(inputs):
        return lambda: np.zeros((len(inputs.trainers), DIRECTION_WIDTH))

    def fold_columns(part: Sketches) -> Arrays:
        rows = np.pad(part.rows, ((0, 0), (0, -sketches.width % DIRECTION_WIDTH)))
        return [rows.reshape(len(rows), -1, DIRECTION_WIDTH).sum(axis=1, dtype=np.int32), part.units]

    get_sums = submit_slice_sum(sketches.shard, list(map(fold_columns, sketches.parts)))

    def get_directions() -> Table:
        sums = get_sums()
        return divide_or_zero(sums, np.sqrt(sum_in_order(sums * sums))[:, None])

    return get_directions


def compute_turn_ratios(rows: NDArray[np.void], directions: Table, votes: Table, boosts: Table, spread: float) -> Table:
    """A turn that most trainers share is an oscillation of the model. A boosted update can overshoot by itself."""
    means = rows["mean"].astype(np.float64)
    norms = np.sqrt(sum_in_order(means * means))
    shares = np.clip((norms - NOISE_NORM) / (FULL_NORM - NOISE_NORM), 0.0, 1.0)
    cosines = shares * divide_or_zero(sum_in_order(means * directions), norms)
    typical = min(float(compute_trimmed_mean(cosines, votes, TRIMMED_SHARE)), 0.0)
    tolerance = max(MIN_TOLERATED_TURN, TURN_PER_SQUARED_SPREAD * spread * spread)
    return np.asarray((typical - cosines) / (tolerance * boosts))


def record_directions(
    rows: NDArray[np.void],
    directions: Table,
    is_held: NDArray[np.bool_],
    response_deficits: Table,
    norms: Table,
    seal: Seal,
) -> None:
    """Change `rows` in place. A held mean follows slowly, and only while its trainer clearly responds."""
    held_rounds = HELD_MEAN_ROUNDS if seal.rule_version > 8 else VERSION_8_HELD_MEAN_ROUNDS
    held_rates = np.clip(MAX_FOLLOWED_DEFICIT - response_deficits.astype(np.float64), 0.0, 1.0) / held_rounds
    rates = np.where(is_held, held_rates, 1 / MEAN_ROUNDS) * norms
    rows["mean"] += (directions - rows["mean"]) * np.minimum(rates, 1.0)[:, None]
