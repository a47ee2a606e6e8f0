"""The protocol between a TCP transport and its TLS layer. It decides when received bytes are processed.

Invariant: one read at most is held, and the socket is not read meanwhile. Handshakes start, and decryption and HTTP
parsing run, inside `process_read`, so the caller can schedule and measure them. While a worker thread runs a handshake
step, the TLS layer is not called, since its buffers are not thread-safe.
"""

import asyncio
import ssl
from collections.abc import Callable
from concurrent.futures import Executor
from typing import TYPE_CHECKING, cast

from volary.store.api.handshakes import HandshakeStep, intercept_handshake

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

MIN_READ_SIZE = 8 * 1024
MAX_READ_SIZE = 64 * 1024


def _deliver_bytes(tls: asyncio.BufferedProtocol, data: bytearray) -> None:
    memoryview(tls.get_buffer(max(1, len(data))))[: len(data)] = data
    tls.buffer_updated(len(data))


class MeteredSocket(asyncio.BufferedProtocol):
    transport: asyncio.Transport

    def __init__(
        self,
        on_open: Callable[[], None],
        on_read: Callable[[], None],
        on_close: Callable[[], None],
        handshake_executor: Executor,
    ) -> None:
        """After each call of `on_read`, nothing is read until `process_read` or `start_tls` is called."""
        self.read_size = MIN_READ_SIZE
        self._on_open = on_open
        self._on_read = on_read
        self._on_close = on_close
        self._tls: asyncio.BufferedProtocol | None = None
        self._handshake_executor = handshake_executor
        self._handshake_step: asyncio.Future[None] | None = None
        self._is_established = False
        self._is_metered = True
        self._read_buffer = bytearray()
        self._held_bytes = bytearray()

    @property
    def has_tls(self) -> bool:
        return self._tls is not None

    async def start_tls(self, protocol: asyncio.BaseProtocol, context: ssl.SSLContext) -> asyncio.Transport | None:
        """Return the transport of `protocol` after the handshake. `context` creates an `InterceptedSslObject`."""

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
        if self._tls is None or self.transport.is_closing():
            return len(data)
        if self._handshake_step is not None:
            self._finish_handshake_step(self._tls, self._handshake_step)
        elif not self._is_established:
            self._start_handshake_step(self._tls, data)
        elif data:
            self.transport.resume_reading()  # First, since the TLS layer may pause it again.
            _deliver_bytes(self._tls, data)
        return len(data)

    def _start_handshake_step(self, tls: asyncio.BufferedProtocol, data: bytearray) -> None:
        steps: list[HandshakeStep] = []

        def defer_step(step: HandshakeStep) -> None:
            steps.append(step)
            raise ssl.SSLWantReadError

        self.transport.pause_reading()
        with intercept_handshake(defer_step):
            _deliver_bytes(tls, data)
        self._handshake_step = asyncio.get_running_loop().run_in_executor(self._handshake_executor, steps[0])
        self._handshake_step.add_done_callback(self._handle_step_end)

    def _handle_step_end(self, step: asyncio.Future[None]) -> None:
        self._is_established = step.exception() is None
        self._on_read()

    def _finish_handshake_step(self, tls: asyncio.BufferedProtocol, step: asyncio.Future[None]) -> None:
        self._handshake_step = None
        self.transport.resume_reading()
        with intercept_handshake(lambda _: step.result()):
            _deliver_bytes(tls, bytearray())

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
        if is_first_read:
            self._on_read()
        if self._held_bytes:
            self.transport.pause_reading()

    def eof_received(self) -> None:
        """The transport then closes: a client that has sent its end of file awaits no response."""

    def connection_lost(self, exc: Exception | None) -> None:
        tls, self._tls = self._tls, None
        self._on_close()
        if tls is not None and self._handshake_step is not None:
            self._handshake_step.add_done_callback(lambda _: tls.connection_lost(exc))
        elif tls is not None:
            tls.connection_lost(exc)

    def pause_writing(self) -> None:
        if self._tls is not None:
            self._tls.pause_writing()

    def resume_writing(self) -> None:
        if self._tls is not None:
            self._tls.resume_writing()
