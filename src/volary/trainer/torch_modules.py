"""Finds the tensors of a PyTorch module, under names that do not depend on how it or its parts are wrapped."""

import contextlib
import functools
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from types import SimpleNamespace

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import NDArray
from torch.nn.modules.loss import _Loss
from torch.nn.modules.module import register_module_forward_pre_hook
from torch.nn.utils.parametrizations import _SpectralNorm
from torch.nn.utils.parametrize import ParametrizationList
from torch.nn.utils.spectral_norm import SpectralNorm

from volary.codec.layout import STATE_SUFFIX
from volary.protocol.errors import InputError

LOG_VARIANCE_NAME = "running_log_var"
POWER_ITERATION_COUNT = 50
PRIVATE_ATTRIBUTE = "_volary_is_private"
PUBLIC_ATTRIBUTE = "_volary_is_public"

_STATISTIC_NAMES = {"running_mean": "running_mean", "running_var": LOG_VARIANCE_NAME}
_WRAPPED_NAMES = ("_orig_mod", "_checkpoint_wrapped_module")
_SHARDING_CLASS_NAMES = ("FSDPModule", "FullyShardedDataParallel")
"""Importing the classes takes seconds."""
_SHARDING_ADVICE = "but the trainer needs whole tensors: use DistributedDataParallel with DistributedTrainer"
_PARALLEL_WRAPPERS = (torch.nn.DataParallel, torch.nn.parallel.DistributedDataParallel)


@dataclass
class ModuleTensors:
    """A tied tensor occurs once, under its first name."""

    trained: dict[str, torch.Tensor] = field(default_factory=dict)
    """Floating-point parameters, and the persistent running statistics of normalization layers."""
    local_names: set[str] = field(default_factory=set)
    """The names that a layout would have for running statistics with `persistent=False`, and for a loss's buffers."""
    buffers: dict[str, torch.Tensor] = field(default_factory=dict)
    """The other tensors of `state_dict`, except `num_batches_tracked` and the vectors of spectral normalization."""
    private: dict[str, torch.Tensor] = field(default_factory=dict)
    """The tensors of `state_dict` below a module that `mark_private` has marked. They are in no other field."""
    variance_ids: set[int] = field(default_factory=set)
    write_callbacks: dict[int, list[Callable[[], None]]] = field(default_factory=dict)
    """By `id` of a tensor: recompute what is derived from it."""


def remove_wrapper_names(name: str) -> str:
    """Return a key that is equal for a tensor's name with and without wrappers, which release 0.5.0 included."""
    return ".".join(part for part in name.split(".") if part not in (*_WRAPPED_NAMES, "module"))


def find_tensors(root: torch.nn.Module) -> ModuleTensors:
    found, seen_ids = ModuleTensors(), set[int]()
    modules = list(_iterate_modules(root, "", False))
    found.private = _find_private_tensors((prefix, module) for prefix, module, is_private in modules if is_private)
    private_names = {id(tensor): name for name, tensor in found.private.items()}
    for prefix, module, is_private in modules:
        if is_private:
            continue
        if any(base.__name__ in _SHARDING_CLASS_NAMES for base in type(module).__mro__):
            raise InputError(f"module {prefix[:-1] or type(module).__name__!r} is sharded by FSDP, {_SHARDING_ADVICE}")
        for vectors, weights, callback in _find_spectral_norms(module):
            seen_ids.update(map(id, vectors))
            for weight in weights:
                found.write_callbacks.setdefault(id(weight), []).append(callback)
        for name, tensor in (*module._parameters.items(), *module._buffers.items()):
            if tensor is None or id(tensor) in seen_ids:
                continue
            if id(tensor) in private_names:
                raise InputError(f"shared tensor {prefix + name!r} is tied to private {private_names[id(tensor)]!r}")
            seen_ids.add(id(tensor))
            is_parameter = name in module._parameters
            _check_tensor(prefix + name, tensor, is_parameter)
            if not is_parameter and name in module._non_persistent_buffers_set:
                if name in _STATISTIC_NAMES:
                    found.local_names.add(prefix + _STATISTIC_NAMES[name])
            elif not is_parameter and isinstance(module, _Loss) and tensor.is_floating_point():
                found.local_names.add(prefix + name + STATE_SUFFIX)  # Class weights belong to a bank.
            elif tensor.is_floating_point() and is_parameter:
                found.trained[prefix + name] = tensor
            elif tensor.is_floating_point() and name in _STATISTIC_NAMES:
                found.trained[prefix + _STATISTIC_NAMES[name]] = tensor
                if _STATISTIC_NAMES[name] == LOG_VARIANCE_NAME:
                    found.variance_ids.add(id(tensor))
            elif name != "num_batches_tracked":
                found.buffers[prefix + name] = tensor
    return found


