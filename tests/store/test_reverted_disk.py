"""A disk that returns to an earlier state, unnoticed, while the only other holder of a write is down."""

import asyncio
import dataclasses
import os
import shutil
from unittest.mock import AsyncMock, Mock

import psutil
import pytest

from tests.support.cluster import Cluster, wait_until
from tests.support.etcd import EtcdCluster
from volary.retry import retry_operation
from volary.store.supervisor import log_check, wal
from volary.store.supervisor.decisions import is_unvouched_start
from volary.store.supervisor.directory import Marker, MemberDirectory
from volary.store.supervisor.messages import CompareLog, DirectoryState, GetReport, Report
from volary.store.supervisor.settings import SupervisorSettings

pytestmark = pytest.mark.integration


def revert_directory(path, backup):
    shutil.rmtree(path)
    backup.rename(path)
    MemberDirectory(path).write_marker(Marker())


async def test_cold_start_waits_for_the_replica_that_may_hold_a_newer_log(tmp_path):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600, cold_start_seconds=2) as cluster:
        reverted, intact, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await intact.put("saved")
        await asyncio.gather(reverted.kill(), intact.kill())
        revert_directory(reverted.directory, backup)
        reverted.start()
        outdated.start()
        await wait_until(lambda: "whose log may be newer" in (outdated.supervisor.wait_reason or ""))
        await asyncio.sleep(2 * cluster.settings.cold_start_seconds)
        assert "whose log may be newer" in outdated.supervisor.wait_reason
        assert reverted.supervisor.pid is outdated.supervisor.pid is None
        intact.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


async def test_replica_that_starts_late_does_not_wait_again(tmp_path):
    async with EtcdCluster(tmp_path, 5, unvouched_start_seconds=600) as cluster:
        first, second, third, late, _ = await cluster.start()
        await asyncio.gather(*(replica.kill() for replica in cluster))
        settings = cluster.settings
        # These finish the first wait at once, and never start etcd.
        cluster.settings = dataclasses.replace(
            settings, unvouched_start_seconds=0, cold_start_seconds=600, max_cold_start_seconds=600
        )
        for replica in (first, second, third):
            replica.start()
        await wait_until(lambda: first.supervisor._has_waited)
        cluster.settings = settings
        late.start()
        await wait_until(lambda: late.supervisor.pid is not None)


async def test_earlier_wait_of_a_minority_does_not_shorten_a_start(tmp_path):
    async with EtcdCluster(tmp_path, unvouched_start_seconds=600) as cluster:
        restarted, waiting, _ = await cluster.start()
        await asyncio.gather(*(replica.kill() for replica in cluster))
        settings = cluster.settings
        # These finish the first wait at once, and never start etcd.
        cluster.settings = dataclasses.replace(
            settings, unvouched_start_seconds=0, cold_start_seconds=600, max_cold_start_seconds=600
        )
        restarted.start()
        waiting.start()
        await wait_until(lambda: waiting.supervisor._has_waited)
        await restarted.kill()
        cluster.settings = settings
        restarted.start()
        supervisor = restarted.supervisor
        await wait_until(lambda: supervisor.pid or "whose log may be newer" in (supervisor.wait_reason or ""))
        assert supervisor.pid is None


