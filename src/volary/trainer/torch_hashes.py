"""Recognizes the draws of one record, which has no ID."""

import functools
import math
from collections.abc import Iterable, Sequence

import torch

from volary.trainer.torch_columns import coalesce_entries, compute_medians

_CELL_WIDTH = 0.4
"""In mean deviations. Draws with noise of a tenth of each feature's deviation fall into at most three cells."""
_MIN_SCALE_RECORD_COUNT = 16
_MULTIPLIER = 1_000_003


def hash_records(parts: Iterable[torch.Tensor]) -> torch.Tensor:
    """Integer sums are exact, so a record's hash depends neither on its position in a batch nor on zero padding."""
    parts = list(parts)
    sums = map(_sum_words if _has_floats(parts) else _sum_ordered_integers, parts)
    return functools.reduce(lambda total, part: total * _MULTIPLIER + part.to(total.device), sums)


def hash_inputs(parts: Iterable[torch.Tensor]) -> torch.Tensor:
    """Unlike `hash_records`, it tells apart integer one-hot records whose columns differ by one offset."""
    hashes = hash_records(parts := list(parts))
    return hashes if _has_floats(parts) else hashes + hash_records(part.float() for part in parts)


def _has_floats(parts: Sequence[torch.Tensor]) -> bool:
    return any(part.is_floating_point() for part in parts)


def _hash_columns(columns: torch.Tensor) -> torch.Tensor:
    return columns**3 * _MULTIPLIER % (2**31 - 1)


def _sum_ordered_integers(part: torch.Tensor) -> torch.Tensor:
    """Without a number, many records have equal sums. So a value counts by its offset from the first nonzero one."""
    if part.layout != torch.strided or part.ndim != 2 or part.shape[1] < 2:
        return _sum_words(part)
    columns = torch.arange(part.shape[1], device=part.device)
    offsets = (columns - part.bool().byte().argmax(1, keepdim=True)).clamp(min=0)
    return (part.long() * _hash_columns(columns + 1)[offsets]).sum(1)


def _sum_words(part: torch.Tensor) -> torch.Tensor:
    """One-hot features differ only in their columns, so a 1 between two zeros adds a hash of its column."""
    if part.layout != torch.strided:
        entries = coalesce_entries(part)
        rows, columns = entries.indices()
        words = entries.values().float().view(torch.int32) * _hash_columns(columns + 1)
        return words.new_zeros(len(part)).index_add_(0, rows, words)
    if not part.is_floating_point():
        return part.long().unsqueeze(-1).flatten(1).sum(1)
    values = part.detach().float().contiguous()
    sums = values.view(torch.int32).unsqueeze(-1).flatten(1).sum(1)
    if values.ndim == 2 and values.shape[1] > 2:
        is_zero = ~values.bool()
        is_one_hot = (values[:, 1:-1] == 1) & is_zero[:, :-2] & is_zero[:, 2:]
        column_hashes = _hash_columns(torch.arange(1, values.shape[1] - 1, device=values.device))
        sums += (is_one_hot * column_hashes.int()).sum(1)
    return sums


class CoarseHasher:
    """Its hash has the continuous features only as the cell of one projection, so that noise hardly changes it."""

    def __init__(self) -> None:
        self._weights: dict[tuple[int, int], torch.Tensor] = {}
        """By index and width of a part, from its first records. A column that mostly has one value has the weight 0."""
        self._samples: dict[tuple[int, int], torch.Tensor] = {}
        """The first records of a part whose batches are small."""

    def hash_records(self, parts: Sequence[torch.Tensor]) -> torch.Tensor:
        exact_parts, projections = [], []
        for index, part in enumerate(parts):
            has_numbers = part.is_floating_point() and part.ndim <= 2 and part.layout == torch.strided
            if has_numbers and (weights := self._get_weights(index, part)) is not None:
                values = part.detach().float().unsqueeze(-1).flatten(1).nan_to_num(0, 0, 0)
                projections.append((values * weights).sum(1).to(parts[0].device))
                part = values.masked_fill(weights != 0, 0)
            exact_parts.append(part)
        if not projections:
            return hash_records(parts)
        cells = torch.stack(projections).sum(0) / (_CELL_WIDTH * math.sqrt(len(projections)))
        return hash_records([*exact_parts, cells.floor().long()])

    def _get_weights(self, index: int, part: torch.Tensor) -> torch.Tensor | None:
        """Return None for a part whose width varies, since that is a padded sequence."""
        key = index, math.prod(part.shape[1:])
        if all(other != index for other, _ in self._weights):
            values = part.detach().float().unsqueeze(-1).flatten(1).nan_to_num(0, 0, 0)
            if (
                len(values := torch.cat([self._samples.pop(key, values[:0]).to(values), values]))
                < _MIN_SCALE_RECORD_COUNT
            ):
                self._samples[key] = values
                return None
            deviations = (values - compute_medians(values)).abs()
            is_continuous = compute_medians(deviations) > 0
            signs = 2 * torch.randint(2, (key[1],), generator=torch.Generator().manual_seed(index), device="cpu") - 1
            scales = deviations.mean(0) * is_continuous.sum().sqrt()
            self._weights[key] = torch.where(is_continuous, signs.to(values) / scales, 0)
        return self._weights[key].to(part.device) if key in self._weights else None
