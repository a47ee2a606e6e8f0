"""HTTPS requests that time out on lack of progress. Only bytes of the two bodies extend a request's deadline."""

import asyncio
import contextlib
import operator
import socket
import ssl
import struct
import time
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from urllib.parse import quote

import msgspec
from yarl import URL

from volary.client.connection_pool import Connection, ConnectionPool
from volary.client.http_response import ResponseParser
from volary.client.proxies import list_proxies
from volary.client.responses import MAX_MESSAGE_SIZE, decode_json
from volary.client.transfer_meter import SILENCE_SECONDS, TransferMeter, current_meter
from volary.concurrency import cancel_tasks
from volary.protocol.encoding import Buffer
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError, VolaryError
from volary.protocol.messages import CHAIN_HEADER, HOLD_HEADER, Refusal, UploadProgress

STALL_TIMEOUT_SECONDS = 2.0
MIN_RESUMABLE_SIZE = 2**16
"""Sending a smaller request body again costs less than the round trip that resumes it."""
MAX_IDLE_SECONDS = 120.0
"""With MIN_BYTES_PER_SECOND, it ends a request that interim responses or a trickle keep alive."""
MIN_BYTES_PER_SECOND = 250

_SAMPLES_PER_TIMEOUT = 4
_MAX_FRAMING_SIZE = 2**15
"""Received bytes beyond the body that count as progress: the header, an unfinished TLS record, interim responses."""
_MIN_HANDSHAKE_QUEUE_SECONDS = 0.4
"""A busy replica closes a connection later than this, and a TCP proxy in front of a stopped one sooner."""
_TCP_INFO = struct.Struct("=24xI40xI48xQQ")
"""`tcpi_unacked`, `tcpi_rtt`, `tcpi_bytes_acked` and `tcpi_bytes_received` in Linux's `struct tcp_info`."""
_PROGRESS_POLL_SECONDS = 1.0
_POLLED_STALL_FACTOR = 3
"""A poll of the progress needs round trips, and often a handshake, on the link that the upload saturates."""


class StallError(UnavailableError):
    """No byte was acknowledged or received within the stall timeout."""


class HandshakeRefusedError(UnavailableError):
    """The server closed the connection after its TLS handshake had waited, as a replica does when many are queued."""


@dataclass(slots=True)
class Request:
    method: str
    path: str
    """Percent-encoded, with the query string."""
    body: Buffer | None = None
    wait_seconds: float = 0.0
    """How long the server may hold the request before the stall timeout starts."""
    received: bytearray | None = None
    """The part of the response body that earlier attempts received. The request resumes after it and extends it."""
    max_size: int = field(kw_only=True)
    """Of the response body."""
    server_fingerprints: Collection[str] = ()
    """Unless it is empty, the request is sent only to a server with one of these certificates."""
    progress_path: str | None = None
    """A GET that returns an `UploadProgress`. It is polled through a proxy, which hides progress from the kernel."""
    body_offset: int = 0
    """The `UploadProgress.offset` at which `body` starts."""
    reserve_bytes: Callable[[int], None] | None = None
    """Receives the size of each part of the response body before it is stored, and may raise IntegrityError."""
    on_partial_body: Callable[[bytearray], None] | None = None
    """Receives the body of a success each time it has grown, and may raise IntegrityError."""


