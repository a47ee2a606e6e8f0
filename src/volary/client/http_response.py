"""Reads one HTTP/1.1 response of an untrusted server within size limits, without I/O. llhttp parses it."""

from collections.abc import Callable
from http import HTTPStatus

import httptools

from volary.protocol.errors import IntegrityError

MAX_HEADER_SIZE = 2**14
"""Bounds the bytes that the parser buffers between reads, also of a trailer."""
MAX_ERROR_BODY_SIZE = 2**18

_FRAMING_HEADERS = (b"content-length", b"transfer-encoding")


class HttpProtocolError(ConnectionError):
    """The server's bytes are no HTTP/1.1 response with a delimited body."""


class ResponseParser:
    """Skips interim responses. The body of a success extends `received`, from its present end if the status is 206."""

    def __init__(
        self,
        max_size: int,
        received: bytearray | None = None,
        reserve_bytes: Callable[[int], None] | None = None,
        on_partial_body: Callable[[bytearray], None] | None = None,
    ) -> None:
        self._on_partial_body = on_partial_body
        self._reserve_bytes = reserve_bytes
        self.status = 0
        self.received_size = 0
        """Of the body."""
        self.has_started = self.is_complete = self.allows_reuse = False
        self._max_size = max_size
        self._body = bytearray() if received is None else received
        self.start_offset = self._offset = len(self._body)
        self._header_size = 0
        self._is_delimited = False
        self._parser: httptools.HttpResponseParser | None = None

    @property
    def is_success(self) -> bool:
        return HTTPStatus.OK <= self.status < HTTPStatus.MULTIPLE_CHOICES

    def get_body(self) -> bytes:
        return bytes(memoryview(self._body)[: self._offset])

    def close(self) -> None:
        """Break the reference cycle with the callbacks, which would keep the body until a garbage collection."""
        self._parser = None

    def feed_bytes(self, data: bytes) -> None:
        """Raise HttpProtocolError, or IntegrityError if the body exceeds `max_size`."""
        self._parser = self._parser or httptools.HttpResponseParser(self)
        self._header_size += len(data)
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.allows_reuse = False
            if self.is_complete:
                return
            if isinstance(error.__context__, HttpProtocolError | IntegrityError):
                raise error.__context__ from None
            raise HttpProtocolError(f"the response is malformed: {error}") from None
        if self._header_size > MAX_HEADER_SIZE:
            raise HttpProtocolError(f"a header exceeds {MAX_HEADER_SIZE} bytes")

    def on_message_begin(self) -> None:
        if self.is_complete:
            raise HttpProtocolError("the server sent a second response")
        self.has_started, self._is_delimited = True, False

    def on_header(self, name: bytes, value: bytes) -> None:
        self._is_delimited |= name.lower() in _FRAMING_HEADERS

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        self._header_size = 0
        if (status := self._parser.get_status_code()) < HTTPStatus.OK:
            return
        if not self._is_delimited and status != HTTPStatus.NO_CONTENT:
            raise HttpProtocolError(f"the response with status {status} has no Content-Length")
        self.status, self.allows_reuse = status, self._parser.should_keep_alive()
        if not self.is_success:
            self._body, self._max_size = bytearray(), MAX_ERROR_BODY_SIZE
        if status != HTTPStatus.PARTIAL_CONTENT:
            self._offset = 0

    def on_body(self, body: bytes) -> None:
        if not self.status:
            raise HttpProtocolError("an interim response has a body")
        if self._reserve_bytes is not None:
            self._reserve_bytes(len(body))
        self._body[self._offset : self._offset + len(body)] = body
        self._offset += len(body)
        self.received_size += len(body)
        self._header_size = 0
        if len(self._body) > self._max_size:
            self._body.clear()
            raise IntegrityError(f"the response exceeds max_size {self._max_size}")
        if self._on_partial_body is not None and self.is_success:
            self._on_partial_body(self._body)

    def on_message_complete(self) -> None:
        self.has_started = self.is_complete = bool(self.status)
