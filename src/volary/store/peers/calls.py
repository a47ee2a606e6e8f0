"""Calls from this replica to the others. Health is only a hint for saving work; nothing is safe because of it.

Invariant: a request for a peer is sent only to a server whose certificate the current roster lists for that peer, and
is served only by a replica of the same chain and epoch. Every call has a size limit and a deadline.
"""

import asyncio
import contextlib
import functools
import logging
import random
import ssl
import statistics
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Coroutine, Iterator, Sequence
from typing import NamedTuple, TypeVar
from urllib.parse import urlencode

from msgspec.structs import replace

from volary.client.responses import decode_json
from volary.client.transport import Request, StallError, Transport
from volary.concurrency import REQUEST_STAGGER_SECONDS, Batcher, cancel_tasks
from volary.identity.certificates import REPLICA_DNS_NAME
from volary.identity.roster_descent import TrustedRoster, verify_descent
from volary.identity.signatures import Verifier
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.encoding import decode_object, encode_object
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import ReplicaHealth
from volary.protocol.roster import Member, Role, Roster, Signed
from volary.store.blobs.directory import Blob
from volary.store.ledger.membership import Membership
from volary.store.peers.limits import (
    BLOB_LIMITS,
    DOCUMENT_LIMITS,
    MAX_BYTES_PER_PEER,
    MESSAGE_LIMITS,
    MIN_CALL_BYTES,
    CallLimits,
    DeadlineError,
    find_first_result,
)
from volary.store.peers.rate_meter import RateMeter

T = TypeVar("T")

HEARTBEAT_INTERVAL = 0.4
MAX_QUEUED_BYTES_PER_PEER = 64 * 2**20
MAX_PUSH_BYTES = 2**20
PUSH_CONCURRENCY = 4
LARGE_PUSH_CONCURRENCY = 12
"""With three replicas left, each pushes 27 payloads a second, which take up to 0.4 s at a round trip of 30 ms."""

_HEARTBEAT_SAMPLE_COUNT = 5
_HEARTBEAT_TIMEOUT_SECONDS = 1.5
_HEARTBEAT_LIMITS = CallLimits(MESSAGE_LIMITS.max_size, _HEARTBEAT_TIMEOUT_SECONDS)
_PUSH_LIMITS = CallLimits(0, 300.0)
_SUPERVISOR_LIMITS = CallLimits(2**16, 20.0)
"""A reply's `error` enters this replica's health, which must stay within `_HEARTBEAT_LIMITS`."""
_FETCH_STALL_SECONDS = 3.0
_PUSH_STALL_SECONDS = 5.0
_SUPERVISOR_STALL_SECONDS = 10.0
_MIN_DISK_BYTES_PER_SECOND = 10e6
"""A peer sends nothing while it hashes and fsyncs a blob, so a push may stall for the time that this rate implies."""

logger = logging.getLogger(__name__)


class _Push(NamedTuple):
    blob: Blob
    stall_count: int
    """The peer's stalls before the push was queued. It is dropped after a further one, instead of stalling too."""


def _is_large(blob: Blob) -> bool:
    return len(blob.data) >= MAX_PUSH_BYTES // 4


