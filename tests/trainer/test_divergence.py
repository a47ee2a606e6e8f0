"""A value that is not finite never stays in the residual."""

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until, read_merged_values
from volary.trainer import accumulator
from volary.trainer.state import VectorFile

pytestmark = pytest.mark.integration


def submit_and_read(cluster, trainer):
    trainer.submit()
    return read_merged_values(cluster, trainer.flush().update_id)[1]


@pytest.mark.parametrize("max_base_copy_size", [0, 10**6])
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_value_that_was_repaired_after_a_rebase_is_not_sent(tmp_path, monkeypatch, max_base_copy_size, value):
    monkeypatch.setattr(accumulator, "MAX_BASE_COPY_SIZE", max_base_copy_size)
    options = {"parameters": SINGLE_UPDATE, "tensors": {"weight": np.ones(500_000, np.float32)}}
    with run_cluster(tmp_path, **options) as cluster, RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat[0] += 0.5
        backup, trainer.flat[10:] = trainer.flat[10:].copy(), value
        for version in (1, 2):
            cluster.call(cluster.commit_versions())
            poll_until(lambda: trainer.synchronize() == version)  # noqa: B023
            if version == 1:
                trainer.flat[10:] = backup
        values = submit_and_read(cluster, trainer)
    assert values[0] == pytest.approx(0.5, abs=0.02) and np.abs(values[1:]).max() < 0.1


def test_saved_residual_with_a_nan_does_not_stop_the_trainer(tmp_path):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE) as cluster:
        with RecordedTrainer(cluster, 1) as trainer:
            trainer.synchronize()
        file = VectorFile(trainer.config.state_directory / "residual", cluster.layout.size)
        file.values[:2], file.base_version = (0.5, np.nan), 0
        file.save_values()
        with trainer:
            trainer.synchronize()
            assert submit_and_read(cluster, trainer)[:2] == pytest.approx([0.5, 0], abs=0.02)
