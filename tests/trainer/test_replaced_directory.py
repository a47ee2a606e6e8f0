"""Saved work after a start on an empty state directory, or on an old copy of one."""

import shutil

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, read_merged_values
from volary.protocol.errors import InputError
from volary.protocol.messages import UpdateState
from volary.trainer.parameters import ArrayParameters


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path, parameters=SINGLE_UPDATE, tensors={"weight": np.zeros(1000, np.float32)}) as cluster:
        yield cluster


def submit_work(cluster, index):
    """Add work at `index`. Return the indices that the update holds."""
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat[index] += 1
        update_id = trainer.submit()
        assert trainer.flush(30).state is UpdateState.MERGED
    return set(read_merged_values(cluster, update_id)[1].nonzero()[0])


def save_work(cluster, index):
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        trainer.flat[index] += 1
    return trainer.config.state_directory


def restore_copy_with_sent_work(cluster):
    directory = save_work(cluster, 0)
    backup = shutil.copytree(directory, cluster.directory / "backup")
    assert submit_work(cluster, 1) == {0, 1}
    shutil.rmtree(directory)
    return backup.rename(directory)


@pytest.mark.parametrize("is_empty", [False, True])
def test_work_saved_before_the_first_acknowledgement_is_sent(cluster, is_empty):
    directory = restore_copy_with_sent_work(cluster)
    if is_empty:
        shutil.rmtree(directory)
    save_work(cluster, 2)
    assert submit_work(cluster, 3) == {2, 3}


def test_work_of_an_old_copy_is_not_sent_again_after_a_failed_start(cluster, monkeypatch):
    def refuse_layout(*_):
        raise InputError("wrong layout")

    restore_copy_with_sent_work(cluster)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="wrong layout"):
        patch.setattr(ArrayParameters, "check_layout", refuse_layout)
        save_work(cluster, 2)
    assert submit_work(cluster, 3) == {3}
