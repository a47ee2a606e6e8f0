"""Finds the one-hot inputs of a `Linear` layer, whose weight then is a lookup table with a column for each category.

An input column is an *indicator* if it has had at most two values, so it may be standardized or pass a dropout layer.
A record reads the column if it has the rarer one. Of sparse inputs, every column is one, and is read if it is not zero.
"""

import itertools
from typing import cast

import numpy as np
import torch
from numpy.typing import NDArray

from volary.privacy.support import FREQUENT_SHARE
from volary.trainer.torch_modules import is_distributed

MIN_DENSE_RECORD_COUNT = 1000
_MIN_FREQUENT_COUNT, _MIN_MOVED_COUNT = 5, 4
_MIN_DISTINCT_RECORD_COUNT = 16
"""In fewer records, a continuous column can have only two values."""
_MAX_DROPOUT_SCALE = 2
_PRODUCT_TOLERANCE = 2e-3
_MIN_INDICATOR_RATIO = 0.99
"""Of the mean and the largest deviation from the baseline. It is 1 for an indicator, except for rounding."""


class InputColumns:
    def __init__(self, inputs: torch.Tensor) -> None:
        """`inputs` are those of the layer's first call."""
        self._reset_counts(inputs)
        self._has_training_call = False
        self._last_inputs = inputs.detach()
        self._earlier_indicators = np.zeros(inputs.shape[-1], np.bool_)
        """From before their scale changed. While such a column is constant, it is no bias."""
        self._rare_indicators = self._earlier_indicators
        """At the last call of `follow_scale`."""

    def _reset_counts(self, inputs: torch.Tensor) -> None:
        self._baseline = compute_medians(_flatten_inputs(inputs))
        self._sums, self._peaks = torch.zeros_like(self._baseline), torch.zeros_like(self._baseline)
        self._counts = torch.zeros_like(self._baseline, dtype=torch.int64)
        self.record_count = self.call_count = 0

    def add_inputs(self, inputs: torch.Tensor, is_training: bool) -> None:
        """Calls in training mode replace the others, since dropout scales only them. It does not wait for a GPU."""
        if is_training and not self._has_training_call:
            self._reset_counts(inputs)
            self._has_training_call = True
        self.call_count += 1
        if is_training == self._has_training_call:
            self._last_inputs = inputs.detach()
            deviations = (_flatten_inputs(inputs).to(self._baseline) - self._baseline).abs_()
            self._sums += deviations.sum(0)
            self._peaks = torch.maximum(self._peaks, deviations.amax(0))
            self._counts += deviations.sign_().sum(0).long()
            self.record_count += len(deviations)

    def follow_scale(self) -> bool:
        """Return whether most rare indicators have left their baseline, as after a scaler's fit, and start again.

        Only columns that have kept two values over several batches count, since batch statistics scale each anew.
        """
        if self._rare_indicators.any():
            has_moved = (_flatten_inputs(self._last_inputs).to(self._baseline) != self._baseline).all(0).cpu().numpy()
            moved_count = np.count_nonzero(has_moved & self._rare_indicators)
            if moved_count >= max(_MIN_MOVED_COUNT, np.count_nonzero(self._rare_indicators) / 2):
                self._earlier_indicators = self._earlier_indicators | self._rare_indicators
                self._rare_indicators = np.zeros_like(self._rare_indicators)
                with torch.inference_mode(False):  # `add_inputs` updates the new counts in place.
                    self._reset_counts(self._last_inputs)
                    self.add_inputs(self._last_inputs, self._has_training_call)
                return True
        if self.record_count > self._last_inputs.shape[:-1].numel():
            self._rare_indicators = self.find_rare_indicators()
        return False

    def find_reads(self, inputs: torch.Tensor) -> NDArray[np.bool_]:
        is_different = _flatten_inputs(inputs).to(self._baseline) != self._baseline
        return (is_different ^ (2 * self._counts > self.record_count)).any(0).cpu().numpy()

    def find_indicators(self) -> NDArray[np.bool_]:
        """A constant other than 0 stands for a bias, or for a standardized category that only other ranks have."""
        is_indicator = self._sums >= _MIN_INDICATOR_RATIO * self._counts * self._peaks
        is_absent = (self._baseline > -1) & (self._baseline <= 0) if is_distributed() else self._baseline == 0
        is_category = ((self._counts > 0) | is_absent).cpu().numpy() | self._earlier_indicators
        return np.asarray(is_indicator.cpu().numpy() & is_category)

    def find_undecided_indicators(self) -> NDArray[np.bool_]:
        """Return those with few reads, while there are too few records for any to be rare."""
        is_undecided = self.find_indicators() & (self._counts < _MIN_FREQUENT_COUNT).cpu().numpy()
        if self.record_count < _MIN_DISTINCT_RECORD_COUNT:
            is_undecided &= self._find_zero_baselines()
        return np.asarray(is_undecided & (FREQUENT_SHARE * self.record_count <= 1))

    def _find_zero_baselines(self) -> NDArray[np.bool_]:
        return (self._baseline == 0).cpu().numpy()

    def find_rare_indicators(self) -> NDArray[np.bool_]:
        counts = torch.minimum(self._counts, self.record_count - self._counts).cpu().numpy()
        return self.find_indicators() & (counts < FREQUENT_SHARE * self.record_count)

    def has_rare_category(self) -> bool:
        return bool((self.find_rare_indicators() & (self._counts > 0).cpu().numpy()).any())

    def is_dense(self) -> bool:
        """Return whether no later record can show a rare category."""
        has_enough_records = self.record_count >= MIN_DENSE_RECORD_COUNT
        candidates = self.find_rare_indicators() if has_enough_records else self.find_indicators()
        return bool(self._counts.all()) and not candidates.any()


