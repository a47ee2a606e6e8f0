"""A process that restarts within one boot votes beside an absent replica, but only with a log that lacks nothing."""

import asyncio
import dataclasses
import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster, revert_directory
from volary.protocol.errors import UnavailableError
from volary.store.etcd_proxy.log_mark import LogMark, Slot, WalOffset, decode_slots
from volary.store.supervisor import run_record
from volary.store.supervisor.gate import LastBarrier
from volary.store.supervisor.run_record import create_run_record, read_last_barrier
from volary.store.supervisor.wal import list_segments

pytestmark = pytest.mark.integration

BARRIER = LastBarrier(1.0, {}, {})
WRITER_PROGRAM = "import os, sys\nfor line in sys.stdin:\n    exec(line)\n    print(flush=True)"


async def start_cluster(cluster):
    """Return once each member has committed a barrier after it measured its peers' clocks."""
    replicas = await cluster.start()
    for replica in replicas:
        await wait_until(lambda peers=replica.supervisor._peers: len(peers.clock_offsets) == len(replicas) - 1)
        await wait_until(lambda replica=replica: try_barrier(replica))
    return replicas


async def try_barrier(replica):
    try:
        await replica.supervisor._member._probe_quorum()
    except UnavailableError:
        return False
    return True


async def assert_waits_for(replica, absent):
    await replica.wait_for_reason(f"waiting for {absent.member_id}")
    with pytest.raises(UnavailableError):
        await replica.read_keys(timeout=2)
    assert replica.supervisor.pid is None


@pytest.mark.parametrize(("replica_count", "restart_count"), [(3, 1), (3, 2), (5, 3)])
async def test_majority_commits_after_its_processes_are_killed_beside_an_absent_minority(
    tmp_path, replica_count, restart_count
):
    async with EtcdCluster(tmp_path, replica_count, fence_timeout=600) as cluster:
        replicas = await start_cluster(cluster)
        absent, restarted = replicas[: replica_count // 2], replicas[-restart_count:]
        keys = set()
        for key in ("first", "second"):
            await replicas[-1].put(key)
            keys.add(key)
            await asyncio.gather(*(replica.kill(keeps_memory=True) for replica in absent + restarted))
            for replica in restarted:
                replica.start()
            for replica in restarted:
                assert await replica.read_keys() == keys


@pytest.mark.parametrize("is_leader_reverted", [False, True])
async def test_log_that_lacks_only_the_last_write_does_not_vote(tmp_path, is_leader_reverted):
    async with EtcdCluster(tmp_path, fence_timeout=600, checkpoint_seconds=600) as cluster:
        await start_cluster(cluster)
        leader = await cluster.find_leader()
        follower, outdated = (replica for replica in cluster if replica is not leader)
        reverted, holder = (leader, follower) if is_leader_reverted else (follower, leader)
        await outdated.kill(keeps_memory=True)
        backup = reverted.copy_directory()
        await leader.put("saved")
        await asyncio.gather(reverted.kill(keeps_memory=True), holder.kill(keeps_memory=True))
        revert_directory(reverted.directory, backup)
        reverted.start()
        outdated.start(skips_gate=True)
        await wait_until(lambda: outdated.supervisor.pid)
        await assert_waits_for(reverted, holder)
        holder.start()
        for replica in cluster:
            assert await replica.read_keys() == {"saved"}


async def test_restarted_member_does_not_join_a_peer_that_was_reverted_with_its_memory(tmp_path):
    async with EtcdCluster(tmp_path, fence_timeout=600) as cluster:
        reverted, holder, outdated = await start_cluster(cluster)
        await outdated.kill(keeps_memory=True)
        backup = reverted.copy_directory()
        await holder.put("saved")
        await asyncio.gather(reverted.kill(), holder.kill())
        revert_directory(reverted.directory, backup)
        reverted.start(skips_gate=True)
        create_report = reverted.supervisor._create_report
        reverted.supervisor._create_report = lambda: replace(
            report := create_report(), clock_time=report.clock_time - 10
        )
        await wait_until(lambda: reverted.supervisor.pid)
        outdated.start()
        await assert_waits_for(outdated, holder)


async def test_record_is_void_after_a_run_with_another_shared_memory(tmp_path, monkeypatch):
    async with EtcdCluster(tmp_path, fence_timeout=600) as cluster:
        reverted, holder, outdated = await start_cluster(cluster)
        await reverted.kill(keeps_memory=True)
        backup = reverted.copy_directory()
        reverted.unreachable_ids = [outdated.member_id]  # Only `store.founded/` then shows the run.
        with monkeypatch.context() as patch:
            patch.setattr(run_record, "SHARED_MEMORY_DIRECTORY", tmp_path)
            reverted.start()
        await reverted.wait_until_voter()
        await outdated.kill(keeps_memory=True)
        await holder.put("saved")
        await asyncio.gather(reverted.kill(keeps_memory=True), holder.kill())
        revert_directory(reverted.directory, backup)
        reverted.unreachable_ids = []
        reverted.start()
        outdated.start(skips_gate=True)
        await wait_until(lambda: outdated.supervisor.pid)
        await assert_waits_for(reverted, holder)


def start_without_run_record(replica, monkeypatch):
    """Like release 0.8.0, this run changes neither the record nor `store.founded/`."""
    with monkeypatch.context() as patch:
        patch.setattr(run_record, "SHARED_MEMORY_DIRECTORY", replica.directory / "absent")
        replica.start()
    replica.supervisor._last_run_path = replica.directory / "last-run"


@pytest.mark.parametrize(
    "peer_state",
    [
        "restarted",
        "running",
        pytest.param(
            "cut_off",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="journal/bugs/running-majority-waits.md"
            ),
        ),
    ],
)
async def test_record_is_void_after_a_run_that_left_no_local_evidence(tmp_path, monkeypatch, peer_state):
    async with EtcdCluster(tmp_path, fence_timeout=600, checkpoint_seconds=600) as cluster:
        reverted, holder, outdated = await start_cluster(cluster)
        await reverted.kill(keeps_memory=True)
        backup = reverted.copy_directory()
        reverted.unreachable_ids = [outdated.member_id] if peer_state == "cut_off" else []
        start_without_run_record(reverted, monkeypatch)
        await wait_until(lambda: reverted.supervisor._member and reverted.supervisor._member.is_voter)
        if peer_state != "running":
            await outdated.kill(keeps_memory=True)
            await holder.put("saved")
        await asyncio.gather(reverted.kill(keeps_memory=True), holder.kill())
        revert_directory(reverted.directory, backup)
        reverted.unreachable_ids = []
        for replica in (reverted, outdated):
            if not replica.is_up:
                replica.start()
        await wait_until(lambda: outdated.supervisor.pid)
        if peer_state == "cut_off" and "saved" not in await reverted.read_keys():
            pytest.fail("an acknowledged write is lost")
        await assert_waits_for(reverted, holder)


