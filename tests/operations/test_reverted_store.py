"""Old files are put back into `data_directory`, and the store commits before a client halts it."""

import asyncio
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from tests.support.cluster import OBSERVER_ID
from tests.support.restore import create_backup, lose_disks, restore_store, revert_disk
from tests.support.trainers import RecordedTrainer, download_model, poll_until
from volary.protocol.errors import Reason, RefusalError, UnavailableError
from volary.protocol.messages import Witness

pytestmark = pytest.mark.integration

WRONG_CLOCK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="seal times locate the divergence")
NO_HASH = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the witness has no hash of a surviving number")


@pytest.fixture
def store(cluster):
    cluster.call(cluster.commit_versions())
    return cluster


def lose_versions(store, count):
    """Return the witness of a client that has read the last one."""

    async def commit_and_read():
        await store.commit_versions(count)
        await (client := await store.connect(OBSERVER_ID)).poll_head()
        return client.witness

    return store.call(revert_disk(store, commit_and_read))


def present_witness(store, witness):
    store.call(store.call(store.connect(OBSERVER_ID, timeout=0)).present_witness(witness))


def halt_store(store, witness):
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        present_witness(store, witness)


def list_exportable_versions(store, last_version):
    def is_exportable(version):
        try:
            store.call(download_model(store, version))
        except RefusalError as error:
            assert "names no model" in error.message
            return False
        return True

    return list(filter(is_exportable, range(1, last_version + 1)))


def commit_with_clock(store, monkeypatch, offset_seconds):
    with monkeypatch.context() as patch:
        clock = SimpleNamespace(time=lambda: time.time() + offset_seconds, monotonic=time.monotonic)
        patch.setattr("volary.store.commit.committer.time", clock)
        store.call(store.commit_versions())


@pytest.mark.parametrize(("reused_count", "expected"), [(0, [1]), (1, [1]), (4, [1]), (6, [1, 6, 7])])
def test_number_that_was_used_again_names_no_model(store, reused_count, expected):
    witness = lose_versions(store, 4)
    for _ in range(reused_count):
        store.call(store.commit_versions())
    store.call(store.stop_replica(0))
    store.call(store.start_replicas(0))
    model = store.call(download_model(store, expected[-1]))
    halt_store(store, witness)
    report = store.call(restore_store(store))
    assert any("name two models" in loss for loss in report.losses) == (reused_count > 0)
    assert list_exportable_versions(store, 7) == expected
    assert np.array_equal(store.call(download_model(store)), model)
    present_witness(store, witness)
    store.call(store.commit_versions())


def test_admin_can_keep_the_parameters_and_the_pin_of_a_withdrawn_number(store, run_volary):
    witness = lose_versions(store, 3)
    store.call(store.commit_versions(2))
    run_volary("pin admin.toml 2")
    model = store.call(download_model(store))
    halt_store(store, witness)
    backup = store.call(create_backup(store))
    assert "the withdrawn version 2" in run_volary(f"export admin.toml model --version 2 --backup {backup}")
    report = store.call(restore_store(store, max_version=3))
    assert list_exportable_versions(store, 4) == [1]
    assert np.array_equal(store.call(download_model(store)), model)
    with RecordedTrainer(store, 3) as trainer:
        poll_until(lambda: trainer.synchronize() == report.epoch)
        assert np.array_equal(trainer.flat, model)
    store.call(store.commit_versions())
    assert "Audit failed" not in run_volary("audit aggregator.toml", exit_code=3)
    backup = store.call(create_backup(store))
    assert "the withdrawn version 2" in run_volary(f"export admin.toml model --version 2 --backup {backup}")
    store.call(lose_disks(store))
    store.call(restore_store(store, backup))
    assert list_exportable_versions(store, 4) == [1]


@pytest.mark.parametrize(
    ("offset_seconds", "lost_count"), [(3600, 1), (3600, 3), (280, 1), pytest.param(280, 3, marks=WRONG_CLOCK)]
)
def test_surviving_version_from_a_fast_clock_is_not_withdrawn(store, monkeypatch, offset_seconds, lost_count):
    commit_with_clock(store, monkeypatch, offset_seconds)
    halt_store(store, lose_versions(store, lost_count))
    store.call(restore_store(store))
    assert list_exportable_versions(store, 3) == [1, 2]


def test_manifest_of_another_version_withdraws_nothing(store):
    other_manifest = store.call(store.commit_versions()).response.manifest
    store.call(store.commit_versions())
    halt_store(store, Witness(lose_versions(store, 3).head, manifest=other_manifest))
    store.call(restore_store(store))
    assert list_exportable_versions(store, 4) == [1, 2, 3]


@pytest.mark.parametrize("lost_count", [2, pytest.param(3, marks=WRONG_CLOCK)])
def test_number_that_was_used_again_under_a_slow_clock_names_no_model(store, monkeypatch, lost_count):
    witness = lose_versions(store, lost_count)
    commit_with_clock(store, monkeypatch, -3600)
    halt_store(store, witness)
    store.call(restore_store(store))
    assert list_exportable_versions(store, 2) == [1]


@pytest.mark.parametrize("lost_count", [2, 3, pytest.param(4, marks=NO_HASH)])
def test_witness_after_the_restore_withdraws_the_numbers_that_were_used_again(store, lost_count):
    witness = lose_versions(store, lost_count)
    store.call(store.commit_versions(2))
    store.call(restore_store(store))
    present_witness(store, witness)
    assert list_exportable_versions(store, 3) == [1]
    store.call(store.commit_versions())
    assert store.call(download_model(store)).size


def test_witness_without_a_common_hash_withdraws_the_numbers_that_were_sealed_much_later(store, monkeypatch):
    with monkeypatch.context() as patch:
        clock = SimpleNamespace(time=lambda: time.time() - 600, monotonic=time.monotonic)
        patch.setattr("volary.store.commit.committer.time", clock)
        store.call(store.commit_versions())
        witness = lose_versions(store, 5)
    store.call(store.commit_versions(2))
    store.call(restore_store(store))
    present_witness(store, witness)
    assert list_exportable_versions(store, 4) == [1, 2]


def test_witness_of_versions_after_a_backup_withdraws_none_from_a_fast_clock(store, monkeypatch):
    commit_with_clock(store, monkeypatch, 280)
    witness = lose_versions(store, 4)
    store.call(restore_store(store))
    present_witness(store, witness)
    assert list_exportable_versions(store, 3) == [1, 2]


@pytest.mark.parametrize(
    ("change", "command", "reused_count"),
    [
        ("pin admin.toml 2", "rollback admin.toml 1", 0),
        ("pin admin.toml 2", "pin admin.toml 1", 2),
        ("rollback admin.toml 1", "pin admin.toml 1", 1),
        ("pin admin.toml 2", "consortium create-successor admin.toml next model.safetensors", 1),
    ],
)
def test_admin_halts_the_store_that_lost_a_version_which_no_trainer_saw(
    store, run_volary, change, command, reused_count
):
    run_volary("export admin.toml model.safetensors")

    async def commit_and_change():
        await store.commit_versions()
        await asyncio.to_thread(run_volary, change)

    store.call(revert_disk(store, commit_and_change))
    for _ in range(reused_count):
        store.call(store.commit_versions())
    with pytest.raises(UnavailableError, match="volary store restore"):
        run_volary(f"{command} --timeout 1")
    assert not list(Path().glob("**/*next*"))
    store.call(restore_store(store))
    assert list_exportable_versions(store, 2) == [1]
    run_volary(command)
