"""The failover policy: a call that is overdue at one replica also starts at the next (journal/failover-policy.md).

Invariant: a race cancels an attempt only for another that has finished or transfers MIN_SPEEDUP times as fast, never
for its duration. A client cannot tell a faulty replica from its own slow link or an overloaded store, but in those two
cases no other replica does better, so the attempt keeps its connection, its bytes and its position in the queue.
"""

import asyncio
import contextvars
import itertools
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Coroutine, Iterable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from volary.client import transfer_meter
from volary.client.transfer_meter import TransferMeter, current_meter
from volary.concurrency import cancel_tasks
from volary.protocol.errors import IntegrityError, RefusalError, UnavailableError, VolaryError
from volary.retry import is_transient

T = TypeVar("T")

TRIAL_SECONDS = 1.5
"""Two attempts transfer side by side for this long, after which one is cancelled."""
MIN_SPEEDUP = 4
MAX_BUFFERED_SECONDS = 20.0
"""A proxied upload that ends sooner gets no trial, which would take the bandwidth of a slow bank's other uploads."""
PADDING_SIZE = 2**17

_SAMPLE_COUNT = 4
"""Per timeout. Samples are counted instead of seconds, so a process that was itself suspended blames no replica."""
_MAX_SAMPLE_SECONDS = 5.0
_MIN_BYTES_PER_SECOND = 1600
_PACED_SLICE_SIZE = 48 * 1024
"""A download that arrives in whole slices waits for the replica's rate limit, not for a slow link."""
WAITING_WEIGHT = 0.2
"""An attempt that waits is probably queued at an overloaded store, where a second one would add to the load."""
_SETUP_SIZE = 8 * 1024
"""An attempt that has transferred more is past its handshake and the replica's time to the first byte."""
_MIN_TRIAL_SIZE = 32 * 1024
_TLS_RECORD_SIZE = 2**14
RETRY_SECONDS = 2.0
"""A URL that has failed is tried again after this while other attempts run. The delay doubles up to the maximum."""
_MAX_RETRY_SECONDS = 10.0


class _LostTrialError(Exception):
    """The padding was not faster than the proxied upload."""


class Attempt(Generic[T]):
    def __init__(self, url: str, call: Coroutine[Any, Any, T], stall_timeout: float) -> None:
        self.url = url
        self.stall_timeout = stall_timeout
        self.meter = TransferMeter(is_raced=True)
        self.start_time = self.window_start_time = time.monotonic()
        self.size = self.window_start_size = self.trial_size = 0
        self.transfer_seconds = 0.0
        """Since `window_start_time`, with the time in which it waited discounted."""
        self.is_stalled = self.is_timed_out = self.is_unreachable = False
        self.is_silent = True
        self.is_waiting = False
        """In the last sample, it transferred next to nothing."""
        self._poll_count = 0
        self._idle_seconds = self._silent_seconds = 0.0
        context = contextvars.copy_context()
        context.run(current_meter.set, self.meter)
        self.task = asyncio.create_task(call, context=context)

    def sample_progress(self, seconds: float, max_idle_seconds: float) -> None:
        meter, was_held = self.meter, self.meter.hold_end > time.monotonic() - seconds / 2
        gain, has_polled = meter.get_size() - self.size, meter.poll_count != self._poll_count
        self.size, self.trial_size, self._poll_count = self.size + gain, self.trial_size + gain, meter.poll_count
        self.is_silent = meter.is_silent()
        self._silent_seconds = self._silent_seconds + seconds if self.is_silent else 0.0
        is_alive = gain or has_polled or was_held or meter.is_backing_off
        self._idle_seconds = 0.0 if is_alive else self._idle_seconds + seconds
        self.is_timed_out = self._idle_seconds >= self.stall_timeout
        self.is_unreachable = self._silent_seconds >= transfer_meter.SILENCE_SECONDS
        self.is_stalled = self.is_timed_out or self.is_unreachable or self._idle_seconds >= max_idle_seconds
        self.is_waiting = gain < _MIN_BYTES_PER_SECOND * seconds and not meter.buffered_size
        is_paced = meter.is_download and gain >= _PACED_SLICE_SIZE
        if meter.buffered_size:
            self.transfer_seconds += seconds
        elif not was_held:
            self.transfer_seconds += seconds * (WAITING_WEIGHT if is_paced or self.is_waiting else 1)

    def restart_window(self) -> float:
        """Return an upper bound on the bytes per second since the last call."""
        now = time.monotonic()
        rate = (self.size - self.window_start_size + _TLS_RECORD_SIZE) / (now - self.window_start_time)
        self.window_start_time, self.window_start_size, self.transfer_seconds = now, self.size, 0.0
        return rate


