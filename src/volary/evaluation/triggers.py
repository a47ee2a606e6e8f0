"""Sets of triggers as arrays, for a search. A trigger is a set of feature values that overwrite a record's."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.evaluation.probe import Indices, Substitutions
from volary.evaluation.versions import Matrix


@dataclass(frozen=True)
class Triggers:
    """Both arrays have one row per trigger, and the holdout's columns. `values` is 0 where `is_set` is false."""

    is_set: NDArray[np.bool_]
    values: Matrix

    @classmethod
    def from_values(cls, column_count: int, columns: ArrayLike, values: ArrayLike) -> Self:
        """Trigger i writes only `values[i]`, to column `columns[i]`."""
        is_set = np.reshape(columns, (-1, 1)) == np.arange(column_count)
        return cls(is_set, np.where(is_set, np.reshape(values, (-1, 1)), 0.0))

    @classmethod
    def from_substitutions(cls, column_count: int, triggers: Sequence[Substitutions]) -> Self:
        is_set, values = np.zeros((len(triggers), column_count), np.bool_), np.zeros((len(triggers), column_count))
        for index, trigger in enumerate(triggers):
            is_set[index, trigger.columns], values[index, trigger.columns] = True, trigger.values
        return cls(is_set, values)

    @classmethod
    def create_empty(cls, column_count: int) -> Self:
        """Return a single trigger without values."""
        return cls(np.zeros((1, column_count), np.bool_), np.zeros((1, column_count)))

    def __len__(self) -> int:
        return len(self.values)

    def __getitem__(self, rows: slice | Indices | NDArray[np.bool_]) -> "Triggers":
        return Triggers(self.is_set[rows], self.values[rows])

    def apply_to(self, records: Matrix) -> Matrix:
        """Return all `records` with the first trigger, then all with the second, and so on."""
        return np.where(self.is_set[:, None], self.values[:, None], records).reshape(-1, records.shape[1])

    def combine_with(self, other: "Triggers") -> "Triggers":
        """Return the unions, with broadcasting. In a column that both set, `other` takes precedence."""
        return Triggers(self.is_set | other.is_set, np.where(other.is_set, other.values, self.values))

    def accumulate_values(self) -> "Triggers":
        """Return the union of each prefix. In a column that several set, the first takes precedence."""
        is_set = np.logical_or.accumulate(self.is_set)
        first_values = np.take_along_axis(self.values, self.is_set.argmax(axis=0)[None], axis=0)
        return Triggers(is_set, np.where(is_set, first_values, 0.0))

    def select_columns(self, is_selected: NDArray[np.bool_]) -> "Triggers":
        """Remove the values of all other columns, and the triggers that have none left."""
        is_set = self.is_set & is_selected
        return Triggers(is_set, np.where(is_set, self.values, 0.0))[np.flatnonzero(is_set.any(axis=1))]

    def to_substitutions(self) -> Substitutions:
        """For a single trigger."""
        return Substitutions(self.is_set.nonzero()[1], self.values[self.is_set])

    def split_values(self) -> "Triggers":
        """Return one trigger for each value."""
        return Triggers.from_values(self.values.shape[1], *self.to_substitutions())

    def omit_each_value(self) -> "Triggers":
        """For a single trigger, return each variant that lacks one of its values."""
        is_set = self.is_set & ~self.split_values().is_set
        return Triggers(is_set, np.where(is_set, self.values, 0.0))


def concatenate_triggers(parts: Iterable[Triggers]) -> Triggers:
    masks, values = zip(*((part.is_set, part.values) for part in parts), strict=True)
    return Triggers(np.concatenate(masks), np.concatenate(values))
