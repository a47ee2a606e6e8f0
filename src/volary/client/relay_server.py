"""Serves a cache of immutable objects, and the upload lease, to the other trainers of one bank."""

import asyncio
import contextlib
import functools
import re
import ssl
import time
from collections import OrderedDict
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Protocol

import msgspec
from aiohttp import web

from volary.client.relay_listener import BoundedRequestHandler, RelayListener
from volary.client.store_client import StoreClient
from volary.concurrency import Notifier, cancel_tasks
from volary.configuration import Credentials
from volary.identity.certificates import read_fingerprint, read_identity
from volary.identity.tls import create_server_context
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import IntegrityError, Reason, RefusalError, VolaryError
from volary.protocol.messages import Refusal
from volary.protocol.roster import Role

HOLD_SECONDS = 1.0
"""A relay answers within this time, with the result or with `rate_limited` and its progress."""
LEASE_SECONDS = 8.0
CACHED_ONLY_QUERY = "is_cached_only=true"
"""With this query string a relay starts no download: it answers `not_found` unless `BlobCache.has_blob`."""

_RELAYED_KINDS = frozenset({BlobKind.CHAIN, BlobKind.DELTA, BlobKind.CHUNK})
_MAX_DOWNLOAD_COUNT = 16
_MIN_RATE_SAMPLE_SIZE = 2**14
_ABANDON_SECONDS = 3 * HOLD_SECONDS
_HASH_PATTERN = re.compile("[0-9a-f]{64}")


@dataclass(slots=True)
class _Download:
    task: asyncio.Task[bytes]
    received: bytearray
    waiter_count: int = 0
    abandon_timer: asyncio.TimerHandle | None = None


class SavedDeltas(Protocol):
    names: set[str]

    def load_delta(self, name: str) -> bytes | None:
        """Block, and return the verified delta or None."""


class BlobCache:
    """Downloads each blob from the store once, however many callers wait, and keeps the most recently used."""

    def __init__(self, client: StoreClient, max_size: int) -> None:
        self.max_size = max_size
        self.size = 0
        self.bytes_per_second = float("inf")
        """The throughput of the last large download."""
        self.download_seconds = 0.0
        """The duration of the last download of any size."""
        self.saved_deltas: SavedDeltas | None = None
        """Those on this trainer's disk, which outlast a restart."""
        self.request_times: dict[str, float] = {}
        """When the newest downloads began, by the blob's name."""
        self._client = client
        self._blobs: OrderedDict[tuple[BlobKind, str], bytes] = OrderedDict()
        self._downloads: dict[tuple[BlobKind, str], _Download] = {}

    def has_blob(self, kind: BlobKind, name: str) -> bool:
        """Return whether the blob is cached or its download is in progress."""
        return (kind, name) in self._blobs or (kind, name) in self._downloads or self._is_saved(kind, name)

    async def get_blob(self, kind: BlobKind, name: str, timeout: float | None = None) -> bytes:
        """After `timeout` raise RefusalError(`rate_limited`) with the bytes received; the download continues."""
        key = (kind, name)
        if key in self._blobs:
            self._blobs.move_to_end(key)
            return self._blobs[key]
        if key not in self._downloads and timeout is not None and len(self._downloads) >= _MAX_DOWNLOAD_COUNT:
            raise RefusalError(Reason.UNAVAILABLE, f"{_MAX_DOWNLOAD_COUNT} downloads are in progress")
        download = self._downloads.get(key) or self._start_download(kind, name)
        download.waiter_count += 1
        if download.abandon_timer is not None:
            download.abandon_timer.cancel()
        try:
            await asyncio.wait([download.task], timeout=timeout)
        finally:
            download.waiter_count -= 1
            if not download.waiter_count and not download.task.done():
                download.abandon_timer = asyncio.get_running_loop().call_later(_ABANDON_SECONDS, download.task.cancel)
        if not download.task.done() or download.task.cancelled():
            raise RefusalError(Reason.RATE_LIMITED, "the download is in progress", len(download.received))
        return download.task.result()

    async def aclose(self) -> None:
        await cancel_tasks(download.task for download in self._downloads.values())

    def _is_saved(self, kind: BlobKind, name: str) -> bool:
        return kind is BlobKind.DELTA and self.saved_deltas is not None and name in self.saved_deltas.names

    def _start_download(self, kind: BlobKind, name: str) -> _Download:
        def remove_download(task: asyncio.Task[bytes]) -> None:
            del self._downloads[kind, name]
            if not task.cancelled():
                task.exception()

        self.request_times.setdefault(name, time.monotonic())
        if len(self.request_times) > _MAX_DOWNLOAD_COUNT:
            del self.request_times[next(iter(self.request_times))]
        received = bytearray()
        task = asyncio.create_task(self._download_blob(kind, name, received))
        task.add_done_callback(remove_download)
        return self._downloads.setdefault((kind, name), _Download(task, received))

    async def _download_blob(self, kind: BlobKind, name: str, received: bytearray) -> bytes:
        start_time, data = time.monotonic(), None
        if self.saved_deltas is not None and self._is_saved(kind, name):
            data = await asyncio.to_thread(self.saved_deltas.load_delta, name)
        data = data or await self._client.get_blob(kind, name, received)
        if received:
            self.download_seconds = time.monotonic() - start_time
        if len(received) >= _MIN_RATE_SAMPLE_SIZE:
            self.bytes_per_second = len(received) / max(time.monotonic() - start_time, 1e-3)
        self._blobs[kind, name] = data
        self.size += len(data)
        while self.size > self.max_size:
            self.size -= len(self._blobs.popitem(last=False)[1])
        return data


