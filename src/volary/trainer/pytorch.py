"""The PyTorch adapter (`volary[torch]`).

A version determines every tensor of a module's `state_dict` that can affect its outputs; docs/sdk.md lists how.
A running variance is held as its logarithm, so that no merge can make it negative.
"""

import contextlib
import logging
import math
import os
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path
from typing import Any, Self, TypeVar

import numpy as np
import torch
from numpy.typing import NDArray

from volary.codec.layout import STATE_SUFFIX, FloatArray, Layout
from volary.evaluation.holdout import ScoreFunction
from volary.files import write_file_atomically
from volary.model_origin import ADAPTATION_KEY, read_model_file
from volary.privacy.budget import Claim
from volary.protocol.encoding import compute_hash
from volary.protocol.errors import InputError
from volary.protocol.evaluation import HoldoutSplit
from volary.tensor_files import APPLICATION_KEY, encode_tensors
from volary.trainer.config import TrainerConfig
from volary.trainer.events import Observer
from volary.trainer.parameters import ParameterAdapter, PendingValues
from volary.trainer.torch_broadcasts import ADVICE, BroadcastCheck, install_broadcast_check
from volary.trainer.torch_constants import encode_constants, is_constant, load_constants, read_bytes
from volary.trainer.torch_eager import call_uncompiled
from volary.trainer.torch_hooks import install_hooks, observe_steps, track_optimizers
from volary.trainer.torch_modules import (
    PRIVATE_ATTRIBUTE,
    PUBLIC_ATTRIBUTE,
    describe_memory,
    find_distributed_wrapper,
    find_tensors,
    is_distributed,
    remove_distributed_wrapper,
    remove_wrapper_names,
    remove_wrappers,
    separate_elements,
    suspend_buffer_broadcast,
    use_evaluation_mode,
)
from volary.trainer.torch_optimizers import OptimizerTracker
from volary.trainer.torch_support import CategoryGuard
from volary.trainer.torch_transfers import TensorReader
from volary.trainer.trainer import Trainer
from volary.trainer.work_state import Discard, StoreStatus

logger = logging.getLogger(__name__)

ModuleT = TypeVar("ModuleT", bound=torch.nn.Module)

_MIN_VARIANCE = 1e-12
_SEPARATED_ATTRIBUTE = "_volary_is_separated"
"""Marks a tensor that shared memory. It is set on the tensor, because a later adapter cannot detect the overlap."""


