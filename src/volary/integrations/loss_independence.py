"""Verifies that the loss of a private step is a sum of one term for each record, as the clipping assumes.

Invariant: between the loss and the layers that Opacus observes, the graph divides by the batch's size exactly if Opacus
multiplies by it, and no record's gradient has a derivative by another record's output. Constants are not verified.
"""

import contextlib
import math
from collections.abc import Iterator
from typing import Any

import torch
from torch.autograd.graph import GradientEdge
from torch.utils._pytree import tree_leaves

from volary.protocol.errors import InputError

_LAYER_NODE_SUFFIXES = ("BackwardHookFunctionBackward", "PerSampleGradBackward")
"""Of a layer with a hook, and of one with expanded weights."""
_MEAN_REDUCTION = 1
_UNSIGNED_RANGE = 2**64
"""A node reports a negative dimension as an unsigned integer."""
_ADVICE = 'sum the records\' losses, and pass loss_reduction="sum" to opacus.GradSampleModule'


class LossCheck:
    def __init__(self, root: torch.nn.Module) -> None:
        self._root = root
        self._patches = contextlib.ExitStack()
        self._problem: str | None = None
        self._previous_divisor: int | None = None
        """The size of the previous batch, if its loss was divided by that number. A constant may equal it once."""

    def start_recording(self, row_count: int) -> None:
        """PyTorch has no hook that receives the loss, so `torch.autograd.backward` is wrapped."""

        def run_backward(tensors: Any, *arguments: Any, **keywords: Any) -> None:
            for loss in tree_leaves(tensors):
                if row_count > 1 and isinstance(loss, torch.Tensor):
                    self._problem = self._problem or self._find_problem(loss, row_count)
            backward(tensors, *arguments, **keywords)

        self.stop_recording()
        backward, self._problem = torch.autograd.backward, None
        self._patches.callback(setattr, torch.autograd, "backward", backward)
        torch.autograd.backward = run_backward

    def stop_recording(self) -> None:
        self._patches.close()

    def verify_loss(self) -> None:
        if self._problem is not None:
            raise InputError(f"{self._problem}, so max_grad_norm does not bound a record's influence: {_ADVICE}")

    def _find_problem(self, loss: torch.Tensor, row_count: int) -> str | None:
        paths = set(_find_layer_paths(loss, row_count))
        if not paths:
            return None
        hooks = (hook for layer in self._root.modules() for hook in layer._backward_hooks.values())
        is_multiplied = any(getattr(hook, "keywords", {}).get("loss_reduction") == "mean" for hook in hooks)
        saved_values = tree_leaves([getattr(node, "__dict__", {}) for node, _ in paths])
        is_multiplied |= any(getattr(value, "loss_reduction", None) == "mean" for value in saved_values)
        divisions = {division for _, division in paths}
        previous_divisor, self._previous_divisor = self._previous_divisor, row_count if "size" in divisions else None
        if "weights" in divisions:
            return "the loss is divided by the sum of the batch's class weights"
        if is_multiplied and None in divisions:
            return "Opacus multiplies each gradient by the size of the batch, but the loss is no mean"
        if not is_multiplied and (
            "mean" in divisions or ("size" in divisions and previous_divisor not in (None, row_count))
        ):
            return "the loss is a mean over the batch"
        last_node = max((node for node, _ in paths), key=lambda node: node._sequence_nr())
        return "the loss couples the records" if _has_mixed_derivatives(loss, last_node, row_count) else None


def _find_layer_paths(loss: torch.Tensor, row_count: int) -> Iterator[tuple[Any, str | None]]:
    """Yield the first node of a layer on each path from `loss`, with the kind of division that precedes it."""
    pending: list[tuple[Any, str | None]] = [(loss.grad_fn, None)]
    visited = set()
    while pending:
        node, division = path = pending.pop()
        if node is None or path in visited:
            continue
        visited.add(path)
        if node.name().endswith(_LAYER_NODE_SUFFIXES):
            yield path
        else:
            own_division = _classify_division(node, row_count)
            division = own_division if division in (None, "size") and own_division else division
            pending += [(child, division) for child, _ in node.next_functions]


def _classify_division(node: Any, row_count: int) -> str | None:
    name = node.name()
    if getattr(node, "_saved_reduction", None) == _MEAN_REDUCTION and node._saved_self.shape[:1] > (1,):
        return "weights" if name.startswith("NllLoss") and node._saved_weight is not None else "mean"
    if name == "MeanBackward0" and math.prod(node._saved_self_sym_sizes) % row_count == 0:
        return "mean"
    if name == "MeanBackward1" and (shape := node._saved_self_sym_sizes)[:1] == (row_count,):
        dimensions = {dimension % _UNSIGNED_RANGE for dimension in node._saved_dim or (0,)}
        return "mean" if dimensions & {0, -len(shape) % _UNSIGNED_RANGE} else None
    if name in ("DivBackward0", "MulBackward0") and (other := node._saved_other) is not None and other.numel() == 1:
        expected = row_count if name == "DivBackward0" else 1 / row_count
        return "size" if math.isclose(other.item(), expected, rel_tol=1e-6) else None
    return None


def _has_mixed_derivatives(loss: torch.Tensor, node: Any, row_count: int) -> bool:
    """No layer follows `node`, so neither pass runs a hook of Opacus."""
    edge, middle = GradientEdge(node, 0), row_count // 2
    with contextlib.suppress(RuntimeError), torch.enable_grad():  # An operation may have no second derivative.
        [gradients] = torch.autograd.grad(loss.sum(), [edge], create_graph=True)
        if gradients.shape[:1] == (row_count,):
            factors = torch.linspace(1, 2, gradients[:middle].numel()).to(gradients)
            [derivatives] = torch.autograd.grad(gradients[:middle].flatten() @ factors, [edge], retain_graph=True)
            return bool(derivatives[middle:].nan_to_num(0, 0, 0).any())
    return False
