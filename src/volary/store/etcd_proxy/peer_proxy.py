"""The process that listens on a replica's etcd peer port, and forwards to etcd's Unix socket.

Invariant: etcd exchanges bytes only with a certificate that the permit lists, and only until the permit's deadline.
etcd itself can check the issuer but not the roster. `peer_tunnels` does the same for etcd's outgoing connections.
This is a process of its own, so that Raft messages never wait for the replica's requests.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import sys
from collections import Counter
from pathlib import Path

import msgspec

from volary.event_loop import create_event_loop
from volary.store.etcd_proxy.log_mark import LogMark, Slot
from volary.store.etcd_proxy.peer_tunnels import PeerTunnels, configure_socket, join_streams, read_peer_fingerprint
from volary.store.etcd_proxy.permit import Permit

MAX_HANDSHAKE_COUNT = 64
_HANDSHAKE_TIMEOUT = 5.0
_ACCEPT_INTERVAL_SECONDS = 0.002
"""Limits handshakes to 500 per second, about half a core."""


class ProxyOptions(msgspec.Struct, frozen=True):
    """The process's only argument, as JSON. Its standard input has etcd's process ID, and then one Permit per line."""

    listener_descriptor: int
    tunnel_descriptor: int
    etcd_socket_path: str
    authority_certificate: str
    certificate: str
    private_key: str
    mark_descriptor: int | None


class _PeerProxy:
    def __init__(self, options: ProxyOptions) -> None:
        self._options = options
        self._context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=options.authority_certificate)
        self._context.load_cert_chain(options.certificate, options.private_key)
        self._context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._context.verify_mode = ssl.CERT_REQUIRED
        socket_directory, self._socket_name = os.path.split(options.etcd_socket_path)
        self._tunnels = PeerTunnels(
            Path(socket_directory),
            options.authority_certificate,
            options.certificate,
            options.private_key,
            self._may_forward,
        )
        os.chdir(socket_directory)  # A Unix socket's address has at most 107 bytes.
        self._fingerprints: list[str] = []
        self._permit = Permit()
        self._mark: LogMark | None = None
        self._handshake_hosts: dict[asyncio.Task[None], str] = {}
        self._admitted_fingerprints: dict[asyncio.Task[None], str] = {}

    async def run(self) -> None:
        """Return at the end of standard input."""
        loop, lines = asyncio.get_running_loop(), asyncio.StreamReader()
        await loop.connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
        process_id = int(await lines.readline() or 0)
        if self._options.mark_descriptor is not None:
            self._mark = LogMark(self._options.mark_descriptor, Slot.PROXY, process_id)
        self._apply_line(await lines.readline())
        await self._tunnels.start_server(socket.socket(fileno=self._options.tunnel_descriptor))
        async with asyncio.TaskGroup() as group:
            acceptor = group.create_task(self._accept_connections())
            async for line in lines:
                self._apply_line(line)
            acceptor.cancel()

    def _apply_line(self, line: bytes) -> None:
        previous_permit, self._permit = self._permit, msgspec.json.decode(line or b"{}", type=Permit)
        if self._permit.reset_count != previous_permit.reset_count:
            self._replace_fingerprints({})
        self._replace_fingerprints(self._permit.fingerprints_by_url)

    def _may_forward(self, is_from_etcd: bool) -> bool:
        return not self._permit.is_expired() and (not is_from_etcd or self._mark is None or self._mark.record_offset())

    def _replace_fingerprints(self, fingerprints_by_url: dict[str, tuple[str, ...]]) -> None:
        self._tunnels.replace_fingerprints(fingerprints_by_url)
        self._fingerprints = [item for fingerprints in fingerprints_by_url.values() for item in fingerprints]
        for task, fingerprint in self._admitted_fingerprints.items():
            if fingerprint not in self._fingerprints:
                task.cancel()

    async def _accept_connections(self) -> None:
        """Above MAX_HANDSHAKE_COUNT, the host with the most unfinished handshakes loses its oldest."""
        listener = socket.socket(fileno=self._options.listener_descriptor)
        listener.setblocking(False)
        while True:
            await asyncio.sleep(_ACCEPT_INTERVAL_SECONDS)
            try:
                connection, address = await asyncio.get_running_loop().sock_accept(listener)
            except OSError:
                continue
            if len(self._handshake_hosts) >= MAX_HANDSHAKE_COUNT:
                busiest_host = Counter(self._handshake_hosts.values()).most_common(1)[0][0]
                next(task for task, host in self._handshake_hosts.items() if host == busiest_host).cancel()
            self._handshake_hosts[asyncio.create_task(self._serve_connection(connection))] = address[0]

    async def _serve_connection(self, connection: socket.socket) -> None:
        task = asyncio.current_task()
        assert task is not None
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            try:
                reader, writer = await self._complete_handshake(connection)
            finally:
                del self._handshake_hosts[task]
            stack.callback(writer.close)
            fingerprint = read_peer_fingerprint(writer)
            if fingerprint not in self._fingerprints:
                writer.transport.abort()
                return
            self._admitted_fingerprints[task] = fingerprint
            stack.callback(self._admitted_fingerprints.pop, task)
            etcd_reader, etcd_writer = await asyncio.open_unix_connection(self._socket_name)
            stack.callback(etcd_writer.close)
            await join_streams((etcd_reader, etcd_writer), (reader, writer), self._may_forward)

    async def _complete_handshake(self, connection: socket.socket) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        configure_socket(connection)
        loop, reader = asyncio.get_running_loop(), asyncio.StreamReader()
        protocol = asyncio.StreamReaderProtocol(reader)
        transport, _ = await loop.connect_accepted_socket(
            lambda: protocol, connection, ssl=self._context, ssl_handshake_timeout=_HANDSHAKE_TIMEOUT
        )
        return reader, asyncio.StreamWriter(transport, protocol, reader, loop)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt), asyncio.Runner(loop_factory=create_event_loop) as runner:
        runner.run(_PeerProxy(msgspec.json.decode(sys.argv[1], type=ProxyOptions)).run())
