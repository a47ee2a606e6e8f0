"""A ledger that is ahead of the blobs on every disk, as after a lost majority or a backup of running replicas."""

import asyncio
import dataclasses
import functools
import itertools
import shutil
from unittest.mock import AsyncMock

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.cluster import OBSERVER_ID, wait_until
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.identity.signatures import Signer
from volary.operations.administration import change_roster
from volary.operations.audit import AuditScope, audit_store
from volary.operations.change_log import ChangeLog
from volary.operations.lost_parameters import restore_lost_parameters
from volary.operations.recovery import Recovery
from volary.operations.rollback import roll_back
from volary.protocol.blobs import BlobKind
from volary.protocol.errors import RefusalError, UnavailableError
from volary.protocol.messages import Head, RollbackRequest, Witness
from volary.store.commit.committer import Committer
from volary.store.ledger.branch_points import create_traced_head
from volary.store.retention.plan import RetentionPlan
from volary.store.supervisor.administration import trust_member

pytestmark = pytest.mark.integration

RETENTION = create_retention(100, 100)


@pytest.fixture(autouse=True)
def shorten_intervals(monkeypatch):
    monkeypatch.setattr("volary.store.server.tasks.INVENTORY_INTERVAL", 0.05)
    monkeypatch.setattr("volary.store.recovery.rewind.ATTEMPT_INTERVAL", 0.1)


def list_blob_paths(cluster, version):
    replica = cluster.replicas[0]
    [manifest] = [item for item, _ in replica.chain.get_recent_versions(64) if item.version == version]
    root = replica.blobs.directory.root
    return {
        "manifest": root / BlobKind.CHAIN / replica.chain.get_hash(version),
        "record": root / BlobKind.CHAIN / manifest.record_hash,
        "delta": root / BlobKind.DELTA / manifest.delta_hash,
    }


async def lose_files(cluster, paths):
    """Only replica 0 keeps its disk, without `paths`."""
    await asyncio.gather(*map(cluster.stop_replica, range(len(cluster.configs))))
    for path in paths:
        path.unlink()
    for config in cluster.configs[1:]:
        shutil.rmtree(config.data_directory)
    if len(cluster.configs) > 1:
        await asyncio.to_thread(trust_member, cluster.configs[0], force_new_cluster=True)
    await cluster.start_replicas(*range(len(cluster.configs)))


async def halt_store(cluster, lost_version):
    await asyncio.gather(*map(cluster.stop_replica, range(len(cluster.configs))))
    await cluster.start_replicas(*range(len(cluster.configs)))
    replica = cluster.replicas[0]
    lost_head = create_traced_head(Head(0, lost_version, "0" * 64), replica.ledger.view.branch_points, -1)
    with pytest.raises(RefusalError, match="lost confirmed data"):
        await replica.witnesses.check_witness(Witness(replica.signer.sign(lost_head)))


async def list_unrecoverable_versions(client):
    return (await client.get_status()).unrecoverable_versions


async def wait_until_unrecoverable(client, head_version):
    async def is_head_unrecoverable():
        return any(last == head_version for _, last in await list_unrecoverable_versions(client))

    await wait_until(is_head_unrecoverable)


async def recover_store(cluster, **client_options):
    lines = []
    admin = await cluster.connect(cluster.admin_id, **client_options)
    await Recovery(admin, cluster.consortium.credentials[cluster.admin_id], lines.append).recover_store()
    return "\n".join(lines)


async def assert_head_has_parameters(cluster, version):
    client = await cluster.connect(OBSERVER_ID)
    manifest, _, model = await download_version(client)
    assert np.array_equal(model, cluster.models[version])
    assert (await cluster.commit_versions()).head.version == manifest.version + 1
    return manifest.version


@pytest.mark.parametrize(
    ("replica_count", "part", "has_index"),
    [(1, "manifest", False), (1, "record", False), (3, "record", True), (3, "manifest", False)],
)
async def test_head_moves_back_to_the_last_complete_version(tmp_path, replica_count, part, has_index):
    async with ModelCluster(tmp_path, RETENTION, replica_count) as cluster:
        await cluster.advance_head(4)
        await cluster.restore_version(cluster.admin, 1)
        await cluster.advance_head(1)
        for version in (2, 6):
            await cluster.admin.pin_version(version)
        await cluster.wait_for_retention()
        index_paths = [] if has_index else [cluster.configs[0].data_directory / "index.sqlite"]
        paths = [list_blob_paths(cluster, version)[part] for version in (4, 6)]
        # A replica that never received version 4 has no later snapshot.
        snapshot_paths = list(cluster.configs[0].data_directory.glob("snapshots/5.*"))
        await lose_files(cluster, paths + index_paths + snapshot_paths)
        view = cluster.replicas[0].ledger.view
        # Without the index, only the manifest of version 4 shows that version 3 was committed.
        last_version = 2 if part == "manifest" else 3
        assert (view.head.version, view.control.is_halted, view.pins) == (last_version, True, (2,))
        assert f"Lost: versions {last_version + 1} to 6." in await recover_store(cluster)
        assert await assert_head_has_parameters(cluster, last_version) == 7
        admin = await cluster.connect(cluster.admin_id)
        for version in range(last_version + 1, 7):
            with pytest.raises(RefusalError, match="names no model"):
                await download_version(admin, version)
        assert np.array_equal((await download_version(admin, 2))[-1], cluster.models[2])
        assert not [item for item in (await audit_store(admin, AuditScope(()))).findings if item.is_failure]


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
            await wait_until(
                lambda: any("version 4 has a snapshot" in vars(item).get("error", "") for item in caplog.records)
            )
        await cluster.stop_replica(0)
        path.write_bytes(record)
        await cluster.start_replicas(0)
        await cluster.check_versions(range(6))
        assert cluster.replicas[0].ledger.view.pins == (4,)
        assert await assert_head_has_parameters(cluster, 5) == 5


