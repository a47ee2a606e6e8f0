"""Error feedback: the local work that no update has carried yet. No I/O.

One vector holds `residual - base`, where `base` is the parameters as they were last loaded, lookahead included. Adding
the current parameters gives residual plus new work, so a large model needs no copy of the base. State tensors have no
error feedback.

An exception may end any method between two tensors. The work of each tensor is kept, and the next call loads a model.
"""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray

from volary.client.download import NO_LOOKAHEAD, ScaledDelta
from volary.codec import _native
from volary.codec.layout import FloatArray, Layout
from volary.codec.selection import STATE_ENTRY_SHARE, Selection
from volary.codec.sparse import (
    DEFAULT_DENSITY,
    apply_delta,
    count_entries,
    encode_entries_with_feedback,
    encode_with_feedback,
    get_max_entry_count,
)
from volary.protocol.errors import InputError
from volary.trainer.decoded_deltas import split_delta
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.passes import PassRunner, add_checksums
from volary.trainer.sparse_work import RowTracker, SparseWork, find_sparse_work
from volary.trainer.state_tensors import StateTensors, limit_state_entries

RESIDUAL_DECAY = 0.9
MAX_BASE_COPY_SIZE = 8_000_000
"""Up to this many parameters a copy of the base is kept: deltas are nearly dense, and rebasing by it is faster.

A larger model has the copy only if its tensors may round, since its base then cannot be recomputed from the deltas."""
_CACHE_LINE_LENGTH = 16


class _ScaledChange(NamedTuple):
    """Flat indices within one tensor, and the values to add after multiplying them by `factor`."""

    indices: NDArray[np.uint32]
    values: FloatArray
    factor: float


_NO_CHANGE = _ScaledChange(np.empty(0, np.uint32), np.empty(0, np.float32), 0.0)


@dataclass(frozen=True, slots=True)
class UpdateDraft:
    layout: Layout
    values: FloatArray
    """Residual plus new work. The encoder subtracts what it sends, in place."""
    model: FloatArray
    """The newest global model. Read only."""
    base_version: int
    head_version: int
    max_staleness: int
    density: float = DEFAULT_DENSITY
    indices: NDArray[np.uint32] | None = None
    """If set, `values` has only the entries at these flat indices. Only an encoder that asks for that receives it."""


Encoder: TypeAlias = Callable[[UpdateDraft], tuple[bytes, int]]
"""Returns the payload and its base version."""


def encode_draft(draft: UpdateDraft) -> tuple[bytes, int]:
    if draft.indices is not None:
        entries = Selection(draft.indices, draft.values)
        return encode_entries_with_feedback(draft.layout, entries, draft.density), draft.base_version
    layout, entry_limit = draft.layout, get_max_entry_count(draft.layout, draft.density)
    if entry_limit < layout.size:
        state_limit = entry_limit if layout.is_state.all() else int(STATE_ENTRY_SHARE * entry_limit)
        limit_state_entries(layout, draft.values, state_limit, draft.head_version)
    return encode_with_feedback(layout, draft.values, density=draft.density), draft.base_version


