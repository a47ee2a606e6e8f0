"""A restore whose sources lack different blobs."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until
from tests.support.lost_blobs import (
    RETENTION,
    assert_head_has_parameters,
    list_blob_paths,
    lose_files,
    wait_until_unrecoverable,
)
from tests.support.restore import (
    create_backup,
    prepare_replicas,
    restore_store,
    sign_epoch,
    stop_replicas,
    wait_until_ready,
)
from tests.support.retention import ModelCluster, create_retention
from volary.identity.signatures import Verifier
from volary.operations.audit import AuditScope, audit_store
from volary.operations.backup_audit import audit_backup
from volary.protocol.update import compute_update_id

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.INVENTORY_INTERVAL", 0.05)


async def test_restore_reports_the_loss_of_a_delta_that_only_an_omitted_replica_holds(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 100), 3) as cluster:
        await cluster.advance_head(3)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 2)["delta"].relative_to(cluster.configs[0].data_directory)
        await stop_replicas(cluster)
        for config in cluster.configs[:2]:
            (config.data_directory / path).unlink()
        _, report = await asyncio.to_thread(sign_epoch, cluster, prepare_replicas(cluster, [0, 1]))
        assert (report.restored_version, report.losses) == (1, ["the parameters of versions 2 to 3"])
        assert report.roster_changes == [f"omitted {cluster.replica_ids[2]}"]
        assert (await restore_store(cluster)).losses == []
        await assert_head_has_parameters(cluster, 3)


async def test_restore_reaches_the_pin_although_the_replicas_retain_different_versions(tmp_path):
    async with ModelCluster(tmp_path, create_retention(100, 4), 3) as cluster:
        await cluster.advance_head(3)
        await cluster.admin.pin_version(1)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 2)["delta"].relative_to(cluster.configs[0].data_directory)
        await stop_replicas(cluster)
        for config in cluster.configs:
            (config.data_directory / path).unlink()
        cluster.configs[0] = replace(cluster.configs[0], retention=create_retention(4, 4))
        await cluster.start_replicas(0, 1, 2)
        await cluster.commit_versions(7)
        await wait_until_unrecoverable(await cluster.connect(cluster.admin_id, 0), 10)
        report = await restore_store(cluster)
        assert (report.restored_version, report.pins) == (1, [1])
        await assert_head_has_parameters(cluster, 1)
        await wait_until(lambda: all(item.get_health().state == "ready" for item in cluster.replicas.values()))


async def test_restore_keeps_a_rollback_whose_snapshot_is_not_written_yet(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(3)
        await cluster.restore_version(cluster.admin, 1)
        await stop_replicas(cluster)
        for path in cluster.configs[0].data_directory.glob("snapshots/4.*"):
            path.unlink()
        report = await restore_store(cluster)
        assert (report.restored_version, report.losses) == (4, [])
        await assert_head_has_parameters(cluster, 1)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_old_record_that_is_on_no_disk_costs_no_later_version(tmp_path, replica_count):
    async with ModelCluster(tmp_path, RETENTION, replica_count) as cluster:
        await cluster.advance_head(5)
        await cluster.admin.pin_version(4)
        await cluster.wait_for_retention()
        await lose_files(cluster, [list_blob_paths(cluster, 2)["record"]])
        for max_version in (5, None):
            report = await restore_store(cluster, max_version=max_version)
            assert (report.pins, report.losses) == ([4], ["the outcomes in version 2, whose records are in no source"])
            await wait_until_ready(cluster)
        await assert_head_has_parameters(cluster, 5)
        update_id = compute_update_id(cluster.create_update(cluster.trainer_ids[0])[0])
        assert (await cluster.admin.get_outcome(update_id)).version == 1
        verifier = Verifier(cluster.configs[0].credentials.authority_certificate)
        audit = audit_backup(await create_backup(cluster), verifier)
        assert audit.findings == [] and "the records of version 2" in audit.warnings[0]


async def test_audit_continues_after_a_record_that_a_restore_gave_up(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(5)
        await lose_files(cluster, [list_blob_paths(cluster, 2)["record"]])
        epoch = (await restore_store(cluster, max_version=5)).epoch
        report = await audit_store(cluster.admin, AuditScope(()))
        assert (report.head_version, report.verdict) == (epoch, "failed")
        assert [(item.code, item.version) for item in report.findings] == [("record_missing", 2)]
