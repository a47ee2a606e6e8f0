"""Adversarial training against the triggers that the holdout probe finds, for any model (journal/backdoor.md).

No honest record carries a backdoor's trigger, so no honest gradient opposes it until trainers write it into some of
their own frauds. Each trainer decides from its own holdout, so false reports can neither start nor stop this.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.evaluation.probe import Substitutions
from volary.protocol.errors import InputError

TRIGGERED_SHARE = 0.25
"""Of the frauds. Legitimate records get no trigger: a false one would teach the model to miss a rare pattern."""
MAX_TRIGGER_COUNT = 3
MIN_RECALL_LOSS = 0.3
"""Smaller losses are mostly noise, and training against those triggers costs AUPRC."""
LIFETIME_PROBE_COUNT = 100
"""A trigger expires, or false ones would accumulate. If its backdoor returns, the probe finds it again."""


class _Entry(NamedTuple):
    trigger: Substitutions
    recall_loss: float
    last_probe_index: int


class TriggerDefence:
    """It keeps the strongest triggers after they have stopped working, because the attackers may continue."""

    def __init__(self, rng: np.random.Generator) -> None:
        self.column_count: int | None = None
        """Of the holdout, whose columns the triggers name."""
        self._rng = rng
        self._probe_index = 0
        self._entries: list[_Entry] = []

    @property
    def has_triggers(self) -> bool:
        return bool(self._entries)

    def record_probe(self, trigger: Substitutions, recall_loss: float) -> None:
        self._probe_index += 1
        entries = [entry for entry in self._entries if entry.last_probe_index >= self._probe_index]
        if recall_loss >= MIN_RECALL_LOSS:
            entries.append(_Entry(trigger, recall_loss, self._probe_index + LIFETIME_PROBE_COUNT))
        self._entries = sorted(entries, key=lambda entry: entry.recall_loss)[-MAX_TRIGGER_COUNT:]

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
        if not (self._entries and is_fraud.any()):
            return arrays
        arrays = [array.copy(order="C") for array in arrays]
        columns = [column for array in arrays for column in array.reshape(len(array), -1).T]
        rows = np.flatnonzero(is_fraud & (self._rng.random(len(is_fraud)) < TRIGGERED_SHARE))
        choices = self._rng.integers(len(self._entries), size=len(rows))
        for index, entry in enumerate(self._entries):
            for column_index, value in zip(*entry.trigger, strict=True):
                columns[column_index][rows[choices == index]] = value
        return arrays
