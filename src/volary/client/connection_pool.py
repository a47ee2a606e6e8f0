"""Kept-alive HTTPS connections that carry one request at a time.

A request through aiohttp's client costs over twice the CPU time (journal/request-cost.md).
Invariant: a connection returns to the pool only after a whole request and exactly one whole response.
"""

import asyncio
import contextlib
import functools
import re
import socket
import ssl
import struct
from collections import defaultdict, deque
from collections.abc import Callable, Mapping
from typing import cast

import aiohappyeyeballs
import httptools
from yarl import URL

from volary.client.http_response import MAX_HEADER_SIZE, HttpProtocolError, ResponseParser
from volary.client.proxies import create_proxy_headers
from volary.client.resolver import Resolver
from volary.identity.certificates import read_fingerprint, read_identity
from volary.protocol.encoding import Buffer
from volary.protocol.errors import IntegrityError, UnavailableError

KEEPALIVE_SECONDS = 70.0

_ADDRESS_STAGGER_SECONDS = 0.25
"""From RFC 8305: an address that drops packets delays the host's next one by this much."""
_MAX_HANDSHAKE_SECONDS = 3600.0
"""The caller's timeout ends a handshake."""
_RESET_ON_CLOSE = struct.pack("ii", 1, 0)
_FIRST_WRITE_SIZE = 2**16
"""This much of the body is copied behind the header, so that a small request takes one write."""
_WRITE_SIZE = 2**18
"""TLS never holds an encrypted copy of a whole large body."""
_REQUEST_TARGET = re.compile(r"[!-~]+")


def _encode_header(method: str, target: str, fields: Mapping[str, object]) -> bytes:
    if not _REQUEST_TARGET.fullmatch(target):
        raise ValueError(f"the request target {target[:128]!r} is not percent-encoded")
    lines = "".join([f"{name}: {value}\r\n" for name, value in fields.items()])
    return f"{method} {target} HTTP/1.1\r\n{lines}\r\n".encode()


