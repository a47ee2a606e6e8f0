"""Shares the node's one port between its two processes.

The main process accepts every connection, and looks at its first bytes without consuming them. Replicas and storage
nodes name SLICE_PROTOCOL in their TLS ClientHello. Every other socket is passed to the gateway process.

Nothing is safe because of this: each process does the TLS handshake and the access control of its connections.
"""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator, Callable, Iterable, Iterator

from volary.identity.roster import format_url
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import InputError
from volary.protocol.monitoring import StorageNodeHealth
from volary.protocol.storage import SLICE_PROTOCOL
from volary.store.api.listener import BACKLOG, BatchAcceptor

MAX_MESSAGE_BYTES = 2**20
MAX_UNANSWERED_COUNT = 20
"""Of health messages. A count, unlike a timeout, does not advance while both processes are paused."""
RESTART_UNANSWERED_COUNT = 80

_DEFER_SECONDS = 10
"""The kernel reports a connection once its first bytes have arrived, or after this long."""
_HANG_POLL_SECONDS = 0.5
_PEEK_SIZE = 2048
_CHANNEL_BUFFER_BYTES = 4 * 2**20
_LOOPBACK_HOSTS = {"0.0.0.0": "127.0.0.1", "::": "::1"}


@contextlib.contextmanager
def open_listeners(host: str, port: int) -> Iterator[list[socket.socket]]:
    """An empty `host` means every IPv4 and IPv6 address.

    A dual-stack socket would report IPv4 peers as IPv6 addresses of one /64 network, which share a connection limit.
    """
    hosts = [host] if host else ["0.0.0.0", "::"] if socket.has_dualstack_ipv6() else ["0.0.0.0"]
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(_create_listener(item, port)) for item in hosts]


def _create_listener(host: str, port: int) -> socket.socket:
    try:
        family, *_, address = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)[0]
        listener = socket.create_server(address, family=family, backlog=BACKLOG)
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot listen on {host}:{port}: {error}") from error
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _DEFER_SECONDS)
    return listener


def get_local_url(listener: socket.socket) -> str:
    """The URL in the roster may be that of a NAT, which need not be reachable from the node itself."""
    host, port, *_ = listener.getsockname()
    return format_url(_LOOPBACK_HOSTS.get(host, host), port)


def create_channel() -> tuple[socket.socket, socket.socket]:
    """Return the ends of the main process and of the gateway.

    A message of the main process is either a socket, or the node's health with the denied certificates. The gateway
    answers each health message.
    """
    sender, receiver = socket.socketpair(type=socket.SOCK_SEQPACKET)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _CHANNEL_BUFFER_BYTES)
    sender.setblocking(False)
    return sender, receiver


class GatewayMonitor:
    """For the main process, which would otherwise report a node as ready whose gateway hangs."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._unanswered_count = 0

    def is_stalled(self) -> bool:
        return self._unanswered_count > MAX_UNANSWERED_COUNT

    async def wait_for_hang(self) -> None:
        """Return once the gateway has ignored RESTART_UNANSWERED_COUNT messages. Call it after each start."""
        self._unanswered_count = min(self._unanswered_count, MAX_UNANSWERED_COUNT + 1)
        while self._unanswered_count <= RESTART_UNANSWERED_COUNT:
            await asyncio.sleep(_HANG_POLL_SECONDS)

    def send_health(self, health: StorageNodeHealth, denied_fingerprints: frozenset[str]) -> None:
        with contextlib.suppress(OSError):
            while self._channel.recv(1):
                self._unanswered_count = 0
        self._unanswered_count += 1
        with contextlib.suppress(OSError):  # The gateway is behind, and the next message replaces this one.
            self._channel.send(encode_object((health, denied_fingerprints)))


@contextlib.asynccontextmanager
async def dispatch_connections(
    listeners: Iterable[socket.socket], channel: socket.socket, create_protocol: Callable[[], asyncio.BaseProtocol]
) -> AsyncIterator[None]:
    """For the main process. A connection for which the channel has no room is closed."""

    def accept_connection(listener: socket.socket) -> socket.socket | None:
        connection, _ = listener.accept()
        with contextlib.suppress(OSError):
            if SLICE_PROTOCOL.encode() in connection.recv(_PEEK_SIZE, socket.MSG_PEEK | socket.MSG_DONTWAIT):
                return connection
        with connection, contextlib.suppress(OSError):
            socket.send_fds(channel, [b"\0"], [connection.fileno()])
        return None

    async with _open_connections(listeners, accept_connection, create_protocol):
        yield


@contextlib.asynccontextmanager
async def receive_connections(
    channel: socket.socket,
    on_health: Callable[[StorageNodeHealth, frozenset[str]], None],
    create_protocol: Callable[[], asyncio.BaseProtocol],
) -> AsyncIterator[None]:
    """For the gateway."""

    def receive_message(source: socket.socket) -> socket.socket | None:
        data, descriptors, *_ = socket.recv_fds(source, MAX_MESSAGE_BYTES, 1)
        if len(data) > 1:
            on_health(*decode_object(data, tuple[StorageNodeHealth, frozenset[str]]))
            source.send(b"\0")
        return socket.socket(fileno=descriptors[0]) if descriptors else None

    async with _open_connections([channel], receive_message, create_protocol):
        yield


@contextlib.asynccontextmanager
async def _open_connections(
    sources: Iterable[socket.socket],
    take_connection: Callable[[socket.socket], socket.socket | None],
    create_protocol: Callable[[], asyncio.BaseProtocol],
) -> AsyncIterator[None]:
    acceptor = BatchAcceptor(create_protocol)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(acceptor.wait_for_transports)
        for source in sources:
            stack.enter_context(acceptor.watch_socket(source, take_connection))
        yield
