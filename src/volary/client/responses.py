"""Query strings and response bodies."""

import zlib
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError

T = TypeVar("T")

MAX_RESPONSE_SIZE = 256 * 2**20


def encode_query(query: msgspec.Struct) -> str:
    fields = msgspec.to_builtins(query).items()
    return urlencode([(key, str(value).lower()) for key, value in fields])


def decode_json(body: bytes, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=response_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise IntegrityError(f"invalid response body: {error}") from error


def decode_manifest_page(body: bytes) -> list[bytes]:
    try:
        return decode_object(zlib.decompressobj().decompress(body, MAX_RESPONSE_SIZE), list[bytes])
    except zlib.error as error:
        raise IntegrityError(f"invalid page of manifests: {error}") from error
