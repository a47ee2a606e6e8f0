"""Finds the one-hot inputs of a `Linear` layer, whose weight then is a lookup table with a column for each category.

An input column is an *indicator* if it has had at most two values, so it may be standardized or pass a dropout layer.
A record reads the column if it has the rarer one.
"""

import numpy as np
import torch
from numpy.typing import NDArray

from volary.privacy.support import FREQUENT_SHARE

_MIN_DENSE_RECORD_COUNT = 1000
_MIN_INDICATOR_RATIO = 0.99
"""Of the mean and the largest deviation from the baseline. It is 1 for an indicator, except for rounding."""


class InputColumns:
    def __init__(self, inputs: torch.Tensor) -> None:
        """`inputs` are those of the layer's first call."""
        self._reset_counts(inputs)
        self._has_training_call = False

    def _reset_counts(self, inputs: torch.Tensor) -> None:
        self._baseline = _flatten_inputs(inputs).median(0).values
        self._sums, self._peaks = torch.zeros_like(self._baseline), torch.zeros_like(self._baseline)
        self._counts = torch.zeros_like(self._baseline, dtype=torch.int64)
        self._record_count = self.call_count = 0

    def add_inputs(self, inputs: torch.Tensor, is_training: bool) -> None:
        """Calls in training mode replace the others, since dropout scales only them. It does not wait for a GPU."""
        if is_training and not self._has_training_call:
            self._reset_counts(inputs)
            self._has_training_call = True
        self.call_count += 1
        if is_training == self._has_training_call:
            deviations = (_flatten_inputs(inputs).to(self._baseline) - self._baseline).abs_()
            self._sums += deviations.sum(0)
            self._peaks = torch.maximum(self._peaks, deviations.amax(0))
            self._counts += deviations.sign_().sum(0).long()
            self._record_count += len(deviations)

    def find_reads(self, inputs: torch.Tensor) -> NDArray[np.bool_]:
        is_different = _flatten_inputs(inputs).to(self._baseline) != self._baseline
        return (is_different ^ (2 * self._counts > self._record_count)).any(0).cpu().numpy()

    def find_indicators(self) -> NDArray[np.bool_]:
        """A constant other than 0 stands for a bias."""
        is_indicator = self._sums >= _MIN_INDICATOR_RATIO * self._counts * self._peaks
        return (is_indicator & ((self._counts > 0) | (self._baseline == 0))).cpu().numpy()

    def find_rare_indicators(self) -> NDArray[np.bool_]:
        counts = torch.minimum(self._counts, self._record_count - self._counts).cpu().numpy()
        return self.find_indicators() & (counts < FREQUENT_SHARE * self._record_count)

    def has_rare_category(self) -> bool:
        return bool((self.find_rare_indicators() & (self._counts > 0).cpu().numpy()).any())

    def is_dense(self) -> bool:
        """Return whether no later record can show a rare category."""
        has_enough_records = self._record_count >= _MIN_DENSE_RECORD_COUNT
        candidates = self.find_rare_indicators() if has_enough_records else self.find_indicators()
        return bool(self._counts.all()) and not candidates.any()


def may_have_indicators(inputs: torch.Tensor) -> bool:
    """Trained layers produce `inputs` that require gradients, unless a column of zeros and ones was joined to them."""
    if not inputs.requires_grad:
        return True
    values = _flatten_inputs(inputs)
    return bool((((values == 0) | (values == 1)).all(0) & (values == 1).any(0)).any())


def _flatten_inputs(inputs: torch.Tensor) -> torch.Tensor:
    return inputs.detach().reshape(-1, inputs.shape[-1]).float()
