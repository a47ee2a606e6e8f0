"""A ledger that is ahead of the blobs on every disk, as after a lost majority or a copy of running replicas."""

import asyncio
import dataclasses
import itertools
from unittest.mock import AsyncMock

import numpy as np
import pytest

from tests.support.cluster import wait_until
from tests.support.lost_blobs import (
    RETENTION,
    assert_head_has_parameters,
    list_blob_paths,
    lose_files,
    wait_until_unrecoverable,
)
from tests.support.restore import restore_store, stop_replicas
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.identity.roster import revoke_members
from volary.identity.signatures import Signer
from volary.operations.admin_log import AdminLog
from volary.operations.administration import change_roster
from volary.operations.audit import AuditScope, audit_store
from volary.operations.pins import pin_recoverable_version
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import InputError, Reason, RefusalError, UnavailableError
from volary.protocol.messages import RollbackRequest, UpdateState
from volary.store.commit.committer import Committer
from volary.store.retention.plan import RetentionPlan

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.INVENTORY_INTERVAL", 0.05)


def has_logged_error(caplog, text):
    return any(text in vars(record).get("error", "") for record in caplog.records)


@pytest.mark.parametrize(("replica_count", "part"), list(itertools.product((1, 3), ("manifest", "record"))))
async def test_restore_continues_from_the_last_complete_version(tmp_path, replica_count, part):
    async with ModelCluster(tmp_path, RETENTION, replica_count) as cluster:
        await cluster.advance_head(4)
        await cluster.restore_version(cluster.admin, 1)
        await cluster.advance_head(1)
        for version in (2, 6):
            await cluster.admin.pin_version(version)
        await cluster.wait_for_retention()
        await cluster.replicas[0].ledger.refresh()
        paths = [list_blob_paths(cluster, version)[part] for version in (4, 6)]
        # A replica that never received version 4 has no later snapshot.
        await lose_files(cluster, [*paths, *cluster.configs[0].data_directory.glob("snapshots/5.*")])
        last_version = 3
        with pytest.raises(InputError, match=f"`--version {last_version}` accepts it"):
            await restore_store(cluster)
        report = await restore_store(cluster, max_version=last_version)
        assert report.pins == [2] and f"every version after {last_version}, at least up to version 6" in report.losses
        assert await assert_head_has_parameters(cluster, last_version) == report.epoch
        admin = await cluster.connect(cluster.admin_id)
        for version in range(last_version + 1, 7):
            with pytest.raises(RefusalError, match="names no model"):
                await download_version(admin, version)
        assert np.array_equal((await download_version(admin, 2))[-1], cluster.models[2])
        await wait_until(lambda: all(item.get_health().state == "ready" for item in cluster.replicas.values()))
        assert (await audit_store(admin, AuditScope(()))).findings == []


@pytest.mark.parametrize("has_index", [True, False])
async def test_damaged_record_discards_no_later_version(tmp_path, caplog, has_index):
    async with ModelCluster(tmp_path, create_retention(100, 2)) as cluster:
        await cluster.advance_head(5)
        await cluster.admin.pin_version(4)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 3)["record"]
        record = path.read_bytes()
        await cluster.stop_replica(0)
        path.write_bytes(record[:-1])
        if has_index:
            await cluster.start_replicas(0)
            with pytest.raises(UnavailableError, match="no replica holds"):
                await (await cluster.connect(cluster.admin_id, timeout=0)).request_rollback(RollbackRequest(3, 5))
        else:
            (cluster.configs[0].data_directory / "index.sqlite").unlink()
            await cluster.start_replicas(0, wait=False)
            await wait_until(lambda: has_logged_error(caplog, "needs `volary store restore`"))
        await cluster.stop_replica(0)
        path.write_bytes(record)
        await cluster.start_replicas(0)
        await cluster.check_versions(range(6))
        assert cluster.replicas[0].ledger.view.pins == (4,)
        assert await assert_head_has_parameters(cluster, 5) == 5


async def test_lost_numbers_do_not_expire_the_surviving_versions(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 2)) as cluster:
        await cluster.advance_head(5)
        epoch = (await restore_store(cluster)).epoch
        assert await assert_head_has_parameters(cluster, 5) == epoch
        await cluster.replicas[0].archive.apply_retention()
        admin = await cluster.connect(cluster.admin_id)
        await admin.pin_version(2)
        assert await roll_back(admin, 3) == epoch + 2
        await assert_head_has_parameters(cluster, 3)


