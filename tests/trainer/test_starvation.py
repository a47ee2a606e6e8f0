import asyncio
from types import SimpleNamespace

import pytest

from volary.concurrency import cancel_tasks
from volary.trainer import starvation


@pytest.mark.parametrize(("upload_seconds", "is_delayed"), [(0.0, True), (2.0, True), (4.2, False)])
async def test_only_a_slow_uplink_skips_the_delay(monkeypatch, upload_seconds, is_delayed):
    is_waiting = asyncio.Event()

    async def wait_until(predicate):
        if not predicate():
            is_waiting.set()
            await asyncio.Future()

    monkeypatch.setattr(starvation, "SYSTEM_RANDOM", SimpleNamespace(uniform=max))
    response = SimpleNamespace(is_starving=True, pending_count=100, parameters=SimpleNamespace(buffer_size=480))
    shared = SimpleNamespace(
        head=SimpleNamespace(response=response),
        client=SimpleNamespace(roster=SimpleNamespace(select_members=lambda role: range(1200))),
        upload_seconds=upload_seconds,
        is_work_requested=False,
        wait_until=wait_until,
        notify_change=lambda: None,
    )
    task = asyncio.create_task(starvation.follow_starvation(shared))
    await is_waiting.wait()
    assert shared.is_work_requested is not is_delayed
    await cancel_tasks([task])