async def test_head_moves_back_no_further_than_an_intact_index_needs(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(5)
        await lose_files(cluster, [list_blob_paths(cluster, version)["record"] for version in (2, 5)])
        assert "Lost: version 5." in await recover_store(cluster)
        assert await assert_head_has_parameters(cluster, 4) == 6


async def test_lost_numbers_do_not_expire_the_surviving_versions(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 2)) as cluster:
        await cluster.advance_head(5)
        await halt_store(cluster, 15)
        await recover_store(cluster)
        assert await assert_head_has_parameters(cluster, 5) == 16
        await cluster.replicas[0].archive.apply_retention()
        admin = await cluster.connect(cluster.admin_id)
        await admin.pin_version(2)
        assert await roll_back(admin, 3) == 18
        await assert_head_has_parameters(cluster, 3)


async def test_head_moves_back_across_more_lost_numbers_than_are_checked(tmp_path, monkeypatch):
    monkeypatch.setattr("volary.store.recovery.rewind._CHECKED_VERSION_COUNT", 4)
    # The manifests of a long chain are in packs.
    monkeypatch.setattr("volary.store.recovery.rewind.HeadRewinder._list_parents", lambda _: [])
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(2)
        await halt_store(cluster, 10)
        await recover_store(cluster)
        await (await cluster.connect(OBSERVER_ID)).poll_head()
        await lose_files(cluster, [list_blob_paths(cluster, 11)["record"]])
        assert "Lost: versions 3 to 11." in await recover_store(cluster)
        await assert_head_has_parameters(cluster, 2)


def test_last_retaining_head_agrees_with_the_plan():
    for lost_versions in itertools.combinations([(1, 1), (3, 8), (10, 10), (12, 19)], 2):
        for version, delta_versions, interval in itertools.product(range(22), (1, 2, 5), (1, 3)):
            plan = RetentionPlan(create_retention(delta_versions, interval), 0, (), lost_versions=lost_versions)
            head = plan.get_last_retaining_head(version)
            last, following = (dataclasses.replace(plan, head_version=item) for item in (head, head + 1))
            assert last.oldest_version <= version < following.oldest_version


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
            await cluster.replicas[0].rewinder.index_chain()
        assert cluster.replicas[0].ledger.view.head.version == 2
        await cluster.start_replicas(2)
        await cluster.wait_for_retention()
        assert await assert_head_has_parameters(cluster, 2) == 2


async def test_recovery_fails_while_a_stopped_replica_may_hold_a_lost_delta(tmp_path):
    async with ModelCluster(tmp_path, create_retention(4, 100), 3) as cluster:
        await cluster.advance_head(3)
        await cluster.wait_for_retention()
        path = list_blob_paths(cluster, 2)["delta"].relative_to(cluster.configs[0].data_directory)
        await cluster.stop_and_remove_replica(2)
        await asyncio.gather(*map(cluster.stop_replica, range(2)))
        for config in cluster.configs:
            (config.data_directory / path).unlink()
        await cluster.start_replicas(0, 1)
        with pytest.raises(UnavailableError, match=f"start or revoke .*{cluster.replica_ids[2]}"):
            await recover_store(cluster)
        await cluster.start_replicas(2)
        for index in range(3):
            client = await cluster.connect(cluster.admin_id, index)
            await wait_until(functools.partial(list_unrecoverable_versions, client))
        assert "Version 4 has the parameters of version 1." in await recover_store(cluster)


