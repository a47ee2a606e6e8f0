"""`store restore` of an embedded store: numbers, versions, pins, outcomes, and the operator's slips."""

import json
import shutil
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, run_cluster, wait_until
from tests.support.evaluation import write_evaluation
from tests.support.interruption import run_interrupted
from tests.support.restore import (
    create_backup,
    lose_disks,
    prepare_replicas,
    restore_store,
    revert_disk,
    sign_epoch,
    stop_replicas,
)
from tests.support.trainers import RecordedTrainer, download_model, poll_until
from volary.configuration import save_config
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.evaluation import VersionQuality
from volary.protocol.messages import UpdateState, Witness
from volary.protocol.update import compute_update_id
from volary.store.config import RetentionConfig
from volary.store.recovery.installation import install_epoch
from volary.trainer.events import AppliedEvent, ReadEvent

pytestmark = pytest.mark.integration

SHORT_RETENTION = RetentionConfig(update_versions=2, delta_versions=4, snapshot_interval=2)


@pytest.fixture
def store(cluster, tmp_path):
    """`store.backup` ends at version 2."""
    save_config(tmp_path / "store.toml", cluster.configs[0])
    cluster.call(cluster.commit_versions(2))
    cluster.backup = cluster.call(create_backup(cluster))
    return cluster


def restore_backup(store, *sources, **options):
    store.call(lose_disks(store))
    return store.call(restore_store(store, store.backup, *sources, **options))


def read_status(store):
    return store.call(store.call(store.connect(OBSERVER_ID)).get_status())


def present_witness(store, witness):
    store.call(store.call(store.connect(OBSERVER_ID, timeout=0)).present_witness(witness))


def set_clock(monkeypatch, offset_seconds, *modules):
    for module in modules:
        monkeypatch.setattr(f"volary.{module}.time", SimpleNamespace(time=lambda: time.time() + offset_seconds))


def test_documented_procedure_keeps_versions_pins_and_outcomes_and_reuses_no_number(store, run_volary):
    models = [store.call(download_model(store, version)) for version in range(3)]
    run_volary("pin admin.toml 1")
    store.call(store.commit_versions(3))
    run_volary("pin admin.toml 4")
    run_volary("rollback admin.toml 3")
    store.call(lose_disks(store))

    run_volary("store restore prepare store.toml prepared")
    output = run_volary(f"store restore sign admin.toml epoch prepared {store.backup}")
    assert "has the parameters of version 2" in output and "Pins      1\n" in output
    assert "the pin of version 4" in output and "the rollback to version 3 in version 6" in output
    assert json.loads(run_volary("audit observer.toml --backup epoch --json"))["findings"] == []
    run_volary("store restore install store.toml epoch")
    store.call(store.start_replicas(0))

    first_version = read_status(store).head.version
    assert abs(first_version / 1000 - time.time()) < 600
    for version, model in [*enumerate(models), (first_version, models[2])]:
        assert np.array_equal(store.call(download_model(store, version)), model)
    for command in (
        "export admin.toml model --version 3",
        "pin admin.toml 6",
        f"rollback admin.toml {first_version - 1}",
    ):
        with pytest.raises(RefusalError, match="names no model"):
            run_volary(command)
    assert store.call(store.commit_versions(2)).head.version == first_version + 2
    update_id = compute_update_id(store.create_update(store.trainer_ids[0])[0])
    assert store.call(store.call(store.connect(store.admin_id)).get_outcome(update_id)).version == 1
    run_volary("rollback admin.toml 1")
    assert np.array_equal(store.call(download_model(store)), models[1])
    for config in ("aggregator.toml", "observer.toml"):
        report = json.loads(run_volary(f"audit {config} --json", exit_code=3))
        assert report["findings"] == [] and [(item["first"], item["last"]) for item in report["unverified_ranges"]] == [
            (1, 2)
        ]
    store.call(wait_until(lambda: store.replicas[0].get_health().state == "ready"))
    status = read_status(store)
    assert (status.pinned_versions, status.unverified_versions, status.unrecoverable_versions) == ((1,), ((1, 2),), ())


