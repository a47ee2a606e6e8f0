"""Every wait ends at its timeout, and when the trainer is stopped."""

import asyncio
import threading
import time

import msgspec
import pytest

import volary
from tests.fraud.test_commands import SPECIFICATION, create_config
from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until
from volary.client.store_client import StoreClient
from volary.fraud.model.network import FraudModel, encode_specification
from volary.fraud.training.node import run_node
from volary.trainer.events import OutcomeEvent
from volary.trainer.follower import ModelFollower

pytestmark = pytest.mark.integration


async def stall_download(*_):
    await asyncio.Event().wait()


@pytest.mark.parametrize("has_deferred_work", [False, True])
def test_flush_returns_at_its_timeout_during_a_download(tmp_path, monkeypatch, has_deferred_work):
    parameters = msgspec.structs.replace(SINGLE_UPDATE, max_staleness=2)
    with run_cluster(tmp_path, parameters=parameters) as cluster, RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        monkeypatch.setattr(ModelFollower, "_fetch_blob", stall_download)
        trainer.flat[0] += 1
        trainer.submit()
        trainer.wait_for_events(OutcomeEvent)
        trainer._state = trainer._state.record_submit_call(has_deferred_work)
        cluster.call(cluster.commit_versions(2))
        poll_until(lambda: trainer._get_status().head_version == 3)
        assert trainer.flush(timeout=0.1) is None


def test_reference_trainer_stops_during_a_download(tmp_path, monkeypatch):
    async def stop_and_stall(*_):
        stop.set()
        await stall_download()

    options = {"tensors": FraudModel(SPECIFICATION).tensors, "application": encode_specification(SPECIFICATION)}
    stop, stop_states = threading.Event(), []
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, **options) as cluster:
        cluster.call(cluster.commit_versions())
        monkeypatch.setattr(ModelFollower, "_fetch_blob", stop_and_stall)
        run_node(create_config(cluster, 1), stop, lambda: stop_states.append(stop.is_set()))
    assert stop_states == [False]


def test_repeated_call_waits_for_the_store_again(tmp_path):
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster,
        RecordedTrainer(cluster, timeout_seconds=0.5) as trainer,
    ):
        trainer.synchronize()
        cluster.call(cluster.stop_replica(0))
        trainer.submit()
        start_time = time.monotonic()
        for _ in range(4):
            with pytest.raises(volary.UnavailableError):
                trainer.flush()
        assert time.monotonic() - start_time >= 1.5
        cluster.call(cluster.start_replicas(0))


@pytest.mark.parametrize(("owner", "name"), [(ModelFollower, "_fetch_blob"), (StoreClient, "submit_update")])
@pytest.mark.parametrize("keeps_failing", [False, True])
def test_slow_transfer_after_a_failure_is_no_outage(tmp_path, monkeypatch, owner, name, keeps_failing):
    async def fail_and_stall(*_):
        attempts.append(name)
        if keeps_failing or len(attempts) == 1:
            raise volary.UnavailableError("injected")
        await stall_download()

    attempts = []
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster,
        RecordedTrainer(cluster, timeout_seconds=1) as trainer,
    ):
        trainer.synchronize()
        monkeypatch.setattr(owner, name, fail_and_stall)
        trainer.flat[0] += 1
        trainer.submit()
        poll_until(lambda: len(attempts) > 1)
        if keeps_failing:
            with pytest.raises(volary.UnavailableError, match="injected"):
                trainer.flush()
        else:
            assert trainer.flush(timeout=1.5) is None


def test_successful_poll_ends_the_outage_of_a_download(tmp_path, monkeypatch):
    async def fail_and_stall(*_):
        attempts.append(None)
        if len(attempts) == 1:
            raise volary.UnavailableError("injected")
        await stall_download()

    async def fail_poll(*_):
        raise volary.UnavailableError("injected")

    attempts = []
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster, RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        shared = trainer._session.shared
        monkeypatch.setattr(ModelFollower, "_fetch_blob", fail_and_stall)
        cluster.call(cluster.commit_versions())
        poll_until(lambda: len(attempts) > 1)
        with monkeypatch.context() as patch:
            patch.setattr(shared.client, "poll_head", fail_poll)
            poll_until(lambda: shared.outages.keys() == {"download", "poll"})
        poll_until(lambda: not shared.outages)
