"""Canonical safetensors files."""

from collections.abc import Mapping
from typing import Any

import msgspec
import safetensors.numpy
from numpy.typing import NDArray

APPLICATION_KEY = "application"
VERSION_KEY = "version"

_LENGTH_SIZE = 8
_HEADER_ALIGNMENT = 8


def select_prefixed(tensors: Mapping[str, NDArray[Any]], prefix: str) -> dict[str, NDArray[Any]]:
    """Return the tensors whose names start with `prefix`, by the rest of their names."""
    return {name.removeprefix(prefix): tensor for name, tensor in tensors.items() if name.startswith(prefix)}


def encode_tensors(tensors: Mapping[str, NDArray[Any]], metadata: Mapping[str, str]) -> bytes:
    """Equal arguments give equal bytes. The header is sorted here because the library's order of metadata is random."""
    data = memoryview(safetensors.numpy.save(dict(tensors), dict(metadata)))
    header_end = _LENGTH_SIZE + int.from_bytes(data[:_LENGTH_SIZE], "little")
    header = msgspec.json.encode(msgspec.json.decode(data[_LENGTH_SIZE:header_end]), order="sorted")
    header += b" " * (-len(header) % _HEADER_ALIGNMENT)
    return b"".join([len(header).to_bytes(_LENGTH_SIZE, "little"), header, data[header_end:]])
