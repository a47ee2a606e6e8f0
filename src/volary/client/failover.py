"""Choice of a replica, and repetition of a request until some replica answers it."""

import time
from collections.abc import Awaitable, Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import TypeVar

from volary.client.transport import STALL_TIMEOUT_SECONDS, StallError
from volary.protocol.errors import IntegrityError, Reason, RefusalError, UnavailableError, VolaryError
from volary.retry import SYSTEM_RANDOM, Backoff, add_jitter, is_transient

T = TypeVar("T")

_MAX_PENALTY_SECONDS = 600.0
_STALL_TIMEOUT_GROWTH = 1.5
_MAX_STALL_TIMEOUT_SECONDS = 20.0
_REPLICA_SPECIFIC_REASONS = frozenset({Reason.NOT_FOUND, Reason.NOT_RETAINED, Reason.NOT_A_MEMBER})
"""A replica that lags may give these while another serves the request."""


@dataclass(slots=True)
class Endpoint:
    url: str
    rank: float = field(default_factory=SYSTEM_RANDOM.random)
    initial_penalty_seconds: float = 60.0
    penalty_seconds: float = 0.0
    penalty_end: float = 0.0
    has_stalled: bool = False

    def record_failure(self, has_stalled: bool = False) -> None:
        self.has_stalled = has_stalled
        now = time.monotonic()
        if now >= self.penalty_end:
            self.penalty_seconds = min(2 * self.penalty_seconds or self.initial_penalty_seconds, _MAX_PENALTY_SECONDS)
        self.penalty_end = now + add_jitter(self.penalty_seconds)

    def get_sort_key(self, now: float) -> tuple[bool, bool, float]:
        """Among failed replicas, one that answered with an error costs less to try than one that stalled."""
        is_penalized = now < self.penalty_end
        return is_penalized, is_penalized and self.has_stalled, self.rank

    def record_success(self) -> None:
        self.penalty_seconds = self.penalty_end = 0.0


class ReplicaSet:
    """Prefers replicas in a fixed random order, which spreads clients and keeps each on its open connections.

    A replica that failed goes last until its penalty ends, so that clients return to it after a restart.
    """

    def __init__(self, urls: Iterable[str]) -> None:
        self.failure_count = 0
        self._endpoints: dict[str, Endpoint] = {}
        self.replace_urls(urls)

    @property
    def urls(self) -> tuple[str, ...]:
        return tuple(self._endpoints)

    def replace_urls(self, urls: Iterable[str], fallback_urls: Collection[str] = ()) -> None:
        self._endpoints = {url: self._endpoints.get(url) or Endpoint(url) for url in (*urls, *fallback_urls)}
        for url, endpoint in self._endpoints.items():
            endpoint.rank = endpoint.rank % 1 + (url in fallback_urls)

    def rank_endpoints(self) -> list[Endpoint]:
        now = time.monotonic()
        return sorted(self._endpoints.values(), key=lambda endpoint: endpoint.get_sort_key(now))

    async def call_any(
        self,
        attempt: Callable[[str, float], Awaitable[T]],
        timeout: float,
        get_progress: Callable[[], int] = int,
    ) -> T:
        """Return the first result of `attempt(url, stall_timeout)`.

        Raises a final refusal at once, a replica-specific error after every replica was tried, and UnavailableError
        once every replica was tried and `get_progress()` has not risen for `timeout` seconds.
        """
        backoff, progress, stall_timeout = Backoff(timeout), get_progress(), STALL_TIMEOUT_SECONDS
        while True:
            errors: dict[str, VolaryError] = {}
            endpoints = self.rank_endpoints()
            for endpoint in endpoints:
                try:
                    result = await attempt(endpoint.url, stall_timeout)
                except (UnavailableError, RefusalError, IntegrityError) as error:
                    errors[endpoint.url] = error
                    if isinstance(error, RefusalError) and error.reason is Reason.RATE_LIMITED:
                        break
                    if is_transient(error):
                        endpoint.record_failure(isinstance(error, StallError))
                        self.failure_count += 1
                    elif isinstance(error, RefusalError) and error.reason not in _REPLICA_SPECIFIC_REASONS:
                        raise
                    if isinstance(error, StallError):
                        stall_timeout = min(stall_timeout * _STALL_TIMEOUT_GROWTH, _MAX_STALL_TIMEOUT_SECONDS)
                else:
                    endpoint.record_success()
                    self._penalize_invalid_peers(errors)
                    return result
            if get_progress() > progress:
                progress = get_progress()
                backoff.reset()
            _raise_final_error(errors, len(endpoints), backoff.is_expired)
            await backoff.wait()

    def _penalize_invalid_peers(self, errors: dict[str, VolaryError]) -> None:
        for url, error in errors.items():
            if isinstance(error, IntegrityError) and url in self._endpoints:
                self._endpoints[url].record_failure()


def _raise_final_error(errors: dict[str, VolaryError], replica_count: int, is_expired: bool) -> None:
    """Raise the error that ends a call after one pass, which a busy replica may have ended early."""
    final_errors = [error for error in errors.values() if not is_transient(error)]
    if 2 * len(final_errors) >= replica_count:
        raise max(final_errors, key=lambda error: isinstance(error, RefusalError))
    if is_expired:
        causes = "; ".join(f"{url}: {error}" for url, error in errors.items())
        raise UnavailableError(f"no store replica served the request ({causes})") from list(errors.values())[-1]
