"""A `model` file from another trainer counts as a version only if this chain has that version."""

import shutil

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model
from volary.client.store_client import StoreClient
from volary.protocol.errors import Reason, RefusalError
from volary.trainer.events import AppliedEvent

pytestmark = pytest.mark.integration


def save_checkpoint(cluster, version_count):
    cluster.call(cluster.commit_versions(version_count))
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    return trainer.config.state_directory / "model"


def assert_head_is_loaded(cluster, model_path, version):
    trainer = RecordedTrainer(cluster, 1, state_directory=cluster.directory / "copy")
    trainer.config.state_directory.mkdir()
    shutil.copy(model_path, trainer.config.state_directory)
    with trainer:
        assert trainer.synchronize(discard_work=True) == version
        trainer.wait_for_events(AppliedEvent)
    assert np.array_equal(trainer.flat, cluster.call(download_model(cluster)))
    return trainer


@pytest.mark.parametrize("head_version", [1, 2, 3])
def test_model_of_another_consortium_is_ignored(tmp_path, head_version):
    with run_cluster(tmp_path / "other", parameters=SINGLE_UPDATE, tensors={"weight": np.ones(99, "f4")}) as cluster:
        model_path = save_checkpoint(cluster, 2)
    with run_cluster(tmp_path / "own", parameters=SINGLE_UPDATE, tensors={"weight": np.zeros(99, "f4")}) as cluster:
        cluster.call(cluster.commit_versions(head_version))
        assert_head_is_loaded(cluster, model_path, head_version)


@pytest.mark.parametrize("failure_count", [0, 1])
def test_model_of_the_same_consortium_needs_only_the_later_versions(tmp_path, monkeypatch, failure_count):
    errors = [RefusalError(Reason.NOT_FOUND, "the version is not indexed yet")] * failure_count
    get_manifests = StoreClient.get_manifests

    async def get_manifests_after_errors(*arguments):
        if errors:
            raise errors.pop()
        return await get_manifests(*arguments)

    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        model_path = save_checkpoint(cluster, 2)
        cluster.call(cluster.commit_versions())
        monkeypatch.setattr(StoreClient, "get_manifests", get_manifests_after_errors)
        trainer = assert_head_is_loaded(cluster, model_path, 3)
    assert [event.version for event in trainer.select_events(AppliedEvent)] == [3]
