"""Converts between a Flower client's list of arrays and the named tensors of a version."""

import contextlib
from collections.abc import Collection, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.protocol.errors import InputError
from volary.trainer.array_support import GuardedArrayParameters

_LOG_VARIANCE_SUFFIX = ".running_log_var"
_MIN_VARIANCE = 1e-12


class ClientParameters(GuardedArrayParameters):
    def __init__(self, arrays: Mapping[str, NDArray[Any]]) -> None:
        super().__init__(arrays)
        self.has_categories = True  # The records of `fit` are unknown.

    def observe_training(self) -> AbstractContextManager[None]:
        return contextlib.nullcontext()

    def prepare_fit(self, discard_count: int) -> None:
        """`discard_count` changes whenever work has been discarded or rolled back."""

    def find_local_indices(self, arrays: Sequence[NDArray[Any]]) -> Collection[int]:
        """Return the floating-point arrays that belong to this bank."""
        return ()

    def _list_table_names(self) -> list[str]:
        shapes = list(self.tensor_shapes.values())
        kernels = {name for index, name in enumerate(self.tensor_shapes) if _is_hidden_kernel(shapes, index)}
        return [name for name in super()._list_table_names() if name in self._is_supported or name not in kernels]

    def _describe_remedy(self, name: str) -> str:
        return (
            "pass the PyTorch module that `fit` trains as `module` to run_client, or pass"
            f" `supported_rows={{{name.lstrip('0') or 0}: rows}}`, with None as `rows` to send every row"
        )


def _is_hidden_kernel(shapes: Sequence[tuple[int, ...]], index: int) -> bool:
    """In Keras, a kernel follows the previous kernel, its bias and any normalization vectors, and precedes its bias."""
    if not 0 < index < len(shapes) - 1:
        return False
    input_shape, output_shape = shapes[index][:1], shapes[index][1:]
    previous_kernel = next((shape for shape in reversed(shapes[:index]) if shape != input_shape), ())
    return (shapes[index - 1], shapes[index + 1]) == (input_shape, output_shape) and previous_kernel[-1:] == input_shape


def list_names(arrays: Sequence[NDArray[Any]], variance_indices: Collection[int] | None) -> dict[int, str]:
    """Name the floating-point arrays. A running mean precedes each variance.

    Without `variance_indices`, two vectors before an integer scalar are the statistics of PyTorch's BatchNorm.
    """
    names = {index: f"{index:05d}" for index, array in enumerate(arrays) if array.dtype.kind == "f"}

    def is_pair(index: int) -> bool:
        return {index - 1, index} <= names.keys() and arrays[index - 1].shape == arrays[index].shape

    if variance_indices is None:
        counters = (index for index, array in enumerate(arrays) if array.ndim == 0 and array.dtype.kind == "i")
        variance_indices = [index - 1 for index in counters if is_pair(index - 1) and arrays[index - 1].ndim == 1]
    if not names:
        raise InputError("the client has no floating-point array: define get_parameters, or pass initial_arrays")
    for index in variance_indices:
        if not is_pair(index):
            raise InputError(f"variance_indices has {index}, expected an array that follows a mean of the same shape")
        names[index - 1] += ".running_mean"
        names[index] += _LOG_VARIANCE_SUFFIX
    return names


def convert_to_tensors(arrays: Sequence[NDArray[Any]], names: Mapping[int, str]) -> dict[str, FloatArray]:
    """Return copies. A variance is held as its logarithm, so that no merge can make it negative."""
    tensors = {name: np.array(arrays[index], np.float32, order="C") for index, name in names.items()}
    for index, name in names.items():
        if name.endswith(_LOG_VARIANCE_SUFFIX):
            if (tensors[name] < 0).any():
                raise InputError(
                    f"array {index} counts as a running variance, but has negative values: pass the indices of the"
                    " variances, or none, as `variance_indices` to save_initial_model and run_client"
                )
            tensors[name] = np.log(np.maximum(tensors[name], np.float32(_MIN_VARIANCE)))
    return tensors


def convert_to_arrays(
    tensors: Mapping[str, FloatArray], local_arrays: Sequence[NDArray[Any]], names: Mapping[int, str]
) -> list[NDArray[Any]]:
    """Return copies in the types of `local_arrays`. An array without a name stays local."""
    arrays = [np.array(array) for array in local_arrays]
    for index, name in names.items():
        arrays[index][...] = np.exp(tensors[name]) if name.endswith(_LOG_VARIANCE_SUFFIX) else tensors[name]
    return arrays
