"""Keeps single frauds out of the rows of a module's `torch.nn.Embedding` layers (journal/category-support.md).

Invariant: a row gets a gradient only once MIN_FRAUD_COUNT distinct frauds have read it, or FREQUENT_SHARE of the
legitimate records. Every other row is read as a constant. All state stays on the layer's device.

The labels come from `observe_batch`, or else from the backward pass: a loss falls as the score of a fraud rises.
"""

import contextlib
import functools
import logging
from collections.abc import Sequence
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from volary.privacy.support import FREQUENT_SHARE
from volary.trainer.torch_modules import find_tensors

logger = logging.getLogger(__name__)

MIN_FRAUD_COUNT = 5
_MIN_LEGITIMATE_COUNT = 100
_BUCKET_COUNT = 31
"""A fraud marks one bucket of its rows, so repeated draws of it count once. The next bucket takes all other records."""


class _Hook:
    def __reduce__(self) -> tuple[Any, ...]:
        """A copied or pickled module gets a function that does nothing, and that needs no import of this package."""
        return getattr, (contextlib.nullcontext, "__exit__")


class _Call:
    """One forward pass of a module that contains an embedding layer."""

    def __init__(self, inputs: Any) -> None:
        self._inputs = inputs
        self._score_gradients: torch.Tensor | None = None

    def record_gradients(self, gradients: torch.Tensor | None) -> None:
        if gradients is not None:
            columns = gradients.detach().unsqueeze(-1).flatten(1)
            self._score_gradients = columns[:, 0] if columns.shape[1] == 1 else columns[:, 1] - columns[:, 0]

    def infer_buckets(self, rows: torch.Tensor) -> torch.Tensor | None:
        """Return None unless the module has returned one score for each record of `rows`."""
        if self._score_gradients is None or self._score_gradients.shape != rows.shape[:1]:
            return None
        tensors = [item for item in tree_leaves(self._inputs) if isinstance(item, torch.Tensor)]
        features = [item for item in tensors if item.layout == torch.strided and item.shape[:1] == rows.shape[:1]]
        return _compute_buckets(features or [rows], self._score_gradients < 0)


class _ScoreHook(_Hook):
    """Both the forward pre-hook and the forward hook of a module."""

    def __init__(self) -> None:
        self.call: _Call | None = None

    def __call__(self, _: torch.nn.Module, arguments: Any, keywords: Any, *outputs: Any) -> None:
        if not _is_eager():
            return
        call, self.call = self.call, None if outputs or not torch.is_grad_enabled() else _Call((arguments, keywords))
        if call is not None and (scores := next(filter(_is_score_tensor, tree_leaves(outputs)), None)) is not None:
            scores.register_hook(call.record_gradients)


class _SupportHook(_Hook):
    def __init__(self, score_hooks: list[_ScoreHook]) -> None:
        """`score_hooks` are those of the modules around the layer, the outermost first."""
        self.buckets: torch.Tensor | None = None
        """Of the records of the last `observe_batch`."""
        self.has_unmatched_input = False
        self._score_hooks = score_hooks
        self._marks = torch.empty(0)

    def allocate_counts(self, layer: torch.nn.Embedding) -> None:
        if len(self._marks) != layer.num_embeddings or self._marks.device != layer.weight.device:
            self._marks = layer.weight.new_zeros((layer.num_embeddings, _BUCKET_COUNT + 1), dtype=torch.uint8)
            self._legitimate_counts = self._marks.new_zeros(layer.num_embeddings, dtype=torch.int64)
            self._legitimate_total = self._marks.new_zeros((), dtype=torch.int64)

    def __call__(self, layer: torch.nn.Embedding, arguments: Any, keywords: Any, output: torch.Tensor) -> torch.Tensor:
        if not output.requires_grad or torch.jit.is_tracing():  # type: ignore[attr-defined, no-untyped-call]
            return output
        rows, buckets = arguments[0] if arguments else keywords.get("input"), self.buckets
        if not isinstance(rows, torch.Tensor) or rows.shape != output.shape[:-1]:
            self.has_unmatched_input = True
        elif buckets is not None and rows.shape[:1] == buckets.shape and output.device == self._marks.device:
            return torch.where(self._count_reads(rows, buckets), output, output.detach())
        elif not _is_eager():
            self.has_unmatched_input = True
        else:
            calls = [hook.call for hook in self._score_hooks if hook.call is not None]
            output.register_hook(functools.partial(self._mask_gradients, layer, rows, calls))  # type: ignore[no-untyped-call]
        return output

    def _mask_gradients(
        self, layer: torch.nn.Embedding, rows: torch.Tensor, calls: list[_Call], gradients: torch.Tensor | None
    ) -> torch.Tensor | None:
        for call in calls:
            if gradients is not None and (buckets := call.infer_buckets(rows)) is not None:
                self.allocate_counts(layer)
                return torch.where(self._count_reads(rows, buckets), gradients, 0)
        self.has_unmatched_input |= gradients is not None
        return None

    def _count_reads(self, indices: torch.Tensor, buckets: torch.Tensor) -> torch.Tensor:
        """Return which entries of the layer's output are supported."""
        rows, buckets = indices.long().unsqueeze(-1).flatten(1), buckets.to(indices.device).unsqueeze(1)
        is_legitimate = (buckets == _BUCKET_COUNT).long()
        self._legitimate_total += is_legitimate.sum()
        self._legitimate_counts.scatter_add_(0, rows.flatten(), is_legitimate.expand_as(rows).flatten())
        self._marks.view(-1).index_fill_(0, (rows * (_BUCKET_COUNT + 1) + buckets).flatten(), 1)
        min_count = (FREQUENT_SHARE * self._legitimate_total).clamp(min=_MIN_LEGITIMATE_COUNT)
        marks = self._marks.index_select(0, rows.flatten())
        is_supported = marks.sum(1, dtype=torch.uint8) - marks[:, -1] >= MIN_FRAUD_COUNT
        is_supported |= self._legitimate_counts.index_select(0, rows.flatten()) >= min_count
        return is_supported.view(*indices.shape, 1)