async def test_mark_follows_etcd_into_a_new_segment(tmp_path):
    async with EtcdCluster(tmp_path, fence_timeout=600) as cluster:
        absent, restarted, _ = await start_cluster(cluster)
        await absent.kill()
        while len(list_segments(restarted.supervisor._directory.wal_path)) == 1:
            await restarted.put("large", bytes(1_000_000))
        await restarted.put("small")
        await restarted.kill(keeps_memory=True)
        assert decode_slots(restarted.supervisor.run_record_path.read_bytes()).segment_number == 1
        restarted.start()
        assert await restarted.read_keys() == {"large", "small"}


async def test_restart_after_the_fence_timeout_waits(tmp_path):
    async with EtcdCluster(tmp_path, fence_timeout=600) as cluster:
        absent, restarted, _ = await start_cluster(cluster)
        await asyncio.gather(absent.kill(), restarted.kill(keeps_memory=True))
        cluster.settings = dataclasses.replace(cluster.settings, fence_timeout=0.001)
        restarted.start()
        await assert_waits_for(restarted, absent)


@pytest.fixture
def record_path(tmp_path, monkeypatch):
    monkeypatch.setattr(run_record, "SHARED_MEMORY_DIRECTORY", tmp_path)
    return run_record.get_record_path(None, 0, "member")


def test_record_holds_only_for_its_run_and_its_boot(record_path, tmp_path, monkeypatch):
    with create_run_record(record_path, "run", end := WalOffset(1, 80)) as record:
        assert read_last_barrier(record_path, "run", end) is None
        record.save_barrier(BARRIER)
    assert read_last_barrier(record_path, "run", end) == BARRIER
    assert read_last_barrier(record_path, "run", WalOffset(0, 800)) is None
    assert read_last_barrier(record_path, "earlier run", end) is None
    (boot_id_path := tmp_path / "boot_id").write_text("another boot")
    monkeypatch.setattr(run_record, "_BOOT_ID_PATH", boot_id_path)
    assert read_last_barrier(record_path, "run", end) is None


def test_machine_without_shared_memory_has_no_record(tmp_path):
    with create_run_record(path := tmp_path / "absent" / "record", "run", WalOffset()) as record:
        assert record is None
    assert read_last_barrier(path, "run", WalOffset()) is None


@pytest.mark.parametrize("slot", Slot)
def test_mark_follows_the_writer_across_segments_and_a_deletion(record_path, tmp_path, slot):
    def run_statement(statement):
        writer.stdin.write(f"{statement}\n")
        writer.stdin.flush()
        assert writer.stdout.readline()

    def open_segment(number):
        name = f"{number:016x}-{0:016x}.wal"
        run_statement(f"file = os.open({name!r}, os.O_CREAT | os.O_RDWR); os.truncate(file, 1000)")
        return tmp_path / name

    def assert_required_end(number, size):
        assert mark.record_offset()
        assert read_last_barrier(record_path, "run", WalOffset(number, size)) == BARRIER
        assert read_last_barrier(record_path, "run", WalOffset(number, size - 1)) is None

    command, pipe = [sys.executable, "-c", WRITER_PROGRAM], subprocess.PIPE
    with (
        create_run_record(record_path, "run", WalOffset()) as record,
        subprocess.Popen(command, cwd=tmp_path, stdin=pipe, stdout=pipe, text=True) as writer,
    ):
        record.save_barrier(BARRIER)
        mark = LogMark(record.descriptor, slot, writer.pid)
        assert mark.record_offset() and read_last_barrier(record_path, "run", WalOffset(9, 9)) is None
        open_segment(0)
        run_statement("os.write(file, bytes(16))")
        assert_required_end(0, 16)
        run_statement("os.write(file, bytes(1200))")
        assert_required_end(0, 1216)
        path = open_segment(1)
        run_statement("os.write(file, bytes(8))")
        assert_required_end(1, 8)
        os.unlink(path)
        run_statement("os.write(file, bytes(8))")
        assert_required_end(1, 16)
        writer.stdin.close()
        writer.wait()
        assert not mark.record_offset()
        assert read_last_barrier(record_path, "run", WalOffset(1, 16)) == BARRIER
        mark.close()
