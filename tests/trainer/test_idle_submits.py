"""A submit without work sends none of the residual, whose small norm would set the bounds of real updates."""

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, read_merged_values

pytestmark = pytest.mark.integration

TENSORS = {"weight": np.zeros(200_000, np.float32), "norm.running_mean": np.zeros(4, np.float32)}


@pytest.mark.parametrize("has_state_work", [False, True])
def test_submit_without_training_withholds_the_residual(tmp_path, has_state_work):
    with (
        run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors=TENSORS) as cluster,
        RecordedTrainer(cluster) as trainer,
    ):

        def submit_change(name, change):
            trainer.synchronize()
            cluster.layout.split(trainer.flat)[name] += change
            trainer.synchronize()
            trainer.submit()
            outcome = trainer.flush()
            return outcome, cluster.layout.split(read_merged_values(cluster, outcome.update_id)[1])

        submit_change("weight", np.random.default_rng(0).uniform(1, 2, 200_000))
        outcome, sent = submit_change("norm.running_mean", float(has_state_work))
        assert not sent["weight"].any() and sent["norm.running_mean"].all() == has_state_work
        assert outcome.reason == (None if has_state_work else "empty")
        assert submit_change("weight", 1e-3)[1]["weight"].max() > 1