class _Watchdog:
    """Expires `timeout` after consecutive samples without progress.

    Progress is read from the kernel, because socket buffers accept a whole update at once. Samples are counted
    instead of seconds, so a process that was itself suspended does not blame its peer.
    """

    def __init__(self, timeout: asyncio.Timeout, request: Request, stall_timeout: float) -> None:
        self.connection: Connection | None = None
        self.is_connected = False
        """The TCP handshake has ended. `connection` is set only after the TLS handshake."""
        self.parser = ResponseParser(request.max_size, request.received, request.reserve_bytes, request.on_partial_body)
        self.reported_size = 0
        """The bytes of the body that the request's `progress_path` has last reported."""
        self.meter = current_meter.get(TransferMeter())
        self._timeout = timeout
        self._wait_seconds = request.wait_seconds
        self._interval = stall_timeout / _SAMPLES_PER_TIMEOUT
        self._progress: tuple[int, int, int] | None = None
        self._idle_sample_count = 0
        self._initial_counts = self._counts = 0, 0
        """The bytes that the connection has sent and received."""
        self._body_size = len(request.body or b"")
        self._seconds, self._max_idle_seconds = 0.0, max(MAX_IDLE_SECONDS, 2 * stall_timeout)
        self._is_acknowledgement_due = False
        self._loop = asyncio.get_running_loop()
        self._timer = self._loop.call_later(self._interval, self._sample_progress)

    def record_tcp_handshake(self) -> None:
        self.is_connected = True

    def attach_connection(self, connection: Connection) -> None:
        self.connection, self.is_connected = connection, True
        if not connection.transport.is_closing():
            self.meter.server_id = connection.server_id
        self._initial_counts = self._read_counts()
        if self._wait_seconds:
            self.meter.hold_end = time.monotonic() + self._wait_seconds
            self._timer.cancel()
            self._timer = self._loop.call_later(self._wait_seconds, self._sample_progress)

    def get_transferred_size(self) -> int:
        return self.reported_size if self.meter.buffered_size else max(self.parser.received_size, self._count_bytes())

    def is_silent(self) -> bool:
        has_no_progress = self.parser.received_size == 0 and self._count_bytes() == 0
        return not self.is_connected or (has_no_progress and self._is_acknowledgement_due)

    def cancel_timer(self) -> None:
        self._timer.cancel()

    def _count_bytes(self) -> int:
        """Return the bytes that this request has transferred, without framing beyond `_MAX_FRAMING_SIZE`."""
        sent_size, received_size = map(operator.sub, self._read_counts(), self._initial_counts)
        max_received_size = self.parser.received_size * 9 // 8 + _MAX_FRAMING_SIZE
        return int(min(sent_size, self._body_size * 9 // 8 + _MAX_FRAMING_SIZE) + min(received_size, max_received_size))

    def _read_counts(self) -> tuple[int, int]:
        if hasattr(socket, "TCP_INFO") and self.connection is not None:
            with contextlib.suppress(OSError, struct.error):
                info = self.connection.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                unacknowledged_count, round_trip_microseconds, sent_size, received_size = _TCP_INFO.unpack(info)
                self._counts = sent_size, received_size
                is_round_trip_short = round_trip_microseconds / 1e6 < SILENCE_SECONDS / 2
                self._is_acknowledgement_due = unacknowledged_count > 0 and is_round_trip_short
        return self._counts

    def _sample_progress(self) -> None:
        progress = (self.parser.received_size, self._count_bytes(), self.reported_size)
        self._idle_sample_count = self._idle_sample_count + 1 if progress == self._progress else 0
        self._progress = progress
        self._seconds += self._interval
        body_size = self.parser.received_size + min(self._body_size, self._counts[0] - self._initial_counts[0])
        is_overdue = self._seconds > self._max_idle_seconds + body_size / MIN_BYTES_PER_SECOND
        if self._idle_sample_count < _SAMPLES_PER_TIMEOUT and not is_overdue:
            self._timer = self._loop.call_later(self._interval, self._sample_progress)
        elif not self._timeout.expired():
            self._timeout.reschedule(self._loop.time())


class Transport:
    """A pool of kept-alive connections. Create it inside the event loop that uses it.

    A peer's certificate must carry `server_name`, which proves its role before any request is sent.
    """

    def __init__(
        self,
        context: ssl.SSLContext,
        server_name: str,
        may_use_proxy: bool = False,
        get_chain_id: Callable[[], str | None] = lambda: None,
    ) -> None:
        self._get_chain_id = get_chain_id
        self._may_use_proxy = may_use_proxy
        self._proxies: dict[str, list[URL | None]] = {}
        """By server URL. The route that last connected comes first."""
        self._pool = ConnectionPool(context, server_name)

    async def aclose(self) -> None:
        await self._pool.aclose()

    async def send_request(self, url: str, request: Request, stall_timeout: float = STALL_TIMEOUT_SECONDS) -> bytes:
        """Return the response body from the server at `url`.

        Raises RefusalError, UnavailableError, or IntegrityError if the peer's certificate or response is invalid.
        """
        if url not in self._proxies:
            try:
                self._proxies[url] = list_proxies(url) if self._may_use_proxy else [None]
            except ValueError as error:
                raise UnavailableError(f"the URL is invalid: {error}") from error
        first_proxy, *other_proxies = self._proxies[url]
        connected = asyncio.Event()
        try:
            return await self._send_through(first_proxy, url, request, stall_timeout, connected)
        except (UnavailableError, IntegrityError) as error:
            if connected.is_set() or not other_proxies:
                raise
            first_error = error
        try:
            return await self._send_through(other_proxies[0], url, request, stall_timeout, connected)
        except (UnavailableError, IntegrityError) as error:
            # One route may always end at an inspecting proxy, so its certificate must not make an outage final.
            # A stall of either route must lengthen the stall timeout, since the other route may always be refused.
            is_first_decisive = isinstance(error, IntegrityError) or isinstance(first_error, StallError)
            error_type = type(first_error if is_first_decisive else error)
            direct_error, proxy_error = (first_error, error) if first_proxy is None else (error, first_error)
            raise error_type(f"direct: {direct_error}, through HTTPS_PROXY: {proxy_error}") from None
        finally:
            if connected.is_set():
                self._proxies[url] = [*other_proxies, first_proxy]

    async def _send_through(
        self, proxy: URL | None, url: str, request: Request, stall_timeout: float, connected: asyncio.Event
    ) -> bytes:
        start_time = time.monotonic()
        progress_path = None if proxy is None else request.progress_path
        stall_timeout *= _POLLED_STALL_FACTOR if progress_path else 1
        try:
            async with asyncio.timeout(None) as timeout:
                watchdog = _Watchdog(timeout, request, stall_timeout)
                poller = progress_path and asyncio.create_task(
                    self._poll_progress(url, request, watchdog, stall_timeout)
                )
                meter = watchdog.meter
                meter.buffered_size = len(request.body or b"") if progress_path else 0
                meter.is_held = request.wait_seconds > 0 or progress_path is not None
                meter.get_current_size = watchdog.get_transferred_size
                meter.is_silent, meter.is_download = watchdog.is_silent, request.received is not None
                try:
                    return await self._exchange(proxy, url, request, watchdog)
                finally:
                    if watchdog.connection is not None:
                        connected.set()
                    if meter.is_raced:
                        meter.finished_size = meter.get_size()
                    meter.get_current_size, meter.is_silent, meter.hold_end, meter.buffered_size = int, bool, 0.0, 0
                    watchdog.cancel_timer()
                    if poller:
                        await cancel_tasks([poller])
        except TimeoutError as error:
            raise StallError(f"no progress for {stall_timeout:.1f} s") from error
        except ssl.SSLCertVerificationError as error:
            raise IntegrityError(f"certificate of {url} is not accepted: {error}") from error
        except ConnectionRefusedError as error:
            raise UnavailableError("connection refused") from error
        except (OSError, ValueError) as error:
            # ValueError: a stored roster may hold a host name that the resolver cannot encode.
            if isinstance(error, ConnectionResetError) and watchdog.connection is None:
                is_busy = time.monotonic() - start_time >= _MIN_HANDSHAKE_QUEUE_SECONDS
                error_type = HandshakeRefusedError if is_busy else UnavailableError
                raise error_type("the server closed the connection during the TLS handshake") from error
            raise UnavailableError(f"{type(error).__name__}: {error}") from error

    async def _poll_progress(self, url: str, request: Request, watchdog: _Watchdog, stall_timeout: float) -> None:
        assert request.progress_path is not None
        poll = Request("GET", request.progress_path, max_size=MAX_MESSAGE_SIZE)
        current_meter.set(TransferMeter())
        while True:
            await asyncio.sleep(_PROGRESS_POLL_SECONDS)
            with contextlib.suppress(VolaryError):
                progress = decode_json(await self.send_request(url, poll, stall_timeout), UploadProgress)
                reported_size = min(progress.offset - request.body_offset, len(request.body or b""))
                watchdog.reported_size = max(watchdog.reported_size, reported_size)
                watchdog.meter.poll_count += 1

    async def _exchange(self, proxy: URL | None, url: str, request: Request, watchdog: _Watchdog) -> bytes:
        offset = watchdog.parser.start_offset
        headers = {"Range": f"bytes={offset}-"} if offset else {}
        if watchdog.meter.is_raced:  # Only a race tries another server while a request gets interim responses.
            headers[HOLD_HEADER] = str(request.wait_seconds)
        if (chain_id := self._get_chain_id()) is not None:
            headers[CHAIN_HEADER] = quote(chain_id)
        parser = watchdog.parser
        may_repeat = request.method != "POST" and len(request.body or b"") < MIN_RESUMABLE_SIZE
        while not parser.is_complete:
            connection = await self._pool.acquire_connection(url, proxy, watchdog.record_tcp_handshake)
            if request.server_fingerprints and connection.fingerprint not in request.server_fingerprints:
                connection.abort()
                raise UnavailableError("the roster does not list the server's certificate")
            watchdog.attach_connection(connection)
            try:
                await connection.send_request(request.method, request.path, headers, request.body, parser)
            except ConnectionResetError:
                # The server may have closed the idle connection while the request was sent.
                if not (may_repeat and connection.is_reused) or parser.has_started:
                    raise
                may_repeat, watchdog.connection = False, None
        if not parser.is_success:
            raise _decode_refusal(parser.status, parser.get_body())
        return parser.get_body()


def _decode_refusal(status: int, body: Buffer) -> RefusalError | UnavailableError:
    try:
        refusal = msgspec.json.decode(body, type=Refusal)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return UnavailableError(f"HTTP status {status} without a reason code")
    if refusal.message == "404: Not Found":  # aiohttp's text for a path without a route.
        return RefusalError(
            refusal.reason, "the replica has no such endpoint; upgrade the replicas before their clients"
        )
    return RefusalError(refusal.reason, refusal.message, refusal.expected)
