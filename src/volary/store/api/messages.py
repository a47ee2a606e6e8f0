"""Parsing of requests and construction of responses."""

import asyncio
from collections.abc import Mapping
from typing import TypeVar

import msgspec
from aiohttp import web

from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import Count, Hash, decode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError

MAX_MESSAGE_BYTES = 64 * 1024
MAX_ROSTER_BYTES = 16 * 2**20
BODY_STALL_SECONDS = 20.0
BODY_TIMEOUT_SECONDS = 300.0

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


def check_body_size(request: web.Request, max_size: int) -> int:
    """Return the size that the request declares. `AccessControl` refuses a body of an undeclared size."""
    if (size := request.content_length or 0) > max_size:
        raise RefusalError(Reason.BAD_REQUEST, f"the body has {size} bytes, the limit is {max_size}")
    return size


async def read_chunks(request: web.Request, max_size: int) -> list[bytes]:
    """Every body except an update's is read here, within a size limit, a stall timeout and a deadline."""
    remaining_size, chunks = check_body_size(request, max_size), []
    loop = asyncio.get_running_loop()
    deadline = loop.time() + BODY_TIMEOUT_SECONDS
    try:
        while remaining_size > 0:
            async with asyncio.timeout_at(min(deadline, loop.time() + BODY_STALL_SECONDS)):
                chunk = await request.content.readany()
            if not chunk:
                raise ConnectionResetError
            chunks.append(chunk)
            remaining_size -= len(chunk)
    except TimeoutError:
        raise RefusalError(Reason.UPLOAD_INTERRUPTED, f"the body timed out with {remaining_size} bytes left") from None
    return chunks


async def read_body(request: web.Request, max_size: int) -> bytes:
    return b"".join(await read_chunks(request, max_size))


async def read_object(request: web.Request, object_type: type[T], max_size: int = MAX_MESSAGE_BYTES) -> T:
    """Like `read_message`, for a body from `encode_object`."""
    try:
        return decode_object(await read_body(request, max_size), object_type)
    except IntegrityError as error:
        raise RefusalError(Reason.BAD_REQUEST, str(error)) from error


async def read_message(request: web.Request, message_type: type[T], max_size: int = MAX_MESSAGE_BYTES) -> T:
    body = await read_body(request, max_size)
    try:
        return msgspec.json.decode(body, type=message_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise RefusalError(Reason.BAD_REQUEST, f"invalid {message_type.__name__}: {error}") from error
