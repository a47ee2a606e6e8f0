"""Buffers that float32 cannot hold. `Genesis.application` stores them exactly, and no update can change them."""

import zlib
from collections.abc import Mapping
from typing import Literal

import msgspec
import numpy as np
import torch

from volary.protocol.errors import InputError

MAX_APPLICATION_SIZE = 7 * 2**20
"""Keeps the genesis object below the 8 MiB in which replicas and relays transfer blobs."""


class _Constant(msgspec.Struct, frozen=True):
    dtype: str
    shape: tuple[int, ...]
    data: bytes
    """Row-major values, compressed with zlib."""


class _Application(msgspec.Struct, frozen=True):
    pytorch_format_version: Literal[1]
    constants: dict[str, _Constant]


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
        name: _Constant(
            str(tensor.dtype).removeprefix("torch."), tuple(tensor.shape), zlib.compress(read_bytes(tensor))
        )
        for name, tensor in tensors.items()
    }
    application = msgspec.json.encode(_Application(1, constants), order="deterministic") if constants else b""
    if len(application) > MAX_APPLICATION_SIZE:
        raise InputError(
            f"the constant buffers need {len(application)} bytes, the limit is {MAX_APPLICATION_SIZE}: register "
            f"{max(constants, key=lambda name: len(constants[name].data))!r} with persistent=False, and give it "
            "equal values in every module"
        )
    return application


def load_constants(application: bytes, buffers: Mapping[str, torch.Tensor]) -> list[str]:
    """Write the constants into `buffers`, and return their names. Any other kind of `application` has none."""
    if not application.startswith(b'{"pytorch_format_version":'):
        return []
    try:
        constants = msgspec.json.decode(application, type=_Application).constants
        decoded = {name: _decode_constant(name, constant, buffers) for name, constant in constants.items()}
    except (msgspec.DecodeError, zlib.error, AttributeError, TypeError, RuntimeError) as error:
        raise InputError(f"`application` holds invalid constant buffers: {error}") from error
    for name, values in decoded.items():
        if read_bytes(buffer := buffers[name]) != read_bytes(values):
            with torch.no_grad():
                buffer.copy_(values if buffer.layout == torch.strided else values.to_sparse(layout=buffer.layout))
    return list(decoded)


def _decode_constant(name: str, constant: _Constant, buffers: Mapping[str, torch.Tensor]) -> torch.Tensor:
    if (buffer := buffers.get(name)) is None or buffer.shape != constant.shape:
        raise InputError(f"the model differs from the consortium's: expected buffer {name!r} of shape {constant.shape}")
    dtype = getattr(torch, constant.dtype)
    data = zlib.decompressobj().decompress(constant.data, buffer.numel() * dtype.itemsize + 1)
    values = torch.empty(buffer.numel(), dtype=dtype)
    values.view(torch.uint8).copy_(torch.from_numpy(np.frombuffer(data, np.uint8).copy()))
    return values.reshape(constant.shape).to(buffer.dtype)
