"""A loopback TCP proxy that counts bytes and injects network faults."""

import asyncio
import contextlib
import math
import socket

from volary.concurrency import cancel_tasks


class Proxy:
    """`async with Proxy(target_url) as proxy`. A direction is "up" (towards the target) or "down"."""

    def __init__(self, target_url):
        self.target_port = int(target_url.rpartition(":")[2])
        self.connection_count = 0
        self.byte_counts = {"up": 0, "down": 0}
        self.bytes_per_second = math.inf
        self.cut_thresholds = {"up": math.inf, "down": math.inf}
        """The connection on which a byte count passes its threshold is closed, once."""
        self.is_paused = False
        """Connections are accepted, but nothing is forwarded."""
        self._tasks = set()

    async def __aenter__(self):
        listener = socket.create_server(("127.0.0.1", 0))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        self._server = await asyncio.start_server(self._forward_connection, sock=listener, limit=8192)
        self.url = f"https://127.0.0.1:{listener.getsockname()[1]}"
        return self

    async def __aexit__(self, *_):
        await self.kill()

    async def kill(self):
        self._server.close()
        await cancel_tasks(self._tasks)

    async def _forward_connection(self, reader, writer):
        self.connection_count += 1
        self._tasks.add(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.ExitStack() as stack:
            stack.callback(writer.transport.abort)
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
            stack.callback(target_writer.transport.abort)
            copies = [self._copy_bytes("up", reader, target_writer), self._copy_bytes("down", target_reader, writer)]
            tasks = list(map(asyncio.create_task, copies))
            try:
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                await cancel_tasks(tasks)

    async def _copy_bytes(self, direction, reader, writer):
        while data := await reader.read(8192):
            while self.is_paused:
                await asyncio.sleep(0.02)
            writer.write(data)
            await writer.drain()
            self.byte_counts[direction] += len(data)
            await asyncio.sleep(len(data) / self.bytes_per_second)
            if self.byte_counts[direction] >= self.cut_thresholds[direction]:
                self.cut_thresholds[direction] = math.inf
                return
