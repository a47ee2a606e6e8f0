"""A trainer whose uploads take most of S versions still contributes."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until
from volary.client.store_client import StoreClient
from volary.protocol.messages import UpdateState
from volary.store.commit import pacing

pytestmark = pytest.mark.integration

MAX_STALENESS = 8
SLOW_VERSION_COUNT = 5


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """The uploads of the second trainer wait while `is_link_down`."""
    submit_update = StoreClient.submit_update

    async def submit_when_up(client, header, *arguments):
        cluster.is_uploading |= (is_slow := header.trainer == cluster.trainer_ids[1])
        while is_slow and cluster.is_link_down:
            await asyncio.sleep(0.01)
        return await submit_update(client, header, *arguments)

    monkeypatch.setattr(StoreClient, "submit_update", submit_when_up)
    monkeypatch.setattr(pacing.ArrivalForecast, "is_late", lambda *_: False)
    parameters = replace(SINGLE_UPDATE, max_staleness=MAX_STALENESS)
    with run_cluster(tmp_path, parameters=parameters, bank_submits_per_second=1000) as cluster:
        cluster.is_link_down = cluster.is_uploading = False
        yield cluster


def train_for_versions(cluster, trainer, version_count):
    trainer.flat += 1
    if version_count:
        version = cluster.call(cluster.commit_versions(version_count)).head.version
        poll_until(lambda: trainer.synchronize() == version)


def submit_slowly(cluster, trainer, version_count):
    """Train during the upload. Return "discarded", "refused" or the update's state."""
    cluster.is_link_down, cluster.is_uploading = True, False
    if trainer.submit() is None:
        return "discarded"
    poll_until(lambda: cluster.is_uploading)
    train_for_versions(cluster, trainer, version_count)
    cluster.is_link_down = False
    poll_until(lambda: not trainer.has_pending_update)
    status = trainer._get_status()
    poll_until(lambda: trainer.synchronize() >= status.head_version)
    return status.last_outcome.state if status.last_outcome else "refused"


def test_work_that_would_arrive_too_stale_is_replaced_by_new_work(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        results = []
        for _ in range(6):
            trainer.flat += 1
            results.append(submit_slowly(cluster, trainer, SLOW_VERSION_COUNT))
        assert results == [UpdateState.MERGED, "refused", *["discarded", UpdateState.MERGED] * 2]
        assert trainer.submit() is None
        assert not trainer.should_submit()
        train_for_versions(cluster, trainer, 2)
        assert trainer.should_submit()
        train_for_versions(cluster, trainer, 3)
        # Work is discarded only once between two uploads, so a link that has become fast is noticed.
        assert submit_slowly(cluster, trainer, 0) is UpdateState.MERGED


@pytest.mark.parametrize("work_age", [0, 1])
def test_submit_sends_its_work_if_even_work_on_the_head_would_be_late(cluster, work_age):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        for _ in range(2):
            trainer.flat += 1
            assert submit_slowly(cluster, trainer, MAX_STALENESS + 1) == "refused"
            trainer.synchronize(discard_work=True)
        train_for_versions(cluster, trainer, work_age)
        trainer.stop_event.set()  # A wait for a further version raises.
        assert trainer.submit() is not None
        trainer.stop_event.clear()
        assert trainer.flush(30).state is UpdateState.MERGED


def test_one_slow_upload_discards_no_work(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        results = [submit_slowly(cluster, trainer, version_count) for version_count in (0, SLOW_VERSION_COUNT, 0)]
        assert results == [UpdateState.MERGED] * 3
