"""Access to the tensors of the user's model as float32 arrays."""

import contextlib
import itertools
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterator, Mapping
from typing import Any, NamedTuple, Protocol

import numpy as np
from numpy.lib.array_utils import byte_bounds
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.evaluation.versions import ModelVersion
from volary.protocol.errors import InputError
from volary.trainer.signals import defer_signals


class PendingValues(Protocol):
    """Values that a device may still be copying."""

    def is_ready(self) -> bool: ...

    def get_values(self) -> FloatArray:
        """Wait for the copy."""


class ReadyValues(NamedTuple):
    values: FloatArray

    def is_ready(self) -> bool:
        return True

    def get_values(self) -> FloatArray:
        return self.values


class ParameterAdapter(ABC):
    """A framework's model. Writing may round, so the value that was written is always read back."""

    _preserved_values: dict[str, Any] | None = None

    @property
    @abstractmethod
    def tensor_shapes(self) -> Mapping[str, tuple[int, ...]]: ...

    @abstractmethod
    def read_tensor(self, name: str) -> FloatArray:
        """Return the current values, as a view if possible."""

    @abstractmethod
    def write_tensor(self, name: str, values: FloatArray) -> None:
        """Copy `values` into the model, in place."""

    def is_exact(self, name: str) -> bool:
        """Return whether a write keeps every bit, and `read_tensor`'s array may be changed and then written."""
        tensor = self.read_tensor(name)
        return not tensor.size or np.may_share_memory(tensor, self.read_tensor(name))

    def is_writable_view(self, name: str, tensor: FloatArray) -> bool:
        """Return whether a kernel may change `tensor`, the result of `read_tensor`, before `write_tensor`."""
        return tensor.flags.c_contiguous and tensor.flags.writeable and self.is_exact(name)

    def get_written_rows(self, name: str) -> NDArray[np.bool_] | None:
        """Return a mask in which training marks each row of a matrix that it writes, or None. The SDK clears it."""
        return None

    @property
    def has_filter(self) -> bool:
        """Whether `filter_update` may change an update."""
        return type(self).filter_update is not ParameterAdapter.filter_update

    @property
    def has_fast_entries(self) -> bool:
        """Whether `read_entries` is fast enough for every `synchronize`. If not, it runs only when work is moved."""
        return False

    def read_entries(self, entries: Mapping[str, slice]) -> PendingValues:
        """Return a concatenated copy of a slice of each named tensor's values, in row-major order."""
        return ReadyValues(np.concatenate([self.read_tensor(name).flat[part] for name, part in entries.items()]))

    def list_filtered_names(self) -> Collection[str]:
        """Return the tensors that `filter_update` filters by the records which this process has observed."""
        return ()

    def list_column_tables(self, saved_names: Collection[str]) -> Collection[str]:
        """Return the further tensors that training has shown to need the filter, here or, in `saved_names`, earlier."""
        return ()

    def hash_private_tensors(self) -> int:
        """Return 48 bits that change with the tensors that are not shared, or 0 if there are none."""
        return 0

    def filter_update(self, layout: Layout, values: FloatArray) -> None:  # noqa: B027
        """Zero the entries of the flat `values` that must not leave the trainer. The parameters still hold the work."""

    @property
    def has_preserved_values(self) -> bool:
        return self._preserved_values is not None

    def load_version(self, layout: Layout, model: ModelVersion) -> None:
        """Write every tensor. One that `read_tensor` returns as a writable view needs no temporary copy."""
        for name, part in zip(layout.names, layout.slices, strict=True):
            values = np.require(self.read_tensor(name), np.float32, ["C", "W"])
            model.read_into(values, part.start)
            self.write_tensor(name, values)

    @contextlib.contextmanager
    def preserve_values(self) -> Iterator[None]:
        """Undo the block's writes, bit for bit. Signal handlers wait, since a call of the SDK would end the block.

        Raises DeferralTimeoutError if SIGINT or SIGTERM aborted the block and its handler raised nothing.
        """
        with defer_signals(is_sigchld_deferred=False):
            self.restore_preserved_values()
            try:
                self._preserved_values = {name: self._copy_tensor(name) for name in self.tensor_shapes}
                with defer_signals(is_abortable=True):
                    yield
            finally:
                self.restore_preserved_values()

    def restore_preserved_values(self) -> None:
        """End `preserve_values`. If an exception interrupts this, the next call repeats it."""
        if self._preserved_values is not None:
            with defer_signals():
                for name, values in self._preserved_values.items():
                    self._restore_tensor(name, values)
                self._preserved_values = None

    def check_layout(self, layout: Layout) -> None:
        """Raise InputError, naming the first tensor that differs from `layout`."""
        try:
            if (shapes := self.tensor_shapes) != dict(layout.tensor_shapes):
                layout.check_tensors({name: np.broadcast_to(0, shape) for name, shape in shapes.items()})
        except InputError as error:
            raise InputError(f"the model differs from the consortium's: {error}") from error

    def check_overlap(self) -> None:
        """Raise InputError if two tensors share memory: a write to one would count as work in the other."""
        views = self._get_views()
        extents = sorted((*byte_bounds(view), name) for name, view in views.items() if view.size)
        for index, (_, end, name) in enumerate(extents):
            for _, _, other in itertools.takewhile(lambda extent: extent[0] < end, extents[index + 1 :]):  # noqa: B023
                if np.shares_memory(views[name], views[other]) and not self._separate_tensors(name, other):
                    raise InputError(
                        f"tensors {name!r} and {other!r} share memory: copy one if training changes neither, else keep "
                        "one and derive the other from it in the model's code"
                    )

    def _separate_tensors(self, name: str, other: str) -> bool:
        """Give `other` its own memory if training changes neither tensor. Return whether that was done."""
        return False

    def _get_views(self) -> Mapping[str, NDArray[Any]]:
        """Return arrays with the addresses of the tensors. Their values are not read."""
        return {}

    def _copy_tensor(self, name: str) -> Any:
        """Return what `_restore_tensor` takes. An adapter whose reads round overrides it."""
        return self.read_tensor(name).copy()

    def _restore_tensor(self, name: str, copy: Any) -> None:
        self.write_tensor(name, copy)