class WorkAccumulator:
    def __init__(self, layout: Layout, parameters: ParameterAdapter, residual: FloatArray | None = None) -> None:
        self._layout = layout
        self._parameters = parameters
        self._values = np.zeros(layout.size, np.float32) if residual is None else residual
        self._state = StateTensors(layout, parameters)
        self._tensors = layout.split(self._values)
        self._state_values = {name: self._tensors.pop(name) for name in self._state.names}
        self._names_by_size = sorted(self._tensors, key=lambda name: self._tensors[name].size)
        self._passes = PassRunner(is_parallel=layout.size > MAX_BASE_COPY_SIZE)
        needs_base = layout.size <= MAX_BASE_COPY_SIZE or not all(map(self._parameters.is_exact, self._tensors))
        self._base = layout.split(np.zeros(layout.size, np.float32)) if needs_base else None
        self._rows = RowTracker(parameters, () if needs_base else self._tensors)
        self._untrained_hashes: dict[str, int] | None = {}
        """Of each trained tensor as it was loaded, smallest tensor first. None once work was detected."""
        self._has_state_work = False
        self._is_subtracted = dict.fromkeys(self._tensors, False)
        """Whether a tensor's part of the vector has its base subtracted. Absent while that changes: if an exception
        leaves it so, the part is dropped, since it could turn the parameters themselves into work."""
        self.is_loaded = False
        """Whether all parameters are one version plus `lookahead` plus work."""
        self.has_work_in_residual = False
        """Whether the residual holds more than what the last update omitted."""
        self.lookahead = NO_LOOKAHEAD
        """The offset that the parameters include."""

    @property
    def needs_deltas(self) -> bool:
        """Whether `rebase_work` needs the deltas since the last load or rebase."""
        return self._base is None

    @property
    def has_detected_work(self) -> bool:
        """The value of `has_work()` at the last load or rebase. It reads no parameter."""
        return self._untrained_hashes is None or self._has_state_work

    def has_work(self) -> bool:
        """Return whether training changed any parameter since the load."""
        if not self._has_trained_work() and self.is_loaded:
            self._has_state_work = self._state.has_changes()
        return self.has_detected_work

    def _has_trained_work(self) -> bool:
        """Like `has_work`, without the state tensors. It stops at the smallest changed tensor."""
        if self._untrained_hashes is not None:
            self._parameters.check_layout(self._layout)
            if any(self._has_changed(name, digest) for name, digest in self._untrained_hashes.items()):
                self._untrained_hashes = None
        return self._untrained_hashes is None

    def rebase_work(
        self, model: FloatArray, deltas: Sequence[bytes] | None, lookahead: ScaledDelta = NO_LOOKAHEAD
    ) -> bool:
        """Add the change of the global model to the parameters, which keep their work. Return whether that was done."""
        if not self.is_loaded or (self._base is None and deltas is None):
            return False
        self._parameters.check_layout(self._layout)
        self.has_work()
        self.is_loaded, hashes = False, self._untrained_hashes or {}
        with np.errstate(all="ignore"):
            self._state.rebase_values(model_tensors := self._layout.split(model))
            if self._base is not None:
                for name, offsets in self._split_changes([lookahead]).items():
                    hashes[name] = self._rebase_tensor(name, self._base[name], model_tensors[name], offsets)
            else:
                for name, changes in self._split_changes(self._list_changes(deltas or (), lookahead)).items():
                    hashes[name] = self._add_changes(name, changes, hashes.get(name, 0))
        self.lookahead, self.is_loaded = lookahead, True
        return True

    def find_sparse_work(self, model: FloatArray, deltas: Sequence[bytes] | None) -> SparseWork | None:
        """Read what `collect_work` would yield, and change no value. None: `collect_work` is needed or is faster.

        `deltas` lead from the last load or rebase to `model`.
        """
        return self._scan_work(model, deltas) if self._has_trained_work() else None

    def _scan_work(self, model: FloatArray, deltas: Sequence[bytes] | None) -> SparseWork | None:
        if self._base is not None or self._state.names or not self.is_loaded or self._parameters.has_filter:
            return None
        self._parameters.check_layout(self._layout)
        if deltas is None:
            self._rows.mark_all_rows()
        elif self._rows.is_written:
            for delta in deltas:
                for name, (indices, _) in split_delta(self._layout, delta).items():
                    self._rows.mark_entries(name, indices)
        return find_sparse_work(self._layout, self._values, self._parameters, model, self._rows, self._passes)

    def keep_remainder(self, work: SparseWork) -> None:
        """Make what the encoder has left of `work` the residual, and the parameters the base."""
        self._values[work.entries.indices] = work.entries.values - work.parameter_values
        self.has_work_in_residual = False

    def load_sparse_model(self, work: SparseWork, decay: float) -> None:
        """After `keep_remainder`, end as `collect_work` does. Nothing else has changed since `find_sparse_work`."""
        self.is_loaded = False
        work.copy_remainder()
        for name, tensor in work.tensors.items():
            current, indices = self._parameters.read_tensor(name), tensor.indices.astype(np.intp)
            del self._is_subtracted[name]
            current.reshape(-1)[indices] = tensor.model_values
            self._tensors[name].reshape(-1)[indices] = tensor.work * np.float32(decay) - tensor.model_values
            self._write_changed_view(name, current)
            self._rows.record_load(name, tensor.indices[tensor.work != 0])
        self._untrained_hashes = {name: work.tensors[name].model_checksum for name in self._names_by_size}
        self.lookahead, self.is_loaded = NO_LOOKAHEAD, True

    @contextlib.contextmanager
    def collect_work(self, model: FloatArray | None, decay: float = 1.0) -> Iterator[FloatArray]:
        """Yield residual plus new work. What remains of it is multiplied by `decay` and becomes the residual.

        Without new work the residual is withheld: it is so small that it would lower the bounds of real updates.
        On exit `model`, unless it is None, is loaded into the parameters. Raises InputError, and changes nothing,
        if a parameter is not finite.
        """
        was_loaded, has_work = self.is_loaded, self.has_work_in_residual or self._has_trained_work()
        self._add_parameters()
        self.has_work_in_residual = has_work
        values = self._values if has_work else np.zeros(self._layout.size, np.float32)
        if model is not None and was_loaded:
            self._state.compute_differences(self._layout.split(model), self._layout.split(values))
        try:
            yield values
        except Exception:
            self._load_model(None, 1.0, was_loaded)
            raise
        self.has_work_in_residual = False
        self._load_model(model, decay, was_loaded)

    def load_model(
        self, model: FloatArray, lookahead: ScaledDelta = NO_LOOKAHEAD, deltas: Sequence[bytes] | None = None
    ) -> None:
        """Move the work in the parameters to the residual, and load `model` plus `lookahead` into them."""
        self.has_work_in_residual |= self._has_trained_work()
        if work := self._scan_work(model, deltas):
            self.load_sparse_model(work, 1.0)
        else:
            self._add_parameters()
            clean_names = [name for name in self._rows.is_written if not self._tensors[name].any()]
            self._load_model(model, 1.0)
            for name in clean_names:  # The first submit then needs no scan.
                self._rows.record_load(name, _NO_CHANGE.indices)
        if lookahead is not NO_LOOKAHEAD:
            self.rebase_work(model, (), lookahead)

    def discard_work(self) -> None:
        """Forget the residual and the work in the parameters. The next call loads a model."""
        self.is_loaded, self._is_subtracted = False, {}
        self._values.fill(0)
        self._is_subtracted = dict.fromkeys(self._tensors, False)
        self._untrained_hashes, self._has_state_work, self.has_work_in_residual = {}, False, False

    def discard_residual(self, model: FloatArray, deltas: Sequence[bytes] | None) -> bool:
        """Forget the residual, and keep the work in the parameters. Return whether that was possible.

        `deltas` lead from the last load or rebase to `model`.
        """
        if not self.is_loaded:
            if self.has_work():
                return False
            self.discard_work()
            return True
        self._parameters.check_layout(self._layout)
        changes: dict[str, list[_ScaledChange]] = {}
        if self._base is not None:
            base = self._base
        elif not self.has_work():
            base = {name: self._parameters.read_tensor(name) for name in self._tensors}
        elif deltas is not None:
            base, changes = self._layout.split(model), self._split_changes(self._list_changes(deltas, NO_LOOKAHEAD))
        else:
            return False
        self.is_loaded = False
        for name, tensor in self._tensors.items():
            del self._is_subtracted[name]
            np.negative(base[name], out=tensor)
            _add_entries(tensor, changes.get(name, ()))
            self._is_subtracted[name] = True
        self.is_loaded = True
        return True

    def restore_payload(self, payload: bytes) -> None:
        """Add an update that was not merged to the residual."""
        self._rows.mark_all_rows()
        apply_delta(self._layout, self._values, payload)
        self.has_work_in_residual |= count_entries(self._layout, payload) > 0

    def extract_residual(self) -> FloatArray:
        """Return residual plus new work, for a later accumulator. This one must not be used afterwards."""
        self._add_parameters()
        return self._values

    def close(self) -> None:
        self._passes.close()

    def _check_finite(self, name: str, tensor: FloatArray) -> None:
        flat = np.ravel(tensor)
        if not all(self._passes.map_parts(lambda part: is_finite(flat[part]), flat.size)):
            raise InputError(
                f"tensor {name!r} has {np.count_nonzero(~np.isfinite(tensor))} NaN or infinite values, so local "
                "training has diverged; nothing was submitted, and synchronize(discard_work=True) restores the global "
                "model"
            )

    def _add_parameters(self) -> None:
        """Make the vector hold residual plus new work."""
        self._parameters.check_layout(self._layout)
        for tensor in self._state_values.values():
            tensor.fill(0)
        for name in self._layout.names:
            if self.is_loaded or self._is_subtracted.get(name):
                self._check_finite(name, self._parameters.read_tensor(name))
        self.is_loaded = False
        for name, tensor in self._tensors.items():
            if name not in self._is_subtracted:
                tensor.fill(0)
                self._is_subtracted[name] = False
            elif self._is_subtracted[name]:
                self._add_tensor(name, self._parameters.read_tensor(name))
            elif not is_finite(tensor):  # Release 0.6.0 may have saved such a value.
                tensor[~np.isfinite(tensor)] = 0

    def _add_tensor(self, name: str, current: FloatArray) -> None:
        """A sum that is not finite becomes 0: a rebase saw a value that the caller has since repaired."""
        offsets, flat = self._tensors[name].reshape(-1), np.ravel(current)
        del self._is_subtracted[name]
        self._passes.map_parts(lambda part: _native.add_parameters(offsets[part], flat[part]), flat.size)
        self._is_subtracted[name] = False

    def _subtract_tensor(self, name: str, loaded: FloatArray, decay: float = 1.0) -> int:
        """Make `loaded`, the current values of the tensor, its base, and return their checksum."""
        offsets, flat = self._tensors[name].reshape(-1), np.ravel(loaded)
        del self._is_subtracted[name]
        checksums = self._passes.map_parts(
            lambda part: _native.subtract_parameters(offsets[part], flat[part], part.start, decay), flat.size
        )
        self._is_subtracted[name] = True
        return add_checksums(checksums)

    def _load_model(self, model: FloatArray | None, decay: float, was_loaded: bool = False) -> None:
        model_tensors, hashes = {} if model is None else self._layout.split(model), {}
        for name in self._tensors:
            if model is not None:
                self._parameters.write_tensor(name, model_tensors[name])
            hashes[name] = self._subtract_tensor(name, loaded := self._parameters.read_tensor(name), decay)
            self._rows.record_load(name)
            if self._base is not None:
                self._base[name][...] = loaded
        if model is not None:
            self._state.load_values(model_tensors)
            self.lookahead = NO_LOOKAHEAD
        self._untrained_hashes, self._has_state_work = {name: hashes[name] for name in self._names_by_size}, False
        self.is_loaded = was_loaded or model is not None

    def _rebase_tensor(
        self, name: str, base: FloatArray, model_tensor: FloatArray, offsets: Sequence[_ScaledChange]
    ) -> int:
        """`offsets` has at most one element. Return the checksum of the tensor."""
        current = self._parameters.read_tensor(name)
        if self._parameters.is_writable_view(name, current):
            del self._is_subtracted[name]
            lookahead = offsets[0] if offsets else _NO_CHANGE
            checksum = _native.rebase_parameters(self._tensors[name], current, base, model_tensor, *lookahead)
            self._write_changed_view(name, current)
            return checksum
        work = current - base
        self._add_tensor(name, current)
        np.add(model_tensor, work, out=base)
        _add_entries(base, offsets)
        self._parameters.write_tensor(name, base)
        checksum = self._subtract_tensor(name, loaded := self._parameters.read_tensor(name))
        np.subtract(loaded, work, out=base)
        if not is_finite(base):
            np.copyto(base, model_tensor, where=~np.isfinite(base))
        return checksum

    def _list_changes(self, deltas: Sequence[bytes], lookahead: ScaledDelta) -> list[ScaledDelta]:
        """Return the changes that apply `deltas` and replace the current lookahead. Each delta occurs once."""
        factors: defaultdict[bytes, float] = defaultdict(float, Counter(deltas))
        factors[self.lookahead.delta] -= self.lookahead.factor
        factors[lookahead.delta] += lookahead.factor
        return [ScaledDelta(delta, factor) for delta, factor in factors.items() if factor]

    def _split_changes(self, deltas: Sequence[ScaledDelta]) -> dict[str, list[_ScaledChange]]:
        """Decode `deltas` by trained tensor."""
        changes: dict[str, list[_ScaledChange]] = {name: [] for name in self._tensors}
        for delta, factor in deltas:
            for name, (indices, values) in split_delta(self._layout, delta).items():
                changes[name].append(_ScaledChange(indices, values, factor))
        return changes

    def _add_changes(self, name: str, changes: Sequence[_ScaledChange], checksum: int) -> int:
        """Return the tensor's checksum, if `checksum` was its previous one."""
        if not changes:
            return checksum
        for change in changes:
            self._rows.mark_entries(name, change.indices)
        current = self._parameters.read_tensor(name)
        if not self._parameters.is_writable_view(name, current):
            self._add_tensor(name, current)
            _add_entries(changed := current.copy(), changes)
            self._parameters.write_tensor(name, changed)
            return self._subtract_tensor(name, self._parameters.read_tensor(name))
        del self._is_subtracted[name]
        checksum_changes = [self._transfer_entries(self._tensors[name], current, *change) for change in changes]
        self._write_changed_view(name, current)
        return add_checksums([checksum, *checksum_changes])

    def _write_changed_view(self, name: str, current: FloatArray) -> None:
        """The vector already has `current` subtracted. If that is a device's copy, a failed write makes them differ."""
        try:
            self._parameters.write_tensor(name, current)
        except BaseException:
            if self._passes.compute_checksum(current) == self._passes.compute_checksum(
                self._parameters.read_tensor(name)
            ):
                self._is_subtracted[name] = True
            raise
        self._is_subtracted[name] = True

    def _transfer_entries(
        self, offsets: FloatArray, current: FloatArray, indices: NDArray[np.uint32], values: FloatArray, factor: float
    ) -> int:
        def transfer_part(part: slice) -> int:
            return _native.transfer_entries(offsets, current, indices[part], values[part], factor)

        return add_checksums(self._passes.map_parts(transfer_part, len(indices), _CACHE_LINE_LENGTH))

    def _has_changed(self, name: str, checksum: int) -> bool:
        if name in self._rows.is_written:
            return bool(self._rows.is_written[name].any())
        return self._passes.compute_checksum(self._parameters.read_tensor(name)) != checksum


def _add_entries(tensor: FloatArray, changes: Sequence[_ScaledChange]) -> None:
    for indices, values, factor in changes:
        tensor.put(indices, tensor.take(indices) + values * np.float32(factor))


def is_finite(tensor: FloatArray) -> bool:
    with np.errstate(all="ignore"):
        return bool(np.isfinite(np.vdot(tensor, tensor)) or np.isfinite(tensor).all())
