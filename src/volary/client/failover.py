"""The order in which a client tries the replicas, and the repetition of a `Race` until some replica answers."""

import asyncio
import contextlib
import math
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import Any, TypeVar

from volary.client.race import WAITING_WEIGHT, Attempt, Race, RaceRules
from volary.client.transfer_meter import TransferMeter, current_meter, get_server_id
from volary.client.transport import MIN_RESUMABLE_SIZE, STALL_TIMEOUT_SECONDS, HandshakeRefusedError, StallError
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.retry import SYSTEM_RANDOM, Backoff, add_jitter, is_transient

T = TypeVar("T")

MIN_HEDGE_DELAY_SECONDS = 2.5
SLOW_LINK_IDLE_SECONDS = 4.0
"""A congested link raises the stall timeout to tens of seconds, which a starving store cannot wait for."""

_MAX_HEDGE_DELAY_SECONDS = 15.0
_MIN_TIMED_DOWNLOAD_SIZE = 2**14
"""From this size, a download's duration lengthens the hedge delay."""
_TIMEOUT_HALF_LIFE_SECONDS = 30.0
_DURATION_HALF_LIFE_SECONDS = 120.0
_RESPONSE_TIME_MARGIN = 2.5
_INITIAL_BUSY_DELAY_SECONDS = 0.2
_MAX_PENALTY_SECONDS = 600.0
_RECONNECT_SPREAD_SECONDS = 6.0
"""After a refused handshake, a call that is not urgent waits up to this long, so that submits go first."""
_STALL_TIMEOUT_GROWTH = 1.5
_MAX_STALL_TIMEOUT_SECONDS = 20.0
_ABORT_TIMEOUT_FACTOR = 4
_PREFERRED_IDLE_SECONDS = 0.5
_MAX_REFUSED_HANDSHAKE_COUNT = 2
"""Per call and URL. A TCP proxy in front of a stopped replica can close a connection as late as a busy replica."""
_CONFIRMATION_COUNT = 2
"""At most one replica lies, so a refusal that this many give is true."""
_REPLICA_SPECIFIC_REASONS = frozenset({Reason.NOT_FOUND, Reason.NOT_RETAINED, Reason.NOT_A_MEMBER})
"""A replica that lags may give these while another serves the request."""


class _UnconfirmedError(UnavailableError):
    """The replica has answered, and the next one must be asked too."""