class EmbeddingGuard:
    """It acts from `install_hooks` until `close`."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._layers: dict[str, torch.nn.Embedding | torch.nn.EmbeddingBag] = {}
        self._hooks: dict[str, _SupportHook] = {}
        self._handles: list[torch.utils.hooks.RemovableHandle] = []
        self._has_warned = False

    def install_hooks(self) -> None:
        shared_ids = set(map(id, find_tensors(self._module).trained.values()))
        self._layers = {
            name: layer
            for name, layer in self._module.named_modules()
            if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag) and id(layer.weight) in shared_ids
        }
        get_score_hook = functools.cache(self._install_score_hook)
        for name, layer in self._layers.items():
            if isinstance(layer, torch.nn.Embedding):
                parts = name.split(".")
                hook = _SupportHook([get_score_hook(".".join(parts[:count])) for count in range(len(parts))])
                self._hooks[name] = hook
                self._handles.append(layer.register_forward_hook(hook, with_kwargs=True))

    def _install_score_hook(self, name: str) -> _ScoreHook:
        module, hook = self._module.get_submodule(name), _ScoreHook()
        self._handles.append(module.register_forward_pre_hook(hook, with_kwargs=True))
        self._handles.append(module.register_forward_hook(hook, with_kwargs=True))
        return hook

    def observe_batch(self, features: Sequence[torch.Tensor], labels: Any) -> None:
        """The next forward passes read these records, in this order."""
        if not self._hooks:
            return
        buckets = _compute_buckets(features, torch.as_tensor(labels).flatten() == 1)
        for name, layer in self._layers.items():
            if isinstance(layer, torch.nn.Embedding):
                self._hooks[name].allocate_counts(layer)
                self._hooks[name].buckets = buckets

    def warn_if_unguarded(self) -> None:
        guarded_names = {name for name, hook in self._hooks.items() if not hook.has_unmatched_input}
        names = [
            name for name, layer in self._layers.items() if layer.weight.requires_grad and name not in guarded_names
        ]
        if names and not self._has_warned:
            self._has_warned = True
            logger.warning(
                "updates of %s can show which categories had a single fraud: pass each batch through augment_batch, "
                "and give torch.nn.Embedding the batch as its first dimension (docs/privacy.md)",
                names,
            )

    def close(self) -> None:
        while self._handles:
            self._handles.pop().remove()
        self._hooks.clear()


def _is_eager() -> bool:
    """Return whether a hook of the backward pass may change state."""
    is_traced = torch.compiler.is_compiling() or torch.jit.is_tracing()  # type: ignore[attr-defined, no-untyped-call]
    return not (is_traced or torch._C._are_functorch_transforms_active())


def _is_score_tensor(value: Any) -> bool:
    """One logit or probability for each record, or two class logits."""
    is_differentiable = isinstance(value, torch.Tensor) and value.grad_fn is not None
    return is_differentiable and value.ndim in (1, 2) and value.shape[1:] in ((), (1,), (2,))


def _compute_buckets(features: Sequence[torch.Tensor], is_fraud: torch.Tensor) -> torch.Tensor:
    hashes = functools.reduce(torch.add, (_hash_records(part).to(features[0].device) for part in features))
    return torch.where(is_fraud.to(hashes.device), hashes % _BUCKET_COUNT, _BUCKET_COUNT)


def _hash_records(part: torch.Tensor) -> torch.Tensor:
    """Integer sums are exact, so a record's hash does not depend on its position in a batch."""
    words = part.detach().float().contiguous().view(torch.int32) if part.is_floating_point() else part
    return words.unsqueeze(-1).flatten(1).sum(1)
