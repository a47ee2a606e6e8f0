import asyncio

import pytest

from volary.concurrency import Batcher, Notifier, PacedNotifier, run_periodically


async def yield_to_loop():
    for _ in range(10):
        await asyncio.sleep(0)


async def test_staggered_batcher_delays_only_a_partial_batch_beside_a_running_one():
    batches, can_finish = [], asyncio.Event()

    async def process(items):
        batches.append(items)
        await can_finish.wait()
        return items

    batcher, futures = Batcher(process, concurrency=8, max_batch_size=3, stagger_seconds=3600), []
    for item in range(6):
        futures.append(batcher.enqueue(item))
        await yield_to_loop()
    assert batches == [[0], [1, 2, 3]]
    can_finish.set()
    assert await asyncio.gather(*futures) == list(range(6))
    assert await batcher.enqueue(6) == 6
    assert batches[2:] == [[4, 5], [6]]
    await batcher.close()


async def test_stalled_batch_delays_the_next_one_only_by_the_stagger():
    async def process(items):
        return await asyncio.Future() if items == [0] else items

    batcher = Batcher(process, concurrency=2, max_batch_size=3, stagger_seconds=0.01)
    batcher.enqueue(0)
    await yield_to_loop()
    assert await batcher.enqueue(1) == 1
    await batcher.close()


async def test_paced_notifier_wakes_every_waiter_in_batches():
    for interval, expected_count in ((3600, 2), (0.001, 5)):
        notifier = PacedNotifier(2, interval)
        tasks = [asyncio.create_task(notifier.wait(3600)) for _ in range(5)]
        await yield_to_loop()
        notifier.notify_all()
        notifier.notify_all()
        await (asyncio.gather(*tasks) if expected_count == len(tasks) else yield_to_loop())
        assert sum(not task.cancel() for task in tasks) == expected_count


async def test_a_trigger_that_fires_during_the_action_repeats_it():
    trigger, runs = Notifier(), asyncio.Queue()

    async def run_action():
        if runs.empty():
            trigger.notify_all()
        runs.put_nowait(None)
        if runs.qsize() == 2:
            raise LookupError

    with pytest.raises(LookupError):
        await asyncio.wait_for(run_periodically(run_action, 3600, trigger), 60)