def find_distributed_wrapper(module: torch.nn.Module) -> torch.nn.parallel.DistributedDataParallel | None:
    uncompiled = getattr(module, "_orig_mod", module)
    return uncompiled if isinstance(uncompiled, torch.nn.parallel.DistributedDataParallel) else None


def remove_distributed_wrapper(module: torch.nn.Module) -> torch.nn.Module:
    """Return a module that one rank can call alone. DistributedDataParallel's forward pass waits for all ranks."""
    return module if (wrapper := find_distributed_wrapper(module)) is None else wrapper.module


def is_distributed() -> bool:
    return dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1


def remove_wrappers(module: torch.nn.Module) -> torch.nn.Module:
    """Return the module inside those of `torch.compile` and of data parallelism."""
    inner = module.module if isinstance(module, _PARALLEL_WRAPPERS) else getattr(module, "_orig_mod", None)
    return module if inner is None else remove_wrappers(inner)


@contextlib.contextmanager
def use_evaluation_mode(module: torch.nn.Module) -> Iterator[None]:
    modes = [(submodule, submodule.training) for submodule in module.modules()]
    try:
        module.eval()
        yield
    finally:
        for submodule, is_training in modes:
            if submodule.training != is_training:
                submodule.train(is_training)  # An override may undo what `eval` did, as in a LoRA layer.
                submodule.training = is_training


@contextlib.contextmanager
def preserve_attributes(module: torch.nn.Module) -> Iterator[None]:
    """Undo the block's assignments to attributes and buffers, such as a recurrent state that `forward` stores.

    Its calls have no backward hooks of modules, since those of Opacus expect one for each call in training mode.
    """
    layers = [layer for layer in module.modules() if not isinstance(layer, torch.jit.ScriptModule)]
    states = [(attributes, attributes.copy()) for layer in layers for attributes in (vars(layer), layer._buffers)]
    try:
        for layer in layers:
            vars(layer).update(_backward_hooks={}, _backward_pre_hooks={})
        yield
    finally:
        for attributes, saved in states:
            attributes.update(saved)
            for name in attributes.keys() - saved.keys():
                del attributes[name]


@contextlib.contextmanager
def suspend_buffer_broadcast(module: torch.nn.Module) -> Iterator[None]:
    """Let this thread call any wrapper without gradients, and keep its next forward pass like the other ranks'."""
    thread_id = threading.get_ident()

    def suspend_wrapper(wrapper: torch.nn.Module, *_: object) -> None:
        if isinstance(wrapper, torch.nn.parallel.DistributedDataParallel) and threading.get_ident() == thread_id:
            stack.callback(setattr, wrapper, "require_forward_param_sync", wrapper.require_forward_param_sync)
            wrapper.require_forward_param_sync = False

    with contextlib.ExitStack() as stack:
        for submodule in module.modules():  # A direct call of `forward` bypasses the hook.
            suspend_wrapper(submodule)
        if torch.distributed.is_available() and torch.distributed.is_initialized():
            stack.enter_context(register_module_forward_pre_hook(suspend_wrapper))
        yield


