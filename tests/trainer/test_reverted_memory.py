"""Promise 2 for a trainer whose machine is reverted to a snapshot that includes its memory."""

import shutil
import time
import types

import pytest

from tests.support.trainers import RecordedTrainer, poll_until
from tests.trainer.test_lagging_trainer import (
    cluster,  # noqa: F401
    replace_directory,
    shared_memory,  # noqa: F401
    try_synchronize,
    wait_for_request,
)
from volary.trainer import trainer as trainer_module
from volary.trainer import version_mark

pytestmark = pytest.mark.integration


LIKE_A_CRASH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the revert looks like a crash")


@pytest.mark.parametrize("lag_seconds", [600, pytest.param(0, marks=LIKE_A_CRASH)])
def test_versions_do_not_decrease_before_the_clock_is_corrected(cluster, shared_memory, monkeypatch, lag_seconds):  # noqa: F811
    monkeypatch.setattr(version_mark, "get_clock_offset", lambda: 0.0)
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    directories = trainer.config.state_directory, shared_memory
    snapshots = [shutil.copytree(path, cluster.directory / "snapshot" / path.name) for path in directories]
    with trainer:
        cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() == 1)
    for snapshot, directory in zip(snapshots, directories, strict=True):
        replace_directory(snapshot, directory)
    monkeypatch.setattr(trainer_module, "time", types.SimpleNamespace(time=lambda: time.time() - lag_seconds))
    cluster.is_link_down = True
    with trainer:
        wait_for_request(cluster, trainer)
        assert try_synchronize(trainer) != 0
