"""Turns the bounded updates of a buffer into a step (journal/normalized-step.md).

Invariant: before the learning rate, each tensor's step is at most as long as the weighted mean of the lengths of its
bounded updates. The updates' mean gives only the direction. Banks' updates mostly cancel, so the mean's own length
falls with the number of banks and with the progress of training, while the step that the loss tolerates does not.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from volary.aggregation.arithmetic import compute_median, divide_or_zero, sum_in_order
from volary.aggregation.bounds import Bounds
from volary.aggregation.interface import RuleInput
from volary.aggregation.kernels import Table
from volary.aggregation.record_weights import MAX_RECORD_WEIGHT
from volary.aggregation.rule8.filter.rare_entries import bound_rare_entries
from volary.aggregation.shard import Shard
from volary.aggregation.spectrum import flatten_and_measure
from volary.codec.layout import FloatArray
from volary.codec.slicing import is_lookup_table
from volary.protocol.chain import Seal

AMPLIFICATION_PER_ROOT = 1.5
"""Times the square root of the buffer size. The small singular values of a small buffer's mean are mostly noise."""
MAX_SPECTRAL_AMPLIFICATION = 30.0
FIRST_RULE_VERSION_WITH_INITIAL_FLATTENING = 9
MAX_INITIAL_FLATTENING = 3.0
UPDATES_PER_INITIAL_FLATTENING = 40
INITIAL_FLATTENING_ROUNDS = 20.0
"""The amplification of a large buffer starts higher. The first, long steps would otherwise oscillate in the largest
singular directions, and the filter would penalize honest trainers for that (journal/first-updates.md)."""
MAX_RESCALING = 64.0
"""Unrelated updates need the square root of their number. More would amplify the rounding errors of a zero mean."""
MAX_ROW_SHARE = 0.06
"""Of a lookup table's first step; each entry has an equal part of it. The few rows that most records read would
otherwise take most of the norm, and oscillate (journal/table-step.md)."""
MIN_ROW_LIMIT = 0.12
"""That share of the reference trainer's full update. A shorter step is stable, and may be all that a pattern gets."""

INITIAL_LEARNING_RATE = 2.5
FINAL_LEARNING_RATE = 0.1
MIN_ANNEALING_ROUNDS = 15.0
"""These two are the shortest schedule. Lookup tables always have it: they gain little from a high rate, and one bank
can steer the rows that only it reads."""
MAX_FINAL_RATE_FACTOR = 10.0
"""The final rate sets how soon an old chain learns a new pattern. Above 1, a loop that converges locally overshoots."""
MAX_ANNEALING_ROUNDS = 300.0
RECORDS_PER_ANNEALING_ROUND = 1_000_000
"""Of the whole roster. With fewer records, a high rate would memorize them. The updates cannot replace this count:
successive steps agree most when they memorize (journal/server-rate.md)."""
DEFAULT_RECORD_COUNT = 10_000_000
"""Of each trainer, if the roster declares no count. Too low a value costs far more than too high a value."""
MAX_MEDIAN_AGE = 0.6
"""In rounds. The amplitude of an oscillation is the rate times the delay, so the rate falls beyond this age."""


class Schedule(NamedTuple):
    """The rate falls from INITIAL_LEARNING_RATE, and is halfway to its final value after `annealing_rounds`."""

    annealing_rounds: float
    final_rate_factor: float
    """Of FINAL_LEARNING_RATE."""


SHORTEST_SCHEDULE = Schedule(MIN_ANNEALING_ROUNDS, 1.0)


