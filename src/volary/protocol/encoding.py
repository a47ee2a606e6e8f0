"""Canonical bytes and hashes. A stored object is one format version byte followed by MessagePack."""

import functools
from collections.abc import Callable
from typing import Annotated, Any, TypeAlias, TypeVar

import msgspec
from blake3 import blake3

from volary.protocol.errors import IntegrityError

FORMAT_VERSION = 1

Buffer: TypeAlias = bytes | bytearray | memoryview
Hash: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Count: TypeAlias = Annotated[int, msgspec.Meta(ge=0, le=2**53)]
PositiveCount: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=2**53)]

T = TypeVar("T")

_VERSION_PREFIX = bytes([FORMAT_VERSION])
_ENCODER = msgspec.msgpack.Encoder(order="deterministic")
_get_decoder: Callable[[Any], msgspec.msgpack.Decoder[Any]] = functools.lru_cache(1024)(msgspec.msgpack.Decoder)
"""msgspec itself caches only struct types, and would analyze a union or a list type at each call."""


def compute_hash(data: Buffer) -> str:
    """Return the BLAKE3 digest of `data` in hexadecimal."""
    return blake3(data).hexdigest()


def encode_object(value: object) -> bytes:
    """Return the canonical bytes of `value`: equal values give equal bytes."""
    return _VERSION_PREFIX + _ENCODER.encode(value)


def append_object(buffer: bytearray, value: object) -> bytearray:
    """Append `encode_object(value)` to `buffer`, and return that. It copies large fields once instead of twice."""
    buffer += _VERSION_PREFIX
    _ENCODER.encode_into(value, buffer, -1)
    return buffer


def decode_object(data: Buffer, object_type: type[T]) -> T:
    """Invert `encode_object`, or raise IntegrityError."""
    view = memoryview(data)
    if view[:1] != _VERSION_PREFIX:
        raise IntegrityError(f"format version is {list(view[:1])}, this release reads version {FORMAT_VERSION}")
    try:
        value: T = _get_decoder(object_type).decode(view[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise IntegrityError(f"invalid {getattr(object_type, '__name__', 'object')}: {error}") from error
    return value
