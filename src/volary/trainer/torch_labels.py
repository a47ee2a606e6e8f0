"""Establishes which observed records are frauds.

Invariant: a label is announced, or follows from gradients that are verified to be those of cross-entropy with hard
labels. Class 1 counts as fraud only while it is the rare class.
"""

import numpy as np
import torch
from numpy.typing import NDArray

_MIN_RELATIVE_TOLERANCE = 1e-3
_MIN_VERIFIED_COUNT = 3
"""Any two gradients fit some weights of the two classes."""
_MAX_FRAUD_SHARE, _MAX_ANNOUNCED_FRAUD_SHARE = 0.4, 2 / 3
"""Of the distinct records. A loop that announces its labels may have balanced the classes by sampling."""
_MIN_RECORD_COUNT, _MAX_HASH_COUNT = 32, 2**17


class UnknownLabelsError(Exception):
    """The message continues a sentence after "since"."""


def compute_log_odds(scores: torch.Tensor) -> torch.Tensor:
    columns = scores.unsqueeze(-1).flatten(1)
    return columns[:, 0] if columns.shape[1] == 1 else columns[:, 1] - columns[:, 0]


def read_signs(scores: torch.Tensor, gradients: torch.Tensor) -> torch.Tensor:
    """Return -1 for a fraud, 1 for a legitimate record, and 0 where the loss's `gradients` show neither.

    `scores` are logits, probabilities, two class logits or two log-probabilities. Each class may have a weight.
    """
    precision = torch.finfo(torch.float32 if scores.dtype == torch.float64 else scores.dtype)  # The loss may cast.
    scores, gradients = scores.cpu().double(), gradients.cpu().double()
    values, slopes = compute_log_odds(scores), compute_log_odds(gradients)
    if not (slopes.isfinite().all() and values.isfinite().all()) or slopes.count_nonzero() < _MIN_VERIFIED_COUNT:
        return torch.zeros_like(slopes)
    labels = (slopes < 0).double()
    forms = [(values.sigmoid() - labels).abs()]
    if scores.shape[1:] != (2,):
        forms.append((values - labels).abs() / (values * (1 - values)).clamp(min=1e-12))
    elif (gradients == 0).any(1).all():
        forms.append(torch.ones_like(values))
    classes = [rows for rows in (slopes < 0, slopes > 0) if rows.any()]
    if not any(all(_is_proportional(slopes[rows].abs(), form[rows], precision) for rows in classes) for form in forms):
        raise UnknownLabelsError("the gradients of the scores are not those of cross-entropy with labels of 0 and 1")
    return slopes.sign()


def _is_proportional(actual: torch.Tensor, expected: torch.Tensor, precision: torch.finfo) -> bool:
    factor = actual[expected.argmax()] / expected.max().clamp(min=precision.eps)
    tolerance = max(_MIN_RELATIVE_TOLERANCE, 4 * precision.eps) * expected + 2 * precision.eps
    return bool(((actual - factor * expected).abs() <= factor * tolerance + precision.tiny * precision.eps).all())


class ClassBalance:
    """Counts draws and distinct records, since a loop may draw both classes equally often."""

    def __init__(self) -> None:
        self._hashes: tuple[set[int], set[int]] = set(), set()
        self._draw_counts = [0, 0]
        self._max_share = _MAX_FRAUD_SHARE

    def add_batch(self, signs: NDArray[np.floating], hashes: NDArray[np.int64], is_announced: bool) -> None:
        if is_announced:
            self._max_share = _MAX_ANNOUNCED_FRAUD_SHARE
        has_room = sum(map(len, self._hashes)) < _MAX_HASH_COUNT
        for label, rows in enumerate((signs > 0, signs < 0)):
            self._draw_counts[label] += int(rows.sum())
            if has_room:
                self._hashes[label].update(hashes[rows].tolist())

    def check_classes(self) -> None:
        draw_count, distinct_count = sum(self._draw_counts), sum(map(len, self._hashes))
        if draw_count < _MIN_RECORD_COUNT or self._draw_counts[1] < _MAX_FRAUD_SHARE * draw_count:
            return
        if (share := len(self._hashes[1]) / distinct_count) >= self._max_share:
            raise UnknownLabelsError(f"{share:.0%} of the records have the label 1, which may therefore not be fraud")
