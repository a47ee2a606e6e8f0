"""Establishes which observed records are frauds.

Invariant: a label is announced, or follows from gradients that are verified to be those of cross-entropy with hard
labels. Class 1 counts as fraud unless it is clearly the more common class.
"""

import math
from collections import Counter

import numpy as np
import torch
from numpy.typing import NDArray

_MIN_RELATIVE_TOLERANCE = 1e-3
_MIN_VERIFIED_COUNT = 3
"""Any two gradients fit some weights of the two classes."""
_SATURATION_THRESHOLDS = (0.0, 1e-3, 1e-2)
"""Below such a probability of a record's label, an epsilon in the loss's logarithm may change its gradient."""
_MAX_RARE_SHARE, _MAX_FRAUD_SHARE = 0.4, 2 / 3
"""Of the draws and of the distinct records. A loop may have balanced the classes by sampling."""
_MIN_REPEATED_RECORD_COUNT = 10
"""Of distinct records. Sampling repeats many, and a recurring payment only one."""
_MIN_REPEAT_DEVIATIONS = 4
"""Of the excess of repeats in class 0, and of records in class 1. A balanced sampler has a small one by chance."""
_MIN_EQUAL_DRAW_COUNT = 3
"""On average. A loop that adds noise to half of the draws has under 2."""
_MIN_RECORD_COUNT, _MAX_HASH_COUNT = 32, 2**17


class UnknownLabelsError(Exception):
    """The message continues a sentence after "since"."""


def compute_log_odds(scores: torch.Tensor) -> torch.Tensor:
    columns = scores.unsqueeze(-1).flatten(1)
    return columns[:, 0] if columns.shape[1] == 1 else columns[:, 1] - columns[:, 0]


def read_signs(scores: torch.Tensor, gradients: torch.Tensor) -> torch.Tensor:
    """Return -1 for a fraud, 1 for a legitimate record, and 0 where the loss's `gradients` show neither.

    `scores` are logits or probabilities, of fraud or of two classes, or two log-probabilities. Each class may have a
    weight. If a minority of saturated records do not fit, they have the sign 0.
    """
    precision = torch.finfo(torch.float32 if scores.dtype == torch.float64 else scores.dtype)  # The loss may cast.
    scores, gradients = scores.cpu().double(), gradients.cpu().double()
    values, slopes = compute_log_odds(scores), compute_log_odds(gradients)
    if not (slopes.isfinite().all() and values.isfinite().all()) or slopes.count_nonzero() < _MIN_VERIFIED_COUNT:
        return torch.zeros_like(slopes)
    forms = _list_gradient_forms(scores, gradients, slopes < 0)
    for threshold in _SATURATION_THRESHOLDS:
        for expected, probabilities in forms:
            signs = slopes.sign() * (probabilities.abs() >= threshold)
            if signs.count_nonzero() < max(_MIN_VERIFIED_COUNT, int(slopes.count_nonzero()) / 2):
                continue
            classes = [rows for rows in (signs < 0, signs > 0) if rows.any()]
            if all(_is_proportional(slopes[rows].abs(), expected[rows], precision) for rows in classes):
                return signs
    raise UnknownLabelsError("the gradients of the scores are not those of cross-entropy with labels of 0 and 1")


def _list_gradient_forms(
    scores: torch.Tensor, gradients: torch.Tensor, is_fraud: torch.Tensor
) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """For each meaning of `scores`, return the magnitudes of cross-entropy's slopes and the labels' probabilities."""
    values, labels = compute_log_odds(scores), is_fraud.double()
    errors = (values.sigmoid() - labels).abs()
    forms = [(errors, 1 - errors)]
    if scores.shape[1:] != (2,):
        errors = (values - labels).abs()
        forms.append((errors / (values * (1 - values)).clamp(min=1e-12), 1 - errors))
    elif (gradients == 0).any(1).all():
        forms.append((torch.ones_like(values), torch.ones_like(values)))
        if (scores >= 0).all():
            probabilities = torch.where(is_fraud, scores[:, 1], scores[:, 0])
            forms.append((1 / probabilities, probabilities))
    return forms


def _is_proportional(actual: torch.Tensor, expected: torch.Tensor, precision: torch.finfo) -> bool:
    factor = actual[expected.argmax()] / expected.max().clamp(min=precision.eps)
    tolerance = max(_MIN_RELATIVE_TOLERANCE, 4 * precision.eps) * expected + 2 * precision.eps
    return bool(((actual - factor * expected).abs() <= factor * tolerance + precision.tiny * precision.eps).all())


class ClassBalance:
    """Counts draws and distinct records, since a loop may draw both classes equally often."""

    def __init__(self) -> None:
        self._hashes = Counter[int](), Counter[int]()
        self._draw_counts = [0, 0]
        self._hashed_counts = [0, 0]
        self._fraud_hashes: set[int] = set()
        """Of the first frauds, whose draws are still counted after `_hashes` is full."""
        self._fraud_draw_count = 0
        self._is_announced = False

    def add_batch(self, signs: NDArray[np.floating], hashes: NDArray[np.int64], is_announced: bool) -> None:
        self._is_announced |= is_announced
        has_room = sum(map(len, self._hashes)) < _MAX_HASH_COUNT
        for label, rows in enumerate((signs > 0, signs < 0)):
            self._draw_counts[label] += int(rows.sum())
            if has_room:
                self._hashes[label].update(hashes[rows].tolist())
                self._hashed_counts[label] += int(rows.sum())
        for fraud_hash in hashes[signs < 0].tolist():
            if len(self._fraud_hashes) < _MAX_HASH_COUNT:
                self._fraud_hashes.add(fraud_hash)
            self._fraud_draw_count += fraud_hash in self._fraud_hashes

    @property
    def has_equal_draws(self) -> bool:
        """Whether the draws of a fraud are known to be equal, so the loop adds no noise to them."""
        return self._fraud_draw_count >= _MIN_EQUAL_DRAW_COUNT * max(1, len(self._fraud_hashes))

    def check_classes(self) -> None:
        draw_count, distinct_count = sum(self._draw_counts), sum(map(len, self._hashes))
        if draw_count < _MIN_RECORD_COUNT or self._draw_counts[1] < _MAX_RARE_SHARE * draw_count:
            return
        share = len(self._hashes[1]) / distinct_count
        is_chance = 2 * len(self._hashes[1]) - distinct_count <= _MIN_REPEAT_DEVIATIONS * math.sqrt(distinct_count)
        if share >= _MAX_FRAUD_SHARE and not (is_chance and draw_count < 2 * distinct_count):
            raise UnknownLabelsError(f"{share:.0%} of the records have the label 1, which may therefore not be fraud")
        repeats = [count - len(hashes) for count, hashes in zip(self._hashed_counts, self._hashes, strict=True)]
        is_class_zero_rare = repeats[0] * self._hashed_counts[1] > 2 * repeats[1] * self._hashed_counts[0]
        expected_repeats = repeats[1] * self._hashed_counts[0] / max(1, self._hashed_counts[1])
        is_class_zero_rare &= repeats[0] - expected_repeats > _MIN_REPEAT_DEVIATIONS * math.sqrt(sum(repeats))
        repeated_record_count = sum(count > 1 for count in self._hashes[0].values())
        if is_class_zero_rare and repeated_record_count >= _MIN_REPEATED_RECORD_COUNT and not self._is_announced:
            raise UnknownLabelsError("the loop repeats the records of label 0 more, so label 1 may not be fraud")
