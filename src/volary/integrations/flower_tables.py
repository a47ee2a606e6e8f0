"""Category support for a Flower client that trains PyTorch modules, whose tensors it exchanges as unnamed arrays."""

import contextlib
import logging
import math
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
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
from volary.trainer.torch_batches import is_eager, is_splittable
from volary.trainer.torch_columns import create_columns
from volary.trainer.torch_hooks import track_optimizers
from volary.trainer.torch_modules import PRIVATE_ATTRIBUTE, PUBLIC_ATTRIBUTE, find_tensors
from volary.trainer.torch_optimizers import OptimizerTracker
from volary.trainer.torch_support import CategoryGuard, is_dense_parameter

logger = logging.getLogger(__name__)

_MODULE_ADVICE = "make its module an attribute of the client, or pass it to run_client as `module`"
_LABEL_ADVICE = (
    "Call the module itself in `fit`, with cross-entropy on one score and the label 1 for fraud, or pass"
    " `supported_rows` to run_client"
)


class TorchClientParameters(ClientParameters):
    def __init__(self, arrays: Mapping[str, NDArray[Any]], modules: Sequence[torch.nn.Module]) -> None:
        super().__init__(arrays)
        self._root = torch.nn.ModuleList(modules)
        self._guard = CategoryGuard(self._root, _LABEL_ADVICE)
        self._optimizer_tracker = OptimizerTracker(self._root)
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
        self._private_shapes: set[frozenset[tuple[int, ...]]] = set()
        """For each private module that `fit` has called."""
        self._inspected_shapes: set[tuple[int, ...]] = set()
        self._compare_values()

    @contextlib.contextmanager
    def observe_training(self) -> Iterator[None]:
        with (
            contextlib.closing(self._guard),
            register_module_forward_pre_hook(self._record_shapes),
            track_optimizers(self._optimizer_tracker),
        ):
            self._guard.install_hooks()
            yield

    def prepare_fit(self, discard_count: int) -> None:
        self._optimizer_tracker.discard_count = discard_count
        self._optimizer_tracker.begin_write()

    def find_local_indices(self, arrays: Sequence[NDArray[Any]]) -> Collection[int]:
        """Return the class weights of losses and the private tensors, if `arrays` have the order of a module's."""
        losses = (part for part in self._root.modules() if isinstance(part, _Loss))
        private_ids = set(map(id, find_tensors(self._root).private.values()))
        local_ids = private_ids | {id(buffer) for loss in losses for buffer in loss.buffers(recurse=False)}
        shapes = [array.shape for array in arrays]
        for module in (*self._root, self._root):
            for tensors in (list(module.state_dict(keep_vars=True).values()), list(module.parameters())):
                if [getattr(tensor, "shape", None) for tensor in tensors] == shapes:
                    return [index for index, tensor in enumerate(tensors) if id(tensor) in local_ids]
        for name, candidates in self._candidates.items():
            shared_count = sum(id(tensor) not in private_ids for tensor in candidates)
            if shared_count < min(len(candidates), shapes.count(self.tensor_shapes[name])):
                raise InputError(
                    f"an array of the shape {self.tensor_shapes[name]} is a private tensor: omit it, or return the"
                    " arrays in the order of `state_dict`"
                )
        self._check_packed_private_tensors(private_ids)
        return ()

    def _check_packed_private_tensors(self, private_ids: set[int]) -> None:
        """A flat vector without private tensors has at most the shared parameters, or exactly the shared state."""

        def count_shared_entries(tensors: Iterable[Any]) -> int:
            return sum(t.numel() for t in tensors if isinstance(t, torch.Tensor) and id(t) not in private_ids)

        state_shapes = {getattr(tensor, "shape", None) for tensor in self._root.state_dict().values()}
        for module in self._root:
            state = module.state_dict(keep_vars=True).values()
            if private_ids.isdisjoint(map(id, state)):
                continue
            for name, shape in self.tensor_shapes.items():
                is_packed = shape not in state_shapes and math.prod(shape) > count_shared_entries(module.parameters())
                if is_packed and math.prod(shape) != count_shared_entries(state):
                    raise InputError(
                        f"array {name!r} of the shape {shape} may hold a private tensor: omit that tensor, or return"
                        " one array for each tensor, in the order of `state_dict`"
                    )

    def list_filtered_names(self) -> Collection[str]:
        return self._find_names(self._guard.list_guarded_tensors())

    def _list_table_tensors(self) -> list[torch.Tensor]:
        return self._guard.list_guarded_tensors() + self._guard.list_tables()

    def _find_names(self, tensors: Sequence[torch.Tensor]) -> set[str]:
        shapes = {tuple(tensor.shape) for tensor in tensors}
        return {name for name, shape in self.tensor_shapes.items() if shape in shapes} - self._is_supported.keys()

    def filter_update(self, layout: Layout, values: FloatArray) -> None:
        update = layout.split(values)
        foreign_names = [name for name, candidates in self._candidates.items() if not candidates]
        for name in foreign_names:
            if self.tensor_shapes[name] in self._embedding_shapes and name not in self._is_supported:
                raise InputError(f"`fit` trains an embedding layer of an unknown module: {self._describe_remedy(name)}")
        foreign_shapes = {self.tensor_shapes[name] for name in foreign_names}
        if any(shapes <= foreign_shapes for shapes in self._private_shapes):
            raise InputError(f"the arrays have the shapes of a private layer that `fit` trains: {_MODULE_ADVICE}")
        self._compare_values()
        self._guard.withhold_rows(dict(self._match_tensors(update)), update)
        self._check_packed_tables(foreign_names)
        for name in self._list_table_names():
            is_dense = self.tensor_shapes[name] in self._dense_shapes - self._other_shapes
            if name in self._is_supported or (name in foreign_names and not is_dense):
                self._filter_tensor(name, update[name])

    def _check_packed_tables(self, foreign_names: Sequence[str]) -> None:
        """A table whose shape no array has may be part of an array that matches no tensor, such as a flat vector."""
        table_shapes = self._embedding_shapes | {tuple(tensor.shape) for tensor in self._guard.list_tables()}
        known_shapes = (
            self._dense_shapes | self._other_shapes | {tuple(buffer.shape) for buffer in self._root.buffers()}
        )
        for table_shape in table_shapes - set(self.tensor_shapes.values()):
            for name in foreign_names:
                shape = self.tensor_shapes[name]
                if (
                    math.prod(shape) >= math.prod(table_shape)
                    and shape not in known_shapes
                    and name not in self._is_supported
                ):
                    raise InputError(
                        f"array {name!r} may hold the lookup table of the shape {table_shape} that `fit` trains: return"
                        f" one array for each tensor, or {self._describe_remedy(name)}"
                    )

    def _compare_values(self) -> None:
        """An array has the values of its parameter at the start, and after a `fit` that does not alter its result."""
        for name in self._find_names(self._list_table_tensors()):
            if len(candidates := self._candidates[name]) > 1:
                values = self.read_tensor(name)
                self._candidates[name] = [tensor for tensor in candidates if _has_values(tensor, values)] or candidates

    def _match_tensors(self, update: Mapping[str, FloatArray]) -> Iterator[tuple[str, torch.Tensor]]:
        """Of several candidates, prefer one with the array's index in its module, and then one with a gradient."""
        guarded_ids, positions = set(map(id, tensors := self._list_table_tensors())), self._list_positions()
        for name in self._find_names(tensors):
            copies = [tensor for tensor in self._candidates[name] if (name, id(tensor)) in positions]
            candidates = copies or self._candidates[name]
            if copies or all(id(tensor) in guarded_ids for tensor in candidates):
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

    def _record_shapes(self, module: torch.nn.Module, arguments: Sequence[Any]) -> None:
        if not (is_eager() and torch.is_grad_enabled()):
            return
        if hasattr(module, PRIVATE_ATTRIBUTE) and (shapes := frozenset(tuple(t.shape) for t in module.parameters())):
            self._private_shapes.add(shapes)
        if isinstance(module, torch.nn.Linear) and arguments:
            self._inspect_unknown_layer(module, arguments[0])
        for name, tensor in module.named_parameters(recurse=False):
            is_dense = is_dense_parameter(module, name) or hasattr(module, PUBLIC_ATTRIBUTE)
            (self._dense_shapes if is_dense else self._other_shapes).add(shape := tuple(tensor.shape))
            if isinstance(module, torch.nn.Embedding | torch.nn.EmbeddingBag) and tensor.requires_grad and not is_dense:
                self._embedding_shapes.add(shape)

    def _inspect_unknown_layer(self, layer: torch.nn.Linear, inputs: torch.Tensor) -> None:
        """Only the first call of each shape counts, since `fit` may create its layers again."""
        if (shape := (layer.out_features, layer.in_features)) in self._inspected_shapes:
            return
        self._inspected_shapes.add(shape)
        names = [name for name in self._find_names([torch.empty(shape, device="meta")]) if not self._candidates[name]]
        if names and is_splittable(inputs) and inputs.numel() and (columns := create_columns(inputs)) is not None:
            columns.add_inputs(inputs, layer.training)
            if columns.has_rare_category() or columns.find_undecided_indicators().any():
                logger.warning(
                    "updates have every column of array %r, whose inputs are one-hot: %s", names[0], _MODULE_ADVICE
                )


def _has_values(tensor: torch.Tensor, values: FloatArray) -> bool:
    return np.array_equal(convert_to_array(tensor.float()), values)