class ModuleParameters(ParameterAdapter):
    """The shared tensors of `module`, on any device and of any floating-point type. They are changed in place."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self.reader = TensorReader()
        self.guard = CategoryGuard(module)
        self._layout: Layout | None = None
        self._constant_bytes: dict[str, bytes] = {}
        self.separated_hashes: dict[str, tuple[torch.dtype, str]] = {}
        """Of the tensors that shared memory, after the last write outside `preserve_values`."""
        self._placeholders: dict[str, torch.Tensor] = {}
        """Receive the layout's running statistics and loss buffers that are local here. They never train."""
        buffers = find_tensors(module).buffers
        self._global_names = {name: name + STATE_SUFFIX for name, buffer in buffers.items() if not is_constant(buffer)}
        """By name in the module: the shared buffers, and trained tensors that the consortium names differently."""
        self._find_tensors()

    @property
    def tensor_shapes(self) -> Mapping[str, tuple[int, ...]]:
        self._find_tensors()
        return {name: tuple(tensor.shape) for name, tensor in self._tensors.items()}

    def check_layout(self, layout: Layout) -> None:
        """`layout` decides which buffers are shared. Also raises InputError if training has changed a constant."""
        if layout != self._layout:
            self._adopt_names(layout)
        super().check_layout(layout)
        for name, expected in self._constant_bytes.items():
            if name not in self._found.buffers or read_bytes(self._found.buffers[name]) != expected:
                raise InputError(
                    f"buffer {name!r} has changed, but its integer or non-finite values cannot be merged: give it "
                    "finite floating-point values in version 0, or register it with persistent=False to keep it local"
                )
        for name, (dtype, expected_hash) in self.separated_hashes.items():
            if self._tensors[name].dtype == dtype and self._hash_separated_tensor(name) not in (None, expected_hash):
                raise InputError(
                    f"tensor {name!r} shared memory with another, and training has changed it: keep one of them, and "
                    "derive the other from it in the model's code"
                )

    def read_tensor(self, name: str) -> FloatArray:
        values = self.reader.read_tensor(name, self._tensors[name])
        if id(self._tensors[name]) in self._found.variance_ids:
            return np.asarray(np.log(np.maximum(values, np.float32(_MIN_VARIANCE))))
        return values

    def is_exact(self, name: str) -> bool:
        tensor = self._tensors[name]
        return tensor.dtype == torch.float32 and id(tensor) not in self._found.variance_ids

    @property
    def has_fast_entries(self) -> bool:
        """On another device, the samples around each optimizer step have to suffice."""
        return next(iter(self._tensors.values())).is_cpu

    def read_entries(self, entries: Mapping[str, slice]) -> PendingValues:
        return self.reader.read_entries(self._tensors, entries)

    def write_tensor(self, name: str, values: FloatArray) -> None:
        tensor = separate_elements(self._tensors[name])
        if id(tensor) in self._found.variance_ids:
            values = np.exp(np.clip(values, math.log(_MIN_VARIANCE), math.log(torch.finfo(tensor.dtype).max / 2)))
        elif not tensor.is_floating_point():
            values = np.rint(values)
        if tensor.device.type == "cpu" and tensor.dtype == torch.float32:
            tensor.detach().numpy()[...] = values
            torch.autograd.graph.increment_version(tensor)
        else:
            tensor.detach().copy_(torch.from_numpy(np.asarray(values)))
        if self._preserved_values is None and (tensor_hash := self._hash_separated_tensor(name)):
            self.separated_hashes[name] = tensor.dtype, tensor_hash
        self.recompute_dependents(name)

    def list_filtered_names(self) -> Collection[str]:
        guarded_ids = set(map(id, self.guard.list_guarded_tensors()))
        return [name for name, tensor in self._tensors.items() if id(tensor) in guarded_ids]

    def list_column_tables(self, saved_names: Collection[str]) -> Collection[str]:
        is_table = self.guard.describe_linear_weights()
        watched = {name: is_table[id(tensor)] for name, tensor in self._tensors.items() if id(tensor) in is_table}
        return [name for name in watched if watched[name] or name in saved_names]

    def filter_update(self, layout: Layout, values: FloatArray) -> None:
        self.guard.withhold_rows(self._tensors, layout.split(values))

    def recompute_dependents(self, name: str) -> None:
        for callback in self._found.write_callbacks.get(id(self._tensors[name]), ()):
            callback()

    def encode_application(self) -> bytes:
        """Return `Genesis.application`: the buffers that are not shared."""
        return encode_constants({name: self._found.buffers[name] for name in self._list_unshared_buffers()})

    def load_application(self, application: bytes) -> None:
        """Call it after `check_layout`."""
        buffers = self._found.buffers
        self._constant_bytes = {name: read_bytes(buffers[name]) for name in load_constants(application, buffers)}
        if local_names := [name for name in self._list_unshared_buffers() if name not in self._constant_bytes]:
            logger.warning("buffers %s keep their local values: the consortium's version 0 lacks them", local_names)

    def _separate_tensors(self, name: str, other: str) -> bool:
        if self._tensors[name].requires_grad or (tensor := self._tensors[other]).requires_grad:
            return False
        tensor.data = tensor.data.clone()
        for separated in (self._tensors[name], tensor):
            setattr(separated, _SEPARATED_ATTRIBUTE, True)
        return True

    def hash_private_tensors(self) -> int:
        hashes = [compute_hash(read_bytes(tensor)) for tensor in find_tensors(self._module).private.values()]
        return int(compute_hash("".join(hashes).encode())[:12], 16) if hashes else 0

    def _hash_separated_tensor(self, name: str) -> str | None:
        """Return None if the tensor shared no memory, as after an assignment has replaced one that did."""
        tensor = self._tensors[name]
        return compute_hash(read_bytes(tensor)) if hasattr(tensor, _SEPARATED_ATTRIBUTE) else None

    def _get_views(self) -> Mapping[str, NDArray[Any]]:
        return {name: describe_memory(tensor) for name, tensor in self._tensors.items() if tensor.data_ptr()}

    def _copy_tensor(self, name: str) -> torch.Tensor:
        return self._tensors[name].detach().to("cpu", copy=True)

    def _restore_tensor(self, name: str, copy: torch.Tensor) -> None:
        separate_elements(self._tensors[name]).detach().copy_(copy)
        self.recompute_dependents(name)

    def _list_unshared_buffers(self) -> list[str]:
        return [name for name in self._found.buffers if name not in self._global_names]

    def _adopt_names(self, layout: Layout) -> None:
        found, names = find_tensors(self._module), set(layout.names)
        aliases = {remove_wrapper_names(name): name for name in sorted(names - found.trained.keys())}
        self._layout = layout
        self._global_names = {name: name + STATE_SUFFIX for name in found.buffers if name + STATE_SUFFIX in names}
        for name in found.trained.keys() - names:
            self._global_names[name] = aliases.pop(remove_wrapper_names(name), name)
        local_keys, shapes = set(map(remove_wrapper_names, found.local_names)), dict(layout.tensor_shapes)
        local_names = sorted(aliases[key] for key in local_keys & aliases.keys())
        self._placeholders = {name: torch.from_numpy(np.zeros(shapes[name], np.float32)) for name in local_names}
        if local_names:
            logger.warning(
                "the consortium shares %s, but they stay local here, as a loss's or with persistent=False", local_names
            )

    def _find_tensors(self) -> None:
        """Look the tensors up again, because `Module.to` and assignments replace buffers."""
        found, names = find_tensors(self._module), self._global_names
        shared = found.trained | {name: buffer for name, buffer in found.buffers.items() if name in names}
        self._found, self._tensors = found, {names.get(name, name): tensor for name, tensor in shared.items()}
        self._tensors |= self._placeholders