def separate_elements(tensor: torch.Tensor) -> torch.Tensor:
    """Return `tensor`, ready for a write. The elements of one from `expand` get their own memory."""
    if tensor.layout == torch.strided and any(
        size > 1 and stride == 0 for size, stride in zip(tensor.shape, tensor.stride(), strict=True)
    ):
        tensor.data = tensor.data.contiguous()
    return tensor


def describe_memory(tensor: torch.Tensor) -> NDArray[np.void]:
    """Return an array with the address, shape and strides of `tensor`. It must not be read: it may be on a GPU."""
    size = tensor.element_size()
    interface = {
        "version": 3,
        "data": (tensor.data_ptr(), True),
        "typestr": f"|V{size}",
        "shape": tuple(tensor.shape),
        "strides": tuple(stride * size for stride in tensor.stride()),
    }
    return np.asarray(SimpleNamespace(__array_interface__=interface))


def _find_private_tensors(modules: Iterable[tuple[str, torch.nn.Module]]) -> dict[str, torch.Tensor]:
    return {
        prefix + name: tensor
        for prefix, module in modules
        for name, tensor in (*module._parameters.items(), *module._buffers.items())
        if tensor is not None and name not in module._non_persistent_buffers_set
    }


def _iterate_modules(
    module: torch.nn.Module, prefix: str, is_private: bool
) -> Iterator[tuple[str, torch.nn.Module, bool]]:
    is_private = is_private or hasattr(module, PRIVATE_ATTRIBUTE)
    yield prefix, module, is_private
    for name, child in module.named_children():
        is_wrapped = name in _WRAPPED_NAMES or (name == "module" and isinstance(module, _PARALLEL_WRAPPERS))
        yield from _iterate_modules(child, prefix if is_wrapped else f"{prefix}{name}.", is_private)


def _check_tensor(name: str, tensor: torch.Tensor, is_parameter: bool) -> None:
    if torch.nn.parameter.is_lazy(tensor) or tensor.is_meta:
        raise InputError(f"tensor {name!r} is not initialized: run one forward pass or load weights first")
    if hasattr(tensor, "device_mesh"):
        raise InputError(f"tensor {name!r} is a sharded {type(tensor).__name__}, {_SHARDING_ADVICE}")
    if is_parameter and tensor.is_complex():
        raise InputError(f"tensor {name!r} has type {tensor.dtype}, expected a real type")


def _find_spectral_norms(
    module: torch.nn.Module,
) -> Iterator[tuple[list[torch.Tensor], list[torch.Tensor], Callable[[], None]]]:
    """Yield the singular vectors, the weights that they belong to, and a function that recomputes the vectors."""
    for hook in module._forward_pre_hooks.values():
        if isinstance(hook, SpectralNorm):
            *vectors, weight = (getattr(module, f"{hook.name}_{suffix}") for suffix in ("u", "v", "orig"))
            iterate = functools.partial(hook.compute_weight, module, do_power_iteration=True)
            yield vectors, [weight], functools.partial(_recompute_vectors, hook, vectors, iterate)
    for norm in module if isinstance(module, ParametrizationList) else ():
        if isinstance(norm, _SpectralNorm) and (vectors := list(norm.buffers())):
            evaluate = functools.partial(_evaluate_in_training_mode, module, norm)
            yield vectors, list(module.parameters()), functools.partial(_recompute_vectors, norm, vectors, evaluate)


def _evaluate_in_training_mode(parametrizations: torch.nn.Module, norm: torch.nn.Module) -> None:
    was_training, norm.training = norm.training, True
    parametrizations()
    norm.training = was_training


def _recompute_vectors(
    norm: SpectralNorm | _SpectralNorm, vectors: list[torch.Tensor], iterate: Callable[[], object]
) -> None:
    """The power iteration has a fixed start, so equal weights give equal vectors in every module."""
    rng = np.random.Generator(np.random.PCG64(0))
    iteration_count, norm.n_power_iterations = norm.n_power_iterations, POWER_ITERATION_COUNT
    with torch.no_grad():
        for vector in vectors:
            vector.copy_(torch.from_numpy(rng.random(len(vector)) - 0.5))
        iterate()
    norm.n_power_iterations = iteration_count
