"""Scoring without `torch.compile`, whose limit of recompilations the holdout's many batch sizes would exceed."""

import sys
import threading
from collections.abc import Callable
from typing import Any

import torch

_STANCE_LOCK = threading.RLock()
"""The compiler's stance is global, so overlapping calls of two threads would restore the wrong one."""


def call_uncompiled(function: Callable[..., Any], *tensors: torch.Tensor) -> Any:
    """Nothing is compiled before the slow import of the compiler. PyTorch before 2.6 has no `set_stance`."""
    if not hasattr(sys.modules.get("torch._dynamo"), "set_stance"):
        return function(*tensors)
    return _call_with_eager_stance(function, *tensors)


# `set_stance` raises in a compiled caller.
@torch._disable_dynamo  # type: ignore[attr-defined]
def _call_with_eager_stance(function: Callable[..., Any], *tensors: torch.Tensor) -> Any:
    with _STANCE_LOCK, torch.compiler.set_stance("force_eager"):
        return function(*tensors)
