"""What a trainer downloads and reads after a restart of itself or of the store."""

import asyncio
import shutil

import numpy as np
import pytest

import volary
from tests.support.cluster import run_cluster
from tests.support.live_copies import copy_live_directory
from tests.support.proxy import Proxy
from tests.support.restore import restore_store
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model, poll_until
from volary.protocol.messages import UpdateState
from volary.trainer import delta_cache
from volary.trainer.config import RelayConfig
from volary.trainer.events import ReadEvent
from volary.trainer.follower import ModelFollower

pytestmark = pytest.mark.integration

TENSORS = {"weight": np.random.default_rng(0).standard_normal(1_000_000, np.float32)}
MODEL_SIZE = TENSORS["weight"].nbytes


@pytest.fixture
def cluster(tmp_path):
    trainer_ids = ("other/trainer", "alpha/one", "alpha/two")
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=TENSORS, trainer_ids=trainer_ids) as cluster:
        cluster.link = cluster.call(cluster.enter_async_context(Proxy(cluster.urls[0])))
        yield cluster


def count_downloaded_models(cluster):
    return round(cluster.link.byte_counts["down"] / MODEL_SIZE)


def test_model_is_downloaded_on_demand_and_again_only_if_damaged(cluster):
    def synchronize_trainer():
        version = cluster.call(cluster.commit_versions()).head.version
        with RecordedTrainer(cluster, 1, replica_urls=(cluster.link.url,)) as trainer:
            assert trainer.synchronize() == version
            assert np.array_equal(trainer.flat, cluster.call(download_model(cluster)))
        return count_downloaded_models(cluster)

    with RecordedTrainer(cluster, 1, replica_urls=(cluster.link.url,)) as trainer:
        cluster.call(cluster.commit_versions())
        trainer.wait_for_events(ReadEvent, 2)
    assert count_downloaded_models(cluster) == 0
    assert synchronize_trainer() == 1
    assert synchronize_trainer() == 1
    sibling = RecordedTrainer(cluster, 2, replica_urls=(cluster.link.url,))
    sibling.config.state_directory.mkdir()
    shutil.copy(trainer.config.state_directory / "model", sibling.config.state_directory)
    with sibling:
        sibling.synchronize()
    assert count_downloaded_models(cluster) == 1
    with open(trainer.config.state_directory / "model", "r+b") as file:
        file.seek(MODEL_SIZE // 2)
        file.write(b"damage")
    assert synchronize_trainer() == 2


@pytest.mark.parametrize("is_damaged", [False, True])
def test_crash_repeats_no_slow_delta_download(cluster, monkeypatch, tmp_path, is_damaged):
    monkeypatch.setattr(delta_cache, "MIN_DOWNLOAD_SECONDS", 0)
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        head = cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() == 1)
        state_at_crash = copy_live_directory(trainer.config.state_directory, tmp_path / "crashed")
    assert not (trainer.config.state_directory / "deltas").exists()
    shutil.rmtree(trainer.config.state_directory)
    if is_damaged:
        (state_at_crash / "deltas" / head.manifest.delta_hash).write_bytes(b"torn")
    state_at_crash.rename(trainer.config.state_directory)
    with RecordedTrainer(cluster, 1, replica_urls=(cluster.link.url,)) as trainer:
        byte_count = cluster.link.byte_counts["down"]
        assert trainer.synchronize() == 1
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster)))
    assert (cluster.link.byte_counts["down"] - byte_count >= head.manifest.delta_size) == is_damaged


@pytest.mark.parametrize("is_old_copy", [False, True])
def test_restarted_trainer_waits_for_the_head(cluster, monkeypatch, is_old_copy):
    with RecordedTrainer(cluster, 0 if is_old_copy else 1) as trainer:
        trainer.synchronize()
    cluster.call(cluster.commit_versions())
    fetch_blob = ModelFollower._fetch_blob

    async def fetch_blob_slowly(*arguments):
        await asyncio.sleep(0.5)
        return await fetch_blob(*arguments)

    monkeypatch.setattr(ModelFollower, "_fetch_blob", fetch_blob_slowly)
    with trainer:
        assert trainer.synchronize() == 1


