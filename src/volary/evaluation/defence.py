"""Adversarial training against the triggers that the holdout probes find, for any model (journal/backdoor.md).

No honest record carries a backdoor's trigger, so no honest gradient opposes it until trainers write it into some of
their own frauds. Each trainer decides from its own holdout, so false reports can neither start nor stop this.
"""

import math
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.evaluation.holdout import cast_features
from volary.evaluation.probe import Indices, Substitutions
from volary.evaluation.trigger_pool import PoolEntry
from volary.protocol.errors import InputError

MAX_TRIGGERED_SHARE = 0.5
"""Of the frauds. Legitimate records get no trigger: a false one would teach the model to miss a rare pattern."""

_Shares: TypeAlias = list[tuple[Substitutions, float]]


class TriggerDefence:
    """The share of the records that carry a trigger grows with its loss, so no threshold separates true from false."""

    def __init__(self, rng: np.random.Generator) -> None:
        self.column_count: int | None = None
        """Of the holdout, whose columns the triggers name."""
        self._rng = rng
        self._fraud_triggers: _Shares = []

    @property
    def has_triggers(self) -> bool:
        return bool(self._fraud_triggers)

    def get_triggers(self) -> list[Substitutions]:
        return [trigger for trigger, _ in self._fraud_triggers]

    def replace_triggers(self, pool: Iterable[PoolEntry]) -> None:
        """Small losses of `pool` are mostly noise, and training against them costs AUPRC, so they are squared."""
        self._fraud_triggers = _limit_shares([(trigger, loss**2) for trigger, loss in pool], MAX_TRIGGERED_SHARE)

    def check_shapes(self, shapes: Sequence[Sequence[int]], label_count: int) -> None:
        """Raise InputError unless the arrays have the holdout's columns, so a wrong call fails before any attack."""
        column_count = sum(math.prod(shape[1:]) for shape in shapes)
        if self.column_count not in (None, column_count) or {tuple(shape[:1]) for shape in shapes} != {(label_count,)}:
            raise InputError(
                f"the batch's features have shapes {[*map(tuple, shapes)]}, expected one row for each of the"
                f" {label_count} labels, and the holdout's columns"
            )

    def augment_arrays(self, features: Sequence[ArrayLike], labels: ArrayLike) -> list[NDArray[Any]]:
        """Return `features`, or copies in which some frauds carry a trigger."""
        arrays, is_fraud = list(map(np.asarray, features)), np.ravel(labels) == 1
        self.check_shapes([array.shape for array in arrays], len(is_fraud))
        writes = self._draw_rows(np.flatnonzero(is_fraud), self._fraud_triggers)
        if not writes:
            return arrays
        arrays = [array.copy(order="C") for array in arrays]
        columns = [column for array in arrays for column in array.reshape(len(array), -1).T]
        for trigger, rows in writes:
            for column_index, value in zip(*trigger, strict=True):
                columns[column_index][rows] = cast_features(value, columns[column_index].dtype)
        return arrays

    def _draw_rows(self, rows: Indices, shares: _Shares) -> list[tuple[Substitutions, Indices]]:
        """Assign disjoint `shares` of `rows` to the triggers, and omit those that get no row."""
        if not shares:
            return []
        choices = np.cumsum([share for _, share in shares]).searchsorted(self._rng.random(len(rows)))
        return [(shares[index][0], rows[choices == index]) for index in set(choices.tolist()) - {len(shares)}]


def _limit_shares(shares: _Shares, max_share: float) -> _Shares:
    divisor = max(1.0, sum(share for _, share in shares) / max_share)
    return [(trigger, share / divisor) for trigger, share in shares]
