"""Which versions, pins and pending updates a restore selects from sources that disagree, and what it reports."""

import asyncio
import errno
import itertools
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID
from tests.support.interruption import Interruption, run_interrupted
from tests.support.restore import (
    create_backup,
    create_path,
    lose_disks,
    prepare_replicas,
    restore_store,
    revert_disk,
    sign_epoch,
    stop_replicas,
)
from tests.support.trainers import change_roster, download_model
from volary.protocol.errors import InputError, Reason, UnavailableError
from volary.protocol.roster import Member, MinimumParameters, Role
from volary.store.config import EtcdConfig
from volary.store.recovery.installation import cancel_restore, install_epoch

pytestmark = pytest.mark.integration


@pytest.fixture
def store(cluster):
    """`store.backup` ends at version 2."""
    cluster.call(cluster.commit_versions(2))
    cluster.backup = cluster.call(create_backup(cluster))
    return cluster


def sign_prepared(store, *sources, **options):
    return sign_epoch(store, [*prepare_replicas(store, [0]), *sources], **options)


def submit_update(store, base_version):
    client = store.call(store.connect(trainer := store.trainer_ids[3]))
    return store.call(client.submit_update(*store.create_update(trainer, base_version=base_version))).update_id


def get_outcome(store, update_id):
    return store.call(store.call(store.connect(store.admin_id)).get_outcome(update_id))


@pytest.mark.parametrize("commit_count", [0, 2])
def test_epoch_that_never_started_replaces_no_version_pin_or_update(store, run_volary, commit_count):
    store.call(stop_replicas(store))
    unused_epoch, first_report = sign_prepared(store)
    cancel_restore(store.configs[0])
    store.call(store.start_replicas(0))
    version = store.call(store.commit_versions(commit_count)).head.version if commit_count else 2
    run_volary(f"pin admin.toml {version}")
    shutil.rmtree(store.consortium.credentials[store.admin_id].private_key.with_suffix(".changes"))
    update_id = submit_update(store, version)
    report = store.call(restore_store(store, unused_epoch))
    assert (report.last_version, report.pins, report.losses) == (version, [version], [])
    assert report.unused_epochs == [first_report.epoch]
    assert get_outcome(store, update_id).version == report.epoch


def test_installed_epoch_yields_to_a_newer_backup_and_replaces_a_missing_one(store):
    store.call(store.commit_versions(2))
    newer_backup = store.call(create_backup(store))
    store.call(lose_disks(store))
    for sources in ([store.backup], []):
        path, report = sign_prepared(store, *sources)
        assert report.losses == []
        install_epoch(store.configs[0], path)
    report = store.call(restore_store(store, newer_backup))
    assert (report.restored_version, report.losses, len(report.unused_epochs)) == (4, [], 2)


@pytest.mark.parametrize("has_ledger", [True, False])
def test_versions_that_a_started_epoch_does_not_continue_are_reported(store, has_ledger):
    store.call(store.commit_versions(3))
    newer_backup = store.call(create_backup(store))
    if not has_ledger:
        (newer_backup / "ledger").unlink()
    store.call(lose_disks(store))
    epoch = store.call(restore_store(store, store.backup)).epoch
    store.call(stop_replicas(store))
    _, report = sign_prepared(store, newer_backup)
    (loss,) = report.losses
    assert report.last_version == epoch and f"after 2, up to version {4 + has_ledger}, of a second history" in loss
    (loss,) = sign_prepared(store, newer_backup, max_version=5)[1].losses
    assert f"after 2, up to version {epoch}, of a second history" in loss


def test_restore_can_start_again_after_an_interruption_of_each_write_and_rename(store):
    update_id, directory = submit_update(store, 2), store.configs[0].data_directory
    store.call(stop_replicas(store))
    (directory / "ledger").write_bytes((store.backup / "ledger").read_bytes())
    epoch, _ = sign_prepared(store)
    shutil.copytree(directory, prepared_disk := create_path(store, "disk"))

    def interrupt_rename(install, rename_index):
        counter, rename = itertools.count(), Path.rename

        def rename_or_interrupt(path, target):
            if next(counter) == rename_index:
                raise Interruption
            return rename(path, target)

        with mock.patch.object(Path, "rename", rename_or_interrupt):
            try:
                install()
            except Interruption:
                return True
        return False

    for interrupt in (interrupt_rename, run_interrupted):
        for step_index in itertools.count():
            shutil.rmtree(directory)
            shutil.copytree(prepared_disk, directory)
            is_interrupted = interrupt(lambda: install_epoch(store.configs[0], epoch), step_index)
            _, report = sign_prepared(store)
            assert (report.restored_version, report.rejected_count, report.losses) == (2, 1, [])
            if not is_interrupted:
                break
        assert step_index > 5
    assert store.call(restore_store(store)).epoch == get_outcome(store, update_id).version