class Peers:
    def __init__(self, member_id: str, membership: Membership, context: ssl.SSLContext, chain_id: str) -> None:
        self._member_id = member_id
        self._membership = membership
        self._chain_id = chain_id
        self._transport = Transport(context, REPLICA_DNS_NAME)
        self._push_queues: dict[tuple[str, bool, bool], Batcher[_Push, bool]] = {}
        self._pushes: dict[tuple[str, BlobKind, str], asyncio.Future[bool]] = {}
        self._bodies: dict[tuple[BlobKind, str], bytes] = {}
        """Of the requests with one blob, which the pushes to all peers share."""
        self._stall_counts: Counter[str] = Counter()
        self._received_sizes: Counter[str] = Counter()
        """By URL: the bytes that unfinished calls hold."""
        self._health: dict[str, ReplicaHealth] = {}
        self._durations: dict[str, deque[float]] = defaultdict(
            lambda: deque([0.0] * _HEARTBEAT_SAMPLE_COUNT, _HEARTBEAT_SAMPLE_COUNT)
        )
        self.sent_bytes = RateMeter()
        self._heartbeats: dict[str, asyncio.Task[None]] = {}

    async def close(self) -> None:
        for queue in self._push_queues.values():
            await queue.close()
        await cancel_tasks(self._heartbeats.values())
        await self._transport.aclose()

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

    async def _request(
        self,
        url: str,
        path: str,
        body: bytes | None,
        limits: CallLimits,
        stall_timeout: float,
        fingerprints: Collection[str],
        epoch: int | None = None,
    ) -> bytes | None:
        """POST `body`, or GET without one. Return None on `not_found`. Empty `fingerprints` accept any replica.

        `epoch` addresses a replica of another epoch.
        """
        epoch = self._membership.roster.epoch_number if epoch is None else epoch
        query = urlencode({"chain_id": self._chain_id, "epoch": epoch})
        target = f"{path}{'&' if '?' in path else '?'}{query}"
        method = "GET" if body is None else "POST"
        request = Request(method, target, body, max_size=limits.max_size, server_fingerprints=fingerprints)
        self.sent_bytes.add_amount(len(body or b""))
        try:
            with self._track_received_bytes(url) as request.reserve_bytes:
                async with asyncio.timeout(limits.timeout):
                    return await self._transport.send_request(url, request, stall_timeout)
        except TimeoutError as error:
            raise DeadlineError(f"{url}{path}: no complete response within {limits.timeout:g} s") from error
        except (RefusalError, UnavailableError, IntegrityError, ValueError) as error:
            if isinstance(error, RefusalError) and error.reason is Reason.NOT_FOUND:
                return None
            error_type = StallError if isinstance(error, StallError) else UnavailableError
            raise error_type(f"{url}{path}: {error}") from error

    @contextlib.contextmanager
    def _track_received_bytes(self, url: str) -> Iterator[Callable[[int], None]]:
        """Yield a function that reserves bytes of the budget of `url` until the block ends."""
        total_size = 0

        def reserve_bytes(size: int) -> None:
            nonlocal total_size
            if self._received_sizes[url] + size > MAX_BYTES_PER_PEER:
                raise IntegrityError(f"the unfinished responses exceed {MAX_BYTES_PER_PEER} bytes")
            self._received_sizes[url] += size
            total_size += size

        try:
            reserve_bytes(MIN_CALL_BYTES)
            yield reserve_bytes
        finally:
            self._received_sizes[url] -= total_size
            if not self._received_sizes[url]:
                del self._received_sizes[url]

    async def _call_peer(
        self, peer: str, path: str, body: bytes | None, limits: CallLimits, stall_timeout: float
    ) -> bytes | None:
        url = self._get_url(peer)
        return await self._request(url, path, body, limits, stall_timeout, self._membership.replicas[peer].fingerprints)

    async def fetch_resource(self, peer: str, path: str, limits: CallLimits, body: bytes | None = None) -> bytes | None:
        return await self._call_peer(peer, path, body, limits, _FETCH_STALL_SECONDS)

    async def fetch_from_any(
        self, path: str, verify_body: Callable[[bytes], Coroutine[object, object, T | None]]
    ) -> T | None:
        """Return the first result of `verify_body` that is neither None nor an IntegrityError."""

        async def ask_peer(peer: str) -> T | None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                if body := await self.fetch_resource(peer, path, BLOB_LIMITS):
                    return await verify_body(body)
            return None

        peers = self.list_reachable_peers()
        return await find_first_result(ask_peer, random.sample(peers, len(peers)))

    async def call_supervisor(self, peer: str, body: bytes) -> bytes:
        """Raise RefusalError if the roster of `peer` does not list this replica's certificate."""
        try:
            return (
                await self._call_peer(peer, "/v1/peer/supervisor", body, _SUPERVISOR_LIMITS, _SUPERVISOR_STALL_SECONDS)
                or b""
            )
        except UnavailableError as error:
            if isinstance(cause := error.__cause__, RefusalError) and cause.reason is Reason.NOT_A_MEMBER:
                raise cause from None
            raise

    def push_blob(self, peer: str, blob: Blob) -> asyncio.Future[bool] | None:
        """The future tells whether `peer` fsynced `blob`. None: it was not sent, and `peer` will repair later.

        Concurrent pushes of one blob to one peer share the future, so no caller may cancel it.
        """
        if (push_key := (peer, blob.kind, blob.name)) in self._pushes:
            return self._pushes[push_key]
        reachable_peers = self.list_reachable_peers()
        if peer not in reachable_peers and len(reachable_peers) + 1 >= self._membership.majority_size:
            return None
        # Updates have their own queue, so that a backlog of submits cannot delay the commit that drains it.
        key = (peer, blob.kind is BlobKind.UPDATE, is_large := _is_large(blob))
        if key not in self._push_queues:
            self._push_queues[key] = Batcher(
                lambda pushes: self._send_pushes(peer, pushes),
                concurrency=LARGE_PUSH_CONCURRENCY if is_large else PUSH_CONCURRENCY,
                max_batch_size=MAX_PUSH_BYTES,
                get_size=lambda push: len(push.blob.data),
                stagger_seconds=0.0 if is_large else REQUEST_STAGGER_SECONDS,
            )
        if (queue := self._push_queues[key]).queued_size >= MAX_QUEUED_BYTES_PER_PEER:
            return None
        future = self._pushes[push_key] = queue.enqueue(_Push(blob, self._stall_counts[peer]))
        future.add_done_callback(lambda _: self._remove_push(*push_key))
        return future

    def _remove_push(self, peer: str, kind: BlobKind, name: str) -> None:
        del self._pushes[peer, kind, name]
        if not any((other, kind, name) in self._pushes for other in self.list_peers()):
            self._bodies.pop((kind, name), None)

    def _encode_blobs(self, blobs: list[Blob]) -> bytes:
        if len(blobs) > 1:
            return encode_object(blobs)
        if (key := (blobs[0].kind, blobs[0].name)) not in self._bodies:
            self._bodies[key] = encode_object(blobs)
        return self._bodies[key]

    async def _send_pushes(self, peer: str, pushes: list[_Push]) -> list[bool]:
        stall_count, is_stored = self._stall_counts[peer], False
        blobs = [push.blob for push in pushes if push.stall_count == stall_count]
        try:
            is_stored = bool(blobs) and await self._send_blobs(peer, blobs)
        except UnavailableError as error:
            self._stall_counts[peer] += isinstance(error, StallError)
        return [is_stored and push.stall_count == stall_count for push in pushes]

    async def _send_blobs(self, peer: str, blobs: list[Blob]) -> bool:
        stall_timeout = _PUSH_STALL_SECONDS + sum(len(blob.data) for blob in blobs) / _MIN_DISK_BYTES_PER_SECOND

        async def post_body(path: str, body: bytes) -> bool:
            return await self._call_peer(peer, f"/v1/peer/{path}", body, _PUSH_LIMITS, stall_timeout) is not None

        # The peer's own step or an earlier attempt may have stored a large part of a version.
        unconfirmed_blobs = [
            blob
            for blob in blobs
            if blob.kind is BlobKind.UPDATE
            or not _is_large(blob)
            or not await post_body(f"confirmations/{blob.kind}/{blob.name}", b"")
        ]
        return not unconfirmed_blobs or await post_body("blobs", self._encode_blobs(unconfirmed_blobs))

    async def send_heartbeats(self) -> None:
        """Start a health check of each peer that has none in flight, so that a silent peer delays no other."""
        for peer in self.list_peers():
            if peer not in self._heartbeats or self._heartbeats[peer].done():
                self._heartbeats[peer] = asyncio.create_task(self._check_health(peer, self._get_url(peer)))

    async def _check_health(self, peer: str, url: str) -> None:
        """The request names the own URL, at which a peer whose roster lacks this replica can get a newer one."""
        member = self._membership.replicas.get(self._member_id)
        query = urlencode({"url": (member and member.url) or ""})
        start_time = time.monotonic()
        try:
            body = await self._call_peer(
                peer, f"/v1/peer/health?{query}", None, _HEARTBEAT_LIMITS, _FETCH_STALL_SECONDS
            )
            health = decode_json(body or b"", ReplicaHealth)
        except (UnavailableError, IntegrityError) as error:
            previous = self._health.get(peer)
            if previous is None or previous.state != "unreachable":
                logger.info("replica is unreachable", extra={"peer": peer, "error": str(error)})
            # A replica whose own link is slow needs the peers' last measurements to find that out.
            last_seconds = previous.heartbeat_seconds if previous else {}
            self._health[peer] = ReplicaHealth(peer, url, "unreachable", heartbeat_seconds=last_seconds)
            self._durations[peer].append(_HEARTBEAT_TIMEOUT_SECONDS)
        else:
            other_ids = health.heartbeat_seconds.keys() & self._membership.replicas.keys() - {peer}
            seconds = {member_id: health.heartbeat_seconds[member_id] for member_id in other_ids}
            self._health[peer] = replace(health, member_id=peer, url=url, heartbeat_seconds=seconds)
            self._durations[peer].append(time.monotonic() - start_time)

    async def has_serving_announcer(self) -> bool:
        """Return whether an unlisted replica has a quorum. One without may only be left over from before a restore."""
        announced_urls = self._membership.announced_urls
        for member_id, url in list(announced_urls.items()):
            if await self.has_quorum_at(url):
                return True
            announced_urls.pop(member_id, None)  # Its next heartbeat announces it again.
        return False

    async def has_quorum_at(self, url: str, epoch: int | None = None) -> bool:
        """Return whether the unlisted replica at `url` states that it has a quorum."""
        with contextlib.suppress(UnavailableError, IntegrityError):
            body = await self._request(url, "/v1/peer/health", None, _HEARTBEAT_LIMITS, _FETCH_STALL_SECONDS, (), epoch)
            return decode_json(body or b"", ReplicaHealth).state not in ("starting", "no_quorum")
        return False

    async def send_epoch_proof(self, member: Member, epoch: int, proof: bytes) -> None:
        """`member` is a replica in a roster of the earlier `epoch`."""
        path = "/v1/peer/later-epoch"
        await self._request(
            str(member.url), path, proof, DOCUMENT_LIMITS, _FETCH_STALL_SECONDS, member.fingerprints, epoch
        )

    async def discover_roster(
        self, seed_urls: Sequence[str], verifier: Verifier, *, requires_descendant: bool = False
    ) -> None:
        """Adopt a descendant of the own roster from any replica: the own one may list replaced certificates.

        It only locates the peers. The ledger's roster replaces it once this replica has a quorum.
        With `requires_descendant`, the authority's signature on a later epoch does not count as descent.
        """
        membership = self._membership

        async def ask_replica(url: str) -> None:
            with contextlib.suppress(UnavailableError, IntegrityError):
                data = (
                    await self._request(url, "/v1/peer/roster", None, DOCUMENT_LIMITS, _FETCH_STALL_SECONDS, ()) or b""
                )
                signed, own_data = decode_object(data, Signed), membership.data
                roster, _ = verifier.verify(signed, Roster, Role.ADMIN)
                is_later_epoch = roster.epoch_number > membership.roster.epoch_number
                if roster.number <= membership.roster.number or (is_later_epoch and requires_descendant):
                    return
                read_roster = functools.partial(self._fetch_roster, url, roster.epoch_number)
                own = TrustedRoster.from_roster(membership.roster, membership.hash)
                await verify_descent(own, signed, read_roster, verifier)
                if roster.epoch and is_later_epoch:
                    verifier.verify_epoch(roster.epoch, signed.chain_id)
                    membership.leave_epoch(data)
                if membership.data == own_data:
                    membership.adopt_roster(data)

        urls = {*seed_urls, *map(self._get_url, self.list_peers()), *membership.announced_urls.values()}
        await asyncio.gather(*map(ask_replica, urls))

    async def _fetch_roster(self, url: str, epoch: int, roster_hash: str) -> bytes:
        path = f"/v1/peer/blobs/{BlobKind.CHAIN}/{roster_hash}"
        data = await self._request(url, path, None, DOCUMENT_LIMITS, _FETCH_STALL_SECONDS, (), epoch) or b""
        verify_blob(BlobKind.CHAIN, roster_hash, data)
        return data