class UploadLease:
    """Grants one trainer at a time the bank's uplink, in order of arrival, for at most LEASE_SECONDS."""

    def __init__(self) -> None:
        self._holder: str | None = None
        self._expiry_time = 0.0
        self._last_request_times: dict[str, float] = {}
        self._released = Notifier()

    async def acquire_lease(self, member_id: str) -> None:
        """Raise RefusalError(`rate_limited`) after HOLD_SECONDS. A trainer that asks again keeps its queue position."""
        self._last_request_times[member_id] = time.monotonic()
        if not self._grant_if_next(member_id):
            await self._released.wait(HOLD_SECONDS)
            if not self._grant_if_next(member_id):
                raise RefusalError(Reason.RATE_LIMITED, f"the upload lease is held by {self._holder}")

    def release_lease(self, member_id: str) -> None:
        if self._holder == member_id:
            self._holder, self._expiry_time = None, 0.0
            self._released.notify_all()

    def _grant_if_next(self, member_id: str) -> bool:
        now = time.monotonic()
        waiters = {name: seen for name, seen in self._last_request_times.items() if now - seen < 2 * HOLD_SECONDS}
        self._last_request_times = waiters
        if now < self._expiry_time or next(iter(waiters), member_id) != member_id:
            return False
        waiters.pop(member_id, None)
        self._holder, self._expiry_time = member_id, now + LEASE_SECONDS
        return True


class RelayServer:
    """Answers only trainers of `bank` that are in the roster that `client` follows. Never relays an update."""

    def __init__(self, client: StoreClient, cache: BlobCache, bank: str) -> None:
        self.lease = UploadLease()
        self._client = client
        self._cache = cache
        self._bank = bank

    @contextlib.asynccontextmanager
    async def listen(self, credentials: Credentials, host: str, port: int) -> AsyncIterator[None]:
        server = web.Server(self._handle_request)
        create_handler = functools.partial(
            BoundedRequestHandler,
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
        )
        runner = web.ServerRunner(server, shutdown_timeout=0.1)
        context = create_server_context(credentials, require_certificate=True)
        await runner.setup()
        try:
            async with RelayListener(create_handler, context, self._authorize_peer).listen(host, port):
                yield
        finally:
            for connection in server.connections:
                if connection.transport is not None:
                    connection.transport.abort()
            await runner.cleanup()

    async def _handle_request(self, request: web.BaseRequest) -> web.Response:
        try:
            member_id = self._authorize_peer(request.get_extra_info("ssl_object"))
            return web.Response(body=await self._route_request(request, member_id))
        except RefusalError as error:
            refusal = Refusal(error.reason, error.message, error.expected)
        except VolaryError as error:
            refusal = Refusal(Reason.UNAVAILABLE, str(error))
        status = {Reason.RATE_LIMITED: 429, Reason.UNAVAILABLE: 503, Reason.NOT_FOUND: 404}.get(refusal.reason, 403)
        return web.Response(status=status, body=msgspec.json.encode(refusal), content_type="application/json")

    async def _route_request(self, request: web.BaseRequest, member_id: str) -> bytes:
        match request.method, request.path.split("/")[1:]:
            case "GET", ["v1", "blobs", kind, name] if _HASH_PATTERN.fullmatch(name):
                if kind not in _RELAYED_KINDS:
                    raise RefusalError(Reason.ROLE_FORBIDDEN, f"blobs of kind {kind!r} are not relayed")
                if request.query_string == CACHED_ONLY_QUERY and not self._cache.has_blob(BlobKind(kind), name):
                    raise RefusalError(Reason.NOT_FOUND, f"{kind} blob {name} is not cached")
                return await self._cache.get_blob(BlobKind(kind), name, HOLD_SECONDS)
            case "PUT", ["v1", "upload-lease"]:
                await self.lease.acquire_lease(member_id)
            case "DELETE", ["v1", "upload-lease"]:
                self.lease.release_lease(member_id)
            case _:
                raise RefusalError(Reason.NOT_FOUND, "no such endpoint")
        return b""

    def _authorize_peer(self, connection: ssl.SSLObject | None) -> str:
        if connection is None or (certificate := connection.getpeercert(binary_form=True)) is None:
            raise IntegrityError("the connection is closed")
        identity = read_identity(certificate)
        if identity.role is not Role.TRAINER or identity.bank != self._bank:
            raise RefusalError(Reason.ROLE_FORBIDDEN, f"{identity.member_id} is not a trainer of bank {self._bank}")
        member = self._client.roster.members.get(identity.member_id) if self._client.roster else None
        if member is None or read_fingerprint(certificate) not in member.fingerprints:
            raise RefusalError(Reason.NOT_A_MEMBER, f"the certificate of {identity.member_id} is not in the roster")
        return identity.member_id