async def test_recovery_rolls_back_if_a_delta_is_on_no_disk(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(5)
        await lose_files(cluster, [list_blob_paths(cluster, 4)["delta"]])
        report = await recover_store(cluster)
        assert "No replica can rebuild versions 4 to 5. Version 6 has the parameters of version 3." in report
        assert await assert_head_has_parameters(cluster, 3) == 6
        assert cluster.replicas[0].ledger.view.pins == ()
        with pytest.raises(RefusalError, match="not halted"):
            await recover_store(cluster)


async def expire_lost_delta(cluster):
    """Pin version 1, delete every copy of the delta of version 2, and commit up to version 10."""
    indices = range(len(cluster.configs))
    await cluster.advance_head(3)
    await cluster.admin.pin_version(1)
    await cluster.wait_for_retention()
    path = list_blob_paths(cluster, 2)["delta"].relative_to(cluster.configs[0].data_directory)
    await asyncio.gather(*map(cluster.stop_replica, indices))
    for config in cluster.configs:
        (config.data_directory / path).unlink()
    await cluster.start_replicas(*indices)
    await cluster.commit_versions(7)
    for index in indices:
        await wait_until_unrecoverable(await cluster.connect(cluster.admin_id, index), 10)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_recovery_rolls_back_to_a_pin_after_a_lost_delta_has_expired(tmp_path, replica_count):
    async with ModelCluster(tmp_path, create_retention(4, 4), replica_count) as cluster:
        await expire_lost_delta(cluster)
        assert "Version 11 has the parameters of version 1." in await recover_store(cluster)
        await assert_head_has_parameters(cluster, 1)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="journal/bugs/mixed-retention-blocks-a-recovery.md")
async def test_recovery_skips_a_lost_version_that_only_some_replicas_retain(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, create_retention(4, 4)) as cluster:
        await expire_lost_delta(cluster)

        async def pin_with_longer_retention(version):
            if version != 1:
                raise UnavailableError(f"version {version} cannot be pinned while this replica cannot rebuild it")

        monkeypatch.setattr(cluster.admin, "pin_version", pin_with_longer_retention)
        assert "has the parameters of version 1." in await restore_lost_parameters(cluster.admin)


@pytest.mark.parametrize("cause", ["outage", "rollback"])
async def test_recovery_does_not_roll_back_if_the_snapshot_is_temporarily_unavailable(tmp_path, monkeypatch, cause):
    async with ModelCluster(tmp_path, create_retention(4, 4)) as cluster:
        await expire_lost_delta(cluster)
        replica = cluster.replicas[0]
        if cause == "outage":
            monkeypatch.setattr(cluster.admin, "get_snapshot", AsyncMock(side_effect=UnavailableError("no quorum")))
        else:
            monkeypatch.setattr(replica.snapshots, "create_snapshot", AsyncMock())
            await roll_back(cluster.admin, 1)
        expected = replica.ledger.view.head
        # The download would retry until the client's timeout.
        download = AsyncMock(side_effect=UnavailableError("download timed out"))
        monkeypatch.setattr("volary.operations.lost_parameters.download_version", download)
        with pytest.raises(UnavailableError, match="download timed out"):
            await restore_lost_parameters(cluster.admin)
        assert (replica.ledger.view.head, replica.ledger.view.pins) == (expected, (1,))


async def test_recovery_discards_a_sealed_buffer_whose_step_needs_a_destroyed_delta(tmp_path, monkeypatch):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(3)
        with monkeypatch.context() as patch:
            patch.setattr(Committer, "commit_sealed_buffer", AsyncMock())
            trainer = await cluster.connect(cluster.trainer_ids[0])
            update_id = (await trainer.submit_update(*cluster.create_update(cluster.trainer_ids[0], 4, 3))).update_id
            await wait_until(lambda: cluster.replicas[0].ledger.view.is_sealed)
            await lose_files(cluster, [list_blob_paths(cluster, 3)["delta"]])
            await halt_store(cluster, 6)
        blobs = cluster.replicas[0].blobs
        await blobs.delete_locally(BlobKind.UPDATE, await blobs.list_local_names(BlobKind.UPDATE) - {update_id})
        assert "Version 8 has the parameters of version 2." in await recover_store(cluster)
        assert (await cluster.admin.get_outcome(update_id)).reason == "buffer_discarded"
        assert await assert_head_has_parameters(cluster, 2) == 8


@pytest.mark.parametrize("has_saved_roster", [False, True])
async def test_roster_that_is_on_no_disk_is_restored(tmp_path, has_saved_roster):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(2)
        credentials, directory = cluster.consortium.credentials[cluster.admin_id], cluster.configs[0].data_directory
        revoked_id = cluster.trainer_ids[3]

        def revoke_trainer(roster):
            return replace(roster, members={key: item for key, item in roster.members.items() if key != revoked_id})

        await change_roster(cluster.admin, Signer(credentials), revoke_trainer, ChangeLog.open_chain(credentials, ""))
        paths = [directory / "blobs" / BlobKind.CHAIN / cluster.replicas[0].membership.hash]
        await lose_files(cluster, paths if has_saved_roster else [*paths, *directory.glob("roster*")])
        assert cluster.replicas[0].ledger.view.control.is_halted != has_saved_roster
        if not has_saved_roster:
            assert "Restored the lost roster" in await recover_store(cluster)
        assert revoked_id not in cluster.replicas[0].ledger.view.roster.members
        await assert_head_has_parameters(cluster, 2)
