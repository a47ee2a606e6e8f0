"""Bounds the descriptors, memory, CPU time and inbound bandwidth that clients' connections use.

Invariant: a connection belongs to one account, which is its source address until a request proves membership, and
then its member. It is read in that account's share, and at most MAX_UNADMITTED_BYTES beyond the admitted requests.
"""

import asyncio
import contextlib
import ipaddress
import math
import socket
import ssl
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeAlias

from volary.concurrency import cancel_tasks, run_periodically
from volary.identity.certificates import Identity
from volary.store.api.fair_queue import FairQueue, measure_step_seconds
from volary.store.api.handshakes import InterceptedSslObject
from volary.store.api.interim_responses import CHECK_INTERVAL, InterimResponses
from volary.store.api.metered_socket import MAX_READ_SIZE, MIN_READ_SIZE, MeteredSocket
from volary.store.api.routes import SERVER_ROLES
from volary.store.ledger.membership import Membership

Acceptor: TypeAlias = Callable[[Callable[[], asyncio.BaseProtocol]], contextlib.AbstractAsyncContextManager[None]]
"""Within its block, it opens each incoming connection with a protocol from its argument."""

MAX_CONNECTIONS_PER_MEMBER = 32
"""A further one replaces the least recently used."""
MAX_CONNECTIONS_PER_SERVER = 1024
"""The same for a replica or a storage node. The oldest is replaced, since their reads are not recorded."""
MAX_ANONYMOUS_CONNECTIONS = 1024
"""A further one replaces one of the address that has the most."""
MAX_UNADMITTED_BYTES = 16 * 1024
"""Bounds a request's headers, and the requests that are pipelined behind it."""
AUTHENTICATION_TIMEOUT = 10.0
HANDSHAKE_QUEUE_TIMEOUT = 0.5
"""The connection is then closed, which tells its client that the replica is busy and not paused."""
UNADMITTED_TIMEOUT = 2.0

_QUANTUM_SECONDS = 0.005
"""Enough for a handshake or a submit."""
_ANONYMOUS_CPU_SHARE = 0.1
_MEMBER_HANDSHAKE_CPU_SHARE = 0.5
_HANDSHAKE_THREAD_COUNT = 2
_HANDSHAKES_PER_ITERATION = 12
_HANDSHAKE_BURST_SECONDS = 2.5
"""A handshake is charged one quantum when it starts, so this allows 50 in progress. A member's is refunded."""
_MAX_HANDSHAKE_CPU_SECONDS = 3 * _QUANTUM_SECONDS
_NORMAL_HANDSHAKE_SECONDS = 1.0
_PLAINTEXT_BUFFER_SIZE = 512 * 1024
_MAX_UNSENT_BYTES = 128 * 1024
_TCP_NOTSENT_LOWAT = 25
"""From linux/tcp.h. A Python that was built with old headers, such as conda-forge's, lacks the constant."""
_TCP_ESTABLISHED = b"\x01"
"""`tcpi_state`, the first field of Linux's `struct tcp_info`."""


def _get_address_account(host: str) -> str:
    """One IPv6 host can use any address of its /64 network."""
    return str(ipaddress.ip_network((host, 64), strict=False)) if ":" in host else host


