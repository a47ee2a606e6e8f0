"""Category support for a Flower client that trains PyTorch modules, whose tensors it exchanges as unnamed arrays."""

import contextlib
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.nn.modules.loss import _Loss
from torch.nn.modules.module import register_module_forward_pre_hook

from volary.codec.layout import FloatArray, Layout
from volary.integrations.flower_arrays import ClientParameters
from volary.protocol.errors import InputError
from volary.trainer.pytorch import convert_to_array
from volary.trainer.torch_batches import is_eager
from volary.trainer.torch_modules import PUBLIC_ATTRIBUTE
from volary.trainer.torch_support import CategoryGuard

_LABEL_ADVICE = (
    "Call the module itself in `fit`, with cross-entropy on one score and the label 1 for fraud, or pass"
    " `supported_rows` to run_client"
)


class TorchClientParameters(ClientParameters):
    def __init__(self, arrays: Mapping[str, NDArray[Any]], modules: Sequence[torch.nn.Module]) -> None:
        super().__init__(arrays)
        self._root = torch.nn.ModuleList(modules)
        self._guard = CategoryGuard(self._root, _LABEL_ADVICE)
        self._has_foreign_table = False

    @contextlib.contextmanager
    def observe_training(self) -> Iterator[None]:
        with contextlib.closing(self._guard), register_module_forward_pre_hook(self._find_foreign_table):
            self._guard.install_hooks()
            yield

    def find_local_indices(self, arrays: Sequence[NDArray[Any]]) -> Collection[int]:
        """Return the class weights of losses, if `arrays` are the `state_dict` of a module."""
        losses = (part for part in self._root.modules() if isinstance(part, _Loss))
        weight_ids = {id(buffer) for loss in losses for buffer in loss.buffers(recurse=False)}
        for module in self._root:
            tensors = list(module.state_dict(keep_vars=True).values())
            if [getattr(tensor, "shape", None) for tensor in tensors] == [array.shape for array in arrays]:
                return [index for index, tensor in enumerate(tensors) if id(tensor) in weight_ids]
        return ()

    def list_filtered_names(self) -> Collection[str]:
        shapes = {tuple(tensor.shape) for tensor in self._guard.list_guarded_tensors()}
        return {
            *super().list_filtered_names(),
            *(name for name, shape in self.tensor_shapes.items() if shape in shapes),
        }

    def filter_update(self, layout: Layout, values: FloatArray) -> None:
        if self._has_foreign_table and not self._is_supported:
            raise InputError(f"`fit` trains an embedding layer of an unknown module: {self._describe_remedy('INDEX')}")
        update, tensors = layout.split(values), self._match_tensors()
        self._guard.withhold_rows({name: tensors[name] for name in tensors.keys() - self._is_supported}, update)
        for name in super().list_filtered_names():
            if name in self._is_supported or name not in tensors:
                self._filter_tensor(name, update[name])

    def _match_tensors(self) -> dict[str, torch.Tensor]:
        """An array has the values of its parameter. One that `fit` has changed since may be any table of its shape."""
        parameters, guarded = list(self._root.parameters()), self._guard.list_guarded_tensors()
        tensors = {}
        for name in self.list_filtered_names():
            values = self.read_tensor(name)
            equal = (p for p in parameters if p.shape == values.shape and _has_values(p, values))
            similar = (tensor for tensor in guarded if tensor.shape == values.shape)
            if (tensor := next(equal, next(similar, None))) is not None:
                tensors[name] = tensor
        return tensors

    def _find_foreign_table(self, module: torch.nn.Module, _: object) -> None:
        if is_eager() and isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag) and torch.is_grad_enabled():
            is_shared = module.weight.requires_grad and tuple(module.weight.shape) in self.tensor_shapes.values()
            if is_shared and not hasattr(module, PUBLIC_ATTRIBUTE):
                self._has_foreign_table |= all(module.weight.shape != p.shape for p in self._root.parameters())


def _has_values(tensor: torch.Tensor, values: FloatArray) -> bool:
    return np.array_equal(convert_to_array(tensor.float()), values)
