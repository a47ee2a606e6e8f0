"""Checks the hand-written broadcast of a DistributedDataParallel job in which only one rank runs the SDK.

Invariant: no training pass follows a write of the SDK until this rank has broadcast or sent every written tensor.
"""

import contextlib
import functools
import logging
import operator
from collections.abc import Iterator, Sequence
from typing import Any

import torch
from torch.nn.parallel import DistributedDataParallel

from volary.protocol.errors import InputError
from volary.trainer.torch_constants import read_bytes
from volary.trainer.torch_modules import find_distributed_wrapper, find_tensors

logger = logging.getLogger(__name__)

ADVICE = "open volary.trainer.torch_distributed.DistributedTrainer on every rank"

_WARNING = f"TorchTrainer changes only its own rank: if the ranks average gradients, {ADVICE}"
_PREFIX_LENGTH = 16
"""The values by which a tensor is recognized in a flat or pickled copy."""
_checks: list["BroadcastCheck"] = []


class BroadcastCheck:
    """A forward pre-hook. A copy of the module gets one that checks nothing."""

    def __init__(self, module: torch.nn.Module | None = None) -> None:
        self._module = module
        self._unsent_tensors: dict[str, torch.Tensor] = {}
        self._gradient_hooks = contextlib.ExitStack()
        self._has_warned = False

    def __reduce__(self) -> tuple[Any, ...]:
        return BroadcastCheck, ()

    def expect_broadcast(self) -> None:
        """Call it after each write."""
        assert self._module is not None
        found = find_tensors(self._module)
        self._unsent_tensors = {
            name: tensor
            for name, tensor in (found.trained | found.buffers).items()
            if tensor.is_floating_point() and tensor.layout == torch.strided and tensor.numel()
        }

    def record_transfer(self, sent: torch.Tensor) -> None:
        if not (unsent := self._unsent_tensors) or sent.layout != torch.strided:
            return
        address = sent.data_ptr(), sent.nbytes
        names = [name for name, tensor in unsent.items() if (tensor.data_ptr(), tensor.nbytes) == address]
        if not names:
            data, offset = read_bytes(sent), 0
            for name, tensor in unsent.items():
                if tensor.nbytes <= len(data):
                    prefix = read_bytes(tensor.detach().flatten()[:_PREFIX_LENGTH])
                    if (index := data.find(prefix, offset)) >= 0 or (index := data.find(prefix)) >= 0:
                        names, offset = [*names, name], index
        for name in names:
            del unsent[name]

    # Unlike `torch.compiler.disable`, this decorator defers the slow import of the compiler.
    @torch._disable_dynamo  # type: ignore[attr-defined]
    def __call__(self, module: torch.nn.Module, _inputs: object) -> None:
        if not (self._unsent_tensors and torch.is_grad_enabled()):
            return
        wrapper = find_distributed_wrapper(module) or DistributedDataParallel._active_ddp_module
        self.remove_gradient_hooks()
        if wrapper is None:  # The ranks may train separate models.
            if module.training and not self._has_warned:
                self._has_warned = True
                logger.warning(_WARNING)
        elif module.training:
            self._check_tensors(wrapper)
        else:  # Only a backward pass tells training in evaluation mode from evaluation.
            for tensor in filter(operator.attrgetter("requires_grad"), self._unsent_tensors.values()):
                hook = tensor.register_hook(lambda _: self._check_tensors(wrapper))  # type: ignore[no-untyped-call]
                self._gradient_hooks.enter_context(hook)

    def remove_gradient_hooks(self) -> None:
        self._gradient_hooks.close()

    def _check_tensors(self, wrapper: DistributedDataParallel) -> None:
        for name, tensor in self._unsent_tensors.items() if wrapper.process_group.size() > 1 else ():
            if isinstance(tensor, torch.nn.Parameter) or not wrapper.broadcast_buffers:
                raise InputError(
                    f"the trainer changed this rank's tensor {name!r} and no broadcast followed, so the ranks of "
                    f"DistributedDataParallel would diverge: {ADVICE}, or call torch.distributed.broadcast on every "
                    "parameter and buffer before each forward pass"
                )
        self._unsent_tensors = {}


@contextlib.contextmanager
def install_broadcast_check(module: torch.nn.Module) -> Iterator[BroadcastCheck]:
    _register_kernels()
    wrappers: list[torch.nn.Module] = [part for part in module.modules() if isinstance(part, DistributedDataParallel)]
    with contextlib.ExitStack() as stack:
        _checks.append(check := BroadcastCheck(module))
        stack.callback(_checks.remove, check)
        stack.callback(check.remove_gradient_hooks)
        # A wrapper that is outside `module` is known only during its forward pass.
        uncompiled: torch.nn.Module = getattr(module, "_orig_mod", module)
        for hooked in wrappers or [uncompiled]:
            if isinstance(hooked, torch.jit.ScriptModule) or type(hooked).forward is torch.nn.Module.forward:
                logger.warning(_WARNING)
            else:
                stack.enter_context(hooked.register_forward_pre_hook(check))
        yield check


@functools.cache
def _register_kernels() -> torch.library.Library:
    """They observe every process group and backend, also calls from C++. They stay: another thread may be in one."""
    library = torch.library.Library("c10d", "IMPL")  # type: ignore[no-untyped-call]
    for name in ("broadcast_", "send"):
        kernel = functools.partial(_observe_transfer, getattr(torch.ops.c10d, name).default)
        library.impl(name, kernel, "BackendSelect", with_keyset=True)  # type: ignore[no-untyped-call]
    return library


def _observe_transfer(
    function: Any, keys: Any, tensors: Sequence[torch.Tensor], *arguments: Any, **options: Any
) -> Any:
    for check in tuple(_checks):
        for tensor in tensors:
            check.record_transfer(tensor)
    return function.redispatch(keys.remove(torch._C.DispatchKey.BackendSelect), tensors, *arguments, **options)