def test_running_and_restarted_trainers_continue_and_never_read_a_lower_number(store):
    with RecordedTrainer(store, 3) as running:
        store.call(store.commit_versions(3))
        poll_until(lambda: running.synchronize() == 5)
        with RecordedTrainer(store, 2) as stopped:
            poll_until(lambda: stopped.synchronize() == 5)
        running.flat[0] += 1
        running.submit()
        epoch = restore_backup(store).epoch
        with RecordedTrainer(store, 2) as restarted, RecordedTrainer(store, 1) as new:
            trainers = (running, restarted, new)

            def train_all():
                for trainer in trainers:
                    trainer.synchronize()
                    trainer.flat[:] += 0.01
                    trainer.submit()
                return min(trainer.version for trainer in trainers) >= epoch + 3

            poll_until(train_all)
    for trainer in trainers:
        for event_type in (ReadEvent, AppliedEvent):
            versions = [event.version for event in trainer.select_events(event_type)]
            assert versions == sorted(versions) and (trainer is running or versions[0] >= epoch)


def test_pending_update_gets_an_outcome(store, run_volary):
    client = store.call(store.connect(trainer := store.trainer_ids[3]))
    acknowledgement = store.call(client.submit_update(*store.create_update(trainer, base_version=2)))
    report = store.call(restore_store(store))
    outcome = store.call(client.get_outcome(acknowledgement.update_id))
    assert (outcome.state, outcome.version, report.rejected_count) == (UpdateState.REJECTED, report.epoch, 1)
    assert store.call(client.poll_head()).response.last_sequence == 1
    assert outcome.reason == "rolled_back"
    assert json.loads(run_volary("audit aggregator.toml --json", exit_code=3))["findings"] == []


def test_backup_that_is_restored_twice_reuses_no_number(store):
    first_epoch = restore_backup(store).epoch
    witness = Witness(store.call(store.commit_versions(3)).response.head)
    assert restore_backup(store).epoch > first_epoch + 3
    present_witness(store, witness)
    with pytest.raises(RefusalError, match="names no model"):
        store.call(download_model(store, first_epoch + 1))
    store.call(store.commit_versions())


@pytest.mark.parametrize("cluster", [{"retention": SHORT_RETENTION}], indirect=True)
def test_retention_and_a_later_restore_work_across_gaps(store, run_volary):
    run_volary("pin admin.toml 1")
    pinned_model, first_epoch = store.call(download_model(store, 1)), restore_backup(store).epoch
    store.call(store.commit_versions())
    model = store.call(download_model(store, 2))
    second_epoch = store.call(restore_store(store)).epoch
    assert np.array_equal(store.call(download_model(store, first_epoch)), model)
    (store.configs[0].data_directory / "index.sqlite").unlink()
    store.call(stop_replicas(store))
    store.call(store.start_replicas(0))
    store.call(store.commit_versions(10))
    replica = store.replicas[0]
    store.call(wait_until(lambda: all(not 1 < version < second_epoch + 4 for version in replica.snapshots.by_version)))
    store.call(wait_until(lambda: replica.get_health().state == "ready"))
    assert np.array_equal(store.call(download_model(store, 1)), pinned_model)
    assert json.loads(run_volary("audit aggregator.toml --json", exit_code=3))["findings"] == []


def test_newest_source_wins_in_any_order_and_sources_complete_each_other(store):
    head = store.call(store.commit_versions(2))
    model, newer_backup = store.call(download_model(store)), store.call(create_backup(store))
    for path in (store.backup / "blobs/delta").iterdir():
        (newer_backup / "blobs/delta" / path.name).unlink()
    store.call(lose_disks(store))
    prepared = prepare_replicas(store, [0])
    assert sign_epoch(store, [*prepared, newer_backup])[1].restored_version == 0
    for sources in ([store.backup, newer_backup], [newer_backup, store.backup]):
        assert sign_epoch(store, [*sources, *prepared])[1].restored_version == head.head.version
    store.call(restore_store(store, store.backup, newer_backup))
    assert np.array_equal(store.call(download_model(store)), model)