class SparseColumns(InputColumns):
    """It makes no dense copy of the inputs, which may have thousands of times their size."""

    def _reset_counts(self, inputs: torch.Tensor) -> None:
        self._counts = torch.zeros(inputs.shape[-1], dtype=torch.int64, device=inputs.device)
        self.record_count = self.call_count = 0

    def add_inputs(self, inputs: torch.Tensor, is_training: bool) -> None:
        columns = _list_read_columns(inputs).to(self._counts)
        self._counts.index_add_(0, columns, torch.ones_like(columns))
        self.record_count += inputs.shape[:-1].numel()
        self.call_count += 1

    def find_reads(self, inputs: torch.Tensor) -> NDArray[np.bool_]:
        return np.bincount(_list_read_columns(inputs).cpu().numpy(), minlength=len(self._counts)) > 0

    def follow_scale(self) -> bool:
        return False

    def find_indicators(self) -> NDArray[np.bool_]:
        return np.ones(len(self._counts), np.bool_)

    def _find_zero_baselines(self) -> NDArray[np.bool_]:
        return self.find_indicators()

    def find_rare_indicators(self) -> NDArray[np.bool_]:
        return (self._counts < FREQUENT_SHARE * self.record_count).cpu().numpy()


def create_columns(inputs: torch.Tensor) -> InputColumns | None:
    """Return None if the `inputs` of a layer's first call cannot have an indicator."""
    if inputs.layout != torch.strided:
        return SparseColumns(inputs)
    return InputColumns(inputs) if not inputs.requires_grad or _has_joined_indicator(inputs) else None


def compute_medians(values: torch.Tensor) -> torch.Tensor:
    """On a GPU, `median` raises if PyTorch uses deterministic algorithms."""
    return values.cpu().median(0).values.to(values.device)


def coalesce_entries(tensor: torch.Tensor) -> torch.Tensor:
    return cast(torch.Tensor, tensor.detach().to_sparse_coo().coalesce())  # type: ignore[no-untyped-call]


def find_weight(layer: torch.nn.Linear) -> torch.Tensor | None:
    """Return the parameter that has the layer's columns. With a parametrization or pruning, it has another name."""
    if (weight := layer._parameters.get("weight")) is not None:
        return weight
    candidates = [tensor for tensor in layer.parameters() if tensor.shape == (layer.out_features, layer.in_features)]
    return candidates[0] if len(candidates) == 1 else None


def follows_linear_layer(root: torch.nn.Module, layer: torch.nn.Linear) -> bool:
    """Return whether a layer that `root` lists before `layer` has as many outputs as that has inputs."""
    earlier_layers = itertools.takewhile(lambda other: other is not layer, root.modules())
    return any(
        isinstance(other, torch.nn.Linear) and other.out_features == layer.in_features for other in earlier_layers
    )


def _has_joined_indicator(inputs: torch.Tensor) -> bool:
    """Return whether one-hot columns were joined to the output of trained layers.

    A unit that one record activates also has two values. But dropout gives two columns the same ones, and those of a
    standardized column have the product -1.
    """
    values = _flatten_inputs(inputs)
    minima, maxima = values.amin(0), values.amax(0)
    has_two_values = ((values == minima) | (values == maxima)).all(0)
    is_scaled = ((values == 0) | (values == maxima)).all(0) & (maxima >= 1) & (maxima <= _MAX_DROPOUT_SCALE)
    peaks = maxima[is_scaled].tolist()
    is_standardized = has_two_values & (minima > -1) & ((minima * maxima + 1).abs() < _PRODUCT_TOLERANCE)
    return 1 in peaks or len(set(peaks)) < len(peaks) or int(is_standardized.sum()) > 1


def _list_read_columns(inputs: torch.Tensor) -> torch.Tensor:
    entries = coalesce_entries(inputs)
    return entries.indices()[-1][entries.values() != 0]


def _flatten_inputs(inputs: torch.Tensor) -> torch.Tensor:
    values = inputs if inputs.layout == torch.strided else inputs.to_dense()
    return values.detach().reshape(-1, inputs.shape[-1]).float()
