"""`store backup`, and the offline commands that read its output."""

import asyncio
import contextlib
import itertools
import json
import os
import shutil
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from safetensors.numpy import load_file

from tests.support.cluster import run_cluster, wait_until
from tests.support.interruption import run_interrupted
from tests.support.restore import create_backup, forge_version, restore_store, stop_replicas
from tests.support.trainers import change_roster, download_model, roll_back
from volary.configuration import save_config
from volary.identity import provisioning
from volary.identity.signatures import Verifier
from volary.operations.backup_audit import audit_backup, export_backup
from volary.protocol.blobs import BlobKind
from volary.protocol.chain import Snapshot
from volary.protocol.encoding import compute_hash, decode_object, encode_object
from volary.protocol.errors import InputError, IntegrityError, VolaryError
from volary.protocol.roster import Roster
from volary.store.config import RetentionConfig
from volary.store.recovery.backup import open_backup, read_description
from volary.store.recovery.ledger_copy import read_ledgers
from volary.store.server.process import initialize_store, serve_store

pytestmark = pytest.mark.integration

SHORT_RETENTION = RetentionConfig(update_versions=2, delta_versions=4, snapshot_interval=2)


@pytest.fixture
def store(cluster, tmp_path):
    save_config(tmp_path / "store.toml", cluster.configs[0])
    return cluster


def read_export(cluster, path):
    return cluster.layout.flatten(load_file(path))


def list_findings(run_volary, backup):
    report = json.loads(run_volary(f"audit observer.toml --backup {backup} --json", exit_code=1))
    return {finding["code"] for finding in report["findings"]}


@pytest.mark.parametrize("cluster", [{"retention": SHORT_RETENTION}], indirect=True)
def test_backup_of_a_running_store_is_audited_and_exported_without_it(store, run_volary):
    store.call(store.commit_versions(3))
    run_volary("pin admin.toml 1")
    store.call(roll_back(store, 2))
    store.call(store.commit_versions(8))
    head_version = store.replicas[0].ledger.view.head.version
    models = {version: store.call(download_model(store, version)) for version in (1, head_version - 1, head_version)}
    run_volary("audit aggregator.toml", exit_code=3)
    assert f"up to version {head_version}, with 1 pins" in run_volary("store backup store.toml backup")
    store.call(stop_replicas(store))
    store.consortium.credentials["operator/observer"].private_key.unlink()

    report = json.loads(run_volary("audit observer.toml --backup backup --json"))
    assert (report["head_version"], report["findings"]) == (head_version, [])
    assert report["merged_count"] + report["rejected_count"] >= 3 * (head_version - 1)
    assert report["verified_by"]["operator/aggregator"][-1][1] == head_version
    for version, model in models.items():
        run_volary(f"export observer.toml model --backup backup --version {version}")
        assert np.array_equal(read_export(store, "model"), model)
    assert f"version {head_version} " in run_volary("export observer.toml model --backup backup")
    with pytest.raises(InputError, match="version 99 is not in the backup"):
        run_volary("export observer.toml model --backup backup --version 99")


