"""Choice of a replica, and repetition of a request until some replica answers it."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from volary.client.hedging import run_hedged
from volary.client.liveness import LivenessCheck, UnresponsiveError
from volary.client.transport import MIN_RESUMABLE_SIZE, STALL_TIMEOUT_SECONDS, HandshakeRefusedError, StallError
from volary.concurrency import cancel_tasks
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.retry import SYSTEM_RANDOM, Backoff, add_jitter, is_transient

T = TypeVar("T")

MIN_HEDGE_DELAY_SECONDS = 2.5

_MAX_HEDGE_DELAY_SECONDS = 15.0
_MIN_TIMED_DOWNLOAD_SIZE = 2**14
"""From this size, a download's duration lengthens the hedge delay."""
_TIMEOUT_HALF_LIFE_SECONDS = 30.0
_DURATION_HALF_LIFE_SECONDS = 120.0
_RESPONSE_TIME_MARGIN = 2.5
_INITIAL_BUSY_DELAY_SECONDS = 0.2
_MAX_PENALTY_SECONDS = 600.0
_RECONNECT_SPREAD_SECONDS = 20.0
"""When most replicas refuse handshakes, calls that are not urgent wait up to this long, so that submits go first."""
_STALL_TIMEOUT_GROWTH = 1.5
_MAX_STALL_TIMEOUT_SECONDS = 20.0
_RACE_DELAY_SECONDS = 0.5
_MAX_RACE_STALL_TIMEOUT_SECONDS = 8.0
_REPLICA_SPECIFIC_REASONS = frozenset({Reason.NOT_FOUND, Reason.NOT_RETAINED, Reason.NOT_A_MEMBER})
"""A replica that lags may give these while another serves the request."""


@dataclass(slots=True)
class _DecayingMaximum:
    half_life_seconds: float
    _value: float = 0.0
    _time: float = 0.0

    def get_value(self) -> float:
        return self._value * math.pow(0.5, (time.monotonic() - self._time) / self.half_life_seconds)

    def add_sample(self, value: float) -> None:
        self._value, self._time = max(value, self.get_value()), time.monotonic()


@dataclass(slots=True)
class Endpoint:
    url: str
    rank: float = field(default_factory=SYSTEM_RANDOM.random)
    initial_penalty_seconds: float = 60.0
    penalty_seconds: float = 0.0
    penalty_end: float = 0.0
    has_stalled: bool = False
    is_fallback: bool = False
    has_succeeded: bool = False
    slowness_end: float = 0.0
    """Until then it counts as slow. No success ends that, since small requests succeed at a slow replica."""

    def record_failure(self, has_stalled: bool = False) -> None:
        self.has_stalled = has_stalled
        now = time.monotonic()
        if now >= self.penalty_end:
            self.penalty_seconds = min(2 * self.penalty_seconds or self.initial_penalty_seconds, _MAX_PENALTY_SECONDS)
        self.penalty_end = now + add_jitter(self.penalty_seconds)

    def is_stalled(self) -> bool:
        return self.has_stalled and self.penalty_end > time.monotonic()

    def record_slowness(self) -> None:
        self.slowness_end = time.monotonic() + add_jitter(_MAX_PENALTY_SECONDS)

    def get_sort_key(self, now: float, is_urgent: bool) -> tuple[bool, bool, float, float]:
        """Among failed replicas, one that answered with an error costs less to try than one that stalled."""
        is_penalized = self.penalty_end > (0.0 if is_urgent else now)
        return is_penalized, is_penalized and self.has_stalled, max(now, self.slowness_end), self.rank

    def record_success(self) -> None:
        self.penalty_seconds = self.penalty_end = 0.0
        self.has_succeeded = True