@pytest.mark.parametrize(
    ("part", "restored_version", "last_version"), [("delta", 3, 5), ("record", 3, 3), ("manifest", 2, 2)]
)
def test_version_that_is_on_no_disk_is_given_up(store, run_volary, part, restored_version, last_version):
    store.call(store.commit_versions())
    model, head = store.call(download_model(store, restored_version)), store.call(store.commit_versions())
    store.call(store.commit_versions())
    run_volary("pin admin.toml 5")
    store.call(stop_replicas(store))
    names = {"delta": head.manifest.delta_hash, "record": head.manifest.record_hash, "manifest": head.head.hash}
    next(store.configs[0].data_directory.glob(f"blobs/*/{names[part]}")).unlink()
    report = store.call(restore_store(store, max_version=None if part == "delta" else last_version))
    # Without the manifest of version 4, nothing proves that version 3 was committed.
    assert (report.restored_version, report.last_version) == (restored_version, last_version)
    assert "the pin of version 5" in report.losses and len(report.losses) == 2
    assert np.array_equal(store.call(download_model(store)), model)
    store.call(store.commit_versions())
    store.call(wait_until(lambda: store.replicas[0].get_health().state == "ready"))


@pytest.mark.parametrize("cluster", [{"retention": SHORT_RETENTION}], indirect=True)
def test_damaged_old_record_discards_no_later_version_unless_the_admin_says_so(store):
    record_hash = store.call(store.commit_versions()).manifest.record_hash
    complete_backup = store.call(create_backup(store))
    store.call(store.commit_versions(3))
    store.call(wait_until(lambda: 6 in store.replicas[0].snapshots.by_version))
    store.call(stop_replicas(store))
    (store.configs[0].data_directory / "blobs/chain" / record_hash).unlink()
    prepared = prepare_replicas(store, [0])
    with pytest.raises(InputError, match="version 6 cannot be used"):
        sign_epoch(store, prepared)
    assert sign_epoch(store, [*prepared, complete_backup])[1].restored_version == 6
    assert sign_epoch(store, prepared, max_version=2)[1].restored_version == 2


def test_newer_backup_that_turns_up_after_a_restore_can_replace_its_epoch(store, run_volary):
    store.call(store.commit_versions(2))
    run_volary("pin admin.toml 4")
    model, newer_backup = store.call(download_model(store)), store.call(create_backup(store))
    first_report = restore_backup(store)
    assert first_report.losses == ["the pin of version 4"]
    report = store.call(restore_store(store, newer_backup, max_version=4))
    assert report.epoch > first_report.epoch and report.pins == [4]
    assert np.array_equal(store.call(download_model(store, 4)), model)
    assert json.loads(run_volary("audit aggregator.toml --json", exit_code=3))["findings"] == []


def test_best_version_survives_unless_it_is_lost(store, run_volary):
    async def set_candidates(*versions):
        ledger = store.replicas[0].ledger
        candidates = tuple(VersionQuality(version, time.time(), 0.5, 4) for version in versions)
        await write_evaluation(store, replace(ledger.view.evaluation, candidates=candidates))

    head = store.call(store.commit_versions())
    store.call(set_candidates(1, 3))
    store.call(stop_replicas(store))
    (store.configs[0].data_directory / "blobs/delta" / head.manifest.delta_hash).unlink()
    assert "the best version, 3" in store.call(restore_store(store)).losses
    assert "version 1 " in run_volary("export admin.toml model --best")


