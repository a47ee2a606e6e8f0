"""Query strings and response bodies."""

import zlib
from typing import TypeVar
from urllib.parse import urlencode

import msgspec

from volary.protocol.encoding import decode_object
from volary.protocol.errors import IntegrityError

T = TypeVar("T")

MAX_RESPONSE_SIZE = 256 * 2**20
"""Of a blob whose size the caller does not know, and of a page of manifests, which may list many updates."""
MAX_DOCUMENT_SIZE = 32 * 2**20
"""Of a response that grows with the members or the versions: a status, or a list of updates or reports."""
MAX_ROSTER_SIZE = 16 * 2**20
MAX_MESSAGE_SIZE = 4 * 2**20
"""Of every other response."""


def encode_query(query: msgspec.Struct) -> str:
    fields = msgspec.to_builtins(query).items()
    return urlencode([(key, str(value).lower()) for key, value in fields])


def decode_json(body: bytes, response_type: type[T]) -> T:
    try:
        return msgspec.json.decode(body, type=response_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise IntegrityError(f"invalid response body: {error}") from error


def check_nonce(nonce: str, expected: str) -> None:
    if nonce != expected:
        advice = "" if nonce else ". A replica of release 0.7.0 signs no nonce: upgrade the replicas first"
        raise IntegrityError(f"the certificate has nonce {nonce!r}, expected {expected}{advice}")


def decode_manifest_page(body: bytes, max_count: int) -> list[bytes]:
    """Each manifest was once part of a head's response, so it has at most MAX_MESSAGE_SIZE bytes."""
    max_size = min(MAX_RESPONSE_SIZE, max_count * MAX_MESSAGE_SIZE)
    try:
        page = decode_object(zlib.decompressobj().decompress(body, max_size), list[bytes])
    except zlib.error as error:
        raise IntegrityError(f"invalid page of manifests: {error}") from error
    if (size := max(map(len, page), default=0)) > MAX_MESSAGE_SIZE:
        raise IntegrityError(f"a manifest has {size} bytes, expected at most {MAX_MESSAGE_SIZE}")
    return page
