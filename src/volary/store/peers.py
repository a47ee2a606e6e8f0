"""Calls from this replica to the others. Health is only a hint for saving work; nothing is safe because of it."""

import asyncio
import contextlib
import ssl
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Sequence

import aiohttp
import msgspec

from volary.concurrency import Batcher, cancel_tasks
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Role, Roster, Signed
from volary.store.blobs.directory import Blob
from volary.store.ledger.membership import Membership

HEARTBEAT_INTERVAL = 0.4
MAX_QUEUED_BYTES_PER_PEER = 32 * 2**20
MAX_PUSH_BYTES = 2**20
PUSH_CONCURRENCY = 4
"""Low, so that small blobs form batches."""
LARGE_PUSH_CONCURRENCY = 12
"""With three replicas left, each pushes 27 payloads a second, which take up to 0.4 s at a round trip of 30 ms."""

_HEARTBEAT_SAMPLE_COUNT = 5
_HEARTBEAT_TIMEOUT_SECONDS = 1.5
_HEARTBEAT_TIMEOUT = aiohttp.ClientTimeout(total=_HEARTBEAT_TIMEOUT_SECONDS)
_FETCH_TIMEOUT = aiohttp.ClientTimeout(total=60, sock_connect=2, sock_read=3)
_CALL_TIMEOUT = aiohttp.ClientTimeout(total=10, sock_connect=2)


class Peers:
    def __init__(self, member_id: str, membership: Membership, context: ssl.SSLContext) -> None:
        self._member_id = member_id
        self._membership = membership
        connector = aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=30)
        self._session = aiohttp.ClientSession(connector=connector, cookie_jar=aiohttp.DummyCookieJar())
        self._push_queues: dict[tuple[str, bool, bool], Batcher[Blob, bool]] = {}
        self._health: dict[str, ReplicaHealth] = {}
        self._durations: dict[str, deque[float]] = defaultdict(
            lambda: deque([0.0] * _HEARTBEAT_SAMPLE_COUNT, _HEARTBEAT_SAMPLE_COUNT)
        )
        self._heartbeats: dict[str, asyncio.Task[None]] = {}

    async def close(self) -> None:
        for queue in self._push_queues.values():
            await queue.close()
        await cancel_tasks(self._heartbeats.values())
        await self._session.close()

    def list_peers(self) -> list[str]:
        return [member_id for member_id in self._membership.replicas if member_id != self._member_id]

    def list_reachable_peers(self) -> list[str]:
        return [peer for peer in self.list_peers() if self.get_health(peer).state != "unreachable"]

    def get_health(self, peer: str) -> ReplicaHealth:
        return self._health.get(peer) or ReplicaHealth(peer, self._get_url(peer), "starting")

    def get_heartbeat_seconds(self) -> dict[str, float]:
        return {peer: round(statistics.median(self._durations[peer]), 3) for peer in self.list_peers()}

    def _get_url(self, peer: str) -> str:
        member = self._membership.replicas.get(peer)
        if member is None or member.url is None:
            raise UnavailableError(f"{peer} is not a replica in the roster")
        return member.url

    async def _request(self, url: str, body: bytes | None, timeout: aiohttp.ClientTimeout) -> bytes | None:
        """POST `body`, or GET without one. Return None on status 404."""
        try:
            method = "GET" if body is None else "POST"
            request = self._session.request(method, url, data=body, timeout=timeout, server_hostname=REPLICA_DNS_NAME)
            async with request as response:
                if response.status == 404:
                    return None
                response.raise_for_status()
                return await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{url}: {type(error).__name__}: {error}") from error

    async def fetch_resource(self, peer: str, path: str, body: bytes | None = None) -> bytes | None:
        return await self._request(self._get_url(peer) + path, body, _FETCH_TIMEOUT)

    async def fetch_from_any(self, path: str) -> bytes | None:
        for peer in self.list_reachable_peers():
            with contextlib.suppress(UnavailableError):
                if (data := await self.fetch_resource(peer, path)) is not None:
                    return data
        return None

    async def call_supervisor(self, peer: str, body: bytes) -> bytes:
        return await self._request(self._get_url(peer) + "/v1/peer/supervisor", body, _CALL_TIMEOUT) or b""

    def push_blob(self, peer: str, blob: Blob) -> asyncio.Future[bool] | None:
        """The future tells whether `peer` fsynced `blob`. None: it was not sent, and `peer` will repair later."""
        reachable_peers = self.list_reachable_peers()
        if peer not in reachable_peers and len(reachable_peers) + 1 >= self._membership.majority_size:
            return None
        # Updates have their own queue, so that a backlog of submits cannot delay the commit that drains it.
        key = (peer, blob.kind is BlobKind.UPDATE, is_large := len(blob.data) >= MAX_PUSH_BYTES // 4)
        if key not in self._push_queues:
            self._push_queues[key] = Batcher(
                lambda blobs: self._send_blobs(peer, blobs),
                concurrency=LARGE_PUSH_CONCURRENCY if is_large else PUSH_CONCURRENCY,
                max_batch_size=MAX_PUSH_BYTES,
                get_size=lambda blob: len(blob.data),
            )
        queue = self._push_queues[key]
        return queue.enqueue(blob) if queue.queued_size < MAX_QUEUED_BYTES_PER_PEER else None

    async def _send_blobs(self, peer: str, blobs: list[Blob]) -> list[bool]:
        try:
            response = await self._request(self._get_url(peer) + "/v1/peer/blobs", encode_object(blobs), _CALL_TIMEOUT)
        except UnavailableError:
            response = None
        return [response is not None] * len(blobs)

    async def send_heartbeats(self) -> None:
        """Start a health check of each peer that has none in flight, so that a silent peer delays no other."""
        for peer in self.list_peers():
            if peer not in self._heartbeats or self._heartbeats[peer].done():
                self._heartbeats[peer] = asyncio.create_task(self._check_health(peer, self._get_url(peer)))

    async def _check_health(self, peer: str, url: str) -> None:
        start_time = time.monotonic()
        try:
            body = await self._request(url + "/v1/peer/health", None, _HEARTBEAT_TIMEOUT)
        except UnavailableError:
            body = None
        self._durations[peer].append(time.monotonic() - start_time if body else _HEARTBEAT_TIMEOUT_SECONDS)
        # A replica whose own link is slow needs the peers' last measurements to find that out.
        last_seconds = self._health[peer].heartbeat_seconds if peer in self._health else {}
        unreachable = ReplicaHealth(peer, url, "unreachable", heartbeat_seconds=last_seconds)
        self._health[peer] = msgspec.json.decode(body, type=ReplicaHealth) if body else unreachable

    async def discover_roster(self, seed_urls: Sequence[str], verifier: Verifier) -> None:
        """Adopt a newer roster from any replica: the saved one may name replicas that were since replaced."""

        async def ask_replica(url: str) -> None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                data = await self._request(url + "/v1/peer/roster", None, _FETCH_TIMEOUT) or b""
                roster, _ = verifier.verify(decode_object(data, Signed), Roster, Role.ADMIN)
                if roster.number > self._membership.roster.number:
                    self._membership.adopt_roster(data)

        await asyncio.gather(*map(ask_replica, {*seed_urls, *map(self._get_url, self.list_peers())}))