@pytest.mark.parametrize("commit_count", [1, 2])
def test_version_after_the_copy_of_the_ledger_is_reported_and_can_be_named(store, commit_count):
    version = store.call(store.commit_versions(commit_count)).head.version
    model, directory = store.call(download_model(store)), store.configs[0].data_directory
    store.call(stop_replicas(store))
    for path in directory.glob("metadata.sqlite*"):
        path.unlink()
    shutil.copy(store.backup / "ledger", directory)
    _, report = sign_prepared(store)
    assert report.restored_version == 2 and f"`--version {version}` accepts it" in report.losses[-1]
    assert report.losses[-1].startswith("every version after 2, up to version 4" if commit_count > 1 else "version 3")
    with pytest.raises(InputError, match=f"the newest one below it is version {version - 1}"):
        sign_prepared(store, max_version=version + 1)
    assert store.call(restore_store(store, max_version=version)).losses == []
    assert np.array_equal(store.call(download_model(store, version)), model)


def test_pending_update_and_pin_of_a_backup_outlive_a_revert_to_before_them(store, run_volary):
    async def pin_and_submit():
        await (await store.connect(store.admin_id)).pin_version(1)
        return await asyncio.to_thread(submit_update, store, 2), await create_backup(store)

    update_id, backup = store.call(revert_disk(store, pin_and_submit))
    store.call(store.commit_versions())
    report = store.call(restore_store(store, backup))
    assert (report.last_version, report.pins, report.losses) == (3, [1], [])
    assert get_outcome(store, update_id).version == report.epoch


@pytest.mark.parametrize("evidence", ["hash", "withdrawn number", "ledger"])
def test_pin_is_not_moved_to_another_version_with_its_number(store, run_volary, evidence):
    async def commit_and_pin():
        await store.commit_versions()
        await asyncio.to_thread(run_volary, "pin admin.toml 3")
        return await create_backup(store)

    backup = store.call(revert_disk(store, commit_and_pin))
    store.call(store.commit_versions(2))
    log_path = store.consortium.credentials[store.admin_id].private_key.with_suffix(".changes")
    if evidence == "withdrawn number":
        next(log_path.rglob("3.hash")).unlink()  # Release 0.8.0 wrote none.
        with pytest.raises(UnavailableError, match=Reason.HALTED):
            run_volary("pin admin.toml 1 --timeout 1")
    elif evidence == "ledger":
        shutil.rmtree(log_path)
    report = store.call(restore_store(store, *[backup][: evidence == "ledger"]))
    assert report.pins == [] and "the pin of version 3" in report.losses
    if evidence == "hash":
        next(log_path.rglob("0.witness")).unlink()
        assert "Lost    the pin of version 3" in run_volary("store restore merge admin.toml")
    assert store.call(store.call(store.connect(OBSERVER_ID)).get_status()).pinned_versions == ()


def test_first_version_of_an_abandoned_epoch_is_no_lost_rollback(store):
    store.call(restore_store(store))
    assert not any("rollback" in loss for loss in store.call(restore_store(store, max_version=2)).losses)


def test_embedded_replica_with_an_etcd_table_is_refused(store):
    def remove_peer_urls(roster):
        return replace(roster, members={key: replace(item, peer_url=None) for key, item in roster.members.items()})

    store.call(change_roster(store, remove_peer_urls))
    store.call(stop_replicas(store))
    store.configs[0] = replace(store.configs[0], etcd=EtcdConfig())
    with pytest.raises(InputError, match=r"remove \[etcd\]"):
        sign_prepared(store)


def test_outputs_of_prepare_and_sign_export_their_head(store, run_volary):
    store.call(stop_replicas(store))
    (prepared,) = prepare_replicas(store, [0])
    epoch, report = sign_epoch(store, [prepared])
    for path, version in ((prepared, 2), (epoch, report.epoch)):
        assert f"Wrote version {version} " in run_volary(f"export admin.toml model --backup {path}")


@pytest.mark.parametrize("error_number", [errno.ENOSPC, errno.EIO])
def test_database_that_cannot_be_copied_is_not_taken_for_absent(store, error_number):
    store.call(stop_replicas(store))
    with (
        mock.patch("shutil.copyfile", side_effect=OSError(error_number, "injected")),
        pytest.raises(InputError, match="cannot read the database"),
    ):
        prepare_replicas(store, [0])
    (store.configs[0].data_directory / "metadata.sqlite").write_bytes(b"damaged" * 1000)
    assert sign_prepared(store)[1].losses == []


@pytest.mark.parametrize("cluster", [{"trainer_ids": [f"bank{index}/trainer" for index in range(8)]}], indirect=True)
def test_waiting_enrolment_still_waits_after_a_restore(cluster):
    def enrol_trainers(roster):
        guests = {f"guest{index}/trainer": Member(Role.TRAINER, (f"{index:064}",)) for index in range(21)}
        parameters = replace(roster.parameters, buffer_size=8, max_byzantine_count=2, minimum=MinimumParameters(3, 0))
        enrolment = frozenset([*cluster.trainer_ids[3:8], *guests])
        return replace(roster, members=roster.members | guests, parameters=parameters, enrolments=(enrolment,))

    cluster.call(change_roster(cluster, enrol_trainers))
    cluster.call(cluster.commit_versions())
    for trainer in cluster.trainer_ids[3:8]:
        cluster.call(cluster.call(cluster.connect(trainer)).submit_update(*cluster.create_update(trainer, 1, 1)))
    participation = cluster.call(cluster.replicas[0].ledger.refresh()).participation
    assert participation.waiting
    cluster.call(restore_store(cluster))
    assert cluster.replicas[0].ledger.view.participation == participation
