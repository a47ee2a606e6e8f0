"""The protocol between a TCP transport and its TLS layer. It decides when received bytes are processed.

Invariant: one read at most is held, and the socket is not read meanwhile. Handshakes, decryption and HTTP parsing all
run inside `process_read`, so the caller can schedule and measure them.
"""

import asyncio
import ssl
from collections.abc import Callable
from typing import TYPE_CHECKING, cast

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

MIN_READ_SIZE = 8 * 1024
MAX_READ_SIZE = 64 * 1024


class MeteredSocket(asyncio.BufferedProtocol):
    transport: asyncio.Transport

    def __init__(self, on_open: Callable[[], None], on_read: Callable[[], None], on_close: Callable[[], None]) -> None:
        """After each call of `on_read`, nothing is read until `process_read` or `start_tls` is called."""
        self.read_size = MIN_READ_SIZE
        self._on_open = on_open
        self._on_read = on_read
        self._on_close = on_close
        self._tls: asyncio.BufferedProtocol | None = None
        self._is_metered = True
        self._read_buffer = bytearray()
        self._held_bytes = bytearray()

    @property
    def has_tls(self) -> bool:
        return self._tls is not None

    async def start_tls(self, protocol: asyncio.Protocol, context: ssl.SSLContext) -> asyncio.Transport | None:
        """Return the transport of `protocol` after the handshake."""

        def insert_below_tls() -> None:
            if (tls := self.transport.get_protocol()) is not self and not self.transport.is_closing():
                self._tls = cast(asyncio.BufferedProtocol, tls)
                self.transport.set_protocol(self)
                loop.call_soon(self._on_read)

        loop = asyncio.get_running_loop()
        # `start_tls` sets the TLS protocol before it first suspends, and starts it after this call.
        loop.call_soon(insert_below_tls)
        return await loop.start_tls(self.transport, protocol, context, server_side=True)

    def process_read(self) -> int:
        """Pass the held bytes to the TLS layer, and return their count."""
        data, self._held_bytes = self._held_bytes, bytearray()
        if data and self._tls is not None and not self.transport.is_closing():
            self.transport.resume_reading()  # First, since the TLS layer may pause it again.
            memoryview(self._tls.get_buffer(len(data)))[: len(data)] = data
            self._tls.buffer_updated(len(data))
        return len(data)

    def stop_metering(self) -> None:
        self._is_metered = False
        self.process_read()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._on_open()

    def get_buffer(self, sizehint: int) -> "ReadableBuffer":
        if self._tls is not None and not self._is_metered:
            return self._tls.get_buffer(sizehint)
        self._read_buffer = bytearray(self.read_size)
        return self._read_buffer

    def buffer_updated(self, nbytes: int) -> None:
        if self._tls is not None and not self._is_metered:
            self._tls.buffer_updated(nbytes)
            return
        is_first_read = not self._held_bytes
        self._held_bytes += memoryview(self._read_buffer)[:nbytes]
        self._read_buffer = bytearray()
        self.transport.pause_reading()
        if is_first_read:
            self._on_read()

    def eof_received(self) -> None:
        """The transport then closes: a client that has sent its end of file awaits no response."""

    def connection_lost(self, exc: Exception | None) -> None:
        tls, self._tls = self._tls, None
        self._on_close()
        if tls is not None:
            tls.connection_lost(exc)

    def pause_writing(self) -> None:
        if self._tls is not None:
            self._tls.pause_writing()

    def resume_writing(self) -> None:
        if self._tls is not None:
            self._tls.resume_writing()