@dataclass(frozen=True, kw_only=True)
class RaceRules:
    get_stall_timeout: Callable[[], float]
    """An attempt without any progress for this long has timed out. It continues, but no longer prolongs a pass."""
    max_idle_seconds: float = math.inf
    """An attempt has stalled, so that the next one starts, after this or its timeout, whichever is shorter."""
    hedge_delay: float
    """An attempt that has transferred for this long is overdue. It doubles with each trial."""
    is_final: Callable[[Collection[VolaryError]], bool] = lambda _: False
    """Whether, after these errors, no other replica would answer differently."""
    may_retry: Callable[[VolaryError], bool] = lambda _: False
    """Whether a URL with this error is tried again during the pass, which another replica can prolong."""
    on_timeout: Callable[[Attempt[Any]], None] = lambda _: None
    send_padding: Callable[[str, int], Awaitable[None]] | None = None
    """Measures a replica in place of a proxied upload, whose bytes a cancellation would not save."""


class Race(Generic[T]):
    """The attempts of one call. Those that have timed out continue from one `run_pass` to the next, until `aclose`."""

    def __init__(self, call: Callable[[str], Coroutine[Any, Any, T]], rules: RaceRules) -> None:
        self.attempts: list[Attempt[T]] = []
        """The running ones, oldest first."""
        self.errors: dict[str, VolaryError] = {}
        """Of the last pass, by URL."""
        self.slow_urls: set[str] = set()
        """An attempt there has lost a trial."""
        self.first_url: str | None = None
        self._call = call
        self._rules = rules
        self._hedge_delay = rules.hedge_delay
        self._trial_seconds = 0.0
        self._untried_urls: deque[str] = deque()
        self._retry_times: dict[str, float] = {}
        self._retry_seconds = RETRY_SECONDS

    async def aclose(self) -> None:
        await cancel_tasks(attempt.task for attempt in self.attempts)

    async def run_pass(self, urls: Iterable[str], is_last: bool) -> Attempt[T] | None:
        """Return the attempt that has succeeded, or None after a final error or once all have failed or timed out.

        Unless the pass `is_last`, an unreachable host does not delay the retry of a transient error.
        """
        running_urls = {attempt.url for attempt in self.attempts}
        self.errors, self._untried_urls = {}, deque(url for url in urls if url not in running_urls)
        self._retry_times.clear()
        if self.attempts and not self._untried_urls:
            await self._wait_and_sample()
        while True:
            if winner := await self._collect_results():
                return winner
            live = [attempt for attempt in self.attempts if not attempt.is_stalled]
            if all(item.is_waiting for item in live) and self._rules.is_final(self.errors.values()):
                return None
            can_retry = not is_last and any(map(is_transient, self.errors.values()))
            is_ended = all(item.is_timed_out or (can_retry and item.is_unreachable) for item in self.attempts)
            if is_ended and not self._untried_urls:
                return None
            if self._untried_urls and (not live or all(item.transfer_seconds >= self._hedge_delay for item in live)):
                self._start_attempt(live)
            elif not is_last:
                self._retry_failed_url()
            await self._wait_and_sample()

    async def _collect_results(self) -> Attempt[T] | None:
        while attempt := next((attempt for attempt in self.attempts if attempt.task.done()), None):
            try:
                attempt.task.result()
            except (UnavailableError, RefusalError, IntegrityError) as error:
                self.errors[attempt.url] = error
                if self._rules.may_retry(error):
                    self._retry_times[attempt.url] = time.monotonic() + self._retry_seconds
                self.attempts.remove(attempt)
            except _LostTrialError:
                await self._cancel_loser(attempt)
            else:
                return attempt
        return None

    def _retry_failed_url(self) -> None:
        """Only beside attempts that wait or are overdue, since a slow link cannot afford a second transfer."""
        url = min(self._retry_times, key=self._retry_times.__getitem__, default=None)
        if url is None or self._retry_times[url] > time.monotonic():
            return
        if all(item.is_waiting and not item.meter.is_holding() for item in self.attempts):
            del self._retry_times[url]
            self._retry_seconds = min(2 * self._retry_seconds, _MAX_RETRY_SECONDS)
            self.attempts.append(Attempt(url, self._call(url), self._rules.get_stall_timeout()))
        elif not self._untried_urls and all(item.transfer_seconds >= self._hedge_delay for item in self.attempts):
            del self._retry_times[url]
            self._untried_urls.append(url)

    def _start_attempt(self, live: list[Attempt[T]]) -> None:
        rates = {attempt: attempt.restart_window() for attempt in live or self.attempts}
        rival = next((attempt for attempt in rates if attempt.meter.buffered_size and self._rules.send_padding), None)
        if live and rival and rival.meter.buffered_size - rival.size <= MAX_BUFFERED_SECONDS * rates[rival]:
            return
        self._hedge_delay *= 2 if live else 1
        url = self._untried_urls.popleft()
        self.first_url = self.first_url or url
        call = self._challenge_upload(url, rival, rates[rival]) if rival else self._call(url)
        self.attempts.append(Attempt(url, call, self._rules.get_stall_timeout()))

    async def _challenge_upload(self, url: str, rival: Attempt[T], rival_rate: float) -> T:
        """Upload a second time only if `url` answers while `rival` stalls, or takes padding so fast that it pays."""
        assert self._rules.send_padding is not None
        await self._rules.send_padding(url, 0)
        if rival in self.attempts and not rival.is_stalled:
            speedup = max(MIN_SPEEDUP, rival.meter.buffered_size / max(1, rival.meter.buffered_size - rival.size))
            try:
                async with asyncio.timeout(PADDING_SIZE / (speedup * rival_rate)):
                    await self._rules.send_padding(url, PADDING_SIZE)
            except TimeoutError:
                raise _LostTrialError from None
            await self._cancel_loser(rival)
        return await self._call(url)

    async def _cancel_loser(self, attempt: Attempt[T]) -> None:
        if attempt in self.attempts:
            self.attempts.remove(attempt)
            self.slow_urls.add(attempt.url)
            self._untried_urls.append(attempt.url)
            await cancel_tasks([attempt.task])

    async def _wait_and_sample(self) -> None:
        if any(attempt.is_silent and not attempt.is_stalled for attempt in self.attempts):
            seconds = transfer_meter.SILENCE_SECONDS / _SAMPLE_COUNT
        else:
            hold_seconds = min(attempt.meter.hold_end for attempt in self.attempts) - time.monotonic()
            timeouts = self.attempts[0].stall_timeout, self._rules.max_idle_seconds, self._hedge_delay, TRIAL_SECONDS
            seconds = max(min(hold_seconds, _MAX_SAMPLE_SECONDS), min(timeouts) / _SAMPLE_COUNT)
        tasks = [attempt.task for attempt in self.attempts]
        if (await asyncio.wait(tasks, timeout=seconds, return_when=asyncio.FIRST_COMPLETED))[0]:
            return
        for attempt in self.attempts:
            was_timed_out = attempt.is_timed_out
            attempt.sample_progress(seconds, self._rules.max_idle_seconds)
            if attempt.is_timed_out and not was_timed_out:
                self._rules.on_timeout(attempt)
        await self._advance_trial(seconds)

    async def _advance_trial(self, seconds: float) -> None:
        """Of the attempts that share the client's link, keep the one that is ahead unless another is much faster."""
        active = [attempt for attempt in self.attempts if attempt.size > _SETUP_SIZE and not attempt.is_stalled]
        is_trial = len(active) > 1 and not any(attempt.meter.buffered_size for attempt in active)
        self._trial_seconds = self._trial_seconds + seconds if is_trial else 0.0
        if self._trial_seconds >= TRIAL_SECONDS:
            leader, fastest = active[0], max(active, key=lambda attempt: attempt.trial_size)
            if fastest.trial_size > max(_MIN_TRIAL_SIZE, MIN_SPEEDUP * leader.trial_size):
                leader = fastest
            self._trial_seconds = 0.0
            for attempt in active:
                if attempt is not leader:
                    await self._cancel_loser(attempt)
        if not self._trial_seconds:
            for attempt in self.attempts:
                attempt.trial_size = 0

    def list_outrun_attempts(self, winner: Attempt[T]) -> list[Attempt[T]]:
        """Return the running attempts that started before `winner`."""
        return list(itertools.takewhile(lambda attempt: attempt is not winner, self.attempts))