class TorchTrainer(Trainer):
    """A `Trainer` for `module`. Call its methods between optimizer steps. The optimizer's state stays local.

    That state is reset after a discard, and any copies of the weights in it follow each new version.
    """

    def __init__(
        self,
        config: TrainerConfig | str | os.PathLike[str],
        module: torch.nn.Module,
        observer: Observer | None = None,
        *,
        is_jump_check_enabled: bool = True,
    ) -> None:
        self._module, self._module_parameters = module, ModuleParameters(module)
        self._broadcast_check: BroadcastCheck | None = None
        self._guard = self._module_parameters.guard
        self._optimizer_tracker = OptimizerTracker(module)
        self._stepped_optimizer_ids: set[int] = set()
        self._score: ScoreFunction | None = None
        super().__init__(config, self._module_parameters, observer, is_jump_check_enabled=is_jump_check_enabled)

    def __enter__(self) -> Self:
        has_other_ranks, wrapper = self._has_unsynchronized_ranks(), find_distributed_wrapper(self._module)
        if has_other_ranks and wrapper is not None and (rank := wrapper.process_group.rank()):
            raise InputError(f"TorchTrainer was opened on rank {rank}, so the ranks would diverge: {ADVICE}")
        super().__enter__()
        try:
            self._module_parameters.load_application(self.genesis.application)
            self._guard.install_hooks()
            self._track_optimizers()
            if self._jump_check is not None:
                self._resources.enter_context(install_hooks(self._module, self._jump_check))
            if has_other_ranks:
                self._broadcast_check = self._resources.enter_context(install_broadcast_check(self._module))
        except BaseException as error:
            self.__exit__(type(error))
            raise
        return self

    @property
    def module(self) -> torch.nn.Module:
        return self._module

    def _start_private_work(self) -> None:
        self._guard.close()  # The rows that it selects depend on the records.
        super()._start_private_work()
        self._resources.enter_context(observe_steps(self._limit_private_steps))

    def claim_budget(self, seconds: float | None = None, *, is_step_explicit: bool = False) -> Claim | None:
        if (claim := super().claim_budget(seconds, is_step_explicit=is_step_explicit)) is not None:
            self._stepped_optimizer_ids.clear()
        return claim

    def _limit_private_steps(self, optimizer: torch.optim.Optimizer) -> None:
        """A claim covers one step of each optimizer."""
        if (check := self._claim_check) is not None and check.is_step_open:
            if id(optimizer) in self._stepped_optimizer_ids:
                check.observe_changes()
            self._stepped_optimizer_ids.add(id(optimizer))

    def _track_optimizers(self) -> None:
        self._optimizer_tracker = OptimizerTracker(self._module)
        self._optimizer_tracker.discard_count = self._get_status().rollback_version
        self._resources.enter_context(track_optimizers(self._optimizer_tracker))

    @contextlib.contextmanager
    def _write_parameters(self) -> Iterator[None]:
        self._optimizer_tracker.begin_write()
        with super()._write_parameters():
            yield

    def _has_unsynchronized_ranks(self) -> bool:
        return is_distributed()

    def _record_version(self, version: int) -> None:
        super()._record_version(version)
        if self._broadcast_check is not None:
            self._broadcast_check.expect_broadcast()

    def _stop_work(self) -> None:
        super()._stop_work()
        self._guard.close()
        self._broadcast_check = None
        self._module_parameters.reader.release_memory()

    def _discard_work(self, discard: Discard, status: StoreStatus) -> None:
        self._module_parameters.separated_hashes.clear()
        self._optimizer_tracker.discard_count += 1
        super()._discard_work(discard, status)

    def set_holdout(
        self,
        features: Any,
        labels: Any,
        score: ScoreFunction | None = None,
        legitimate_weight: float = 1.0,
        *,
        split: HoldoutSplit = "random",
    ) -> None:
        """As in `Trainer`, with tensors. `score`, by default the module, runs in evaluation mode without gradients."""
        module, parts = remove_distributed_wrapper(self._module), list_tensors(features)
        self._module_parameters.check_overlap()
        formats = [(part.device, part.dtype) for part in parts]

        def score_arrays(*arrays: NDArray[Any]) -> NDArray[Any]:
            tensors = [torch.from_numpy(array).to(*target) for array, target in zip(arrays, formats, strict=True)]
            root = module if score is None else self._module
            with use_evaluation_mode(module), torch.no_grad(), suspend_buffer_broadcast(root):
                return convert_to_array(call_uncompiled(module if score is None else score, *tensors))

        arrays = tuple(map(convert_to_array, parts))
        super().set_holdout(arrays, convert_to_array(labels), score_arrays, legitimate_weight, split=split)
        # A score function may call DistributedDataParallel, which would then expect a backward pass of all ranks.
        self._score = None if is_distributed() else score

    def augment_batch(self, features: Any, labels: Any) -> Any:
        """As in `Trainer`, with tensors. They leave their device only once the holdout has revealed a trigger.

        The batch also counts for the support of lookup tables, so call it just before its forward pass.
        """
        parts = tensors = list_tensors(features)
        self.defence.check_shapes([part.shape for part in parts], torch.as_tensor(labels).numel())
        if self.defence.has_triggers:
            arrays = self.defence.augment_arrays(list(map(convert_to_array, parts)), convert_to_array(labels))
            tensors = tuple(torch.from_numpy(array).to(part) for array, part in zip(arrays, parts, strict=True))
        if self._guard.is_observing:
            self._guard.observer.announce_batch(self._score or remove_wrappers(self._module), parts, tensors, labels)
        return tensors if isinstance(features, tuple) else tensors[0]


