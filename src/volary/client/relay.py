"""Sharing of a bank's link: each object is downloaded by one trainer, and uploads are serialized.

A relay is never trusted, and only saves bandwidth: its bytes are verified, and below a minimum rate the next source
is started beside it. It is skipped only after it has lost that race, since on a congested link every relay is slow.
A relay at the minimum rate would never let a catch-up end, so during one the link's spare capacity is probed too.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections.abc import AsyncIterator, Iterable
from dataclasses import dataclass

from volary.client.failover import Endpoint
from volary.client.relay_server import CACHED_ONLY_QUERY, HOLD_SECONDS, BlobCache, RelayServer
from volary.client.store_client import StoreClient
from volary.client.transport import STALL_TIMEOUT_SECONDS, Request, Transport
from volary.concurrency import cancel_tasks
from volary.configuration import Credentials, Section
from volary.identity.certificates import get_relay_dns_name
from volary.identity.roster import parse_url
from volary.protocol.blobs import BlobKind, verify_blob
from volary.protocol.chain import rank_candidates
from volary.protocol.encoding import PositiveCount
from volary.protocol.errors import IntegrityError, Reason, RefusalError, VolaryError
from volary.protocol.roster import get_bank

logger = logging.getLogger(__name__)

GRACE_SECONDS = 6.0
"""A relay may fall this far behind the minimum rate, which covers its own failover between replicas. It
grows with this trainer's stall timeout at the store, which reflects the same link. It is one budget for all of a
relay's blobs, which prompt answers refill."""
MAX_SLACK_SECONDS = 60.0
"""During a catch-up, the time by which a relay was ahead of the minimum rate extends its later deadlines by up to this
much. The link is saturated then, so single downloads stall, and replacing their relays would add more downloads."""
MAX_LEASE_WAIT_SECONDS = 22.0
"""Five other trainers' uploads at 50M parameters and 2 Mbps."""
STARVING_LEASE_WAIT_SECONDS = 8.0
"""A starving store needs all of the bank's uploads, in any order. A relay that never grants the lease must not add
MAX_LEASE_WAIT_SECONDS to the commit gap."""
PROBE_INTERVAL_SECONDS = 30.0
"""Before the first probe of a catch-up. It doubles after each probe that finds no spare capacity."""

_MAX_PROBE_INTERVAL_SECONDS = 240.0
_PROBE_RATE_FACTOR = 1.5
"""Times `downlink_bytes_per_second`. One download cannot reach that rate on a slow link that honest relays saturate."""
_SLOW_PEER_SECONDS = 60.0
_INITIAL_PENALTY_SECONDS = 30.0
_DEADLINE_CHECK_SECONDS = 0.25
_LATENCY_MARGIN = 3
"""A relay may take this many times as long as this trainer's own last download without using up its grace."""
_PROGRESS_GRANULARITY = 2**15
"""A relay sees its progress only in whole TLS records of 16 KiB, and a lost packet delays the next record too."""
_MIN_CACHE_SIZE = 4 * 2**20
_MAX_CHAIN_BLOB_SIZE = 8 * 2**20
_LEASE_PATH = "/v1/upload-lease"


class RelayConfig(Section, frozen=True, kw_only=True):
    url: str
    """`https://HOST:PORT` at which the bank's other trainers reach this one."""
    peer_urls: tuple[str, ...]
    """The `url` of each trainer of the bank, spelled identically at all of them. It may include this one's."""
    listen_host: str | None = None
    """None: the host of `url`."""
    cache_size: PositiveCount | None = None
    """In bytes. None: a quarter of the model, at least 4 MiB."""


@dataclass(slots=True)
class _Source:
    """One way to obtain one blob."""

    peer: Endpoint | None
    """None: this trainer's own download."""
    is_cached_only: bool = False
    start_time: float = 0.0
    reported_size: int = 0
    progress_time: float = 0.0
    """When `reported_size` last rose."""
    is_overdue: bool = False
    is_running: bool = False


