"""The HTTP proxy for etcd's outgoing connections. It runs in the process of `volary.store.etcd_proxy.peer_proxy`.

Invariant: etcd exchanges bytes only with a certificate that the permit lists for the replica at the requested address.
TLS 1.3 hides that certificate from a plain tunnel. So this proxy makes the connection to the peer, and answers etcd's
handshake itself, under an authority that only this etcd process trusts.
"""

import asyncio
import contextlib
import functools
import socket
import ssl
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from volary.identity.certificates import (
    AUTHORITY_VALIDITY_DAYS,
    REPLICA_DNS_NAME,
    Identity,
    compute_fingerprint,
    create_private_key,
    issue_certificate,
    read_fingerprint,
)
from volary.identity.pem import encode_pem, load_authority, load_certificate
from volary.identity.roster import parse_url
from volary.protocol.errors import InputError
from volary.protocol.roster import Role
from volary.store.etcd_proxy.loopback import decode_peer_url

Address = tuple[str, int]
Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]
MayForward = Callable[[bool], bool]
"""Gets whether the bytes are from etcd."""

_CONNECT_TIMEOUT = 2.0
"""For each IP address of a host. It equals etcd's own."""
_SETUP_TIMEOUT = 10.0
_UNACKNOWLEDGED_TIMEOUT_MS = 5000
"""etcd writes a heartbeat to each stream every 1.7 s. If that fails, it sends its messages on new connections."""
_READ_SIZE = 2**16


class PeerTunnels:
    def __init__(
        self,
        directory: Path,
        authority_certificate: str,
        certificate: str,
        private_key: str,
        may_forward: MayForward,
    ) -> None:
        """`directory` is private, and holds the authority for the handshakes with etcd."""
        self._directory = directory
        self._may_forward = may_forward
        self._authority_path = Path(authority_certificate).absolute()
        self._certificate_path = Path(certificate).absolute()
        self._client_context = ssl.create_default_context(cafile=authority_certificate)
        self._client_context.minimum_version = ssl.TLSVersion.TLSv1_3
        self._client_context.load_cert_chain(certificate, private_key)
        self._get_server_context = functools.cache(self._create_server_context)
        self._fingerprints: dict[Address, Sequence[str]] = {}
        self._lookups: dict[Address, asyncio.Task[list[str]]] = {}
        self._tunnels: dict[asyncio.StreamWriter, tuple[Address, str]] = {}
        self._server: asyncio.Server | None = None

    async def start_server(self, listener: socket.socket) -> None:
        self._server = await asyncio.start_server(self._serve_request, sock=listener)

    def replace_fingerprints(self, fingerprints_by_url: Mapping[str, Sequence[str]]) -> None:
        self._fingerprints = {}
        for url, fingerprints in fingerprints_by_url.items():
            with contextlib.suppress(InputError):
                self._fingerprints[parse_url(url)] = fingerprints
        for writer, (address, fingerprint) in list(self._tunnels.items()):
            if fingerprint not in self._fingerprints.get(address, ()):
                writer.transport.abort()

    async def _serve_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        errors = (OSError, ValueError, InputError, asyncio.IncompleteReadError, asyncio.LimitOverrunError)
        with contextlib.suppress(*errors), contextlib.ExitStack() as stack:
            stack.callback(writer.close)
            async with asyncio.timeout(_SETUP_TIMEOUT):
                method, target, _ = (await reader.readuntil(b"\r\n\r\n")).decode().split(maxsplit=2)
                address = parse_url(decode_peer_url(url := f"https://{target}"))
                if method != "CONNECT" or address not in self._fingerprints or not self._may_forward(False):
                    return
                peer_reader, peer_writer = await self._connect_to_peer(address)
                stack.callback(peer_writer.close)
                if (fingerprint := read_peer_fingerprint(peer_writer)) not in self._fingerprints.get(address, ()):
                    return
                self._tunnels[peer_writer] = (address, fingerprint)
                stack.callback(self._tunnels.pop, peer_writer)
                context = self._get_server_context(parse_url(url)[0])
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
                await writer.start_tls(context)
            # Any local process can reach the listener. etcd reads the file at each handshake, also after a renewal.
            if read_peer_fingerprint(writer) == compute_fingerprint(load_certificate(self._certificate_path)):
                await join_streams((reader, writer), (peer_reader, peer_writer), self._may_forward)

    async def _connect_to_peer(self, address: Address) -> Stream:
        # One lookup for each peer at a time, so that a name that does not resolve cannot occupy every thread.
        if address not in self._lookups or self._lookups[address].done():
            self._lookups[address] = asyncio.create_task(asyncio.to_thread(_resolve_host, address))
        for ip_address in await asyncio.shield(self._lookups[address]):
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                connection = stack.enter_context(
                    socket.socket(socket.AF_INET6 if ":" in ip_address else socket.AF_INET)
                )
                connection.setblocking(False)
                configure_socket(connection)
                async with asyncio.timeout(_CONNECT_TIMEOUT):
                    await asyncio.get_running_loop().sock_connect(connection, (ip_address, address[1]))
                stack.pop_all()
                return await asyncio.open_connection(
                    sock=connection, ssl=self._client_context, server_hostname=REPLICA_DNS_NAME
                )
        raise ConnectionError(f"cannot connect to {address}")

    def _create_server_context(self, host: str) -> ssl.SSLContext:
        private_key, identity = create_private_key(), Identity("local", "tunnel", Role.REPLICA)
        authority = load_authority(self._directory)
        certificate = issue_certificate(authority, identity, private_key.public_key(), [host], AUTHORITY_VALIDITY_DAYS)
        path = self._directory / "tunnel.pem"
        path.write_bytes(encode_pem(certificate) + encode_pem(private_key))
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self._authority_path)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(path)
        return context


def _resolve_host(address: Address) -> list[str]:
    try:
        return [str(item[4][0]) for item in socket.getaddrinfo(*address, type=socket.SOCK_STREAM)]
    except (OSError, UnicodeError):
        return []


def configure_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_TIMEOUT_MS)


def read_peer_fingerprint(writer: asyncio.StreamWriter) -> str:
    if (ssl_object := writer.get_extra_info("ssl_object")) is None:
        raise ConnectionResetError
    return read_fingerprint(ssl_object.getpeercert(binary_form=True))


async def join_streams(etcd: Stream, peer: Stream, may_forward: MayForward) -> None:
    """Copy in both directions until one ends. `may_forward` is called before each write, and so also after a pause."""
    directions = ((etcd[0], peer[1], True), (peer[0], etcd[1], False))
    copies = [asyncio.create_task(_copy_stream(*direction, may_forward)) for direction in directions]
    try:
        await next(asyncio.as_completed(copies))
    finally:
        for copy in copies:
            copy.cancel()


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_from_etcd: bool, may_forward: MayForward
) -> None:
    with contextlib.suppress(OSError):
        while (data := await reader.read(_READ_SIZE)) and not writer.is_closing() and may_forward(is_from_etcd):
            writer.write(data)
            await writer.drain()
