import asyncio
from types import SimpleNamespace

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, read_merged_values
from volary.concurrency import cancel_tasks
from volary.store.commit import pacing
from volary.trainer import starvation

pytestmark = pytest.mark.integration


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


@pytest.mark.parametrize(
    ("is_starving", "upload_seconds", "entry_count"), [(True, 4.5, 7500), (True, 1.0, 15_000), (False, 4.5, 15_000)]
)
def test_slow_trainer_sends_a_smaller_update_to_a_starving_store(
    tmp_path, monkeypatch, is_starving, upload_seconds, entry_count
):
    """With a short submit interval, a slow link reduces every early update (test_submit_interval.py)."""
    monkeypatch.setattr(pacing, "STARVATION_START_SECONDS", 0.0 if is_starving else 600.0)
    monkeypatch.setattr(starvation, "MAX_DELAY_SECONDS", 0.0)
    options = {"parameters": SINGLE_UPDATE, "tensors": {"weight": np.zeros(1_000_000, np.float32)}}
    with (
        run_cluster(tmp_path, **options) as cluster,
        RecordedTrainer(cluster, min_submit_interval_seconds=3600.0) as trainer,
    ):
        trainer.synchronize()
        trainer._session.shared.upload_seconds = upload_seconds
        trainer.flat += np.random.default_rng(0).uniform(1, 2, len(trainer.flat))
        assert trainer.wait_for_signal(30 * is_starving) == is_starving
        trainer.submit()
        values = read_merged_values(cluster, trainer.flush().update_id)[1]
    assert np.count_nonzero(values) == pytest.approx(entry_count, rel=0.05)