class Relay:
    """Fetches each blob through the trainer that its hash ranks first, and serves the blobs that rank this one."""

    def __init__(self, config: RelayConfig, client: StoreClient, member_id: str, model_size: int) -> None:
        for url in (config.url, *config.peer_urls):
            parse_url(url)
        self.cache = BlobCache(client, config.cache_size or max(_MIN_CACHE_SIZE, model_size // 4))
        self.is_catching_up = False
        self._slack_seconds: dict[str, float] = {}
        self._spent_grace_seconds: dict[str, float] = {}
        self._schedule_probe(PROBE_INTERVAL_SECONDS)
        self._config = config
        self._client = client
        self._member_id = member_id
        self._server = RelayServer(client, self.cache, get_bank(member_id))
        self._endpoints = {
            url: Endpoint(url, initial_penalty_seconds=_INITIAL_PENALTY_SECONDS)
            for url in (config.url, *config.peer_urls)
        }

    @contextlib.asynccontextmanager
    async def serve(self, credentials: Credentials) -> AsyncIterator[None]:
        host, port = parse_url(self._config.url)
        self._transport = Transport(self._client.tls_context, get_relay_dns_name(get_bank(self._member_id)))
        async with (
            contextlib.aclosing(self._transport),
            contextlib.aclosing(self.cache),
            self._server.listen(credentials, self._config.listen_host or host, port),
        ):
            yield

    async def fetch_blob(self, kind: BlobKind, name: str, size: int = _MAX_CHAIN_BLOB_SIZE) -> bytes:
        """Return a verified blob of at most `size` bytes."""
        is_bulk = kind is BlobKind.CHUNK or (kind is BlobKind.DELTA and self.is_catching_up)
        groups = [[_Source(peer)] for peer in self._rank_peers(name)]
        if self.cache.has_blob(kind, name) or not (is_bulk or groups):
            return await self.cache.get_blob(kind, name)
        groups.insert(0 if is_bulk else 1, self._list_cache_sources())
        tasks = [asyncio.create_task(self._fetch_from_any([*groups, [_Source(None)]], kind, name, size))]
        if not self.is_catching_up:
            self._schedule_probe(PROBE_INTERVAL_SECONDS)
        elif is_bulk:
            tasks.append(asyncio.create_task(self._probe_link(list(itertools.chain(*groups)), kind, name, size)))
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            data = (tasks[-1].result() if tasks[-1].done() else None) or await tasks[0]
        finally:
            await cancel_tasks(tasks)
        assert data is not None
        return data

    def _schedule_probe(self, interval: float) -> None:
        self._probe_interval, self._probe_time = interval, time.monotonic() + interval

    async def _probe_link(self, sources: list[_Source], kind: BlobKind, name: str, size: int) -> bytes | None:
        """If a probe is due, race `sources` with a brief own download. If that wins, skip their peers for a while."""
        await asyncio.sleep(_DEADLINE_CHECK_SECONDS)
        if time.monotonic() < self._probe_time or self.cache.has_blob(kind, name):
            return None
        self._schedule_probe(min(2 * self._probe_interval, _MAX_PROBE_INTERVAL_SECONDS))
        assert self._client.roster is not None
        min_rate = _PROBE_RATE_FACTOR * self._client.roster.parameters.downlink_bytes_per_second
        try:
            data = await asyncio.wait_for(self._client.get_blob(kind, name), size / min_rate + _DEADLINE_CHECK_SECONDS)
        except (VolaryError, TimeoutError):
            return None
        self._schedule_probe(PROBE_INTERVAL_SECONDS)
        for source in sources:
            if source.peer is not None and source.is_running:
                source.peer.slowness_end = time.monotonic() + _SLOW_PEER_SECONDS
                logger.info("relay failed", extra={"url": source.peer.url, "error": "slower than the own download"})
        return data

    async def fetch_cached_blob(self, kind: BlobKind, name: str, size: int) -> bytes | None:
        """Return the blob if any trainer of the bank has cached it or is downloading it.

        While trainers start, each reaches a different set of peers, so the first-ranked one may not be the downloader.
        """
        if self.cache.has_blob(kind, name):
            return await self.cache.get_blob(kind, name)
        return await self._fetch_from_any([self._list_cache_sources()], kind, name, size)

    @contextlib.asynccontextmanager
    async def reserve_uplink(self, is_store_starving: bool = False) -> AsyncIterator[None]:
        """Wait, for at most MAX_LEASE_WAIT_SECONDS, until no other trainer of the bank is uploading."""
        timeout = STARVING_LEASE_WAIT_SECONDS if is_store_starving else MAX_LEASE_WAIT_SECONDS
        async with contextlib.AsyncExitStack() as stack:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout):
                    stack.push_async_callback(self._release_lease, await self._acquire_lease())
            yield

    def _rank_peers(self, key: str) -> list[Endpoint]:
        """Return the peers without a penalty that rank before this trainer."""
        urls = rank_candidates(self._endpoints, key)
        return self._select_peers(urls[: urls.index(self._config.url)])

    def _select_peers(self, urls: Iterable[str]) -> list[Endpoint]:
        """Return the endpoints of `urls` that have no penalty."""
        peers = [self._endpoints[url] for url in urls]
        return [peer for peer in peers if max(peer.penalty_end, peer.slowness_end) <= time.monotonic()]

    def _list_cache_sources(self) -> list[_Source]:
        peers = self._select_peers(url for url in self._endpoints if url != self._config.url)
        return [_Source(peer, is_cached_only=True) for peer in peers]

    def _get_min_rate(self) -> float:
        """Return half the rate that the slowest link sustains per download, or half this trainer's own if lower."""
        assert self._client.roster is not None
        return min(self._client.roster.parameters.downlink_bytes_per_second, self.cache.bytes_per_second) / 2

    async def _fetch_from_any(self, groups: list[list[_Source]], kind: BlobKind, name: str, size: int) -> bytes | None:
        """Return the first verified result. A group starts once all earlier sources have failed or are overdue."""
        running: dict[asyncio.Task[bytes | None], _Source] = {}
        if not self.is_catching_up:
            self._slack_seconds.clear()
        try:
            data = None
            for group in groups:
                busy_peers = [source.peer for source in running.values()]
                for source in group:
                    now = source.start_time = source.progress_time = time.monotonic()
                    if source.peer is None or (source.peer not in busy_peers and source.peer.penalty_end <= now):
                        source.is_running = True
                        running[asyncio.create_task(self._fetch_from_source(source, kind, name, size))] = source
                if (data := await self._wait_for_sources(running)) is not None:
                    break
            for source in running.values():
                if source.peer is not None and source.is_overdue:
                    self._slack_seconds.pop(source.peer.url, None)
                    _record_failure(source.peer, TimeoutError("below the minimum rate"), source.start_time)
            return data
        finally:
            await cancel_tasks(running)

    async def _wait_for_sources(self, running: dict[asyncio.Task[bytes | None], _Source]) -> bytes | None:
        """Remove finished tasks from `running`. Return the first result, or None once the others are all overdue."""
        while not all(source.is_overdue for source in running.values()):
            done, _ = await asyncio.wait(running, timeout=_DEADLINE_CHECK_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                running.pop(task).is_running = False
                if (data := task.result()) is not None:
                    return data
            for source in running.values():
                source.is_overdue = time.monotonic() > self._compute_deadline(source)
        return None

    def _compute_deadline(self, source: _Source) -> float:
        """A reported size cannot be verified, so it must also keep rising."""
        if source.peer is None:
            return math.inf
        grace_seconds = GRACE_SECONDS * self._client.replicas.get_stall_timeout() / STALL_TIMEOUT_SECONDS
        due_time = min(source.progress_time, source.start_time + source.reported_size / self._get_min_rate())
        grace_seconds -= self._spent_grace_seconds.get(source.peer.url, 0.0)
        grace_seconds += _PROGRESS_GRANULARITY / self._get_min_rate()
        return due_time + grace_seconds + self._slack_seconds.get(source.peer.url, 0.0)

    async def _fetch_from_source(self, source: _Source, kind: BlobKind, name: str, size: int) -> bytes | None:
        """Return None if a peer fails. An error of the own download is raised."""
        if source.peer is None:
            return await self.cache.get_blob(kind, name)
        path = f"/v1/blobs/{kind}/{name}" + (f"?{CACHED_ONLY_QUERY}" if source.is_cached_only else "")
        request = Request("GET", path, wait_seconds=HOLD_SECONDS, max_size=size)
        store_failure_count = self._client.replicas.failure_count
        try:
            while isinstance(result := await self._send_request(source.peer.url, request), int):
                if min(result, size) > source.reported_size:
                    source.reported_size, source.progress_time = min(result, size), time.monotonic()
            verify_blob(kind, name, result)
        except VolaryError as error:
            reason = error.reason if isinstance(error, RefusalError) else None
            is_miss = source.is_cached_only and reason is Reason.NOT_FOUND
            is_shared_outage = (
                reason is Reason.UNAVAILABLE and self._client.replicas.failure_count > store_failure_count
            )
            if not is_shared_outage and (not is_miss or time.monotonic() - source.start_time > HOLD_SECONDS):
                self._slack_seconds.pop(source.peer.url, None)
                _record_failure(source.peer, error, source.start_time)
            return None
        source.peer.record_success()
        lead_seconds = len(result) / self._get_min_rate() - (time.monotonic() - source.start_time)
        self._spend_grace(source.peer.url, -lead_seconds - self._slack_seconds.get(source.peer.url, 0.0))
        self._add_slack(source.peer.url, lead_seconds)
        return result

    def _spend_grace(self, url: str, delay_seconds: float) -> None:
        delay_seconds -= _DEADLINE_CHECK_SECONDS + _LATENCY_MARGIN * self.cache.download_seconds
        spent_seconds = self._spent_grace_seconds.get(url, 0.0) + delay_seconds
        self._spent_grace_seconds[url] = min(max(0.0, spent_seconds), GRACE_SECONDS)

    def _add_slack(self, url: str, seconds: float) -> None:
        self._slack_seconds[url] = min(max(0.0, self._slack_seconds.get(url, 0.0) + seconds), MAX_SLACK_SECONDS)

    async def _send_request(self, url: str, request: Request) -> bytes | int:
        """Return the response body, or the relay's progress if it asks to repeat the request."""
        try:
            return await self._transport.send_request(url, request)
        except RefusalError as error:
            if error.reason is not Reason.RATE_LIMITED:
                raise
            await asyncio.sleep(0.01)
            return max(0, error.expected or 0)

    async def _acquire_lease(self) -> Endpoint | None:
        """Return the peer that granted the lease, or None if this trainer did."""
        request = Request("PUT", _LEASE_PATH, wait_seconds=HOLD_SECONDS, max_size=0)
        for endpoint in self._rank_peers(_LEASE_PATH):
            start_time = time.monotonic()
            try:
                while isinstance(await self._send_request(endpoint.url, request), int):
                    continue
            except VolaryError as error:
                _record_failure(endpoint, error, start_time)
            else:
                return endpoint
        while True:
            with contextlib.suppress(RefusalError):
                await self._server.lease.acquire_lease(self._member_id)
                return None

    async def _release_lease(self, endpoint: Endpoint | None) -> None:
        if endpoint is None:
            self._server.lease.release_lease(self._member_id)
            return
        with contextlib.suppress(VolaryError, TimeoutError):
            request = Request("DELETE", _LEASE_PATH, max_size=0)
            await asyncio.wait_for(self._transport.send_request(endpoint.url, request), HOLD_SECONDS)


def _record_failure(endpoint: Endpoint, error: Exception, start_time: float) -> None:
    """Skip a peer that wasted time or bytes for a while. One that failed at once is tried again for the next blob."""
    if isinstance(error, IntegrityError) or time.monotonic() - start_time > HOLD_SECONDS / 2:
        endpoint.record_failure()
    logger.info("relay failed", extra={"url": endpoint.url, "error": str(error)})