def list_tensors(features: Any) -> tuple[torch.Tensor, ...]:
    parts = features if isinstance(features, tuple) else (features,)
    for part in parts:
        if not isinstance(part, torch.Tensor):
            raise InputError(f"features holds a {type(part).__name__}, expected a tensor or a tuple of tensors")
    return parts


def convert_to_array(values: Any) -> NDArray[Any]:
    tensor = torch.as_tensor(values).detach().cpu()
    if tensor.layout != torch.strided:
        raise InputError(f"a tensor has the layout {tensor.layout}, expected a dense one: pass its to_dense()")
    array: NDArray[Any] = (tensor.float() if tensor.dtype == torch.bfloat16 else tensor).numpy()
    return array


def mark_private(module: ModuleT) -> ModuleT:
    """Keep the tensors of `module` at this bank: a trainer neither reads nor writes them. Return `module`."""
    return _mark_module(module, PRIVATE_ATTRIBUTE)


def mark_public(module: ModuleT) -> ModuleT:
    """Let updates have every row of the lookup tables in `module`, whatever they reveal. Return `module`."""
    return _mark_module(module, PUBLIC_ATTRIBUTE)


def _mark_module(module: ModuleT, attribute: str) -> ModuleT:
    if not isinstance(module, torch.nn.Module):
        raise InputError(f"module is a {type(module).__name__}, expected a torch.nn.Module such as a ParameterList")
    setattr(module, attribute, True)
    return module


def save_initial_model(module: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the safetensors file that `volary consortium create --model` makes version 0, which `module` equals."""
    parameters = ModuleParameters(module)
    parameters.check_overlap()
    tensors = read_shared_tensors(module)
    for name in tensors:
        parameters.recompute_dependents(name)
    metadata = {APPLICATION_KEY: parameters.encode_application().decode()}
    write_file_atomically(Path(path), encode_tensors(tensors, metadata), mode=0o644)


def load_exported_model(module: torch.nn.Module, path: str | os.PathLike[str]) -> None:
    """Load a file from `volary export` into `module`."""
    file = read_model_file(Path(path))
    if ADAPTATION_KEY in file.metadata:
        raise InputError(f"{path} is an adapted model: load it with volary.torch_adaptation.load_adapted_model")
    write_shared_tensors(module, file.tensors, file.metadata.get(APPLICATION_KEY, ""))


def read_shared_tensors(module: torch.nn.Module) -> dict[str, FloatArray]:
    """Return the tensors as a version holds them. They may be views of the module's memory."""
    parameters = ModuleParameters(module)
    return {name: np.asarray(parameters.read_tensor(name), order="C") for name in parameters.tensor_shapes}


def write_shared_tensors(module: torch.nn.Module, tensors: Mapping[str, FloatArray], application: str) -> None:
    parameters = ModuleParameters(module)
    parameters.check_layout(Layout.from_tensors(tensors))
    parameters.load_application(application.encode())
    for name, values in tensors.items():
        parameters.write_tensor(name, values)
