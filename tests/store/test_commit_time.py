"""A replica dates the last merge by when it happened, not by when the replica learned of it."""

import time

import pytest

from tests.support.cluster import OBSERVER_ID, Cluster, wait_until
from volary.operations.rollback import roll_back
from volary.store.ledger.transactions import Ledger

pytestmark = pytest.mark.integration

AGE_SECONDS = 1000


@pytest.fixture(autouse=True)
def backdate_buffer_seals(monkeypatch):
    seal_buffer = Ledger.seal_buffer
    monkeypatch.setattr(
        Ledger,
        "seal_buffer",
        lambda ledger, **fields: seal_buffer(ledger, **fields | {"unix_time": time.time() - AGE_SECONDS}),
    )


async def read_status(cluster):
    return await (await cluster.connect(OBSERVER_ID)).get_status()


async def test_running_replica_ignores_the_clock_of_the_sealing_one(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions()
        assert (await read_status(cluster)).seconds_since_commit < AGE_SECONDS / 2


async def test_restart_after_a_rollback_does_not_count_it_as_a_merge(tmp_path):
    async with Cluster(tmp_path) as cluster:
        await cluster.commit_versions(2)
        await roll_back(await cluster.connect(cluster.admin_id), 1)
        await cluster.stop_replica(0)
        await cluster.start_replicas(0)
        status = await read_status(cluster)
        assert status.seconds_since_commit >= AGE_SECONDS
        assert status.rates.commits_per_minute == 0


async def test_replica_that_catches_up_dates_the_merge_by_its_seal(tmp_path):
    async with Cluster(tmp_path) as cluster:
        replica = cluster.replicas[0]
        async with replica.publisher._lock:
            for trainer in cluster.trainer_ids[:3]:
                await (await cluster.connect(trainer)).submit_update(*cluster.create_update(trainer))
            await wait_until(lambda: replica.ledger.view.head.version == 1)
            replica.publisher._publication_time = time.monotonic() - 2 * AGE_SECONDS
        assert AGE_SECONDS <= (await read_status(cluster)).seconds_since_commit < 2 * AGE_SECONDS