class ReplicaSet:
    """Prefers replicas in a fixed random order, which spreads clients and keeps each on its open connections.

    A replica that failed goes last until its penalty ends, so that clients return to it after a restart.
    Timeouts carry over from one call to the next, so that a client backs off from an overloaded store.
    """

    def __init__(self, urls: Iterable[str]) -> None:
        self.failure_count = 0
        self.liveness_check: LivenessCheck | None = None
        self._endpoints: dict[str, Endpoint] = {}
        self._stall_timeout = _DecayingMaximum(_TIMEOUT_HALF_LIFE_SECONDS)
        self._call_duration = _DecayingMaximum(_DURATION_HALF_LIFE_SECONDS)
        self.replace_urls(urls)

    @property
    def urls(self) -> tuple[str, ...]:
        return tuple(self._endpoints)

    def replace_urls(self, urls: Iterable[str], fallback_urls: Collection[str] = ()) -> None:
        self._endpoints = {url: self._endpoints.get(url) or Endpoint(url) for url in (*urls, *fallback_urls)}
        for url, endpoint in self._endpoints.items():
            endpoint.is_fallback = url in fallback_urls
            endpoint.rank = endpoint.rank % 1 + endpoint.is_fallback

    def rank_endpoints(self, is_urgent: bool = False) -> list[Endpoint]:
        now = time.monotonic()
        return sorted(self._endpoints.values(), key=lambda endpoint: endpoint.get_sort_key(now, is_urgent))

    async def call_any(
        self,
        attempt: Callable[[str, float], Awaitable[T]],
        timeout: float,
        get_progress: Callable[[], int] = int,
        is_urgent: bool = False,
        rotation: int = 0,
    ) -> T:
        """Return the first result of `attempt(url, stall_timeout)`.

        Raises a final refusal at once, a replica-specific error after every replica was tried, and UnavailableError
        once every replica was tried and `get_progress()` has not risen for `timeout` seconds.
        With `is_urgent`, a failed replica goes last until another call has found that it works again.
        Calls with consecutive values of `rotation` start at different replicas among the equally good ones.
        """
        backoff, progress, may_wait = Backoff(timeout), get_progress(), not is_urgent

        async def call_endpoint(endpoint: Endpoint) -> T:
            busy_backoff = Backoff(timeout, _INITIAL_BUSY_DELAY_SECONDS, self.get_stall_timeout())
            while True:
                stall_timeout = self.get_stall_timeout()
                try:
                    call = attempt(endpoint.url, stall_timeout)
                    if self.liveness_check is not None:
                        call = self.liveness_check.watch_call(call, endpoint.url, self.urls, self._record_stall)
                    return await call
                except (UnavailableError, RefusalError) as error:
                    if isinstance(error, StallError):
                        self._stall_timeout.add_sample(stall_timeout * _STALL_TIMEOUT_GROWTH)
                    if is_transient(error) and not _is_busy(error):
                        endpoint.record_failure(isinstance(error, StallError | UnresponsiveError))
                        self.failure_count += 1
                    if not _is_busy(error) or backoff.is_expired:
                        raise
                await busy_backoff.wait()

        while True:
            errors: dict[str, VolaryError] = {}
            endpoints = _rotate_best_endpoints(self.rank_endpoints(is_urgent), rotation)
            for index, endpoint in enumerate(endpoints):
                try:
                    result = await self._call_hedged(
                        call_endpoint, endpoint, endpoints[index + 1 :] + endpoints[:index], get_progress
                    )
                except (UnavailableError, RefusalError, IntegrityError) as error:
                    errors[endpoint.url] = error
                    # Other calls and probes may have found more stalled replicas meanwhile.
                    endpoints[index + 1 :] = sorted(endpoints[index + 1 :], key=Endpoint.is_stalled)
                    if _is_busy(error):
                        break
                    refusal_count = sum(isinstance(other, HandshakeRefusedError) for other in errors.values())
                    if may_wait and 2 * refusal_count > len(endpoints):
                        may_wait = False
                        await asyncio.sleep(SYSTEM_RANDOM.uniform(0, min(timeout, _RECONNECT_SPREAD_SECONDS)))
                    if isinstance(error, RefusalError) and not (
                        is_transient(error) or error.reason in _REPLICA_SPECIFIC_REASONS
                    ):
                        raise
                else:
                    self._penalize_invalid_peers(errors)
                    return result
            if get_progress() > progress:
                progress = get_progress()
                backoff.reset()
            _raise_final_error(errors, len(endpoints) - self._count_blocked_urls(errors), backoff.is_expired)
            await backoff.wait()

    async def call_preferred(
        self, attempt: Callable[[str, float], Awaitable[T]], get_rank: Callable[[T], float], timeout: float
    ) -> T:
        """Like `call_any`, for a read that outdated replicas answer too.

        Returns the first result whose `get_rank` is 0. Failing that, returns the lowest-ranked one of all replicas.
        """
        backoff = Backoff(timeout)
        while True:
            results, errors = await self._race_endpoints(attempt, get_rank)
            if results:
                return min(results, key=get_rank)
            if any(isinstance(error, StallError) for error in errors.values()):
                stall_timeout = min(self.get_stall_timeout() * _STALL_TIMEOUT_GROWTH, _MAX_RACE_STALL_TIMEOUT_SECONDS)
                self._stall_timeout.add_sample(stall_timeout)
            _raise_final_error(errors, len(errors) - self._count_blocked_urls(errors), backoff.is_expired)
            await backoff.wait()

    async def _race_endpoints(
        self, attempt: Callable[[str, float], Awaitable[T]], get_rank: Callable[[T], float]
    ) -> tuple[list[T], dict[str, VolaryError]]:
        """Start the next attempt when one ends or after a short delay, so that stall timeouts overlap."""
        results: list[T] = []
        errors: dict[str, VolaryError] = {}

        async def call_endpoint(endpoint: Endpoint) -> None:
            try:
                results.append(await attempt(endpoint.url, self.get_stall_timeout()))
            except (UnavailableError, RefusalError, IntegrityError) as error:
                errors[endpoint.url] = error

        endpoints, running = self.rank_endpoints(), set[asyncio.Task[None]]()
        try:
            while (endpoints or running) and all(map(get_rank, results)):
                if endpoints:
                    running.add(asyncio.create_task(call_endpoint(endpoints.pop(0))))
                done, running = await asyncio.wait(running, timeout=_RACE_DELAY_SECONDS, return_when="FIRST_COMPLETED")
                await asyncio.gather(*done)
        finally:
            await cancel_tasks(running)
        return results, errors

    def _record_stall(self, url: str) -> None:
        if url in self._endpoints:
            self._endpoints[url].record_failure(has_stalled=True)

    def get_stall_timeout(self) -> float:
        return max(STALL_TIMEOUT_SECONDS, min(self._stall_timeout.get_value(), _MAX_STALL_TIMEOUT_SECONDS))

    async def _call_hedged(
        self,
        call: Callable[[Endpoint], Coroutine[Any, Any, T]],
        endpoint: Endpoint,
        alternatives: list[Endpoint],
        get_progress: Callable[[], int],
    ) -> T:
        """Only a call that takes twice as long as the recent ones is hedged, so slow links and overload cause few."""
        delay = max(MIN_HEDGE_DELAY_SECONDS, 2 * self._call_duration.get_value())
        silent_urls = set[str]()

        def record_silence(silent_endpoint: Endpoint) -> None:
            silent_urls.add(silent_endpoint.url)
            silent_endpoint.record_failure(has_stalled=True)
            self.failure_count += 1

        finished = await run_hedged(call, endpoint, alternatives, delay, record_silence)
        if finished.target is not endpoint and endpoint.url not in silent_urls:
            endpoint.record_slowness()
        result = finished.task.result()
        if not finished.meter.is_held:
            seconds = time.monotonic() - finished.start_time
            if finished.meter.get_size() >= MIN_RESUMABLE_SIZE or get_progress() >= _MIN_TIMED_DOWNLOAD_SIZE:
                self._call_duration.add_sample(min(seconds, _MAX_HEDGE_DELAY_SECONDS / 2))
            else:  # The time was the replica's, not the link's.
                self._stall_timeout.add_sample(_RESPONSE_TIME_MARGIN * min(seconds, STALL_TIMEOUT_SECONDS))
        finished.target.record_success()
        return result

    def _count_blocked_urls(self, errors: dict[str, VolaryError]) -> int:
        """Count the fallback URLs that this client has never reached. Behind forwarders, a firewall may block all."""
        return sum(
            endpoint.is_fallback and not endpoint.has_succeeded and isinstance(errors.get(url), UnavailableError)
            for url, endpoint in self._endpoints.items()
        )

    def _penalize_invalid_peers(self, errors: dict[str, VolaryError]) -> None:
        for url, error in errors.items():
            if isinstance(error, IntegrityError) and url in self._endpoints:
                self._endpoints[url].record_failure()


def _rotate_best_endpoints(endpoints: list[Endpoint], rotation: int) -> list[Endpoint]:
    now = time.monotonic()
    # A fallback URL has a rank of 1 or more.
    tiers = [(endpoint.get_sort_key(now, is_urgent=False)[:-1], endpoint.rank >= 1) for endpoint in endpoints]
    best_count = sum(tier == tiers[0] for tier in tiers)
    offset = rotation % max(1, best_count)
    return endpoints[offset:best_count] + endpoints[:offset] + endpoints[best_count:]


def _is_busy(error: VolaryError) -> bool:
    return isinstance(error, RefusalError) and error.reason is Reason.RATE_LIMITED


def _raise_final_error(errors: dict[str, VolaryError], replica_count: int, is_expired: bool) -> None:
    """Raise the error that ends a call after one pass, which a busy replica may have ended early."""
    final_errors = [error for error in errors.values() if not is_transient(error)]
    if final_errors and 2 * len(final_errors) >= replica_count:
        raise max(final_errors, key=lambda error: isinstance(error, RefusalError))
    if is_expired:
        causes = "; ".join(f"{url}: {error}" for url, error in errors.items())
        raise UnavailableError(f"no store replica served the request ({causes})") from list(errors.values())[-1]
