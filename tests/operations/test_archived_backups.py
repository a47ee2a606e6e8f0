"""Backups, their audit and restores of a store whose old versions are in segments."""

import asyncio
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from tests.support.archiving import read_history, shorten_segments, wait_until_archived
from tests.support.cluster import wait_until
from tests.support.restore import create_backup, lose_disks, prepare_replicas, restore_store, sign_epoch
from tests.support.retention import ModelCluster, create_retention
from volary.client.download import download_version
from volary.identity.signatures import Verifier
from volary.operations.audit import AuditScope, audit_store
from volary.operations.backup_audit import audit_backup
from volary.protocol.errors import InputError, IntegrityError
from volary.store.recovery.backup import open_backup, write_backup
from volary.store.recovery.installation import install_epoch

pytestmark = pytest.mark.integration

RETENTION = create_retention(2, 2)


@pytest.fixture(autouse=True)
def use_short_segments(monkeypatch):
    shorten_segments(monkeypatch)


async def age_store(cluster):
    """Pin version 7, and roll back to it in version 9. Return the history up to the head, version 19."""
    await cluster.advance_head(7)
    await cluster.wait_for_retention()
    await cluster.admin.pin_version(7)
    await cluster.advance_head(1)
    await cluster.restore_version(cluster.admin, 7)
    await cluster.advance_head(10)
    history = await read_history(cluster.admin, 19)
    await wait_until_archived(cluster, history[15][0])
    await cluster.wait_for_retention()
    return history


def audit_directory(cluster, path):
    return audit_backup(path, Verifier(cluster.configs[0].credentials.authority_certificate))


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("replica_count", [1, 3])
async def test_restore_keeps_the_archive_and_archives_across_the_gap(tmp_path, replica_count):
    async with ModelCluster(tmp_path, RETENTION, replica_count) as cluster:
        history, backup = await age_store(cluster), await create_backup(cluster)
        report = audit_directory(cluster, backup)
        assert (report.findings, report.merged_count) == ([], 18)
        await lose_disks(cluster)
        cluster.configs[0] = replace(cluster.configs[0], archive_directory=tmp_path / "cold")
        epoch = (await restore_store(cluster, backup)).epoch
        assert await read_history(cluster.admin, 19) == history
        await cluster.commit_versions(10)
        history |= await read_history(cluster.admin, epoch + 10, 20)
        await wait_until_archived(cluster, history[epoch + 3][0])
        await cluster.restart_replica(0, RETENTION, "index.sqlite" if replica_count == 1 else "")
        client = await cluster.connect(cluster.admin_id, 0)
        assert await read_history(client, epoch + 10) == history
        assert await client.get_manifests(20, epoch - 1) == []
        assert np.array_equal((await download_version(client, 7))[-1], cluster.models[7])
        assert (await audit_store(client, AuditScope())).findings == []
        await wait_until_archived(cluster, history[epoch + 3][0])
        assert len(list((tmp_path / "cold").glob("*.segment"))) == 6
        second = open_backup(await create_backup(cluster))
        assert (second.lost_versions, second.rollbacks) == (((20, epoch - 1),), {9: 7, epoch: 19})
        assert [version for version, *_ in second.iterate_versions()] == list(history)


