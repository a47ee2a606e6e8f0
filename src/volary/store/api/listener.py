"""A TCP listener that empties the kernel's accept queue promptly.

uvloop accepts one connection per iteration of the loop. In a burst, a peer replica would wait behind every client.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import AsyncIterator, Callable, Iterator

from volary.protocol.errors import InputError

BACKLOG = 4096
_MAX_ACCEPTS_PER_ITERATION = 64


class BatchAcceptor:
    def __init__(self, create_protocol: Callable[[], asyncio.BaseProtocol]) -> None:
        self._create_protocol = create_protocol
        self._tasks: set[asyncio.Task[None]] = set()

    @contextlib.contextmanager
    def watch_socket(
        self, source: socket.socket, take_connection: Callable[[socket.socket], socket.socket | None]
    ) -> Iterator[None]:
        """`take_connection(source)` is called while `source` is readable, until it raises BlockingIOError."""

        def take_batch() -> None:
            with contextlib.suppress(OSError):
                for _ in range(_MAX_ACCEPTS_PER_ITERATION):
                    if connection := take_connection(source):
                        self._tasks.add(task := asyncio.create_task(self._open_transport(connection)))
                        task.add_done_callback(self._tasks.discard)

        loop = asyncio.get_running_loop()
        source.setblocking(False)
        loop.add_reader(source.fileno(), take_batch)
        try:
            yield
        finally:
            loop.remove_reader(source.fileno())

    async def wait_for_transports(self) -> None:
        await asyncio.gather(asyncio.sleep(0), *self._tasks)

    async def _open_transport(self, connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await asyncio.get_running_loop().connect_accepted_socket(self._create_protocol, connection)


@contextlib.asynccontextmanager
async def accept_connections(
    create_protocol: Callable[[], asyncio.BaseProtocol], host: str, port: int
) -> AsyncIterator[None]:
    acceptor = BatchAcceptor(create_protocol)
    try:
        server = await asyncio.get_running_loop().create_server(create_protocol, host, port, backlog=BACKLOG)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {host}:{port}: {error}") from error
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(acceptor.wait_for_transports)
        stack.callback(server.close)
        for server_socket in server.sockets:
            listener = stack.enter_context(socket.socket(fileno=os.dup(server_socket.fileno())))
            stack.enter_context(acceptor.watch_socket(listener, lambda source: source.accept()[0]))
        yield
