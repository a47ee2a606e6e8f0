"""Parses one HTTP/1.1 response of an untrusted server, without I/O."""

import re
from collections.abc import Callable
from http import HTTPStatus

from volary.protocol.errors import IntegrityError

MAX_HEADER_SIZE = 2**14
MAX_ERROR_BODY_SIZE = 2**18

_STATUS_LINE = re.compile(rb"HTTP/1\.([01]) ([1-5]\d\d)[ \r]")
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length:[ \t]*(\d{1,18})[ \t]*\r\n")
_CHUNKED_ENCODING = re.compile(rb"\r\ntransfer-encoding:[ \t]*chunked[ \t]*\r\n")
_CONNECTION_CLOSE = re.compile(rb"\r\nconnection:[ \t]*close")
_CHUNK_SIZE_LINE = re.compile(rb"([0-9a-fA-F]{1,15})(;.*)?\r\n")


class HttpProtocolError(ConnectionError):
    """The server's bytes are no HTTP/1.1 response with a delimited body."""


def parse_status(header: bytes) -> int:
    if (match := _STATUS_LINE.match(header)) is None:
        raise HttpProtocolError("the response has no status line")  # A proxy may echo its credentials.
    return int(match[2])


class ResponseParser:
    """Skips interim responses. The body of a success extends `received`, from its present end if the status is 206."""

    def __init__(self, max_size: int, received: bytearray | None = None) -> None:
        self.status = 0
        self.received_size = 0
        """Of the body."""
        self.is_complete = self.allows_reuse = False
        self._max_size = max_size
        self._body = bytearray() if received is None else received
        self.start_offset = self._offset = len(self._body)
        self._remaining_size = 0
        """Of the body or the current chunk."""
        self._is_chunked = False
        self._unparsed = b""
        self._delimiter = b"\r\n\r\n"
        self._parse_section: Callable[[ResponseParser, bytes], None] = ResponseParser._parse_header

    @property
    def is_success(self) -> bool:
        return HTTPStatus.OK <= self.status < HTTPStatus.MULTIPLE_CHOICES

    @property
    def has_started(self) -> bool:
        return bool(self.status or self._unparsed)

    def get_body(self) -> bytes:
        return bytes(memoryview(self._body)[: self._offset])

    def feed_bytes(self, data: bytes) -> None:
        """Raise HttpProtocolError, or IntegrityError if the body exceeds `max_size`."""
        data, self._unparsed, start = self._unparsed + data, b"", 0
        while start < len(data):
            if self.is_complete:
                self.allows_reuse = False
                return
            if self._remaining_size:
                self._write_body(part := memoryview(data)[start : start + self._remaining_size])
                start += len(part)
            elif (end := data.find(self._delimiter, start, start + MAX_HEADER_SIZE)) >= 0:
                section, start = data[start : end + len(self._delimiter)], end + len(self._delimiter)
                self._parse_section(self, section)
            elif len(data) - start < MAX_HEADER_SIZE:
                self._unparsed = data[start:]
                return
            else:
                raise HttpProtocolError(f"a header exceeds {MAX_HEADER_SIZE} bytes")

    def _parse_header(self, header: bytes) -> None:
        if (status := parse_status(header)) < HTTPStatus.OK:
            return
        self.status, header = status, header.lower()
        self.allows_reuse = header.startswith(b"http/1.1") and not _CONNECTION_CLOSE.search(header)
        if not self.is_success:
            self._body, self._max_size = bytearray(), MAX_ERROR_BODY_SIZE
        if status != HTTPStatus.PARTIAL_CONTENT:
            self._offset = 0
        if status == HTTPStatus.NO_CONTENT:
            self.is_complete = True
        elif match := _CONTENT_LENGTH.search(header):
            self._remaining_size = int(match[1])
            self.is_complete = self._remaining_size == 0
        elif _CHUNKED_ENCODING.search(header):
            self._is_chunked, self._delimiter = True, b"\r\n"
            self._parse_section = ResponseParser._parse_chunk_size
        else:
            raise HttpProtocolError(f"the response with status {status} has no Content-Length")

    def _parse_chunk_size(self, line: bytes) -> None:
        if (match := _CHUNK_SIZE_LINE.fullmatch(line)) is None:
            raise HttpProtocolError(f"expected a chunk size, received {line[:32]!r}")
        self._remaining_size = int(match[1], 16)
        self._parse_section = ResponseParser._parse_chunk_end if self._remaining_size else ResponseParser._parse_trailer

    def _parse_chunk_end(self, line: bytes) -> None:
        if line != b"\r\n":
            raise HttpProtocolError("a chunk exceeds its size")
        self._parse_section = ResponseParser._parse_chunk_size

    def _parse_trailer(self, line: bytes) -> None:
        self.is_complete = line == b"\r\n"

    def _write_body(self, part: memoryview) -> None:
        self._body[self._offset : self._offset + len(part)] = part
        self._offset += len(part)
        self.received_size += len(part)
        self._remaining_size -= len(part)
        if len(self._body) > self._max_size:
            self._body.clear()
            raise IntegrityError(f"the response exceeds max_size {self._max_size}")
        self.is_complete = not (self._remaining_size or self._is_chunked)
