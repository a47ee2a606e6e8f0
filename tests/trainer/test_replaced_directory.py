"""Saved work after a start on an empty state directory, or on an old copy of one."""

import asyncio
import shutil

import numpy as np
import pytest

from tests.support.cluster import run_cluster
from tests.support.trainers import SINGLE_UPDATE, RecordedTrainer, poll_until, read_merged_values
from volary.client.store_client import StoreClient
from volary.protocol.errors import InputError, Reason, RefusalError
from volary.protocol.messages import UpdateState
from volary.trainer.parameters import ArrayParameters

pytestmark = pytest.mark.integration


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


def test_work_is_not_sent_again_after_only_its_file_is_restored(cluster):
    saved_work = (path := save_work(cluster, 0) / "residual").read_bytes()
    assert submit_work(cluster, 1) == {0, 1}
    path.write_bytes(saved_work)
    assert submit_work(cluster, 2) == {2}


def test_work_of_an_old_copy_is_not_sent_again_after_a_failed_start(cluster, monkeypatch):
    def refuse_layout(*_):
        raise InputError("wrong layout")

    restore_copy_with_sent_work(cluster)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="wrong layout"):
        patch.setattr(ArrayParameters, "check_layout", refuse_layout)
        save_work(cluster, 2)
    assert submit_work(cluster, 3) == {3}


def save_work_with_outbox(cluster, monkeypatch, is_delivered):
    """Stop with work at index 0 in the outbox, whose acknowledgement has not arrived, and at index 1 unsubmitted."""

    async def withhold_acknowledgement(*arguments):
        results.append(await submit_update(*arguments) if is_delivered else None)
        await asyncio.Event().wait()

    submit_update, results = StoreClient.submit_update, []
    monkeypatch.setattr("volary.trainer.trainer._CLOSE_TIMEOUT_SECONDS", 0)
    with monkeypatch.context() as patch, RecordedTrainer(cluster) as trainer:
        patch.setattr(StoreClient, "submit_update", withhold_acknowledgement)
        trainer.synchronize()
        trainer.flat[0] += 1
        trainer.submit()
        poll_until(lambda: results)
        trainer.flat[1] += 1
    return trainer.config.state_directory


def submit_after_outbox(cluster, index):
    """Like `submit_work`, but first wait for the end of the update in the outbox."""
    with RecordedTrainer(cluster) as trainer:
        trainer.flush(30)
        trainer.flat[index] += 1
        update_id = trainer.submit()
        assert trainer.flush(30).state is UpdateState.MERGED
    return set(read_merged_values(cluster, update_id)[1].nonzero()[0])


def test_work_saved_beside_an_accepted_outbox_is_sent(cluster, monkeypatch):
    save_work_with_outbox(cluster, monkeypatch, is_delivered=True)
    assert {1, 2} <= submit_after_outbox(cluster, 2)


def test_work_saved_beside_a_refused_outbox_is_not_sent_again(cluster, monkeypatch):
    async def refuse_outbox(client, header, *arguments):
        if header.nonce.encode() in outbox:
            raise RefusalError(Reason.TOO_STALE, "injected")
        return await submit_update(client, header, *arguments)

    directory = save_work_with_outbox(cluster, monkeypatch, is_delivered=False)
    backup = shutil.copytree(directory, cluster.directory / "backup")
    submit_update, outbox = StoreClient.submit_update, (directory / "outbox").read_bytes()
    monkeypatch.setattr(StoreClient, "submit_update", refuse_outbox)
    assert submit_after_outbox(cluster, 2) == {1, 2}
    shutil.rmtree(directory)
    backup.rename(directory)
    assert submit_after_outbox(cluster, 3) == {3}


@pytest.mark.parametrize(("earlier_count", "later_count"), [(0, 0), (0, 2), (1, 0), (3, 2)])
def test_outbox_is_merged_at_most_once_after_two_restores(cluster, monkeypatch, earlier_count, later_count):
    def restore_backup():
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(backup, directory)
        with RecordedTrainer(cluster) as trainer:
            return trainer.flush(30)

    directory = save_work_with_outbox(cluster, monkeypatch, is_delivered=False)
    backup = directory.rename(cluster.directory / "backup")
    for _ in range(earlier_count):
        submit_work(cluster, 2)
    outcome = restore_backup()
    assert outcome is None if earlier_count else outcome.version == 1
    for _ in range(later_count):
        submit_work(cluster, 3)
    assert restore_backup() == outcome
    assert submit_work(cluster, 4) == ({4} if earlier_count or later_count else {1, 4})
    with RecordedTrainer(cluster) as trainer:
        assert trainer.synchronize() == max(1, earlier_count) + later_count + 1


def test_saved_work_is_merged_once_after_an_older_and_a_newer_backup_are_restored(cluster, monkeypatch):
    older_backup = shutil.copytree(save_work(cluster, 5), cluster.directory / "older")
    directory = save_work_with_outbox(cluster, monkeypatch, is_delivered=False)
    newer_backup = directory.rename(cluster.directory / "newer")
    older_backup.rename(directory)
    first_indices = submit_work(cluster, 2)
    shutil.rmtree(directory)
    newer_backup.rename(directory)
    with RecordedTrainer(cluster) as trainer:
        outcome = trainer.flush(30)
    assert 5 not in first_indices or not outcome or not read_merged_values(cluster, outcome.update_id)[1][5]


def test_saved_work_is_merged_once_from_two_running_copies(cluster):
    copy = shutil.copytree(save_work(cluster, 5), cluster.directory / "copy")
    merge_count = 0
    with RecordedTrainer(cluster) as first, RecordedTrainer(cluster, state_directory=copy) as second:
        for trainer in (first, second):
            trainer.synchronize()
        for trainer in (first, second):
            trainer.submit()
            if outcome := trainer.flush():
                merge_count += bool(read_merged_values(cluster, outcome.update_id)[1][5])
        assert merge_count == 1 and (first.discard_count, second.discard_count) == (0, 1)
        second.flat[6] += 1
        update_id = second.submit()
        assert second.flush().update_id == update_id
    assert set(read_merged_values(cluster, update_id)[1].nonzero()[0]) == {6}
