"""Tells a `JumpCheck` of each optimizer step and each `load_state_dict`, which happen between the SDK's calls."""

import contextlib
import functools
import operator
import threading
from collections.abc import Iterator
from typing import Any

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from volary.trainer.jump_check import JumpCheck
from volary.trainer.jumps import Cause

_thread_ids: dict[JumpCheck, int] = {}


class _LoadHook:
    def __init__(self, check: JumpCheck) -> None:
        self._check = check

    def __call__(self, *_: object) -> None:
        self._check.note_load()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copied or pickled module gets a hook without effect, which needs neither the trainer nor this package."""
        return functools.partial, (operator.setitem, {})


@contextlib.contextmanager
def install_hooks(module: torch.nn.Module, check: JumpCheck) -> Iterator[None]:
    """The optimizers of the calling thread count, since one with master copies holds no parameter of `module`."""
    _register_optimizer_hooks()
    with contextlib.ExitStack() as stack:
        _thread_ids[check] = threading.get_ident()
        stack.callback(_thread_ids.pop, check)
        for submodule in module.modules():
            if not isinstance(submodule, torch.jit.ScriptModule):
                stack.enter_context(submodule.register_load_state_dict_post_hook(_LoadHook(check)))  # type: ignore[no-untyped-call]
        yield


@functools.cache
def _register_optimizer_hooks() -> None:
    """They are never removed: another thread may be iterating over PyTorch's hooks."""
    register_optimizer_step_pre_hook(lambda *_: _take_samples(Cause.UNKNOWN))
    register_optimizer_step_post_hook(lambda *_: _take_samples(Cause.OPTIMIZER_STEP))


def _take_samples(cause: Cause) -> None:
    if torch.compiler.is_compiling() or (torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()):  # type: ignore[no-untyped-call]
        return
    for check, thread_id in _thread_ids.copy().items():
        if thread_id == threading.get_ident():
            check.take_sample(cause)
