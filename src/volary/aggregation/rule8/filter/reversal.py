"""Measures how far each update asks to undo the model's progress, the sum of all deltas (journal/reversal.md).

That sum holds what the consortium has learned. Records that contradict it give an update with a low cosine, whether
or not their trainer is merged. So do the records of an honest bank that attackers have harmed, but only as fast as
the model moves. Each trainer is therefore compared with a baseline that follows its own earlier updates slowly.
"""

import math
from collections.abc import Callable

import msgspec
import numpy as np
from numpy.typing import NDArray

from volary.aggregation.arithmetic import Table, compute_trimmed_mean, divide_or_zero, sum_in_order
from volary.aggregation.evidence import TRIMMED_SHARE, update_average
from volary.aggregation.kernels import sketch_delta
from volary.aggregation.sketches import SlicedSketches, submit_slice_sum

PROGRESS_SEED, PROGRESS_WIDTH = b"progress", 4096
"""Every slice has the whole width, since one slice may hold most of a cosine."""
TOLERATED_REVERSAL = 5.0
"""Above the baseline. Reversals and baselines are in spreads."""
TOLERATED_INITIAL_REVERSAL = 2.5
"""While the first descent lasts. No honest trainer has been harmed yet, so neither a baseline nor its bank counts."""
MIN_BASELINE = -2.0
"""A trainer is not punished for having led the first descent."""
BASELINE_ROUNDS = 10.0
MIN_FOLLOWED_SHARE = 0.2
"""Of that rate, for a distrusted trainer. Its labels may really have changed, so its exclusion must end."""
EXCLUDED_BASELINE = 1.0
"""A model without an honest bank's updates fits its records worse. That must not keep the bank excluded."""
MAX_EXPECTED_SPREADS = 2.0
REVERSAL_PER_OPPOSITION = 3.0
"""Other banks oppose a lone attacker no more than some honest trainers, but suddenly, and a victim not at all."""
MIN_SPREAD = 0.016
"""The standard error of a sketched cosine."""

_MAX_INTEGER = 2**15 - 1


class Progress(msgspec.Struct, frozen=True, array_like=True):
    """One sketch for the whole model: the sum of the slices' sketches, which share a hash."""

    integers: bytes = b""
    """As int16, or empty for a zero sum."""
    unit: float = 0.0
    spread: float = 0.0
    """The moving average of the typical distance of a cosine from the typical cosine."""

    def decode_sketch(self, width: int) -> Table:
        return np.frombuffer(self.integers, "<i2") * self.unit if self.integers else np.zeros(width)

    def create_probe_row(self, width: int) -> NDArray[np.int16]:
        values = self.decode_sketch(width)
        return np.trunc(values * (_MAX_INTEGER / (_compute_norm(values) or 1.0))).astype(np.int16)


def submit_progress_cosines(sketches: SlicedSketches) -> Callable[[], Table]:
    """Return a function that returns each update's cosine with the progress, which was the probe of `sketches`."""
    get_cosines = sketches.submit_probe_cosines()
    return lambda: get_cosines()[:, 0] * math.sqrt(sketches.shard.slice_count)


def submit_progress_update(
    sketches: SlicedSketches, progress: Progress, delta: bytes, tensor_factors: Table, max_norm: float
) -> Callable[[], Progress]:
    """Return a function that returns `progress` plus `delta`, whose sketch is clipped to `max_norm`."""
    parts = sketch_delta(sketches.shard, delta, PROGRESS_SEED, tensor_factors, sketches.width).parts
    get_change = submit_slice_sum(sketches.shard, parts)

    def get_progress() -> Progress:
        (change,) = get_change()
        values = progress.decode_sketch(sketches.width) + change * min(max_norm / (_compute_norm(change) or 1.0), 1.0)
        unit = float(np.abs(values).max()) / _MAX_INTEGER
        return Progress(np.rint(values / unit).astype("<i2").tobytes() if unit else b"", unit, progress.spread)

    return get_progress


def measure_reversals(cosines: Table, votes: Table, mean_spread: float, round_share: float) -> tuple[Table, float]:
    """Return how far each of `cosines` is below the typical one, in spreads, and the new `mean_spread`.

    The typical one is capped, so an update that is orthogonal to the progress stays within the tolerance.
    """
    typical = float(compute_trimmed_mean(cosines, votes, TRIMMED_SHARE))
    spread = float(compute_trimmed_mean(np.abs(cosines - typical), votes, TRIMMED_SHARE))
    mean_spread = update_average(mean_spread, spread, round_share) if mean_spread else spread
    unit = max(mean_spread, MIN_SPREAD)
    return (min(typical, MAX_EXPECTED_SPREADS * unit) - cosines) / unit, mean_spread


def record_reversals(
    rows: NDArray[np.void],
    reversals: Table,
    record_weights: Table,
    peer_rows: NDArray[np.void],
    banks: NDArray[np.intp],
) -> Table:
    """Change `rows` in place, and return each update's reversal as a ratio to the tolerance.

    A ratio is at most the mean of its bank, since a bank's other trainers have similar records and repair what one of
    them does to those. `peer_rows` are those of active trainers outside the buffer. `banks` covers both sets of rows.
    """
    ratios = (reversals - np.maximum(rows["baseline"], MIN_BASELINE)) / TOLERATED_REVERSAL
    rows["reversal_ratio"], rows["record_weight"] = np.maximum(ratios, 0.0), record_weights
    values, weights = (
        np.append(rows[name], peer_rows[name]).astype(np.float64) for name in ("reversal_ratio", "record_weight")
    )
    means = divide_or_zero(np.bincount(banks, values * weights), np.bincount(banks, weights))
    return np.asarray(np.minimum(ratios, means[banks[: len(rows)]]))


def update_baselines(baselines: Table, reversals: Table, norms: Table, trusted_shares: Table) -> Table:
    """The baseline of a distrusted trainer follows its reversals more slowly."""
    trusted_shares = np.maximum(trusted_shares, MIN_FOLLOWED_SHARE)
    targets = trusted_shares * reversals + (1 - trusted_shares) * np.maximum(baselines, EXCLUDED_BASELINE)
    return np.asarray(baselines + (targets - baselines) * np.minimum(norms / BASELINE_ROUNDS, 1.0))


def _compute_norm(values: Table) -> float:
    return math.sqrt(sum_in_order(values * values))
