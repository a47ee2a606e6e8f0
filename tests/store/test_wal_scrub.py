"""Damage to earlier records of a running member's WAL is repaired before a restart needs them."""

import asyncio
import errno
import os
import shutil
from collections import Counter

import pytest

from tests.store.test_process_restart import start_cluster
from tests.store.test_supervisor_directory import LogWriter
from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster
from volary.protocol.errors import UnavailableError
from volary.store.supervisor.directory import MemberDirectory
from volary.store.supervisor.wal import list_segments, read_checksum

pytestmark = pytest.mark.integration


async def damage_earlier_record(replica):
    for key in ("earlier", "later"):
        await replica.put(key)
    await replica.read_keys()
    replica.supervisor._directory.refresh_summary()
    with list_segments(replica.directory / "member/wal")[-1].open("r+b") as file:
        os.pwrite(file.fileno(), b"E", file.read(2**22).index(b"earlier"))


async def test_member_rejoins_after_damage_to_an_earlier_record(tmp_path):
    async with EtcdCluster(tmp_path) as cluster:
        damaged, *others = await cluster.start()
        await damage_earlier_record(damaged)
        await wait_until(lambda: damaged.supervisor.rejoin_count)
        assert await damaged.read_keys() == {"earlier", "later"}
        assert [replica.supervisor.rejoin_count for replica in others] == [0, 0]


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_member_that_restarts_with_undetected_damage_waits_for_the_other_holder(tmp_path, keeps_memory):
    async with EtcdCluster(tmp_path, fence_timeout=600, checkpoint_seconds=600) as cluster:
        damaged, holder, outdated = await start_cluster(cluster)
        await outdated.kill(keeps_memory)
        await damage_earlier_record(damaged)
        await asyncio.gather(damaged.kill(keeps_memory), holder.kill(keeps_memory))
        for replica in (damaged, outdated):
            replica.start()
        await damaged.wait_for_reason("the directory is suspect")
        with pytest.raises(UnavailableError):
            await outdated.read_keys(timeout=2)
        assert damaged.supervisor.pid is None
        holder.start()
        for replica in cluster:
            assert await replica.read_keys() == {"earlier", "later"}


@pytest.mark.parametrize("replica_count", [1, 2, 3])
async def test_damaged_member_keeps_running_while_the_quorum_needs_it(tmp_path, caplog, replica_count):
    async with EtcdCluster(tmp_path, replica_count, stall_timeout=600) as cluster:
        damaged, *others = await cluster.start()
        for replica in others[1:]:
            await replica.kill()
        await damage_earlier_record(damaged)
        process_id = damaged.supervisor.pid
        await wait_until(lambda: caplog.text.count("WAL segment is damaged") >= 2)
        assert await damaged.read_keys() == {"earlier", "later"}
        assert damaged.supervisor.pid == process_id


@pytest.mark.parametrize("damage", ["deleted", "truncated", "replaced"])
async def test_running_member_with_a_damaged_wal_rejoins(tmp_path, damage):
    async with EtcdCluster(tmp_path) as cluster:
        damaged, *others = await cluster.start()
        backup = damaged.copy_directory()
        await damaged.put("before")
        damaged.supervisor._directory.refresh_summary()
        for path in (damaged.directory / "member/wal").glob("*.wal"):
            os.truncate(path, 0) if damage == "truncated" else path.unlink()
            if damage == "replaced":
                shutil.copy(backup / "member/wal" / path.name, path)
        await others[0].put("after")
        await wait_until(lambda: damaged.supervisor.rejoin_count)
        assert await damaged.read_keys() == {"before", "after"}
        assert [replica.supervisor.rejoin_count for replica in others] == [0, 0]


@pytest.mark.parametrize("is_permanent", [False, True])
async def test_member_rejoins_only_after_consecutive_read_errors(tmp_path, monkeypatch, is_permanent):
    read_count = 0

    def read_with_errors(segment, size):
        nonlocal read_count
        if segment.is_relative_to(damaged.directory) and not damaged.supervisor.rejoin_count:
            read_count += 1
            if is_permanent or read_count % 2:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_checksum(segment, size)

    async with EtcdCluster(tmp_path) as cluster:
        damaged, *_ = await cluster.start()
        await damaged.put("key")
        monkeypatch.setattr("volary.store.supervisor.directory.read_checksum", read_with_errors)
        await wait_until(lambda: damaged.supervisor.rejoin_count or read_count >= 8)
        assert await damaged.read_keys() == {"key"}
        assert bool(damaged.supervisor.rejoin_count) is is_permanent


async def test_members_that_cannot_read_their_logs_at_the_same_time_keep_serving(tmp_path, monkeypatch):
    def read_with_error(segment, _):
        read_counts[segment] += 1
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    read_counts = Counter()
    async with EtcdCluster(tmp_path) as cluster:
        first, *_ = await cluster.start()
        await first.put("before")
        process_ids = [replica.supervisor.pid for replica in cluster]
        monkeypatch.setattr("volary.store.supervisor.directory.read_checksum", read_with_error)
        await wait_until(lambda: len(read_counts) == 3 and min(read_counts.values()) >= 5)
        await first.wait_for_reason("unreadable")
        await first.put("after")
        assert [replica.supervisor.pid for replica in cluster] == process_ids


def test_segment_from_before_the_start_is_reread(tmp_path):
    directory = MemberDirectory(tmp_path)
    writer = LogWriter(directory.wal_path)
    writer.append_entry(1, 1)
    earlier_segment = writer.path
    writer.start_segment(2)
    writer.append_entry(1, 2)
    directory.refresh_summary()
    assert directory.find_damaged_segment() is None
    earlier_segment.write_bytes(earlier_segment.read_bytes().replace(b"\xab", b"\xaa"))
    assert directory.find_damaged_segment() == earlier_segment
