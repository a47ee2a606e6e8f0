"""The versions that an evaluation compares. The user's model holds one at a time, and the others may be in files."""

from typing import NamedTuple, Protocol, TypeAlias, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray

Matrix: TypeAlias = NDArray[np.float64]


class StoredValues(Protocol):
    def read_into(self, target: FloatArray, offset: int) -> None: ...


@runtime_checkable
class RowReader(Protocol):
    def read_ranges(self, starts: NDArray[np.intp], output: FloatArray) -> bool:
        """Fill each row of `output` from its flat index in `starts`. Return False if a whole read is cheaper."""


class ModelVersion(NamedTuple):
    version: int
    values: FloatArray | StoredValues

    def read_into(self, target: FloatArray, offset: int) -> None:
        """Fill the contiguous array `target` with the flat model's values from index `offset` on."""
        if isinstance(self.values, np.ndarray):
            target[...] = self.values[offset : offset + target.size].reshape(target.shape)
        else:
            self.values.read_into(target, offset)