class Connections:
    """The open connections of one replica, by account."""

    def __init__(
        self,
        context: ssl.SSLContext,
        membership: Membership,
        upload_bytes_per_second: float,
        should_keep_clients: Callable[[], bool] = lambda: True,
    ) -> None:
        """`should_keep_clients` returns False if another server would answer them sooner."""
        self.context = context
        context.sslobject_class = InterceptedSslObject
        self.handshake_executor = ThreadPoolExecutor(_HANDSHAKE_THREAD_COUNT, "handshake")
        self.upload_bytes_per_second = upload_bytes_per_second
        self.member_queue = FairQueue(1.0, _QUANTUM_SECONDS)
        self.anonymous_queue = FairQueue(
            _ANONYMOUS_CPU_SHARE, _QUANTUM_SECONDS, _HANDSHAKE_BURST_SECONDS, _HANDSHAKES_PER_ITERATION
        )
        self.interim_responses = InterimResponses(self.member_queue.has_backlog, should_keep_clients)
        self.plaintext_buffer = memoryview(bytearray(_PLAINTEXT_BUFFER_SIZE))
        """Without one, the TLS layer allocates 256 KiB for each record. It is emptied before the next read."""
        self.handshakes: set[asyncio.Task[None]] = set()
        self._by_address: dict[str, list[Connection]] = {}
        self._by_member: dict[str, list[Connection]] = {}
        self._anonymous_count = 0
        membership.listeners.append(lambda: self._close_revoked_connections(membership))

    @contextlib.asynccontextmanager
    async def listen(self, create_handler: Callable[[], asyncio.Protocol], accept: Acceptor) -> AsyncIterator[None]:
        """`create_handler` returns the HTTP protocol of one connection. All are closed when the block ends."""
        interim_task = asyncio.create_task(run_periodically(self.interim_responses.send_due_responses, CHECK_INTERVAL))
        try:
            async with accept(lambda: Connection(self, create_handler).socket):
                yield
        finally:
            for connection in self._list_connections():
                connection.abort()
            await cancel_tasks([interim_task, *self.handshakes])
            await asyncio.to_thread(self.handshake_executor.shutdown)

    def _close_revoked_connections(self, membership: Membership) -> None:
        for connection in self._list_connections():
            caller = connection.caller
            if caller and not membership.has_certificate(caller.member_id, caller.role, connection.fingerprint):
                connection.abort()

    def _list_connections(self) -> list["Connection"]:
        return [connection for group in (*self._by_address.values(), *self._by_member.values()) for connection in group]

    def add_connection(self, connection: "Connection") -> None:
        if connection.caller is None:
            self._by_address.setdefault(connection.account, []).append(connection)
            self._anonymous_count += 1
            if self._anonymous_count > MAX_ANONYMOUS_CONNECTIONS:
                group = max(self._by_address.values(), key=len)
                # If the oldest were always closed, no handshake would finish in a burst of connections.
                is_overdue = time.monotonic() - group[0].activity_time > _NORMAL_HANDSHAKE_SECONDS
                group[0 if is_overdue else -1].abort()
        else:
            group = self._by_member.setdefault(connection.account, [])
            group.append(connection)
            is_server = connection.caller.role in SERVER_ROLES
            if len(group) > (MAX_CONNECTIONS_PER_SERVER if is_server else MAX_CONNECTIONS_PER_MEMBER):
                min(group, key=lambda other: other.activity_time).abort()

    def remove_connection(self, connection: "Connection") -> None:
        groups = self._by_address if connection.caller is None else self._by_member
        if connection in (group := groups.get(connection.account, [])):
            group.remove(connection)
            self._anonymous_count -= connection.caller is None
            if not group:
                del groups[connection.account]