@pytest.mark.parametrize("cluster", [{"replica_count": 1}, {"replica_count": 3}], indirect=True)
def test_backup_holds_no_key_or_update_and_cannot_serve(store):
    store.call(store.commit_versions(2))
    payloads = [store.create_update(trainer)[1] for trainer in store.trainer_ids[:3]]
    backup = store.call(create_backup(store))
    files = {path.relative_to(backup): path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    assert {path.parts[0] for path in files} == {"backup", "blobs", "ledger", "snapshots"}
    assert not any(secret in data for data in files.values() for secret in (b"PRIVATE KEY", *payloads))

    async def serve_backup():
        async with serve_store(config):
            pytest.fail("the backup serves")

    config = replace(store.configs[0], data_directory=backup)
    for start in (lambda: initialize_store(config), lambda: asyncio.run(serve_backup())):
        with pytest.raises(InputError, match="is a backup"):
            start()


@pytest.mark.parametrize("cluster", [{"retention": SHORT_RETENTION}], indirect=True)
def test_backups_under_load_are_complete_while_retention_deletes_and_packs(store, run_volary, monkeypatch):
    monkeypatch.setattr("volary.store.blobs.directory.UNPACKED_CHAIN_BLOB_COUNT", 4)

    async def back_up_under_load():
        backups, task = {}, asyncio.create_task(store.commit_versions(60))
        while not task.done():
            await store.replicas[0].chain.catch_up()
            version, packing = store.replicas[0].ledger.view.head.version, store.replicas[0].blobs.directory
            path, _ = await asyncio.gather(create_backup(store), asyncio.to_thread(packing.pack_chain_blobs))
            backups[path] = version
        await task
        return backups

    for path, version in store.call(back_up_under_load()).items():
        assert json.loads(run_volary(f"audit observer.toml --backup {path} --json"))["findings"] == []
        assert open_backup(path).find_newest_complete_version() >= version


@pytest.mark.parametrize("cluster", [{"retention": SHORT_RETENTION}], indirect=True)
def test_backup_is_complete_although_retention_outruns_its_first_pass(store, monkeypatch):
    async def replace_snapshots():
        delta_hash = (await store.commit_versions()).manifest.delta_hash
        while (store.configs[0].data_directory / "blobs/delta" / delta_hash).exists():
            await store.commit_versions(4)
            await store.replicas[0].archive.apply_retention()
        await store.replicas[0].ledger_copier.copy_ledger()

    def read_ledgers_late(*arguments):
        monkeypatch.undo()
        store.call(replace_snapshots())
        return read_ledgers(*arguments)

    store.call(store.commit_versions(2))
    monkeypatch.setattr("volary.store.recovery.backup.read_ledgers", read_ledgers_late)
    history = open_backup(store.call(create_backup(store)))
    assert np.array_equal(
        history.build_model(history.find_newest_complete_version()), store.call(download_model(store))
    )


@pytest.mark.parametrize("cluster", [{"replica_count": 1}, {"replica_count": 3}], indirect=True)
def test_data_directory_of_release_0_7_0_yields_its_pins(store, run_volary):
    """That release wrote no copy of the ledger."""
    store.call(store.commit_versions(2))
    run_volary("pin admin.toml 1")
    store.call(store.replicas[0].ledger.refresh())
    store.call(stop_replicas(store))
    (store.configs[0].data_directory / "ledger").unlink()
    assert "with 1 pins" in run_volary("store backup store.toml backup")
    assert open_backup(Path("backup")).ledger.head.version == 2


@pytest.mark.parametrize("part", ["delta", "record", "manifest", "chunk", "ledger"])
def test_audit_finds_later_damage(store, run_volary, part):
    head = store.call(store.commit_versions(3))
    backup = store.call(create_backup(store))
    path = {
        "delta": backup / "blobs/delta" / head.manifest.delta_hash,
        "record": backup / "blobs/chain" / head.manifest.record_hash,
        "manifest": backup / "blobs/chain" / head.head.hash,
        "chunk": next((backup / "blobs/chunk").iterdir()),
        "ledger": backup / "ledger",
    }[part]
    data = bytearray(path.read_bytes())
    data[-1] ^= 1
    path.write_bytes(data)
    assert list_findings(run_volary, backup) == {"unrecoverable"}
    assert path.read_bytes() == data


def test_forged_snapshot_is_found_and_not_exported(store, run_volary):
    head = store.call(store.commit_versions(2))
    backup, chunk = store.call(create_backup(store)), np.ones(store.layout.size, "<f4").tobytes()
    (backup / "blobs" / BlobKind.CHUNK / compute_hash(chunk)).write_bytes(chunk)
    data = encode_object(Snapshot(2, (compute_hash(chunk),)))
    (backup / "snapshots" / f"2.{head.head.hash}.{compute_hash(data)}").write_bytes(data)
    assert decode_object(data, Snapshot).version == 2
    assert list_findings(run_volary, backup) == {"wrong_version"}
    run_volary(f"export observer.toml model --backup {backup}")
    assert np.array_equal(read_export(store, "model"), store.call(download_model(store)))


@pytest.mark.parametrize("cluster", [{"replica_count": 3}], indirect=True)
def test_version_that_one_replica_forged_is_found_and_neither_exported_nor_restored(store, run_volary):
    store.call(store.commit_versions(2))
    store.call(store.replicas[0].ledger.refresh())
    store.call(store.replicas[0].archive.repair_deltas())
    model, backup = store.call(download_model(store)), store.call(create_backup(store))
    assert forge_version(store, backup) == 3
    assert list_findings(run_volary, backup) == {"not_verified"}
    with pytest.raises(IntegrityError, match="no quorum's certificate"):
        run_volary(f"export observer.toml model --backup {backup} --version 3")
    report = store.call(restore_store(store, backup))
    assert report.last_version == 2 and "no source has a quorum's certificate" in report.losses[-1]
    assert np.array_equal(store.call(download_model(store)), model)


def test_backup_of_another_consortium_is_refused(store, run_volary, tmp_path):
    with run_cluster(tmp_path / "other") as other:
        other.call(other.commit_versions())
        backup = other.call(create_backup(other))
    for command in ("audit observer.toml", "export observer.toml model"):
        with pytest.raises(IntegrityError, match="another consortium"):
            run_volary(f"{command} --backup {backup}")


def test_interrupted_backup_leaves_nothing_and_none_is_overwritten(store, run_volary, tmp_path):
    store.call(store.commit_versions())
    store.call(stop_replicas(store))
    (store.configs[0].data_directory / "ledger").unlink()
    step_index = 0
    while run_interrupted(lambda: run_volary("store backup store.toml backups/nightly"), step_index):
        for path in (tmp_path / "backups").glob("*"):
            assert open_backup(path).find_newest_complete_version() == 1
            shutil.rmtree(path)
        step_index += 1
    assert step_index > 10
    with pytest.raises(InputError, match="never overwritten"):
        run_volary("store backup store.toml backups/nightly")


def write_old_description(backup):
    """Release 0.8.0 recorded no version and no hashes."""
    description = read_description(backup)
    fields = {name: getattr(description, name) for name in ("participant", "complete_versions", "unreadable_paths")}
    (backup / "backup").write_bytes(encode_object(fields))


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("cluster", [{"retention": RetentionConfig(snapshot_interval=2)}], indirect=True)
def test_damage_to_any_file_fails_the_audit_and_exports_no_older_version(store, run_volary, is_old):
    store.call(store.commit_versions(3))
    store.call(wait_until(lambda: 2 in store.replicas[0].snapshots.by_version))
    backup, verifier = store.call(create_backup(store)), Verifier(store.configs[0].credentials.authority_certificate)
    if is_old:
        write_old_description(backup)
    assert audit_backup(backup, verifier).findings == []
    assert export_backup(backup, verifier, Path("model"), None, False) == "version 3"
    for path, is_deleted in itertools.product([item for item in backup.rglob("*") if item.is_file()], (False, True)):
        data = path.read_bytes()
        path.unlink() if is_deleted else path.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
        with contextlib.suppress(InputError, IntegrityError):
            assert export_backup(backup, verifier, Path("model"), None, False) == "version 3", path
        if not (is_deleted and (is_old or path.name == "backup")):  # Only the description lists the files.
            with contextlib.suppress(InputError, IntegrityError):
                assert audit_backup(backup, verifier).findings, path
        path.write_bytes(data)


def test_backup_without_the_manifest_of_its_head_fails(store, run_volary):
    head = store.call(store.commit_versions(2)).head
    store.call(stop_replicas(store))
    (store.configs[0].data_directory / "blobs/chain" / head.hash).unlink()
    with pytest.raises(VolaryError, match="lacks version 2 and its certificate"):
        run_volary("store backup store.toml backup")


def test_backup_of_an_upgraded_store_needs_a_certificate_only_after_the_next_commit(tmp_path, monkeypatch):
    monkeypatch.setattr(provisioning, "Roster", lambda *fields, requires_certificates: Roster(*fields))
    with run_cluster(tmp_path) as cluster:
        verifier, path = Verifier(cluster.configs[0].credentials.authority_certificate), tmp_path / "model"
        cluster.call(cluster.commit_versions(2))
        cluster.call(change_roster(cluster, lambda roster: replace(roster, requires_certificates=True)))
        old_backup = cluster.call(create_backup(cluster))
        assert audit_backup(old_backup, verifier).findings == []
        assert export_backup(old_backup, verifier, path, None, False) == "version 2"
        assert export_backup(old_backup, verifier, path, 1, False) == "version 1"
        cluster.call(cluster.commit_versions(2))
        shutil.copy(old_backup / "ledger", backup := cluster.call(create_backup(cluster)))
        with pytest.raises(IntegrityError, match="no quorum's certificate"):
            export_backup(backup, verifier, path, 2, False)


def test_stopped_replica_whose_clock_was_ahead_is_not_taken_for_running(store, run_volary, monkeypatch):
    monkeypatch.setattr("volary.store.recovery.backup._FRESHNESS_TIMEOUT", 0.1)
    old_ledger = (store.call(create_backup(store)) / "ledger").read_bytes()
    store.call(store.commit_versions(2))
    store.call(stop_replicas(store))
    (path := store.configs[0].data_directory / "ledger").write_bytes(old_ledger)
    os.utime(path, (time.time() + 3600,) * 2)
    output = run_volary("store backup store.toml backup")
    assert "up to version 2" in output and "last had a quorum" in output
