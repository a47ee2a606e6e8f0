"""A replica saves an update, and then tells the trainer that it refused it, or answers late."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until
from volary.client.store_client import StoreClient
from volary.protocol.errors import Reason, RefusalError
from volary.protocol.messages import UpdateState
from volary.trainer.events import RefusalEvent

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("reason", [Reason.TOO_STALE, Reason.FUTURE_BASE, Reason.SEQUENCE_MISMATCH])
def test_saved_update_ends_only_with_its_certified_outcome(tmp_path, monkeypatch, reason):
    submit_update = StoreClient.submit_update

    async def save_and_refuse(*arguments):
        await submit_update(*arguments)
        raise RefusalError(reason, "a false refusal", 5)

    monkeypatch.setattr(StoreClient, "submit_update", save_and_refuse)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        update_id = trainer.submit()
        outcome = trainer.flush(60)
        assert (outcome.update_id, outcome.state) == (update_id, UpdateState.MERGED)


@pytest.mark.parametrize("false_sequence", [0, 7])
def test_false_last_sequence_in_the_first_poll_drops_no_work(tmp_path, monkeypatch, false_sequence):
    poll_head = StoreClient.poll_head

    async def poll_false_head(*arguments):
        head = await poll_head(*arguments)
        return replace(head, response=replace(head.response, last_sequence=false_sequence))

    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        for _ in range(2):
            with RecordedTrainer(cluster) as trainer:
                trainer.synchronize()
                trainer.flat += 1
                trainer.submit()
                assert trainer.flush(60).state is UpdateState.MERGED
                assert not trainer.select_events(RefusalEvent)
            monkeypatch.setattr(StoreClient, "poll_head", poll_false_head)


def test_false_last_sequence_that_equals_an_outdated_directorys_drops_no_work(tmp_path, monkeypatch):
    poll_head = StoreClient.poll_head

    async def poll_false_head(*arguments):
        head = await poll_head(*arguments)
        return replace(head, response=replace(head.response, last_sequence=0))

    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        cluster.call(cluster.commit_versions())
        monkeypatch.setattr(StoreClient, "poll_head", poll_false_head)
        with RecordedTrainer(cluster) as trainer:
            trainer.synchronize()
            trainer.flat += 1
            trainer.submit()
            outcome = trainer.flush(60)
            assert not trainer.select_events(RefusalEvent)
            assert outcome.state is UpdateState.MERGED


@pytest.mark.parametrize(("later_version_count", "hides_outcome"), [(0, False), (0, True), (2, False), (2, True)])
def test_update_that_commits_before_its_acknowledgement_has_its_outcome(
    tmp_path, monkeypatch, later_version_count, hides_outcome
):
    submit_update, poll_head, get_outcome = StoreClient.submit_update, StoreClient.poll_head, StoreClient.get_outcome
    may_return, lookups = threading.Event(), []

    async def delay_acknowledgement(client, header, *arguments):
        acknowledgement = await submit_update(client, header, *arguments)
        if header.trainer == trainer.member_id:
            await asyncio.to_thread(may_return.wait, 60)
        return acknowledgement

    async def hide_outcome(*arguments, **options):
        head = await poll_head(*arguments, **options)
        is_hidden = hides_outcome and not may_return.is_set()
        return replace(head, response=replace(head.response, outcome=None)) if is_hidden else head

    monkeypatch.setattr(StoreClient, "submit_update", delay_acknowledgement)
    monkeypatch.setattr(StoreClient, "poll_head", hide_outcome)
    monkeypatch.setattr(StoreClient, "get_outcome", lambda *args: lookups.append(args[1]) or get_outcome(*args))
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        update_id = trainer.submit()
        for version in range(1, later_version_count + 2):
            poll_until(lambda: trainer._session.shared.head.head.version == version)  # noqa: B023
            if version <= later_version_count:
                cluster.call(cluster.commit_versions())
        may_return.set()
        outcome = trainer.flush(60)
    assert (outcome.update_id, outcome.state, outcome.version) == (update_id, UpdateState.MERGED, 1)
    assert later_version_count or update_id not in lookups