class ArrayParameters(ParameterAdapter):
    """Writable floating-point numpy arrays. The mapping is read on every call, so its values may be replaced."""

    def __init__(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        if not isinstance(arrays, Mapping):
            raise InputError(
                f"parameters is a {type(arrays).__name__}, expected a mapping from tensor name to numpy array; "
                "for a PyTorch module use volary.trainer.pytorch.TorchTrainer(config, module)"
            )
        self._arrays = arrays

    @property
    def tensor_shapes(self) -> Mapping[str, tuple[int, ...]]:
        for name, array in self._arrays.items():
            if not isinstance(array, np.ndarray) or array.dtype.kind != "f" or not array.flags.writeable:
                description = f"{type(array).__name__} of {getattr(array, 'dtype', 'unknown type')}"
                raise InputError(f"tensor {name!r} is a {description}, expected a writable floating-point numpy array")
        return {name: array.shape for name, array in self._arrays.items()}

    def read_tensor(self, name: str) -> FloatArray:
        with np.errstate(over="ignore"):
            return np.asarray(self._arrays[name], np.float32)

    def write_tensor(self, name: str, values: FloatArray) -> None:
        self._arrays[name][...] = values

    @property
    def has_fast_entries(self) -> bool:
        return True

    def read_entries(self, entries: Mapping[str, slice]) -> PendingValues:
        with np.errstate(over="ignore"):
            parts = [self._arrays[name].flat[part] for name, part in entries.items()]
            return ReadyValues(np.concatenate(parts, dtype=np.float32))

    def _get_views(self) -> Mapping[str, NDArray[Any]]:
        return self._arrays

    def _copy_tensor(self, name: str) -> NDArray[Any]:
        return self._arrays[name].copy()
