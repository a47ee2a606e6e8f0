"""Buffers that float32 cannot hold. `Genesis.application` stores them exactly, and no update can change them."""

import zlib
from collections.abc import Mapping

import numpy as np
import torch

from volary.protocol.errors import InputError
from volary.trainer.constant_buffers import Constant, decode_application, encode_application
from volary.trainer.torch_modules import separate_elements


def is_constant(buffer: torch.Tensor) -> bool:
    """Decided on version 0. Finite floats are merged, and so is a counter or flag: one integer that starts at 0."""
    if buffer.layout != torch.strided or buffer.is_complex():
        return True
    if buffer.is_floating_point():
        return not buffer.float().isfinite().all()
    return buffer.numel() != 1 or bool(buffer)


def read_bytes(tensor: torch.Tensor) -> bytes:
    values = torch.empty(tensor.numel(), dtype=tensor.dtype).copy_(tensor.detach().to_dense().reshape(-1))
    return values.view(torch.uint8).numpy().tobytes()


def encode_constants(tensors: Mapping[str, torch.Tensor]) -> bytes:
    constants = {
        name: Constant(str(tensor.dtype).removeprefix("torch."), tuple(tensor.shape), zlib.compress(read_bytes(tensor)))
        for name, tensor in tensors.items()
    }
    return encode_application(constants)


def load_constants(application: bytes, buffers: Mapping[str, torch.Tensor]) -> list[str]:
    """Write the constants into `buffers`, and return their names. Any other kind of `application` has none."""
    constants = decode_application(application)
    try:
        decoded = {name: _decode_constant(name, constant, buffers) for name, constant in constants.items()}
    except (zlib.error, AttributeError, TypeError, RuntimeError) as error:
        raise InputError(f"`application` holds invalid constant buffers: {error}") from error
    for name, values in decoded.items():
        if read_bytes(buffer := buffers[name]) != read_bytes(values):
            separate_elements(buffer)
            with torch.no_grad():
                buffer.copy_(values if buffer.layout == torch.strided else values.to_sparse(layout=buffer.layout))
    return list(decoded)


def _decode_constant(name: str, constant: Constant, buffers: Mapping[str, torch.Tensor]) -> torch.Tensor:
    if (buffer := buffers.get(name)) is None or buffer.shape != constant.shape:
        raise InputError(f"the model differs from the consortium's: expected buffer {name!r} of shape {constant.shape}")
    dtype = getattr(torch, constant.dtype)
    data = zlib.decompressobj().decompress(constant.data, buffer.numel() * dtype.itemsize + 1)
    values = torch.empty(buffer.numel(), dtype=dtype)
    values.view(torch.uint8).copy_(torch.from_numpy(np.frombuffer(data, np.uint8).copy()))
    return values.reshape(constant.shape).to(buffer.dtype)