@pytest.mark.xfail(
    strict=True, reason="two replicas cannot tell this from a plain restart, after which they must serve"
)
async def test_write_survives_a_reverted_disk_while_its_other_holder_stays_down(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        reverted, intact, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await intact.put("saved")
        await asyncio.gather(reverted.kill(), intact.kill())
        revert_directory(reverted.directory, backup)
        reverted.start()
        outdated.start()
        assert await reverted.read_keys() == {"saved"}


def test_waits_of_a_cold_start_leave_time_for_uploads_and_a_step():
    settings = SupervisorSettings()
    wait_seconds = settings.unvouched_start_seconds + settings.cold_start_seconds + 2 * settings.report_timeout
    election_seconds, upload_seconds, step_seconds = 3, 25, 10
    assert wait_seconds + election_seconds + upload_seconds + step_seconds < 60


def test_start_is_unvouched_if_it_completes_a_majority_while_a_replica_is_silent():
    stopped = Report(directory_state=DirectoryState.TRUSTED)

    def is_unvouched(**reports):
        return is_unvouched_start("own", ["own", "second", "third"], {"own": stopped, **reports})

    assert is_unvouched(second=stopped)
    assert is_unvouched(second=Report(directory_state=DirectoryState.TRUSTED, is_running=True, is_serving=True))
    assert not is_unvouched(second=stopped, third=Report(directory_state=DirectoryState.EMPTY))
    assert is_unvouched()


@pytest.mark.parametrize("is_reverted", [False, True])
async def test_returning_replica_halts_the_store_if_it_proves_a_lost_update(tmp_path, is_reverted):
    async with Cluster(tmp_path, replica_count=3) as cluster:
        path = cluster.configs[0].data_directory / "etcd"
        await asyncio.gather(cluster.stop_replica(2), cluster.stop_replica(0))
        backup = shutil.copytree(path, tmp_path / "backup")
        await cluster.start_replicas(0)
        trainer = await cluster.connect(cluster.trainer_ids[0])
        update_id = (await trainer.submit_update(*cluster.create_update(cluster.trainer_ids[0]))).update_id
        await cluster.replicas[1].ledger.refresh()
        await asyncio.gather(cluster.stop_replica(0), cluster.stop_replica(1))
        if is_reverted:
            revert_directory(path, backup)
        await cluster.start_replicas(0, 2)
        await cluster.start_replicas(1)
        for replica in cluster.replicas.values():
            view = await retry_operation(replica.ledger.refresh, 60)
            assert (view.control.is_halted, update_id in view.pending) == (is_reverted, not is_reverted)
        assert cluster.replicas[1].supervisor.rejoin_count == is_reverted


def damage_wal(directory, backup, damage):
    for path in (directory / "member/wal").glob("*.wal"):
        os.truncate(path, 0) if damage == "truncated" else path.unlink()
        if damage == "replaced":
            shutil.copy(backup / "member/wal" / path.name, path)


@pytest.mark.parametrize("damage", ["deleted", "truncated", "replaced"])
async def test_running_member_with_a_damaged_wal_rejoins(tmp_path, damage):
    async with EtcdCluster(tmp_path) as cluster:
        damaged, *others = await cluster.start()
        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        for replica in cluster:
            replica.supervisor.set_loss_reporter(loss_reporter)
        backup = damaged.copy_directory()
        await damaged.put("before")
        damaged.supervisor._directory.refresh_summary()
        damage_wal(damaged.directory, backup, damage)
        await others[0].put("after")
        await wait_until(lambda: damaged.supervisor.rejoin_count)
        assert await damaged.read_keys() == {"before", "after"}
        assert [replica.supervisor.rejoin_count for replica in others] == [0, 0]
        loss_reporter.report_lost_write.assert_not_awaited()


@pytest.mark.parametrize("damage", ["deleted", "truncated", "replaced"])
async def test_damaged_wal_of_a_running_member_proves_no_loss(tmp_path, damage):
    async with EtcdCluster(tmp_path, checkpoint_seconds=600) as cluster:
        damaged, restarted, _ = await cluster.start()
        loss_reporter = Mock(report_lost_write=AsyncMock())
        damaged.supervisor.set_loss_reporter(loss_reporter)
        backup = damaged.copy_directory()
        await damaged.put("unread")
        damage_wal(damaged.directory, backup, damage)
        await restarted.put("saved")
        for _ in range(2):
            await restarted.read_keys()
        restarted.supervisor._directory.refresh_summary()
        request = CompareLog(*log_check._read_committed_entries(restarted.supervisor._directory), 0)
        assert not await retry_operation(lambda: damaged.supervisor._log_check.compare_peer_log(request), 60)
        loss_reporter.report_lost_write.assert_not_awaited()


def test_entries_that_a_leader_replaced_are_not_read_as_committed():
    entries = []

    def append_record(record_type, integers):
        wal._update_entries(entries, record_type, wal._encode_message(integers))
        return [(entry.term, entry.log_index) for entry in entries]

    for log_index in (7, 8, 9):
        append_record(wal._ENTRY, {2: 1, 3: log_index})
    assert append_record(wal._ENTRY, {2: 2, 3: 8}) == [(1, 7), (2, 8)]
    assert append_record(wal._SNAPSHOT, {1: 7, 2: 1}) == [(1, 7), (2, 8)]
    assert append_record(wal._SNAPSHOT, {1: 8, 2: 3}) == []
    assert append_record(wal._ENTRY, {2: 3, 3: 9}) == [(3, 9)]
    assert append_record(wal._SNAPSHOT, {1: 50, 2: 3}) == []


async def test_member_that_ran_in_isolation_reports_the_lost_write_before_it_serves(tmp_path):
    settings = {"stall_timeout": 2, "max_cold_start_seconds": 0, "max_unanswered_polls": 1000, "rejoin_delay": 0}
    async with EtcdCluster(tmp_path, **settings) as cluster:
        reverted, isolated, outdated = await cluster.start()
        await outdated.kill()
        backup = reverted.copy_directory()
        await isolated.put("lost")
        await isolated.read_keys()
        await isolated.read_keys()
        isolated.dropped_operations = (GetReport,)
        await reverted.kill()
        await wait_until(lambda: not isolated.supervisor.is_voter, 20)
        assert isolated.supervisor.pid is not None, "psutil.Process(None) would suspend the test process"
        process = psutil.Process(isolated.supervisor.pid)
        process.suspend()
        revert_directory(reverted.directory, backup)
        loss_reporter = Mock(
            report_lost_write=AsyncMock(), get_indexed_version=lambda: 0, sample_version_hashes=lambda _: ()
        )
        for replica in (reverted, outdated):
            replica.start()
            replica.supervisor.set_loss_reporter(loss_reporter)
        await reverted.put("later")
        isolated.dropped_operations = ()
        process.resume()
        assert await isolated.read_keys() == {"later"}
        loss_reporter.report_lost_write.assert_awaited()
