"""Damage inside etcd's files that etcd itself does not notice, with real etcd members."""

import asyncio
import contextlib
import os
import shutil

import pytest

from tests.support.cluster import wait_until
from tests.support.etcd import EtcdCluster, block_peer_connections
from volary.protocol.errors import IntegrityError, UnavailableError
from volary.retry import retry_operation
from volary.store.supervisor import wal
from volary.store.supervisor.database import check_database
from volary.store.supervisor.directory import Marker, MemberDirectory
from volary.store.supervisor.messages import DirectoryState

pytestmark = pytest.mark.integration

VALUE, DAMAGED_VALUE = b"pinned version 6" + b"." * 2000, b"pinned version 4" + b"." * 2000
"""Long enough for a database page of their own, which etcd does not rewrite when it applies a barrier."""


@pytest.fixture
async def cluster(tmp_path):
    async with EtcdCluster(tmp_path, rejoin_delay=0) as cluster:
        yield cluster


def get_database_path(replica):
    return replica.directory / "member/snap/db"


async def read_values(replica, timeout=60):
    metadata = replica.supervisor.metadata
    result = await retry_operation(lambda: metadata.read([""], barrier=True), timeout, max_delay=0.05)
    return {entry.key: entry.value for entry in result.entries}


async def put_and_record(replicas, key="pins", value=VALUE):
    """Return when each of `replicas` has the write in its database file, and a hash of it in its marker."""
    [revision] = await replicas[0].put(key, value)

    def is_recorded(replica):
        digest = replica.supervisor._directory.marker.ledger_digest
        return digest and digest.revision >= revision

    await wait_until(lambda: all(map(is_recorded, replicas)))
    for replica in replicas:
        await wait_until_flushed(replica)


async def wait_until_flushed(replica):
    commit_index = replica.supervisor._directory.marker.commit_index

    def is_flushed():
        with contextlib.suppress(IntegrityError):
            return check_database(get_database_path(replica), None) >= commit_index

    await wait_until(is_flushed)


def flip_value(replica):
    with get_database_path(replica).open("r+b") as file:
        data, offset = file.read(), -1
        assert VALUE in data
        while (offset := data.find(VALUE, offset + 1)) >= 0:
            os.pwrite(file.fileno(), DAMAGED_VALUE, offset)


def forget_digest(replica):
    """The state of a member that stopped before its next checkpoint."""
    MemberDirectory(replica.directory).write_marker(Marker())


def zero_log_from(replica, marker):
    """Zero the WAL from the frame that contains `marker`."""
    path = wal.list_segments(replica.directory / "member/wal")[-1]
    with path.open("r+b") as file:
        data, offset = file.read(2**20), 0
        while (end := offset + 8 + int.from_bytes(data[offset : offset + 7], "little")) < data.index(marker):
            offset = end + (data[offset + 7] & 7)
        os.pwrite(file.fileno(), bytes(len(data) - offset), offset)


async def test_damaged_database_makes_a_stopped_member_suspect(tmp_path):
    async with EtcdCluster(tmp_path, 1) as cluster:
        (replica,) = await cluster.start()
        for index in range(40):
            await replica.put(f"key{index}", bytes([index]) * 200 * index)
        await put_and_record([replica])
        await replica.kill()
        path = get_database_path(replica)
        content = path.read_bytes()
        damaged_contents = [
            content.replace(VALUE, DAMAGED_VALUE),
            content.replace(b"key17", b"key16"),
            content.replace(bytes([39]) * 512, bytes(512)),
            content[:8192] + bytes(len(content) - 8192),
            content[:16384],
            bytes(len(content)),
        ]
        for damaged_content in damaged_contents:
            path.write_bytes(damaged_content)
            assert MemberDirectory(replica.directory).inspect() is DirectoryState.SUSPECT
        path.write_bytes(content)
        assert MemberDirectory(replica.directory).inspect() is DirectoryState.TRUSTED


async def test_value_that_is_newer_than_the_recorded_hash_is_compared_with_the_wal(tmp_path):
    async with EtcdCluster(tmp_path, 1, checkpoint_seconds=600) as cluster:
        (replica,) = await cluster.start()
        await wait_until(lambda: replica.supervisor._directory.marker.ledger_digest)
        for key, value in (("empty", b""), ("pins", b"replaced"), ("unconfirmed", VALUE), ("pins", b"last")):
            await replica.put(key, value)
        path = get_database_path(replica)
        # etcd logs the commit index of a write only with the next entry.
        await replica.read_keys()
        await asyncio.to_thread(replica.supervisor._directory.write_checkpoint)
        await wait_until_flushed(replica)
        await replica.kill()
        content = path.read_bytes()
        for damaged_content in (content.replace(VALUE, DAMAGED_VALUE), content.replace(b"unconfirmed", b"unconfirmee")):
            path.write_bytes(damaged_content)
            assert MemberDirectory(replica.directory).inspect() is DirectoryState.SUSPECT
        path.write_bytes(content)
        assert MemberDirectory(replica.directory).inspect() is DirectoryState.TRUSTED


@pytest.mark.parametrize("keeps_memory", [False, True])
async def test_log_that_ends_before_its_database_is_suspect_and_is_replaced(cluster, keeps_memory):
    cluster.keeps_memory = keeps_memory
    first, *_ = await cluster.start()
    await put_and_record([first])
    await asyncio.gather(*(replica.kill() for replica in cluster))
    forget_digest(first)
    zero_log_from(first, VALUE)
    assert MemberDirectory(first.directory).inspect() is DirectoryState.SUSPECT
    for replica in cluster:
        replica.start()
    assert await read_values(first) == {"pins": VALUE}
    assert [replica.supervisor.rejoin_count for replica in cluster] == [1, 0, 0]


@pytest.mark.parametrize("is_third_down", [False, True])
async def test_member_with_other_values_never_serves_and_rejoins(cluster, is_third_down):
    damaged, intact, third = await cluster.start()
    await put_and_record([damaged, intact, third])
    if is_third_down:
        # Its supervisor still answers and its log is older, or the start gate would wait for it.
        for peer in (damaged, intact):
            block_peer_connections(third, peer)
        await wait_until(lambda: not third.supervisor._member.is_serving)
        await put_and_record([damaged, intact])
    await damaged.kill()
    forget_digest(damaged)
    flip_value(damaged)
    damaged.start()
    if is_third_down:
        await wait_until(lambda: "another ledger" in (damaged.supervisor.wait_reason or ""))
        with pytest.raises(UnavailableError):
            await read_values(damaged, timeout=0)
        assert await read_values(intact) == {"pins": VALUE}
        third.roster = cluster.roster
    assert await read_values(damaged) == {"pins": VALUE}
    assert [replica.supervisor.rejoin_count for replica in cluster] == [1, 0, 0]


async def test_value_that_changes_under_a_running_member_stops_it_without_a_third_opinion(cluster):
    damaged, intact, third = await cluster.start()
    await put_and_record([damaged, intact, third])
    await third.kill()
    flip_value(damaged)
    await wait_until(lambda: "suspect" in (damaged.supervisor.wait_reason or ""))
    third.start()
    assert await read_values(damaged) == {"pins": VALUE}
    assert [replica.supervisor.rejoin_count for replica in cluster] == [1, 0, 0]


async def test_old_database_is_rebuilt_from_the_log(cluster):
    first, *_ = await cluster.start()
    await first.kill()
    old_database = shutil.copy(get_database_path(first), cluster.directory / "db")
    first.start()
    await put_and_record([first])
    await first.kill()
    shutil.copy(old_database, get_database_path(first))
    first.start()
    assert await read_values(first) == {"pins": VALUE}