class _DuplicateServerError(_UnconfirmedError):
    """The replica has already given its error under another URL."""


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

    def __init__(self, urls: Iterable[str], leaves_busy_urls: bool = False) -> None:
        """Unless `leaves_busy_urls`, a server that stays busy ends a call, also while other URLs are untried."""
        self._leaves_busy_urls = leaves_busy_urls
        self.failure_count = 0
        self.is_link_slow = False
        self.get_majority_size: Callable[[], float] = lambda: math.inf
        """Of the roster's replicas. After a restore that omits some, that can be below half of the URLs."""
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
        rotation: int | None = None,
        send_padding: Callable[[str, int], Awaitable[None]] | None = None,
    ) -> T:
        """Return the first result of `attempt(url, stall_timeout)`.

        Raises a final refusal once two replicas give it, any other error once half of them do, and UnavailableError
        once every replica was tried and `get_progress()` has not risen for `timeout` seconds.
        With `is_urgent`, a failed replica goes last until another call has found that it works again.
        Calls with consecutive values of `rotation` start at different replicas among the equally good ones,
        and all clients with one value at the same.
        A call that uploads through a proxy needs `send_padding`, as in `RaceRules`.
        """
        backoff, progress = Backoff(timeout), get_progress()
        urls_by_server: dict[str, str] = {}

        async def call_url(url: str) -> T:
            try:
                return await repeat_while_busy(url)
            except (IntegrityError, RefusalError) as error:
                if not is_transient(error) and (first_url := urls_by_server.setdefault(get_server_id(url), url)) != url:
                    raise _DuplicateServerError(f"{error}, from the same replica as {first_url}") from error
                raise

        async def repeat_while_busy(url: str) -> T:
            busy_backoff = Backoff(timeout, _INITIAL_BUSY_DELAY_SECONDS, self.get_stall_timeout())
            meter, refused_count = current_meter.get(), 0
            while True:
                stall_timeout = self.get_stall_timeout()
                try:
                    return await attempt(url, self.get_abort_timeout())
                except (UnavailableError, RefusalError) as error:
                    if isinstance(error, StallError):
                        self._stall_timeout.add_sample(stall_timeout * _STALL_TIMEOUT_GROWTH)
                    refused_count += self._leaves_busy_urls and isinstance(error, HandshakeRefusedError)
                    is_busy = _is_busy(error) and refused_count <= _MAX_REFUSED_HANDSHAKE_COUNT
                    if is_transient(error) and not (is_busy or isinstance(error, _UnconfirmedError)):
                        self._record_failure(url, isinstance(error, StallError))
                    if not is_busy or backoff.is_expired:
                        raise
                    must_yield = isinstance(error, HandshakeRefusedError) and not is_urgent
                meter.is_backing_off = True
                if must_yield:
                    await asyncio.sleep(SYSTEM_RANDOM.uniform(0, min(timeout, _RECONNECT_SPREAD_SECONDS)))
                await busy_backoff.wait()
                meter.is_backing_off = False

        rules = RaceRules(
            get_stall_timeout=self.get_stall_timeout,
            max_idle_seconds=SLOW_LINK_IDLE_SECONDS if self.is_link_slow else math.inf,
            hedge_delay=max(MIN_HEDGE_DELAY_SECONDS, 2 * self._call_duration.get_value()),
            is_final=self._ends_pass,
            may_retry=lambda error: is_transient(error) and not self._ends_pass([error]),
            on_timeout=self._record_timeout,
            send_padding=send_padding,
        )
        async with contextlib.aclosing(Race(call_url, rules)) as race:
            while True:
                urls_by_server.clear()
                endpoints = _rotate_best_endpoints(self.rank_endpoints(is_urgent), rotation)
                if winner := await race.run_pass([endpoint.url for endpoint in endpoints], backoff.is_expired):
                    self._record_result(race, winner, get_progress())
                    return winner.task.result()
                if refusal := _find_confirmed_refusal(race.errors.values()):
                    raise refusal
                if get_progress() > progress:
                    progress = get_progress()
                    backoff.reset()
                self._raise_final_error(race, backoff.is_expired)
                await backoff.wait()

    async def call_confirmed(
        self, attempt: Callable[[str, float], Awaitable[T]], timeout: float, is_write: bool = False
    ) -> T:
        """Like `call_any`, for an unsigned answer. Return the one that two replicas give, or the only one of all.

        With `is_write`, another replica's refusal contradicts the only answer, since it has not seen the write.
        A replica that limits the rate is asked again until `timeout`.
        """
        if len(self._endpoints) <= _CONFIRMATION_COUNT:
            return await self.call_any(attempt, timeout)
        backoff, results, errors = Backoff(timeout), dict[str, T](), dict[str, VolaryError]()

        async def confirm_result(url: str, stall_timeout: float) -> T:
            try:
                result = await attempt(url, stall_timeout)
            except RefusalError as error:
                errors[get_server_id(url)] = error
                raise
            results[get_server_id(url)] = result
            if list(results.values()).count(result) < _CONFIRMATION_COUNT:
                raise _UnconfirmedError("no other replica has given this answer")
            return result

        while True:
            results.clear()
            errors.clear()
            try:
                return await self.call_any(confirm_result, 0.0)
            except UnavailableError:
                refusals = [error for name, error in errors.items() if name not in results]
                must_wait = any(map(_is_busy, refusals)) and not backoff.is_expired
                if len(results) == 1 and not must_wait and not (is_write and refusals):
                    return results.popitem()[1]
                if backoff.is_expired:
                    raise
            await backoff.wait()

    async def call_preferred(
        self, attempt: Callable[[str, float], Awaitable[T]], get_rank: Callable[[T], float], timeout: float
    ) -> T:
        """Like `call_any`, for a read that outdated replicas answer too.

        Returns the first result whose `get_rank` is 0. Failing that, returns the lowest-ranked one of all replicas.
        """
        backoff, outdated_results = Backoff(timeout), list[T]()

        async def call_url(url: str) -> T:
            if get_rank(result := await attempt(url, self.get_abort_timeout())):
                outdated_results.append(result)
                raise UnavailableError("the replica is outdated")
            return result

        rules = RaceRules(
            get_stall_timeout=self.get_stall_timeout,
            max_idle_seconds=_PREFERRED_IDLE_SECONDS,
            hedge_delay=MIN_HEDGE_DELAY_SECONDS,
            on_timeout=self._record_timeout,
        )
        async with contextlib.aclosing(Race(call_url, rules)) as race:
            while not (winner := await race.run_pass([item.url for item in self.rank_endpoints()], is_last=True)):
                if outdated_results:
                    return min(outdated_results, key=get_rank)
                self._raise_final_error(race, backoff.is_expired)
                await backoff.wait()
            return winner.task.result()

    def demote_preferred(self) -> None:
        """Let later calls start elsewhere, after the unsigned hints of the preferred replica have led to a failure."""
        for endpoint in self.rank_endpoints()[:1]:
            endpoint.record_failure()

    def get_stall_timeout(self) -> float:
        """Return the time without progress after which a call also starts at the next replica."""
        return max(STALL_TIMEOUT_SECONDS, min(self._stall_timeout.get_value(), _MAX_STALL_TIMEOUT_SECONDS))

    def get_abort_timeout(self) -> float:
        """Return the time without progress that closes a connection. It is longer if a race can go on meanwhile."""
        is_raced = len(self._endpoints) > 1 and current_meter.get(TransferMeter()).is_raced
        return self.get_stall_timeout() * (_ABORT_TIMEOUT_FACTOR if is_raced else 1)

    def _ends_pass(self, errors: Collection[VolaryError]) -> bool:
        return bool(_find_confirmed_refusal(errors)) or (not self._leaves_busy_urls and any(map(_is_busy, errors)))

    def _record_failure(self, url: str, has_stalled: bool) -> None:
        self.failure_count += 1
        if url in self._endpoints:
            self._endpoints[url].record_failure(has_stalled)

    def _record_timeout(self, attempt: Attempt[Any]) -> None:
        """Later attempts wait longer, so the duplicates that an overloaded store receives become rarer."""
        self._stall_timeout.add_sample(attempt.stall_timeout * _STALL_TIMEOUT_GROWTH)
        self._record_failure(attempt.url, has_stalled=True)

    def _record_result(self, race: Race[T], winner: Attempt[T], progress: int) -> None:
        slow_urls = race.slow_urls - {winner.url} if winner.url != race.first_url else set()
        for attempt in race.list_outrun_attempts(winner):
            if attempt.is_stalled:
                self._record_failure(attempt.url, has_stalled=True)
            else:
                slow_urls.add(attempt.url)
        for url, endpoint in self._endpoints.items():
            if url == winner.url:
                endpoint.record_success()
            elif url in slow_urls:
                endpoint.record_slowness()
            elif isinstance(error := race.errors.get(url), IntegrityError) or (error and _is_final_refusal(error)):
                endpoint.record_failure()
        if not winner.meter.is_held:
            seconds = time.monotonic() - winner.start_time
            if winner.meter.get_size() >= MIN_RESUMABLE_SIZE or progress >= _MIN_TIMED_DOWNLOAD_SIZE:
                self._call_duration.add_sample(min(seconds, _MAX_HEDGE_DELAY_SECONDS / 2))
            else:  # The time was the replica's, not the link's.
                self._call_duration.add_sample(min(WAITING_WEIGHT * seconds, _MAX_HEDGE_DELAY_SECONDS / 2))
                self._stall_timeout.add_sample(_RESPONSE_TIME_MARGIN * min(seconds, STALL_TIMEOUT_SECONDS))

    def _raise_final_error(self, race: Race[T], is_expired: bool) -> None:
        """Raise the error that ends a call after one pass, which a busy replica may have ended early."""
        if not self._endpoints:
            raise UnavailableError("the roster has removed every URL during the call")
        errors: dict[str, VolaryError] = race.errors | {
            attempt.url: StallError(f"no progress for {attempt.stall_timeout:.1f} s") for attempt in race.attempts
        }
        duplicate_count = sum(isinstance(error, _DuplicateServerError) for error in errors.values())
        replica_count = len(self._endpoints) - self._count_blocked_urls(errors) - duplicate_count
        for group in _group_equal_errors(error for error in errors.values() if not is_transient(error))[:1]:
            if len(group) >= min(self.get_majority_size(), replica_count / 2):
                raise group[0]
        if is_expired:
            causes = "; ".join(f"{url}: {error}" for url, error in errors.items())
            raise UnavailableError(f"no store replica served the request ({causes})") from list(errors.values())[-1]

    def _count_blocked_urls(self, errors: dict[str, VolaryError]) -> int:
        """Count the fallback URLs that this client has never reached. Behind forwarders, a firewall may block all."""
        return sum(
            endpoint.is_fallback and not endpoint.has_succeeded and isinstance(errors.get(url), UnavailableError)
            for url, endpoint in self._endpoints.items()
        )