def test_reverted_disk_halts_and_a_restore_resumes_it_without_withdrawing_a_version(store, run_volary):
    witness = Witness(store.call(revert_disk(store, lambda: store.commit_versions(3))).response.head)
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        present_witness(store, witness)
    assert read_status(store).waiting_for == "recovery"
    assert store.call(restore_store(store)).restored_version == 2
    present_witness(store, witness)
    with pytest.raises(RefusalError, match="names no model"):
        run_volary("export admin.toml model --version 3")
    run_volary("export admin.toml model --version 2")
    store.call(store.commit_versions())


def test_epoch_is_installed_only_once_and_only_for_its_preparation(store):
    store.call(lose_disks(store))
    prepared = prepare_replicas(store, [0])
    first, second = (sign_epoch(store, [*prepared, store.backup])[0] for _ in range(2))
    install_epoch(store.configs[0], first)
    store.call(store.start_replicas(0))
    version = store.call(store.commit_versions()).head.version
    store.call(stop_replicas(store))
    install_epoch(store.configs[0], first)
    with pytest.raises(InputError, match="only once"):
        install_epoch(store.configs[0], second)
    store.call(store.start_replicas(0))
    assert read_status(store).head.version == version
    store.call(lose_disks(store))
    for is_prepared in (False, True):
        if is_prepared:
            prepare_replicas(store, [0])
        for path in (first, second):
            with pytest.raises(InputError, match="only once"):
                install_epoch(store.configs[0], path)


def test_epoch_does_not_start_again_on_an_emptied_database(store, run_volary):
    restore_backup(store)
    store.call(store.commit_versions())
    store.call(stop_replicas(store))
    for path in store.configs[0].data_directory.glob("metadata.sqlite*"):
        path.unlink()
    run_volary("store init store.toml")
    store.call(store.start_replicas(0, wait=False))
    store.call(wait_until(lambda: store.replicas and store.replicas[0].ledger.refresh_time > 0))
    with pytest.raises(UnavailableError):
        store.call(store.call(store.connect(OBSERVER_ID, timeout=2)).poll_head())
    assert store.call(restore_store(store)).last_version > 10**12


def test_prepared_replica_does_not_run_until_the_restore_is_cancelled(store, run_volary):
    with pytest.raises(InputError, match="in use"):
        run_volary("store restore prepare store.toml prepared")
    store.call(stop_replicas(store))
    run_volary("store restore prepare store.toml prepared")
    with pytest.raises(InputError, match="awaits a restore"):
        store.call(store.start_replicas(0))
    run_volary("store restore sign admin.toml epoch prepared")
    run_volary("store restore cancel store.toml")
    with pytest.raises(InputError, match="only once"):
        run_volary("store restore install store.toml epoch")
    store.call(store.start_replicas(0))
    assert store.call(store.commit_versions()).head.version == 3
    run_volary("consortium revoke admin.toml bank3/trainer")


def test_each_step_can_be_interrupted_and_repeated(store, run_volary, tmp_path):
    store.call(store.commit_versions())
    model = store.call(download_model(store))
    store.call(stop_replicas(store))
    for command, output in (
        ("prepare store.toml prepared", "prepared"),
        ("sign admin.toml epoch prepared", "epoch"),
        ("install store.toml epoch", None),
    ):
        step_index = 0
        while run_interrupted(lambda: run_volary(f"store restore {command}"), step_index):  # noqa: B023
            if output:
                shutil.rmtree(tmp_path / output, ignore_errors=True)
            elif (store.configs[0].data_directory / "restore").exists():
                with pytest.raises(InputError, match="awaits a restore"):
                    store.call(store.start_replicas(0))
            step_index += 1
        assert step_index > 10
    store.call(store.start_replicas(0))
    assert np.array_equal(store.call(download_model(store)), model)
    (retired,) = store.configs[0].data_directory.glob("retired-*")
    assert "version 3 " in run_volary(f"export admin.toml model --backup {retired}")


@pytest.mark.parametrize("offset_seconds", [-86_400, 86_400])
def test_wrong_clock_of_the_admin_is_refused(store, monkeypatch, offset_seconds):
    set_clock(monkeypatch, offset_seconds, "operations.restore")
    with pytest.raises(InputError, match=r"clock was 86\d+ s ahead"):
        restore_backup(store)


