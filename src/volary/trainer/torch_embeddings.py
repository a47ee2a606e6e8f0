"""Keeps single frauds out of the rows of a module's `torch.nn.Embedding` layers (journal/category-support.md).

Invariant: a row gets a gradient only once MIN_FRAUD_COUNT distinct frauds have read it, or FREQUENT_SHARE of the
legitimate records. Every other row is read as a constant. All state stays on the layer's device.
"""

import functools
import logging
from collections.abc import Sequence
from typing import Any

import torch

from volary.privacy.support import FREQUENT_SHARE
from volary.trainer.torch_modules import find_tensors

logger = logging.getLogger(__name__)

MIN_FRAUD_COUNT = 5
_MIN_LEGITIMATE_COUNT = 100
_BUCKET_COUNT = 31
"""A fraud marks one bucket of its rows, so repeated draws of it count once. The next bucket takes all other records."""


class _SupportHook:
    def __init__(self, layer: torch.nn.Embedding) -> None:
        self.buckets = torch.empty(0, dtype=torch.int64)
        """Of the current batch's records."""
        self.has_unmatched_input = False
        self._marks = torch.zeros(
            (layer.num_embeddings, _BUCKET_COUNT + 1), dtype=torch.uint8, device=layer.weight.device
        )
        self._legitimate_counts = self._marks.new_zeros(layer.num_embeddings, dtype=torch.int64)
        self._legitimate_total = self._marks.new_zeros((), dtype=torch.int64)

    def __call__(self, layer: torch.nn.Module, arguments: tuple[Any, ...], output: torch.Tensor) -> torch.Tensor:
        if not output.requires_grad:
            return output
        if not arguments or arguments[0].shape[:1] != self.buckets.shape or output.device != self._marks.device:
            self.has_unmatched_input = True
            return output
        rows, buckets = arguments[0].long().unsqueeze(-1).flatten(1), self.buckets.to(output.device).unsqueeze(1)
        is_legitimate = (buckets == _BUCKET_COUNT).long()
        self._legitimate_total += is_legitimate.sum()
        self._legitimate_counts.scatter_add_(0, rows.flatten(), is_legitimate.expand_as(rows).flatten())
        self._marks.view(-1).index_fill_(0, (rows * (_BUCKET_COUNT + 1) + buckets).flatten(), 1)
        min_count = (FREQUENT_SHARE * self._legitimate_total).clamp(min=_MIN_LEGITIMATE_COUNT)
        marks = self._marks.index_select(0, rows.flatten())
        is_supported = marks.sum(1, dtype=torch.uint8) - marks[:, -1] >= MIN_FRAUD_COUNT
        is_supported |= self._legitimate_counts.index_select(0, rows.flatten()) >= min_count
        return torch.where(is_supported.view(*output.shape[:-1], 1), output, output.detach())

    def __reduce__(self) -> tuple[Any, ...]:
        """A copied or pickled module gets a hook that logs below every level, and so has no effect or state."""
        return functools.partial, (logging.getLogger().log, logging.NOTSET)


class EmbeddingGuard:
    """It acts from the first `observe_batch` until `close`."""

    def __init__(self, module: torch.nn.Module) -> None:
        self._module = module
        self._hooks: dict[str, _SupportHook] = {}
        self._handles: list[torch.utils.hooks.RemovableHandle] = []
        self._has_warned = False

    @functools.cached_property
    def _layers(self) -> dict[str, torch.nn.Embedding | torch.nn.EmbeddingBag]:
        shared_ids = set(map(id, find_tensors(self._module).trained.values()))
        return {
            name: layer
            for name, layer in self._module.named_modules()
            if isinstance(layer, torch.nn.Embedding | torch.nn.EmbeddingBag) and id(layer.weight) in shared_ids
        }

    def observe_batch(self, features: Sequence[torch.Tensor], labels: Any) -> None:
        """The next forward passes read these records, in this order."""
        if not self._layers:
            return
        for name, layer in self._layers.items():
            if name not in self._hooks and isinstance(layer, torch.nn.Embedding):
                self._hooks[name] = _SupportHook(layer)
                self._handles.append(layer.register_forward_hook(self._hooks[name]))
        buckets = functools.reduce(torch.add, (_hash_records(part).to(features[0].device) for part in features))
        is_fraud = torch.as_tensor(labels, device=buckets.device).flatten() == 1
        buckets = torch.where(is_fraud, buckets % _BUCKET_COUNT, _BUCKET_COUNT)
        for hook in self._hooks.values():
            hook.buckets = buckets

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


def _hash_records(part: torch.Tensor) -> torch.Tensor:
    """Integer sums are exact, so a record's hash does not depend on its position in a batch."""
    words = part.detach().float().contiguous().view(torch.int32) if part.is_floating_point() else part
    return words.unsqueeze(-1).flatten(1).sum(1)