def _rotate_best_endpoints(endpoints: list[Endpoint], rotation: int | None) -> list[Endpoint]:
    if rotation is None:
        return endpoints
    now = time.monotonic()
    # A fallback URL has a rank of 1 or more.
    tiers = [(endpoint.get_sort_key(now, is_urgent=False)[:-1], endpoint.rank >= 1) for endpoint in endpoints]
    best_count = sum(tier == tiers[0] for tier in tiers)
    offset = rotation % max(1, best_count)
    best_endpoints = sorted(endpoints[:best_count], key=lambda endpoint: endpoint.url)
    return best_endpoints[offset:] + best_endpoints[:offset] + endpoints[best_count:]


def _group_equal_errors(errors: Iterable[VolaryError]) -> list[list[VolaryError]]:
    """Return the largest group first, and among equally large ones the refusals."""
    groups: defaultdict[object, list[VolaryError]] = defaultdict(list)
    for error in errors:
        if not isinstance(error, RefusalError):
            groups[None].append(error)
        else:
            groups[Reason.NOT_FOUND if error.reason is Reason.NOT_RETAINED else error.reason, error.expected].append(
                error
            )
    return sorted(groups.values(), key=lambda group: (-len(group), not isinstance(group[0], RefusalError)))


def _find_confirmed_refusal(errors: Iterable[VolaryError]) -> VolaryError | None:
    groups = _group_equal_errors(filter(_is_final_refusal, errors))
    return groups[0][0] if groups and len(groups[0]) >= _CONFIRMATION_COUNT else None


def _is_busy(error: VolaryError) -> bool:
    is_rate_limited = isinstance(error, RefusalError) and error.reason is Reason.RATE_LIMITED
    return is_rate_limited or isinstance(error, HandshakeRefusedError)


def _is_final_refusal(error: VolaryError) -> bool:
    return isinstance(error, RefusalError) and not (is_transient(error) or error.reason in _REPLICA_SPECIFIC_REASONS)
