"""Reports each optimizer step and each `load_state_dict`, which happen between the SDK's calls."""

import contextlib
import functools
import operator
import threading
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from volary.trainer.jump_check import JumpCheck
from volary.trainer.jumps import Cause
from volary.trainer.torch_optimizers import OptimizerTracker


class _StepHooks(NamedTuple):
    thread_id: int
    begin_step: Callable[[Optimizer], None]
    end_step: Callable[[Optimizer], None]


_step_hooks: dict[object, _StepHooks] = {}
_trackers: list[OptimizerTracker] = []


class _LoadHook:
    def __init__(self, check: JumpCheck) -> None:
        self._check = check

    def __call__(self, *_: object) -> None:
        self._check.note_load()

    def __reduce__(self) -> tuple[Any, ...]:
        """A copied or pickled module gets a hook without effect, which needs neither the trainer nor this package."""
        return functools.partial, (operator.setitem, {})


@contextlib.contextmanager
def observe_steps(
    begin_step: Callable[[Optimizer], None], end_step: Callable[[Optimizer], None] = lambda _: None
) -> Iterator[None]:
    """The optimizers of the calling thread count, since one with master copies holds no parameter of a module."""
    _register_optimizer_hooks()
    _step_hooks[key := object()] = _StepHooks(threading.get_ident(), begin_step, end_step)
    try:
        yield
    finally:
        del _step_hooks[key]


@contextlib.contextmanager
def install_hooks(module: torch.nn.Module, check: JumpCheck) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        stack.enter_context(
            observe_steps(lambda _: check.take_sample(Cause.UNKNOWN), lambda _: check.take_sample(Cause.OPTIMIZER_STEP))
        )
        for submodule in module.modules():
            if not isinstance(submodule, torch.jit.ScriptModule):
                stack.enter_context(submodule.register_load_state_dict_post_hook(_LoadHook(check)))  # type: ignore[no-untyped-call]
        yield


@contextlib.contextmanager
def track_optimizers(tracker: OptimizerTracker) -> Iterator[None]:
    """An optimizer of copies belongs to each open module with those shapes."""

    def begin_step(optimizer: Optimizer) -> None:
        is_own = tracker.is_tracking(optimizer) or tracker.has_parameters(optimizer)
        if is_own or (tracker.has_shapes(optimizer) and not any(t.has_parameters(optimizer) for t in tuple(_trackers))):
            tracker.begin_step(optimizer)

    _trackers.append(tracker)
    try:
        with observe_steps(begin_step, tracker.end_step):
            yield
    finally:
        _trackers.remove(tracker)


@functools.cache
def _register_optimizer_hooks() -> None:
    """They are never removed: another thread may be iterating over PyTorch's hooks."""
    register_optimizer_step_pre_hook(lambda optimizer, *_: _dispatch_step(optimizer, is_finished=False))
    register_optimizer_step_post_hook(lambda optimizer, *_: _dispatch_step(optimizer, is_finished=True))


def _dispatch_step(optimizer: Optimizer, is_finished: bool) -> None:
    if torch.compiler.is_compiling() or (torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing()):  # type: ignore[no-untyped-call]
        return
    for hooks in _step_hooks.copy().values():
        if hooks.thread_id == threading.get_ident():
            (hooks.end_step if is_finished else hooks.begin_step)(optimizer)