def test_clocks_that_were_all_ahead_lower_no_number(store, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        set_clock(patch, 86_400, "operations.restore", "store.recovery.installation")
        first_epoch = restore_backup(store).epoch
    witness = Witness(store.call(store.commit_versions()).response.head)
    with pytest.raises(InputError, match="--first-version"):
        restore_backup(store)
    # Another admin knows nothing of that epoch. Its first reader halts the store, which then records the number.
    shutil.rmtree(store.consortium.credentials[store.admin_id].private_key.with_suffix(".changes"))
    assert restore_backup(store).epoch < first_epoch
    with pytest.raises(UnavailableError, match=Reason.HALTED):
        present_witness(store, witness)
    with pytest.raises(InputError, match=f"the number {first_epoch + 2} is already used"):
        store.call(restore_store(store))
    assert store.call(restore_store(store, first_version=first_epoch + 10**6)).epoch == first_epoch + 10**6
    present_witness(store, witness)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no source of the second restore has the first's number")
def test_restore_exceeds_an_unknown_epoch_whose_clocks_were_all_ahead(store, monkeypatch):
    with monkeypatch.context() as patch:
        set_clock(patch, 86_400, "operations.restore", "store.recovery.installation")
        first_epoch = restore_backup(store).epoch
    shutil.rmtree(store.consortium.credentials[store.admin_id].private_key.with_suffix(".changes"))
    assert restore_backup(store).epoch > first_epoch


def test_commands_of_another_user_are_refused(store, run_volary, monkeypatch):
    monkeypatch.setattr("os.geteuid", lambda: store.configs[0].data_directory.stat().st_uid + 1)
    for command in ("prepare store.toml prepared", "install store.toml epoch"):
        with pytest.raises(InputError, match="runuser"):
            run_volary(f"store restore {command}")


def test_wrong_inputs_are_named_and_change_nothing(store, run_volary, tmp_path):
    with run_cluster(tmp_path / "other", tensors={"weight": np.ones(4, np.float32)}) as other:
        other.call(other.commit_versions(5))
        other.call(stop_replicas(other))
        (foreign,) = prepare_replicas(other, [0])
        foreign_epoch, _ = sign_epoch(other, [foreign])
    store.call(stop_replicas(store))
    run_volary("store restore prepare store.toml prepared")
    run_volary("store restore sign admin.toml damaged prepared")
    save_config(tmp_path / "next.toml", replace(store.get_client_config(store.admin_id), chain_id="next"))
    next((tmp_path / "damaged/blobs/chunk").iterdir()).unlink()
    for path in (tmp_path / "damaged/snapshots").iterdir():
        path.unlink()
    for command, message in (
        (f"sign admin.toml epoch {store.backup}", "no source comes from"),
        ("sign admin.toml epoch prepared absent", "neither a backup nor a data directory"),
        (f"sign admin.toml epoch prepared {foreign}", "authority did not issue"),
        (f"sign admin.toml epoch prepared {foreign_epoch}", "different models"),
        ("sign admin.toml prepared prepared", "never overwritten"),
        ("sign observer.toml epoch prepared", "admin"),
        ("sign next.toml epoch prepared --version 2", "chain_id '', not 'next'"),
        (f"install store.toml {store.backup}", "not a complete output"),
        ("install store.toml damaged", "not a complete output"),
        (f"install store.toml {foreign_epoch}", "another model"),
    ):
        with pytest.raises(InputError, match=message):
            run_volary(f"store restore {command}")
    (store.consortium.directory / "authority.key").unlink()
    with pytest.raises(InputError, match=r"authority\.key"):
        run_volary("store restore sign admin.toml epoch prepared")
    run_volary("store restore cancel store.toml")
    store.call(store.start_replicas(0))
    assert store.call(store.commit_versions()).head.version == 3
