"""Which errors end a call, without a network."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from volary.client import failover, race, transfer_meter
from volary.client.failover import ReplicaSet
from volary.client.transfer_meter import current_meter
from volary.client.transport import HandshakeRefusedError, StallError
from volary.concurrency import cancel_tasks
from volary.protocol.errors import IntegrityError, Reason, RefusalError

URLS = [f"https://127.0.0.1:{port}" for port in (1, 2, 3)]


@pytest.mark.parametrize("error", [IntegrityError("expired certificate"), RefusalError(Reason.NOT_A_MEMBER, "lagging")])
async def test_one_faulty_and_one_busy_replica_do_not_end_a_call(error):
    errors = [error, RefusalError(Reason.RATE_LIMITED, "queued")]

    async def attempt(url, stall_timeout):
        if errors:
            raise errors.pop(0)
        return "served"

    assert await ReplicaSet(URLS).call_any(attempt, timeout=30) == "served"


@pytest.fixture
def short_trials(monkeypatch):
    monkeypatch.setattr(failover, "MIN_HEDGE_DELAY_SECONDS", 0.02)
    monkeypatch.setattr(race, "TRIAL_SECONDS", 0.05)


async def transfer_bytes(url, size_per_step):
    for _ in range(2**21 // size_per_step):
        current_meter.get().finished_size += size_per_step
        await asyncio.sleep(0.005)
    return url


@pytest.mark.parametrize("fault", ["trickles", "stays busy"])
async def test_client_leaves_slow_replicas_and_does_not_return(short_trials, fault):
    replicas, attempted_urls = ReplicaSet(URLS), []
    fast_url = replicas.rank_endpoints()[-1].url

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        if url != fast_url and fault == "stays busy":
            raise RefusalError(Reason.RATE_LIMITED, "queued")
        return await transfer_bytes(url, 2**16 if url == fast_url else 1)

    assert await replicas.call_any(attempt, timeout=30) == fast_url
    assert [endpoint.url == fast_url for endpoint in replicas.rank_endpoints()] == [True, False, False]
    assert all(endpoint.slowness_end for endpoint in replicas.rank_endpoints()[1:])


async def test_client_moves_to_a_fast_replica_whose_setup_outlasts_a_trial(short_trials):
    replicas, attempted_urls = ReplicaSet(URLS[:2]), []
    slow_url, fast_url = (endpoint.url for endpoint in replicas.rank_endpoints())

    async def attempt(url, stall_timeout):
        attempted_urls.append(url)
        if url == fast_url:
            await asyncio.sleep(2 * race.TRIAL_SECONDS)
            return await transfer_bytes(url, 2**16)
        while attempted_urls.count(fast_url) < 8:
            current_meter.get().finished_size += 2**10
            await asyncio.sleep(0.005)
        return slow_url

    assert await replicas.call_any(attempt, timeout=30) == fast_url


async def test_client_with_a_slow_link_of_its_own_keeps_its_transfer(short_trials):
    replicas = ReplicaSet(URLS)
    first_url = replicas.rank_endpoints()[0].url
    assert await replicas.call_any(lambda url, _: transfer_bytes(url, 2**16), timeout=30) == first_url


async def test_duration_of_a_small_download_lengthens_the_hedge_delay(short_trials, monkeypatch):
    replicas, delays = ReplicaSet(URLS[:1]), []

    monkeypatch.setattr(
        failover, "Race", lambda call, rules: delays.append(rules.hedge_delay) or race.Race(call, rules)
    )
    for _ in range(2):
        await replicas.call_any(lambda *_: asyncio.sleep(0.1), timeout=30, get_progress=lambda: 30_000)
    assert delays[0] < 0.1 < delays[1]


async def test_stall_lengthens_later_timeouts_and_urgent_calls_avoid_the_replica():
    replicas, timeouts = ReplicaSet(URLS), []
    dead = replicas.rank_endpoints()[0]
    dead.initial_penalty_seconds = 0

    async def attempt(url, stall_timeout):
        timeouts.append(stall_timeout)
        if url == dead.url:
            raise StallError("no progress")

    for is_urgent, expected_attempt_count in [(True, 2), (True, 3), (False, 5)]:
        await replicas.call_any(attempt, timeout=30, is_urgent=is_urgent)
        assert len(timeouts) == expected_attempt_count
    assert timeouts[2] > timeouts[0]


async def test_call_passes_two_silent_replicas_without_a_stall_timeout(monkeypatch):
    monkeypatch.setattr(transfer_meter, "SILENCE_SECONDS", 0.02)
    replicas = ReplicaSet(URLS)
    *dead_endpoints, live = replicas.rank_endpoints()

    async def attempt(url, stall_timeout):
        if url != live.url:
            current_meter.get().is_silent = lambda: True
            await asyncio.Event().wait()
        return await transfer_bytes(url, 2**18)

    assert await replicas.call_any(attempt, timeout=30) == live.url
    assert replicas.rank_endpoints()[0] is live
    assert [(endpoint.has_stalled, endpoint.slowness_end) for endpoint in dead_endpoints] == [(True, 0)] * 2


async def test_outage_of_the_clients_own_link_penalizes_no_replica(monkeypatch):
    monkeypatch.setattr(transfer_meter, "SILENCE_SECONDS", 0.02)
    replicas, link_restored = ReplicaSet(URLS), asyncio.Event()
    first, _, last = replicas.rank_endpoints()

    async def attempt(url, stall_timeout):
        current_meter.get().is_silent = lambda: not link_restored.is_set()
        if url == last.url:
            link_restored.set()
        await link_restored.wait()
        return await transfer_bytes(url, 2**18)

    assert await replicas.call_any(attempt, timeout=30) == first.url
    assert replicas.failure_count == 0


@pytest.mark.parametrize(("is_urgent", "expected_delay_count"), [(False, 2), (True, 0)])
async def test_refused_handshake_is_repeated_at_the_same_replica_and_urgent_calls_go_first(
    monkeypatch, is_urgent, expected_delay_count
):
    replicas, errors, delays = ReplicaSet(URLS), [HandshakeRefusedError("closed")] * 2, []
    first_url = replicas.rank_endpoints()[0].url
    monkeypatch.setattr(failover, "SYSTEM_RANDOM", SimpleNamespace(uniform=lambda low, high: delays.append(high) or 0))

    async def attempt(url, stall_timeout):
        if errors:
            raise errors.pop()
        return url

    assert await replicas.call_any(attempt, timeout=3600, is_urgent=is_urgent) == first_url
    assert (len(delays), replicas.failure_count) == (expected_delay_count, 0)


@pytest.mark.parametrize(("size_per_sample", "expected_sample_count"), [(2**12, 4), (2**16, 20)])
async def test_download_at_the_replicas_paced_rate_is_hedged_later(size_per_sample, expected_sample_count):
    attempt = race.Attempt(URLS[0], asyncio.sleep(60), stall_timeout=60)
    attempt.meter.is_download = True
    for _ in range(expected_sample_count):
        attempt.meter.finished_size += size_per_sample
        attempt.sample_progress(0.25, max_idle_seconds=60)
    await cancel_tasks([attempt.task])
    assert attempt.transfer_seconds == pytest.approx(1.0)


async def test_overloaded_store_loses_no_request_to_a_timeout(monkeypatch):
    """Every replica is late, and the first one answers only after its attempt has timed out and all were tried."""
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 0.02)
    replicas, attempted_urls = ReplicaSet(URLS), []
    first_url = replicas.rank_endpoints()[0].url

    async def attempt(url, abort_timeout):
        attempted_urls.append(url)
        while url != first_url or replicas.failure_count < len(URLS):
            await asyncio.sleep(0.005)
        return url

    assert await replicas.call_any(attempt, timeout=3600) == first_url
    assert sorted(attempted_urls) == URLS
    assert replicas.rank_endpoints()[0].url == first_url
    assert replicas.get_stall_timeout() > 2 * failover.STALL_TIMEOUT_SECONDS


async def test_unreachable_replica_does_not_delay_the_retry_at_a_recovering_one(monkeypatch):
    monkeypatch.setattr(failover, "STALL_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr(transfer_meter, "SILENCE_SECONDS", 0.02)
    errors = [RefusalError(Reason.UNAVAILABLE, "no quorum")] * 3

    async def attempt(url, stall_timeout):
        if url == URLS[0]:
            current_meter.get().is_silent = lambda: True
            await asyncio.Future()
        if errors:
            raise errors.pop()
        return url

    assert await ReplicaSet(URLS[:2]).call_any(attempt, timeout=3600) == URLS[1]


async def test_final_refusal_of_a_second_replica_does_not_end_a_transfer(short_trials):
    replicas = ReplicaSet(URLS)
    first_url = replicas.rank_endpoints()[0].url

    async def attempt(url, stall_timeout):
        if url != first_url:
            raise RefusalError(Reason.TOO_STALE, "a lie")
        return await transfer_bytes(url, 2**16)

    assert await replicas.call_any(attempt, timeout=30) == first_url


@pytest.mark.parametrize("reason", [Reason.BAD_REQUEST, Reason.TOO_STALE, Reason.NOT_FOUND])
async def test_refusal_of_one_replica_is_not_final_while_the_others_fail(reason):
    replicas, errors = ReplicaSet(URLS), [RefusalError(Reason.UNAVAILABLE, "no quorum")] * 4
    faulty_url = replicas.rank_endpoints()[0].url

    async def attempt(url, stall_timeout):
        if url == faulty_url or errors:
            raise RefusalError(reason, "a lie") if url == faulty_url else errors.pop()
        return "served"

    assert await replicas.call_any(attempt, timeout=3600) == "served"


@pytest.mark.parametrize("false_reason", [Reason.BAD_REQUEST, Reason.NOT_FOUND, Reason.SEQUENCE_MISMATCH])
async def test_call_raises_the_refusal_that_two_replicas_give(false_reason):
    replicas = ReplicaSet(URLS)
    faulty_url = replicas.rank_endpoints()[0].url

    async def attempt(url, stall_timeout):
        raise RefusalError(false_reason, "", 99) if url == faulty_url else RefusalError(Reason.SEQUENCE_MISMATCH, "", 5)

    with pytest.raises(RefusalError) as raised:
        await replicas.call_any(attempt, timeout=3600)
    assert (raised.value.reason, raised.value.expected) == (Reason.SEQUENCE_MISMATCH, 5)


@pytest.mark.parametrize("size_per_step", [1, 2**10])
@pytest.mark.parametrize("is_refused", [False, True])
async def test_endless_answer_does_not_prevent_the_retry_of_failed_replicas(
    short_trials, monkeypatch, size_per_step, is_refused
):
    monkeypatch.setattr(race, "RETRY_SECONDS", 0.01)
    monkeypatch.setattr(race, "_MIN_BYTES_PER_SECOND", 2**30 if is_refused else 1600)
    replicas, failed_urls = ReplicaSet(URLS, leaves_busy_urls=True), set()
    faulty_url = replicas.rank_endpoints()[0].url

    async def attempt(url, stall_timeout):
        while url == faulty_url:
            current_meter.get().finished_size += size_per_step
            await asyncio.sleep(0.005)
        if url not in failed_urls:
            failed_urls.add(url)
            raise RefusalError(Reason.UNAVAILABLE, "no quorum")
        if is_refused:
            raise RefusalError(Reason.TOO_STALE, "true")
        return "served"

    with pytest.raises(RefusalError, match="too_stale") if is_refused else contextlib.nullcontext():
        assert await asyncio.wait_for(replicas.call_any(attempt, timeout=3600), 60) == "served"


@pytest.mark.parametrize("error", [HandshakeRefusedError("closed"), RefusalError(Reason.RATE_LIMITED, "queued")])
async def test_call_does_not_fail_while_a_url_is_untried(error):
    replicas = ReplicaSet(URLS, leaves_busy_urls=True)
    running_url = replicas.rank_endpoints()[-1].url

    async def attempt(url, stall_timeout):
        if url != running_url:
            raise error
        return url

    assert await replicas.call_any(attempt, timeout=0.01) == running_url


@pytest.mark.parametrize(("answers", "expected"), [(["false", "true", "true"], "true"), ([None, "only", None], "only")])
async def test_unsigned_answer_needs_two_replicas_unless_only_one_answers(answers, expected):
    replicas = ReplicaSet(URLS)
    answer_by_url = {endpoint.url: answer for endpoint, answer in zip(replicas.rank_endpoints(), answers, strict=True)}

    async def attempt(url, stall_timeout):
        if answer_by_url[url] is None:
            raise StallError("no progress")
        return answer_by_url[url]

    assert await replicas.call_confirmed(attempt, timeout=30) == expected


async def test_sole_answer_waits_for_rate_limited_replicas():
    limited_urls = {"b", "c"}

    async def attempt(url, _):
        if url in limited_urls:
            limited_urls.remove(url)
            raise RefusalError(Reason.RATE_LIMITED, "")
        return url != "a"

    assert await ReplicaSet("abc", leaves_busy_urls=True).call_confirmed(attempt, 60)
