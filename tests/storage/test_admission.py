"""The pacer against a simulated bottleneck, in simulated time."""

import asyncio
import heapq
import math
from types import SimpleNamespace

import pytest

from tests.support.slices import SLICED_LAYOUT
from volary.protocol.errors import Reason, RefusalError
from volary.storage import admission, scatter
from volary.storage.admission import TARGET_SCATTER_SECONDS, UploadPacer
from volary.storage.submission import StorageSubmissions

SIZE = 1_000_000


def simulate_overload(initial_rate, capacity, unused_share=0):
    """Offer ten times `capacity`. Return the share of it that is used, and the longest scatter, in the last 100 s."""
    now, busy_until, events, durations, admitted_count = 0.0, 0.0, [], [], 0
    pacer, next_time = UploadPacer(initial_rate, lambda: now), 0.0
    for index in range(round(300 * 10 * capacity / SIZE)):
        offer_time = index * SIZE / capacity / 10
        while events and events[0][0] <= offer_time:
            now, start_time = heapq.heappop(events)
            if start_time < 0:
                busy_until = max(busy_until, now) + SIZE / capacity
                heapq.heappush(events, (busy_until + 0.1, now))
            else:
                pacer.record_scatter(now - start_time, SIZE)
                durations += [now - start_time] * (now > 200)
        now = offer_time
        if now < next_time:
            continue
        next_time = now + pacer.reserve_bytes(SIZE)
        admitted_count += 1
        if admitted_count % 4 >= 4 * unused_share:
            heapq.heappush(events, (now + 0.1, -1))
    return len(durations) * SIZE / capacity / 100, max(durations)


@pytest.mark.parametrize("unused_share", [0, 0.75])
@pytest.mark.parametrize(("initial_rate", "capacity"), [(31e6, 33e6), (31e6, 8e6), (31e6, 3e6), (3e6, 33e6)])
def test_overload_fills_the_links_with_a_bounded_queue(initial_rate, capacity, unused_share):
    used_share, max_seconds = simulate_overload(initial_rate, capacity, unused_share)
    assert used_share > 0.9
    assert max_seconds < 2 * TARGET_SCATTER_SECONDS


def test_the_rate_does_not_rise_while_it_limits_nothing():
    now = 0.0
    pacer = UploadPacer(30e6, lambda: now)
    for _ in range(100):
        pacer.reserve_bytes(SIZE)
        now += 1
        pacer.record_scatter(0.1, SIZE)
    assert pacer.bytes_per_second < 1.25 * 30e6


async def test_a_trainer_is_refused_after_the_hold_and_uses_no_share(monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_HOLD_SECONDS", 0.01)
    now = 0.0
    pacer = UploadPacer(SIZE / 1000, lambda: now)
    await pacer.wait_for_admission(SIZE)
    with pytest.raises(RefusalError) as error:
        await pacer.wait_for_admission(SIZE)
    assert error.value.reason is Reason.RATE_LIMITED
    now = 1000.0
    await pacer.wait_for_admission(SIZE)


async def test_the_trainer_that_has_waited_longest_is_admitted_first(monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_HOLD_SECONDS", 3600.0)
    pacer, admitted = UploadPacer(1e12, lambda: 0.0), []

    async def submit_update(waited_seconds):
        await pacer.wait_for_admission(0, waited_seconds)
        admitted.append(waited_seconds)

    pacer.scattering_bytes = math.inf
    tasks = {seconds: asyncio.create_task(submit_update(seconds)) for seconds in (1, 0, 30, 60, 5)}
    await asyncio.sleep(0)
    for seconds in (1, 60):  # The first holds the queue's lock, and the second would be granted it.
        tasks.pop(seconds).cancel()
    pacer.scattering_bytes = 0
    await asyncio.gather(*tasks.values())
    assert admitted == [30, 5, 0]


async def test_writes_to_a_late_node_stop_the_admissions_until_they_end(monkeypatch):
    monkeypatch.setattr(admission, "ADMISSION_HOLD_SECONDS", 0.05)
    pacer, has_answered = UploadPacer(SIZE, lambda: 0.0), asyncio.Event()

    async def store_bundle(bundle, stored_masks, on_durable, is_congested):
        on_durable()
        await has_answered.wait()
        return 0.0

    submissions = StorageSubmissions(SLICED_LAYOUT, None, SimpleNamespace(store_bundle=store_bundle), pacer)
    for _ in range(3):
        await submissions._scatter_bundle(None, SIZE, {})
    with pytest.raises(RefusalError):
        await pacer.wait_for_admission(0)
    has_answered.set()
    await asyncio.gather(*submissions._scatters)
    assert (pacer.scattering_bytes, pacer.late_bytes) == (0, 0)


async def test_the_penalty_of_a_node_doubles_only_while_its_fault_recurs(monkeypatch):
    clock, node_ids = SimpleNamespace(now=0.0), [f"bank{index}/storage" for index in range(3)]
    monkeypatch.setattr(scatter, "time", SimpleNamespace(monotonic=lambda: clock.now))
    calls = SimpleNamespace(call_node=lambda *_: asyncio.sleep(0))
    writer = scatter.Scatter(SLICED_LAYOUT, SimpleNamespace(storage_nodes=dict.fromkeys(node_ids)), calls)
    penalties = []
    for healthy_seconds in (0, 0, 0, 0, 0, 1000):
        start_time = clock.now = clock.now + healthy_seconds
        writer.suspend_unreported_nodes({node_ids[0]: 1}, {})
        while writer.count_working_nodes() < 3:
            clock.now += 1
            await writer.probe_nodes()
        penalties.append(clock.now - start_time)
    assert penalties == [15, 30, 60, 120, 120, 15]


async def test_a_queue_at_one_node_slows_the_uploads_and_its_distance_does_not(monkeypatch):
    clock, node_ids = SimpleNamespace(now=0.0), [f"bank{index}/storage" for index in range(3)]
    monkeypatch.setattr(scatter, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(scatter, "MIN_SLOW_SECONDS", 3600.0)
    monkeypatch.setattr(scatter, "select_pieces", lambda bundle, _: bundle)

    def push_bundle(node_id, last_node_seconds):
        async def answer():
            if node_id == node_ids[0]:
                for _ in range(20):  # The others' answers are handled meanwhile.
                    await asyncio.sleep(0)
                clock.now += last_node_seconds
            return True

        return asyncio.create_task(answer())

    membership = SimpleNamespace(storage_nodes=dict.fromkeys(node_ids))
    store_bundle = scatter.Scatter(SLICED_LAYOUT, membership, SimpleNamespace(push_bundle=push_bundle)).store_bundle
    assert [await store_bundle(seconds) for seconds in (1.25, 1.25, 3.25)] == [0.0, 0.0, 2.0]
