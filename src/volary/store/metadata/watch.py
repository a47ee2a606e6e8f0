"""The writes that the local etcd member applies, as a stream.

Invariant: the revisions of a stream are consecutive, so an event that etcd omits ends it and cannot go unnoticed.
"""

import asyncio
import sys
from collections.abc import AsyncGenerator, Sequence

import msgspec

from volary.client.http_response import ResponseParser
from volary.concurrency import cancel_tasks
from volary.protocol.errors import UnavailableError
from volary.store.metadata.batches import compute_key_ranges
from volary.store.metadata.gateway import EtcdGateway, KeyValue
from volary.store.metadata.interface import Entry, ReadResult

WATCH_SECONDS = 60.0
"""Bounds the time for which a silent stream is kept."""


class _Event(msgspec.Struct, gc=False):
    kv: KeyValue
    type: str = "PUT"


class _WatchResult(msgspec.Struct):
    events: tuple[_Event, ...] = ()
    canceled: bool = False


class _WatchMessage(msgspec.Struct):
    """An error has no `result`."""

    result: _WatchResult = msgspec.field(default_factory=lambda: _WatchResult(canceled=True))


_DECODER = msgspec.json.Decoder(_WatchMessage, strict=False)


class _LineParser(ResponseParser):
    """Keeps only the lines that were not taken yet."""

    def __init__(self) -> None:
        super().__init__(sys.maxsize)
        self.has_news = asyncio.Event()
        self._unread = bytearray()

    def on_body(self, body: bytes) -> None:
        super().on_body(b"")
        self._unread += body
        self.has_news.set()

    def take_lines(self) -> bytearray:
        self.has_news.clear()
        lines = self._unread[: self._unread.rfind(b"\n") + 1]
        del self._unread[: len(lines)]
        return lines


def decode_changes(lines: bytes | bytearray, after_revision: int) -> ReadResult:
    """Return the last write of each key, as a read would. etcd sends all events of a revision in one message."""
    try:
        results: Sequence[_WatchResult] = [message.result for message in _DECODER.decode_lines(lines)]
    except msgspec.DecodeError as error:
        raise UnavailableError(f"etcd watch: {error}") from error
    revision, entries = after_revision, dict[bytes, Entry]()
    for result in results:
        if result.canceled:
            raise UnavailableError("etcd has ended the watch")
        min_revision = revision + 1
        for event in result.events:
            item = event.kv
            if event.type != "PUT" or not min_revision <= item.mod_revision <= revision + 1:
                raise UnavailableError(f"etcd watch: {event.type} at revision {item.mod_revision} after {revision}")
            revision = min_revision = item.mod_revision
            entries[item.key] = Entry(item.key.decode(), item.value, revision)
    return ReadResult(revision, [entries[key] for key in sorted(entries)])


async def watch_prefix(gateway: EtcdGateway, prefix: str, revision: int) -> AsyncGenerator[ReadResult, None]:
    """Yield the writes after `revision`, until WATCH_SECONDS have passed or the connection or the leader is lost."""
    [(start, end)] = compute_key_ranges([prefix])
    request = {"create_request": {"key": start, "range_end": end, "start_revision": revision + 1}}
    parser = _LineParser()
    call = asyncio.create_task(gateway.send_request("watch", request, parser, WATCH_SECONDS))
    call.add_done_callback(lambda _: parser.has_news.set())
    try:
        while not call.done():
            await parser.has_news.wait()
            if (changes := decode_changes(parser.take_lines(), revision)).entries:
                gateway.check_response()
                revision = changes.revision
                yield changes
    finally:
        await cancel_tasks([call])
