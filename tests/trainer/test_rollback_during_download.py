"""A rollback that commits while a trainer is catching up."""

import asyncio

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, download_model, poll_until, roll_back
from volary.trainer import follower
from volary.trainer.follower import ModelFollower

pytestmark = pytest.mark.integration

TENSORS = {"weight": np.random.default_rng(0).standard_normal(1_000_000, np.float32)}


def test_undone_deltas_are_not_awaited(tmp_path, monkeypatch):
    async def fetch_first_delta_only(model_follower, kind, name, size):
        requested_names.add(name)
        while name != released_name:
            await asyncio.sleep(0.01)
        return await fetch_blob(model_follower, kind, name, size)

    fetch_blob, requested_names, released_name = ModelFollower._fetch_blob, set(), None
    monkeypatch.setattr(follower, "_MIN_HISTORY_SECONDS", 0)
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=TENSORS) as cluster:
        with RecordedTrainer(cluster, 1) as trainer:
            trainer.synchronize()
        first_name = cluster.call(cluster.commit_versions()).manifest.delta_hash
        cluster.call(cluster.commit_versions(2))
        monkeypatch.setattr(ModelFollower, "_fetch_blob", fetch_first_delta_only)
        with trainer:
            trainer.flush(timeout=0)
            poll_until(lambda: first_name in requested_names)
            version = cluster.call(roll_back(cluster, 0))
            poll_until(lambda: trainer._get_status().rollback_version == version)
            released_name = first_name
            poll_until(lambda: trainer._model.position and trainer._model.position.version == version, timeout=30)
            assert trainer.synchronize(discard_work=True) == version
        assert np.array_equal(trainer.flat, cluster.call(download_model(cluster, 0)))
