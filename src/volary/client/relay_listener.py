"""Accepts a relay's TLS connections, and bounds the descriptors and the memory that they can take from the trainer."""

import asyncio
import contextlib
import socket
import ssl
from collections import defaultdict
from collections.abc import AsyncIterator, Callable

from aiohttp import web

from volary.concurrency import cancel_tasks
from volary.forks import close_on_fork
from volary.protocol.errors import InputError, VolaryError

MAX_CONNECTIONS_PER_ACCOUNT = 48
"""Each trainer of the bank has an account, and all other clients share one. A further one replaces the oldest."""
MAX_UNANSWERED_BYTES = 4096
"""A trainer sends one request of a few hundred bytes at a time, without a body."""

_ANONYMOUS_ACCOUNT = ""
_ACCEPT_RETRY_SECONDS = 0.1
_BACKLOG = 1024


class BoundedRequestHandler(web.RequestHandler):
    """Aborts a connection that sends over MAX_UNANSWERED_BYTES between two responses.

    aiohttp would queue 32 requests with 1 MB of headers each, and keep reading during a graceful close.
    """

    _unanswered_size = 0

    def data_received(self, data: bytes) -> None:
        self._unanswered_size += len(data)
        if self._unanswered_size <= MAX_UNANSWERED_BYTES:
            super().data_received(data)
        elif self.transport is not None:
            self.transport.abort()

    async def finish_response(
        self, request: web.BaseRequest, resp: web.StreamResponse, start_time: float | None
    ) -> tuple[web.StreamResponse, bool]:
        self._unanswered_size = 0
        return await super().finish_response(request, resp, start_time)


class RelayListener:
    """`authorize_peer` returns the member ID of a client's certificate, or raises VolaryError."""

    def __init__(
        self,
        create_protocol: Callable[[], asyncio.Protocol],
        context: ssl.SSLContext,
        authorize_peer: Callable[[ssl.SSLObject | None], str],
    ) -> None:
        self._create_protocol = create_protocol
        self._context = context
        self._authorize_peer = authorize_peer
        self._connections: defaultdict[str, list[socket.socket]] = defaultdict(list)
        self._handshakes: set[asyncio.Task[None]] = set()

    @contextlib.asynccontextmanager
    async def listen(self, host: str, port: int) -> AsyncIterator[None]:
        try:
            server = await asyncio.get_running_loop().create_server(asyncio.Protocol, host, port, start_serving=False)
            with contextlib.closing(server):
                listeners = [socket.fromfd(bound.fileno(), bound.family, bound.type) for bound in server.sockets]
            for listener in listeners:
                listener.listen(_BACKLOG)
        except (OSError, UnicodeError) as error:
            raise InputError(f"relay.url: cannot listen on {host}:{port}: {error}") from error
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._close_connections)
            for listener in listeners:
                stack.enter_context(listener).setblocking(False)
                stack.enter_context(close_on_fork(listener.fileno()))
                stack.push_async_callback(cancel_tasks, [asyncio.create_task(self._accept_connections(listener))])
            yield

    async def _accept_connections(self, listener: socket.socket) -> None:
        while True:
            try:
                connection, _ = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
                continue
            self._add_connection(_ANONYMOUS_ACCOUNT, connection)
            self._handshakes.add(task := asyncio.create_task(self._run_handshake(connection)))
            task.add_done_callback(self._handshakes.discard)
            await asyncio.sleep(0)  # The connections that were replaced close meanwhile.

    async def _run_handshake(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError, VolaryError):
            loop = asyncio.get_running_loop()
            transport, _ = await loop.connect_accepted_socket(self._create_protocol, connection, ssl=self._context)
            member_id = self._authorize_peer(transport.get_extra_info("ssl_object"))
            if connection in self._connections[_ANONYMOUS_ACCOUNT]:
                self._connections[_ANONYMOUS_ACCOUNT].remove(connection)
                self._add_connection(member_id, connection)

    def _add_connection(self, account: str, connection: socket.socket) -> None:
        group = self._connections[account] = [other for other in self._connections[account] if other.fileno() >= 0]
        group.append(connection)
        if len(group) > MAX_CONNECTIONS_PER_ACCOUNT:
            _shut_down_connection(group.pop(0))

    async def _close_connections(self) -> None:
        for group in self._connections.values():
            for connection in group:
                _shut_down_connection(connection)
        await asyncio.gather(*self._handshakes)


def _shut_down_connection(connection: socket.socket) -> None:
    """The event loop owns the descriptor, and closes it when it reads the end of the stream."""
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
