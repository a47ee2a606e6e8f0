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
from volary.trainer.torch_support import CategoryGuard, is_dense_parameter

_LABEL_ADVICE = (
    "Call the module itself in `fit`, with cross-entropy on one score and the label 1 for fraud, or pass"
    " `supported_rows` to run_client"
)


class TorchClientParameters(ClientParameters):
    def __init__(self, arrays: Mapping[str, NDArray[Any]], modules: Sequence[torch.nn.Module]) -> None:
        super().__init__(arrays)
        self._root = torch.nn.ModuleList(modules)
        self._guard = CategoryGuard(self._root, _LABEL_ADVICE)
        parameters = list(self._root.parameters())
        self._candidates = {
            name: [parameter for parameter in parameters if parameter.shape == shape]
            for name, shape in self.tensor_shapes.items()
        }
        """By name: the parameters that an array may stand for."""
        self._dense_shapes: set[tuple[int, ...]] = set()
        self._other_shapes: set[tuple[int, ...]] = set()
        self._embedding_shapes: set[tuple[int, ...]] = set()
        """The three sets have the shapes of the parameters of all layers that `fit` has called."""
        self._compare_values()

    @contextlib.contextmanager
    def observe_training(self) -> Iterator[None]:
        with contextlib.closing(self._guard), register_module_forward_pre_hook(self._record_shapes):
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
        return {name for name, shape in self.tensor_shapes.items() if shape in shapes} - self._is_supported.keys()

    def filter_update(self, layout: Layout, values: FloatArray) -> None:
        update = layout.split(values)
        foreign_names = [name for name, candidates in self._candidates.items() if not candidates]
        for name in foreign_names:
            if self.tensor_shapes[name] in self._embedding_shapes and name not in self._is_supported:
                raise InputError(f"`fit` trains an embedding layer of an unknown module: {self._describe_remedy(name)}")
        self._compare_values()
        self._guard.withhold_rows(dict(self._match_tensors(update)), update)
        for name in self._list_table_names():
            is_dense = self.tensor_shapes[name] in self._dense_shapes - self._other_shapes
            if name in self._is_supported or (name in foreign_names and not is_dense):
                self._filter_tensor(name, update[name])

    def _compare_values(self) -> None:
        """An array has the values of its parameter at the start, and after a `fit` that does not alter its result."""
        for name in self.list_filtered_names():
            if len(candidates := self._candidates[name]) > 1:
                values = self.read_tensor(name)
                self._candidates[name] = [tensor for tensor in candidates if _has_values(tensor, values)] or candidates

    def _match_tensors(self, update: Mapping[str, FloatArray]) -> Iterator[tuple[str, torch.Tensor]]:
        """Of several candidates, prefer one with the array's index in its module, and then one with a gradient."""
        guarded_ids, positions = set(map(id, self._guard.list_guarded_tensors())), self._list_positions()
        for name in self.list_filtered_names():
            candidates = self._candidates[name]
            candidates = [tensor for tensor in candidates if (name, id(tensor)) in positions] or candidates
            if all(id(tensor) in guarded_ids for tensor in candidates):
                candidates = list(filter(self._guard.has_gradient, candidates)) or candidates
            if len(candidates) == 1:
                yield name, candidates[0]
            elif update[name].any() and not guarded_ids.isdisjoint(map(id, candidates)):
                raise InputError(
                    f"array {name!r} may be any of {len(candidates)} parameters of the shape {update[name].shape}:"
                    f" return the arrays in the order of `state_dict`, and {self._describe_remedy(name)}"
                )

    def _list_positions(self) -> set[tuple[str, int]]:
        """Return each name with the `id` of its tensor, for each module that has the shapes of the arrays in order."""
        positions: set[tuple[str, int]] = set()
        for module in (self._root, *self._root):
            for values in (module.state_dict(keep_vars=True).values(), module.parameters()):
                tensors = [value for value in values if isinstance(value, torch.Tensor) and value.is_floating_point()]
                if [tensor.shape for tensor in tensors] == list(self.tensor_shapes.values()):
                    positions.update(zip(self.tensor_shapes, map(id, tensors), strict=True))
        return positions

    def _record_shapes(self, module: torch.nn.Module, _: object) -> None:
        if not (is_eager() and torch.is_grad_enabled()):
            return
        for name, tensor in module.named_parameters(recurse=False):
            is_dense = is_dense_parameter(module, name) or hasattr(module, PUBLIC_ATTRIBUTE)
            (self._dense_shapes if is_dense else self._other_shapes).add(shape := tuple(tensor.shape))
            if isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag) and tensor.requires_grad and not is_dense:
                self._embedding_shapes.add(shape)


def _has_values(tensor: torch.Tensor, values: FloatArray) -> bool:
    return np.array_equal(convert_to_array(tensor.float()), values)
