"""The queues that divide a replica's resources, without a network."""

import asyncio
import contextlib
import functools

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from volary.concurrency import cancel_tasks
from volary.store.api.fair_queue import QUANTA_PER_ITERATION, FairQueue
from volary.store.submit import save_limiter


@settings(max_examples=30, derandomize=True, deadline=None)
@given(st.lists(st.integers(1, 10), min_size=2, max_size=5))
def test_backlogged_accounts_differ_by_at_most_one_step(costs):
    async def run_steps():
        queue, usages = FairQueue(1e9, quantum=1), [0] * len(costs)

        def run_step(index):
            queue.charge_account(str(index), costs[index])
            usages[index] += costs[index]

        queue.charge_account("earlier", QUANTA_PER_ITERATION)
        for index in range(len(costs)):
            for _ in range(50 * (index + 1)):
                queue.enqueue_step(str(index), functools.partial(run_step, index))
        for _ in range(12):
            await asyncio.sleep(0)
            assert sum(usages) > 0
            assert max(usages) - min(usages) <= max(costs)

    asyncio.run(run_steps())


async def test_loop_runs_between_batches_and_light_accounts_finish_in_order():
    queue, served = FairQueue(1, quantum=1, burst_seconds=1000), []

    def run_step(key):
        queue.charge_account(key, 1 / 8)
        served.append(key)

    queue.charge_account("earlier", QUANTA_PER_ITERATION)
    for key in "abcdefgh" * 5:
        queue.enqueue_step(key, functools.partial(run_step, key))
    while (count := len(served)) < 40:
        await asyncio.sleep(0)
        assert 0 < len(served) - count <= 8 * QUANTA_PER_ITERATION
    assert served == sorted(served)


async def test_only_the_iteration_cost_of_a_step_ends_an_iteration():
    queue, served = FairQueue(1, quantum=1, burst_seconds=1000, iteration_quanta=1), []

    def run_step(key):
        queue.charge_account(key, 1, iteration_cost=1 / 4)
        served.append(key)

    for key in "abcdefgh":
        queue.enqueue_step(key, functools.partial(run_step, key))
    assert served == list("abcd")


async def test_cancelled_waiters_use_none_of_the_rate():
    queue = FairQueue(1000, 10)
    queue.charge_account("earlier", 100)
    for _ in range(10):
        queue.acquire_share("abandoning", 10**6).cancel()
    for _ in range(2):
        assert await asyncio.wait_for(queue.acquire_share("honest", 1), 20) is None


@pytest.mark.parametrize("iteration_count", range(1, 9))
async def test_metered_handler_is_cancelled_at_any_step(iteration_count):
    events = []

    async def handle_request():
        events.append("start")
        try:
            while True:
                await asyncio.sleep(0)
        finally:
            await asyncio.sleep(0.001)
            events.append("cleanup")

    async def run_request():
        await FairQueue(1, 1).run_metered("member", handle_request())

    task = asyncio.create_task(run_request())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    await cancel_tasks([task])
    assert task.cancelled()
    assert events in ([], ["start", "cleanup"])


async def test_metered_handler_keeps_its_timeouts_and_result():
    async def handle_request():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0.001):
                await asyncio.Future()
        return "response"

    assert await FairQueue(1, 1).run_metered("member", handle_request()) == "response"


async def test_slow_saves_lower_the_limit_and_hold_uploads_until_the_queue_drains(monkeypatch):
    monkeypatch.setattr(save_limiter, "TARGET_SECONDS", 0.01)
    limiter, is_released = save_limiter.SaveLimiter(2**20), asyncio.Event()
    initial_limit, started = limiter.limit, []

    async def save_update():
        async with limiter.reserve_slot():
            started.append(None)
            await is_released.wait()

    tasks = [asyncio.create_task(save_update()) for _ in range(int(initial_limit) + 2)]
    await asyncio.sleep(0)
    await asyncio.sleep(0.02)
    assert len(started) == initial_limit
    assert not limiter.has_capacity()
    admissions = [asyncio.create_task(limiter.wait_for_capacity()) for _ in range(100)]
    assert not (await asyncio.wait(admissions, timeout=0.05))[0]
    await cancel_tasks([tasks.pop(-2)])
    is_released.set()
    await asyncio.gather(*tasks, *admissions)
    assert limiter.has_capacity()
    assert limiter.limit < initial_limit


async def test_second_request_of_an_account_follows_the_first_requests_of_others():
    queue, served = FairQueue(1e9, quantum=1), []
    for key in "abca":
        await queue.run_metered(key, asyncio.sleep(0))
    queue.charge_account("earlier", QUANTA_PER_ITERATION)
    for key in "abc":
        queue.enqueue_step(key, functools.partial(served.append, key))
    while len(served) < 3:
        await asyncio.sleep(0)
    assert served == ["b", "c", "a"]
