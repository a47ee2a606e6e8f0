"""The few entries of a large model that an update and the load after it concern (journal/trainer-passes.md). No I/O."""

from collections.abc import Collection
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.codec import _native
from volary.codec.layout import FloatArray, Layout
from volary.codec.selection import Selection
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.passes import PassRunner, add_checksums

_MIN_VALUES_PER_ENTRY = 16
"""With more changed entries, dense passes are faster."""
_EXTRA_CAPACITY = 2**18
"""A small tensor may change densely."""

_Indices: TypeAlias = NDArray[np.uint32]


class TensorWork(NamedTuple):
    """The entries where residual plus new work is not 0, or where the parameters differ from the model."""

    indices: _Indices
    work: FloatArray
    parameter_values: FloatArray
    model_values: FloatArray
    model_checksum: int
    """Of the whole tensor, unless the adapter tracks its rows."""


class SparseWork:
    """`entries` has the nonzero work with flat indices. The encoder subtracts what it sends from them."""

    def __init__(self, layout: Layout, tensors: dict[str, TensorWork]) -> None:
        self.tensors = tensors
        self._positions = [np.flatnonzero(tensor.work != 0) for tensor in tensors.values()]
        parts = [
            (
                tensor.indices.take(positions) + np.uint32(offset),
                tensor.work.take(positions),
                tensor.parameter_values.take(positions),
            )
            for tensor, positions, offset in zip(tensors.values(), self._positions, layout.offsets, strict=False)
        ]
        indices, values, self.parameter_values = map(np.concatenate, zip(*parts, strict=True))
        self.entries = Selection(indices, values)

    def copy_remainder(self) -> None:
        """Write the values of `entries` to the work in `tensors`."""
        ends = np.cumsum(list(map(len, self._positions)))
        remainders = np.split(self.entries.values, ends[:-1])
        for tensor, positions, remainder in zip(self.tensors.values(), self._positions, remainders, strict=True):
            tensor.work[positions] = remainder


class RowTracker:
    """For the matrices whose written rows the adapter reports.

    Invariant: a row that is neither written nor marked has no residual, and holds the loaded version.
    """

    def __init__(self, parameters: ParameterAdapter, names: Collection[str]) -> None:
        self.is_written = {name: mask for name in names if (mask := parameters.get_written_rows(name)) is not None}
        self._widths = {name: np.uint32(parameters.tensor_shapes[name][1]) for name in self.is_written}
        self._is_marked: dict[str, NDArray[np.bool_]] = {}
        """Absent if any row may differ."""

    def mark_entries(self, name: str, indices: _Indices) -> None:
        if name in self._is_marked:
            self._is_marked[name][indices // self._widths[name]] = True

    def mark_all_rows(self) -> None:
        self._is_marked.clear()

    def record_load(self, name: str, residual_indices: _Indices | None = None) -> None:
        """The tensor has no new work. With `residual_indices`, it also holds exactly a version."""
        self._is_marked.pop(name, None)
        if name in self.is_written:
            self.is_written[name].fill(False)
            if residual_indices is not None:
                is_marked = np.zeros_like(self.is_written[name])
                is_marked[residual_indices // self._widths[name]] = True
                self._is_marked[name] = is_marked

    def list_rows(self, name: str) -> NDArray[np.intp] | None:
        """Return the rows that may differ, unless they are unknown or many."""
        if name not in self._is_marked:
            return None
        rows = np.flatnonzero(is_candidate := self._is_marked[name] | self.is_written[name])
        return rows if 4 * len(rows) <= len(is_candidate) else None


def find_sparse_work(
    layout: Layout,
    offsets: FloatArray,
    parameters: ParameterAdapter,
    model: FloatArray,
    tracker: RowTracker,
    passes: PassRunner,
) -> SparseWork | None:
    """`offsets` is `residual - base`. Return None if the work is dense or not finite, or a tensor is no view."""
    tensors, entry_count, model_tensors = {}, 0, layout.split(model)
    for name, tensor_offsets in layout.split(offsets).items():
        if not parameters.is_writable_view(name, current := parameters.read_tensor(name)):
            return None
        arrays = tensor_offsets, current, model_tensors[name]
        rows = tracker.list_rows(name)
        work = _scan_tensor(*arrays, passes) if rows is None else _scan_rows(arrays, rows, passes)
        if work is None or (entry_count := entry_count + len(work.indices)) > _get_capacity(layout.size):
            return None
        tensors[name] = work
    sparse_work = SparseWork(layout, tensors)
    return sparse_work if np.isfinite(sparse_work.entries.values).all() else None


def _scan_rows(
    arrays: tuple[FloatArray, FloatArray, FloatArray], rows: NDArray[np.intp], passes: PassRunner
) -> TensorWork | None:
    offsets, current, model = (array.take(rows, axis=0) for array in arrays)
    if (work := _scan_tensor(offsets, current, model, passes, is_bounded=False)) is None:
        return None
    width = np.uint32(model.shape[1])
    shifts = (rows - np.arange(len(rows))).astype(np.uint32) * width
    return work._replace(indices=work.indices + shifts.take(work.indices // width))


def _scan_tensor(
    offsets: FloatArray, current: FloatArray, model: FloatArray, passes: PassRunner, is_bounded: bool = True
) -> TensorWork | None:
    offsets, current, model = offsets.reshape(-1), current.reshape(-1), model.reshape(-1)

    def scan_part(part: slice) -> TensorWork | None:
        size = part.stop - part.start
        capacity = min(size, _get_capacity(size)) if is_bounded else size
        indices, values = np.empty(capacity, np.uint32), np.empty((3, capacity), np.float32)
        if result := _native.find_changes(offsets[part], current[part], model[part], part.start, indices, values):
            work, parameter_values, model_values = values[:, : result[0]]
            return TensorWork(indices[: result[0]], work, parameter_values, model_values, result[1])
        return None

    results = passes.map_parts(scan_part, len(model))
    if len(parts := list(filter(None, results))) < len(results):
        return None
    if len(parts) == 1:
        return parts[0]
    *columns, checksums = zip(*parts, strict=True)
    indices, work, parameter_values, model_values = map(np.concatenate, columns)
    return TensorWork(indices, work, parameter_values, model_values, add_checksums(checksums))


def _get_capacity(value_count: int) -> int:
    return value_count // _MIN_VALUES_PER_ENTRY + _EXTRA_CAPACITY