class Connection(asyncio.Protocol):
    transport: asyncio.Transport

    def __init__(self, url: URL, raw_socket: socket.socket, idle: deque["Connection"]) -> None:
        self.socket = raw_socket
        self.is_reused = False
        self._host = url.host_port_subcomponent
        self._idle = idle
        self._loop = asyncio.get_running_loop()
        self.closed: asyncio.Future[None] = self._loop.create_future()
        self._response: tuple[ResponseParser, asyncio.Future[None]] | None = None
        self._unsent = memoryview(b"")
        self._is_paused = False
        self._idle_timer: asyncio.TimerHandle | None = None

    @functools.cached_property
    def fingerprint(self) -> str:
        """Of the server's certificate."""
        return read_fingerprint(self._get_certificate())

    @functools.cached_property
    def server_id(self) -> str:
        """The member ID in the server's certificate, or else its fingerprint."""
        try:
            return read_identity(self._get_certificate()).member_id
        except IntegrityError:
            return self.fingerprint

    def _get_certificate(self) -> bytes:
        return cast(bytes, self.transport.get_extra_info("ssl_object").getpeercert(binary_form=True))

    async def send_request(
        self, method: str, path: str, headers: Mapping[str, object], body: Buffer | None, parser: ResponseParser
    ) -> None:
        """Return once `parser` is complete. The connection is then in the pool, and after an error it is reset."""
        future: asyncio.Future[None] = self._loop.create_future()
        try:
            if self.transport.is_closing():
                raise ConnectionResetError("the server closed the connection")
            self._response, self._unsent = (parser, future), memoryview(body or b"").cast("B")
            fields = {"Host": self._host, **headers}
            if body or method != "GET":
                fields["Content-Length"] = len(self._unsent)
            self.transport.write(_encode_header(method, path, fields) + self._take_slice(_FIRST_WRITE_SIZE))
            self._write_body()
            await future
        except BaseException:
            future.cancel()
            self.abort(must_reset=True)
            raise
        finally:
            parser.close()
            is_sent, self._response, self._unsent = not self._unsent, None, memoryview(b"")
        if is_sent and parser.allows_reuse and not self.transport.is_closing():
            self._idle.append(self)
            self._idle_timer = self._loop.call_later(KEEPALIVE_SECONDS, self.abort)
        else:
            self.abort()

    def leave_pool(self) -> None:
        if self._idle_timer is not None:
            self._idle_timer.cancel()
            self._idle.remove(self)
            self._idle_timer, self.is_reused = None, True

    def abort(self, must_reset: bool = False) -> None:
        """No TLS shutdown is awaited. With `must_reset`, queued bytes stop using the link."""
        self.leave_pool()
        if must_reset and not self.transport.is_closing():
            with contextlib.suppress(OSError):
                self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _RESET_ON_CLOSE)
        self.transport.abort()

    def _take_slice(self, size: int) -> memoryview:
        part, self._unsent = self._unsent[:size], self._unsent[size:]
        return part

    def _write_body(self) -> None:
        while self._unsent and not self._is_paused and not self.transport.is_closing():
            self.transport.write(self._take_slice(_WRITE_SIZE))

    def pause_writing(self) -> None:
        self._is_paused = True

    def resume_writing(self) -> None:
        self._is_paused = False
        self._loop.call_soon(self._write_body)  # The TLS layer is not reentrant.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self._response is None or self._response[1].done():
            self.abort()
            return
        parser, future = self._response
        try:
            parser.feed_bytes(data)
        except (HttpProtocolError, IntegrityError) as error:
            future.set_exception(error)
        else:
            if parser.is_complete:
                future.set_result(None)

    def eof_received(self) -> None:
        self._fail_request(None)
        self._loop.call_soon(self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail_request(exc)
        self.closed.set_result(None)

    def _fail_request(self, cause: Exception | None) -> None:
        self.leave_pool()
        if self._response is not None and not self._response[1].done():
            message = f"the connection was lost: {cause}" if cause else "the server closed the connection"
            self._response[1].set_exception(ConnectionResetError(message))


async def _connect_socket(url: URL, resolver: Resolver) -> socket.socket:
    """Return a connection to the first address of the host that accepts one."""
    addresses = await resolver.resolve_host(url.raw_host or "", url.port or 0)
    raw_socket = await aiohappyeyeballs.start_connection(addresses, happy_eyeballs_delay=_ADDRESS_STAGGER_SECONDS)
    raw_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return raw_socket


async def _open_tunnel(raw_socket: socket.socket, proxy: URL, url: URL) -> None:
    loop, authority, header = asyncio.get_running_loop(), f"{url.host_subcomponent}:{url.port}", b""
    fields = {"Host": authority, **create_proxy_headers(proxy)}
    await loop.sock_sendall(raw_socket, _encode_header("CONNECT", authority, fields))
    while b"\r\n\r\n" not in header:
        if not (data := await loop.sock_recv(raw_socket, MAX_HEADER_SIZE)) or len(header) > MAX_HEADER_SIZE:
            raise UnavailableError("the proxy did not answer CONNECT")
        header += data
    parser = httptools.HttpResponseParser(None)
    try:
        parser.feed_data(header.partition(b"\r\n")[0] + b"\r\n")
    except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
        raise HttpProtocolError(f"the proxy's response is malformed: {error}") from None
    if (status := parser.get_status_code()) != 200:
        raise UnavailableError(f"the proxy answered CONNECT with status {status}")


class ConnectionPool:
    """A server's certificate must carry `server_name`."""

    def __init__(self, context: ssl.SSLContext, server_name: str) -> None:
        self._context = context
        self._server_name = server_name
        self._idle: defaultdict[tuple[str, URL | None], deque[Connection]] = defaultdict(deque)
        self._connections: set[Connection] = set()
        self._resolver = Resolver()
        self._is_closed = False

    async def aclose(self) -> None:
        """Running requests fail, and later ones."""
        self._is_closed = True
        for connection in list(self._connections):
            connection.abort()
        await self._resolver.aclose()
        if self._connections:
            await asyncio.wait([connection.closed for connection in self._connections])

    async def acquire_connection(
        self, url: str, proxy: URL | None = None, on_connect: Callable[[], None] = lambda: None
    ) -> Connection:
        """The caller must call its `send_request` or `abort` before any `await`.

        `on_connect` is called between the TCP handshake and the TLS handshake of a new connection.
        """
        self._check_open()
        while idle := self._idle[url, proxy]:
            (connection := idle[0]).leave_pool()
            if not connection.transport.is_closing():
                return connection
        raw_socket = await _connect_socket(proxy or URL(url), self._resolver)
        try:
            on_connect()
            if proxy is not None:
                await _open_tunnel(raw_socket, proxy, URL(url))
        except BaseException:
            raw_socket.close()
            raise
        _, connection = await asyncio.get_running_loop().create_connection(
            lambda: Connection(URL(url), raw_socket, idle),
            sock=raw_socket,
            ssl=self._context,
            server_hostname=self._server_name,
            ssl_handshake_timeout=_MAX_HANDSHAKE_SECONDS,
        )
        self._connections.add(connection)
        connection.closed.add_done_callback(lambda _: self._connections.discard(connection))
        if self._is_closed:
            connection.abort()
        self._check_open()
        return connection

    def _check_open(self) -> None:
        if self._is_closed:
            raise UnavailableError("the client is closed")
