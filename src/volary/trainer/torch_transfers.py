"""Copies of tensors as float32 arrays in main memory, from any device."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
import torch

from volary.codec.layout import FloatArray
from volary.trainer.parameters import PendingValues, ReadyValues


class _CudaCopy(NamedTuple):
    values: torch.Tensor
    event: torch.cuda.Event

    def is_ready(self) -> bool:
        return bool(self.event.query())  # type: ignore[no-untyped-call]

    def get_values(self) -> FloatArray:
        self.event.synchronize()
        return np.array(self.values.numpy())


class TensorReader:
    def __init__(self) -> None:
        self._buffers: dict[str, torch.Tensor] = {}
        """Page-locked memory for each CUDA tensor. Allocating the target takes far longer than a copy."""
        self._views: dict[str, tuple[int, torch.Tensor]] = {}
        """The sampled entries of each contiguous tensor, with its address."""

    def read_tensor(self, name: str, tensor: torch.Tensor) -> FloatArray:
        """Return a view of a float32 tensor in main memory. That of a CUDA tensor is valid until its next read."""
        if not tensor.is_cuda:
            values: FloatArray = tensor.detach().to("cpu", torch.float32).numpy()
            return values
        if name not in self._buffers or self._buffers[name].shape != tensor.shape:
            with torch.inference_mode(False):
                self._buffers[name] = torch.empty(tensor.shape, dtype=torch.float32, device="cpu", pin_memory=True)
        return self._buffers[name].copy_(tensor.detach().float()).numpy()

    def read_entries(self, tensors: Mapping[str, torch.Tensor], entries: Mapping[str, slice]) -> PendingValues:
        """It does not wait for a CUDA device, which would then idle until the next step's kernels are queued."""
        parts = [self._select_entries(name, tensors[name], part) for name, part in entries.items()]
        device = parts[0].device
        values = torch.cat([part if part.device == device else part.to(device) for part in parts]).float()
        if not values.is_cuda:
            return ReadyValues(values.cpu().numpy())
        return _CudaCopy(values.to("cpu", non_blocking=True), torch.cuda.current_stream(device).record_event())

    def release_memory(self) -> None:
        self._buffers.clear()
        self._views.clear()

    def _select_entries(self, name: str, tensor: torch.Tensor, part: slice) -> torch.Tensor:
        if (cached := self._views.get(name)) is not None and cached[0] == tensor.data_ptr():
            return cached[1]
        if not tensor.is_contiguous():
            return tensor.detach().take(torch.arange(part.start, part.stop, part.step, device=tensor.device))
        view = tensor.detach().view(-1)[part]
        self._views[name] = tensor.data_ptr(), view
        return view