class Connection(asyncio.BufferedProtocol):
    """The protocol between the TLS layer and aiohttp. `request.transport.get_protocol()` returns it."""

    def __init__(self, connections: Connections, create_handler: Callable[[], asyncio.Protocol]) -> None:
        self.socket = MeteredSocket(
            self._handle_open, self._enqueue_read, self._handle_close, connections.handshake_executor
        )
        self.account = ""
        self.caller: Identity | None = None
        self.fingerprint = ""
        self.activity_time = time.monotonic()
        self._connections = connections
        self._create_handler = create_handler
        self._handler: asyncio.Protocol | None = None
        self.queue = connections.anonymous_queue
        self._read_seconds = 0.0
        self._readable_size: float = MAX_UNADMITTED_BYTES
        self._early_data = b""
        self._tls_transport: asyncio.Transport | None = None
        self._accepts_interim_responses = self._is_request_open = False
        self._deadline: asyncio.TimerHandle | None = None

    def admit_member(self, caller: Identity, fingerprint: str) -> None:
        cost = self._read_seconds * _ANONYMOUS_CPU_SHARE / _MEMBER_HANDSHAKE_CPU_SHARE
        self.queue.charge_account(self.account, cost - _QUANTUM_SECONDS)
        self._connections.remove_connection(self)
        self.account, self.caller, self.fingerprint = caller.member_id, caller, fingerprint
        self.queue = self._connections.member_queue
        if not self.socket.transport.is_closing():
            self._connections.add_connection(self)
        if caller.role in SERVER_ROLES:
            self._readable_size = math.inf
            self.socket.stop_metering()

    def admit_request(self, header_size: int, body_size: int, hold_seconds: float | None) -> None:
        """Allow the bytes of one request of a member, some of which were already read."""
        self._accepts_interim_responses, self._is_request_open = hold_seconds is not None, True
        if hold_seconds is None:
            self.stop_interim_responses()
        elif self._tls_transport is not None and not self.socket.transport.is_closing():
            self._connections.interim_responses.add_request(self._tls_transport, hold_seconds)
        was_blocked = self._readable_size <= 0
        if self._readable_size < math.inf:
            self._readable_size = min(self._readable_size + header_size, MAX_UNADMITTED_BYTES) + body_size
        self.socket.read_size = max(MIN_READ_SIZE, min(body_size, MAX_READ_SIZE))
        if self._readable_size > 0:
            self._set_deadline(None)
            if was_blocked:
                self._enqueue_read()

    def send_interim_response(self) -> bool:
        """Return whether the client will keep waiting for the current request."""
        transport = self._tls_transport
        return transport is not None and self._connections.interim_responses.send_response(transport)

    def stop_interim_responses(self) -> None:
        if self._tls_transport is not None:
            self._connections.interim_responses.remove_request(self._tls_transport)

    def end_request(self) -> None:
        self._is_request_open = False

    def abort(self) -> None:
        self._connections.remove_connection(self)
        self.socket.transport.abort()

    def _set_deadline(self, timeout: float | None) -> None:
        if self._deadline is not None:
            self._deadline.cancel()
        self._deadline = None if timeout is None else asyncio.get_running_loop().call_later(timeout, self.abort)

    def _handle_open(self) -> None:
        transport = self.socket.transport
        if (peer_address := transport.get_extra_info("peername")) is None:
            transport.abort()
            return
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)
        self.account = _get_address_account(peer_address[0])
        self._set_deadline(AUTHENTICATION_TIMEOUT)
        self._connections.add_connection(self)

    def _handle_close(self) -> None:
        self._accepts_interim_responses = False
        self.stop_interim_responses()
        self._set_deadline(None)
        self._connections.remove_connection(self)

    def _enqueue_read(self) -> None:
        """A started handshake waits for no other, and the newest starts first, before its client times out."""
        if not self.socket.has_tls:
            self._set_deadline(HANDSHAKE_QUEUE_TIMEOUT)
        if self._accepts_interim_responses and not self._is_request_open and self._tls_transport is not None:
            self._connections.interim_responses.add_request(self._tls_transport)
        if self._is_prepaid():
            self._process_read()
        else:
            self.queue.enqueue_step(self.account, self._process_read, is_urgent=not self.socket.has_tls)

    def _is_prepaid(self) -> bool:
        return self.caller is None and self.socket.has_tls and self._read_seconds < _MAX_HANDSHAKE_CPU_SECONDS

    def _process_read(self) -> None:
        if self.socket.transport.is_closing() or self._readable_size <= 0:
            return
        self.activity_time, start_time = time.monotonic(), time.thread_time()
        if self.caller is None and self._is_abandoned():
            self.abort()
        elif self.socket.has_tls:
            link_seconds = self.socket.process_read() / self._connections.upload_bytes_per_second
            cost = max(link_seconds, cpu_seconds := measure_step_seconds(start_time))
            self._read_seconds += cost
            if not self._is_prepaid():
                self.queue.charge_account(self.account, cost, iteration_cost=cpu_seconds)
        else:
            self._set_deadline(AUTHENTICATION_TIMEOUT)
            self.queue.charge_account(self.account, _QUANTUM_SECONDS)
            handshake = asyncio.create_task(self._run_handshake())
            self._connections.handshakes.add(handshake)
            handshake.add_done_callback(self._connections.handshakes.discard)

    def _is_abandoned(self) -> bool:
        """Return whether the client closed the connection while its bytes were queued."""
        raw_socket: socket.socket = self.socket.transport.get_extra_info("socket")
        return raw_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) != _TCP_ESTABLISHED

    async def _run_handshake(self) -> None:
        if self.socket.transport.is_closing():
            return
        with contextlib.suppress(OSError):
            transport = await self.socket.start_tls(self, self._connections.context)
            if transport is not None and not self.socket.transport.is_closing():
                self._tls_transport, self._handler = transport, self._create_handler()
                self._handler.connection_made(transport)
                self._handler.data_received(self._early_data)
                self._early_data = b""

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._connections.plaintext_buffer

    def buffer_updated(self, nbytes: int) -> None:
        data = bytes(self._connections.plaintext_buffer[:nbytes])
        if 0 < self._readable_size <= len(data):
            self._set_deadline(UNADMITTED_TIMEOUT)
        self._readable_size -= len(data)
        if self._handler is None:
            self._early_data += data
        else:
            self._handler.data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        handler, self._handler = self._handler, None
        if handler is not None:
            handler.connection_lost(exc)

    def pause_writing(self) -> None:
        if self._handler is not None:
            self._handler.pause_writing()

    def resume_writing(self) -> None:
        if self._handler is not None:
            self._handler.resume_writing()
