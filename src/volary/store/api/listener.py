"""A TCP listener that empties the kernel's accept queue promptly.

uvloop accepts one connection per iteration of the loop. In a burst, a peer replica would wait behind every client.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import AsyncIterator, Callable

from volary.protocol.errors import InputError

_BACKLOG = 4096
_MAX_ACCEPTS_PER_ITERATION = 64


@contextlib.asynccontextmanager
async def accept_connections(
    create_protocol: Callable[[], asyncio.BaseProtocol], host: str, port: int
) -> AsyncIterator[None]:
    loop, tasks = asyncio.get_running_loop(), set[asyncio.Task[None]]()

    async def open_transport(connection: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(create_protocol, connection)

    def accept_batch(listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            for _ in range(_MAX_ACCEPTS_PER_ITERATION):
                tasks.add(task := asyncio.create_task(open_transport(listener.accept()[0])))
                task.add_done_callback(tasks.discard)

    try:
        server = await loop.create_server(create_protocol, host, port, backlog=_BACKLOG)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {host}:{port}: {error}") from error
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(lambda: asyncio.gather(asyncio.sleep(0), *tasks))
        stack.callback(server.close)
        for server_socket in server.sockets:
            listener = stack.enter_context(socket.socket(fileno=os.dup(server_socket.fileno())))
            listener.setblocking(False)
            loop.add_reader(listener.fileno(), accept_batch, listener)
            stack.callback(loop.remove_reader, listener.fileno())
        yield
