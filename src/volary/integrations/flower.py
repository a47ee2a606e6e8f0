"""Runs a Flower `NumPyClient` as a trainer. It needs only the client's methods, so it does not import Flower."""

import itertools
import os
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from volary.codec.layout import FloatArray
from volary.files import write_file_atomically
from volary.protocol.errors import InputError
from volary.protocol.messages import Outcome
from volary.tensor_files import encode_tensors
from volary.trainer.config import TrainerConfig
from volary.trainer.trainer import Trainer

_LOG_VARIANCE_SUFFIX = ".running_log_var"
_MIN_VARIANCE = 1e-12


class NumPyClient(Protocol):
    def get_parameters(self, config: dict[str, Any]) -> list[NDArray[Any]]: ...

    def fit(self, parameters: list[NDArray[Any]], config: dict[str, Any]) -> tuple[list[NDArray[Any]], int, Any]: ...


def save_initial_model(arrays: Sequence[NDArray[Any]], path: str | os.PathLike[str]) -> None:
    """Write the file for `volary consortium create --model` from a client's `get_parameters({})`."""
    write_file_atomically(Path(path), encode_tensors(_convert_to_tensors(arrays), {}), mode=0o644)


def run_client(
    config: TrainerConfig | str | os.PathLike[str],
    client: NumPyClient,
    round_count: int | None = None,
    *,
    initial_arrays: Sequence[NDArray[Any]] | None = None,
    create_fit_config: Callable[[int], dict[str, Any]] = lambda _: {},
    on_outcome: Callable[[Outcome | None, list[NDArray[Any]]], object] = lambda *_: None,
) -> list[NDArray[Any]]:
    """Call `client.fit` on the newest version and submit its result, `round_count` times. Return the last version.

    `initial_arrays` give the shapes for a client without `get_parameters`. `create_fit_config` receives the round
    number, from 1. `on_outcome` receives each update's outcome and the resulting version, for `client.evaluate`.
    """
    arrays = list(client.get_parameters({}) if initial_arrays is None else initial_arrays)
    tensors = _convert_to_tensors(arrays)
    # `fit` derives its result from its argument by contract, and may converge far from it.
    with Trainer(config, tensors, is_jump_check_enabled=False) as trainer:
        trainer.flush()  # An earlier process may have left an update.
        for round_number in itertools.islice(itertools.count(1), round_count):
            trainer.synchronize()
            trained_arrays = client.fit(_convert_to_arrays(tensors, arrays), create_fit_config(round_number))[0]
            if (shapes := list(map(np.shape, trained_arrays))) != (expected := list(map(np.shape, arrays))):
                raise InputError(f"fit returned arrays of shapes {shapes}, expected {expected}")
            tensors |= _convert_to_tensors(arrays := trained_arrays)
            update_id, outcome = trainer.submit(), trainer.flush()
            on_outcome(outcome if update_id else None, _convert_to_arrays(tensors, arrays))
    return _convert_to_arrays(tensors, arrays)


def _list_names(arrays: Sequence[NDArray[Any]]) -> dict[int, str]:
    """Name the floating-point arrays. Two vectors before an integer scalar are PyTorch's BatchNorm statistics."""
    names = {index: f"{index:05d}" for index, array in enumerate(arrays) if array.dtype.kind == "f"}
    for index, (mean, variance, counter) in enumerate(zip(arrays, arrays[1:], arrays[2:], strict=False)):
        is_counter = counter.ndim == 0 and counter.dtype.kind == "i"
        if is_counter and mean.ndim == 1 and mean.shape == variance.shape and {index, index + 1} <= names.keys():
            names[index] += ".running_mean"
            names[index + 1] += _LOG_VARIANCE_SUFFIX
    return names


def _convert_to_tensors(arrays: Sequence[NDArray[Any]]) -> dict[str, FloatArray]:
    """Return copies. A variance is held as its logarithm, so that no merge can make it negative."""
    arrays = [np.asarray(array) for array in arrays]
    if not (names := _list_names(arrays)):
        raise InputError("the client has no floating-point array: define get_parameters, or pass initial_arrays")
    tensors = {name: np.array(arrays[index], np.float32, order="C") for index, name in names.items()}
    for name in tensors:
        if name.endswith(_LOG_VARIANCE_SUFFIX):
            tensors[name] = np.log(np.maximum(tensors[name], np.float32(_MIN_VARIANCE)))
    return tensors


def _convert_to_arrays(tensors: Mapping[str, FloatArray], local_arrays: Sequence[NDArray[Any]]) -> list[NDArray[Any]]:
    """Return copies in the types of `local_arrays`, whose integer arrays stay local."""
    arrays = [np.array(array) for array in local_arrays]
    for index, name in _list_names(arrays).items():
        arrays[index][...] = np.exp(tensors[name]) if name.endswith(_LOG_VARIANCE_SUFFIX) else tensors[name]
    return arrays
