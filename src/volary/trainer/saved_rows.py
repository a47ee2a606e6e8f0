"""The lookup-table work that an earlier process has filtered, and saved or sent. Its records are unknown here.

Invariant: only the saved values bypass the row filter. New work in the same entries is filtered.
"""

import contextlib
import logging
from collections.abc import Collection, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.protocol.encoding import compute_hash

logger = logging.getLogger(__name__)

_ROUNDING_TOLERANCE = 16 * float(np.finfo(np.float32).eps)
"""Relative to the parameters, which the accumulator adds to the residual and subtracts again."""
_MAX_COLUMN_TABLE_COUNT = 3
"""The file's header has no room for more. The saved work of others needs the support of the next process."""


def compute_filter_hash(names: Collection[str], column_table_indices: Sequence[int] = ()) -> str | None:
    """A later process knows `names` at its start, but not which `Linear` weights have one-hot inputs."""
    names_hash = compute_hash("\n".join(sorted(names)).encode())[:16] if names else ""
    return ":".join([names_hash, *map(str, column_table_indices[:_MAX_COLUMN_TABLE_COUNT])]) or None


class SavedRows:
    def __init__(self, residual: Mapping[str, FloatArray], names: Collection[str], filter_hash: str | None) -> None:
        """Zero the tensors `names` of `residual`, unless `filter_hash` shows that exactly those were filtered."""
        self._entries: dict[str, tuple[NDArray[np.bool_], FloatArray]] = {}
        names_hash, *indices = (filter_hash or "").split(":")
        self.add_values(residual, [name for index, name in enumerate(residual) if str(index) in indices])
        if names_hash == (compute_filter_hash(names) or ""):
            self.add_values(residual, names)
            return
        for name in names:
            if residual[name].any():
                logger.warning("dropping the saved work of %r, since it may have rows without category support", name)
                residual[name][...] = 0

    @property
    def names(self) -> Collection[str]:
        return self._entries.keys()

    def add_values(self, work: Mapping[str, FloatArray], names: Collection[str]) -> None:
        """`work` has been filtered and is part of the residual, as an unmerged update is. It may be overwritten."""
        for name in names:
            if (entry := self._entries.pop(name, None)) is not None:
                work[name][entry[0]] += entry[1]
            if (mask := work[name] != 0).any():
                self._entries[name] = mask, work[name][mask]

    @contextlib.contextmanager
    def subtract_values(self, update: Mapping[str, FloatArray], model: Mapping[str, FloatArray]) -> Iterator[None]:
        """Inside the block, `update` has only the new work. A tensor that the update withholds stays zero."""
        entries = {name: entry for name, entry in self._entries.items() if update[name].any()}
        for name, (mask, saved) in entries.items():
            work = update[name][mask] - saved
            magnitude = np.abs(model[name][mask]).max() + np.abs(saved).max()
            update[name][mask] = work if (np.abs(work) > _ROUNDING_TOLERANCE * magnitude).any() else 0
        try:
            yield
        finally:
            for name, (mask, saved) in entries.items():
                update[name][mask] += saved

    def record_remainder(self, remainder: Mapping[str, FloatArray] | None, decay: float) -> None:
        """`remainder` is what the encoder has left of a filtered update, or None if that withheld the residual."""
        for name, (mask, saved) in self._entries.items():
            saved[...] = decay * (saved if remainder is None else remainder[name][mask])

    def clear_values(self) -> None:
        self._entries.clear()
