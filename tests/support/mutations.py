"""Malformed variants of a true answer, and a server that sends them in place of its own."""

import asyncio
import base64
import contextlib
import json
import math
from collections import Counter

import msgspec
import pytest
from aiohttp import Payload, web

from volary.files import append_checksum, strip_checksum
from volary.protocol.errors import RefusalError
from volary.store.api.request_limits import RequestLimits

ENDLESS, TRICKLING = "endless", "trickling"
NESTING_DEPTH = 30_000
_MISSING, _NESTED = object(), "@nested@"
_MAX_ITEM_COUNT = 2
"""Of a list of items of one type, only this many are mutated."""


def _list_replacements(value):
    """Each value is also replaced by one of each other type."""
    replacements = [_MISSING, _NESTED, None, -1, "x", []]
    match value:
        case bool():
            return [*replacements, not value]
        case int():
            return [*replacements, 0, value + 1, 2**53, 2**64 - 1, -(2**63)]
        case float():
            return [*replacements, 0.0, -1e18, 1e9, 1e11, 1e308, math.inf, math.nan]
        case str():
            return [*replacements, "", "0" * 64, "store1/replica", "\x1b[2J\n", value * 100]
        case bytes():
            return [*replacements, b"", value[:-1], bytes(len(value)), value * 2]
        case list():
            return [*replacements, value * 2, value[::-1], [[0, 2**53]]]
        case dict():
            return [*replacements, {}, value | {"unknown": _NESTED}, value | {"unknown": next(iter(value.values()), 0)}]
    return [*replacements, 2**64 - 1, True]


def _mutate_children(value):
    """Yield copies of `value` in which one field, at any depth, is replaced or missing."""
    keys = list(value) if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else ()
    if isinstance(value, list) and len({type(item) for item in value}) == 1:
        keys = keys[:_MAX_ITEM_COUNT]
    for key in keys:
        for replacement in (*_list_replacements(value[key]), *_mutate_children(value[key])):
            copy = value.copy()
            copy[key] = replacement
            if replacement is _MISSING:
                del copy[key]
            yield copy


def _mutate_value(value):
    return [*(item for item in _list_replacements(value) if item is not _MISSING), *_mutate_children(value)]


def _encode_json(value):
    text = json.dumps(value, default=base64.b64encode)
    return text.replace(f'"{_NESTED}"', "[" * NESTING_DEPTH + "]" * NESTING_DEPTH).encode()


def _encode_object(value):
    return b"\x01" + msgspec.msgpack.encode(value).replace(
        msgspec.msgpack.encode(_NESTED), b"\x91" * NESTING_DEPTH + b"\xc0"
    )


def list_mutations(body, rng):
    """Return answers that differ from `body` in one field, or in their bytes, in the order that `rng` selects."""
    bodies = [b"", b"\x01", b"\xff", body[:-1], body * 2, rng.randbytes(len(body))]
    for index in rng.sample(range(len(body)), min(8, len(body))):
        bodies.append(body[:index] + bytes([body[index] ^ 1 << rng.randrange(8)]) + body[index + 1 :])
    if body.startswith(b"{"):
        bodies += map(_encode_json, _mutate_value(json.loads(body)))
    elif (content := strip_checksum(body) or body).startswith(b"\x01"):
        with contextlib.suppress(msgspec.DecodeError):  # A delta starts with the same byte.
            contents = map(_encode_object, _mutate_value(msgspec.msgpack.decode(content[1:])))
            bodies += contents if content == body else map(append_checksum, contents)
    bodies = sorted(set(bodies))
    return rng.sample(bodies, len(bodies))


async def _read_true_body(handler, request, caller):
    """A refusal has an empty one."""
    try:
        body = (await handler(request, caller)).body or b""
    except RefusalError:
        return b""
    return bytes(await body.as_bytes() if isinstance(body, Payload) else body)


class LyingServer(contextlib.ExitStack):
    """Replaces the answers of the replica or storage node at `url` to its peers. Create it before they start."""

    def __init__(self):
        super().__init__()
        self.url = None
        self.lies = {}
        """By prefix of the path: a body, ENDLESS, TRICKLING, or a function that changes the true body."""
        self.lie_counts = Counter()
        self.max_streamed_size = 0
        handle_request = RequestLimits.handle_request

        def handle_with_lies(limits, handler, max_size, request, caller):
            is_liar = self.url is not None and self.url.endswith(f":{request.get_extra_info('sockname')[1]}")
            prefix = next(filter(request.path.startswith, self.lies), None) if is_liar else None
            if prefix is None:
                return handle_request(limits, handler, max_size, request, caller)
            return self._send_lie(prefix, handler, request, caller)

        self.enter_context(pytest.MonkeyPatch.context()).setattr(RequestLimits, "handle_request", handle_with_lies)

    async def _send_lie(self, prefix, handler, request, caller):
        lie = self.lies[prefix]
        if callable(lie):
            lie = lie(await _read_true_body(handler, request, caller))
        self.lie_counts[prefix] += 1
        if lie not in (ENDLESS, TRICKLING):
            return web.Response(body=lie)
        response, size = web.StreamResponse(), 0
        await response.prepare(request)
        while True:
            await response.write(chunk := bytes(2**20 if lie == ENDLESS else 2**10))
            self.max_streamed_size = max(self.max_streamed_size, size := size + len(chunk))
            await asyncio.sleep(0 if lie == ENDLESS else 0.05)