async def test_restore_to_an_archived_version_gives_up_the_later_segments(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        history = await age_store(cluster)

        async def has_expired():
            await cluster.advance_head(1)  # Retention deletes a delta two commits after it has found it unreferenced.
            return 10 not in open_backup(await create_backup(cluster)).complete_versions

        await wait_until(has_expired)
        with pytest.raises(InputError, match=r"--version is 10, but .* below it is version 9"):
            await restore_store(cluster, max_version=10)
        report = await restore_store(cluster, max_version=9)
        assert (report.restored_version, report.last_version) == (9, 9)
        await cluster.commit_versions(9)
        later = await read_history(cluster.admin, report.epoch + 9)
        assert list(later) == [*range(10), *range(report.epoch, report.epoch + 10)]
        assert all(later[version] == history[version] for version in range(10))
        await wait_until_archived(cluster, later[report.epoch + 4][0])
        assert await read_history(cluster.admin, report.epoch + 9) == later
        assert (await cluster.admin.get_outcome(history[11][2][0].update_id)).version is None


async def test_archived_version_that_a_backup_holds_without_its_delta_is_no_second_history(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await cluster.advance_head(1)
        older_backup = await create_backup(cluster)
        await cluster.advance_head(2)
        backup = await create_backup(cluster)
        # An online backup copies the ledger and the deltas before the newest manifests.
        shutil.copytree(backup / "blobs/chain", older_backup / "blobs/chain", dirs_exist_ok=True)
        history = await read_history(cluster.admin, 3)
        await cluster.advance_head(16)
        await wait_until_archived(cluster, history[3][0])

        async def has_expired():
            await cluster.advance_head(1)
            return 2 not in open_backup(await create_backup(cluster)).complete_versions

        await wait_until(has_expired)
        assert (await restore_store(cluster, older_backup)).losses == []


async def test_backups_that_are_damaged_in_different_parts_restore_together(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        history = await age_store(cluster)
        backups = [await create_backup(cluster) for _ in range(2)]
        for backup, offset in zip(backups, (-1, 100), strict=True):
            flip_byte(next(backup.glob("archive/12-15.*")), offset)
            with pytest.raises((InputError, IntegrityError), match="no source"):
                audit_directory(cluster, backup)
        await lose_disks(cluster)
        with pytest.raises(InputError, match="no source holds"):
            await restore_store(cluster, backups[0])
        await restore_store(cluster, *backups)
        assert await read_history(cluster.admin, 19) == history


async def test_incremental_backup_links_the_earlier_segments_and_stands_alone(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await age_store(cluster)
        first, directory = await create_backup(cluster), cluster.configs[0].data_directory
        await cluster.advance_head(4)
        await wait_until_archived(cluster, *await cluster.admin.get_manifests(19, 19))
        await cluster.stop_replica(0)
        with pytest.raises(InputError, match="previous backup"):
            write_backup(directory, tmp_path / "second", directory)
        second = tmp_path / "second"
        assert write_backup(directory, second, first).pins == [7]
        assert sorted(path.stat().st_nlink for path in second.glob("archive/*")) == [1, 2, 2, 2, 2]
        shutil.rmtree(first)
        report = audit_directory(cluster, second)
        assert (report.findings, report.head_version, report.merged_count) == ([], 23, 22)


async def test_backup_names_a_damaged_segment(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await age_store(cluster)
        await cluster.stop_replica(0)
        flip_byte(path := next(cluster.configs[0].data_directory.glob("archive/12-15.*")), -1)
        assert write_backup(cluster.configs[0].data_directory, tmp_path / "backup").unreadable_paths == [str(path)]


async def test_incremental_backup_does_not_inherit_damage(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        await age_store(cluster)
        first, second = await create_backup(cluster), tmp_path / "second"
        flip_byte(next(first.glob("archive/8-11.*")), 100)
        flip_byte(next(first.glob("archive/12-15.*")), -1)
        await cluster.stop_replica(0)
        assert write_backup(cluster.configs[0].data_directory, second, first).unreadable_paths == []
        report = audit_directory(cluster, second)
        assert (report.findings, report.merged_count) == ([], 18)


async def test_restore_replaces_a_damaged_segment_in_archive_directory_and_refuses_a_damaged_source(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        history, backup = await age_store(cluster), await create_backup(cluster)
        await cluster.stop_replica(0)
        (cluster.configs[0].data_directory / "archive").rename(target := tmp_path / "cold")
        config = cluster.configs[0] = replace(cluster.configs[0], archive_directory=target)
        flip_byte(next(target.glob("12-15.*")), -1)
        await lose_disks(cluster)
        epoch_directory, _ = await asyncio.to_thread(sign_epoch, cluster, [*prepare_replicas(cluster, [0]), backup])
        flip_byte(path := next(epoch_directory.glob("archive/12-15.*")), -1)
        with pytest.raises(InputError, match="is damaged"):
            install_epoch(config, epoch_directory)
        flip_byte(path, -1)
        install_epoch(config, epoch_directory)
        assert (target / path.name).read_bytes() == path.read_bytes()
        await cluster.start_replicas(0)
        assert await read_history(cluster.admin, 19) == history


@pytest.mark.parametrize("is_disk_lost", [False, True])
async def test_archive_directory_is_read_without_a_link_to_it(tmp_path, is_disk_lost):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        history, directory = await age_store(cluster), cluster.configs[0].data_directory
        await cluster.stop_replica(0)
        archive = (directory / "archive").rename(tmp_path / "cold")
        cluster.configs[0] = replace(cluster.configs[0], archive_directory=archive)
        backup = tmp_path / "backup"
        assert write_backup(directory, backup, archive_directory=archive).version == 19
        if is_disk_lost:
            shutil.rmtree(backup / "archive")
            await lose_disks(cluster)
        assert (await restore_store(cluster, *[backup][:is_disk_lost])).losses == []
        assert await read_history(cluster.admin, 19) == history


async def test_segment_that_is_damaged_in_every_source_costs_only_its_outcomes(tmp_path):
    async with ModelCluster(tmp_path, RETENTION) as cluster:
        history, backup = await age_store(cluster), await create_backup(cluster)
        flip_byte(next(backup.glob("archive/12-15.*")), -1)
        await lose_disks(cluster)
        report = await restore_store(cluster, backup, max_version=19)
        assert (report.restored_version, report.pins) == (19, [7]) and "the outcomes in version" in report.losses[0]
        assert np.array_equal((await download_version(cluster.admin))[-1], cluster.models[19])
        await cluster.commit_versions()
        assert (await cluster.admin.get_outcome(history[18][2][0].update_id)).version == 18
