"""Runs a Flower `NumPyClient` as a trainer. It needs only the client's methods, so it does not import Flower."""

import itertools
import os
import sys
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from volary.codec.layout import FloatArray
from volary.files import write_file_atomically
from volary.integrations.flower_arrays import ClientParameters, convert_to_arrays, convert_to_tensors, list_names
from volary.integrations.waits import FLUSH_TIMEOUT_SECONDS, finish_updates
from volary.protocol.errors import InputError
from volary.protocol.messages import Outcome
from volary.tensor_files import encode_tensors
from volary.trainer.config import TrainerConfig
from volary.trainer.trainer import Trainer


class NumPyClient(Protocol):
    def get_parameters(self, config: dict[str, Any]) -> list[NDArray[Any]]: ...

    def fit(self, parameters: list[NDArray[Any]], config: dict[str, Any]) -> tuple[list[NDArray[Any]], int, Any]: ...


def save_initial_model(
    arrays: Sequence[NDArray[Any]], path: str | os.PathLike[str], *, variance_indices: Collection[int] | None = None
) -> None:
    """Write the file for `volary consortium create --model` from a client's `get_parameters({})`."""
    arrays = list(map(np.asarray, arrays))
    tensors = convert_to_tensors(arrays, list_names(arrays, variance_indices))
    write_file_atomically(Path(path), encode_tensors(tensors, {}), mode=0o644)


def run_client(
    config: TrainerConfig | str | os.PathLike[str],
    client: NumPyClient,
    round_count: int | None = None,
    *,
    initial_arrays: Sequence[NDArray[Any]] | None = None,
    create_fit_config: Callable[[int], dict[str, Any]] = lambda _: {},
    on_outcome: Callable[[Outcome | None, list[NDArray[Any]]], object] = lambda *_: None,
    module: Any = None,
    supported_rows: Mapping[int, ArrayLike | None] | None = None,
    variance_indices: Collection[int] | None = None,
    flush_timeout_seconds: float = FLUSH_TIMEOUT_SECONDS,
) -> list[NDArray[Any]]:
    """Call `client.fit` on the newest version and submit its result, `round_count` times. Return the last version.

    `initial_arrays` give the shapes for a client without `get_parameters`. `create_fit_config` receives the round
    number, from 1. `on_outcome` receives each update's outcome and the resulting version, for `client.evaluate`.
    `module` is the PyTorch module that `fit` trains, if it is no attribute of `client`. `supported_rows` has, by the
    index of an array, the rows of any other lookup table that updates may have. Once an update has had no outcome for
    `flush_timeout_seconds`, as when the other clients have finished, the rounds continue from the local result.
    """
    arrays = list(map(np.asarray, client.get_parameters({}) if initial_arrays is None else initial_arrays))
    names = list_names(arrays, variance_indices)
    tensors = convert_to_tensors(arrays, names)
    parameters = _create_parameters(tensors, client, module)
    local_indices = parameters.find_local_indices(arrays)
    shared_names = {index: name for index, name in names.items() if index not in local_indices}
    for index, rows in (supported_rows or {}).items():
        parameters.set_supported_rows(names.get(index, str(index)), rows)
    # `fit` derives its result from its argument by contract, and may converge far from it.
    with parameters.observe_training(), Trainer(config, parameters, is_jump_check_enabled=False) as trainer:
        deadline, rollback_version = time.monotonic() + flush_timeout_seconds, trainer._get_status().rollback_version
        if trainer.has_pending_update:  # An earlier process has left an update.
            finish_updates(trainer, False, flush_timeout_seconds)
            trainer.synchronize()
        else:
            trainer.flush()
        for round_number in itertools.islice(itertools.count(1), round_count):
            trainer.synchronize()
            parameters.prepare_fit(trainer.discard_count + rollback_version)
            trained_arrays = client.fit(
                convert_to_arrays(tensors, arrays, shared_names), create_fit_config(round_number)
            )[0]
            if (shapes := list(map(np.shape, trained_arrays))) != (expected := list(map(np.shape, arrays))):
                raise InputError(f"fit returned arrays of shapes {shapes}, expected {expected}")
            tensors |= convert_to_tensors(arrays := trained_arrays, shared_names)
            if (update_id := trainer.submit()) is not None:
                deadline = time.monotonic() + flush_timeout_seconds
            outcome = finish_updates(trainer, False, max(0.0, deadline - time.monotonic()))
            on_outcome(outcome if update_id else None, convert_to_arrays(tensors, arrays, shared_names))
    return convert_to_arrays(tensors, arrays, shared_names)


def _create_parameters(tensors: Mapping[str, FloatArray], client: NumPyClient, module: Any) -> ClientParameters:
    if (torch := sys.modules.get("torch")) is None:
        return ClientParameters(tensors)
    from volary.integrations.flower_tables import TorchClientParameters

    attributes = getattr(client, "__dict__", {}).values()
    modules = [value for value in attributes if isinstance(value, torch.nn.Module)] if module is None else [module]
    return TorchClientParameters(tensors, modules)
