"""Clients that try to take more than their share of a replica's connections, memory, CPU time or bandwidth."""

import asyncio
import contextlib
import itertools
import re
import ssl
from collections.abc import Callable
from pathlib import Path

import uvloop

from volary.client.store_client import StoreClient
from volary.configuration import ClientConfig, load_config
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.roster import parse_url
from volary.identity.tls import create_client_context
from volary.limits import raise_descriptor_limit
from volary.logs import configure_logging
from volary.testbed.faults.behaviors import log_effect
from volary.testbed.scenario.faults import Kind
from volary.trainer.config import TrainerConfig

CONNECTION_COUNT = 32
"""To each replica. More would only replace each other."""

_PAUSE_SECONDS = 0.2
_PIPELINED_BODY_SIZE = 2**20


def run_misusing_trainer(kind: str, config_path: str) -> None:
    """Process entry point. Runs until the process is killed."""
    configure_logging()
    raise_descriptor_limit()
    uvloop.run(MisusingClient(Kind(kind), load_config(Path(config_path), TrainerConfig)).run(log_effect))


def format_request(method: str, path: str, *headers: str) -> bytes:
    return "\r\n".join([f"{method} {path} HTTP/1.1", "Host: store", *headers, "", ""]).encode()


async def read_response(reader: asyncio.StreamReader) -> bytes:
    """Return the body."""
    length = re.search(rb"Content-Length: (\d+)", await reader.readuntil(b"\r\n\r\n"))
    return await reader.readexactly(int(length[1]) if length else 0)


class MisusingClient:
    def __init__(self, kind: Kind, config: ClientConfig) -> None:
        self._kind = kind
        self._config = config
        self._context = create_client_context(config.credentials)
        if kind is Kind.ANONYMOUS_FLOOD:
            self._context = ssl.create_default_context(cafile=config.credentials.authority_certificate)

    async def run(self, report_effect: Callable[[str], None]) -> None:
        """Run until cancelled."""
        async with StoreClient(self._config) as client:
            snapshot = await client.get_snapshot((await client.poll_head()).head.version)
        self._chunk_path = f"/v1/blobs/chunk/{snapshot.chunk_hashes[0]}"
        async with asyncio.TaskGroup() as tasks:
            for url, index in itertools.product(self._config.replica_urls, range(CONNECTION_COUNT)):
                tasks.create_task(self._repeat_connections(url, index, report_effect))

    async def _repeat_connections(self, url: str, index: int, report_effect: Callable[[str], None]) -> None:
        actions = {
            Kind.ANONYMOUS_FLOOD: [self._stream_chunks, self._repeat_requests, self._hold_connection],
            Kind.CHUNKED_BODIES: [self._stream_chunks, self._stream_records],
            Kind.PIPELINED_BODIES: [self._pipeline_bodies],
            Kind.HELD_DOWNLOADS: [self._repeat_downloads, self._repeat_downloads, self._leave_downloads_unread],
            Kind.REQUEST_FLOOD: [self._repeat_requests],
        }[self._kind]
        while True:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                reader, writer = await asyncio.open_connection(
                    *parse_url(url), ssl=self._context, server_hostname=REPLICA_DNS_NAME
                )
                try:
                    report_effect("connections")
                    await actions[index % len(actions)](reader, writer)
                finally:
                    writer.transport.abort()
            await asyncio.sleep(_PAUSE_SECONDS)

    async def _hold_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await reader.read()

    async def _stream_chunks(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await _send_bytes(writer, format_request("POST", "/v1/witness", "Transfer-Encoding: chunked"))
        while True:
            await _send_bytes(writer, b"1\r\n \r\n" * 10_000)
            await asyncio.sleep(_PAUSE_SECONDS)

    async def _stream_records(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Send bodies in TLS records of one byte."""
        while True:
            await _send_bytes(writer, format_request("POST", "/v1/witness", "Content-Length: 20"))
            for _ in range(20):
                await _send_bytes(writer, b" ")
            await read_response(reader)
            await asyncio.sleep(_PAUSE_SECONDS)

    async def _pipeline_bodies(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await _send_bytes(writer, format_request("GET", f"/v1/head?after={2**40}&timeout=60"))
        request = format_request("POST", "/v1/witness", f"Content-Length: {_PIPELINED_BODY_SIZE}")
        while True:
            await _send_bytes(writer, request + bytes(_PIPELINED_BODY_SIZE))

    async def _repeat_downloads(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            await _send_bytes(writer, format_request("GET", self._chunk_path))
            await read_response(reader)

    async def _leave_downloads_unread(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            await _send_bytes(writer, format_request("GET", self._chunk_path))
            await asyncio.sleep(_PAUSE_SECONDS)

    async def _repeat_requests(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Send the requests that cost a replica the most per byte."""
        paths = ["/metrics", "/v1/status", "/v1/dashboard", f"/v1/updates/{'0' * 64}"]
        for path in itertools.cycle([*paths, f"{self._chunk_path}?is_compressed=true"]):
            await _send_bytes(writer, format_request("GET", path, "Range: bytes=0-0"))
            await read_response(reader)


async def _send_bytes(writer: asyncio.StreamWriter, data: bytes) -> None:
    if writer.is_closing():
        raise ConnectionResetError
    writer.write(data)
    await writer.drain()
    await asyncio.sleep(0)  # `drain` does not yield while the buffer has room.