def compute_step(
    inputs: RuleInput, bounds: Bounds, votes: Table, masses: Table, table_factor: float, elapsed_rounds: float
) -> tuple[FloatArray, float]:
    """Return the shard's values of the step, and the whole step's effective number of entries.

    An update enters the means with its vote over its mass. They include `inputs.missing_count` zero updates.
    `table_factor` is the learning rate of lookup tables over that of the other tensors.
    """
    batch = inputs.batch
    total_mass = max(float(sum_in_order(masses)) + inputs.missing_count, float(sum_in_order(votes)))
    scales = bounds.scales / masses[:, None]
    step = batch.merge(votes / MAX_RECORD_WEIGHT, scales, bounds.limits, total_mass / MAX_RECORD_WEIGHT)
    bound_rare_entries(inputs, bounds, votes, masses, total_mass, step, elapsed_rounds)
    amplification = min(AMPLIFICATION_PER_ROOT * math.sqrt(batch.update_count), MAX_SPECTRAL_AMPLIFICATION)
    mean_norms = sum_in_order(votes[:, None] * scales * np.sqrt(batch.statistics.squared_norms), axis=0) / total_mass
    max_rescaling = 1.0 if inputs.missing_count else MAX_RESCALING  # Attackers may have chosen the direction.
    tables = {index: shape for index, (_, shape) in enumerate(batch.layout.tensor_shapes) if is_lookup_table(shape)}
    row_limits = _compute_row_limits(mean_norms, elapsed_rounds)
    limits = {index: row_limits[index] / math.sqrt(min(shape)) for index, shape in tables.items()}
    # Clipping for the expected rescaling leaves the norm to the other rows, without a second exchange of norms.
    _clip_entries(batch.shard, step, limits, 1 / min(math.sqrt(batch.update_count), max_rescaling))
    amplification *= compute_initial_flattening(inputs.seal, elapsed_rounds)
    absolute_sums, squared_norms = flatten_and_measure(batch.shard, step, inputs.seal.seed, amplification)
    factors = np.minimum(divide_or_zero(mean_norms, np.sqrt(squared_norms)), max_rescaling)
    factors[list(tables)] *= table_factor
    batch.shard.update_parts(lambda tensor, values: np.multiply(values, np.float32(factors[tensor]), out=values), step)
    _clip_entries(batch.shard, step, limits, table_factor)
    total = sum_in_order(factors * absolute_sums)
    return step, float(divide_or_zero(total * total, sum_in_order(factors * factors * squared_norms)))


def compute_initial_flattening(seal: Seal, elapsed_rounds: float) -> float:
    """Return the factor of the spectral amplification. It falls linearly to 1."""
    if seal.rule_version < FIRST_RULE_VERSION_WITH_INITIAL_FLATTENING:
        return 1.0
    initial_factor = min(max(seal.buffer_size / UPDATES_PER_INITIAL_FLATTENING, 1.0), MAX_INITIAL_FLATTENING)
    return 1 + (initial_factor - 1) * max(0.0, 1 - elapsed_rounds / INITIAL_FLATTENING_ROUNDS)


def compute_schedule(inputs: RuleInput) -> Schedule:
    """A trainer without a record count has the median count. A private trainer's noise accumulates with the rate."""
    if inputs.is_upgrading:  # Those trainers' updates drift towards their own data, and a high rate follows them.
        return SHORTEST_SCHEDULE
    counts = np.array([*inputs.record_counts.values()] or [DEFAULT_RECORD_COUNT], np.float64)
    record_count = float(sum_in_order(counts)) + (len(inputs.roster_trainers) - len(counts)) * compute_median(counts)
    rounds = min(max(record_count / RECORDS_PER_ANNEALING_ROUND, MIN_ANNEALING_ROUNDS), MAX_ANNEALING_ROUNDS)
    return Schedule(rounds, 1.0 if inputs.is_private else min(rounds / MIN_ANNEALING_ROUNDS, MAX_FINAL_RATE_FACTOR))


def compute_learning_rate(elapsed_rounds: float, ages: Table, schedule: Schedule = SHORTEST_SCHEDULE) -> float:
    """Return the number of steps per round. `ages` are the rounds since each update's work was last rebased."""
    final_rate = FINAL_LEARNING_RATE * schedule.final_rate_factor
    rate = final_rate + (INITIAL_LEARNING_RATE - final_rate) / (1 + elapsed_rounds / schedule.annealing_rounds)
    return rate * MAX_MEDIAN_AGE / max(compute_median(ages), MAX_MEDIAN_AGE)


def _compute_row_limits(norms: Table, elapsed_rounds: float) -> Table:
    """The limits rise as the tables' rate falls. Lasting ones would favour rare rows, which one bank can steer."""
    growth = 1 + elapsed_rounds / MIN_ANNEALING_ROUNDS
    return np.maximum(MAX_ROW_SHARE * norms, MIN_ROW_LIMIT) * (growth * growth)


def _clip_entries(shard: Shard, step: FloatArray, limits: Mapping[int, float], factor: float) -> None:
    """Clip the magnitudes in place to `factor` times `limits`, which are by tensor index."""

    def clip_values(tensor: int, values: FloatArray) -> None:
        if tensor in limits:
            limit = np.float32(factor * limits[tensor])
            values.clip(-limit, limit, out=values)

    shard.update_parts(clip_values, step)
