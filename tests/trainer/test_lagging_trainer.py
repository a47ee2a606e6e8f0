"""Which version a trainer accepts while its download is behind the head."""

import asyncio
import contextlib
import math
import shutil

import pytest
from msgspec.structs import replace

from tests.support.cluster import run_cluster
from tests.support.live_copies import copy_live_directory
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until
from volary.protocol.messages import UpdateState
from volary.store.commit import pacing
from volary.trainer import version_mark
from volary.trainer.base import WaitCancelledError
from volary.trainer.events import OutcomeEvent
from volary.trainer.follower import ModelFollower

pytestmark = pytest.mark.integration

MAX_STALENESS = 6


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """Downloads of deltas wait while `is_link_down`, and the store requests work only if `is_starving`."""
    monkeypatch.setattr("volary.trainer.trainer.RESUME_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr("volary.trainer.starvation.MAX_DELAY_SECONDS", 0)
    fetch_blob = ModelFollower._fetch_blob

    async def fetch_blob_when_up(*arguments):
        while cluster.is_link_down:
            await asyncio.sleep(0.01)
        return await fetch_blob(*arguments)

    monkeypatch.setattr(ModelFollower, "_fetch_blob", fetch_blob_when_up)
    with run_cluster(tmp_path, parameters=replace(SINGLE_UPDATE, max_staleness=MAX_STALENESS)) as cluster:
        cluster.is_link_down = cluster.is_starving = False
        monkeypatch.setattr(pacing.ArrivalForecast, "is_late", lambda *_: cluster.is_starving)
        yield cluster


def try_synchronize(trainer):
    """Return the version, or None if the call has to wait for over a second."""
    trainer.stop_event.set()
    try:
        return trainer.synchronize()
    except WaitCancelledError:
        return None
    finally:
        trainer.stop_event.clear()


def wait_for_request(cluster, trainer):
    cluster.is_starving = True
    poll_until(lambda: trainer._get_status().is_work_requested)


def restore_old_copy(cluster, restore_files):
    """Return a closed trainer that has read version 1, and whose state directory is from version 0."""
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    backup = shutil.copytree(trainer.config.state_directory, cluster.directory / "backup")
    cluster.call(cluster.commit_versions())
    with trainer:
        poll_until(lambda: trainer.synchronize() == 1)
    restore_files(backup, trainer.config.state_directory)
    cluster.is_link_down = True
    return trainer


def replace_directory(backup, directory):
    shutil.rmtree(directory)
    backup.rename(directory)


def overwrite_files(backup, directory):
    shutil.copytree(backup, directory, dirs_exist_ok=True)


@pytest.mark.parametrize("restore_files", [replace_directory, overwrite_files])
def test_old_copy_waits_for_the_head_even_if_the_store_starves(cluster, restore_files):
    assert_waits_for_the_head(cluster, restore_old_copy(cluster, restore_files))


def assert_waits_for_the_head(cluster, trainer):
    for _ in range(2):
        with trainer:
            wait_for_request(cluster, trainer)
            assert try_synchronize(trainer) is None
    cluster.is_link_down = False
    with trainer:
        assert trainer.synchronize() == 1


@pytest.fixture
def shared_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(version_mark, "SHARED_MEMORY_DIRECTORY", directory := tmp_path / "shared-memory")
    directory.mkdir()
    return directory


@pytest.mark.parametrize("memory_state", ["kept", "cleared", "unavailable"])
def test_reverted_disk_waits_for_the_head_even_if_the_store_starves(cluster, shared_memory, memory_state):
    trainer = restore_old_copy(cluster, replace_directory)
    if memory_state != "kept":
        shutil.rmtree(shared_memory)
    if memory_state == "cleared":
        shared_memory.mkdir()
    assert_waits_for_the_head(cluster, trainer)


def test_backup_of_a_running_trainer_waits_for_the_version_that_it_loaded_later(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    with trainer:
        backup = copy_live_directory(trainer.config.state_directory, cluster.directory / "backup")
        cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() == 1)
    replace_directory(backup, trainer.config.state_directory)
    cluster.is_link_down = True
    assert_waits_for_the_head(cluster, trainer)


@pytest.mark.parametrize("evidence", ["clock", "update"])
def test_reverted_memory_waits_for_the_head_even_if_the_store_starves(cluster, shared_memory, monkeypatch, evidence):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    directories = trainer.config.state_directory, shared_memory
    snapshots = [shutil.copytree(path, cluster.directory / "snapshot" / path.name) for path in directories]
    with trainer:
        if evidence == "update":
            trainer.synchronize()
            trainer.flat += 1
            trainer.submit()
        else:
            cluster.call(cluster.commit_versions())
        poll_until(lambda: trainer.synchronize() == 1)
    for snapshot, directory in zip(snapshots, directories, strict=True):
        replace_directory(snapshot, directory)
    if evidence == "clock":
        get_offset = version_mark.get_clock_offset
        monkeypatch.setattr(version_mark, "get_clock_offset", lambda: get_offset() + 2)
    cluster.is_link_down = True
    assert_waits_for_the_head(cluster, trainer)


@pytest.mark.parametrize(("lag", "is_restarted"), [(1, True), (MAX_STALENESS, True), (MAX_STALENESS, False)])
def test_trainer_up_to_max_staleness_behind_fills_a_starving_buffer(cluster, lag, is_restarted):
    def fall_behind():
        cluster.is_link_down = True
        cluster.call(cluster.commit_versions(lag))

    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
    if is_restarted:
        fall_behind()
    with trainer:
        if not is_restarted:
            trainer.synchronize()
            fall_behind()
        poll_until(lambda: trainer._get_status().head_version == lag)
        assert try_synchronize(trainer) is None
        wait_for_request(cluster, trainer)
        assert try_synchronize(trainer) == 0
        trainer.flat += 1
        trainer.stop_event.set()
        with contextlib.suppress(WaitCancelledError):  # The commit ends the request, and the call then waits.
            trainer.submit()
        (outcome,) = trainer.wait_for_events(OutcomeEvent)
        assert (outcome.state, outcome.version) == (UpdateState.MERGED, lag + 1)


@pytest.mark.parametrize("has_model", [False, True])
def test_trainer_without_a_recent_model_waits_for_its_download(cluster, has_model):
    with RecordedTrainer(cluster, 1) as trainer:
        if has_model:
            trainer.synchronize()
        cluster.is_link_down = True
        version = cluster.call(cluster.commit_versions(MAX_STALENESS + 1)).head.version
        poll_until(lambda: trainer._get_status().head_version == version)
        wait_for_request(cluster, trainer)
        assert try_synchronize(trainer) is None
        cluster.is_link_down = False
        assert trainer.synchronize() >= version - MAX_STALENESS


@pytest.mark.parametrize("is_starving", [False, True])
def test_only_a_starving_store_gets_an_update_before_the_previous_result(cluster, is_starving):
    with RecordedTrainer(cluster, 1, min_submit_interval_seconds=1e-3) as trainer:
        trainer.synchronize()
        cluster.is_link_down = True
        trainer.flat += 1
        trainer.submit()
        poll_until(lambda: not trainer.has_pending_update)
        poll_until(lambda: not trainer.should_submit() and trainer._connection._timer.get_due_time(0) == math.inf)
        assert not trainer.wait_for_signal(1)
        cluster.is_starving, cluster.is_link_down = is_starving, is_starving
        assert trainer.wait_for_signal(120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only should_submit() waits for the result")
def test_loop_that_counts_its_steps_sends_no_update_before_the_previous_result(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        cluster.is_link_down = True
        trainer.flat += 1
        trainer.submit()
        poll_until(lambda: not trainer.has_pending_update)
        trainer.flat += 1
        assert trainer.submit() is None


def test_work_is_sent_to_a_starving_store_only_by_a_call(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        wait_for_request(cluster, trainer)
        assert trainer.should_submit() and not trainer.has_pending_update
        trainer.submit()
        assert trainer.flush().state is UpdateState.MERGED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an update needs one of the last S versions")
def test_trainer_without_a_model_fills_a_starving_buffer(cluster):
    cluster.is_link_down = True
    cluster.call(cluster.commit_versions(MAX_STALENESS + 1))
    with RecordedTrainer(cluster, 1) as trainer:
        wait_for_request(cluster, trainer)
        assert try_synchronize(trainer) is not None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the loop's thread may read the parameters")
def test_work_is_sent_to_a_starving_store_between_calls(cluster):
    with RecordedTrainer(cluster, 1) as trainer:
        trainer.synchronize()
        trainer.flat += 1
        wait_for_request(cluster, trainer)
        poll_until(lambda: trainer.select_events(OutcomeEvent), timeout=1)


def test_initial_interval_waits_for_the_download_of_the_previous_result(cluster, monkeypatch):
    monkeypatch.setattr("volary.trainer.submit_interval.MIN_INTERVAL_SECONDS", 1e6)
    monkeypatch.setattr("volary.protocol.submit_rate.INITIAL_INTERVAL_SHARE", 1e-12)
    monkeypatch.setattr("volary.trainer.submit_interval._compute_link_interval", lambda *_: 0.0)
    with RecordedTrainer(cluster) as trainer:
        trainer.synchronize()
        cluster.is_link_down = True
        trainer.flat += 1
        trainer.submit()
        poll_until(lambda: not trainer.has_pending_update)
        is_due_before_download = trainer.should_submit()
        cluster.is_link_down = False
        assert trainer.wait_for_signal(120)
        assert not is_due_before_download
