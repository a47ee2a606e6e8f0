"""Keeps the ranks of a DistributedDataParallel job consistent, although only one of them runs the SDK."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
import torch.distributed as dist

from volary.protocol.errors import InputError

_COUNTING_BACKENDS = ("gloo", "nccl")


class BroadcastCheck:
    """The wrapper's forward pre-hook. It requires a collective call between `expect_broadcast` and training.

    It holds no reference to the trainer or the process group, so the module can still be copied and pickled.
    """

    def __init__(self) -> None:
        self._collective_count: int | None = None

    def expect_broadcast(self, wrapper: torch.nn.parallel.DistributedDataParallel) -> None:
        self._collective_count = _count_collectives(wrapper)

    # Unlike `torch.compiler.disable`, this decorator defers the slow import of the compiler.
    @torch._disable_dynamo  # type: ignore[attr-defined]
    def __call__(self, wrapper: torch.nn.parallel.DistributedDataParallel, _inputs: object) -> None:
        if self._collective_count is None or not (wrapper.training and torch.is_grad_enabled()):
            return
        if _count_collectives(wrapper) == self._collective_count:
            raise InputError(
                "the trainer changed this rank's parameters and no broadcast followed, so the ranks of "
                "DistributedDataParallel would diverge: before each forward pass, call torch.distributed.broadcast on "
                "every parameter and buffer in every rank; if the loop copies them otherwise, pass `model.module` to "
                "TorchTrainer"
            )
        self._collective_count = None


@contextlib.contextmanager
def suspend_buffer_broadcast(module: torch.nn.Module) -> Iterator[None]:
    """Let one rank call the wrappers in `module` without gradients, and keep its next forward pass like the others'."""
    with contextlib.ExitStack() as stack:
        for wrapper in module.modules():
            if isinstance(wrapper, torch.nn.parallel.DistributedDataParallel):
                stack.callback(setattr, wrapper, "require_forward_param_sync", wrapper.require_forward_param_sync)
                wrapper.require_forward_param_sync = False
        yield


def _count_collectives(wrapper: torch.nn.parallel.DistributedDataParallel) -> int | None:
    """Count this rank's calls in the wrapper's group and the default group. None: one rank, or no counter."""
    groups: list[Any] = [wrapper.process_group, dist.group.WORLD]
    with contextlib.suppress(ValueError, TypeError):  # The loop may destroy a group before its last call of the SDK.
        names = {entry.split(":")[-1] for group in groups for entry in dist.get_backend_config(group).split(",")}
        if groups[0].size() > 1 and names.issubset(_COUNTING_BACKENDS):
            backends = [group._get_backend(device) for group in groups for device in group._device_types]
            return sum(backend._get_sequence_number_for_group() for backend in backends)
    return None