@pytest.mark.parametrize("is_old_copy", [False, True])
def test_restarted_trainer_resumes_behind_the_head_unless_its_directory_is_old(cluster, monkeypatch, is_old_copy):
    monkeypatch.setattr("volary.trainer.trainer.RESUME_TIMEOUT_SECONDS", 0)
    with RecordedTrainer(cluster, 0 if is_old_copy else 1) as trainer:
        trainer.synchronize()
    cluster.call(cluster.commit_versions())
    fetch_blob = ModelFollower._fetch_blob

    async def fetch_blob_slowly(*arguments):
        await asyncio.sleep(0.5 if is_old_copy else 60)
        return await fetch_blob(*arguments)

    monkeypatch.setattr(ModelFollower, "_fetch_blob", fetch_blob_slowly)
    with trainer:
        assert trainer.synchronize() == int(is_old_copy)


def test_crash_during_a_catch_up_resumes_at_no_lower_version(cluster, monkeypatch, tmp_path):
    monkeypatch.setattr("volary.trainer.trainer.RESUME_TIMEOUT_SECONDS", 0)
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    withheld_name = cluster.call(cluster.commit_versions(2)).manifest.delta_hash
    last_name = cluster.call(cluster.commit_versions()).manifest.delta_hash
    fetch_blob = ModelFollower._fetch_blob

    async def fetch_blob_slowly(follower, kind, name, size):
        await asyncio.sleep(60 if name in (withheld_name, last_name) else 0.2)
        return await fetch_blob(follower, kind, name, size)

    monkeypatch.setattr(ModelFollower, "_fetch_blob", fetch_blob_slowly)
    with trainer:
        poll_until(lambda: trainer.synchronize() == 1)
        state_at_crash = copy_live_directory(trainer.config.state_directory, tmp_path / "crashed")
    withheld_name = None
    with RecordedTrainer(cluster, 1, state_directory=state_at_crash) as trainer:
        assert trainer.synchronize() in (1, 2)


def test_seeded_parameters_are_not_downloaded(cluster):
    cluster.call(cluster.commit_versions())
    trainer = RecordedTrainer(cluster, 1, replica_urls=(cluster.link.url,))
    trainer.flat[:] = TENSORS["weight"]
    with trainer:
        assert trainer.synchronize() == 1
    assert count_downloaded_models(cluster) == 0


def test_trainers_of_a_bank_share_downloads(cluster):
    urls = (cluster.reserve_url(), cluster.reserve_url())
    first, second = (
        RecordedTrainer(cluster, index, replica_urls=(cluster.link.url,), relay=RelayConfig(url=url, peer_urls=urls))
        for index, url in enumerate(urls, 1)
    )
    with first, second:
        assert first.synchronize() == second.synchronize() == 0
        assert np.array_equal(first.flat, TENSORS["weight"]) and np.array_equal(second.flat, first.flat)
    assert count_downloaded_models(cluster) == 1


def test_reader_never_goes_back_and_continues_after_recovery(cluster, tmp_path):
    data_directory = cluster.configs[0].data_directory
    cluster.call(cluster.stop_replica(0))
    shutil.copytree(data_directory, tmp_path / "old")
    cluster.call(cluster.start_replicas(0))
    cluster.call(cluster.commit_versions(2))
    with RecordedTrainer(cluster, 1) as trainer:
        assert trainer.synchronize() == 2
    cluster.call(cluster.stop_replica(0))
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old", data_directory)
    cluster.call(cluster.start_replicas(0))

    trainer = RecordedTrainer(cluster, 1, timeout_seconds=0.2)
    with pytest.raises(volary.UnavailableError, match="halted"), trainer:
        pytest.fail("the trainer started")
    assert trainer.events == []

    epoch = cluster.call(restore_store(cluster)).epoch
    with RecordedTrainer(cluster, 1) as trainer:
        poll_until(lambda: trainer.synchronize() > 2)
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster, trainer.version)))
        trainer.flat[0] += 1
        trainer.submit()
        assert trainer.flush().state is UpdateState.MERGED
    assert all(event.epoch == epoch and event.version > 2 for event in trainer.select_events(ReadEvent))
