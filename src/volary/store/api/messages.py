"""Parsing of requests and construction of responses."""

from collections.abc import Mapping
from typing import TypeVar

import msgspec
from aiohttp import web

from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Count, Hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError

MAX_MESSAGE_BYTES = 64 * 1024
MAX_ROSTER_BYTES = 16 * 2**20

T = TypeVar("T")


class VersionPath(msgspec.Struct):
    version: Count


class BlobPath(msgspec.Struct):
    kind: BlobKind
    name: Hash


class BlobQuery(msgspec.Struct):
    is_compressed: bool = False


class UpdatePath(msgspec.Struct):
    update_id: Hash


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def create_empty_response() -> web.Response:
    return web.Response(status=204)


def parse_fields(fields: Mapping[str, str], message_type: type[T]) -> T:
    """Convert a query string or the variables of a path."""
    try:
        return msgspec.convert(dict(fields), message_type, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError(Reason.BAD_REQUEST, str(error)) from error


async def read_object(request: web.Request, object_type: type[T], max_size: int = MAX_MESSAGE_BYTES) -> T:
    """Like `read_message`, for a body from `encode_object`."""
    try:
        return decode_object(await request.clone(client_max_size=max_size).read(), object_type)
    except IntegrityError as error:
        raise RefusalError(Reason.BAD_REQUEST, str(error)) from error


async def read_message(request: web.Request, message_type: type[T], max_size: int = MAX_MESSAGE_BYTES) -> T:
    body = await request.clone(client_max_size=max_size).read()
    try:
        return msgspec.json.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise RefusalError(Reason.BAD_REQUEST, f"invalid {message_type.__name__}: {error}") from error