async def test_restore_goes_back_across_the_gap_of_an_earlier_one(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(2)
        epoch = (await restore_store(cluster)).epoch
        root = cluster.configs[0].data_directory
        await lose_files(cluster, [list_blob_paths(cluster, epoch)["record"], *root.glob(f"snapshots/{epoch}.*")])
        report = await restore_store(cluster)
        assert report.last_version == 2 and await assert_head_has_parameters(cluster, 2) > epoch


def test_last_retaining_head_agrees_with_the_plan():
    for lost_versions in itertools.combinations([(1, 1), (3, 8), (10, 10), (12, 19)], 2):
        for version, delta_versions, interval in itertools.product(range(22), (1, 2, 5), (1, 3)):
            plan = RetentionPlan(create_retention(delta_versions, interval), 0, (), lost_versions=lost_versions)
            head = plan.get_last_retaining_head(version)
            last, following = (dataclasses.replace(plan, head_version=item) for item in (head, head + 1))
            assert last.oldest_version <= version < following.oldest_version


def test_plan_names_no_skipped_number_and_lets_no_pinnable_version_expire():
    for epoch, delta_versions, interval in itertools.product(range(10**12, 10**12 + 3), (1, 2, 5), (1, 3)):
        versions, retention = [*range(8), *range(epoch, epoch + 12)], create_retention(delta_versions, interval)
        for head, version in itertools.product(versions[8:], versions):
            plan = RetentionPlan(retention, head, (), {epoch: 0}, lost_versions=((8, epoch - 1),))
            assert {plan.oldest_version, *plan.list_snapshot_versions()} <= set(versions)
            assert head > plan.get_last_retaining_head(version) or plan.oldest_version <= version


async def test_head_stays_while_a_stopped_replica_may_hold_its_blobs(tmp_path):
    async with ModelCluster(tmp_path, RETENTION, 3) as cluster:
        await cluster.advance_head(2)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 2)["record"].relative_to(cluster.configs[0].data_directory)
        await wait_until(lambda: all((config.data_directory / path).exists() for config in cluster.configs))
        await cluster.stop_and_remove_replica(2)
        await asyncio.gather(*map(cluster.stop_replica, range(2)))
        for config in cluster.configs[:2]:
            (config.data_directory / path).unlink()
        await cluster.start_replicas(0, 1, wait=False)
        await wait_until(lambda: 0 in cluster.replicas and cluster.replicas[0].ledger.view.is_initialized)
        with pytest.raises(UnavailableError):
            await cluster.replicas[0].chain.catch_up()
        assert cluster.replicas[0].ledger.view.head.version == 2
        await cluster.start_replicas(2)
        await cluster.wait_for_retention()
        assert await assert_head_has_parameters(cluster, 2) == 2


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_restore_continues_from_a_pin_after_a_lost_delta_has_expired(tmp_path, replica_count):
    async with ModelCluster(tmp_path, create_retention(4, 4), replica_count) as cluster:
        indices = range(replica_count)
        await cluster.advance_head(3)
        await cluster.admin.pin_version(1)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 2)["delta"].relative_to(cluster.configs[0].data_directory)
        await stop_replicas(cluster)
        for config in cluster.configs:
            (config.data_directory / path).unlink()
        await cluster.start_replicas(*indices)
        await cluster.commit_versions(7)
        for index in indices:
            await wait_until_unrecoverable(await cluster.connect(cluster.admin_id, index), 10)
        with pytest.raises(RefusalError, match=Reason.NOT_RETAINED):
            await pin_recoverable_version(await cluster.connect(cluster.admin_id, timeout=2), 10)
        report = await restore_store(cluster)
        assert (report.last_version, report.losses) == (10, ["the parameters of versions 2 to 10"])
        await assert_head_has_parameters(cluster, 1)
        await wait_until(lambda: all(item.get_health().state == "ready" for item in cluster.replicas.values()))


async def test_restore_rejects_a_sealed_buffer_whose_step_needs_a_destroyed_delta(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(3)
        with monkeypatch.context() as patch:
            patch.setattr(Committer, "commit_sealed_buffer", AsyncMock())
            trainer = await cluster.connect(cluster.trainer_ids[0])
            update_id = (await trainer.submit_update(*cluster.create_update(cluster.trainer_ids[0], 4, 3))).update_id
            await wait_until(lambda: cluster.replicas[0].ledger.view.is_sealed)
            await lose_files(cluster, [list_blob_paths(cluster, 3)["delta"]])
        report = await restore_store(cluster)
        outcome = await cluster.admin.get_outcome(update_id)
        assert (outcome.state, outcome.version) == (UpdateState.REJECTED, report.epoch)
        await assert_head_has_parameters(cluster, 2)


@pytest.mark.parametrize("has_saved_roster", [False, True])
async def test_roster_that_is_on_no_disk_is_restored(tmp_path, has_saved_roster):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(2)
        credentials, directory = cluster.consortium.credentials[cluster.admin_id], cluster.configs[0].data_directory
        revoked_id, log = cluster.trainer_ids[3], AdminLog.open_chain(credentials, "")
        await change_roster(
            cluster.admin, Signer(credentials), lambda roster: revoke_members(roster, [revoked_id]), log
        )
        paths = [directory / "blobs" / BlobKind.CHAIN / cluster.replicas[0].membership.hash]
        await lose_files(cluster, paths if has_saved_roster else [*paths, *directory.glob("roster*")])
        await (cluster.start_replicas(0) if has_saved_roster else restore_store(cluster))
        assert revoked_id not in cluster.replicas[0].ledger.view.roster.members
        await assert_head_has_parameters(cluster, 2)
