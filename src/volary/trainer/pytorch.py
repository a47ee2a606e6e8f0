"""The PyTorch adapter (`volary[torch]`).

The global model holds every parameter of a module, a tied one once, and the running statistics of its normalization
layers. A running variance is held as its logarithm, so that no merge can make it negative. Other buffers stay local.
"""

import math
import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import safetensors
import safetensors.numpy
import torch
from numpy.typing import NDArray

from volary.codec.layout import FloatArray, Layout
from volary.evaluation.holdout import ScoreFunction
from volary.files import write_file_atomically
from volary.protocol.errors import InputError
from volary.trainer.config import TrainerConfig
from volary.trainer.events import Observer
from volary.trainer.parameters import ParameterAdapter
from volary.trainer.trainer import Trainer

_VARIANCE_NAME = "running_var"
_LOG_VARIANCE_NAME = "running_log_var"
_MIN_VARIANCE = 1e-12


class ModuleParameters(ParameterAdapter):
    """The shared tensors of `module`, on any device and of any floating-point type. They are changed in place."""

    def __init__(self, module: torch.nn.Module) -> None:
        if isinstance(module, torch.nn.DataParallel | torch.nn.parallel.DistributedDataParallel):
            raise InputError(f"module is a {type(module).__name__} wrapper: pass its `module` attribute")
        self._module: torch.nn.Module = getattr(module, "_orig_mod", module)
        self._find_tensors()

    @property
    def tensor_shapes(self) -> Mapping[str, tuple[int, ...]]:
        self._find_tensors()
        return {name: tuple(tensor.shape) for name, tensor in self._tensors.items()}

    def read_tensor(self, name: str) -> FloatArray:
        values: FloatArray = self._tensors[name].detach().to("cpu", torch.float32).numpy()
        if name in self._variance_names:
            return np.log(np.maximum(values, np.float32(_MIN_VARIANCE)))
        return values

    def write_tensor(self, name: str, values: FloatArray) -> None:
        tensor = self._tensors[name]
        if name in self._variance_names:
            values = np.exp(np.clip(values, math.log(_MIN_VARIANCE), math.log(torch.finfo(tensor.dtype).max / 2)))
        if tensor.device.type == "cpu" and tensor.dtype == torch.float32:
            tensor.detach().numpy()[...] = values
            torch.autograd.graph.increment_version(tensor)
        else:
            tensor.detach().copy_(torch.from_numpy(values))

    def _copy_tensor(self, name: str) -> torch.Tensor:
        return self._tensors[name].detach().to("cpu", copy=True)

    def _restore_tensor(self, name: str, copy: torch.Tensor) -> None:
        self._tensors[name].detach().copy_(copy)

    def _find_tensors(self) -> None:
        """Look the tensors up again, because `Module.to` replaces buffers."""
        tensors: dict[str, torch.Tensor] = dict(self._module.named_parameters())
        self._variance_names = set()
        for name, buffer in self._module.named_buffers():
            buffer_name = name.rpartition(".")[2]
            if buffer_name == "running_mean":
                tensors[name] = buffer
            elif buffer_name == _VARIANCE_NAME:
                shared_name = name.removesuffix(_VARIANCE_NAME) + _LOG_VARIANCE_NAME
                tensors[shared_name] = buffer
                self._variance_names.add(shared_name)
        for name, tensor in tensors.items():
            if torch.nn.parameter.is_lazy(tensor) or tensor.is_meta:
                raise InputError(f"tensor {name!r} is not initialized: run one forward pass or load weights first")
            if tensor.is_complex():
                raise InputError(f"tensor {name!r} has type {tensor.dtype}, expected a real type")
        self._tensors = {name: tensor for name, tensor in tensors.items() if tensor.is_floating_point()}


class TorchTrainer(Trainer):
    """A `Trainer` for `module`. Call its methods between optimizer steps; the optimizer's state stays local."""

    def __init__(
        self, config: TrainerConfig | str | os.PathLike[str], module: torch.nn.Module, observer: Observer | None = None
    ) -> None:
        super().__init__(config, ModuleParameters(module), observer)
        self._module = module

    def set_holdout(
        self, features: Any, labels: Any, score: ScoreFunction | None = None, legitimate_weight: float = 1.0
    ) -> None:
        """As in `Trainer`, with tensors. `score`, by default the module, runs in evaluation mode without gradients."""
        module, parts = self._module, features if isinstance(features, tuple) else (features,)
        for part in parts:
            if not isinstance(part, torch.Tensor):
                raise InputError(f"features holds a {type(part).__name__}, expected a tensor or a tuple of tensors")
        formats = [(part.device, part.dtype) for part in parts]

        def score_arrays(*arrays: NDArray[Any]) -> NDArray[Any]:
            tensors = [torch.from_numpy(array).to(*target) for array, target in zip(arrays, formats, strict=True)]
            modes = [(submodule, submodule.training) for submodule in module.modules()]
            module.eval()
            try:
                with torch.no_grad():
                    return _convert_to_array((module if score is None else score)(*tensors))
            finally:
                for submodule, is_training in modes:
                    submodule.training = is_training

        arrays = tuple(map(_convert_to_array, parts))
        super().set_holdout(arrays, _convert_to_array(labels), score_arrays, legitimate_weight)


def _convert_to_array(values: Any) -> NDArray[Any]:
    tensor = torch.as_tensor(values).detach().cpu()
    array: NDArray[Any] = (tensor.float() if tensor.dtype == torch.bfloat16 else tensor).numpy()
    return array


def save_initial_model(module: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the safetensors file that `volary consortium create --model` makes version 0."""
    parameters = ModuleParameters(module)
    tensors = {name: np.asarray(parameters.read_tensor(name), order="C") for name in parameters.tensor_shapes}
    write_file_atomically(Path(path), safetensors.numpy.save(tensors), mode=0o644)


def load_exported_model(module: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Load a file from `volary export` into `module`."""
    try:
        tensors = safetensors.numpy.load_file(path)
    except (OSError, TypeError, safetensors.SafetensorError) as error:
        raise InputError(f"{path}: {error}") from error
    parameters = ModuleParameters(module)
    parameters.check_layout(Layout.from_tensors(tensors))
    for name, values in tensors.items():
        parameters.write_tensor(name, values)
